//! Finds the `false` values of masked data that may have been `true` in production.
//!
//! Masking cannot mark them, because the mark would disclose the value.

use std::collections::BTreeSet;

use shadowtee_capture::{Exchange, RowChange};
use shadowtee_grpc::Call;

use crate::column::format_table_name;
use crate::fields::{KEY_SEPARATOR, scrub_key};
use crate::policy::{Cursor, format_selector};
use crate::walker::Walker;
use crate::{Direction, Masker};

impl Masker {
    /// Lists the cleared booleans of the masked `exchange`, each as `METHOD template selector`.
    pub fn list_cleared_fields(
        &mut self,
        direction: Direction,
        exchange: &Exchange,
    ) -> Vec<String> {
        let call = self.policy.detect_call(&exchange.request);
        let encoded = call.map(|call| encode_exchange(&call, exchange));
        let exchange = encoded.as_ref().unwrap_or(exchange);
        let selectors = self.collect_cleared_selectors(|masker| {
            // An agent has masked this exchange within the same limits.
            let _ = masker.mask_exchange(direction, exchange);
        });
        selectors.iter().map(|selector| format!("{} {selector}", self.log.route)).collect()
    }

    /// Lists the cleared booleans in the new values of `row`, each as `table.selector`.
    pub fn list_cleared_columns(&mut self, row: &RowChange) -> Vec<String> {
        let table = format_table_name(&row.table.schema, &row.table.name);
        let selectors = self.collect_cleared_selectors(|masker| {
            let [shared, specific] = masker.policy.get_table_automata(&table);
            let root = Cursor::new(shared, specific);
            for (column, value) in row.table.columns.iter().zip(&row.new_values) {
                let text = match value.as_deref() {
                    Some(text) if column.type_name.starts_with("boolean") && text.contains('f') => {
                        "false"
                    }
                    Some(text) if may_contain_false(text) => text,
                    _ => continue,
                };
                let mut walker =
                    Walker::new(&masker.tokenizer, &masker.policy, Some(&mut masker.log))
                        .with_caches(&mut masker.caches);
                let step = walker.get_step(&root, &column.name).with_stored_name(&column.name);
                walker.path = format!("{KEY_SEPARATOR}{}", column.name);
                // The fields before a nesting limit are still listed.
                let _ = walker.write_value(root.apply_step(step), text, &mut String::new());
            }
        });
        selectors.iter().map(|selector| format!("{table}.{selector}")).collect()
    }

    /// Lists the cleared booleans of the masked Redis key `name`, each as `template.selector`. Each of its
    /// `contents` has the name of its field, if any.
    pub fn list_cleared_contents(
        &mut self,
        name: &[u8],
        mut contents: Vec<(Option<&[u8]>, &[u8])>,
    ) -> Vec<String> {
        // Binary content may be MessagePack.
        contents
            .retain(|(_, content)| crate::redis::to_text(content).is_none_or(may_contain_false));
        if contents.is_empty() {
            return Vec::new();
        }
        let mut template = String::new();
        let selectors = self.collect_cleared_selectors(|masker| {
            let Ok(mut key_masker) = masker.create_redis_masker(name) else { return };
            template = key_masker.describe_key();
            for (field, content) in contents {
                // The snapshot has masked this content within the same limits.
                let _ = key_masker.mask_content(field, content);
            }
        });
        let format_path = |selector: &String| match selector.as_str() {
            "" => format!("{template}.value"),
            _ => format!("{template}.value.{selector}"),
        };
        selectors.iter().map(format_path).collect()
    }

    fn collect_cleared_selectors(&mut self, mask: impl FnOnce(&mut Self)) -> BTreeSet<String> {
        self.log.cleared_paths = Some(BTreeSet::new());
        mask(self);
        let paths = self.log.cleared_paths.take().into_iter().flatten();
        paths
            .map(|path| format_selector(path.split(KEY_SEPARATOR).skip(1).map(scrub_key)))
            .collect()
    }
}

fn may_contain_false(text: &str) -> bool {
    text == "0" || text.to_ascii_lowercase().contains("false")
}

/// Returns the stored `exchange` of `call` in its wire format. A message that was redacted whole stays.
fn encode_exchange(call: &Call, exchange: &Exchange) -> Exchange {
    let mut encoded = exchange.clone();
    if let Ok(request) = call.encode_request(&exchange.request) {
        encoded.request = request;
    }
    if let Some(response) = encoded.outcome.received_response_mut()
        && let Ok(encoded_response) = call.encode_response(response)
    {
        *response = encoded_response;
    }
    encoded
}
