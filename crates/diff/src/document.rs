//! Compares bodies that are not part of a run.

use shadowtee_config::CompareConfig;
use shadowtee_verdict::{Channel, Difference};

use crate::body::{DecodeError, Format, decode};
use crate::findings::Findings;
use crate::identifier::SessionState;
use crate::judge::{Control, Judge};
use crate::rules::Rules;
use crate::value::Value;
use crate::walk::Walker;

/// A decoded body.
pub struct Document<'a>(Value<'a>);

impl<'a> Document<'a> {
    /// Decodes `body`, which must be valid in `format`.
    pub fn decode(format: Format, body: &'a [u8]) -> Result<Self, DecodeError> {
        decode(format, body).map(Self)
    }
}

/// Compares response bodies as a run does on `route`, and returns the differences.
///
/// Without `control`, the control is taken to equal `production`, so nothing counts as generated
/// unless a rule says so.
pub fn compare_documents(
    config: &CompareConfig,
    route: &str,
    production: &Document,
    candidate: &Document,
    control: Option<&Document>,
) -> Vec<Difference> {
    let rules = Rules::new(&config.rules);
    let findings = Findings::without_masking(&rules, route, config.clock_tolerance.as_secs());
    let [candidate_deltas, control_deltas] =
        [candidate, control.unwrap_or(production)].map(|side| {
            let mut walker = Walker::new(&findings, &|_| Vec::new());
            walker.descend(0, &["body"], |walker| walker.compare(&production.0, &side.0));
            walker.finish()
        });
    let control = Control::Deltas(&control_deltas);
    let judge =
        Judge { findings: &findings, production: None, channel: Channel::Response, control };
    judge.judge(&mut SessionState::default(), &candidate_deltas);
    findings.list.take().findings.into_iter().map(|finding| finding.difference).collect()
}
