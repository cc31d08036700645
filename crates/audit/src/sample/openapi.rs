//! OpenAPI 2 and 3 descriptions, in JSON or YAML. Each response of each operation becomes one
//! exchange with placeholder values. The file's own examples are not read.

use std::ops::RangeInclusive;
use std::path::Path;

use serde_json::{Map, Value, json};
use shadowtee_capture::{Exchange, Headers, Outcome, Request, Response};
use shadowtee_masking::{Direction, split_name_words};

use crate::subject::is_state_label;
use crate::{AuditError, Sample, read_text};

/// The placeholders of a string that the description limits to an enumeration: of any labels, and of
/// only states.
pub const ENUM_PLACEHOLDERS: [&str; 2] = ["enumerated", "known_state"];
/// The placeholder of any other string.
pub const TEXT_PLACEHOLDER: &str = "text";
const TIME_PLACEHOLDER: &str = "2001-02-03T04:05:06Z";
const UUID_PLACEHOLDER: &str = "3f2b8c1e-9a4d-4e6f-8b2a-1c3d5e7f9a0b";
/// A `number` can be a coordinate, so its placeholder has as many decimals.
const NUMBER_PLACEHOLDER: f64 = 1.234567;
/// Last words of names whose `number` is none. Generators for TypeScript call every integer that.
const INTEGER_WORDS: &[&str] = &[
    "at",
    "count",
    "days",
    "id",
    "ids",
    "index",
    "limit",
    "minutes",
    "offset",
    "page",
    "size",
    "timestamp",
    "version",
    "year",
];
/// It is like free text, which no draft keeps.
const PASSWORD_PLACEHOLDER: &str = "a secret phrase";
const METHODS: &[&str] = &["get", "put", "post", "delete", "options", "head", "patch"];
const MAX_DEPTH: usize = 12;
/// Bound the expansion of schemas that refer to each other. A body past its share loses its deepest
/// fields, which then have the default action.
const MAX_SCHEMA_COUNT: usize = 200_000;
const SCHEMAS_PER_BODY: RangeInclusive<usize> = 200..=5000;

/// Reads the operations of the description at `path` as inbound traffic.
pub fn read_openapi(path: &Path) -> Result<Vec<Sample>, AuditError> {
    let to_error = |message| AuditError::Invalid { path: path.into(), message };
    let text = read_text(path)?;
    // YAML allows keys that are not strings, such as status codes.
    let document: Value = serde_json::from_str(&text).or_else(|_| {
        let mut yaml: serde_norway::Value =
            serde_norway::from_str(&text).map_err(|error| to_error(error.to_string()))?;
        yaml.apply_merge().map_err(|error| to_error(error.to_string()))?;
        serde_json::to_value(yaml).map_err(|error| to_error(error.to_string()))
    })?;
    let paths = document["paths"]
        .as_object()
        .ok_or_else(|| to_error("an OpenAPI file must have `paths`".into()))?;
    let schema_limit = (MAX_SCHEMA_COUNT / paths.len().max(1))
        .clamp(*SCHEMAS_PER_BODY.start(), *SCHEMAS_PER_BODY.end());
    let description = Description { document: &document, schema_limit };
    let mut samples = Vec::new();
    for (template, item) in paths.iter().filter(|(template, _)| template.starts_with('/')) {
        let item = description.resolve(item);
        for (method, operation) in
            METHODS.iter().filter_map(|method| Some((method, item.get(method)?)))
        {
            let base_path = find_base_path([operation, item, &document]);
            let template = convert_template(&format!("{base_path}{template}"));
            let request = description.build_request(method, &template, item, operation);
            let responses = operation["responses"].as_object().into_iter().flat_map(Map::values);
            for response in responses.chain([&Value::Null]) {
                let (headers, body) = description.build_content(response);
                let outcome = Outcome::Response(Response {
                    headers,
                    body: body.into(),
                    ..Response::default()
                });
                let exchange = Exchange { request: request.clone(), outcome };
                samples.push(Sample {
                    direction: Direction::Inbound,
                    template: Some(template.clone()),
                    exchange,
                });
            }
        }
    }
    Ok(samples)
}

/// Returns the path of the first server that one of `owners` declares.
fn find_base_path(owners: [&Value; 3]) -> &str {
    let mut servers = owners
        .into_iter()
        .filter_map(|owner| owner["servers"][0]["url"].as_str().or(owner["basePath"].as_str()));
    let server = servers.next().unwrap_or_default();
    let server = server.split_once("://").map_or(server, |(_, location)| location);
    server[server.find('/').unwrap_or(server.len())..].trim_end_matches('/')
}

/// Returns the `example` of the field `name`, with an integer for a number that the name shows to be one.
fn narrow_number(name: &str, example: Value) -> Value {
    let last_word = split_name_words(name).last().unwrap_or_default().to_lowercase();
    match example {
        _ if !INTEGER_WORDS.contains(&last_word.as_str()) => example,
        Value::Array(items) => items.into_iter().map(|item| narrow_number(name, item)).collect(),
        _ if example == NUMBER_PLACEHOLDER => json!(1),
        _ => example,
    }
}

/// Returns `example` as a parameter has it.
fn format_parameter(example: &Value) -> String {
    let example = example.get(0).unwrap_or(example);
    example.as_str().map_or_else(|| example.to_string(), str::to_owned)
}

/// Returns `template` as a policy accepts it: without a query or fragment, and with one parameter
/// for a segment such as `{base}...{head}`.
fn convert_template(template: &str) -> String {
    let path = template.split(['?', '#']).next().unwrap_or_default();
    let convert_segment = |segment: &str| match (segment.find('}'), segment.rfind('}')) {
        (Some(first), Some(last)) => [&segment[..first], &segment[last..]].concat(),
        _ if segment == "*" => "{wildcard}".into(),
        _ => segment.strip_prefix(':').map_or(segment.into(), |name| format!("{{{name}}}")),
    };
    path.split('/').map(convert_segment).collect::<Vec<_>>().join("/")
}

struct Description<'a> {
    document: &'a Value,
    /// How many schemas one body may expand.
    schema_limit: usize,
}

impl<'a> Description<'a> {
    /// Follows references within the file.
    fn resolve(&self, value: &'a Value) -> &'a Value {
        let follow =
            |value: &&Value| self.document.pointer(value["$ref"].as_str()?.strip_prefix('#')?);
        std::iter::successors(Some(value), follow).take(MAX_DEPTH).last().unwrap_or(value)
    }

    fn build_request(
        &self,
        method: &str,
        template: &str,
        item: &'a Value,
        operation: &'a Value,
    ) -> Request {
        let (mut headers, mut body) = self.build_content(&operation["requestBody"]);
        let (mut path, mut query) =
            (template.to_owned(), form_urlencoded::Serializer::new(String::new()));
        let mut form = Map::new();
        let lists =
            [item, operation].into_iter().filter_map(|owner| owner["parameters"].as_array());
        for parameter in lists.flatten().map(|parameter| self.resolve(parameter)) {
            let name = parameter["name"].as_str().unwrap_or_default();
            let example = self.build_example(parameter.get("schema").unwrap_or(parameter), false);
            let example = narrow_number(name, example);
            let value = format_parameter(&example);
            let is_exploded = parameter["explode"] != false
                && parameter["style"].as_str().is_none_or(|it| it == "form");
            match parameter["in"].as_str() {
                Some("path") if !example.get(0).unwrap_or(&example).is_object() => {
                    path = path.replace(&format!("{{{name}}}"), &value)
                }
                Some("query") if is_exploded && example.is_object() => {
                    for (name, example) in example.as_object().into_iter().flatten() {
                        query.append_pair(name, &format_parameter(example));
                    }
                }
                Some("formData") => {
                    form.insert(name.into(), example);
                    body = Value::from(form.clone()).to_string().into();
                }
                Some("query") => _ = query.append_pair(name, &value),
                Some("header") => headers.push(name, value.as_bytes()),
                Some("cookie") => headers.push("cookie", format!("{name}={value}").as_bytes()),
                Some("body") => body = self.build_content(parameter).1,
                _ => {}
            }
        }
        // A parameter may be undeclared.
        let pieces = path.split(['{', '}']).step_by(2);
        let target =
            format!("{}?{}", Vec::from_iter(pieces).join(TEXT_PLACEHOLDER), query.finish());
        Request {
            method: method.to_ascii_uppercase(),
            target,
            headers,
            body: body.into(),
            ..Request::default()
        }
    }

    /// Builds a JSON body whatever the media type, because selectors are the same for all.
    fn build_content(&self, message: &'a Value) -> (Headers, Vec<u8>) {
        let message = self.resolve(message);
        let contents = message["content"].as_object().into_iter().flatten();
        let contents = contents.map(|(media_type, owner)| (media_type.ends_with("xml"), owner));
        let schemas = contents
            .chain([(false, message)])
            .filter_map(|(is_xml, owner)| Some((is_xml, owner.get("schema")?)));
        let names = message["headers"].as_object().into_iter().flat_map(Map::keys);
        let body = schemas.min_by_key(|(is_xml, _)| *is_xml).map(|(is_xml, schema)| {
            let component = schema["$ref"].as_str().and_then(|it| it.rsplit('/').next());
            let example = self.build_example(schema, is_xml);
            match self.resolve(schema)["xml"]["name"].as_str().or(component) {
                Some(root_name) if is_xml => json!({root_name: example}).to_string(),
                _ => example.to_string(),
            }
        });
        (names.map(|name| (name, TEXT_PLACEHOLDER)).collect(), body.unwrap_or_default().into())
    }

    fn build_example(&self, schema: &'a Value, is_xml: bool) -> Value {
        let expand = |max_depth| {
            let mut schema_count = 0;
            let example =
                self.expand_schema(schema, is_xml, max_depth, &mut Vec::new(), &mut schema_count);
            (schema_count <= self.schema_limit || max_depth == 1).then_some(example)
        };
        (1..=MAX_DEPTH).rev().find_map(expand).unwrap_or_default()
    }

    /// Returns a value with every field of `schema`. Arrays are transparent to selectors, so the
    /// members of `allOf`, `anyOf` and `oneOf` become the elements of one.
    fn expand_schema(
        &self,
        schema: &'a Value,
        is_xml: bool,
        max_depth: usize,
        ancestors: &mut Vec<&'a Value>,
        schema_count: &mut usize,
    ) -> Value {
        let schema = self.resolve(schema);
        let is_recursive = ancestors.iter().any(|ancestor| std::ptr::eq(*ancestor, schema));
        if is_recursive || ancestors.len() > max_depth || *schema_count > self.schema_limit {
            return Value::Null;
        }
        *schema_count += 1;
        ancestors.push(schema);
        let mut expand =
            |child| self.expand_schema(child, is_xml, max_depth, ancestors, schema_count);
        let members = ["allOf", "anyOf", "oneOf"]
            .into_iter()
            .filter_map(|key| schema[key].as_array())
            .flatten();
        let mut parts: Vec<_> = members.chain(schema.get("items")).map(&mut expand).collect();
        let properties = schema["properties"].as_object().into_iter().flatten();
        let mut fields = Map::from_iter(properties.map(|(name, child)| {
            let xml = if is_xml { &child["xml"] } else { &Value::Null };
            let prefix = if xml["attribute"] == true { "@" } else { "" };
            let key = [prefix, xml["name"].as_str().unwrap_or(name)].concat();
            (key, narrow_number(name, expand(child)))
        }));
        if schema["additionalProperties"].is_object() {
            fields.insert("*".into(), expand(&schema["additionalProperties"]));
        }
        ancestors.pop();

        let type_names = schema["type"].as_array().into_iter().flatten().chain([&schema["type"]]);
        let type_name = type_names.filter_map(Value::as_str).find(|name| *name != "null");
        match (type_name, parts.is_empty(), fields.is_empty()) {
            (_, false, _) => {
                parts.push(fields.into());
                parts.into()
            }
            (_, _, false) | (Some("object"), ..) => fields.into(),
            _ if schema["enum"].is_array() => {
                let labels = schema["enum"].as_array().into_iter().flatten();
                let are_states = labels.filter_map(Value::as_str).all(is_state_label);
                ENUM_PLACEHOLDERS[usize::from(are_states)].into()
            }
            (Some("number"), ..) if schema.get("multipleOf").is_none() => json!(NUMBER_PLACEHOLDER),
            (Some("integer" | "number"), ..) => json!(1),
            (Some("boolean"), ..) => json!(true),
            _ if schema["format"] == "password" => PASSWORD_PLACEHOLDER.into(),
            _ if schema["format"] == "email" => "user@example.test".into(),
            _ if schema["format"] == "uuid" => UUID_PLACEHOLDER.into(),
            _ if matches!(schema["format"].as_str(), Some("date" | "date-time" | "time")) => {
                TIME_PLACEHOLDER.into()
            }
            _ => TEXT_PLACEHOLDER.into(),
        }
    }
}
