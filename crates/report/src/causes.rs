//! Sorts difference groups by what they mean, and puts follow-on groups under their first cause.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::Serialize;
use shadowtee_verdict::{
    DifferenceGroup, DifferenceKind, Disposition, Example, Location, MAX_EXAMPLE_COUNT,
    OVERFLOW_KEY, Occurrences, RunSummary, StatusChange, Suspect,
};

use crate::Approval;
use crate::acceptance::Acceptances;
use crate::findings::assign_findings;

/// The differences of one kind at one location.
#[derive(Clone, Debug, Serialize)]
pub struct Group {
    /// The route, channel and field.
    #[serde(flatten)]
    pub location: Location,
    /// How the candidate differs.
    pub kind: DifferenceKind,
    /// For a status, the reference's and the candidate's, such as `200 to 201`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub status_change: Option<String>,
    /// The likely cause, if it is not the candidate.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub suspect: Option<Suspect>,
    /// The earlier difference that explains this one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cause: Option<Location>,
    /// The number of requests with the difference.
    pub count: u64,
    /// The time of the first request, in RFC 3339.
    pub first_time: String,
    /// The time of the last request, in RFC 3339.
    pub last_time: String,
    /// The earliest differences.
    pub examples: Vec<Example>,
    /// The disposition and the cause of each group of the summary that it combines.
    #[serde(skip)]
    pub parts: Vec<(Disposition, Option<Location>)>,
}

/// A regression, and the differences that it explains.
#[derive(Clone, Debug, Serialize)]
pub struct FirstCause {
    /// The regression.
    #[serde(flatten)]
    pub group: Group,
    /// Its effects on other fields, channels and later requests.
    pub follow_on: Vec<Group>,
    /// A number, from 1, that the causes of one likely regression share.
    pub finding: usize,
}

/// Differences that are intended.
#[derive(Clone, Debug, Serialize)]
pub struct AcceptedGroup {
    /// The differences.
    #[serde(flatten)]
    pub group: Group,
    /// Why, and who said so.
    #[serde(flatten)]
    pub approval: Approval,
}

impl FirstCause {
    /// Iterates over the regression and its follow-on groups.
    pub fn groups(&self) -> impl Iterator<Item = &Group> {
        std::iter::once(&self.group).chain(&self.follow_on)
    }
}

pub(crate) struct SortedGroups {
    pub(crate) causes: Vec<FirstCause>,
    pub(crate) accepted: Vec<AcceptedGroup>,
    pub(crate) unattributed: Vec<Group>,
}

pub(crate) fn describe_status_change(group: &DifferenceGroup) -> Option<String> {
    group.get_status_change().map(|change| change.to_string())
}

/// Returns what the parts of one [`Group`] have in common.
fn get_identity(group: &DifferenceGroup) -> (&Location, DifferenceKind, Option<StatusChange<'_>>) {
    (&group.key.location, group.key.kind, group.get_status_change())
}

/// Combines `parts`, which have the same identity.
fn combine(parts: &[&DifferenceGroup]) -> Group {
    let mut occurrences = Occurrences::default();
    parts.iter().for_each(|part| occurrences.merge(&part.occurrences));
    let key = &parts[0].key;
    Group {
        location: key.location.clone(),
        kind: key.kind,
        status_change: describe_status_change(parts[0]),
        parts: parts.iter().map(|it| (it.key.disposition.clone(), it.key.cause.clone())).collect(),
        suspect: if let Disposition::Unattributed(suspect) = key.disposition {
            Some(suspect)
        } else {
            None
        },
        cause: key.cause.clone().filter(|_| parts.iter().all(|part| part.key.cause == key.cause)),
        count: occurrences.count,
        first_time: occurrences.first.to_string(),
        last_time: occurrences.last.to_string(),
        examples: parts
            .iter()
            .flat_map(|part| &part.examples)
            .take(MAX_EXAMPLE_COUNT)
            .cloned()
            .collect(),
    }
}

pub(crate) fn sort_groups(summary: &RunSummary, acceptances: &Acceptances) -> SortedGroups {
    let mut accepted = BTreeMap::<_, Vec<_>>::new();
    let (mut regressions, mut unattributed) = (Vec::new(), Vec::new());
    for group in summary.groups.iter() {
        let location = &group.key.location;
        let approval = match &group.key.disposition {
            Disposition::Unattributed(_) => {
                unattributed.push(combine(&[group]));
                continue;
            }
            Disposition::Accepted(reason) => Some(Approval::from_rule(reason)),
            Disposition::Regression => {
                let status_change = describe_status_change(group);
                acceptances.find_approval(location, group.key.kind, status_change.as_deref())
            }
        };
        match approval {
            Some(approval) => {
                accepted.entry((get_identity(group), approval)).or_default().push(group)
            }
            None => regressions.push(group),
        }
    }
    unattributed.sort_by_key(|group| Reverse(group.count));
    let accepted = accepted
        .into_iter()
        .map(|((.., approval), parts)| AcceptedGroup { group: combine(&parts), approval });
    let mut causes = nest_regressions(&regressions);
    assign_findings(&mut causes, summary);
    SortedGroups { causes, accepted: accepted.collect(), unattributed }
}

/// A follow-on group whose cause is accepted, or past the limit on groups, becomes a first cause.
fn nest_regressions(regressions: &[&DifferenceGroup]) -> Vec<FirstCause> {
    let find_root = |group: &DifferenceGroup| {
        let cause = group.key.cause.as_ref()?;
        let roots = regressions
            .iter()
            .filter(|root| root.key.cause.is_none() && root.key.location == *cause);
        roots.max_by_key(|root| root.occurrences.count).map(|root| get_identity(root))
    };
    let mut causes = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
    for &group in regressions {
        match find_root(group) {
            Some(root) => causes.entry(root).or_default().1.push(combine(&[group])),
            None => causes.entry(get_identity(group)).or_default().0.push(group),
        }
    }
    let to_cause = |(parts, follow_on): (Vec<_>, _)| FirstCause {
        group: combine(&parts),
        follow_on,
        finding: 0,
    };
    let mut causes: Vec<_> = causes.into_values().map(to_cause).collect();
    causes.sort_by_key(|it| (it.group.location.field == OVERFLOW_KEY, Reverse(it.group.count)));
    causes
}
