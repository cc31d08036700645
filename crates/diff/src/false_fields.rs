//! Finds the fields that are false in the effects of which production has no capture.

use crate::channel::{build_call_tree, build_write_members};
use crate::input::ObservedCall;
use crate::value::Value;
use crate::write::StoreWrite;

/// The most paths that are listed for one effect.
const MAX_PATH_COUNT: usize = 1024;

type Paths = std::collections::BTreeSet<String>;

impl StoreWrite {
    /// Lists the fields that are false, each as the target and the field's keys, joined by dots.
    pub fn list_false_fields(&self) -> Paths {
        list_false_paths(&self.target, &Value::Object(build_write_members(self)))
    }
}

impl ObservedCall {
    /// Lists the fields that are false, each as the authority and the field's keys, joined by dots.
    pub fn list_false_fields(&self) -> Paths {
        list_false_paths(&self.request.authority, &build_call_tree(&self.request))
    }
}

fn list_false_paths(root: &str, tree: &Value) -> Paths {
    let mut paths = Paths::new();
    collect_false_paths(tree, &mut vec![root], &mut paths);
    paths
}

fn collect_false_paths<'a>(value: &'a Value, keys: &mut Vec<&'a str>, paths: &mut Paths) {
    let is_false_text =
        |text: &str| ["false", "f", "0"].iter().any(|word| word.eq_ignore_ascii_case(text));
    match value {
        _ if paths.len() == MAX_PATH_COUNT => {}
        Value::Array(elements) => {
            elements.iter().for_each(|element| collect_false_paths(element, keys, paths));
        }
        Value::Object(members) => {
            for (key, member) in members {
                keys.push(key);
                collect_false_paths(member, keys, paths);
                keys.pop();
            }
        }
        _ if *value == Value::Bool(false) || value.as_text().is_some_and(is_false_text) => {
            paths.insert(keys.join("."));
        }
        _ => {}
    }
}
