//! Compares two executions of a request. Every comparison is one of these, so a rule means the same
//! between production and the control as between the control and the candidate.

use std::cell::{Cell, LazyCell, OnceCell};

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use foldhash::HashSet;
use percent_encoding::percent_decode_str;
use shadowtee_config::RuleAction;
use shadowtee_masking::jwt::find_jwts;
use shadowtee_masking::split_words;
use shadowtee_verdict::{Channel, DifferenceKind, Side};
use xxhash_rust::xxh3::xxh3_64;

use crate::body::{Format, WHITESPACE_SUFFIX, decode};
use crate::channel::{
    SHARED_CALL_SUFFIX, are_stream_ids_near, is_call_marker, is_request_count, is_sequence_marker,
    is_side_only_field, is_unaccepted_encoding, normalize_graphql,
};
use crate::deviation::{ChangedTerm, Deviation};
use crate::escape::Escaping;
use crate::identifier::{
    KeyMap, MovedKeys, SessionState, is_equal_modulo_terms, is_opaque, looks_random,
    split_formatted_key,
};
use crate::input::Production;
use crate::profile::Noise;
use crate::round::Round;
use crate::scope::{Scope, insert_field};
use crate::selector::{is_cleared_boolean, is_field_kept};
use crate::text::{Term, align_terms, is_separator, join_pieces, list_value_pairs};
use crate::timestamp::{ClockSpan, Time, parse_unix_time};
use crate::token_terms::remove_token_terms;
use crate::value::{Decimal, Value};
use crate::walk::{Delta, Operand, Walker};

/// A shorter wrong term too often has production's as its token.
const MIN_LABELED_LENGTH: usize = 3;
/// Follows the field of a JSON Web Token in the fields of its claims.
const CLAIMS_SUFFIX: &str = ".(claims)";
/// Follows [`CLAIMS_SUFFIX`], or the field of a password hash, in the field that says whether the control's
/// secret verifies the value.
const VERIFIED_SUFFIX: &str = ".(verified)";
/// Follows a field with a transaction ID. It is false if only the candidate has overwritten that transaction's row since.
const CURRENT_SUFFIX: &str = ".(current transaction)";
const ETAG_FIELD: &str = "headers.etag";
/// A shorter cookie is a setting, not a credential.
const MIN_CREDENTIAL_LENGTH: usize = 12;
/// A shorter key equals other values by chance. Outside key columns, only the request that drew it
/// from a sequence maps it, and a round with other sequence values must confirm that.
pub(crate) const MIN_DISTINCTIVE_LENGTH: usize = 6;
/// Further literals are masked at each occurrence.
const MAX_LITERAL_COUNT: usize = 4096;

/// What the two executions are.
#[derive(Clone, Copy)]
pub(crate) enum Relation<'a> {
    /// The reference is production's masked record, and the actual execution is this side's.
    Production(&'a Production, Side),
    /// The reference is the control's, and the actual execution is the candidate's.
    Sides,
    /// Both are executions of one side.
    Repetitions,
}

/// Where two sides' times may differ by `clock_tolerance`.
#[derive(Clone, Copy)]
pub(crate) enum TimeTolerance {
    /// Both saw the same instant.
    Nowhere,
    /// Everywhere, by what this span explains. Either side may have read the clock before a wait or after it.
    Within(ClockSpan),
    Everywhere,
}

/// The result of comparing a pair.
#[derive(Clone, Debug, Default)]
pub(crate) struct Findings {
    pub(crate) deviations: Vec<Deviation>,
    /// The differences that were accepted as random although the inputs were equal.
    pub(crate) noise: Vec<Noise>,
    /// The fields whose different values are accepted as generated.
    pub(crate) generated_fields: Vec<(Channel, String)>,
    /// Hashes of the terms that were accepted as measured noise, and of their whole values.
    pub(crate) generated_terms: HashSet<u64>,
    /// How often each term was accepted as measured noise, by a hash of it and its array's field.
    pub(crate) element_counts: foldhash::HashMap<u64, usize>,
    /// The keys of corresponding inserted rows, as the reference and the actual execution have them.
    pub(crate) new_keys: Vec<(String, String)>,
    /// Whether a value was accepted that only another execution can show to be wrong.
    pub(crate) needs_second_draw: bool,
    /// Both values of each cookie, and of each long value that a rule declares generated.
    pub(crate) credentials: Vec<(String, String)>,
    /// Both values of each field that a rule declares generated, unless they are too short to be replaced.
    pub(crate) declared_values: Vec<(String, String)>,
}

pub(crate) struct Pair<'a> {
    pub(crate) scope: &'a Scope<'a>,
    pub(crate) relation: Relation<'a>,
    pub(crate) session: &'a SessionState,
    /// The keys that earlier requests generated.
    pub(crate) known_keys: Option<&'a KeyMap>,
    pub(crate) time_tolerance: TimeTolerance,
    /// The round whose two sides are compared, if any.
    pub(crate) round: Option<&'a Round>,
    /// Whether the request ran alone.
    pub(crate) is_alone: bool,
    /// Whether the bodies of the two responses have the same bytes.
    pub(crate) has_equal_body: bool,
    pub(crate) has_html_body: bool,
    /// Production's response body, after another pass of the detectors.
    scrubbed_page: OnceCell<String>,
    /// An index of `findings.new_keys`.
    pub(crate) new_keys: KeyMap,
    /// Those of them that are integers, and that differ between the sides.
    pub(crate) moved_keys: MovedKeys,
    /// The reference's keys among those that are below [`MIN_DISTINCTIVE_LENGTH`].
    pub(crate) short_keys: HashSet<String>,
    pub(crate) findings: Findings,
}

impl<'a> Pair<'a> {
    pub(crate) fn new(scope: &'a Scope, relation: Relation<'a>, session: &'a SessionState) -> Self {
        Self {
            scope,
            relation,
            session,
            known_keys: None,
            time_tolerance: TimeTolerance::Nowhere,
            round: None,
            is_alone: false,
            has_equal_body: false,
            has_html_body: false,
            scrubbed_page: OnceCell::new(),
            new_keys: KeyMap::default(),
            moved_keys: MovedKeys::default(),
            short_keys: HashSet::default(),
            findings: Findings::default(),
        }
    }

    /// Whether the counterpart of the key `reference` is `actual`, if it has one.
    pub(crate) fn check_key(&self, reference: &str, actual: &str) -> Option<bool> {
        (self.new_keys.check_counterpart(reference, actual))
            .or_else(|| self.known_keys?.check_counterpart(reference, actual))
    }

    fn is_mapped_key(&self, reference: &str, actual: &str) -> bool {
        (reference.len().max(actual.len()) >= MIN_DISTINCTIVE_LENGTH
            || self.short_keys.contains(reference))
            && self.check_key(reference, actual) == Some(true)
    }

    /// Whether both values are corresponding keys after the same letters, or padded to the same width.
    fn is_formatted_key(&self, reference: &str, actual: &str) -> bool {
        let parts = [reference, actual].map(split_formatted_key);
        let [left, right] = [(parts[0], reference), (parts[1], actual)]
            .map(|(parts, term)| parts.unwrap_or(["", "", term]));
        let is_padded = !(left[1].is_empty() && right[1].is_empty());
        parts != [None, None]
            && left[0] == right[0]
            && (!is_padded || reference.len() == actual.len())
            && self.is_mapped_key(left[2], right[2])
    }

    /// Whether both values are known to stand for one identifier.
    pub(crate) fn is_mapped(&self, reference: &str, actual: &str) -> bool {
        self.is_mapped_key(reference, actual)
            || self.is_formatted_key(reference, actual)
            || match self.relation {
                // Production's value may be masked in only one of two places.
                Relation::Production(_, side) => {
                    let mask = |text| self.scope.masker().mask_text(text);
                    let known_values =
                        || self.session.find_by_side(side, actual).map(|known| known.production());
                    known_values().any(|known| known == reference)
                        || known_values().any(|known| {
                            known.len() == reference.len()
                                && (mask(known) == reference || mask(reference) == known)
                        })
                }
                Relation::Sides => {
                    self.session.is_shadow_pair(reference, actual)
                        || self
                            .known_keys
                            .is_some_and(|it| it.are_transaction_ids(reference, actual))
                }
                Relation::Repetitions => false,
            }
    }

    pub(crate) fn is_equal_modulo_identifiers(&self, reference: &[u8], actual: &[u8]) -> bool {
        // Equal bytes may name different rows.
        self.moved_keys.is_empty()
            && is_equal_modulo_terms(reference, actual, |left, right| self.is_mapped(left, right))
    }

    /// Returns the spellings that a key of the actual execution may have in the reference.
    fn translate_key(&self, key: &str) -> Vec<String> {
        match self.relation {
            Relation::Production(_, side) => {
                let known = self.session.find_by_side(side, key).map(|known| known.production());
                let masked = known.clone().chain([key]);
                let masked = masked.map(|key| self.scope.masker().mask_text(key));
                let partly_masked =
                    list_partly_masked_keys(key, |word| self.scope.masker().mask_text(word));
                known.map(String::from).chain(masked).chain(partly_masked).collect()
            }
            Relation::Sides => (self.session.find_by_side(Side::Candidate, key))
                .map(|known| known.get_shadow_value(Side::Control).into())
                .collect(),
            Relation::Repetitions => Vec::new(),
        }
    }

    /// Records the deltas that `visit` finds, unless something explains them.
    pub(crate) fn walk<'v>(&mut self, channel: Channel, visit: impl FnOnce(&mut Walker<'_, 'v>)) {
        let translate_key = |key: &str| self.translate_key(key);
        let mut walker = Walker::new(self.scope, &translate_key);
        walker.masked_channel =
            matches!(self.relation, Relation::Production(..)).then_some(channel);
        walker.finds_moved_objects = matches!(self.relation, Relation::Repetitions);
        walker.moved_keys = Some(&self.moved_keys).filter(|keys| !keys.is_empty());
        walker.finds_inversions = self.is_alone && matches!(self.relation, Relation::Sides);
        visit(&mut walker);
        let inversions = std::mem::take(&mut walker.inversions);
        let deltas = walker.finish();
        for (delta, inversions) in inversions {
            if self
                .scope
                .settings
                .rules
                .find(RuleAction::Ignore, self.scope.route, &delta.field)
                .is_none()
            {
                let deviation = delta.to_deviation(channel, Vec::new());
                self.findings.noise.push(Noise { inversions, ..deviation.into() });
            }
        }
        // A page has a delta for each literal in a tokenized field, and most of them repeat.
        let mut explained_texts = HashSet::default();
        for delta in &deltas {
            let key = delta.as_texts().map(|texts| (&delta.field, texts));
            if key.is_some_and(|key| explained_texts.contains(&key)) {
                continue;
            }
            if !self.add_delta(channel, delta) && explained_texts.len() < MAX_LITERAL_COUNT {
                explained_texts.extend(key);
            }
        }
    }

    /// Returns whether `delta` is a deviation.
    pub(crate) fn add_delta(&mut self, channel: Channel, delta: &Delta) -> bool {
        if !self.is_comparable(delta) {
            return false;
        }
        // Production's value is unknown, so only the control's is a reference for the candidate.
        if matches!(self.relation, Relation::Production(production, _)
            if is_cleared_boolean(self.scope.masker(), production, channel, delta)
                || self.is_redacted_binary(delta))
        {
            self.add_generated_field(channel, &delta.field);
            return false;
        }
        let normalized = normalize_graphql(channel, delta);
        let delta = normalized.as_ref().unwrap_or(delta);
        // A masked reference has other escapes than production had.
        let respelled = self.respell_escapes(delta).filter(|respelled| {
            !matches!(self.relation, Relation::Production(..))
                || respelled.reference.as_deref() == respelled.actual.as_deref()
        });
        let delta = respelled.as_ref().unwrap_or(delta);
        let mut terms = Vec::new();
        if let Some((reference, actual)) = delta.as_texts() {
            let is_long = reference.len().min(actual.len()) >= MIN_CREDENTIAL_LENGTH;
            if is_long && (is_cookie_value(&delta.field) || delta.field == ETAG_FIELD) {
                self.findings.credentials.push((reference.into(), actual.into()));
            }
            let (changed_terms, has_generated_term) =
                self.list_changed_terms(channel, &delta.field, reference, actual);
            if has_generated_term {
                let is_redacted = self.scope.masker().is_redacted(reference);
                self.findings
                    .generated_terms
                    .extend(is_redacted.then(|| xxh3_64(actual.as_bytes())));
                self.add_generated_field(channel, &delta.field);
            }
            if changed_terms.is_empty() || self.is_tolerated(&delta.field, reference, actual) {
                return false;
            }
            if self.is_declared_generated(&delta.field) {
                self.findings
                    .credentials
                    .extend(is_long.then(|| (reference.into(), actual.into())));
                if delta.field != ETAG_FIELD && reference.len() >= MIN_DISTINCTIVE_LENGTH {
                    self.findings.declared_values.push((reference.into(), actual.into()));
                }
                self.add_generated_field(channel, &delta.field);
                return false;
            }
            // A client returns all of a token, also where only a part of it varies.
            if changed_terms.iter().any(|term| term.reference.contains(is_separator))
                && changed_terms.iter().all(|term| term.range.len() < reference.len())
                && (self.is_token(reference, actual) || matches!(self.relation, Relation::Sides))
            {
                self.findings.credentials.push((reference.into(), actual.into()));
            }
            terms = changed_terms;
        }
        if self.scope.use_rule(RuleAction::Ignore, &delta.field).is_some() {
            return false;
        }
        if matches!(self.relation, Relation::Production(_, Side::Control))
            && self.scope.use_rule(RuleAction::UseControl, &delta.field).is_some()
        {
            self.scope.add_unconfirmed_field(channel, &delta.field);
            return false;
        }
        if let Some((reference, actual)) = delta.as_texts() {
            self.compare_claims(channel, &delta.field, [reference, actual]);
        } else if delta.kind == DifferenceKind::Changed && self.is_declared_generated(&delta.field)
        {
            self.add_generated_field(channel, &delta.field);
            return false;
        }
        let (reference, _) = delta.as_texts().unwrap_or_default();
        let (length, jwt_ranges) = (reference.len(), Vec::from_iter(find_jwts(reference)));
        let terms = terms.iter().map(|term| ChangedTerm {
            reference: term.reference.into(),
            actual: term.actual.into(),
            previous_word: term.previous_word.into(),
            is_whole: term.range.len() == length,
            margins: [term.range.start, length - term.range.end],
            is_in_jwt: (jwt_ranges.iter())
                .any(|range| range.start < term.range.end && term.range.start < range.end),
            has_other_counterpart: self.has_other_counterpart(term),
        });
        self.findings.deviations.push(delta.to_deviation(channel, terms.collect()));
        true
    }

    /// Whether the actual value of `delta` is binary, and the reference is the text that replaces a redacted one.
    fn is_redacted_binary(&self, delta: &Delta) -> bool {
        let reference = match delta.reference.as_deref() {
            Some(Value::Array(lines)) if lines.len() == 1 => lines.first(),
            reference => reference,
        };
        matches!(delta.actual.as_deref(), Some(Value::Binary(_)))
            && reference
                .and_then(Value::as_text)
                .is_some_and(|it| self.scope.masker().is_redacted(it))
    }

    fn is_comparable(&self, Delta { field, kind, .. }: &Delta) -> bool {
        let is_with_production = matches!(self.relation, Relation::Production(..));
        match is_request_count(field) {
            true => self.is_alone && !is_with_production,
            false if is_unaccepted_encoding(field) => {
                !is_with_production && *kind == DifferenceKind::Extra
            }
            false if field.ends_with(WHITESPACE_SUFFIX) || is_sequence_marker(field) => {
                !is_with_production
            }
            // The header's own field has its presence.
            false if is_side_only_field(field) => {
                !is_with_production
                    && (*kind == DifferenceKind::Changed
                        || *kind == DifferenceKind::Extra && is_call_marker(field))
            }
            false => true,
        }
    }

    /// Returns `delta` with the reference's spelling of each escape, if it has another.
    fn respell_escapes<'v>(&self, delta: &Delta<'v>) -> Option<Delta<'v>> {
        let (reference, actual) = delta.as_texts()?;
        let escaping = Escaping::from_field(&delta.field, self.has_html_body)?;
        let actual = Value::String(escaping.respell_text(reference, actual)?.into());
        Some(Delta { actual: Some(Operand::Owned(actual)), ..delta.clone() })
    }

    /// Compares the claims of the JSON Web Tokens in two sides' `texts`, and the secrets of those and of a
    /// password hash. One random claim or a salt makes all of the text noise.
    fn compare_claims(&mut self, channel: Channel, field: &str, texts: [&str; 2]) {
        if matches!(self.relation, Relation::Production(..)) {
            return;
        }
        // An ID varies between executions, so noise would excuse this in `field`.
        if matches!(self.relation, Relation::Sides)
            && self.known_keys.is_some_and(|it| it.is_outdated_transaction(texts[0], texts[1]))
        {
            self.add_failed_check(channel, [field, CURRENT_SUFFIX]);
        }
        if texts[0].contains('$') {
            self.compare_secrets(channel, field, texts);
        }
        let [reference, actual] = texts.map(|text| find_jwts(text).map(|range| &text[range]));
        for tokens in reference.zip(actual) {
            self.compare_secrets(channel, &[field, CLAIMS_SUFFIX].concat(), tokens.into());
        }
        let [reference, actual] = texts.map(|text| {
            find_jwts(text).filter_map(|range| decode_jwt_claims(text[range].as_bytes()))
        });
        for claims in reference.zip(actual) {
            let [Ok(reference), Ok(actual)] =
                [&claims.0, &claims.1].map(|it| decode(Format::Json, it))
            else {
                continue;
            };
            self.walk(channel, |walker| {
                walker
                    .descend(&[field, CLAIMS_SUFFIX], |walker| walker.compare(&reference, &actual));
            });
        }
    }

    /// Adds a deviation if a known secret verifies only the first of `values`, which are signed or hashed.
    fn compare_secrets(&mut self, channel: Channel, field: &str, values: [&str; 2]) {
        let find_secret = &self.scope.settings.find_secret;
        if find_secret(values[0]).is_some_and(|index| find_secret(values[1]) != Some(index)) {
            self.add_failed_check(channel, [field, VERIFIED_SUFFIX]);
        }
    }

    /// Adds a deviation from true to false in the field with the parts `field`.
    fn add_failed_check(&mut self, channel: Channel, field: [&str; 2]) {
        let results = [true, false].map(Value::Bool);
        self.walk(channel, |walker| {
            let compare = |walker: &mut Walker<'_, '_>| {
                let [expected, actual] = results.map(|it| Some(Operand::Owned(it)));
                walker.add(DifferenceKind::Changed, expected, actual);
            };
            walker.descend(&field, compare);
        });
    }

    pub(crate) fn add_generated_field(&mut self, channel: Channel, field: &str) {
        insert_field(&mut self.findings.generated_fields, channel, field);
        self.scope.add_noise(channel, field);
    }

    fn has_other_counterpart(&self, term: &Term) -> bool {
        matches!(self.relation, Relation::Sides)
            && term.reference.len() >= MIN_DISTINCTIVE_LENGTH
            && list_value_pairs([term.reference, term.actual]).any(|[reference, actual]| {
                self.check_key(reference, actual) == Some(false)
                    || self.session.has_other_counterpart(reference, actual)
            })
    }

    fn is_declared_generated(&self, field: &str) -> bool {
        // An entity tag digests the body's formatting too, and in production its unmasked values.
        let is_tag_comparable = self.is_alone
            && self.has_equal_body
            && !matches!(self.relation, Relation::Production(..));
        (field == ETAG_FIELD && !is_tag_comparable)
            || self.scope.use_rule(RuleAction::Generated, field).is_some()
    }

    fn is_tolerated(&self, field: &str, reference: &str, actual: &str) -> bool {
        let rule = self.scope.settings.rules.find(RuleAction::Tolerate, self.scope.route, field);
        let is_within = |tolerance| {
            let distance = Decimal::parse(reference)?.subtract(&Decimal::parse(actual)?)?;
            (Some(distance.magnitude()) <= tolerance).then_some(())
        };
        rule.filter(|rule| is_within(rule.config.tolerance).is_some())
            .inspect(|rule| self.scope.record_use(rule))
            .is_some()
    }

    /// Returns the terms that are neither masked nor mapped forms of the reference's, nor a time
    /// within the tolerance, and whether there was such a time or a redacted value.
    fn list_changed_terms<'t>(
        &self,
        channel: Channel,
        field: &str,
        reference: &'t str,
        actual: &'t str,
    ) -> (Vec<Term<'t>>, bool) {
        if self.is_mapped(reference, actual) {
            return (Vec::new(), false);
        } else if channel == Channel::Writes && are_stream_ids_near(field, [reference, actual]) {
            return (Vec::new(), true);
        }
        let masker = self.scope.masker();
        let production = match self.relation {
            Relation::Production(production, _) => Some(production),
            _ => None,
        };
        // Production's value is unknown, so only the control's is a reference for the candidate.
        if production.is_some() && masker.is_redacted(reference) {
            return (Vec::new(), true);
        }
        let is_kept = LazyCell::new(|| {
            production.is_none_or(|production| is_field_kept(masker, production, channel, field))
        });
        let mask = |text: &str| match *is_kept {
            true => masker.scrub_text(text),
            false => masker.mask_text(text),
        };
        let masked = OnceCell::new();
        let get_masked = || masked.get_or_init(|| mask(actual));
        let mut has_time = false;
        // In the messages of two repetitions, a new random key is noise, and one term with an adjacent secret.
        let (has_random_key, joins_random_keys) = (Cell::new(false), Cell::new(false));
        let mut is_equivalent = |term: &Term| {
            if self.is_mapped(term.reference, term.actual) {
                let is_random_key = channel != Channel::Rows
                    && looks_random(term.reference)
                    && self.new_keys.check_counterpart(term.reference, term.actual) == Some(true);
                has_random_key.update(|it| it || is_random_key);
                return !(is_random_key && joins_random_keys.get());
            }
            if self.is_tolerated_time(term, || *is_kept) {
                has_time = true;
                return true;
            }
            if production.is_none() || term.reference.chars().count() != term.actual.chars().count()
            {
                return false;
            }
            if self.has_html_body
                && field.starts_with("body")
                && *is_kept
                && self.is_labeled_value(term)
            {
                return true;
            }
            // Detectors claim values that span terms, so the whole text is masked at once.
            let range = term.actual_start..term.actual_start + term.actual.len();
            match get_masked() {
                masked if masked.len() == actual.len() => masked.get(range) == Some(term.reference),
                _ => mask(term.actual) == term.reference,
            }
        };
        let is_token_term = |term: &Term| self.is_token(term.reference, term.actual);
        let mut terms = align_terms(reference, actual, is_token_term, &mut is_equivalent);
        if terms.as_ref().is_some_and(Vec::is_empty) {
            return (Vec::new(), has_time);
        }
        if has_random_key.get() {
            joins_random_keys.set(true);
            terms = align_terms(reference, actual, is_token_term, &mut is_equivalent);
        }
        // A detector may have claimed several terms at once, and changed their lengths. The masker
        // also removes percent-encoding from the text of a body.
        let matches_decoded = || mask(&percent_decode_str(actual).decode_utf8_lossy()) == reference;
        if production.is_some()
            && (get_masked() == reference || (actual.contains('%') && matches_decoded()))
        {
            return (Vec::new(), false);
        }
        let mut terms = match (terms, self.is_token(reference, actual)) {
            // Masking has changed the terms that production's text would share.
            (None, false) if production.is_some() => vec![Term::from_whole(reference, actual)],
            (terms, is_token) => join_pieces(reference, actual, terms, is_token),
        };
        terms.retain(|term| !has_random_key.get() || !self.is_mapped(term.reference, term.actual));
        if matches!(self.relation, Relation::Sides) {
            remove_token_terms(masker, &mut terms);
        }
        (terms, has_time)
    }

    /// The control's value decides, so that it has the same terms in both of its pairs.
    fn is_token(&self, reference: &str, actual: &str) -> bool {
        match self.relation {
            Relation::Sides => looks_random(reference) && is_opaque(actual),
            _ => looks_random(actual) && is_opaque(reference),
        }
    }

    /// Whether production's kept page has the token of `term` where a detector claims it. That can
    /// depend on a label in another element, which the text of `term` lacks.
    fn is_labeled_value(&self, term: &Term) -> bool {
        let Relation::Production(production, _) = self.relation else { return false };
        let Some(response) = production.capture.exchange.outcome.response() else { return false };
        let masker = self.scope.masker();
        if term.actual.len() < MIN_LABELED_LENGTH || masker.mask_text(term.actual) != term.reference
        {
            return false;
        }
        let scrubbed_page = self
            .scrubbed_page
            .get_or_init(|| masker.scrub_text(&String::from_utf8_lossy(&response.body)));
        let count_tokens = |page| memchr::memmem::find_iter(page, term.reference).count();
        count_tokens(scrubbed_page.as_bytes()) < count_tokens(&response.body)
    }

    fn is_tolerated_time(&self, term: &Term, is_kept: impl Fn() -> bool) -> bool {
        let Some(is_near) = self.scope.compare_times(term.reference, term.actual) else {
            return false;
        };
        match (self.relation, self.time_tolerance) {
            // A time from the real clock says nothing about production's.
            (Relation::Production(..), _) if is_near || !self.scope.settings.has_virtual_clock => {
                true
            }
            // Production's hosts may have another time zone than the sandboxes. A token does not keep distances.
            // In both cases, the candidate's time is compared with the control's.
            (Relation::Production(..), _) => {
                let times = Time::parse(term.reference).zip(Time::parse(term.actual));
                let tolerance = self.scope.settings.tolerance_seconds;
                times.is_some_and(|(left, right)| left.to_utc().is_near(right.to_utc(), tolerance))
                    || !is_kept()
            }
            (_, TimeTolerance::Nowhere) => false,
            (_, TimeTolerance::Within(span)) => {
                is_near
                    && span.covers_times(term.reference, term.actual)
                    && !self.round.is_some_and(|round| round.is_constant_time(term.reference, span))
            }
            (_, TimeTolerance::Everywhere) => is_near,
        }
    }
}

impl Scope<'_> {
    /// Whether `reference` is a time in the notation of `actual` and within `clock_tolerance` of it.
    /// Returns `None` if `actual` is no time.
    pub(crate) fn compare_times(&self, reference: &str, actual: &str) -> Option<bool> {
        let tolerance = self.settings.tolerance_seconds;
        if let Some(time) = Time::parse(actual) {
            return Some(
                Time::parse(reference).is_some_and(|other| other.is_near(time, tolerance)),
            );
        }
        let seconds = parse_unix_time(actual, self.now_seconds)?;
        let count_digits = |text: &str| text.find('.').unwrap_or(text.len());
        (count_digits(reference) == count_digits(actual)).then(|| {
            parse_unix_time(reference, self.now_seconds)
                .is_some_and(|other| (other - seconds).abs() <= tolerance as f64)
        })
    }
}

/// Lists `key` with each subset of its words masked. A side builds `user:TOKEN` from a literal and
/// masked data, and production's key has tokens for both.
fn list_partly_masked_keys(key: &str, mask_word: impl Fn(&str) -> String) -> Vec<String> {
    const MAX_WORD_COUNT: usize = 5;
    let ranges = Vec::from_iter(split_words(key).take(MAX_WORD_COUNT + 1));
    if !(2..=MAX_WORD_COUNT).contains(&ranges.len()) {
        return Vec::new();
    }
    let mut keys = vec![key.to_owned()];
    for range in ranges.into_iter().rev() {
        let token = mask_word(&key[range.clone()]);
        for index in 0..keys.len() {
            keys.push([&keys[index][..range.start], &token, &keys[index][range.end..]].concat());
        }
    }
    keys
}

pub(crate) fn contains_field(fields: &[(Channel, String)], channel: Channel, field: &str) -> bool {
    fields.iter().any(|known| known.0 == channel && known.1 == field)
}

/// Returns the claims of a JSON Web Token, or of the one in an `Authorization: Bearer` value, as JSON text.
pub fn decode_jwt_claims(text: &[u8]) -> Option<Vec<u8>> {
    BASE64_URL_SAFE_NO_PAD.decode(text.split(|&byte| byte == b'.').nth(1)?).ok()
}

/// Whether production's capture is compared in `field`.
pub(crate) fn has_production_value(channel: Channel, field: &str) -> bool {
    channel.is_captured()
        && !field.contains(CLAIMS_SUFFIX)
        && !field.ends_with(VERIFIED_SUFFIX)
        && !field.ends_with(WHITESPACE_SUFFIX)
        && !field.contains(SHARED_CALL_SUFFIX)
        && field != ETAG_FIELD
        && !is_side_only_field(field)
}

pub(crate) fn is_cookie_value(field: &str) -> bool {
    field.starts_with("cookies.") && field.ends_with(".value")
}
