//! The decoders. Each rewrites the leaves of its format and copies the rest unchanged.

mod binary;
pub mod body;
mod charset;
pub mod coding;
mod event_stream;
mod form;
mod graphql;
pub mod header;
mod host;
pub(crate) mod hstore;
mod json;
pub mod json_reader;
pub mod misdecoded;
mod multipart;
pub mod parameters;
pub mod percent;
pub mod protocol;
pub mod rpc;
pub mod target;
mod typed_values;
mod xml;

/// Copies a source text to an output, except for the ranges that the caller replaces.
struct Rewriter<'a> {
    source: &'a str,
    copied_length: usize,
    output: &'a mut String,
}

impl<'a> Rewriter<'a> {
    fn new(source: &'a str, output: &'a mut String) -> Self {
        Self { source, copied_length: 0, output }
    }

    /// Copies the source up to `index`, and returns the output.
    #[inline]
    fn copy_until(&mut self, index: usize) -> &mut String {
        self.output.push_str(&self.source[self.copied_length..index]);
        self.copied_length = index;
        self.output
    }

    /// Omits the source up to `index`.
    #[inline]
    fn skip_until(&mut self, index: usize) {
        self.copied_length = index;
    }

    fn finish(mut self) {
        self.copy_until(self.source.len());
    }
}
