//! Relates a `false` that the control sent to a store or a stub to the snapshot's cleared booleans.
//!
//! No rule of the policy selects a field of a message, so the report names the field's source.

use std::collections::BTreeSet;

use foldhash::HashMap;
use shadowtee_diff::split_name;

/// The paths of the cleared booleans of a run's snapshots, by normalized field name.
#[derive(Default)]
pub(crate) struct ClearedBooleans(HashMap<String, BTreeSet<String>>);

/// Returns the last descriptive key of `path` in lower case, without separators and the word `is`.
fn normalize_field_name(path: &str) -> String {
    let is_descriptive = |key: &&str| *key != "value" && !key.starts_with(['{', '(', '*']);
    let name = path.rsplit(['.', ':']).find(is_descriptive).unwrap_or_default();
    let mut words = Vec::from_iter(split_name(name).map(str::to_lowercase));
    words.retain(|word| word != "is");
    words.reverse();
    words.concat()
}

impl ClearedBooleans {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add_path(&mut self, path: String) {
        self.0.entry(normalize_field_name(&path)).or_default().insert(path);
    }

    /// Lists the cleared booleans that have the name of one of `false_paths`.
    pub fn list_sources(&self, false_paths: &BTreeSet<String>) -> Vec<String> {
        let sources = false_paths.iter().filter_map(|path| self.0.get(&normalize_field_name(path)));
        BTreeSet::from_iter(sources.flatten()).into_iter().cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use shadowtee_diff::StoreWrite;

    use super::*;

    fn list_sources(target: &str, content: &'static str) -> Vec<String> {
        let mut booleans = ClearedBooleans::default();
        booleans.add_path("products.is_refrigerated".into());
        booleans.add_path("dish:vegan:{id}.value".into());
        let parts = vec![("value".into(), bytes::Bytes::from(content).into())];
        let write = StoreWrite { target: target.into(), parts, ..StoreWrite::from_crash() };
        booleans.list_sources(&write.list_false_fields())
    }

    #[test]
    fn a_false_field_has_the_cleared_booleans_with_its_name_as_sources() {
        for (target, content) in [
            ("shipments", r#"{"items":[{"isRefrigerated":false}]}"#),
            ("shipments", r#"{"refrigerated":0,"is_refrigerated":"f"}"#),
            ("product:{id}:refrigerated", "False"),
        ] {
            assert_eq!(list_sources(target, content), ["products.is_refrigerated"], "{content}");
        }
        assert_eq!(list_sources("dishes", r#"{"vegan":false}"#), ["dish:vegan:{id}.value"]);
        for content in [r#"{"is_refrigerated":true,"dry_run":false}"#, "0"] {
            assert_eq!(list_sources("shipments", content), [""; 0], "{content}");
        }
    }

    #[test]
    #[should_panic(expected = "the renamed field has no source")]
    fn a_cleared_boolean_is_found_in_a_message_under_another_name() {
        let sources = list_sources("shipments", r#"{"needs_cooling":false}"#);
        assert!(!sources.is_empty(), "the renamed field has no source");
    }
}
