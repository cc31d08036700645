//! What the comparisons of one request share: the run's settings, and the rules that applied.

use std::cell::RefCell;
use std::ops::Deref;
use std::sync::Arc;

use shadowtee_capture::Timestamp;
use shadowtee_config::{CompareConfig, RuleAction};
use shadowtee_verdict::Channel;

use crate::input::{NoMasking, TextMasker};
use crate::profile::{Profile, SharedProfile};
use crate::rules::{Rule, Rules};
use crate::timestamp::to_unix_seconds;

const MAX_FIELD_COUNT: usize = 32;
pub(crate) const MAX_FIELD_BYTES: usize = 200;

/// Returns the index of the known secret that verifies a JSON Web Token or a password hash.
pub(crate) type SecretFinder = dyn Fn(&str) -> Option<usize> + Send;

/// What is the same for all requests of a partition.
pub(crate) struct Settings {
    pub(crate) masker: Arc<dyn TextMasker>,
    pub(crate) find_secret: Box<SecretFinder>,
    pub(crate) rules: Rules,
    pub(crate) tolerance_seconds: u64,
    pub(crate) has_database: bool,
    pub(crate) has_message_sink: bool,
    /// Whether the sides see the capture's time.
    pub(crate) has_virtual_clock: bool,
    pub(crate) profile: SharedProfile,
}

impl Settings {
    /// Creates the settings for data that was never masked.
    pub(crate) fn without_masking(config: &CompareConfig) -> Self {
        Self {
            masker: Arc::new(NoMasking),
            find_secret: Box::new(|_| None),
            rules: Rules::new(&config.rules),
            tolerance_seconds: config.clock_tolerance.as_secs(),
            has_database: true,
            has_message_sink: false,
            has_virtual_clock: true,
            profile: SharedProfile::default(),
        }
    }
}

/// What a comparison reports besides its differences.
#[derive(Clone, Debug, Default)]
pub(crate) struct Notes {
    pub(crate) noise: Vec<(Channel, String)>,
    pub(crate) unconfirmed_fields: Vec<(Channel, String)>,
    pub(crate) used_rules: Vec<Arc<str>>,
    /// Whether an `ignore` or `use_control` rule removed a deviation.
    pub(crate) relies_on_rule: bool,
    pub(crate) schema_changes: Vec<String>,
}

pub(crate) struct Scope<'a> {
    pub(crate) settings: &'a Settings,
    /// `METHOD template`, or empty for effects whose request is unknown.
    pub(crate) route: &'a str,
    /// The Unix time of the request.
    pub(crate) now_seconds: i64,
    pub(crate) notes: RefCell<Notes>,
    /// The text of production's captures, whose tokens a listed difference shows unchanged.
    pub(crate) masked_texts: Vec<&'a [u8]>,
}

pub(crate) fn insert_field(fields: &mut Vec<(Channel, String)>, channel: Channel, field: &str) {
    if fields.len() < MAX_FIELD_COUNT
        && field.len() <= MAX_FIELD_BYTES
        && !fields.iter().any(|known| known.0 == channel && known.1 == field)
    {
        fields.push((channel, field.into()));
    }
}

impl<'a> Scope<'a> {
    pub(crate) fn new(settings: &'a Settings, route: &'a str, timestamp: Timestamp) -> Self {
        Self {
            settings,
            route,
            now_seconds: to_unix_seconds(timestamp),
            notes: RefCell::default(),
            masked_texts: Vec::new(),
        }
    }

    pub(crate) fn masker(&self) -> &'a dyn TextMasker {
        &*self.settings.masker
    }

    pub(crate) fn profile(&self) -> impl Deref<Target = Profile> + use<'a> {
        self.settings.profile.read()
    }

    /// Returns the rule with `action` for `field`, and records that it was used.
    pub(crate) fn use_rule(&self, action: RuleAction, field: &str) -> Option<&'a Rule> {
        self.settings.rules.find(action, self.route, field).inspect(|rule| self.record_use(rule))
    }

    pub(crate) fn record_use(&self, rule: &Rule) {
        let notes = &mut *self.notes.borrow_mut();
        notes.relies_on_rule |=
            matches!(rule.config.action, RuleAction::Ignore | RuleAction::UseControl);
        if !notes.used_rules.contains(&rule.name) {
            notes.used_rules.push(rule.name.clone());
        }
    }

    /// Whether a rule or a measurement says that the order of the array `field` has no meaning.
    pub(crate) fn is_unordered(&self, field: &str) -> bool {
        self.use_rule(RuleAction::Unordered, field).is_some()
            || self.profile().is_unordered(self.route, field)
    }

    pub(crate) fn has_unordered_array(&self) -> bool {
        self.settings.rules.has_unordered_array(self.route)
            || self.profile().has_unordered_array(self.route)
    }

    pub(crate) fn add_noise(&self, channel: Channel, field: &str) {
        insert_field(&mut self.notes.borrow_mut().noise, channel, field);
    }

    /// Records that the candidate is compared only with the control in `field`.
    pub(crate) fn add_unconfirmed_field(&self, channel: Channel, field: &str) {
        insert_field(&mut self.notes.borrow_mut().unconfirmed_fields, channel, field);
    }

    pub(crate) fn add_schema_change(&self, change: String) {
        let changes = &mut self.notes.borrow_mut().schema_changes;
        if !changes.contains(&change) {
            changes.push(change);
        }
    }
}
