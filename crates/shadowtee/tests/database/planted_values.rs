//! Drafts for random schemas and their traffic store none of the personal values and secrets planted there.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use shadowtee_audit::{DatabaseSample, check_policy, read_har, suggest_policy};
use shadowtee_capture::{Exchange, Outcome, Request, Response};
use shadowtee_config::DatabaseConfig;
use shadowtee_masking::{ColumnType, Direction, Key, Masker, Policy};

use crate::fixture::find_system_programs;
use crate::production::Production;

const SCHEMA_COUNT: u64 = 20;
const ROW_COUNT: usize = 12;
const CATALOG_NAMES: &[&str] = &["restaurants", "products", "venues", "zones"];
const TABLE_NAMES: &[&str] = &[
    "waitlist", "chefs", "payouts", "doors", "profiles", "settings", "options", "stations",
    "crews", "orders",
];
/// Names that say nothing about a number or a secret. The vocabulary has some of them.
const OPAQUE_NAMES: &[&str] =
    &["whatsapp", "utr", "acct", "keypad", "entry", "pass", "ref", "value", "extra", "code", "key"];
const AILMENTS: &[&str] = &["migraine", "arthritis", "insomnia"];
const PEOPLE: &[&str] =
    &["Margit Valdorsen", "Tobias Quenneby", "Ingrid Ostravik", "Rashid Halvorrin"];
/// The columns that a service needs, each with its type and its value.
const PLAIN_COLUMNS: &[(&str, &str, &str)] = &[
    ("status", "text", "\"pending\""),
    ("price_cents", "int", "1250"),
    ("created_at", "text", "\"2026-01-31T12:00:00Z\""),
    ("is_active", "bool", "true"),
];
/// What users later enter in any field.
const LATER_TEXTS: &[&str] = &["Jowan Penhaligon, 14 Harbour Road", "14 High Street", "Bill Long"];

struct GeneratedColumn {
    name: &'static str,
    sql_type: &'static str,
    values: Vec<Value>,
    is_planted: bool,
}

fn format_value(value: &Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), String::from)
}

fn generate_columns(random: &mut StdRng) -> Vec<GeneratedColumn> {
    let mut columns = Vec::new();
    let mut plant = |name, sql_type, generate: &mut dyn FnMut(usize) -> Value| {
        let values = (0..ROW_COUNT).map(generate).collect();
        columns.push(GeneratedColumn { name, sql_type, values, is_planted: true });
    };
    for name in Vec::from_iter(OPAQUE_NAMES.choose_multiple(random, 3)) {
        let first = random.random_range(48_000_000..49_000_000_u64);
        match random.random_range(0..4) {
            0 => {
                plant(name, "bigint", &mut |row| json!(447_700_900_100 + first % 500 + row as u64))
            }
            1 => plant(name, "int", &mut |row| json!(first + 17 * row as u64)),
            2 => plant(name, "text", &mut |row| json!((first + 17 * row as u64).to_string())),
            _ => plant(name, "text", &mut |_| json!(format!("kV8q{}Lm7Xw4Z", first % 97))),
        }
    }
    if random.random() {
        plant("ailment", "text", &mut |row| json!(AILMENTS[row % AILMENTS.len()]));
    }
    if random.random() {
        plant("anniversary", "date", &mut |row| json!(format!("{}-05-21", 1971 + row)));
    }
    if random.random() {
        let get_name = |row: usize| PEOPLE[row % PEOPLE.len()];
        plant("name", "text", &mut |row| json!(get_name(row)));
        plant("slug", "text", &mut |row| json!(get_name(row).to_lowercase().replace(' ', "-")));
    }
    columns.extend(PLAIN_COLUMNS.iter().map(|&(name, sql_type, value)| {
        let values = vec![value.parse().unwrap(); ROW_COUNT];
        GeneratedColumn { name, sql_type, values, is_planted: false }
    }));
    columns
}

fn format_table(name: &str, catalog: Option<&str>, columns: &[GeneratedColumn]) -> String {
    let definitions =
        String::from_iter(columns.iter().map(|it| format!(", {} {}", it.name, it.sql_type)));
    let reference =
        catalog.map_or(String::new(), |it| format!(", parent_id int DEFAULT 1 REFERENCES {it}"));
    let rows = (0..ROW_COUNT).map(|row| {
        let values = columns.iter().map(|it| format!(", '{}'", format_value(&it.values[row])));
        format!("INSERT INTO {name} VALUES (DEFAULT{});", String::from_iter(values))
    });
    format!(
        "CREATE TABLE {name} (id serial PRIMARY KEY{definitions}{reference}); {}",
        String::from_iter(rows)
    )
}

/// Returns the masked bodies of a request to `/table` that sends `body` and gets it back.
fn mask_echo(masker: &mut Masker, table: &str, body: &Value) -> [Value; 2] {
    let headers = || [("content-type", "application/json")].into_iter().collect();
    let body = || body.to_string().into_bytes().into();
    let (method, target) = ("POST".into(), format!("/{table}"));
    let request =
        Request { method, target, headers: headers(), body: body(), ..Request::default() };
    let response =
        Response { status: 200, headers: headers(), body: body(), ..Response::default() };
    let exchange = Exchange { request, outcome: Outcome::Response(response) };
    let masked = masker.mask_exchange(Direction::Inbound, &exchange).unwrap();
    [&masked.request.body, &masked.outcome.received_response().unwrap().body]
        .map(|body| serde_json::from_slice(body).unwrap())
}

/// Returns whether `value` is stored unchanged in the column, in the request and in the response.
fn list_stored_forms(
    masker: &mut Masker,
    table: &str,
    column: &GeneratedColumn,
    value: &Value,
) -> [bool; 3] {
    let column_type = match column.sql_type {
        "text" => ColumnType::Text { max_length: None },
        "date" => ColumnType::DateTime,
        "bool" => ColumnType::Boolean,
        _ => ColumnType::Integer,
    };
    let (text, mut stored) = (format_value(value), String::new());
    let mut column_masker = masker.create_column_masker("public", table, column.name, column_type);
    column_masker.mask_value(&text, &mut stored).unwrap();
    let [request, response] = mask_echo(masker, table, &json!({ column.name: value }));
    [stored == text, request[column.name] == *value, response[column.name] == *value]
}

#[tokio::test]
async fn a_draft_stores_no_planted_value_and_keeps_the_plain_ones() {
    let production = Production::start(&find_system_programs()).await;
    let source_url = Some(production.format_url("reader"));
    let config = DatabaseConfig { source_url, ..DatabaseConfig::default() };
    let har_file = tempfile::NamedTempFile::new().unwrap();
    for seed in 0..SCHEMA_COUNT {
        let mut random = StdRng::seed_from_u64(seed);
        let catalog = *CATALOG_NAMES.choose(&mut random).unwrap();
        let names =
            [catalog].into_iter().chain(TABLE_NAMES.choose_multiple(&mut random, 4).copied());
        let tables = Vec::from_iter(names.map(|name| (name, generate_columns(&mut random))));
        let mut entries = Vec::new();
        for (name, columns) in &tables {
            let parent = (*name != catalog && random.random_bool(0.7)).then_some(catalog);
            production.execute(&format_table(name, parent, columns)).await;
            entries.extend((0..ROW_COUNT).map(|row| {
                let body =
                    Value::from_iter(columns.iter().map(|it| (it.name, it.values[row].clone())));
                let content = json!({"mimeType": "application/json", "text": body.to_string()});
                let url = format!("https://shop.test/{name}");
                json!({
                    "request": {"method": "POST", "url": url, "postData": content},
                    "response": {"status": 200, "content": content},
                })
            }));
        }
        std::fs::write(&har_file, json!({"log": {"entries": entries}}).to_string()).unwrap();
        let samples = read_har(har_file.path(), Direction::Inbound).unwrap();
        let database = DatabaseSample::read(&config, 100).await.unwrap();
        let text = suggest_policy(&samples, Some(&database), &[]).await.unwrap();
        let policy = Policy::parse(&text).unwrap();
        let findings = check_policy(&policy, &samples, Some(&database)).await.unwrap();
        assert!(!findings.iter().any(|it| it.kind.is_error()), "seed {seed}: {findings:?}\n{text}");

        let key = Key::from_bytes([7; 32]);
        let mut masker = Masker::new(&key, &policy);
        let undecided = Policy::parse(&text.replace("action = \"keep\"", "action = \"tokenize\""));
        let mut undecided_masker = Masker::new(&key, &undecided.unwrap());
        for (table, columns) in &tables {
            for column in columns {
                let context = format!("seed {seed}, {table}.{} in\n{text}", column.name);
                for value in &column.values {
                    let forms = list_stored_forms(&mut masker, table, column, value);
                    assert_eq!(forms, [!column.is_planted; 3], "{value}, {context}");
                }
                // Only a decision keeps a single word, which can be a name.
                let texts =
                    LATER_TEXTS.iter().map(|&text| (text, true)).chain([("Penhaligon", false)]);
                for (text, is_decided) in texts {
                    let masker = if is_decided { &mut masker } else { &mut undecided_masker };
                    let [in_column, in_request, in_response] =
                        list_stored_forms(masker, table, column, &json!(text));
                    let in_column = in_column && column.sql_type == "text";
                    assert!(!(in_column || in_request || in_response), "{text}, {context}");
                }
            }
        }
        let names = Vec::from_iter(tables.iter().map(|(name, _)| *name));
        production.execute(&format!("DROP TABLE {}", names.join(", "))).await;
    }
}
