//! Decides which of the identifiers in a response go back to the side that generated them. It does no I/O.
//!
//! A later request carries production's identifier only if the sides' rows have that, as they have its keys.

mod cookies;
mod own_values;

use foldhash::HashSet;
use shadowtee_capture::{Outcome, RowChange};
use shadowtee_diff::{Comparator, EffectSelection, OwnRow, OwnRows, Round, SessionIdentifiers};
use shadowtee_state::ChangeHistory;
use shadowtee_verdict::Side;

use self::cookies::list_stored_cookies;
pub(super) use self::own_values::{KeyChoice, OwnValues, OwnWrite, ValueSource};
use super::commits::Counterparts;
use super::words::list_texts;

/// A shorter identifier is a part of other values by chance.
const MIN_SUBSTRING_LENGTH: usize = 8;
/// A session reads production's values in place of its older rows. Each execution loads the others.
const MAX_ROW_COUNT: usize = 1024;
/// These limit the identifiers that one request's rows add. A request that has another gets production's values.
const MAX_MAPPING_COUNT: usize = 64;
const MAX_MAPPING_LENGTH: usize = 128;

/// Whether the sides' responses have only production's values, which spares most requests a comparison.
fn has_equal_responses(round: &Round) -> bool {
    let production = round.production.capture.exchange.outcome.response();
    round.list_observations().all(|side| {
        production.zip(side.outcome.response()).is_none_or(|(production, side)| {
            let has_header = |header| side.headers.iter().any(|other| other == header);
            production.body == side.body
                && production.headers.iter().all(|header| header.0 == "date" || has_header(header))
        })
    })
}

fn contains_identifier(value: &str, identifier: &str) -> bool {
    value == identifier || (identifier.len() >= MIN_SUBSTRING_LENGTH && value.contains(identifier))
}

/// The writes of one execution, and production's.
#[derive(Clone, Copy)]
pub(super) struct Writes<'a> {
    pub comparator: &'a Comparator,
    pub history: &'a ChangeHistory,
    pub round: &'a Round,
    pub effects: &'a EffectSelection,
    pub counterparts: &'a Counterparts,
}

impl<'a> Writes<'a> {
    /// Lists the rows of production's counterparts of the control's transactions.
    pub fn list_logged_rows(self) -> Vec<&'a RowChange> {
        let pairs = self.counterparts.pairs.iter();
        let pairs = pairs.filter(|pair| self.effects.contains(Side::Control, pair.0));
        let transactions = pairs.filter_map(|pair| self.history.get_transaction(pair.1));
        transactions.flat_map(|it| &it.changes).map(|change| &change.row).collect()
    }

    /// Returns what the sides wrote where production's rows have other values.
    pub fn find_own_write(self) -> OwnWrite {
        let logged_rows = self.list_logged_rows();
        if logged_rows.is_empty() {
            return OwnWrite::default();
        }
        let Self { comparator, round, effects, counterparts, .. } = self;
        let OwnRows { mut rows, mut mappings, mut reordered_rows } =
            comparator.list_own_rows((round, effects), &logged_rows, &counterparts.keys);
        rows.truncate(MAX_ROW_COUNT);
        reordered_rows.truncate(MAX_ROW_COUNT);
        // These must not evict the identifiers that the client has got. A long or composite one costs the most.
        mappings.retain(|[production, ..]| {
            production.len() <= MAX_MAPPING_LENGTH
                && production.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_".contains(&it))
        });
        mappings.truncate(MAX_MAPPING_COUNT);
        OwnWrite { rows, mappings, reordered_rows, ..OwnWrite::default() }
    }

    /// Lists the values of production's rows that remain once the sides have `own_rows`.
    fn list_stored_values(self, own_rows: &[OwnRow]) -> Vec<&'a str> {
        let replaced = own_rows.iter().flat_map(|row| {
            let columns = row.columns.iter().filter(|column| !column.is_key);
            columns.filter_map(|column| row.values[column.index].as_deref())
        });
        let replaced = HashSet::from_iter(replaced);
        let values = self.list_logged_rows().into_iter().flat_map(|row| &row.new_values).flatten();
        values.map(String::as_str).filter(|value| !replaced.contains(value)).collect()
    }

    /// Returns `identifiers` with those in the messages that the sides' rows do not have in production's form, if
    /// there are any, and names them in `write`. Unless the control `is_reproduced`, its value may be another row's,
    /// so only those count that the sides have drawn.
    pub fn learn_own_identifiers(
        self,
        identifiers: &SessionIdentifiers,
        write: &mut OwnWrite,
        is_reproduced: bool,
    ) -> Option<SessionIdentifiers> {
        if has_equal_responses(self.round) {
            return None;
        }
        let stored_values = self.list_stored_values(&write.rows);
        let known = HashSet::from_iter(identifiers.messages.list_values(Side::Control));
        let mut learned = self.comparator.extend_identifiers(identifiers.clone(), self.round);
        let drawn =
            learned.messages.list_unique_values().filter(|it| !is_reproduced && it[1] != it[2]);
        let drawn = HashSet::from_iter(drawn.map(|it| it[1].to_owned()));
        learned.messages.retain_mappings(|identifier, control| {
            let is_known = known.contains(&(identifier, control));
            let is_new = !is_known
                && !identifier.is_empty()
                && (is_reproduced || drawn.contains(control))
                && !stored_values.iter().any(|value| contains_identifier(value, identifier));
            write.tokens.extend(is_new.then(|| identifier.to_owned()));
            is_new || is_known
        });
        write.classify_keys(|| list_texts(&self.round.production));
        // A known value of the control may have got another counterpart.
        let [old, new] = [identifiers, &learned].map(|it| it.messages.list_unique_values().last());
        (!write.tokens.is_empty() || old != new).then_some(learned)
    }
}

/// Returns a test of whether `rows` have an identifier in the first of `outcomes`, or what its cookie encodes. The
/// second is another execution of that request.
fn create_storage_test<'a>(
    rows: &'a [&'a RowChange],
    outcomes: [&'a Outcome; 2],
) -> impl Fn(&str) -> bool {
    let is_in_rows = move |identifier: &str| {
        let mut values = rows.iter().flat_map(|row| &row.new_values).flatten();
        values.any(|value| contains_identifier(value, identifier))
    };
    let [own, other] = outcomes.map(|outcome| Some(&outcome.response()?.headers));
    let cookies = own.zip(other).map(|it| list_stored_cookies(it.into(), is_in_rows));
    // A mapping can be of one term of a cookie.
    move |identifier| {
        is_in_rows(identifier)
            || cookies.iter().flatten().any(|cookie| cookie.contains(identifier))
                && !identifier.bytes().all(|byte| byte.is_ascii_digit())
    }
}

/// Returns the session's identifiers after `round`, which repeats a request whose commits are no longer in
/// `history`. Its rows are omitted, and so are the identifiers that the control has stored in them.
pub(super) fn learn_unstored_identifiers(
    comparator: &Comparator,
    history: &ChangeHistory,
    round: &Round,
) -> SessionIdentifiers {
    let rows = Vec::from_iter(round.control.list_rows().filter(|it| history.is_logged(&it.table)));
    let known = HashSet::from_iter(round.identifiers.messages.list_values(Side::Control));
    let outcomes = [&round.control.outcome, &round.production.capture.exchange.outcome];
    let is_stored = create_storage_test(&rows, outcomes);
    let mut learned = comparator.learn_identifiers(round);
    learned.messages.retain_mappings(|production, control| {
        known.contains(&(production, control)) || !is_stored(control)
    });
    learned
}
