//! The report on a run, its formats and the release gate. This crate does no I/O.
//!
//! [`Report`] is the JSON format. The text and HTML formats show the same sections, and captured
//! text is escaped in each.

mod acceptance;
mod baseline;
mod blocks;
mod calibration;
mod causes;
mod concurrency;
mod evidence;
mod findings;
mod format;
mod gate;
mod html;
mod inconclusive;
mod junit;
mod model;
mod refusals;
mod request;
mod sections;
mod text;
mod uncompared;
mod untested;

pub use acceptance::{Approval, format_accept_rule};
pub use baseline::{BaselineComparison, Change, ChangeStatus};
pub use calibration::{MaskedField, Proposal, propose_rule};
pub use causes::{AcceptedGroup, FirstCause, Group};
pub use evidence::render_evidence;
pub use findings::Finding;
pub use format::{
    describe_difference, describe_group, format_count, format_ratio, format_status_change,
    list_values,
};
pub use gate::{Check, Gate};
pub use html::{render_document, render_gate_html, render_html, render_sections, render_values};
pub use inconclusive::{FieldCount, InconclusiveCause, get_advice};
pub use junit::render_junit;
pub use model::*;
pub use refusals::Refusal;
pub use request::{VerdictLine, render_comparison, render_differences};
pub use text::{render_calibration, render_gate, render_text};
pub use uncompared::UncomparedEffect;
