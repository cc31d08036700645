//! Masks the parts of a Redis key: its name, and the fields, elements and scores of its value.

use shadowtee_codec::Format;

use crate::error::Result;
use crate::names::{is_common_name, is_keyed_by_people, is_secret_name};
use crate::policy::{ANY_TABLE, Cursor, KeyTemplate, RuleSet};
use crate::sensitivity::is_listed;
use crate::vocabulary::split_name_words;
use crate::walker::{Walker, get_constant};
use crate::{Action, MaskError, Masker, Policy};

type PublicResult<T> = std::result::Result<T, MaskError>;

/// Words in the name of a key that counts events, such as `attempts:password:7`.
const COUNTER_WORDS: &str =
    "attempt count counter fail failed failure limit ratelimit retries throttle tries";

/// Masks one key.
pub struct RedisKeyMasker<'a> {
    walker: Walker<'a>,
    root: Cursor<'a>,
    /// At `value`, which the key's name describes as a field's name does.
    value: Cursor<'a>,
    /// Replaces `value` for a small integer, if the key counts uses of a secret. `INCR` needs a number.
    counter: Option<Cursor<'a>>,
    name: &'a str,
    template: Option<&'a KeyTemplate>,
}

/// Returns `bytes` if they are UTF-8 without control characters other than white space.
pub(crate) fn to_text(bytes: &[u8]) -> Option<&str> {
    let is_binary = |symbol: char| symbol.is_control() && !symbol.is_whitespace();
    str::from_utf8(bytes).ok().filter(|text| !text.contains(is_binary))
}

fn require_text<'b>(bytes: &'b [u8], part: &str) -> PublicResult<&'b str> {
    to_text(bytes).ok_or_else(|| *MaskError::undecodable(format!("has a binary {part}")))
}

impl Policy {
    fn find_redis_section(&self, name: &str) -> Option<&(KeyTemplate, RuleSet)> {
        let mut sections = self.0.redis_keys.iter();
        sections
            .find(|(template, _)| template.text != ANY_TABLE && template.match_key(name).is_some())
    }

    /// Returns the template of the section that matches the Redis key `name`, masked or not.
    pub fn find_redis_template(&self, name: &str) -> Option<&str> {
        Some(&self.find_redis_section(name)?.0.text)
    }
}

impl Masker {
    /// Returns the masker of the Redis key called `name`. Fails if the name is not text.
    pub fn create_redis_masker<'a>(
        &'a mut self,
        name: &'a [u8],
    ) -> PublicResult<RedisKeyMasker<'a>> {
        let (name, policy) = (require_text(name, "name")?, &self.policy);
        let shared = policy.0.redis_keys.iter().find(|(template, _)| template.text == ANY_TABLE);
        let section = policy.find_redis_section(name);
        let get_automaton = |section: Option<&'a (_, RuleSet)>| {
            section.map_or(&*policy.0.empty, |(_, rules)| &rules.automaton)
        };
        let root = Cursor::new(get_automaton(shared), get_automaton(section));
        // Nobody has reviewed an undeclared key, and the fields of `online:users` are user names.
        let may_have_user_names = section.is_none() || name.split(':').any(is_keyed_by_people);
        let root = if may_have_user_names { root.require_key_list() } else { root };
        let value_name = section.map_or(name, |(template, _)| &template.literal_text);
        // The unknown words of an undeclared key's name are tokenized.
        let stored_name = if section.is_some() { value_name } else { "" };
        let enter_value = |name: &str| {
            let step = root.compute_named_step("value", name).with_stored_name(stored_name);
            root.apply_step(step.into_root("value")).enter_brackets()
        };
        let is_counter = is_secret_name(value_name)
            && split_name_words(value_name).any(|word| is_listed(COUNTER_WORDS, word));
        let log = self.log.cleared_paths.is_some().then_some(&mut self.log);
        Ok(RedisKeyMasker {
            walker: Walker::new(&self.tokenizer, policy, log).with_caches(&mut self.caches),
            root,
            value: enter_value(value_name),
            counter: is_counter.then(|| enter_value(&format!("{value_name}:count"))),
            name,
            template: section.map(|(template, _)| template),
        })
    }
}

impl<'a> RedisKeyMasker<'a> {
    /// Whether a section of the policy matches the key.
    pub fn is_declared(&self) -> bool {
        self.template.is_some()
    }

    /// Returns the key's template. For an undeclared key, that is its first segment if that is kept.
    pub fn describe_key(&self) -> String {
        match (self.template, self.split_undeclared_name()) {
            (Some(template), _) => template.text.clone(),
            (None, (prefix, "")) => prefix.into(),
            (None, (prefix, _)) => format!("{prefix}{{*rest}}"),
        }
    }

    /// Returns the leading segments that have only words that programs use, and the rest. The last of
    /// several segments is usually an identifier, so it is always in the rest.
    fn split_undeclared_name(&self) -> (&'a str, &'a str) {
        let segments = self.name.split_inclusive(':');
        let is_kept = |segment: &&str| {
            segment
                .strip_suffix(':')
                .or((*segment == self.name).then_some(segment))
                .is_some_and(is_common_name)
        };
        self.name.split_at(segments.take_while(is_kept).map(str::len).sum())
    }

    fn write_string(
        &mut self,
        write: impl FnOnce(&mut Walker<'a>, Cursor<'a>, &mut String) -> Result<()>,
    ) -> PublicResult<Vec<u8>> {
        let mut output = String::new();
        write(&mut self.walker, self.root, &mut output).map_err(|error| *error)?;
        Ok(output.into())
    }

    /// Returns the masked name.
    pub fn mask_name(&mut self) -> PublicResult<Vec<u8>> {
        let (name, (prefix, rest)) = (self.name, self.split_undeclared_name());
        let parameters = self.template.and_then(|template| template.match_key(name));
        self.write_string(|walker, root, output| {
            let Some(parameters) = parameters else {
                output.push_str(prefix);
                return walker.write_text(rest, false, output);
            };
            let mut copied_length = 0;
            for (parameter, range) in parameters {
                output.push_str(&name[copied_length..range.start]);
                copied_length = range.end;
                let key = walker.enter_root(root, "key");
                let cursor = walker.enter_field(key, parameter);
                walker.write_stored_value(cursor, &name[range], output);
            }
            output.push_str(&name[copied_length..]);
            Ok(())
        })
    }

    /// Masks the name of a hash's or a stream entry's field as a JSON key, and so a consumer group's.
    pub fn mask_field_name(&mut self, field: &[u8]) -> PublicResult<Vec<u8>> {
        let field = require_text(field, "field name")?;
        self.write_string(|walker, root, output| {
            let value = walker.enter_root(root, "value").enter_brackets();
            let kind = walker.get_key_kind(value, field);
            walker.write_key(kind, field, output)
        })
    }

    /// Masks a string, an element or a member, or else the content of `field`. Binary content fails,
    /// unless it is a MessagePack map or array or a rule redacts it or keeps it by name.
    pub fn mask_content(&mut self, field: Option<&[u8]>, content: &[u8]) -> PublicResult<Vec<u8>> {
        let field = field.map(|field| require_text(field, "field name")).transpose()?;
        self.walker.path.clear();
        let is_count = || to_text(content).is_some_and(|text| text.parse::<i16>().is_ok());
        let value = self.counter.filter(|_| is_count()).unwrap_or(self.value);
        let cursor = field.map_or(value, |field| self.walker.enter_field(self.value, field));
        // No detector reads a pickle or compressed data, so a wildcard does not keep it.
        let is_named = field.is_none_or(|field| self.value.has_rule_for(field));
        self.walker.max_nested_bytes += 4 * content.len();
        if let Some(text) = to_text(content) {
            let mut output = String::new();
            self.walker.write_stored_value(cursor, text, &mut output);
            return Ok(output.into());
        }
        let is_container = matches!(content, [0x80..=0x9f | 0xdc..=0xdf, ..]);
        let codec = Format::MessagePack.get_codec().filter(|_| is_container);
        let masked =
            codec.and_then(|codec| self.walker.mask_with_codec(cursor, codec, content).ok());
        match (masked, cursor.get_action()) {
            (Some(masked), _) => Ok(masked),
            (None, Action::Redact) => {
                Ok(get_constant(cursor).unwrap_or(crate::REDACTED_TEXT).into())
            }
            (None, Action::Keep)
                if is_named && !crate::has_sensitive_value(&String::from_utf8_lossy(content)) =>
            {
                Ok(content.into())
            }
            (None, _) => Err(*MaskError::undecodable("has binary content")),
        }
    }

    /// Masks the score of a sorted set's member.
    pub fn mask_score(&mut self, score: f64) -> f64 {
        let (cursor, mut output) = (self.walker.enter_root(self.root, "score"), String::new());
        match score.is_finite() && self.walker.mask_number(cursor, &score.to_string(), &mut output)
        {
            true => output.parse().unwrap_or_default(),
            false => score,
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::{Key, Masker, Policy};

    fn create_masker(policy: &str) -> Masker {
        Masker::new(&Key::from_bytes([7; 32]), &Policy::parse(policy).unwrap())
    }

    #[test]
    fn a_name_keeps_only_its_literals_and_its_kept_parameters() {
        let mut masker = create_masker(
            "redis.'{{{id}}}:cart_{owner}'.keep = ['key.id']
             redis.'page:{*path}' = {}
             redis.'*'.keep = ['key.number']
             redis.'page:{number}:size' = {}",
        );
        for (name, tokenized) in [
            ("{42}:cart_annlee", "annlee"),
            ("page:annlee:7:size", "annlee:7:size"),
            ("page:70:size", ""),
            ("session:user:annlee:status", "annlee:status"),
            ("session:status", "status"),
            ("annlee", "annlee"),
        ] {
            let expected =
                name.strip_suffix(tokenized).unwrap().to_owned() + &masker.tokenize_text(tokenized);
            let masked = masker.create_redis_masker(name.as_bytes()).unwrap().mask_name().unwrap();
            assert_eq!(String::from_utf8(masked).unwrap(), expected);
        }
    }

    #[test]
    fn the_name_of_a_key_protects_its_value() {
        let mut masker = create_masker("redis.'user:{id}:is_pregnant' = {}\nredis.'cvc:{id}' = {}");
        for (name, value, expected) in [
            ("user:7:is_pregnant", "true", "false"),
            ("cvc:7", "737", "111"),
            ("user:7:password", "hunter2secret", crate::REDACTED_TEXT),
            ("user:7:is_active", "true", "true"),
        ] {
            let mut key_masker = masker.create_redis_masker(name.as_bytes()).unwrap();
            assert_eq!(
                key_masker.mask_content(None, value.as_bytes()).unwrap(),
                expected.as_bytes(),
                "{name}"
            );
        }
    }

    #[test]
    fn a_field_of_a_declared_hash_that_is_a_proper_name_is_tokenized() {
        let mut masker = create_masker("redis.'votes:{id}' = {}");
        let token = masker.tokenize_text("margaret");
        let mut key_masker = masker.create_redis_masker(b"votes:7").unwrap();
        assert_eq!(key_masker.mask_field_name(b"margaret").unwrap(), token.as_bytes());
        assert_eq!(key_masker.mask_field_name(b"sprocket").unwrap(), b"sprocket");
    }

    #[test]
    fn a_counter_of_password_attempts_stays_an_integer() {
        let mut masker = create_masker("redis.'attempts:password:{id}' = {}");
        let token = masker.tokenize_text("12");
        for (name, value, expected) in [
            ("attempts:password:7", "12", &*token),
            ("attempts:password:7", "hunter2secret", crate::REDACTED_TEXT),
            ("user:7:password", "1234", "1111"),
        ] {
            let mut key_masker = masker.create_redis_masker(name.as_bytes()).unwrap();
            let masked = key_masker.mask_content(None, value.as_bytes()).unwrap();
            assert_eq!(masked, expected.as_bytes(), "{name}");
        }
    }

    #[test]
    fn only_a_rule_that_names_a_field_keeps_its_binary_content() {
        let mut masker = create_masker("redis.cart.keep = ['value.*', 'value.bitmap']");
        let mut key_masker = masker.create_redis_masker(b"cart").unwrap();
        let is_kept =
            |field: &str| key_masker.mask_content(Some(field.as_bytes()), b"\x01\xff").is_ok();
        assert_eq!(["data", "bitmap"].map(is_kept), [false, true]);
    }

    #[test]
    fn a_section_changes_the_fingerprint_and_a_wrong_one_is_refused() {
        assert_ne!(create_masker("redis.a = {}").fingerprint(), create_masker("").fingerprint());
        for policy in [
            "redis.'a{' = {}",
            "redis.a.keep = ['key.id']",
            "redis.a.keep = ['body.id']",
            "redis.a.keep = ['*']",
        ] {
            assert!(Policy::parse(policy).is_err(), "{policy}");
        }
    }
}
