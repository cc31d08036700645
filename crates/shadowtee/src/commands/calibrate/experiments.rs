//! Tests changes of the policy and of the comparison's rules on the selected sessions.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZero;
use std::time::Duration;

use serde::Serialize;
use shadowtee_audit::{Candidate, DatabaseSample, Trial, list_candidates};
use shadowtee_capture::CaptureId;
use shadowtee_config::CompareRule;
use shadowtee_masking::{Key, Masker, Policy};
use shadowtee_replay::{ExperimentRunner, InputChanges};
use shadowtee_report::propose_rule;
use shadowtee_verdict::{Comparison, DifferenceKind, Disposition, Location, VerdictKind};
use toml_edit::DocumentMut;

use super::search::find_needed_changes;
use super::sessions::SessionSelection;
use crate::commands::progress::Progress;

/// An experiment runs four services and four databases.
const CORES_PER_EXPERIMENT: usize = 4;
const MAX_CONCURRENCY: usize = 6;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

type Requests = BTreeSet<CaptureId>;

#[derive(Clone, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    Keep(Candidate),
    Rule(CompareRule),
}

/// What the experiments have shown.
#[derive(Default)]
pub struct Findings {
    /// Each change, and the selected requests that match only with it.
    pub changes: Vec<(Change, Requests)>,
    /// The verdicts of the selected requests that no change makes match.
    pub remaining: Vec<Comparison>,
    /// How many of the selected requests match in a replay of their session without any change.
    pub unreproduced_count: usize,
}

pub struct Experiments<'a> {
    pub runner: ExperimentRunner<'a>,
    pub selection: &'a SessionSelection,
    pub key: Key,
    pub policy: Policy,
    pub policy_document: DocumentMut,
    pub database: Option<DatabaseSample>,
    pub finished_count: Cell<u64>,
    pub started_count: Cell<u64>,
}

fn list_matches(comparisons: &[Comparison]) -> Requests {
    let matches = comparisons
        .iter()
        .map(|it| &it.verdict)
        .filter(|verdict| verdict.kind == VerdictKind::Match);
    matches.map(|verdict| verdict.capture_id).collect()
}

impl Experiments<'_> {
    /// Tests every `keep` first, since a rule only hides what a kept input would reproduce.
    pub async fn find_changes(&self) -> anyhow::Result<Findings> {
        let masker = Masker::new(&self.key, &self.policy);
        let candidates =
            list_candidates(&masker, &self.runner.list_captures()?, self.database.as_ref());
        let keeps = Vec::from_iter(candidates.into_iter().map(Change::Keep));
        let mut spoiled = Requests::from_iter(self.selection.spoiled.keys().copied());
        let (baseline, mut comparisons) =
            futures::try_join!(self.replay(&[], &spoiled), self.replay(&keeps, &spoiled))?;
        anyhow::ensure!(
            !comparisons.is_empty(),
            "no experiment gave a verdict: see the warnings above"
        );
        let unreproduced = list_matches(&baseline);
        spoiled = &spoiled - &unreproduced;
        let mut changes =
            self.select_changes(&[], &keeps, &spoiled & &list_matches(&comparisons)).await?;

        spoiled = &spoiled - &list_matches(&comparisons);
        comparisons.retain(|Comparison { verdict, .. }| spoiled.contains(&verdict.capture_id));
        let rules = self.list_rules(&comparisons);
        if !rules.is_empty() {
            let needed = Vec::from_iter(changes.iter().map(|(change, _)| change.clone()));
            comparisons = self.replay(&[&needed[..], &rules].concat(), &spoiled).await?;
            changes.extend(self.select_changes(&needed, &rules, list_matches(&comparisons)).await?);
            comparisons.retain(|Comparison { verdict, .. }| verdict.kind != VerdictKind::Match);
        }
        Ok(Findings { changes, remaining: comparisons, unreproduced_count: unreproduced.len() })
    }

    /// Returns those of `changes` that `gained` needs, besides `fixed_changes`.
    async fn select_changes(
        &self,
        fixed_changes: &[Change],
        changes: &[Change],
        gained: Requests,
    ) -> anyhow::Result<Vec<(Change, Requests)>> {
        let test_changes = async |indexes: Vec<usize>, requests: &Requests| {
            let applied = indexes.into_iter().map(|index| &changes[index]).chain(fixed_changes);
            Ok(list_matches(&self.replay(&Vec::from_iter(applied.cloned()), requests).await?))
        };
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        let concurrency = (core_count / CORES_PER_EXPERIMENT).clamp(1, MAX_CONCURRENCY);
        let needed = find_needed_changes(changes.len(), gained, concurrency, test_changes).await?;
        Ok(needed.into_iter().map(|(index, lost)| (changes[index].clone(), lost)).collect())
    }

    /// Lists a rule for each field in which a request differs both in the run and in `comparisons`. An
    /// experiment also differs where it lacks other sessions' writes.
    fn list_rules(&self, comparisons: &[Comparison]) -> Vec<Change> {
        let (mut rules, mut failed_sessions) = (BTreeMap::new(), BTreeSet::new());
        for Comparison { verdict, .. } in comparisons {
            let original = &self.selection.spoiled[&verdict.capture_id];
            // A refused request spoils the rest of its session, and a rule would only hide that.
            if verdict.differences.iter().any(|difference| difference.field == "status") {
                failed_sessions.insert(verdict.session);
            }
            let differences = verdict.differences.iter().filter(|difference| {
                matches!(difference.kind, DifferenceKind::Changed | DifferenceKind::Reordered)
                    && !failed_sessions.contains(&verdict.session)
            });
            for difference in differences {
                let (route, field) = (verdict.route.clone(), difference.field.clone());
                let location = Location { route, channel: difference.channel, field };
                let suspect = match difference.disposition {
                    Disposition::Unattributed(suspect) => Some(suspect),
                    _ => None,
                };
                if original.differences.iter().any(|other| other.field == location.field) {
                    rules.extend(propose_rule(&location, suspect).map(|rule| (location, rule)));
                }
            }
        }
        rules.into_values().map(Change::Rule).collect()
    }

    /// Replays the sessions of `requests` with `changes`, and returns the verdicts of `requests`.
    async fn replay(
        &self,
        changes: &[Change],
        requests: &Requests,
    ) -> anyhow::Result<Vec<Comparison>> {
        let (mut fields, mut rules) = (Vec::new(), Vec::new());
        for change in changes {
            match change {
                Change::Keep(candidate) => fields.extend(&candidate.fields),
                Change::Rule(rule) => rules.push(rule.clone()),
            }
        }
        let trial = Trial::new(&self.key, &self.policy, self.policy_document.clone(), &fields)?;
        let input_changes = InputChanges {
            sql: self.database.as_ref().map(|rows| trial.build_sql(rows)).unwrap_or_default(),
            rewrite_capture: Some(Box::new(move |capture| trial.rewrite_capture(capture))),
        };
        self.started_count.update(|count| count + 1);
        let experiment =
            self.runner.run_experiment(|id| requests.contains(&id), input_changes, rules);
        let comparisons = experiment.await?;
        self.finished_count.update(|count| count + 1);
        Ok(comparisons)
    }

    /// Shows progress until the future is dropped.
    pub async fn show_progress(&self) {
        let mut progress = Progress::new();
        loop {
            let [finished_count, started_count] =
                [&self.finished_count, &self.started_count].map(Cell::get);
            let running_count = started_count - finished_count;
            let message =
                format!("Experiments: {finished_count} finished, {running_count} running");
            progress.update(finished_count, started_count, &message, &[]);
            tokio::time::sleep(PROGRESS_INTERVAL).await;
        }
    }
}
