//! The report on a run, its formats and the release gate. This crate does no I/O.
//!
//! [`Report`] is the JSON format. The text and HTML formats show the same sections, and captured
//! text is escaped in each.

mod acceptance;
mod baseline;
mod blocks;
mod calibration;
mod causes;
mod cost;
mod evidence;
mod findings;
mod format;
mod gate;
mod gate_status;
mod html;
mod inconclusive;
mod junit;
mod masked_values;
mod model;
mod progress;
mod races;
mod refusals;
mod request;
mod sections;
mod sign_off;
mod text;
mod uncompared;
mod untested;

pub use acceptance::{Approval, format_accept_rule};
pub use baseline::{BaselineComparison, Change, ChangeStatus};
pub use calibration::{MaskedField, Proposal, propose_rule};
pub use causes::{AcceptedGroup, FirstCause, Group};
pub use cost::{CostIncrease, MetricReport, SideValues, StatementIncrease};
pub use evidence::render_evidence;
pub use findings::Finding;
pub use format::{
    describe_difference, describe_group, format_count, format_quantity, format_ratio, list_values,
};
pub use gate::{Check, Gate};
pub use gate_status::GateStatus;
pub use html::{render_document, render_gate_html, render_sections, render_values};
pub use inconclusive::{FieldCount, InconclusiveCause, get_advice};
pub use junit::render_junit;
pub use masked_values::{MaskedValues, render_masking_note};
pub use model::*;
pub use progress::{
    describe_progress, format_delay, format_duration, format_progress_line, format_rate,
};
pub use races::{RaceCheck, ReportedRace};
pub use refusals::Refusal;
pub use request::{VerdictLine, render_comparison, render_differences};
pub use sign_off::{explain_group, render_html};
pub use text::{render_calibration, render_gate, render_text};
pub use uncompared::UncomparedEffect;
