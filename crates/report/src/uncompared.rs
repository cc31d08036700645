//! The effects that no verdict covers, and their waivers.

use std::collections::BTreeMap;

use serde::Serialize;
use shadowtee_config::{Waiver, WaiverKind};
use shadowtee_diff::matches_pattern;
use shadowtee_verdict::{LEAKED_CONNECTION_PREFIX, RunSummary, Side, UncomparedKind};

use crate::acceptance::format_toml_pattern;
use crate::format_count;

/// One pair can be unusable by chance.
const MIN_UNCHECKED_PAIR_COUNT: u64 = 2;
const TELEMETRY_REASON: &str = "The stub receives only telemetry";

/// Something that one side did, and that was not compared.
#[derive(Clone, Debug, Serialize)]
pub struct UncomparedEffect {
    /// Who did it.
    pub side: Side,
    /// What kind of effect it is.
    pub kind: UncomparedKind,
    /// The service, table, call or statement.
    pub name: String,
    /// How often it happened.
    pub count: u64,
    /// The reason of the waiver that covers it. Without one, the gate fails.
    pub waiver_reason: Option<String>,
}

impl UncomparedEffect {
    pub(crate) fn is_waived_by(&self, waiver: &Waiver) -> bool {
        waiver.kind == WaiverKind::Effect(self.kind)
            && waiver.side.is_none_or(|side| side == self.side)
            && matches_pattern(&waiver.name, &self.name)
    }

    /// Returns one sentence, without a period.
    pub(crate) fn describe(&self) -> String {
        let (Self { side, name, .. }, count) = (self, format_count(self.count));
        match self.kind {
            UncomparedKind::ServiceTraffic => {
                format!(
                    "the {side} sent {count} bytes to the service {name}, which are not compared"
                )
            }
            UncomparedKind::UnownedRows => {
                format!("the {side} changed rows of {name} outside any request ({count})")
            }
            UncomparedKind::UnownedCall => {
                format!("the {side} called {name} outside any request ({count})")
            }
            UncomparedKind::UnownedWrite if name.starts_with(LEAKED_CONNECTION_PREFIX) => {
                format!("the {side} has {name}, and more as the request is repeated ({count})")
            }
            UncomparedKind::UnownedWrite => {
                format!("the {side} executed {name} outside any request ({count})")
            }
            UncomparedKind::ClearedBoolean => format!(
                "masking makes {name} false, so its true values were not compared ({count}); \
                 keep it in the policy, or redact it if it is personal"
            ),
            UncomparedKind::UnenforcedConstraint => format!(
                "the {side} wrote rows of {name} ({count}), which has a constraint that the snapshot \
                 does not enforce; `policy check --database` names the columns to keep"
            ),
            UncomparedKind::UncheckedRace => format!(
                "{name} changes rows, and no pair of its requests could be checked for a race ({count})"
            ),
            UncomparedKind::Telemetry => format!("the {side} sent telemetry to {name} ({count})"),
            UncomparedKind::SchemaChange => format!("the running {side} executed {name} ({count})"),
            UncomparedKind::MigrationSchema => format!("the {side}'s migration {name}"),
            UncomparedKind::MigrationData => {
                format!("the {side}'s migration changed rows of {name} ({count})")
            }
        }
    }
}

pub(crate) fn list_uncompared_effects(
    summary: &RunSummary,
    waivers: &[Waiver],
) -> Vec<UncomparedEffect> {
    let has_checked_write =
        summary.race_checks.values().any(|it| it.planned_write_count > 0 && it.checked_count > 0);
    let unchecked_routes = summary.race_checks.iter().filter_map(|(route, checks)| {
        let skipped_count = checks.planned_write_count.min(checks.skipped_count);

        // No rows serve both requests of some routes' pairs, which must not fail a correct candidate.
        let count = if has_checked_write { 0 } else { skipped_count };
        let effect = (Side::Candidate, UncomparedKind::UncheckedRace, route.as_str(), count);
        (checks.checked_count == 0 && count >= MIN_UNCHECKED_PAIR_COUNT).then_some(effect)
    });
    let effects = summary.uncompared_effects.iter().chain(unchecked_routes).map(
        |(side, kind, name, count)| {
            let effect =
                UncomparedEffect { side, kind, name: name.into(), count, waiver_reason: None };
            let waiver = waivers.iter().find(|waiver| effect.is_waived_by(waiver));
            let stub_reason = (kind == UncomparedKind::Telemetry).then_some(TELEMETRY_REASON);
            let reason = waiver.map(|waiver| &*waiver.reason).or(stub_reason);
            UncomparedEffect { waiver_reason: reason.map(String::from), ..effect }
        },
    );
    effects.collect()
}

/// Returns the waivers that `effects` lack, without their reasons.
pub(crate) fn format_missing_waivers(effects: &[UncomparedEffect]) -> Vec<String> {
    let mut sides = BTreeMap::<_, Vec<_>>::new();
    for effect in effects.iter().filter(|effect| effect.waiver_reason.is_none()) {
        sides.entry((effect.kind, &effect.name)).or_default().push(effect.side);
    }
    let format_waiver = |((kind, name), sides): ((_, &String), Vec<_>)| {
        let side = if let [side] = sides[..] { format!("side = \"{side}\"\n") } else { "".into() };
        format!(
            "[[compare.gate.waiver]]\nkind = \"{kind}\"\nname = {}\n{side}\
             reason = \"\"  # why the release is safe without this comparison\n",
            format_toml_pattern(name)
        )
    };
    sides.into_iter().map(format_waiver).collect()
}
