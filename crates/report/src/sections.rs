//! The sections of a report.

use shadowtee_verdict::Stage;

use crate::blocks::{Block, add_section, build_table};
use crate::cost::build_cost_blocks;
use crate::progress::{format_delay, format_progress_line};
use crate::races::build_race_blocks;
use crate::{Performance, Report, ServiceDescription, describe_group, format_count, format_ratio};

/// A report lists this many fields for each inconclusive reason. JSON has all.
const MAX_INCONCLUSIVE_FIELD_COUNT: usize = 10;

/// Returns the sections. `max_row_count` limits the lists that do not concern the candidate.
pub(crate) fn build_sections(report: &Report, max_row_count: usize) -> Vec<Block<'_>> {
    let mut blocks = Vec::new();
    add_section(&mut blocks, &format!("Run {}", report.run.id), vec![build_identity(report)]);
    add_section(&mut blocks, "Problems", vec![Block::List(report.problems.clone())]);
    add_section(&mut blocks, "Ledger", vec![build_ledger(report)]);
    add_section(&mut blocks, "Verdicts", vec![build_verdicts(report)]);
    add_section(&mut blocks, "Changes since the baseline", build_baseline(report));
    let mut causes: Vec<_> = report.list_findings().into_iter().map(Block::from).collect();
    if causes.is_empty() {
        causes.push(Block::Paragraph(report.describe_absence_of_findings().into()));
    }
    add_section(&mut blocks, "Differences, by first cause", causes);
    add_section(&mut blocks, "Accepted differences", vec![build_accepted(report)]);
    add_section(&mut blocks, "Uncompared effects", vec![build_uncompared_effects(report)]);
    add_section(&mut blocks, "Cost of a request", build_cost_blocks(report));
    add_section(&mut blocks, "Race check", build_race_blocks(report));
    add_section(
        &mut blocks,
        "Refused destinations",
        vec![build_refusals(report), list_refusal_causes(report)],
    );
    add_section(&mut blocks, "Database connections", vec![build_database_connections(report)]);
    add_section(&mut blocks, "Schema changes", vec![list_schema_changes(report)]);
    add_section(&mut blocks, "Inconclusive verdicts", build_inconclusive_causes(report));
    add_section(
        &mut blocks,
        "Differences that are not blamed on the candidate",
        build_unattributed(report, max_row_count),
    );
    add_section(&mut blocks, "Routes", vec![build_routes(report)]);
    add_section(&mut blocks, "How verdicts were reached", vec![build_stages(report)]);
    add_section(&mut blocks, "Untested", vec![Block::List(report.untested.clone())]);
    let unclassified = vec![Block::List(report.unclassified_fields.clone())];
    add_section(&mut blocks, "Fields that the policy does not classify", unclassified);
    add_section(&mut blocks, "Unused rules", vec![Block::List(report.unused_rules.clone())]);
    blocks
}

pub(crate) fn build_identity(report: &Report) -> Block<'_> {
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
    let optional_rows = [
        ("sessions", run.mismatches_of.map(|id| format!("only those that mismatched in run {id}"))),
        ("progress", report.progress.as_ref().map(format_progress_line)),
        ("verdict delay", report.verdict_delay.map(format_delay)),
    ];
    let optional_rows = optional_rows.into_iter().filter_map(|(name, value)| Some((name, value?)));
    build_table(
        &[],
        rows.into_iter().chain(optional_rows).map(|(name, value)| vec![name.into(), value]),
    )
}

/// A migration's `added column` is listed once, although the comparison of rows finds it too.
fn list_schema_changes(report: &Report) -> Block<'_> {
    let changes = &report.schema_changes;
    let migrated = Vec::from_iter(changes.iter().filter_map(|it| it.split_once("'s migration ")));
    let is_repeated = |change: &&String| migrated.iter().any(|(_, action)| action == change);
    Block::List(changes.iter().filter(|change| !is_repeated(change)).cloned().collect())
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
    let unreported = ledger.unreported_estimate.map(|estimate| {
        let description = "An estimate for the tees whose agent is silent. `copied` lacks it.";
        vec!["unreported".into(), format_count(estimate), description.into()]
    });
    build_table(&[], terms.into_iter().chain(drops).chain(bound).chain(unreported))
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
    let rule_dependent = (report.rule_dependent_matches > 0).then(|| {
        let description = "These rest on an `ignore` or `use_control` rule.";
        build_row("  by rule".into(), report.rule_dependent_matches, description)
    });
    let kinds = [("mismatch", verdicts.mismatches), ("inconclusive", verdicts.inconclusive)];
    let reasons = (report.inconclusive_reasons.iter())
        .map(|(reason, &count)| build_row(format!("  {reason}"), count, ""));
    let rows = [build_row("match".into(), verdicts.matches, "")]
        .into_iter()
        .chain(rule_dependent)
        .chain(kinds.map(|(name, count)| build_row(name.into(), count, "")));
    build_table(&[], rows.chain(reasons))
}

fn build_baseline(report: &Report) -> Vec<Block<'_>> {
    let Some(baseline) = &report.baseline else { return Vec::new() };
    let rows = baseline.changes.iter().map(|change| {
        vec![
            change.status.describe().into(),
            change.route.clone(),
            change.description.clone(),
            format_count(change.baseline_count),
            format_count(change.count),
        ]
    });
    let result = if baseline.gate_passed { "passes" } else { "fails" };
    let mut note =
        format!("The baseline is run {}, which {result} the release gate.", baseline.run);
    if baseline.changes.is_empty() {
        note += " There are no changes: neither run has a difference, a refusal or an uncompared effect.";
    }
    vec![
        Block::Paragraph(note),
        build_table(&["status", "route", "difference", "baseline", "now"], rows),
    ]
}

fn build_accepted(report: &Report) -> Block<'_> {
    let rows = report.accepted_differences.iter().map(|accepted| {
        let (group, approval) = (&accepted.group, accepted.approval.clone());
        vec![
            group.location.route.clone(),
            describe_group(group),
            format_count(group.count),
            approval.reason,
            approval.approver.unwrap_or_else(|| "a rule".into()),
            approval.accepted_at.unwrap_or_default(),
        ]
    });
    build_table(&["route", "difference", "requests", "reason", "accepted by", "at"], rows)
}

fn build_uncompared_effects(report: &Report) -> Block<'_> {
    let rows = report.uncompared_effects.iter().map(|effect| {
        vec![
            effect.kind.to_string(),
            effect.name.clone(),
            effect.side.to_string(),
            format_count(effect.count),
            effect.waiver_reason.clone().unwrap_or_else(|| "none".into()),
        ]
    });
    build_table(&["kind", "name", "side", "count", "waiver"], rows)
}

fn build_inconclusive_causes(report: &Report) -> Vec<Block<'_>> {
    let blocks = report.inconclusive_causes.iter().flat_map(|cause| {
        let (reason, count) = (cause.reason, format_count(cause.count));
        let fields = cause.fields.iter().take(MAX_INCONCLUSIVE_FIELD_COUNT);
        let fields =
            fields.map(|field| format!("{} ({})", field.location, format_count(field.count)));
        let omitted_count = cause.fields.len().saturating_sub(MAX_INCONCLUSIVE_FIELD_COUNT);
        let note = (omitted_count > 0).then(|| format!("and {omitted_count} more fields"));
        [
            Block::Paragraph(format!("{reason} ({count}): {} {}", cause.description, cause.advice)),
            Block::List(fields.chain(note).collect()),
        ]
    });
    blocks.collect()
}

/// Lists the routes with a match by rule, and all routes if the run's verdicts have several sources of state.
fn build_stages(report: &Report) -> Block<'_> {
    let get_heading = |stage: &Stage| match stage {
        Stage::Concurrent => "concurrent",
        Stage::PointInTime => "on production's rows",
        Stage::Session => "on the session's writes",
        Stage::LostState => "after the change log's end",
        Stage::Stalled => "during a stall of the change log",
    };
    let stages = report.stages.keys();
    let routes =
        report.routes.iter().filter(|route| route.rule_dependent_matches > 0 || stages.len() > 1);
    let rows = routes.map(|route| {
        let counts = stages.clone().map(|stage| route.stages.get(stage).copied().unwrap_or(0));
        let counts = counts.chain([route.rule_dependent_matches]).map(format_count);
        [route.route.clone()].into_iter().chain(counts).collect()
    });
    let headings = ["route"].into_iter().chain(stages.clone().map(get_heading));
    build_table(&Vec::from_iter(headings.chain(["matches by rule"])), rows)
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
    let rows = report.list_other_refusals().into_iter().map(|refusal| {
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
    if groups.is_empty() {
        return Vec::new();
    }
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
    let (gate, mut blocks) = (&report.gate, Vec::new());
    let mut content = vec![Block::List(gate.reasons.clone())];
    if !gate.missing_waivers.is_empty() {
        let advice =
            "If these effects are safe, add this to shadowtee.toml and fill in each reason:";
        content.extend([
            Block::Paragraph(advice.into()),
            Block::Code(gate.missing_waivers.join("\n")),
        ]);
    }
    let settings = &gate.settings;
    content.push(Block::Paragraph(format!(
        "Evaluated with min_comparisons_per_route = {}, min_conclusive_ratio = {}, min_compared_ratio = {}, optional_routes = {:?}.",
        settings.min_comparisons_per_route,
        settings.min_conclusive_ratio,
        settings.min_compared_ratio,
        settings.optional_routes
    )));
    add_section(&mut blocks, &format!("Release gate: {}", report.describe_result()), content);
    blocks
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
        blocks.extend(group.map(|group| Block::Group(index + 1, group, Vec::new())));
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
    let (mut blocks, mut rows) = (Vec::new(), rows.peekable());
    if rows.peek().is_some() {
        let note = "Production's value of these fields is no reference. Where the control's varies too, the \
                    candidate's was checked only for its format, so a wrong value of that format can match.";
        let table = build_table(&["route", "field", "requests"], rows);
        add_section(&mut blocks, "Generated values", vec![Block::Paragraph(note.into()), table]);
    }
    blocks
}
