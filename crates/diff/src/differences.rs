//! Turns deviations into the scrubbed, bounded differences of a verdict.

use shadowtee_config::RuleAction;
use shadowtee_verdict::{Difference, DifferenceKind, Disposition, OVERFLOW_KEY, Suspect};
use xxhash_rust::xxh3::xxh3_64;

use crate::cause::Signature;
use crate::deviation::{Deviation, ValueSummary};
use crate::input::TextMasker;
use crate::pair::has_production_value;
use crate::scope::{MAX_FIELD_BYTES, Scope};

/// The limit for each channel and disposition, so that other differences cannot displace a
/// regression. One more difference stands for the rest, so that no later rule accepts them unseen.
const MAX_DIFFERENCE_COUNT: usize = 24;
/// Text is cut this far past its limit before it is scrubbed, so that a sensitive value that
/// crosses the limit is still detected.
const SCRUB_MARGIN_BYTES: usize = 2048;

/// A difference, and what relates it to others.
#[derive(Clone, Debug)]
pub(crate) struct Finding {
    pub(crate) difference: Difference,
    pub(crate) signature: Signature,
}

/// Returns `text` scrubbed, and cut to about `max_bytes`. The tokens of `masked_texts` stay.
pub(crate) fn scrub_and_truncate(
    masker: &dyn TextMasker,
    masked_texts: &[&[u8]],
    text: &str,
    max_bytes: usize,
) -> String {
    let prefix = &text[..text.floor_char_boundary(max_bytes + SCRUB_MARGIN_BYTES)];
    let mut scrubbed = masker.scrub_new_text(prefix, masked_texts);
    if scrubbed.len() > max_bytes || prefix.len() < text.len() {
        scrubbed.truncate(scrubbed.floor_char_boundary(max_bytes));
        scrubbed.push('…');
    }
    scrubbed
}

/// The deviations among the three executions of a request.
#[derive(Clone, Copy)]
pub(crate) struct ThreeWay<'a> {
    pub(crate) reference: &'a [Deviation],
    /// Between the control and the candidate.
    pub(crate) candidate: &'a [Deviation],
    /// Between production and the candidate, if `candidate` has any.
    pub(crate) production: &'a [Deviation],
}

impl Scope<'_> {
    /// Returns the reason of the `accept` rule that covers `deviation`, if there is one.
    pub(crate) fn find_acceptance(&self, deviation: &Deviation) -> Option<String> {
        let rule = self.use_rule(RuleAction::Accept, &deviation.field)?;
        Some(rule.config.reason.clone().unwrap_or_default())
    }

    /// Lists one difference for each field, kind and disposition. Those that `is_regression`
    /// rejects are attributed to `suspect`.
    pub(crate) fn list_differences(
        &self,
        sides: ThreeWay,
        is_regression: impl Fn(&Deviation) -> bool,
        suspect: Suspect,
    ) -> Vec<Finding> {
        fn find_at<'a>(list: &'a [Deviation], at: &Deviation) -> Option<&'a Deviation> {
            list.iter().find(|other| other.is_at(at))
        }
        let get_disposition = |deviation: &Deviation| match is_regression(deviation) {
            true => self
                .find_acceptance(deviation)
                .map_or(Disposition::Regression, Disposition::Accepted),
            false => Disposition::Unattributed(suspect),
        };
        let mut findings = Vec::new();
        for deviation in sides.candidate {
            let from_production =
                find_at(sides.production, deviation).or(find_at(sides.reference, deviation));
            let production = match has_production_value(deviation.channel, &deviation.field) {
                false => &None,
                true => &from_production.unwrap_or(deviation).reference,
            };
            let values = [production, &deviation.reference, &deviation.actual];
            self.add_difference(&mut findings, deviation, get_disposition(deviation), values);
        }
        for deviation in sides.reference {
            let Deviation { reference, actual, .. } = deviation;
            if find_at(sides.candidate, deviation).is_none() {
                let disposition = Disposition::Unattributed(suspect);
                self.add_difference(
                    &mut findings,
                    deviation,
                    disposition,
                    [reference, actual, actual],
                );
            }
        }
        findings
    }

    /// `values` are production's, the control's and the candidate's.
    fn add_difference(
        &self,
        findings: &mut Vec<Finding>,
        deviation: &Deviation,
        disposition: Disposition,
        values: [&Option<ValueSummary>; 3],
    ) {
        let Deviation { channel, kind, ref field, .. } = *deviation;
        let differences = findings.iter().map(|finding| &finding.difference);
        let peers = differences
            .filter(|known| known.channel == channel && known.disposition == disposition);
        // Only a field that the candidate invented can contain something that was never masked.
        let mut shown_field = match kind {
            DifferenceKind::Extra | DifferenceKind::Refused => {
                // The run stores its rules anyway, and a report matches them against this name.
                let patterns = Vec::from_iter(self.settings.rules.list_fields().map(str::as_bytes));
                scrub_and_truncate(self.masker(), &patterns, field, MAX_FIELD_BYTES)
            }
            _ => field[..field.floor_char_boundary(MAX_FIELD_BYTES)].into(),
        };
        // Differences are grouped and accepted by field, so two long ones must stay distinct.
        if field.len() > MAX_FIELD_BYTES {
            shown_field += &format!("#{:08x}", xxh3_64(field.as_bytes()) as u32);
        }
        let field = shown_field;
        if peers.clone().any(|known| known.kind == kind && known.field == field) {
            return;
        }
        let field = match peers.count() {
            ..MAX_DIFFERENCE_COUNT => field,
            MAX_DIFFERENCE_COUNT => OVERFLOW_KEY.into(),
            _ => return,
        };
        let [production, control, candidate] =
            values.map(|value| value.as_ref().map(|value| value.render_text(self)));
        let terms = deviation.terms.first().map(|term| (&*term.reference, &*term.actual));
        findings.push(Finding {
            difference: Difference {
                channel,
                field,
                kind,
                disposition,
                cause: None,
                production,
                control,
                candidate,
            },
            signature: Signature::new(terms),
        });
    }
}
