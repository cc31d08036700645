//! Recognizes the elements that a random sample shares with production's by chance.
//!
//! An element that the control shares with production looks constant, so the candidate must have it too. Another round
//! whose control lacks it shows that it was drawn.

use shadowtee_verdict::Channel;

use super::{Inputs, ReuseCheck, Variation};
use crate::deviation::Deviation;
use crate::pair::Findings;
use crate::round::{Round, RoundResult};
use crate::scope::Scope;

fn has_control_term(round: &Round, term: &str) -> bool {
    let body = round.control.outcome.response().map_or(&[][..], |response| &response.body);
    memchr::memmem::find(body, term.as_bytes()).is_some()
}

impl Scope<'_> {
    /// Turns the candidate's deviations in such elements into noise, if its values have the format of the control's.
    pub(super) fn accept_drawn_elements(&self, rounds: &[Round], results: &mut [RoundResult]) {
        let reproduced = rounds.iter().zip(&*results).filter(|it| it.1.is_reproduced());
        let reproduced = Vec::from_iter(reproduced.map(|it| it.0));
        for (round, result) in rounds.iter().zip(results) {
            let is_drawn = |found: &mut Deviation| {
                found.channel == Channel::Response
                    && found.field.contains("[]")
                    && self.profile().get_variation(self.route, &found.field)
                        == Some(Variation::Random)
                    && !found.terms.is_empty()
                    && !round.has_input_term(found)
                    && found.terms.iter().all(|term| {
                        has_control_term(round, &term.reference)
                            && reproduced.iter().any(|it| !has_control_term(it, &term.reference))
                    })
            };
            let deviations = Vec::from_iter(result.candidate.extract_if(.., is_drawn));
            let mut findings = Findings { deviations, ..Findings::default() };
            self.remove_side_noise(&mut findings, Inputs::Equal, None, ReuseCheck::Skipped);
            result.candidate.append(&mut findings.deviations);
            result.noise.append(&mut findings.noise);
        }
    }
}
