//! Tells a request's writes to a stub from an exporter's, where neither has a context.

use shadowtee_capture::Request;
use shadowtee_diff::{CallAnswer, Effect, ObservedCall};

use crate::background::BackgroundJobs;

#[derive(Debug, Default)]
pub(crate) struct UncorrelatedStubWrites {
    /// Whether a side has made one, in a run with a control.
    pub has_any: bool,
    /// The kinds that a side has made after it was idle, or between requests. Such a write can coincide with
    /// any request, so none of its kind is compared.
    pub background_writes: BackgroundJobs,
}

/// Returns the effect of `call`, which has only its endpoint. Many such calls are reports of errors or traces,
/// whose content differs in every release.
pub(crate) fn build_stub_write(call: &Request) -> Effect {
    let request = Request {
        method: call.method.clone(),
        scheme: call.scheme,
        authority: call.authority.clone(),
        target: call.path().into(),
        ..Request::default()
    };
    Effect::Call(ObservedCall { request, answer: CallAnswer::StubbedWrite })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "M15")]
    fn the_body_of_a_write_without_context_is_compared() {
        let call = Request { body: "text=sent".into(), ..Request::default() };
        assert_eq!(build_stub_write(&call).as_call().unwrap().request.body, call.body, "M15");
    }
}
