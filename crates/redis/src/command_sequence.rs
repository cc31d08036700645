//! The order of clients' commands, and the locks that they take.

use std::collections::HashSet;

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::monitor::is_option;

/// Further locks are not remembered.
const MAX_LOCK_COUNT: usize = 256;

/// A summary of the commands between two barriers.
#[derive(Clone, Debug, Default)]
pub struct CommandSequence {
    /// A hash of their names, in order.
    pub name_hash: u64,
    /// Whether two of them set one key on the condition that it is absent.
    pub has_repeated_lock: bool,
    lock_hashes: HashSet<u64>,
}

impl CommandSequence {
    /// `name` is in lower case, and `arguments` are quoted.
    pub(crate) fn add_command(&mut self, name: &str, arguments: &[&str]) {
        self.name_hash = xxh3_64_with_seed(name.as_bytes(), self.name_hash);
        let is_lock = name == "setnx"
            || name == "set" && arguments.iter().skip(2).any(|it| is_option(it, "nx"));
        if let Some(key) = arguments.first().filter(|_| is_lock) {
            let hash = xxh3_64(key.as_bytes());
            self.has_repeated_lock |= self.lock_hashes.contains(&hash);
            self.lock_hashes.extend((self.lock_hashes.len() < MAX_LOCK_COUNT).then_some(hash));
        }
    }
}
