//! Ranks the changes that the experiments found, and writes the files that have them.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::path::{Path, PathBuf};

use serde::Serialize;
use shadowtee_audit::{append_rule, keep_fields};
use shadowtee_verdict::{Comparison, MessageView, VerdictKind};

use super::experiments::{Change, Findings};
use super::sessions::SessionSelection;
use crate::commands::setup::{get_proposal_path, read_document, write_proposal};

/// At most this many of the symptoms that remain are listed.
const MAX_SYMPTOM_COUNT: usize = 10;
const MAX_RESPONSE_LENGTH: usize = 200;

#[derive(Serialize)]
struct RankedChange {
    #[serde(flatten)]
    change: Change,
    /// Whether a proposed file has it.
    is_proposed: bool,
    /// How many of the replayed requests match only with it.
    gained_count: usize,
    /// The same for all spoiled requests.
    estimated_gain: usize,
}

/// Replayed requests that no change helps, and that fail alike.
#[derive(Default, Serialize)]
struct Symptom {
    request_count: usize,
    /// The start of one, if its status differs. An error message often names the refused field.
    control_response: String,
}

#[derive(Serialize)]
pub struct Proposal {
    verdict_count: usize,
    spoiled_count: usize,
    replayed_count: usize,
    unreproduced_count: usize,
    changes: Vec<RankedChange>,
    /// By route, reason and field.
    remaining: BTreeMap<String, Symptom>,
    /// Each proposed file, and the file that it replaces.
    files: Vec<[PathBuf; 2]>,
}

impl Proposal {
    pub fn new(selection: &SessionSelection, findings: Findings) -> Self {
        let mut changes =
            Vec::from_iter(findings.changes.into_iter().map(|(change, gained)| RankedChange {
                is_proposed: !matches!(&change, Change::Keep(it) if !it.is_known_safe),
                change,
                gained_count: gained.len(),
                estimated_gain: selection.estimate_gain(&gained),
            }));
        changes.sort_by_key(|ranked| std::cmp::Reverse(ranked.estimated_gain));
        let mut remaining = BTreeMap::new();
        for Comparison { verdict, evidence, .. } in findings.remaining {
            let reason = match verdict.kind {
                VerdictKind::Inconclusive(reason) => reason.as_str(),
                kind => kind.as_str(),
            };
            let field = verdict.differences.first().map_or("", |difference| &difference.field);
            let symptom: &mut Symptom =
                remaining.entry(format!("{}: {reason} {field}", verdict.route)).or_default();
            symptom.request_count += 1;
            if let Some(control) =
                evidence.as_ref().and_then(|it| it.control.as_ref()).filter(|_| field == "status")
            {
                let MessageView { start_line, body, .. } = &control.response;
                let text = format!("{start_line} {body}");
                symptom.control_response = text.chars().take(MAX_RESPONSE_LENGTH).collect();
            }
        }
        Self {
            verdict_count: selection.verdict_count,
            spoiled_count: selection.count_spoiled(),
            replayed_count: selection.spoiled.len(),
            unreproduced_count: findings.unreproduced_count,
            changes,
            remaining,
            files: Vec::new(),
        }
    }

    /// Writes a copy of each file that needs a change. `keeps_unknown_names` also proposes the
    /// fields whose names are not known to be safe.
    pub fn write_files(
        &mut self,
        [policy_path, config_path]: [&Path; 2],
        keeps_unknown_names: bool,
    ) -> anyhow::Result<()> {
        let mut documents = BTreeMap::new();
        for ranked in &mut self.changes {
            ranked.is_proposed |= keeps_unknown_names;
            if !ranked.is_proposed {
                continue;
            }
            let path =
                if matches!(ranked.change, Change::Keep(_)) { policy_path } else { config_path };
            let document = documents.entry(path).or_insert(read_document(path)?);
            let comment = format!("Calibration: gains about {} verdicts", ranked.estimated_gain);
            match &ranked.change {
                Change::Keep(candidate) => keep_fields(document, &candidate.fields, &comment),
                Change::Rule(rule) => append_rule(document, rule, &comment),
            }
        }
        for (path, document) in documents {
            write_proposal(path, &document.to_string())?;
            self.files.push([get_proposal_path(path), path.into()]);
        }
        Ok(())
    }

    pub fn render_text(&self) -> Result<String, std::fmt::Error> {
        let Self { verdict_count, spoiled_count, replayed_count, unreproduced_count, .. } = self;
        let mut text = format!("{spoiled_count} of {verdict_count} verdicts are spoiled.");
        writeln!(text, " {replayed_count} of those were replayed.")?;
        for (index, RankedChange { change, is_proposed, gained_count, estimated_gain }) in
            self.changes.iter().enumerate()
        {
            let rank = index + 1;
            writeln!(
                text,
                "\n{rank}. Gains about {estimated_gain} verdicts ({gained_count} of the replayed)"
            )?;
            match change {
                Change::Keep(candidate) => {
                    for field in &candidate.fields {
                        writeln!(text, "   keep {} in [{}]", field.selector, field.section)?;
                    }
                    writeln!(
                        text,
                        "   Unmasks these fields, which had {} distinct values.",
                        candidate.value_count
                    )?;
                }
                Change::Rule(rule) => {
                    writeln!(text, "   {rule}\n   Unmasks nothing, and checks this field less.")?
                }
            }
            if !is_proposed {
                writeln!(
                    text,
                    "   Not proposed: the name may be that of personal data. If it is not, keep it by hand or pass --keep-unknown."
                )?;
            }
        }
        if *unreproduced_count > 0 {
            writeln!(
                text,
                "\n{unreproduced_count} match without any change when their session is replayed alone."
            )?;
        }
        if !self.remaining.is_empty() {
            writeln!(
                text,
                "\nNo change helps these, which may need personal data or other sessions' writes:"
            )?;
            let mut symptoms = Vec::from_iter(&self.remaining);
            symptoms.sort_by_key(|(_, symptom)| std::cmp::Reverse(symptom.request_count));
            for (name, symptom) in symptoms.into_iter().take(MAX_SYMPTOM_COUNT) {
                let line =
                    format!("{:>5} {name} {}", symptom.request_count, symptom.control_response);
                writeln!(text, "{}", line.trim_end().replace(char::is_control, " "))?;
            }
        }
        for [proposed, original] in &self.files {
            let (proposed, original) = (proposed.display(), original.display());
            writeln!(
                text,
                "\nReview:  diff {original} {proposed}\nAccept:  mv {proposed} {original}"
            )?;
        }
        if self.files.is_empty() {
            writeln!(text, "\nNo change is proposed.")?;
        }
        Ok(text)
    }
}
