//! The parts of shadowtee's JSON output that the demo reads.

use std::collections::BTreeMap;

use serde::Deserialize;

#[derive(Deserialize)]
pub struct Report {
    pub ledger: Ledger,
}

#[derive(Deserialize)]
pub struct Ledger {
    pub copied: u64,
    pub saved: u64,
    pub compared: u64,
    pub pending: u64,
    pub dropped: BTreeMap<String, u64>,
}

impl Ledger {
    pub fn dropped_count(&self) -> u64 {
        self.dropped.values().sum()
    }
}

/// One line of `report --format jsonl`.
#[derive(Deserialize)]
pub struct RequestVerdict {
    pub verdict: Verdict,
    pub headers: BTreeMap<String, String>,
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Match,
    Mismatch,
    Inconclusive,
}

/// A run's verdicts by request ID.
pub type Verdicts = BTreeMap<String, Verdict>;

pub fn parse_verdicts(json_lines: &str) -> anyhow::Result<Verdicts> {
    let mut verdicts = Verdicts::new();
    for line in json_lines.lines() {
        let mut request: RequestVerdict = serde_json::from_str(line)?;
        let request_id = request.headers.remove("x-request-id").unwrap_or_default();
        let previous = verdicts.insert(request_id, request.verdict);
        anyhow::ensure!(previous.is_none(), "a request has two verdicts: {line}");
    }
    Ok(verdicts)
}
