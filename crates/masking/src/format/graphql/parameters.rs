//! Finds the parameters of a GraphQL request in a JSON body or a query string, and writes them back.

use std::borrow::Cow;
use std::ops::Range;

use memchr::memmem;

use super::Parameters;
use crate::MaskError;
use crate::error::Result;
use crate::format::Rewriter;
use crate::format::json_reader::JsonReader;
use crate::format::percent::Dialect;
use crate::policy::Cursor;
use crate::walker::Walker;

/// Bounds the memory of the [`Member`]s of one body.
const MAX_MEMBER_COUNT: usize = 1 << 18;

/// A member of a JSON object. The ranges include quotes.
struct Member<'t> {
    key: Cow<'t, str>,
    key_range: Range<usize>,
    value_range: Range<usize>,
}

/// Reads a value without validating it.
fn skip_value(reader: &mut JsonReader) -> Option<Range<usize>> {
    reader.peek_byte()?;
    let (start, mut end, mut depth) = (reader.index, reader.index, 0_usize);
    loop {
        match reader.peek_byte()? {
            b',' | b'}' | b']' if depth == 0 => return Some(start..end),
            b'"' => _ = reader.read_string().ok()?,
            byte => {
                depth += usize::from(matches!(byte, b'{' | b'['));
                depth -= usize::from(matches!(byte, b'}' | b']'));
                reader.index += 1;
            }
        }
        end = reader.index;
    }
}

/// Reads an object that has at least one member, and adds their number to `member_count`. Returns
/// `None` once that exceeds [`MAX_MEMBER_COUNT`].
fn read_members<'t>(
    reader: &mut JsonReader<'t>,
    member_count: &mut usize,
) -> Option<Vec<Member<'t>>> {
    reader.expect_byte(b'{').ok()?;
    let mut members = Vec::new();
    while members.is_empty() || reader.take_byte(b',') {
        *member_count += 1;
        reader.peek_byte().filter(|&byte| byte == b'"' && *member_count <= MAX_MEMBER_COUNT)?;
        let start = reader.index;
        let (key, key_range) = (reader.read_string().ok()?, start..reader.index);
        reader.expect_byte(b':').ok()?;
        members.push(Member { key, key_range, value_range: skip_value(reader)? });
    }
    reader.take_byte(b'}').then_some(members)
}

/// Returns the members of the object `text`, or of each object in the array `text`.
fn split_objects(text: &str) -> Result<Option<Vec<Vec<Member<'_>>>>> {
    let (mut reader, mut member_count) = (JsonReader::new(text), 0);
    let mut read_objects = || {
        let is_batch = reader.take_byte(b'[');
        let mut objects = vec![read_members(&mut reader, &mut member_count)?];
        while is_batch && reader.take_byte(b',') {
            objects.push(read_members(&mut reader, &mut member_count)?);
        }
        (reader.take_byte(b']') == is_batch && reader.peek_byte().is_none()).then_some(objects)
    };
    let objects = read_objects();
    if member_count > MAX_MEMBER_COUNT {
        let detail = format!("a GraphQL request has more than {MAX_MEMBER_COUNT} parameters");
        return Err(MaskError::over_limit(detail));
    }
    Ok(objects)
}

/// Refuses a GraphQL request whose parameter `names` repeat one that was `masked`. Servers differ in
/// which they read, and each would get a copy of the masked value.
fn check_repetitions<'n>(
    names: impl Iterator<Item = &'n str> + Clone,
    masked: &Parameters,
) -> Result<()> {
    let is_repeated = |name| names.clone().filter(|other| *other == name).count() > 1;
    if (masked.query.is_some() || masked.persisted_query.is_some())
        && ["query", "operationName", "extensions"].into_iter().any(is_repeated)
    {
        return Err(MaskError::undecodable("a GraphQL request repeats a parameter"));
    }
    Ok(())
}

fn parse_string(json: &str) -> Option<String> {
    let mut reader = json.starts_with('"').then(|| JsonReader::new(json))?;
    reader.read_string().ok().filter(|_| reader.index == json.len()).map(Cow::into_owned)
}

fn find_persisted_query(extensions: &str) -> Option<String> {
    let members = read_members(&mut JsonReader::new(extensions), &mut 0)?;
    let member = members.into_iter().find(|member| member.key == "persistedQuery")?;
    Some(extensions[member.value_range].into())
}

/// Whether the JSON `text` has the key `query` or `persistedQuery` at any depth, or an escape of an
/// ASCII letter, which can spell them.
fn has_query_key(text: &str) -> bool {
    let is_letter =
        |index: usize| matches!(text.as_bytes().get(index + "\\u00".len()), Some(b'5'..=b'7'));
    memmem::find_iter(text.as_bytes(), b"\\u00").any(is_letter)
        || memmem::find_iter(text.as_bytes(), b"uery\"").any(|index| {
            let (before, after) = text.split_at(index + "uery\"".len());
            (before.ends_with("\"query\"") || before.ends_with("\"persistedQuery\""))
                && after.trim_ascii_start().starts_with(':')
        })
}

fn quote_text(text: &str) -> String {
    serde_json::Value::from(text).to_string()
}

impl<'a> Walker<'a> {
    /// Appends the masked form of the JSON `text` if it may be a GraphQL request or a batch of
    /// them. Otherwise returns false.
    pub(in crate::format) fn mask_graphql_json(
        &mut self,
        root: Cursor<'a>,
        text: &str,
        output: &mut String,
    ) -> Result<bool> {
        let has_parameter =
            self.path.starts_with("\0request") && !self.is_redacted(root) && has_query_key(text);
        let Some(objects) = has_parameter.then(|| split_objects(text)).transpose()?.flatten()
        else {
            return Ok(false);
        };
        self.write_requests(root, text, objects, output).map(|()| true)
    }

    fn write_requests(
        &mut self,
        root: Cursor<'a>,
        text: &str,
        objects: Vec<Vec<Member>>,
        output: &mut String,
    ) -> Result<()> {
        let mut rewriter = Rewriter::new(text, output);
        for members in objects {
            let get_value = |key| {
                let member = members.iter().find(|member| member.key == key)?;
                Some(&text[member.value_range.clone()])
            };
            let parameters = Parameters {
                query: get_value("query").and_then(parse_string),
                operation_name: get_value("operationName").and_then(parse_string),
                persisted_query: get_value("extensions").and_then(find_persisted_query),
            };
            let masked = self.mask_parameters(root, parameters)?;
            check_repetitions(members.iter().map(|member| &*member.key), &masked)?;
            self.write_members(
                root,
                &members,
                &mut rewriter,
                |walker, field, key, json, output| match (key, &masked) {
                    ("query", Parameters { query: Some(text), .. })
                    | ("operationName", Parameters { operation_name: Some(text), .. }) => {
                        output.push_str(&quote_text(text));
                        Ok(())
                    }
                    ("extensions", _) => walker.write_extensions(field, json, &masked, output),
                    _ => walker.write_json(field, json, output),
                },
            )?;
        }
        rewriter.finish();
        Ok(())
    }

    /// Masks the keys of `members`, and passes each field, key and value to `write_value`.
    fn write_members(
        &mut self,
        parent: Cursor<'a>,
        members: &[Member],
        rewriter: &mut Rewriter,
        write_value: impl Fn(&mut Self, Cursor<'a>, &str, &str, &mut String) -> Result<()>,
    ) -> Result<()> {
        members.iter().try_for_each(|Member { key, key_range, value_range }| {
            self.descend(|walker| {
                let ((field, key_kind), mut masked_key) =
                    (walker.enter_key(parent.enter_object(), key), String::new());
                // The protocol chooses these, so a list of known keys need not have them.
                let is_parameter = matches!(
                    &**key,
                    "query" | "operationName" | "variables" | "extensions" | "persistedQuery"
                );
                if !is_parameter && walker.mask_key(key_kind, key, &mut masked_key)? {
                    rewriter.copy_until(key_range.start).push_str(&quote_text(&masked_key));
                    rewriter.skip_until(key_range.end);
                }
                let json = &rewriter.source[value_range.clone()];
                write_value(walker, field, key, json, rewriter.copy_until(value_range.start))?;
                rewriter.skip_until(value_range.end);
                Ok(())
            })
        })
    }

    fn write_extensions(
        &mut self,
        cursor: Cursor<'a>,
        json: &str,
        masked: &Parameters,
        output: &mut String,
    ) -> Result<()> {
        let objects = split_objects(json)?;
        let (Some(persisted_query), Some([members])) =
            (&masked.persisted_query, objects.as_deref())
        else {
            return self.write_json(cursor, json, output);
        };
        let mut rewriter = Rewriter::new(json, output);
        self.write_members(cursor, members, &mut rewriter, |walker, field, key, json, output| {
            if key != "persistedQuery" {
                return walker.write_json(field, json, output);
            }
            output.push_str(persisted_query);
            Ok(())
        })?;
        rewriter.finish();
        Ok(())
    }

    /// Appends the masked form of the query string `text`, which may be a GraphQL request.
    pub(in crate::format) fn write_query_string(
        &mut self,
        root: Cursor<'a>,
        text: &str,
        output: &mut String,
    ) -> Result<()> {
        let get_value = |name: &str| {
            let pair = text.split('&').find(|pair| get_name(pair) == name)?;
            Some(form_urlencoded::parse(pair.as_bytes()).next()?.1.into_owned())
        };
        if memmem::find(text.as_bytes(), b"uery").is_none() {
            return self.write_form(root, text, Dialect::QUERY, output);
        }
        let extensions = get_value("extensions").unwrap_or_default();
        let parameters = Parameters {
            query: get_value("query"),
            operation_name: get_value("operationName"),
            persisted_query: find_persisted_query(&extensions),
        };
        let masked = self.mask_parameters(root, parameters)?;
        check_repetitions(text.split('&').map(get_name), &masked)?;
        let mut masked_extensions = None;
        if masked.persisted_query.is_some() {
            self.descend(|walker| {
                let field = walker.enter_field(root, "extensions");
                let output = masked_extensions.insert(String::new());
                walker.write_extensions(field, &extensions, &masked, output)
            })?;
        }
        for (index, pair) in text.split('&').enumerate() {
            output.extend((index > 0).then_some('&'));
            let replacement = match get_name(pair) {
                "query" => &masked.query,
                "operationName" => &masked.operation_name,
                "extensions" => &masked_extensions,
                _ => &None,
            };
            match replacement {
                Some(value) => {
                    output.extend([get_name(pair), "="]);
                    output.extend(form_urlencoded::byte_serialize(value.as_bytes()));
                }
                None => self.write_form(root, pair, Dialect::QUERY, output)?,
            }
        }
        Ok(())
    }
}

fn get_name(pair: &str) -> &str {
    pair.split_once('=').map_or("", |(name, _)| name)
}
