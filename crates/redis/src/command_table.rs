//! Which commands write, by the server's own table.

use std::collections::HashSet;

use redis::aio::MultiplexedConnection;

use crate::Result;

/// The default table knows no command.
#[derive(Default)]
pub(crate) struct CommandTable {
    /// The commands that do not write, or that wait for a queue. A subcommand is `name|subcommand`.
    exempt_names: HashSet<String>,
    /// The commands that have subcommands.
    container_names: HashSet<String>,
}

impl CommandTable {
    pub async fn fetch(connection: &mut MultiplexedConnection) -> Result<Self> {
        let mut pipeline = redis::pipe();
        pipeline.cmd("COMMAND").arg("LIST");
        for category in ["write", "blocking"] {
            pipeline.cmd("COMMAND").arg(&["LIST", "FILTERBY", "ACLCAT", category]);
        }
        let [mut names, write_names, blocking_names]: [HashSet<String>; 3] =
            pipeline.query_async(connection).await?;
        let container_names =
            names.iter().filter_map(|name| Some(name.split_once('|')?.0.into())).collect();
        names.retain(|name| !write_names.contains(name) || blocking_names.contains(name));
        Ok(Self { exempt_names: names, container_names })
    }

    /// Whether the command `name`, in lower case, writes without blocking. An unknown command does.
    pub fn is_write(&self, name: &str, first_argument: &str) -> bool {
        !match self.container_names.contains(name) {
            true => {
                self.exempt_names.contains(&format!("{name}|{}", first_argument.to_lowercase()))
            }
            false => self.exempt_names.contains(name),
        }
    }
}
