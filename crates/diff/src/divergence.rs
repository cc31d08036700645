//! The resources whose rows differ from production's, because the control did not reproduce a write.
//!
//! Both sides then continue from a state that production never had, so equal rows prove nothing.

use shadowtee_capture::Capture;

const MAX_WRITE_COUNT: usize = 8;

/// The paths of a session's latest writes that the control did not reproduce.
#[derive(Clone, Debug, Default)]
pub(crate) struct DivergedWrites(Vec<DivergedWrite>);

#[derive(Clone, Debug)]
struct DivergedWrite {
    path: Box<str>,
    /// The length of the prefix of `path` that names the resource.
    resource_length: usize,
}

impl DivergedWrites {
    pub(crate) fn insert(&mut self, capture: &Capture) {
        if self.0.len() == MAX_WRITE_COUNT {
            self.0.remove(0);
        }
        let path = capture.exchange.request.path();
        // `/carts/7/coupon` writes to `/carts/7`, `/cart/coupon` to `/cart`, and `/cart` to itself.
        let segment_count = match capture.route.split('/').position(|part| part.contains('{')) {
            Some(parameter_index) => parameter_index + 1,
            None => path.matches('/').count().max(2),
        };
        let end = path.match_indices('/').nth(segment_count - 1);
        let resource_length = end.map_or(path.len(), |(index, _)| index);
        self.0.push(DivergedWrite { path: path.into(), resource_length });
    }

    /// Forgets the writes to `path`, which a new write supersedes.
    pub(crate) fn remove(&mut self, path: &str) {
        self.0.retain(|write| *write.path != *path);
    }

    /// Whether `path` belongs to the resource of one of the writes.
    pub(crate) fn affects(&self, path: &str) -> bool {
        self.0.iter().any(|write| {
            let rest = path.strip_prefix(&write.path[..write.resource_length]);
            rest.is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
        })
    }
}
