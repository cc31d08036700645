//! Collects the differences of one request, and applies the rules to them.

use std::cell::RefCell;
use std::fmt::Write;
use std::sync::Arc;

use shadowtee_config::RuleAction;
use shadowtee_verdict::{Channel, Difference, DifferenceKind, Disposition, OVERFLOW_KEY};

use crate::cause::Signature;
use crate::identifier::RecentValues;
use crate::input::{NoMasking, TextMasker};
use crate::replay_delay::ReplayDelays;
use crate::rules::{Rule, Rules};
use crate::value::{Decimal, Value};
use crate::walk::Delta;

/// The limit for each channel and disposition, so that other differences cannot displace a
/// regression. One more difference stands for the rest, so that no later rule accepts them unseen.
const MAX_DIFFERENCE_COUNT: usize = 24;
const MAX_FIELD_COUNT: usize = 32;
const MAX_VALUE_BYTES: usize = 240;
const MAX_FIELD_BYTES: usize = 200;
/// Text is cut this far past its limit before it is scrubbed, so that a sensitive value that
/// crosses the limit is still detected.
const SCRUB_MARGIN_BYTES: usize = 2048;

/// A difference, and what relates it to others.
#[derive(Clone, Debug)]
pub(crate) struct Finding {
    pub(crate) difference: Difference,
    pub(crate) signature: Signature,
}

/// What has been found so far. It has one difference for each field, kind and disposition.
#[derive(Clone, Debug, Default)]
pub(crate) struct FindingList {
    pub(crate) findings: Vec<Finding>,
    pub(crate) noise: Vec<(Channel, String)>,
    pub(crate) unconfirmed_fields: Vec<(Channel, String)>,
    pub(crate) used_rules: Vec<Arc<str>>,
    pub(crate) schema_changes: Vec<String>,
}

/// A delta of the candidate, judged.
pub(crate) struct Judgement<'a> {
    pub(crate) delta: &'a Delta<'a>,
    pub(crate) disposition: Disposition,
    pub(crate) production: Option<&'a Value<'a>>,
    pub(crate) control: Option<&'a Value<'a>>,
    /// The expected and the actual text of the first term that differs.
    pub(crate) terms: Option<(&'a str, &'a str)>,
}

pub(crate) struct Findings<'a> {
    pub(crate) masker: &'a dyn TextMasker,
    pub(crate) route: &'a str,
    pub(crate) tolerance_seconds: u64,
    pub(crate) rules: &'a Rules,
    /// Whether the run's database has generated a key in the shadow range.
    pub(crate) has_shadow_sequences: bool,
    /// `None` outside a run.
    pub(crate) replay_delays: Option<&'a ReplayDelays>,
    /// `None` outside a run.
    pub(crate) recent_values: Option<&'a RecentValues>,
    pub(crate) list: RefCell<FindingList>,
}

/// Returns `text` scrubbed, and cut to about `max_bytes`.
pub(crate) fn scrub_and_truncate(masker: &dyn TextMasker, text: &str, max_bytes: usize) -> String {
    let prefix = &text[..text.floor_char_boundary(max_bytes + SCRUB_MARGIN_BYTES)];
    let mut scrubbed = masker.scrub_text(prefix);
    if scrubbed.len() > max_bytes || prefix.len() < text.len() {
        scrubbed.truncate(scrubbed.floor_char_boundary(max_bytes));
        scrubbed.push('…');
    }
    scrubbed
}

fn insert_field(fields: &mut Vec<(Channel, String)>, channel: Channel, field: &str) {
    if fields.len() < MAX_FIELD_COUNT
        && field.len() <= MAX_FIELD_BYTES
        && !fields.iter().any(|known| known.0 == channel && known.1 == field)
    {
        fields.push((channel, field.into()));
    }
}

/// A writer that fails once it is full, which ends the formatting of a large value.
struct LimitedWriter(String);

impl Write for LimitedWriter {
    fn write_str(&mut self, text: &str) -> std::fmt::Result {
        self.0.push_str(text);
        if self.0.len() > MAX_VALUE_BYTES + SCRUB_MARGIN_BYTES {
            Err(std::fmt::Error)
        } else {
            Ok(())
        }
    }
}

impl<'a> Findings<'a> {
    /// Creates an empty list for data that was never masked.
    pub(crate) fn without_masking(
        rules: &'a Rules,
        route: &'a str,
        tolerance_seconds: u64,
    ) -> Self {
        Self {
            masker: &NoMasking,
            route,
            tolerance_seconds,
            rules,
            has_shadow_sequences: true,
            replay_delays: None,
            recent_values: None,
            list: RefCell::default(),
        }
    }

    /// Returns the rule with `action` for `field`, and records that it was used.
    pub(crate) fn use_rule(&self, action: RuleAction, field: &str) -> Option<&'a Rule> {
        self.rules.find(action, self.route, field).inspect(|rule| self.record_use(rule))
    }

    fn record_use(&self, rule: &Rule) {
        let used_rules = &mut self.list.borrow_mut().used_rules;
        if !used_rules.contains(&rule.name) {
            used_rules.push(rule.name.clone());
        }
    }

    /// Calls [`RecentValues::check_reuse`], unless a rule declares `field` generated.
    pub(crate) fn check_reuse(&self, field: &str, values: [&str; 3]) -> bool {
        self.recent_values.is_some_and(|recent| recent.check_reuse(self.route, field, values))
            && self.use_rule(RuleAction::Generated, field).is_none()
    }

    pub(crate) fn add_noise(&self, channel: Channel, field: &str) {
        insert_field(&mut self.list.borrow_mut().noise, channel, field);
    }

    /// Records that `field` equals the control's, and that the control's is not production's.
    pub(crate) fn add_unconfirmed_field(&self, channel: Channel, field: &str) {
        insert_field(&mut self.list.borrow_mut().unconfirmed_fields, channel, field);
    }

    pub(crate) fn add_schema_change(&self, change: String) {
        let changes = &mut self.list.borrow_mut().schema_changes;
        if !changes.contains(&change) {
            changes.push(change);
        }
    }

    /// Records a difference unless a rule excuses it.
    pub(crate) fn add(&self, channel: Channel, judgement: Judgement) {
        let Judgement { delta, mut disposition, production, control, terms } = judgement;
        if self.use_rule(RuleAction::Ignore, &delta.field).is_some() || self.is_tolerated(delta) {
            return;
        }
        if disposition == Disposition::Regression
            && let Some(rule) = self.use_rule(RuleAction::Accept, &delta.field)
        {
            disposition = Disposition::Accepted(rule.config.reason.clone().unwrap_or_default());
        }
        let findings = &mut self.list.borrow_mut().findings;
        let differences = findings.iter().map(|finding| &finding.difference);
        let peers = differences
            .filter(|known| known.channel == channel && known.disposition == disposition);
        // Only a field that the candidate invented can contain something that was never masked.
        let field = match delta.kind {
            DifferenceKind::Extra | DifferenceKind::Refused => self.scrub_field(&delta.field),
            _ => delta.field[..delta.field.floor_char_boundary(MAX_FIELD_BYTES)].into(),
        };
        if peers.clone().any(|known| known.kind == delta.kind && known.field == field) {
            return;
        }
        let field = match peers.count() {
            ..MAX_DIFFERENCE_COUNT => field,
            MAX_DIFFERENCE_COUNT => OVERFLOW_KEY.into(),
            _ => return,
        };
        let render = |value: Option<&Value>| value.map(|value| self.render_value(value));
        let difference = Difference {
            channel,
            field,
            kind: delta.kind,
            disposition,
            cause: None,
            production: render(production),
            control: render(control),
            candidate: render(delta.actual.as_deref()),
        };
        findings.push(Finding { difference, signature: Signature::new(terms) });
    }

    fn scrub_field(&self, field: &str) -> String {
        scrub_and_truncate(self.masker, field, MAX_FIELD_BYTES)
    }

    fn is_tolerated(&self, delta: &Delta) -> bool {
        let Some(rule) = self.rules.find(RuleAction::Tolerate, self.route, &delta.field) else {
            return false;
        };
        let distance = delta.as_texts().and_then(|(reference, actual)| {
            Decimal::parse(reference)?.subtract(&Decimal::parse(actual)?)
        });
        let is_within =
            distance.is_some_and(|distance| Some(distance.magnitude()) <= rule.config.tolerance);
        if is_within {
            self.record_use(rule);
        }
        is_within
    }

    fn render_value(&self, value: &Value) -> String {
        let mut writer = LimitedWriter(String::new());
        // An error means only that the value is longer than what is kept.
        let _ = write!(writer, "{value}");
        scrub_and_truncate(self.masker, &writer.0, MAX_VALUE_BYTES)
    }
}
