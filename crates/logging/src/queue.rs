//! A bounded queue of messages, and the thread that writes them.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};

const MAX_QUEUED_BYTES: usize = 1 << 20;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct Queue {
    write: fn(&[u8]) -> io::Result<()>,
    /// Never held during a write.
    state: Mutex<State>,
    changed: Condvar,
}

struct State {
    messages: VecDeque<Vec<u8>>,
    /// The size of `messages`, and of the message that is being written.
    queued_bytes: usize,
    /// The messages that were discarded since the last report.
    discarded_count: u64,
    has_thread: bool,
}

impl Queue {
    pub const fn new(write: fn(&[u8]) -> io::Result<()>) -> Self {
        let state = State {
            messages: VecDeque::new(),
            queued_bytes: 0,
            discarded_count: 0,
            has_thread: false,
        };
        Self { write, state: Mutex::new(state), changed: Condvar::new() }
    }

    /// Discards `message` if `MAX_QUEUED_BYTES` are already queued.
    pub fn push(&'static self, message: &[u8]) {
        let mut state = self.state.lock();
        if state.queued_bytes < MAX_QUEUED_BYTES {
            state.queued_bytes += message.len();
            state.messages.push_back(message.into());
        } else {
            state.discarded_count += 1;
        }
        if !state.has_thread {
            let builder = std::thread::Builder::new().name("shadowtee-output".into());
            state.has_thread = builder.spawn(|| self.write_messages()).is_ok();
        }
        self.changed.notify_all();
    }

    pub fn flush(&self) {
        let is_pending = |state: &mut State| state.queued_bytes > 0;
        self.changed.wait_while_for(&mut self.state.lock(), is_pending, FLUSH_TIMEOUT);
    }

    fn write_messages(&self) {
        block_signals();
        let mut state = self.state.lock();
        loop {
            let Some(message) = state.messages.pop_front() else {
                self.changed.notify_all();
                self.changed.wait(&mut state);
                continue;
            };
            if MutexGuard::unlocked(&mut state, || (self.write)(&message)).is_err() {
                state.discarded_count += 1;
            } else if state.messages.is_empty() && state.discarded_count > 0 {
                let count = state.discarded_count;
                let report = format!("shadowtee: discarded {count} lines of output\n");
                if MutexGuard::unlocked(&mut state, || (self.write)(report.as_bytes())).is_ok() {
                    state.discarded_count -= count;
                }
            }
            state.queued_bytes -= message.len();
        }
    }
}

/// A write can raise SIGPIPE, SIGXFSZ or SIGTTOU, each of which ends or stops the process by default.
/// None has an effect while the writing thread blocks it.
#[allow(unsafe_code)]
fn block_signals() {
    let mut signals = std::mem::MaybeUninit::uninit();
    // SAFETY: `sigfillset` initializes `signals` before `pthread_sigmask` reads it.
    unsafe {
        libc::sigfillset(signals.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_BLOCK, signals.as_ptr(), std::ptr::null_mut());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_blocked_stream_discards_the_excess_and_reports_it_afterwards() {
        static OUTPUT: Mutex<Vec<Vec<u8>>> = Mutex::new(Vec::new());
        static QUEUE: Queue = Queue::new(|message| {
            OUTPUT.lock().push(message.into());
            Ok(())
        });
        let blocked_output = OUTPUT.lock();
        (0..10).for_each(|index| QUEUE.push(&vec![index; MAX_QUEUED_BYTES / 4]));
        QUEUE.flush();
        drop(blocked_output);
        QUEUE.changed.wait_while(&mut QUEUE.state.lock(), |state| state.queued_bytes > 0);
        let output = OUTPUT.lock();
        assert_eq!(output[..4].iter().map(|message| message[0]).collect::<Vec<_>>(), [0, 1, 2, 3]);
        assert_eq!(output[4..], [b"shadowtee: discarded 6 lines of output\n"]);
    }
}
