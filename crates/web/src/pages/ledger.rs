//! What became of a run's requests.

use maud::{Markup, html};
use shadowtee_capture::DropReason;
use shadowtee_cluster::ReportLedger;
use shadowtee_report::format_count;

use crate::charts::render_bar;

/// Shows each term where it leaves the flow from copied to compared.
pub fn render_ledger(ledger: &ReportLedger) -> Markup {
    let (before_saving, after_saving): (Vec<_>, Vec<_>) =
        ledger.dropped.iter().partition(|(reason, _)| !reason.is_after_saving());
    let build_drop_terms = |drops: Vec<(DropReason, u64)>| {
        drops
            .into_iter()
            .map(|(reason, count)| (reason.as_str(), reason.description(), "dropped", count))
    };
    let terms = [("copied", "Eligible requests.", "kept", ledger.copied)]
        .into_iter()
        .chain(build_drop_terms(before_saving))
        .chain([
            ("in flight", "On the way to the log.", "waiting", ledger.in_flight),
            ("saved", "On two of three replicas.", "kept", ledger.saved),
        ])
        .chain(build_drop_terms(after_saving))
        .chain([
            ("pending", "Not replayed yet.", "waiting", ledger.pending),
            ("compared", "With a verdict.", "kept", ledger.compared),
        ]);
    let mut remaining_count = 0;
    let rows = terms.map(|(name, description, class, count)| {
        let is_stage = class == "kept";
        remaining_count = if is_stage { count } else { remaining_count.saturating_sub(count) };
        html! {
            tr.follow-on[!is_stage] title=(description) {
                td { (name) }
                td.figure { (format_count(count)) }
                td { (render_bar(&[(class, count)], if is_stage { 0 } else { remaining_count }, ledger.copied)) }
            }
        }
    });
    html! {
        table.flow { @for row in rows { (row) } }
        p.problem[!ledger.is_balanced()] {
            @if ledger.is_balanced() { "The totals reconcile: " } @else { "The totals do not reconcile: " }
            (format_count(ledger.copied)) " copied; " (format_count(ledger.compared)) " compared + "
            (format_count(ledger.dropped.total())) " dropped + " (format_count(ledger.pending)) " pending + "
            (format_count(ledger.in_flight)) " in flight."
        }
        @for (reason, _) in ledger.dropped.iter() { p.muted { (reason) ": " (reason.description()) } }
        @if let Some(bound) = ledger.gateway_lost_bound { p.muted { "gateway_lost is an estimate, and at most " (format_count(bound)) "." } }
        @if let Some(estimate) = ledger.unreported_estimate { p.muted { "A silent agent has not reported about " (format_count(estimate)) " more." } }
    }
}
