//! The report as a list of blocks, which the text and HTML formats both render.

use shadowtee_verdict::{DifferenceKind, Example};

use crate::{Group, Performance, Report, ServiceDescription};

/// The text format lists this many unattributed groups and proposals.
pub(crate) const MAX_BRIEF_ROW_COUNT: usize = 10;

pub(crate) enum Block<'a> {
    Heading(String),
    Paragraph(String),
    List(Vec<String>),
    /// Text whose lines and spaces are kept.
    Code(String),
    Table(Table),
    /// A numbered group with its examples and its follow-on groups.
    Group(usize, &'a Group, &'a [Group]),
}

pub(crate) struct Table {
    /// Empty for a table of names and values.
    pub(crate) headers: &'static [&'static str],
    pub(crate) rows: Vec<Vec<String>>,
}

impl Table {
    /// Whether every cell of the column is a figure, so that it is aligned to the right.
    pub(crate) fn is_numeric(&self, column_index: usize) -> bool {
        let is_figure =
            |cell: &str| cell.chars().all(|character| "0123456789,.%/- ".contains(character));
        self.rows.iter().all(|row| is_figure(&row[column_index]))
    }
}

/// Returns `count` with a comma between groups of three digits.
pub fn format_count(count: u64) -> String {
    let digits = count.to_string();
    let groups: Vec<_> = digits.as_bytes().rchunks(3).rev().map(String::from_utf8_lossy).collect();
    groups.join(",")
}

/// Returns a percentage. It is 0% or 100% only if `ratio` is exactly that.
pub fn format_ratio(ratio: f64) -> String {
    if ratio == 0.0 || ratio == 1.0 {
        return format!("{}%", ratio * 100.0);
    }
    let decimal_count = (-(ratio.min(1.0 - ratio) * 100.0).log10()).ceil().clamp(2.0, 8.0) as usize;
    format!("{:.decimal_count$}%", ratio * 100.0)
}

/// Returns the channel, field and kind, such as `response body.total changed`.
pub fn describe_group(group: &Group) -> String {
    let kind = match group.kind {
        DifferenceKind::TypeChanged => "changed type",
        kind => kind.as_str(),
    };
    format!("{}: {} {kind}", group.location.channel, group.location.field)
}

/// Returns the name and value of each side that has one. The candidate is always listed.
pub fn list_values(example: &Example) -> Vec<(&'static str, &str)> {
    let references = [("production", &example.production), ("control", &example.control)];
    let references =
        references.into_iter().filter_map(|(name, value)| Some((name, value.as_deref()?)));
    references.chain([("candidate", example.candidate.as_deref().unwrap_or("(absent)"))]).collect()
}

fn build_table<'a>(
    headers: &'static [&'static str],
    rows: impl IntoIterator<Item = Vec<String>>,
) -> Block<'a> {
    Block::Table(Table { headers, rows: rows.into_iter().collect() })
}

/// Appends a section, unless its last block is an empty list or table.
fn add_section<'a>(blocks: &mut Vec<Block<'a>>, title: &str, content: Vec<Block<'a>>) {
    let is_empty = match content.last() {
        Some(Block::List(items)) => items.is_empty(),
        Some(Block::Table(table)) => table.rows.is_empty(),
        last => last.is_none(),
    };
    if !is_empty {
        blocks.push(Block::Heading(title.into()));
        blocks.extend(content);
    }
}

/// Returns the sections. `max_row_count` limits the lists that do not concern the candidate.
pub(crate) fn build_sections(report: &Report, max_row_count: usize) -> Vec<Block<'_>> {
    let mut blocks = Vec::new();
    add_section(&mut blocks, &format!("Run {}", report.run.id), vec![build_identity(report)]);
    add_section(&mut blocks, "Problems", vec![Block::List(report.problems.clone())]);
    add_section(&mut blocks, "Ledger", vec![build_ledger(report)]);
    add_section(&mut blocks, "Verdicts", vec![build_verdicts(report)]);
    let causes = report.differences.iter().enumerate();
    let mut causes: Vec<_> = causes
        .map(|(index, cause)| Block::Group(index + 1, &cause.group, &cause.follow_on))
        .collect();
    if causes.is_empty() {
        let is_empty = report.verdicts.conclusive() == 0;
        let text =
            if is_empty { "No request has a conclusive verdict yet." } else { "None found." };
        causes.push(Block::Paragraph(text.into()));
    }
    add_section(&mut blocks, "Differences, by first cause", causes);
    let accepted = report.accepted_differences.iter().map(|accepted| {
        let group = &accepted.group;
        vec![
            group.location.route.clone(),
            describe_group(group),
            format_count(group.count),
            accepted.reason.clone(),
        ]
    });
    add_section(
        &mut blocks,
        "Accepted differences",
        vec![build_table(&["route", "difference", "requests", "reason"], accepted)],
    );
    add_section(
        &mut blocks,
        "Refused destinations",
        vec![build_refusals(report), list_refusal_causes(report)],
    );
    add_section(&mut blocks, "Database connections", vec![build_database_connections(report)]);
    add_section(&mut blocks, "Schema changes", vec![Block::List(report.schema_changes.clone())]);
    add_section(
        &mut blocks,
        "Differences that are not blamed on the candidate",
        build_unattributed(report, max_row_count),
    );
    add_section(&mut blocks, "Routes", vec![build_routes(report)]);
    add_section(&mut blocks, "Untested", vec![Block::List(report.untested.clone())]);
    let unclassified = vec![Block::List(report.unclassified_fields.clone())];
    add_section(&mut blocks, "Fields that the policy does not classify", unclassified);
    add_section(&mut blocks, "Unused rules", vec![Block::List(report.unused_rules.clone())]);
    blocks
}

fn build_identity(report: &Report) -> Block<'_> {
    let run = &report.run;
    let describe = |service: &ServiceDescription| {
        let images = service.image_digests.iter().map(|digest| format!("image {digest}"));
        let command = (!service.command.is_empty()).then(|| service.command.join(" "));
        format!("{} ({})", service.name, Vec::from_iter(images.chain(command)).join(", "))
    };
    let state = run.state;
    let control = run
        .control
        .as_ref()
        .map_or("none: noise is judged by rules and shapes alone".into(), describe);
    let rows = [
        ("candidate", describe(&run.candidate)),
        ("control", control),
        ("captures", format!("{} to {} ({state})", run.start, run.end.as_deref().unwrap_or("now"))),
        ("masking", run.masking_fingerprint.to_string()),
    ];
    build_table(&[], rows.map(|(name, value)| vec![name.into(), value]))
}

fn build_ledger(report: &Report) -> Block<'_> {
    let ledger = &report.ledger;
    let terms = [
        ("copied", ledger.copied),
        ("saved", ledger.saved),
        ("compared", ledger.compared),
        ("pending", ledger.pending),
        ("in flight", ledger.in_flight),
        ("dropped", ledger.dropped.total()),
    ];
    let terms = terms.map(|(name, count)| vec![name.into(), format_count(count), String::new()]);
    let drops = ledger.dropped.iter().map(|(reason, count)| {
        vec![format!("  {reason}"), format_count(count), reason.description().into()]
    });
    let bound = ledger.gateway_lost_bound.map(|bound| {
        vec![
            "lost at most".into(),
            format_count(bound),
            "The bound on the estimate gateway_lost.".into(),
        ]
    });
    build_table(&[], terms.into_iter().chain(drops).chain(bound))
}

fn build_verdicts(report: &Report) -> Block<'_> {
    let verdicts = report.verdicts;
    let build_row = |name: String, count: u64, description: &str| {
        vec![
            name,
            format_count(count),
            format_ratio(count as f64 / verdicts.total().max(1) as f64),
            description.into(),
        ]
    };
    let kinds = [
        ("match", verdicts.matches),
        ("mismatch", verdicts.mismatches),
        ("inconclusive", verdicts.inconclusive),
    ];
    let reasons = report
        .inconclusive_reasons
        .iter()
        .map(|(reason, &count)| build_row(format!("  {reason}"), count, reason.description()));
    build_table(
        &[],
        kinds.map(|(name, count)| build_row(name.into(), count, "")).into_iter().chain(reasons),
    )
}

fn list_refusal_causes(report: &Report) -> Block<'_> {
    let lines = report.refusals.iter().flat_map(|refusal| {
        refusal.causes.iter().map(|cause| format!("{}: {cause}", refusal.destination))
    });
    Block::List(lines.collect::<std::collections::BTreeSet<_>>().into_iter().collect())
}

fn build_database_connections(report: &Report) -> Block<'_> {
    let rows = report.database_connections.iter().flat_map(|(side, logins)| {
        logins
            .iter()
            .map(|(login, &count)| vec![login.clone(), side.to_string(), format_count(count)])
    });
    build_table(&["role@database", "side", "connections"], rows)
}

fn build_refusals(report: &Report) -> Block<'_> {
    let rows = report.refusals.iter().map(|refusal| {
        let mut sources: Vec<_> = refusal.routes.keys().cloned().collect();
        if refusal.routes.values().sum::<u64>() < refusal.count {
            sources.push("no known request".into());
        }
        let acceptance =
            refusal.accepted_reason.iter().map(|reason| format!(" (accepted: {reason})"));
        let sources = sources.join(", ") + &acceptance.collect::<String>();
        vec![
            refusal.destination.clone(),
            refusal.side.to_string(),
            format_count(refusal.count),
            sources,
        ]
    });
    build_table(&["destination", "side", "attempts", "from"], rows)
}

fn build_unattributed(report: &Report, max_row_count: usize) -> Vec<Block<'_>> {
    let groups = &report.unattributed_differences;
    let rows = groups.iter().take(max_row_count).map(|group| {
        vec![group.location.route.clone(), describe_group(group), format_count(group.count)]
    });
    let note = format!(
        "The {} most frequent of {}. `shadowtee report --calibration` shows examples and proposes changes.",
        groups.len().min(max_row_count),
        groups.len()
    );
    vec![Block::Paragraph(note), build_table(&["route", "difference", "requests"], rows)]
}

fn build_routes(report: &Report) -> Block<'_> {
    let rows = report.routes.iter().map(|route| {
        let format_sides = |format: fn(Performance) -> String| {
            [route.control, route.candidate].map(|side| side.map_or("-".into(), format)).join(" / ")
        };
        vec![
            route.route.clone(),
            format_count(route.verdicts.matches),
            format_count(route.verdicts.mismatches),
            format_count(route.verdicts.inconclusive),
            format_sides(|side| format!("{:.1}", side.p50_ms)),
            format_sides(|side| format!("{:.1}", side.p99_ms)),
            format_sides(|side| format_ratio(side.error_ratio)),
        ]
    });
    build_table(
        &[
            "route (control / candidate)",
            "match",
            "mismatch",
            "inconclusive",
            "p50 ms",
            "p99 ms",
            "errors",
        ],
        rows,
    )
}

/// Returns the gate's result and each reason for it.
pub(crate) fn build_gate(report: &Report) -> Vec<Block<'_>> {
    let failures = report.gate.checks.iter().flat_map(|check| {
        check.failures.iter().map(|failure| format!("{}: {failure}", check.name))
    });
    let result = if report.gate.passed { "passed" } else { "FAILED" };
    vec![Block::Heading(format!("Release gate: {result}")), Block::List(failures.collect())]
}

/// Returns each field that spoils verdicts, with an example and the proposed change.
pub(crate) fn build_calibration(report: &Report) -> Vec<Block<'_>> {
    let mut blocks = vec![Block::Heading("Calibration".into())];
    if report.calibration.is_empty() {
        blocks.push(Block::Paragraph("No field spoils a verdict.".into()));
    }
    let groups = report
        .unattributed_differences
        .iter()
        .chain(report.differences.iter().map(|cause| &cause.group));
    for (index, proposal) in report.calibration.iter().enumerate() {
        let group = groups.clone().find(|group| group.location == proposal.location);
        blocks.extend(group.map(|group| Block::Group(index + 1, group, &[])));
        blocks.push(Block::Paragraph(format!(
            "{} of the route's requests; likely cause: {}. {}",
            format_ratio(proposal.ratio),
            proposal.suspect,
            proposal.advice
        )));
        blocks.extend((!proposal.change.is_empty()).then(|| Block::Code(proposal.change.clone())));
    }
    blocks
}

/// Returns the fields that were treated as generated.
pub(crate) fn build_noise(report: &Report) -> Vec<Block<'_>> {
    let rows = report.routes.iter().flat_map(|route| {
        route.noise.iter().flat_map(move |(channel, fields)| {
            fields.iter().map(move |(field, &count)| {
                vec![route.route.clone(), format!("{channel}: {field}"), format_count(count)]
            })
        })
    });
    let mut blocks = Vec::new();
    add_section(
        &mut blocks,
        "Generated values",
        vec![build_table(&["route", "field", "requests"], rows)],
    );
    blocks
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rare_event_is_never_rounded_to_nothing() {
        assert_eq!(format_ratio(0.000_002), "0.0002%");
        assert_eq!(format_ratio(0.999_998), "99.9998%");
        assert_eq!(format_ratio(0.125), "12.50%");
        assert_eq!(format_count(1_234_567), "1,234,567");
    }
}
