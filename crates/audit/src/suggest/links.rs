//! Finds the fields that hold the service's own URLs.

use shadowtee_capture::{Exchange, Failure, Outcome, Request};
use shadowtee_masking::{Direction, FieldSample, Key, Masker, Policy, split_name_words};

use crate::Sample;

/// Words of the names of fields in which a path is a link, and not a file's.
const LINK_WORDS: &[&str] = &["href", "link", "next", "redirect", "return", "uri", "url"];

/// Returns the target to which `leaf` of the inbound `sample` links, if that is the service's own.
pub fn find_link_target<'a>(sample: &Sample, leaf: &'a FieldSample) -> Option<&'a str> {
    let is_parameter = matches!(leaf.keys[0].as_str(), "request" | "response" | "query");
    let mut words = split_name_words(leaf.keys.last()?).map(str::to_lowercase);
    let target = match leaf.value.split_once("://") {
        Some(("http" | "https", rest)) => rest.strip_prefix(&sample.exchange.request.authority)?,
        _ => words.any(|word| LINK_WORDS.contains(&word.as_str())).then_some(&*leaf.value)?,
    };
    let is_path = target.starts_with('/') && !target.starts_with("//") && !target.contains(' ');
    (sample.direction == Direction::Inbound && is_parameter && is_path).then_some(target)
}

/// Returns a request for each link that a client sends. A link is masked by the route of its target, so
/// that needs one even if no client follows it.
pub fn list_linked_requests(samples: &[Sample]) -> Vec<Sample> {
    let mut masker = Masker::new(&Key::generate(), &Policy::default());
    let mut linked = Vec::new();
    for sample in samples.iter().filter(|sample| sample.template.is_none()) {
        let fields = masker.list_fields(sample.direction, &sample.exchange).unwrap_or_default();
        let inputs = fields.leaves.iter().filter(|leaf| leaf.keys[0] != "response");
        for target in inputs.filter_map(|leaf| find_link_target(sample, leaf)) {
            let authority = sample.exchange.request.authority.clone();
            let (method, target) = ("GET".into(), target.into());
            let request = Request { method, authority, target, ..Request::default() };
            let exchange = Exchange { request, outcome: Outcome::Failure(Failure::Reset) };
            linked.push(Sample { direction: Direction::Inbound, template: None, exchange });
        }
    }
    linked
}
