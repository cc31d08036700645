//! The stored format of a [`RunSummary`], which has its own version inside the log's entries.
//!
//! Version 1 had no header, and began with the number of matches. Later versions begin with
//! [`VERSION_MARKER`], which no count reaches, and their version. JSON is never stored, and has
//! no header.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::*;

const VERSION_MARKER: u64 = u64::MAX;
const VERSION: u8 = 4;

#[derive(Serialize)]
struct Body<'a>(#[serde(serialize_with = "RunSummary::serialize")] &'a RunSummary);

#[derive(Deserialize)]
struct OwnedBody(#[serde(deserialize_with = "RunSummary::deserialize")] RunSummary);

impl Serialize for RunSummary {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        (VERSION_MARKER, VERSION, Body(self)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for RunSummary {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        deserializer.deserialize_tuple(3, SummaryVisitor)
    }
}

struct SummaryVisitor;

fn read_element<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(
    elements: &mut A,
) -> Result<T, A::Error> {
    elements.next_element()?.ok_or_else(|| Error::custom("the summary is truncated"))
}

impl<'de> Visitor<'de> for SummaryVisitor {
    type Value = RunSummary;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a run summary")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<RunSummary, A::Error> {
        let first_value = read_element(&mut elements)?;
        if first_value != VERSION_MARKER {
            return Ok(read_element::<SummaryV1, _>(&mut elements)?.migrate(first_value));
        }
        match read_element(&mut elements)? {
            VERSION => Ok(read_element::<OwnedBody, _>(&mut elements)?.0),
            3 => Ok(read_element::<SummaryV3, _>(&mut elements)?.migrate()),
            2 => Ok(read_element::<SummaryV2, _>(&mut elements)?.migrate()),
            version => Err(Error::custom(format_args!("unsupported summary version {version}"))),
        }
    }
}

/// Version 3 had no rare paths.
#[derive(Deserialize)]
struct SummaryV3 {
    version_2_fields: SummaryV2,
    race_checks: BTreeMap<String, RaceSummary>,
    costs: BTreeMap<String, RouteCost>,
    verdict_delays: DelayHistogram,
}

impl SummaryV3 {
    fn migrate(self) -> RunSummary {
        let Self { version_2_fields, race_checks, costs, verdict_delays } = self;
        RunSummary { race_checks, costs, verdict_delays, ..version_2_fields.migrate() }
    }
}

/// Version 2 had no race checks, costs or verdict delays.
#[derive(Deserialize)]
struct SummaryV2 {
    verdicts: VerdictCounts,
    timeline: Timeline,
    routes: BTreeMap<String, RouteSummary>,
    groups: DifferenceGroups,
    refusals: BTreeMap<Side, BTreeMap<String, RefusalSummary>>,
    database_connections: BTreeMap<Side, BTreeMap<String, u64>>,
    uncompared_effects: UncomparedEffects,
    rule_usage: BTreeMap<String, u64>,
    schema_changes: BTreeSet<String>,
    image_digests: BTreeMap<Side, BTreeSet<String>>,
}

impl SummaryV2 {
    fn migrate(self) -> RunSummary {
        RunSummary {
            verdicts: self.verdicts,
            timeline: self.timeline,
            routes: self.routes,
            groups: self.groups,
            refusals: self.refusals,
            database_connections: self.database_connections,
            uncompared_effects: self.uncompared_effects,
            rule_usage: self.rule_usage,
            schema_changes: self.schema_changes,
            image_digests: self.image_digests,
            ..RunSummary::default()
        }
    }
}

/// Version 1, after its number of matches.
#[derive(Deserialize)]
struct SummaryV1 {
    mismatches: u64,
    inconclusive: u64,
    timeline: Timeline,
    routes: BTreeMap<String, RouteSummaryV1>,
    groups: DifferenceGroups,
    refusals: BTreeMap<Side, BTreeMap<String, RefusalSummary>>,
    database_connections: BTreeMap<Side, BTreeMap<String, u64>>,
    unattributed_rows: BTreeMap<Side, BTreeMap<String, u64>>,
    rule_usage: BTreeMap<String, u64>,
    schema_changes: BTreeSet<String>,
    image_digests: BTreeMap<Side, BTreeSet<String>>,
}

#[derive(Deserialize)]
struct RouteSummaryV1 {
    verdicts: VerdictCounts,
    accepted_count: u64,
    inconclusive_reasons: BTreeMap<InconclusiveReason, u64>,
    production: SideSummary,
    control: SideSummary,
    candidate: SideSummary,
    noise: FieldCounts,
    unconfirmed_fields: FieldCounts,
}

impl SummaryV1 {
    fn migrate(self, matches: u64) -> RunSummary {
        let Self { mismatches, inconclusive, .. } = self;
        let mut uncompared_effects = UncomparedEffects::default();
        for (side, tables) in self.unattributed_rows {
            for (table, row_count) in tables {
                uncompared_effects.add(side, UncomparedKind::UnownedRows, &table, row_count);
            }
        }
        SummaryV2 {
            verdicts: VerdictCounts { matches, mismatches, inconclusive },
            timeline: self.timeline,
            routes: self.routes.into_iter().map(|(name, route)| (name, route.migrate())).collect(),
            groups: self.groups,
            refusals: self.refusals,
            database_connections: self.database_connections,
            uncompared_effects,
            rule_usage: self.rule_usage,
            schema_changes: self.schema_changes,
            image_digests: self.image_digests,
        }
        .migrate()
    }
}

impl RouteSummaryV1 {
    fn migrate(self) -> RouteSummary {
        RouteSummary {
            verdicts: self.verdicts,
            accepted_count: self.accepted_count,
            inconclusive_reasons: self.inconclusive_reasons,
            production: self.production,
            control: self.control,
            candidate: self.candidate,
            noise: self.noise,
            unconfirmed_fields: self.unconfirmed_fields,
            ..RouteSummary::default()
        }
    }
}
