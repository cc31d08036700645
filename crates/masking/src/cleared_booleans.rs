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
                    Some(text) if text == "0" || text.to_ascii_lowercase().contains("false") => {
                        text
                    }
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

    fn collect_cleared_selectors(&mut self, mask: impl FnOnce(&mut Self)) -> BTreeSet<String> {
        self.log.cleared_paths = Some(BTreeSet::new());
        mask(self);
        let paths = self.log.cleared_paths.take().into_iter().flatten();
        paths
            .map(|path| format_selector(path.split(KEY_SEPARATOR).skip(1).map(scrub_key)))
            .collect()
    }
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
