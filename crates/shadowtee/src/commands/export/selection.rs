//! Chooses the sessions of a test file.

use std::collections::{BTreeMap, HashMap};

use shadowtee_capture::{SessionId, Timestamp};
use shadowtee_report::Finding;
use shadowtee_verdict::{Verdict, VerdictKind};

/// A finding is exported with this many sessions at most.
const MAX_FINDING_SESSION_COUNT: usize = 5;
/// A sample has at most this many requests of one session.
const MAX_SESSION_LENGTH: usize = 40;

/// Each session, and the timestamp of its last selected request.
pub type Selection = Vec<(SessionId, Timestamp)>;

/// Selects sessions from each of `lists` in turn, so that a short list is represented too.
fn select_in_turn(lists: &[Selection], max_session_count: usize) -> Selection {
    let round_count = lists.iter().map(Vec::len).max().unwrap_or_default();
    let rounds =
        (0..round_count).flat_map(|index| lists.iter().filter_map(move |list| list.get(index)));
    let mut sessions = BTreeMap::<SessionId, Timestamp>::new();
    for &(session, timestamp) in rounds {
        if sessions.len() < max_session_count || sessions.contains_key(&session) {
            sessions.entry(session).and_modify(|it| *it = timestamp.max(*it)).or_insert(timestamp);
        }
    }
    sessions.into_iter().collect()
}

/// Selects the sessions of the examples of `finding`, each through its last example.
pub fn select_finding(finding: &Finding) -> Selection {
    let examples = finding.groups().map(|group| &group.examples);
    let lists =
        examples.map(|examples| examples.iter().map(|it| (it.session, it.timestamp)).collect());
    select_in_turn(&Vec::from_iter(lists), MAX_FINDING_SESSION_COUNT)
}

/// Selects the earliest sessions with a match or a mismatch on each route, starting with the rarest.
pub fn select_sample(mut verdicts: Vec<Verdict>, session_count: usize) -> Selection {
    verdicts.sort_by_key(|verdict| verdict.timestamp);
    let (mut lengths, mut lists) = (HashMap::new(), BTreeMap::<_, Selection>::new());
    for verdict in &verdicts {
        let length = lengths.entry(verdict.session).and_modify(|length| *length += 1).or_insert(1);
        if *length <= MAX_SESSION_LENGTH && !matches!(verdict.kind, VerdictKind::Inconclusive(_)) {
            let list = lists.entry((&verdict.route, verdict.kind.as_str())).or_default();
            list.push((verdict.session, verdict.timestamp));
        }
    }
    let mut lists = Vec::from_iter(lists.into_values());
    lists.sort_by_key(Vec::len);
    select_in_turn(&lists, session_count)
}

#[cfg(test)]
mod tests {
    use shadowtee_verdict::InconclusiveReason;

    use super::*;

    #[test]
    fn sample_has_a_rare_route_and_no_session_that_is_only_inconclusive() {
        let inconclusive = VerdictKind::Inconclusive(InconclusiveReason::State);
        let requests = [
            (1, "GET /menu", inconclusive),
            (2, "GET /menu", VerdictKind::Match),
            (3, "GET /menu", VerdictKind::Match),
            (4, "POST /refunds", VerdictKind::Match),
            (2, "GET /menu", VerdictKind::Match),
        ];
        let verdicts =
            requests.into_iter().zip(1..).map(|((session, route, kind), time)| Verdict {
                capture_id: Default::default(),
                session: SessionId([session; 16]),
                timestamp: Timestamp(time),
                route: route.into(),
                kind,
                differences: Vec::new(),
            });
        let expected = [(SessionId([2; 16]), Timestamp(5)), (SessionId([4; 16]), Timestamp(4))];
        assert_eq!(select_sample(verdicts.collect(), 2), expected);
    }
}
