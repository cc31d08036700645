//! Chooses a few sessions that show each way in which a run's verdicts are spoiled.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use shadowtee_capture::{CaptureId, RunId, SessionId, Timestamp};
use shadowtee_log::{LogClient, VerdictPageToken};
use shadowtee_verdict::{Verdict, VerdictKind};

/// Each experiment replays about this many requests.
const REQUEST_BUDGET: usize = 150;
/// A session's later requests are not replayed.
const MAX_SESSION_LENGTH: usize = 40;
/// Only this many verdicts are read. The earliest are nearest to the snapshot.
const MAX_VERDICT_COUNT: usize = 50_000;

/// The route, verdict and first differing field of a spoiled request.
type Symptom = (String, String, String);

#[derive(Default)]
pub struct SessionSelection {
    /// Each session, and the timestamp of its last selected request.
    pub sessions: Vec<(SessionId, Timestamp)>,
    /// The spoiled verdicts of those requests.
    pub spoiled: HashMap<CaptureId, Verdict>,
    /// How many of the verdicts that were read have each symptom.
    symptom_counts: BTreeMap<Symptom, usize>,
    pub verdict_count: usize,
}

fn get_symptom(verdict: &Verdict) -> Symptom {
    let field = verdict.differences.first().map_or("", |difference| &difference.field);
    (verdict.route.clone(), format!("{:?}", verdict.kind), field.into())
}

pub async fn read_first_verdicts(log: &LogClient, run: RunId) -> anyhow::Result<Vec<Verdict>> {
    let (mut verdicts, mut next_page) = (Vec::new(), Some(VerdictPageToken::default()));
    while let Some(token) = next_page.filter(|_| verdicts.len() < MAX_VERDICT_COUNT) {
        let page = log.read_verdicts(run, token).await?;
        next_page = page.next_page;
        verdicts.extend(page.verdicts);
    }
    Ok(verdicts)
}

impl SessionSelection {
    /// A mismatch is spoiled only if `is_self_comparison`.
    pub fn new(mut verdicts: Vec<Verdict>, is_self_comparison: bool) -> Self {
        let is_spoiled = |verdict: &&Verdict| match verdict.kind {
            VerdictKind::Match => false,
            VerdictKind::Mismatch => is_self_comparison,
            VerdictKind::Inconclusive(_) => true,
        };
        verdicts.sort_by_key(|verdict| verdict.timestamp);
        let mut selection = Self { verdict_count: verdicts.len(), ..Self::default() };
        let mut sessions = HashMap::<SessionId, Vec<&Verdict>>::new();
        // The sessions with each symptom, earliest first.
        let mut examples = BTreeMap::<Symptom, Vec<SessionId>>::new();
        for verdict in &verdicts {
            let session = sessions.entry(verdict.session).or_default();
            let is_replayable = session.len() < MAX_SESSION_LENGTH;
            session.extend(is_replayable.then_some(verdict));
            if is_spoiled(&verdict) {
                *selection.symptom_counts.entry(get_symptom(verdict)).or_default() += 1;
                let sessions = examples.entry(get_symptom(verdict)).or_default();
                sessions.extend(is_replayable.then_some(verdict.session));
            }
        }
        let mut examples = Vec::from_iter(examples.into_values());
        examples.sort_by_key(|sessions| std::cmp::Reverse(sessions.len()));
        let rounds = (0..REQUEST_BUDGET)
            .flat_map(|index| examples.iter().filter_map(move |it| it.get(index)));
        let (mut selected_ids, mut request_count) = (BTreeSet::new(), 0);
        for id in rounds.filter(|id| selected_ids.insert(**id)) {
            let session = &sessions[id];
            let last_index = session.iter().rposition(is_spoiled).unwrap_or_default();
            selection.sessions.push((*id, session[last_index].timestamp));
            let spoiled = session.iter().copied().filter(is_spoiled);
            selection.spoiled.extend(spoiled.map(|verdict| (verdict.capture_id, verdict.clone())));
            request_count += last_index + 1;
            if request_count >= REQUEST_BUDGET {
                break;
            }
        }
        selection
    }

    pub fn count_spoiled(&self) -> usize {
        self.symptom_counts.values().sum()
    }

    /// Extrapolates from the `gained` selected requests to all that have their symptoms.
    pub fn estimate_gain(&self, gained: &BTreeSet<CaptureId>) -> usize {
        let mut counts = BTreeMap::<Symptom, [usize; 2]>::new();
        for (id, verdict) in &self.spoiled {
            counts.entry(get_symptom(verdict)).or_default()[usize::from(gained.contains(id))] += 1;
        }
        let estimates = counts.iter().map(|(symptom, &[remaining_count, gained_count])| {
            self.symptom_counts[symptom] * gained_count / (remaining_count + gained_count)
        });
        estimates.sum()
    }
}
