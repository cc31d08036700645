//! Renders a request on all sides as scrubbed text, for the examples of a report.

use shadowtee_capture::{Headers, Outcome, Request, RowChange, RowOperation};
use shadowtee_grpc::get_status_name;
use shadowtee_verdict::{CallView, Evidence, MessageView, SideView};

use crate::channel::{build_write_members, format_table_name};
use crate::differences::scrub_and_truncate;
use crate::input::{Effect, Observation};
use crate::round::Round;
use crate::scope::Scope;
use crate::value::Value;
use crate::write::StoreWrite;

/// The most bytes of a body that evidence shows.
const MAX_BODY_BYTES: usize = 2048;
const MAX_LINE_BYTES: usize = 400;
const MAX_ITEM_COUNT: usize = 16;

pub(crate) struct EvidenceBuilder<'a>(pub(crate) &'a Scope<'a>);

impl EvidenceBuilder<'_> {
    pub(crate) fn build(&self, Round { production, candidate, control, .. }: &Round) -> Evidence {
        let exchange = &production.capture.exchange;
        let request = &exchange.request;
        let start_line = format!("{} {}", request.method, request.target);
        let calls = production.calls.iter().take(MAX_ITEM_COUNT);
        Evidence {
            request: self.render_message(&start_line, &request.headers, &request.body),
            production: SideView {
                response: self.render_outcome(&exchange.outcome),
                calls: calls.map(|call| self.render_call(&call.exchange.request)).collect(),
                rows: Vec::new(),
            },
            control: Some(self.render_side(control)),
            candidate: self.render_side(candidate),
        }
    }

    /// Scrubs production's text too, so that equal values still look equal.
    fn render_text(&self, bytes: &[u8], max_bytes: usize) -> String {
        let text = String::from_utf8_lossy(&bytes[..bytes.len().min(max_bytes + MAX_BODY_BYTES)]);
        if text.contains('\0') {
            return "(binary)".into();
        }
        scrub_and_truncate(self.0.masker(), &self.0.masked_texts, &text, max_bytes)
    }

    fn render_line(&self, line: &str) -> String {
        scrub_and_truncate(self.0.masker(), &self.0.masked_texts, line, MAX_LINE_BYTES)
    }

    fn render_message(&self, start_line: &str, headers: &Headers, body: &[u8]) -> MessageView {
        let headers = headers.iter().take(MAX_ITEM_COUNT).map(|(name, value)| {
            let value = match name {
                "authorization" => "(not shown)".into(),
                _ => self.render_text(value, MAX_LINE_BYTES),
            };
            (self.render_line(name), value)
        });
        MessageView {
            start_line: self.render_line(start_line),
            headers: headers.collect(),
            body: self.render_text(body, MAX_BODY_BYTES),
        }
    }

    fn render_outcome(&self, outcome: &Outcome) -> MessageView {
        match outcome {
            Outcome::Response(response) => {
                let start_line =
                    get_status_name(response).map_or(response.status.to_string(), Into::into);
                let fields = response.trailers.iter().chain(response.headers.iter()).collect();
                self.render_message(&start_line, &fields, &response.body)
            }
            Outcome::Partial(partial) => {
                let (response, failure) = (&partial.response, partial.failure);
                let start_line = format!("{}, then {failure:?}", response.status);
                self.render_message(&start_line, &response.headers, &response.body)
            }
            Outcome::Failure(failure) => MessageView {
                start_line: format!("no response: {failure:?}"),
                ..MessageView::default()
            },
        }
    }

    fn render_call(&self, request: &Request) -> CallView {
        CallView {
            start_line: self.render_line(&format!(
                "{} {}{}",
                request.method, request.authority, request.target
            )),
            body: self.render_text(&request.body, MAX_LINE_BYTES),
        }
    }

    fn render_write(&self, write: &StoreWrite) -> CallView {
        let StoreWrite { source, operation, target, .. } = write;
        let prefix = CallView::WRITE_PREFIX;
        CallView {
            start_line: self.render_line(&format!("{prefix}{source} {operation} {target}")),
            body: self.render_line(&Value::Object(build_write_members(write)).to_string()),
        }
    }

    fn render_side(&self, side: &Observation) -> SideView {
        let calls = side.list_calls().map(|call| self.render_call(&call.request));
        let refusals =
            side.effects.iter().filter_map(Effect::as_refusal).map(|destination| CallView {
                start_line: self.render_line(&format!("REFUSED {destination}")),
                body: String::new(),
            });
        let writes = side.effects.iter().filter_map(Effect::as_write).take(MAX_ITEM_COUNT);
        let writes = writes.map(|write| self.render_write(write));
        let rows = side.list_rows().take(MAX_ITEM_COUNT);
        SideView {
            response: self.render_outcome(&side.outcome),
            calls: calls.chain(refusals).take(MAX_ITEM_COUNT).chain(writes).collect(),
            rows: rows.map(|change| self.render_line(&format_change(change))).collect(),
        }
    }
}

/// Returns every column of an insert, the key of a delete, and the key and changes of an update.
fn format_change(change: &RowChange) -> String {
    let columns = change.table.columns.iter().enumerate().filter_map(|(index, column)| {
        let [old_value, new_value] = [&change.old_values, &change.new_values]
            .map(|values| values.get(index).map(|value| value.as_deref().unwrap_or("NULL")));
        let name = &column.name;
        match (old_value, new_value) {
            (Some(old_value), Some(new_value)) if old_value != new_value => {
                Some(format!("{name}={old_value} -> {new_value}"))
            }
            (Some(value), _) if column.is_key => Some(format!("{name}={value}")),
            (None, Some(value)) => Some(format!("{name}={value}")),
            _ => None,
        }
    });
    let operation = match change.operation {
        RowOperation::Insert => "INSERT",
        RowOperation::Update => "UPDATE",
        RowOperation::Delete => "DELETE",
        RowOperation::Truncate => "TRUNCATE",
        RowOperation::Omitted => "OMITTED",
    };
    format!(
        "{operation} {} {}",
        format_table_name(&change.table),
        columns.collect::<Vec<_>>().join(", ")
    )
}
