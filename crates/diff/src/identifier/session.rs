//! What the comparison remembers about one session.

use shadowtee_verdict::Side;
use xxhash_rust::xxh3::xxh3_64;

use super::Namespace;
use crate::cause::Cause;

const MAX_MAPPING_COUNT: usize = 1024;
/// Limits the text of all mappings of a session.
const MAX_MAPPING_BYTES: usize = 128 << 10;
const MAX_IDENTIFIER_BYTES: usize = 8 << 10;
const MAX_NEW_SERIAL_COUNT: usize = 64;
const MAX_NAMESPACE_COUNT: usize = 16;

/// A session's identifier mappings and first causes. It allocates nothing while it is empty.
#[derive(Clone, Debug, Default)]
pub struct SessionState(Option<Box<SessionData>>);

#[derive(Clone, Debug, Default)]
pub(crate) struct SessionData {
    /// Oldest first.
    mappings: Vec<Mapping>,
    /// [`TAG_LENGTH`] bytes for each mapping, so that a lookup is one vectorized scan.
    tags: Vec<u8>,
    mapping_bytes: usize,
    /// Bit `n % 64` is set if a production value has had `n` bytes.
    pub(crate) length_mask: u64,
    /// The namespaces of the newest mappings, newest first.
    pub(crate) namespaces: Vec<Namespace>,
    /// Production's values of the serials that were learned lately.
    new_serials: Vec<u64>,
    pub(crate) causes: Vec<Cause>,
}

/// One identifier as each side generated it. A side without a value has an empty string.
#[derive(Clone, Copy, Debug)]
pub(crate) struct NewMapping<'a> {
    pub(crate) production: &'a str,
    pub(crate) control: &'a str,
    pub(crate) candidate: &'a str,
    /// `None` for a value that is unique by itself, such as a UUID.
    pub(crate) namespace: Option<Namespace>,
    /// Whether the namespace comes from a route's last segment, which may be a verb.
    pub(crate) is_namespace_inferred: bool,
}

impl<'a> NewMapping<'a> {
    /// A value that is unique by itself.
    pub(crate) fn without_namespace(
        production: &'a str,
        control: &'a str,
        candidate: &'a str,
    ) -> Self {
        Self { production, control, candidate, namespace: None, is_namespace_inferred: false }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Mapping {
    /// Production's, the control's and the candidate's value, concatenated.
    text: Box<str>,
    lengths: [u16; 2],
    pub(crate) namespace: Option<Namespace>,
    pub(crate) is_namespace_inferred: bool,
    /// Whether a request contained the value since eviction last passed over it.
    was_used: bool,
    /// A Bloom filter of the names under which production's value occurred before it was generated.
    coincident_aliases: u64,
}

const PRODUCTION: usize = 0;
/// A tag is a hash of the value in each column, then [`SEPARATED_TAG`] or 0.
const TAG_LENGTH: usize = 4;
const SEPARATED_COLUMN: usize = 3;
/// Marks a production value that has characters that end a term.
const SEPARATED_TAG: u8 = 1;

fn get_column(side: Side) -> usize {
    match side {
        Side::Control => 1,
        Side::Candidate => 2,
    }
}

/// The hash is neither of the bytes in the last column, which are frequent.
fn hash_text(text: &str) -> u8 {
    (xxh3_64(text.as_bytes()) as u8).max(SEPARATED_TAG + 1)
}

/// Returns the bits of `alias` in a Bloom filter.
fn get_filter_bits(alias: Namespace) -> u64 {
    let hash = xxh3_64(&alias.0.to_le_bytes());
    (0..3).fold(0, |bits, index| bits | 1 << (hash >> (6 * index) & 63))
}

impl Mapping {
    /// Whether production's value identifies another entity where `alias` names it.
    pub(crate) fn is_coincident(&self, alias: Namespace) -> bool {
        self.coincident_aliases != 0 && get_filter_bits(alias) & !self.coincident_aliases == 0
    }

    fn get_value(&self, column: usize) -> &str {
        let (production, rest) = self.text.split_at(self.lengths[0].into());
        let (control, candidate) = rest.split_at(self.lengths[1].into());
        [production, control, candidate][column]
    }

    pub(crate) fn production(&self) -> &str {
        self.get_value(PRODUCTION)
    }

    pub(crate) fn get_shadow_value(&self, side: Side) -> &str {
        self.get_value(get_column(side))
    }
}

impl SessionState {
    /// The number of generated identifiers that the session remembers.
    pub fn mapping_count(&self) -> usize {
        self.mappings().len()
    }

    /// Iterates over production's value of each identifier.
    pub fn list_production_values(&self) -> impl Iterator<Item = &str> {
        self.mappings().iter().map(Mapping::production)
    }

    /// Iterates over each identifier as production and `side` have it.
    pub fn list_values(&self, side: Side) -> impl Iterator<Item = (&str, &str)> {
        self.mappings().iter().map(move |it| (it.production(), it.get_shadow_value(side)))
    }

    /// Iterates over the identifiers that have no namespace, as [`Self::add_values`] takes them.
    pub fn list_unique_values(&self) -> impl Iterator<Item = [&str; 3]> {
        let mappings = self.mappings().iter().filter(|it| it.namespace.is_none());
        mappings.map(|it| [0, 1, 2].map(|column| it.get_value(column)))
    }

    /// Adds an identifier that is unique by itself.
    pub fn add_values(&mut self, [production, control, candidate]: &[String; 3]) {
        self.learn(NewMapping::without_namespace(production, control, candidate));
    }

    /// Adds a serial key of the table `table_name`, as production, the control and the candidate have it.
    pub fn add_key(&mut self, table_name: &str, [production, control, candidate]: [&str; 3]) {
        let mapping = NewMapping::without_namespace(production, control, candidate);
        self.learn(NewMapping { namespace: Some(Namespace::from_name(table_name)), ..mapping });
    }

    /// Forgets each identifier whose values in production and in the control `is_retained` rejects.
    pub fn retain_mappings(&mut self, mut is_retained: impl FnMut(&str, &str) -> bool) {
        let Some(data) = &mut self.0 else { return };
        let (mappings, tags) = (std::mem::take(&mut data.mappings), std::mem::take(&mut data.tags));
        for (mapping, tag) in mappings.into_iter().zip(tags.chunks(TAG_LENGTH)) {
            if is_retained(mapping.production(), mapping.get_shadow_value(Side::Control)) {
                data.mappings.push(mapping);
                data.tags.extend(tag);
            } else {
                data.mapping_bytes -= mapping.text.len();
            }
        }
    }

    pub(crate) fn data(&self) -> Option<&SessionData> {
        self.0.as_deref()
    }

    pub(crate) fn data_mut(&mut self) -> &mut SessionData {
        self.0.get_or_insert_default()
    }

    pub(crate) fn mappings(&self) -> &[Mapping] {
        self.data().map_or(&[], |data| &data.mappings)
    }

    /// Iterates over the indexes and mappings that have `value` in `column`, newest first.
    fn find(&self, column: usize, value: &str) -> impl Iterator<Item = (usize, &Mapping)> + Clone {
        (self.find_tags(column, hash_text(value)))
            .map(|index| (index, &self.mappings()[index]))
            .filter(move |(_, mapping)| !value.is_empty() && mapping.get_value(column) == value)
    }

    /// Iterates over the indexes of the mappings whose tag has `byte` in `column`, newest first.
    fn find_tags(&self, column: usize, byte: u8) -> impl Iterator<Item = usize> + Clone {
        let tags = self.data().map_or(&[][..], |data| &data.tags);
        let offsets = memchr::memchr_iter(byte, tags).rev();
        offsets
            .filter(move |offset| offset % TAG_LENGTH == column)
            .map(|offset| offset / TAG_LENGTH)
    }

    /// Iterates over the indexes of the mappings that are not one term: the newest `count`, and as many
    /// older ones that a request has used, as it does an access token.
    pub(crate) fn list_separated_indexes(&self, count: usize) -> impl Iterator<Item = usize> {
        let indexes = self.find_tags(SEPARATED_COLUMN, SEPARATED_TAG);
        let older = indexes.clone().skip(count).filter(|&index| self.mappings()[index].was_used);
        indexes.take(count).chain(older.take(count))
    }

    pub(crate) fn find_by_production(
        &self,
        value: &str,
    ) -> impl Iterator<Item = (usize, &Mapping)> + Clone {
        self.find(PRODUCTION, value)
    }

    pub(crate) fn find_by_side(
        &self,
        side: Side,
        value: &str,
    ) -> impl Iterator<Item = &Mapping> + Clone {
        self.find(get_column(side), value).map(|(_, mapping)| mapping)
    }

    /// Whether the two values are the control's and the candidate's for one identifier.
    pub(crate) fn is_shadow_pair(&self, control: &str, candidate: &str) -> bool {
        self.find_by_side(Side::Control, control)
            .any(|mapping| mapping.get_shadow_value(Side::Candidate) == candidate)
    }

    /// Whether the control's value or the candidate's is known with another counterpart.
    pub(crate) fn has_other_counterpart(&self, control: &str, candidate: &str) -> bool {
        let has_other = |side, value, other_side, other_value| {
            self.find_by_side(side, value).any(|known| {
                let known_value = known.get_shadow_value(other_side);
                !known_value.is_empty() && known_value != other_value
            })
        };
        has_other(Side::Candidate, candidate, Side::Control, control)
            || has_other(Side::Control, control, Side::Candidate, candidate)
    }

    pub(crate) fn mark_used(&mut self, index: usize) {
        self.data_mut().mappings[index].was_used = true;
    }

    /// Returns production's values of the first serials that were learned since the last call.
    pub(crate) fn take_new_serials(&mut self) -> Vec<u64> {
        self.0.as_mut().map(|data| std::mem::take(&mut data.new_serials)).unwrap_or_default()
    }

    /// Makes [`Mapping::is_coincident`] true for `alias` and the newest mapping of `production`.
    pub(crate) fn mark_coincident(&mut self, production: &str, alias: Namespace) {
        let index = self.find_by_production(production).next().map(|(index, _)| index);
        if let Some(index) = index {
            self.data_mut().mappings[index].coincident_aliases |= get_filter_bits(alias);
        }
    }

    /// Adds `mapping` unless it is known or too long.
    pub(crate) fn learn(&mut self, mapping: NewMapping) {
        let values = [mapping.production, mapping.control, mapping.candidate];
        let is_known = self.find_by_side(Side::Control, mapping.control).any(|known| {
            known.get_shadow_value(Side::Candidate) == mapping.candidate
                && (mapping.production.is_empty() || known.production() == mapping.production)
        });
        if is_known || values.iter().any(|value| value.len() > MAX_IDENTIFIER_BYTES) {
            return;
        }
        let text = values.concat().into_boxed_str();
        let data = self.data_mut();
        if mapping.namespace.is_some() && data.new_serials.len() < MAX_NEW_SERIAL_COUNT {
            data.new_serials.extend(mapping.production.parse::<u64>());
        }
        data.mapping_bytes += text.len();
        while data.mappings.len() >= MAX_MAPPING_COUNT || data.mapping_bytes > MAX_MAPPING_BYTES {
            data.evict_mapping();
        }
        let is_term = mapping.production.bytes().all(super::rewrite::is_term_byte);
        let [production, control, candidate] = values.map(hash_text);
        data.tags.extend([production, control, candidate, if is_term { 0 } else { SEPARATED_TAG }]);
        data.length_mask |= 1 << (mapping.production.len() % 64);
        if let Some(namespace) = mapping.namespace.filter(|_| !mapping.production.is_empty()) {
            data.namespaces.retain(|&known| known != namespace);
            data.namespaces.truncate(MAX_NAMESPACE_COUNT - 1);
            data.namespaces.insert(0, namespace);
        }
        data.mappings.push(Mapping {
            text,
            lengths: [values[0].len() as u16, values[1].len() as u16],
            namespace: mapping.namespace,
            is_namespace_inferred: mapping.is_namespace_inferred,
            was_used: false,
            coincident_aliases: 0,
        });
    }
}

impl SessionData {
    /// Removes the oldest mapping that no request has used lately. So a session cookie outlives
    /// any number of request identifiers.
    fn evict_mapping(&mut self) {
        let used_count = self.mappings.iter().take_while(|mapping| mapping.was_used).count();
        self.mappings[..used_count].iter_mut().for_each(|mapping| mapping.was_used = false);
        self.mappings.rotate_left(used_count);
        self.tags.rotate_left(used_count * TAG_LENGTH);
        self.tags.drain(..TAG_LENGTH);
        self.mapping_bytes -= self.mappings.remove(0).text.len();
    }
}
