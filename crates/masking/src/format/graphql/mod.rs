//! GraphQL over HTTP: the parameters `query`, `operationName` and `extensions`, in JSON or a URL.
//!
//! A request is recognized by its parameters. Its other ones, such as `variables`, are ordinary
//! fields.

mod document;
mod parameters;

use ring::digest::{SHA256, digest};
use serde_json::Value;
use shadowtee_capture::DropReason;
use shadowtee_codec::graphql::{Document, is_name, resembles_document};

use crate::error::Result;
use crate::policy::Cursor;
use crate::walker::Walker;

const BATCH_NAME: &str = "batch";

/// The decoded parameters of one operation that need more than their selector's action.
#[derive(Default)]
struct Parameters {
    query: Option<String>,
    operation_name: Option<String>,
    /// The JSON of `extensions.persistedQuery`.
    persisted_query: Option<String>,
}

fn hash_document(text: &str) -> String {
    hex::encode(digest(&SHA256, text.as_bytes()))
}

/// Returns the hash in the JSON of `persistedQuery`, unless that has anything but its two members.
fn parse_persisted_hash(json: &str) -> Option<String> {
    const MAX_JSON_BYTES: usize = 1 << 10;
    (json.len() <= MAX_JSON_BYTES).then_some(())?;
    let object: serde_json::Map<String, Value> = serde_json::from_str(json).ok()?;
    let hash = object.get("sha256Hash")?.as_str()?;
    let is_hash = hex::decode(hash).is_ok_and(|bytes| bytes.len() == SHA256.output_len());
    (is_hash && object.len() == 2 && *object.get("version")? == 1).then(|| hash.into())
}

impl<'a> Walker<'a> {
    /// Appends the masked form of `text`, which should be a document. One that does not parse is
    /// tokenized even if it is kept, because its literals cannot be told from the rest.
    pub(super) fn write_graphql(
        &mut self,
        cursor: Cursor<'a>,
        text: &str,
        selected_name: Option<&str>,
        output: &mut String,
    ) -> Result<()> {
        if self.is_redacted(cursor) {
            return self.write_value(cursor, text, output);
        }
        let start = output.len();
        let result = Document::parse(text).map_err(Into::into).and_then(|document| {
            let mut names = document.operation_names.iter();
            let name = names.find(|name| selected_name.is_none_or(|selected| selected == **name));
            self.record_operation(cursor, name.unwrap_or(&""))?;
            self.write_document(cursor, &document, text, output)
        });
        match result {
            Err(error) if error.reason == DropReason::Undecodable => {
                output.truncate(start);
                self.write_text(text, false, output)
            }
            result => result,
        }
    }

    /// Sets [`Walker::operation_name`], unless `name` is tokenized.
    fn record_operation(&mut self, document_cursor: Cursor<'a>, name: &str) -> Result<()> {
        let mut masked = String::new();
        self.write_document_name(document_cursor, name, &mut masked)?;
        self.operation_name = match self.operation_name {
            Some(_) => Some(BATCH_NAME.into()),
            None => Some(if masked == name { masked } else { String::new() }),
        };
        Ok(())
    }

    /// Returns the masked `parameters` of the request at `root`. A parameter is `None` in the
    /// result if it is an ordinary field, and all are if the request is not GraphQL.
    fn mask_parameters(&mut self, root: Cursor<'a>, parameters: Parameters) -> Result<Parameters> {
        let is_json = |text: &str| serde_json::from_str::<serde::de::IgnoredAny>(text).is_ok();
        let query = parameters.query.filter(|text| resembles_document(text) && !is_json(text));
        let hash = parameters.persisted_query.as_deref().and_then(parse_persisted_hash);
        let mut masked = Parameters::default();
        if query.is_none() && hash.is_none() {
            return Ok(masked);
        }
        let name = parameters.operation_name.as_deref().filter(|name| is_name(name));
        self.descend(|walker| {
            let cursor = walker.enter_field(root, "query");
            match &query {
                Some(text) => {
                    walker.write_graphql(cursor, text, name, masked.query.insert(String::new()))?
                }
                None => walker.record_operation(cursor, name.unwrap_or_default())?,
            }
            // It must equal the name in the document.
            match name.filter(|_| !root.step("operationName").is_classified()) {
                Some(name) => walker.write_document_name(
                    cursor,
                    name,
                    masked.operation_name.insert(String::new()),
                ),
                None => Ok(()),
            }
        })?;
        // The service checks the hash of a document that it receives.
        masked.persisted_query = hash.map(|hash| {
            let documents = query.zip(masked.query.as_ref());
            let documents = documents.filter(|(text, _)| hash_document(text) == hash);
            let hash = documents.map_or(hash, |(_, masked_text)| hash_document(masked_text));
            format!(r#"{{"version":1,"sha256Hash":"{hash}"}}"#)
        });
        Ok(masked)
    }
}
