//! The results of the race check.

use serde::Serialize;
use shadowtee_verdict::{Location, Race, RaceSummary};

use crate::acceptance::{Acceptances, Approval};
use crate::blocks::{Block, build_table};
use crate::{Report, format_count};

/// The race checks of one route.
#[derive(Clone, Debug, Default, Serialize)]
pub struct RaceCheck {
    /// The number of pairs of requests that were overlapped.
    pub checked_count: u64,
    /// The number of pairs that lacked their state, or for which the control lacked production's statuses.
    pub skipped_count: u64,
    /// What only the candidate did in an overlap.
    pub races: Vec<ReportedRace>,
}

/// A race of the candidate.
#[derive(Clone, Debug, Serialize)]
pub struct ReportedRace {
    /// Its field, and one example.
    #[serde(flatten)]
    pub race: Race,
    /// Present if it does not fail the gate.
    pub approval: Option<Approval>,
}

pub(crate) fn get_race_location(route: &str, race: &Race) -> Location {
    Location { route: route.into(), channel: race.channel, field: race.field.clone() }
}

impl RaceCheck {
    pub(crate) fn new(route: &str, summary: &RaceSummary, acceptances: &Acceptances) -> Self {
        let describe_race = |race: &Race| ReportedRace {
            approval: acceptances.find_approval(&get_race_location(route, race), race.kind, None),
            race: race.clone(),
        };
        Self {
            checked_count: summary.checked_count,
            skipped_count: summary.skipped_count,
            races: summary.races.iter().map(describe_race).collect(),
        }
    }

    /// Returns one line for each race that is not accepted.
    pub(crate) fn list_failures(&self) -> impl Iterator<Item = String> {
        self.races.iter().filter(|it| it.approval.is_none()).map(|ReportedRace { race, .. }| {
            let Race { channel, field, kind, .. } = race;
            format!(
                "concurrency regression: {channel} {field} {kind} when two requests overlap, \
                 as in neither of their orders and not in the control"
            )
        })
    }
}

/// Returns the tables of the races and of the checked routes.
pub(crate) fn build_race_blocks(report: &Report) -> Vec<Block<'_>> {
    let (mut race_rows, mut route_rows) = (Vec::new(), Vec::new());
    for route in &report.routes {
        let RaceCheck { checked_count, skipped_count, races } = &route.race_check;
        for ReportedRace { race, approval } in races {
            let show_value = |value: &Option<String>| value.clone().unwrap_or("(absent)".into());
            race_rows.push(vec![
                format!("{} {}", route.route, race.request_ids[0]),
                format!("{} {}", race.other_route, race.request_ids[1]),
                format!("{} {} {}", race.channel, race.field, race.kind),
                show_value(&race.serial_value),
                show_value(&race.overlapped_value),
                approval.as_ref().map_or("no".into(), |approval| approval.reason.clone()),
            ]);
        }
        if checked_count + skipped_count > 0 {
            let counts = [*checked_count, *skipped_count, races.len() as u64].map(format_count);
            route_rows.push([route.route.clone()].into_iter().chain(counts).collect());
        }
    }
    let headers = &["request", "other request", "difference", "in order", "overlapped", "accepted"];
    vec![
        build_table(headers, race_rows),
        build_table(&["route", "pairs checked", "pairs not checked", "races"], route_rows),
    ]
}
