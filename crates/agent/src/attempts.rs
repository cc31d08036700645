//! Keeps a capture whose masking ends the process from putting the agent in a crash loop.
//!
//! While the main thread masks a capture, the outbox's scratch bytes name it. An agent that finds
//! them set knows what its predecessor was masking.

use std::sync::atomic::{Ordering, compiler_fence};

use shadowtee_capture::CaptureId;

use crate::outbox::SCRATCH_BYTES;

/// One exit can have any cause, such as a signal, and must cost no capture.
const MAX_ATTEMPT_COUNT: u8 = 2;
/// The scratch bytes are a capture's ID, and then the number of unfinished attempts to mask it.
const ID_BYTES: usize = size_of::<CaptureId>();

pub(crate) struct AttemptTracker {
    /// The capture during which the previous agent exited, and how many agents have.
    interrupted: (CaptureId, u8),
}

impl AttemptTracker {
    pub fn new(scratch: &[u8; SCRATCH_BYTES]) -> Self {
        let id = CaptureId(*scratch.first_chunk().expect("the scratch bytes hold an ID"));
        Self { interrupted: (id, scratch[ID_BYTES]) }
    }

    /// Runs `mask` for the capture `id`. Returns `None` if [`MAX_ATTEMPT_COUNT`] agents have exited in it.
    pub fn run_attempt<T>(
        &self,
        scratch: &mut [u8; SCRATCH_BYTES],
        id: CaptureId,
        mask: impl FnOnce() -> T,
    ) -> Option<T> {
        let attempt_count = if id == self.interrupted.0 { self.interrupted.1 } else { 0 };
        if attempt_count >= MAX_ATTEMPT_COUNT {
            tracing::error!(
                "dropping a capture: {attempt_count} agents exited while they masked it"
            );
            return None;
        }
        scratch[..ID_BYTES].copy_from_slice(&id.0);
        scratch[ID_BYTES] = attempt_count + 1;
        // Only another process reads the stores, so the compiler could omit them.
        std::hint::black_box(&mut *scratch);
        compiler_fence(Ordering::SeqCst);
        let result = mask();
        scratch[ID_BYTES] = 0;
        Some(result)
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

    use super::*;

    /// Starts an agent that masks captures 1 to 3, and exits in `fatal_id`. Returns the masked ones.
    fn run_agent(scratch: &mut [u8; SCRATCH_BYTES], fatal_id: u8) -> Option<Vec<u8>> {
        let tracker = AttemptTracker::new(scratch);
        let mask = |id: u8| if id == fatal_id { resume_unwind(Box::new(())) } else { id };
        let attempt = |id| tracker.run_attempt(scratch, CaptureId([id; 16]), || mask(id));
        catch_unwind(AssertUnwindSafe(|| (1..=3).filter_map(attempt).collect())).ok()
    }

    #[test]
    fn skips_a_capture_in_which_two_agents_exited() {
        let mut scratch = [0; SCRATCH_BYTES];
        let results = [2, 2, 2].map(|fatal_id| run_agent(&mut scratch, fatal_id));
        assert_eq!(results, [None, None, Some(vec![1, 3])]);
    }

    #[test]
    fn exits_in_different_captures_cost_none() {
        let mut scratch = [0; SCRATCH_BYTES];
        let results = [2, 3, 2, 0].map(|fatal_id| run_agent(&mut scratch, fatal_id));
        assert_eq!(results, [None, None, None, Some(vec![1, 2, 3])]);
    }
}
