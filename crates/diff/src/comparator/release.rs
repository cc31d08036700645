//! Frees a request's messages while its call window is open.
//!
//! A worker holds every request for `call_window`, so its throughput is at most its buffer divided
//! by `call_window` and by the size of a [`PendingComparison`].

use shadowtee_capture::{Exchange, Outcome};

use super::body_patch::BodyPatch;
use super::{Comparator, MAX_RETAINED_BODY_BYTES, PendingComparison};
use crate::input::Effects;

fn get_retained_body(outcome: &Outcome) -> &[u8] {
    let body = outcome.response().map_or(&[][..], |response| &response.body);
    &body[..body.len().min(MAX_RETAINED_BODY_BYTES)]
}

impl Comparator {
    /// Frees production's header fields and bodies, and what the sides' bodies share with
    /// production's. Call [`PendingComparison::restore_messages`] before [`Self::finish`].
    pub fn release_messages(&self, pending: &mut PendingComparison) {
        if self.example_counts.is_none() {
            return;
        }
        let Exchange { request, outcome } = &mut pending.production.capture.exchange;
        let sides = [Some(&mut pending.candidate), pending.control.as_mut()];
        pending.body_patches = Some(sides.map(|side| {
            let Some(side) = side else { return BodyPatch::default() };
            let patch =
                BodyPatch::new(get_retained_body(outcome), get_retained_body(&side.outcome));
            if let Outcome::Response(response) = &mut side.outcome {
                response.body = Default::default();
            }
            patch
        }));
        (request.headers, request.body) = Default::default();
        if let Outcome::Response(response) = outcome {
            (response.headers, response.body, response.trailers) = Default::default();
        }
    }
}

impl PendingComparison {
    /// Undoes [`Comparator::release_messages`], with production's exchange from `decode_exchange`.
    /// That is not called for a request without a difference, a call, a refusal or a row, whose
    /// verdict depends only on its request line and its statuses.
    pub fn restore_messages<'a, Error>(
        &mut self,
        effects: impl IntoIterator<Item = &'a Effects>,
        decode_exchange: impl FnOnce() -> Result<Exchange, Error>,
    ) -> Result<(), Error> {
        let has_effect = |Effects { calls, refusals, rows, .. }: &Effects| {
            !(calls.is_empty() && refusals.is_empty() && rows.as_ref().is_none_or(Vec::is_empty))
        };
        let is_needed = !self.list.findings.is_empty()
            || self.is_control_deviant
            || !self.production.calls.is_empty()
            || effects.into_iter().any(has_effect);
        let Some(patches) = self.body_patches.take_if(|_| is_needed) else { return Ok(()) };
        let exchange = decode_exchange()?;
        for (side, patch) in [&mut self.candidate].into_iter().chain(&mut self.control).zip(patches)
        {
            if let Outcome::Response(response) = &mut side.outcome {
                response.body = patch.apply(get_retained_body(&exchange.outcome));
            }
        }
        self.production.capture.exchange = exchange;
        Ok(())
    }
}
