//! Sends a snapshot in several requests, because the state may outgrow the size limit of one.
//!
//! The last chunk goes with the [`InstallRequest`]. If there are earlier ones, its second payload is
//! their total length.

use bytes::Bytes;
use parking_lot::Mutex;
use shadowtee_rpc::Status;

use crate::protocol::{ChunkRequest, InstallRequest};
use crate::types::{LogId, Vote};

pub(crate) const CHUNK_BYTES: usize = 16 << 20;

/// The chunks that a follower has received of one snapshot.
#[derive(Default)]
pub(crate) struct SnapshotBuffer(Mutex<(Vote, Option<LogId>, Vec<u8>)>);

/// Returns the chunks of `state` that precede the [`InstallRequest`], and that request's payloads.
pub(crate) fn split_snapshot(mut state: Bytes) -> (Vec<Bytes>, Vec<Bytes>) {
    let mut chunks = Vec::new();
    while state.len() > CHUNK_BYTES {
        chunks.push(state.split_to(CHUNK_BYTES));
    }
    let offset = (!chunks.is_empty()).then(|| encode_offset(chunks.len() * CHUNK_BYTES));
    (chunks, [state].into_iter().chain(offset).collect())
}

fn encode_offset(offset: usize) -> Bytes {
    Bytes::copy_from_slice(&(offset as u64).to_le_bytes())
}

fn build_order_error() -> Status {
    Status::Unavailable("the earlier chunks of the snapshot are missing".into())
}

impl SnapshotBuffer {
    pub fn add_chunk(&self, request: ChunkRequest, payloads: &[Bytes]) -> Result<(), Status> {
        let ChunkRequest { vote, last_id, offset } = request;
        let mut buffer = self.0.lock();
        if offset == 0 {
            *buffer = (vote, last_id, Vec::new());
        }
        if (buffer.0, buffer.1, buffer.2.len()) != (vote, last_id, offset) {
            return Err(build_order_error());
        }
        payloads.iter().for_each(|chunk| buffer.2.extend_from_slice(chunk));
        Ok(())
    }

    /// Returns the whole snapshot that `request` completes, and empties the buffer.
    pub fn take_snapshot(
        &self,
        request: &InstallRequest,
        payloads: &[Bytes],
    ) -> Result<Bytes, Status> {
        let (vote, last_id, mut state) = std::mem::take(&mut *self.0.lock());
        let is_same_snapshot = (vote, last_id) == (request.vote, request.outline.last_id);
        match payloads {
            [whole] => Ok(whole.clone()),
            [chunk, offset] if is_same_snapshot && *offset == encode_offset(state.len()) => {
                state.extend_from_slice(chunk);
                Ok(state.into())
            }
            _ => Err(build_order_error()),
        }
    }
}
