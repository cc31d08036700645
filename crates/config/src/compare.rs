//! The rules of the comparison, and the release gate.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shadowtee_verdict::{CostMetric, DifferenceKind, Side, UncomparedKind};

use crate::InvalidValue;

/// `[compare]`
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CompareConfig {
    /// How far a generated time of the candidate may be from the control's.
    #[serde(with = "humantime_serde")]
    pub clock_tolerance: Duration,
    /// `[[compare.rule]]`
    #[serde(rename = "rule")]
    pub rules: Vec<CompareRule>,
    /// `[compare.gate]`
    pub gate: GateConfig,
}

/// `[[compare.rule]]`. In a pattern, `*` matches any text.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CompareRule {
    /// What to do with the field.
    pub action: RuleAction,
    /// A pattern for the field as reports show it. Without `kind`, it also covers everything
    /// inside the field.
    pub field: String,
    /// The only kind of difference that the action `accept` covers. Default: every kind.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kind: Option<DifferenceKind>,
    /// A pattern for `METHOD template`. Default: every route.
    pub route: Option<String>,
    /// The largest absolute difference, for the action `tolerate`.
    pub tolerance: Option<f64>,
    /// Why the rule exists. The action `accept` requires it.
    pub reason: Option<String>,
}

/// What a rule does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RuleAction {
    /// The field is not compared.
    Ignore,
    /// The array's order is not compared. Duplicates still count.
    Unordered,
    /// Numbers within `tolerance` are equal.
    Tolerate,
    /// The value is generated: its type and presence are compared, and later requests that contain
    /// it are rewritten.
    Generated,
    /// Where the control differs from production, the candidate must equal the control.
    UseControl,
    /// The difference is intended. It is reported, but is no mismatch.
    Accept,
}

/// `[compare.gate]`: what `report --check` requires.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GateConfig {
    /// The least number of matches and mismatches on each route.
    pub min_comparisons_per_route: u64,
    /// The least share of each route's verdicts that is conclusive, from 0 to 1.
    pub min_conclusive_ratio: f64,
    /// The least share of copied requests that was compared, from 0 to 1.
    pub min_compared_ratio: f64,
    /// Patterns for the routes that need no coverage.
    pub optional_routes: Vec<String>,
    /// `[[compare.gate.waiver]]`
    #[serde(rename = "waiver", skip_serializing_if = "Vec::is_empty")]
    pub waivers: Vec<Waiver>,
}

/// `[[compare.gate.waiver]]`: an uncompared effect or an increase in cost that may pass the gate.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Waiver {
    /// The kind of effect, or the metric.
    pub kind: WaiverKind,
    /// A pattern for the effect's name as reports show it, or for the route.
    pub name: String,
    /// The only side that may have the effect. Default: both.
    pub side: Option<Side>,
    /// Why the release is safe without a comparison.
    pub reason: String,
}

/// What a [`Waiver`] covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "&'static str", try_from = "String")]
pub enum WaiverKind {
    /// An uncompared effect.
    Effect(UncomparedKind),
    /// An increase in a route's cost.
    Cost(CostMetric),
}

impl From<WaiverKind> for &'static str {
    fn from(kind: WaiverKind) -> Self {
        match kind {
            WaiverKind::Effect(kind) => kind.as_str(),
            WaiverKind::Cost(metric) => metric.as_str(),
        }
    }
}

impl TryFrom<String> for WaiverKind {
    type Error = String;

    fn try_from(name: String) -> Result<Self, String> {
        let effects = UncomparedKind::ALL.iter().copied().map(Self::Effect);
        let kinds = effects.chain(CostMetric::ALL.iter().copied().map(Self::Cost));
        kinds.clone().find(|&kind| <&str>::from(kind) == name).ok_or_else(|| {
            let names = Vec::from_iter(kinds.map(<&str>::from)).join("`, `");
            format!("unknown variant `{name}`, expected one of `{names}`")
        })
    }
}

impl Waiver {
    fn validate(&self, key: &str) -> Result<(), InvalidValue> {
        InvalidValue::check(
            !self.reason.trim().is_empty(),
            format_args!("{key}.reason"),
            &self.reason,
            "a waiver needs a reason",
        )
    }
}

/// The waiver's name in reports, such as `waiver of unowned_rows outbox`.
impl fmt::Display for Waiver {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "waiver of {} {}", <&str>::from(self.kind), self.name)?;
        self.side.iter().try_for_each(|side| write!(formatter, " by the {side}"))
    }
}

impl Default for CompareConfig {
    fn default() -> Self {
        Self {
            clock_tolerance: Duration::from_mins(1),
            rules: Vec::new(),
            gate: GateConfig::default(),
        }
    }
}

impl Default for GateConfig {
    fn default() -> Self {
        Self {
            min_comparisons_per_route: 10,
            min_conclusive_ratio: 0.9,
            min_compared_ratio: 0.9,
            optional_routes: Vec::new(),
            waivers: Vec::new(),
        }
    }
}

/// The rule's name in reports, such as `ignore body.debug on GET /orders`.
impl fmt::Display for CompareRule {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let action = match self.action {
            RuleAction::Ignore => "ignore",
            RuleAction::Unordered => "unordered",
            RuleAction::Tolerate => "tolerate",
            RuleAction::Generated => "generated",
            RuleAction::UseControl => "use_control",
            RuleAction::Accept => "accept",
        };
        write!(formatter, "{action} {}", self.field)?;
        self.kind.iter().try_for_each(|kind| write!(formatter, " {kind}"))?;
        self.route.iter().try_for_each(|route| write!(formatter, " on {route}"))
    }
}

impl CompareConfig {
    /// Checks the requirements that the types cannot express.
    pub fn validate(&self) -> Result<(), InvalidValue> {
        for (index, rule) in self.rules.iter().enumerate() {
            rule.validate(&format!("compare.rule[{index}]"))?;
        }
        for (index, waiver) in self.gate.waivers.iter().enumerate() {
            waiver.validate(&format!("compare.gate.waiver[{index}]"))?;
        }
        let ratios = [
            ("min_conclusive_ratio", self.gate.min_conclusive_ratio),
            ("min_compared_ratio", self.gate.min_compared_ratio),
        ];
        ratios.into_iter().try_for_each(|(key, ratio)| {
            let key = format_args!("compare.gate.{key}");
            InvalidValue::check((0.0..=1.0).contains(&ratio), key, ratio, "it must be from 0 to 1")
        })
    }
}

impl CompareRule {
    /// Checks the rule, whose key in the configuration is `key`.
    pub fn validate(&self, key: &str) -> Result<(), InvalidValue> {
        InvalidValue::check(
            !self.field.is_empty(),
            format_args!("{key}.field"),
            &self.field,
            "it must name a field, such as \"body.total\"",
        )?;
        InvalidValue::check(
            self.kind.is_none() || self.action == RuleAction::Accept,
            format_args!("{key}.kind"),
            self.kind.map_or("", DifferenceKind::as_str),
            "only the action `accept` takes a kind",
        )?;
        let tolerance = self.tolerance.unwrap_or(0.0);
        InvalidValue::check(
            match self.action {
                RuleAction::Tolerate => tolerance.is_finite() && tolerance > 0.0,
                _ => self.tolerance.is_none(),
            },
            format_args!("{key}.tolerance"),
            tolerance,
            "the action `tolerate` needs a positive tolerance, and other actions take none",
        )?;
        let reason = self.reason.as_deref().unwrap_or_default();
        InvalidValue::check(
            self.action != RuleAction::Accept || !reason.trim().is_empty(),
            format_args!("{key}.reason"),
            reason,
            "the action `accept` needs a reason",
        )
    }
}
