//! The server's end of the connection to the worker.

use std::collections::HashMap;
use std::io;
use std::os::unix::net::UnixStream;
use std::sync::Arc;

use parking_lot::Mutex;
use shadowtee_capture::Request;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::RefusalReason;
use crate::channel::{Sender, open_channel};
use crate::protocol::{Reply, ServerMessage, WireContext};

/// The limit on the request heads and events that the worker has not yet taken.
const MAX_HEAD_BYTES: usize = 64 << 20;
/// The same for request bodies.
const MAX_BODY_BYTES: usize = 256 << 20;
/// Charged for every message, which limits their number to 16,384.
const MESSAGE_OVERHEAD_BYTES: usize = 4096;

/// Returns its bytes to the budget when dropped.
pub(super) type BytePermit = OwnedSemaphorePermit;

pub(super) struct WorkerLink {
    sender: Arc<Sender>,
    /// `None` once the worker has closed the connection.
    pending_calls: Mutex<Option<PendingCalls>>,
    head_budget: Arc<Semaphore>,
    body_budget: Arc<Semaphore>,
}

/// An entry outlives a cancelled call, so that its permits bound the queue.
#[derive(Default)]
struct PendingCalls {
    next_call_id: u64,
    entries: HashMap<u64, (oneshot::Sender<Reply>, [Option<BytePermit>; 2])>,
}

impl WorkerLink {
    pub(super) fn start(stream: UnixStream) -> io::Result<Arc<Self>> {
        let (sender, mut receiver) = open_channel::<(u64, Reply)>(stream)?;
        let link = Arc::new(Self {
            sender,
            pending_calls: Mutex::new(Some(PendingCalls::default())),
            head_budget: Arc::new(Semaphore::new(MAX_HEAD_BYTES)),
            body_budget: Arc::new(Semaphore::new(MAX_BODY_BYTES)),
        });
        let task_link = link.clone();
        tokio::spawn(async move {
            while let Some((call_id, reply)) = receiver.receive().await {
                let mut pending_calls = task_link.pending_calls.lock();
                let entry = pending_calls.as_mut().and_then(|calls| calls.entries.remove(&call_id));
                if let Some((reply_sender, _)) = entry {
                    let _ = reply_sender.send(reply);
                }
            }
            *task_link.pending_calls.lock() = None;
        });
        Ok(link)
    }

    /// Does not wait: bodies that each held a part of the budget would deadlock.
    pub(super) fn try_reserve_body_bytes(&self, byte_count: usize) -> Option<BytePermit> {
        self.body_budget.clone().try_acquire_many_owned(byte_count.try_into().ok()?).ok()
    }

    async fn reserve_head_bytes(&self, request: Option<&Request>) -> Option<BytePermit> {
        let head_bytes =
            request.map_or(0, |request| request.target.len() + request.headers.as_bytes().len());
        let byte_count = (MESSAGE_OVERHEAD_BYTES + head_bytes).min(MAX_HEAD_BYTES) as u32;
        self.head_budget.clone().acquire_many_owned(byte_count).await.ok()
    }

    pub(super) async fn forward_call(
        &self,
        request: Request,
        context: WireContext,
        body_permit: Option<BytePermit>,
        is_open: bool,
    ) -> Reply {
        let permits = [self.reserve_head_bytes(Some(&request)).await, body_permit];
        let (reply_sender, reply_receiver) = oneshot::channel();
        match &mut *self.pending_calls.lock() {
            Some(calls) => {
                let call_id = calls.next_call_id;
                calls.next_call_id += 1;
                calls.entries.insert(call_id, (reply_sender, permits));
                self.sender.send(&ServerMessage::Call { call_id, request, context, is_open });
            }
            None => drop(reply_sender),
        }
        let reply = reply_receiver.await.unwrap_or(Reply::Refused(RefusalReason::NoRecording));
        if let Reply::Recorded { head_delay, .. } = reply
            && !head_delay.is_zero()
        {
            tokio::time::sleep(head_delay).await;
        }
        reply
    }

    /// Sends `message`, which needs no reply, and waits until it is in the worker's socket.
    pub(super) async fn report(&self, message: ServerMessage, body_permit: Option<BytePermit>) {
        let request = match &message {
            ServerMessage::Stubbed { request, .. }
            | ServerMessage::Refused { call: Some((request, _)), .. } => Some(request),
            _ => None,
        };
        let permits = [self.reserve_head_bytes(request).await, body_permit];
        let sequence_number = self.sender.send(&message);
        let sender = self.sender.clone();
        // A task keeps the permits if the client disconnects and this future is dropped.
        let task = tokio::spawn(async move {
            sender.wait_until_written(sequence_number).await;
            drop(permits);
        });
        let _ = task.await;
    }

    pub(super) async fn report_refusal(&self, destination: String, reason: RefusalReason) {
        self.report(ServerMessage::Refused { destination, reason, call: None }, None).await;
    }
}
