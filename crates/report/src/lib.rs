//! The report on a run, its formats and the release gate. This crate does no I/O.
//!
//! [`Report`] is the JSON format. The text and HTML formats show the same sections, and captured
//! text is escaped in each.

mod calibration;
mod causes;
mod gate;
mod html;
mod junit;
mod model;
mod request;
mod sections;
mod text;
mod untested;

pub use calibration::{MaskedField, Proposal};
pub use causes::{AcceptedGroup, FirstCause, Group};
pub use gate::{Check, Gate};
pub use html::{render_document, render_evidence, render_html, render_sections};
pub use junit::render_junit;
pub use model::*;
pub use request::{VerdictLine, render_comparison, render_differences};
pub use sections::{describe_group, format_count, format_ratio, list_values};
pub use text::{render_calibration, render_gate, render_text};
