//! The time to compare bodies of 100 B to 8 MiB: `cargo bench -p shadowtee-diff --bench body_sizes`.
//!
//! An argument selects the cases whose names contain it. Each cell is the best time of a request
//! with a control, per byte of production's body.

#![allow(clippy::print_stdout, clippy::print_stderr, reason = "a benchmark")]

mod support;

use std::time::Duration;

use shadowtee_capture::{Headers, Outcome, Response};
use shadowtee_masking::Direction;
use shadowtee_verdict::VerdictKind::{self, Match, Mismatch};
use support::{Benchmark, build_capture, create_masker};

const BODY_SIZES: [usize; 6] = [100, 1 << 10, 10 << 10, 100 << 10, 800 << 10, 8 << 20];
const BATCH_DURATION: Duration = Duration::from_millis(50);
const POLICY: &str = r#"[inbound."GET /orders/{order_id}"]
keep = ["path.order_id", "body.**.id", "body.**.price", "body.**.at", "body.**.@id"]"#;
const UNORDERED_RULE: &str = "rule = [{ action = 'unordered', field = 'body' }]";

/// One element of a body.
#[derive(Clone, Copy)]
struct Element {
    /// Selects the serials and times: 0 for production's, 1 for the control's and 2 for the candidate's.
    side: usize,
    is_candidate: bool,
    index: usize,
    count: usize,
}

impl Element {
    fn is_planted(self) -> bool {
        self.is_candidate && self.index == self.count / 2
    }

    /// The index in a side's own permutation of the elements.
    fn get_shuffled_index(self) -> usize {
        if self.side == 0 { self.index } else { (self.count - self.index + self.side) % self.count }
    }

    fn format_serial(self, index: usize) -> usize {
        [0, 1_000_000_000, 1_000_000_007][self.side] + index + 1
    }

    fn format_time(self) -> String {
        format!("2027-01-07T12:00:{:02}.{:06}Z", 10 * self.side, self.index % 1_000_000)
    }
}

struct Case {
    name: &'static str,
    content_type: &'static str,
    rules: &'static str,
    /// The start of the body, the separator of its elements, and its end.
    frame: [&'static str; 3],
    /// `name` is data, so a side has its token.
    format_element: fn(Element, name: &str) -> String,
    expected: VerdictKind,
}

const JSON_ARRAY: Case = Case {
    name: "",
    content_type: "application/json",
    rules: "",
    frame: ["[", ",", "]"],
    format_element: |element, name| format_product(element.index, name, false),
    expected: Match,
};

fn format_product(id: usize, name: &str, is_wrong: bool) -> String {
    format!(r#"{{"id":{id},"name":"{name}","price":{}}}"#, id % 900 + 100 + usize::from(is_wrong))
}

const CASES: &[Case] = &[
    Case { name: "JSON, equal", ..JSON_ARRAY },
    Case {
        name: "JSON, one wrong value",
        format_element: |element, name| format_product(element.index, name, element.is_planted()),
        expected: Mismatch,
        ..JSON_ARRAY
    },
    Case {
        name: "JSON, all values wrong",
        format_element: |element, name| format_product(element.index, name, element.is_candidate),
        expected: Mismatch,
        ..JSON_ARRAY
    },
    Case {
        name: "JSON, other key order",
        format_element: |element, name| match element.is_candidate {
            true => format!(r#"{{"name":"{name}","id":{}}}"#, element.index),
            false => format!(r#"{{"id":{},"name":"{name}"}}"#, element.index),
        },
        ..JSON_ARRAY
    },
    Case {
        name: "JSON, masked literals",
        format_element: |element, _| format!(r#"{{"id":{},"state":"in stock"}}"#, element.index),
        ..JSON_ARRAY
    },
    Case {
        name: "JSON, generated IDs and times",
        format_element: |element, _| {
            let (id, time) = (element.format_serial(element.index), element.format_time());
            format!(r#"{{"id":{id},"at":"{time}"}}"#)
        },
        ..JSON_ARRAY
    },
    Case {
        name: "JSON, one known ID",
        format_element: |element, name| {
            let id = if element.index == 0 { element.format_serial(0) } else { element.index + 1 };
            format!(r#"{{"id":{id},"name":"{name}"}}"#)
        },
        ..JSON_ARRAY
    },
    Case {
        name: "JSON, one element missing",
        format_element: |element, name| {
            let product = format_product(element.index, name, false);
            match element.index == element.count / 2 && !element.is_candidate {
                true => format!("{product},null"),
                false => product,
            }
        },
        expected: Mismatch,
        ..JSON_ARRAY
    },
    Case {
        name: "JSON, unordered",
        rules: UNORDERED_RULE,
        format_element: |element, name| format_product(element.get_shuffled_index(), name, false),
        ..JSON_ARRAY
    },
    Case {
        name: "JSON, unordered with times",
        rules: UNORDERED_RULE,
        format_element: |element, _| {
            format!(r#"{{"id":{},"at":"{}"}}"#, element.get_shuffled_index(), element.format_time())
        },
        ..JSON_ARRAY
    },
    Case {
        name: "JSON, map in another order",
        frame: ["{", ",", "}"],
        format_element: |element, _| {
            format!(r#""k{0}":{{"id":{0}}}"#, element.get_shuffled_index())
        },
        ..JSON_ARRAY
    },
    Case {
        name: "JSON, one long string",
        frame: ["[\"", " ", "\"]"],
        format_element: |element, name| format!("Thanks {name} at {}.", element.format_time()),
        ..JSON_ARRAY
    },
    Case {
        name: "text, masked literals",
        content_type: "text/plain",
        frame: ["", "\n", ""],
        format_element: |_, name| format!("Delivered to {name} by the courier"),
        ..JSON_ARRAY
    },
    Case {
        name: "text, masked, distinct lines",
        content_type: "text/plain",
        frame: ["", "\n", ""],
        format_element: |element, name| format!("Delivered parcel{} to {name}", element.index),
        ..JSON_ARRAY
    },
    Case {
        name: "HTML, masked literals",
        content_type: "text/html",
        frame: ["<ul>", "\n", "</ul>"],
        format_element: |_, name| format!("<li class=\"order\">Delivered to {name}</li>"),
        ..JSON_ARRAY
    },
    Case {
        name: "XML, one wrong value",
        content_type: "application/xml",
        frame: ["<items>", "", "</items>"],
        format_element: |element, _| {
            let price = 100 + usize::from(element.is_planted());
            format!("<item id=\"{}\"><price>{price}</price></item>", element.index)
        },
        expected: Mismatch,
        ..JSON_ARRAY
    },
];

/// Returns the best time per byte, in nanoseconds.
fn measure_case(case: &Case, body_size: usize) -> f64 {
    let mut masker = create_masker(POLICY);
    let token = masker.tokenize_text("Okafor");
    let sample = (case.format_element)(
        Element { side: 0, is_candidate: false, index: body_size / 64, count: body_size },
        &token,
    );
    let count = body_size.div_ceil(sample.len() + 1);
    let sides = [(0, false), (1, false), (2, false), (2, true)];
    let [production, control, repetition, candidate] = sides.map(|(side, is_candidate)| {
        let name = if side == 0 { "Okafor" } else { &token };
        let elements = (0..count)
            .map(|index| (case.format_element)(Element { side, is_candidate, index, count }, name));
        let [start, separator, end] = case.frame;
        let body = [start, &Vec::from_iter(elements).join(separator), end].concat().into();
        let headers = Headers::from_iter([("content-type", case.content_type)]);
        Outcome::Response(Response { status: 200, headers, body, ..Response::default() })
    });
    let mut capture = build_capture(production);
    capture.exchange = masker.mask_exchange(Direction::Inbound, &capture.exchange).unwrap();
    let byte_count = capture.exchange.outcome.response().unwrap().body.len();
    let benchmark = Benchmark { capture, control, candidate, repetition, expected: case.expected };
    let times = benchmark.measure_batches(masker, case.rules, BATCH_DURATION, 3);
    times[0].as_nanos() as f64 / byte_count as f64
}

fn main() {
    let filter = std::env::args().skip(1).find(|argument| !argument.starts_with("--"));
    print!("{:32}", "ns per byte at bytes:");
    BODY_SIZES.iter().for_each(|size| print!("{size:>10}"));
    for case in CASES.iter().filter(|case| case.name.contains(filter.as_deref().unwrap_or(""))) {
        print!("\n{:32}", case.name);
        BODY_SIZES.iter().for_each(|&size| print!("{:10.2}", measure_case(case, size)));
    }
    println!();
}
