//! Keeps a server's logical decoding from blocking while nobody reads the change stream.
//!
//! A blocked WAL sender keeps its transaction open, and `CREATE INDEX CONCURRENTLY` waits for that.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::UnixStream;

const IDLE_INTERVAL: Duration = Duration::from_millis(100);
const BUSY_INTERVAL: Duration = Duration::from_millis(1);
const CHUNK_BYTES: usize = 256 << 10;

/// A socket whose unread input a task moves to a file.
pub(crate) struct SpooledSocket(Arc<Mutex<State>>);

struct State {
    stream: UnixStream,
    file: File,
    /// The bytes of `file` between these offsets precede the input of `stream`.
    read_offset: u64,
    write_offset: u64,
    /// Input was lost, so every further read fails.
    failure: Option<io::ErrorKind>,
}

impl SpooledSocket {
    /// `file` must be empty.
    pub(crate) fn new(stream: UnixStream, file: File) -> Self {
        let state = State { stream, file, read_offset: 0, write_offset: 0, failure: None };
        let state = Arc::new(Mutex::new(state));
        tokio::spawn(spool_input(Arc::downgrade(&state)));
        Self(state)
    }
}

async fn spool_input(state: Weak<Mutex<State>>) {
    let mut buffer = vec![0; CHUNK_BYTES];
    let mut spool_chunk = || {
        let state = state.upgrade()?;
        let state = &mut *state.lock();
        match state.stream.try_read(&mut buffer) {
            Ok(length @ 1..) => {
                let result = state.file.write_all_at(&buffer[..length], state.write_offset);
                state.write_offset += length as u64;
                state.failure = result.err().map(|error| error.kind());
                state.failure.is_none().then_some(BUSY_INTERVAL)
            }
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Some(IDLE_INTERVAL),
            // The reader finds the end of the stream itself.
            _ => None,
        }
    };
    while let Some(interval) = spool_chunk() {
        tokio::time::sleep(interval).await;
    }
}

impl AsyncRead for SpooledSocket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let state = &mut *self.0.lock();
        if let Some(kind) = state.failure {
            return Poll::Ready(Err(kind.into()));
        }
        let length = buffer.remaining().min((state.write_offset - state.read_offset) as usize);
        if length == 0 {
            return Pin::new(&mut state.stream).poll_read(context, buffer);
        }
        state.file.read_exact_at(buffer.initialize_unfilled_to(length), state.read_offset)?;
        buffer.advance(length);
        state.read_offset += length as u64;
        if state.read_offset == state.write_offset {
            (state.read_offset, state.write_offset) = (0, 0);
            state.file.set_len(0)?;
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for SpooledSocket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0.lock().stream).poll_write(context, data)
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().stream).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().stream).poll_shutdown(context)
    }
}
