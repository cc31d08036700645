//! Two properties of seeded, generated services: none is blamed for being itself, and none matches
//! with one changed constant.

use base64::prelude::{BASE64_STANDARD, Engine};

use crate::support::*;

const SERVICE_COUNT: u64 = 300;
const REQUEST_COUNT: u64 = 6;
const PART_COUNT: u64 = 4;

/// Returns a value that differs between executions.
fn draw_noise(kind: usize, execution: Execution, random: Random) -> String {
    match kind {
        0 => random.draw_uuid(),
        1 => random.draw_text(HEX, 32),
        2 => format!("ord_{}", random.draw_text(ALPHANUMERIC, 14)),
        3 => random.draw_text(BASE64_URL, 21),
        4 => execution.format_time(),
        5 => execution.serial.to_string(),
        6 => random.draw_text(BASE64, 32),
        7 => random.draw_text(DIGITS, 6),
        _ => execution.process.draw_uuid(),
    }
}

/// Returns what the service `shape` does with the request `data`. Each of its parts has a constant
/// beside some noise. The candidate has another constant in the part `changed_index`.
fn execute_service(
    shape: Random,
    data: Random,
    changed_index: Option<u64>,
    execution: Execution,
) -> Behavior {
    let (mut members, mut additions) = (Vec::new(), Vec::new());
    for index in 0..PART_COUNT {
        let (choice, random) = (shape.fork(index), execution.random.fork(index));
        let noise = draw_noise(choice.fork(0).draw_below(9), execution, random);
        let change = execution.select(0, usize::from(changed_index == Some(index)));
        let constant = 1000 + data.fork(index).draw_below(8000) + change;
        let text = match choice.fork(1).draw_below(7) {
            0 => format!("/accounts/{constant}/transfers/{noise}"),
            1 => format!("Quote {noise} and pay {constant} pence"),
            2 => format!("{noise};{constant}"),
            3 => format!("{noise}_{constant}"),
            4 => format!("{noise} {constant} {}", random.fork(9).draw_text(BASE64, 24)),
            5 => BASE64_STANDARD.encode(format!("id={noise}&total={constant}")),
            _ => constant.to_string(),
        };
        match choice.fork(2).draw_below(8) {
            0 => members.push(format!(r#""text{index}":"{text}""#)),
            1 => members.push(format!(r#""part{index}":{{"id":"{noise}","total":{constant}}}"#)),
            2 => {
                let mut tags = [constant, 1, 2, 3];
                tags.sort_by_key(|&tag| random.fork(tag as u64).0);
                members.push(format!(r#""tags{index}":{tags:?}"#));
            }
            position => additions.push((position, index, text)),
        }
    }
    let response = respond_ok(&format!("{{{}}}", members.join(",")));
    additions.into_iter().fold(response, |behavior, (position, index, text)| {
        let (name, encoded) =
            (["first", "second", "third", "fourth"][index as usize], encode_text(&text));
        match position {
            3 => behavior.with_header(&format!("x-{name}"), &text),
            4 => behavior.with_call(&format!("POST /{name}"), &format!(r#"{{"text":"{text}"}}"#)),
            5 => behavior.with_call(&format!("POST /{name}"), &format!("text={encoded}")),
            6 => behavior.with_call(&format!("GET /{name}?text={encoded}"), ""),
            _ => behavior.with_row(name, "", &format!("id=1,text={text}")),
        }
    })
}

fn encode_text(text: &str) -> String {
    form_urlencoded::byte_serialize(text.as_bytes()).collect()
}

/// Returns each verdict that begins with `unexpected`, with its service's seed.
fn list_verdicts(has_change: bool, unexpected: &str) -> Vec<String> {
    let mut verdicts = Vec::new();
    for seed in 0..SERVICE_COUNT {
        // A worker executes a route's first matches again.
        let mut session = Session { seed, ..Session::new() };
        for index in 0..REQUEST_COUNT {
            session.state = Default::default();
            let (shape, data) = (Random(!seed), Random(!seed).fork(u64::MAX - index));
            // The change also comes after the noise has been measured.
            let changed_index =
                (has_change && index >= seed % 3 * 2).then_some(seed / 2 % PART_COUNT);
            let verdict = session.describe_service("POST /a", |execution| {
                execute_service(shape, data, changed_index, execution)
            });
            if verdict.starts_with(unexpected) && changed_index.is_some() == has_change {
                verdicts.push(format!("seed {seed}, request {index}: {verdict}"));
            }
        }
    }
    verdicts
}

#[test]
fn a_service_that_is_compared_with_itself_is_never_blamed() {
    assert_eq!(list_verdicts(false, "mismatch"), [""; 0]);
    assert_eq!(list_verdicts(false, "not_reproduced"), [""; 0]);
    let match_count = list_verdicts(false, "match").len() as u64;
    assert!(match_count * 100 >= SERVICE_COUNT * REQUEST_COUNT * 99, "{match_count} matches");
}

#[test]
fn a_service_with_one_changed_constant_never_matches() {
    assert_eq!(list_verdicts(true, "match"), [""; 0]);
}
