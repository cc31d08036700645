//! Keeps a client's close from the HTTP/2 server until that has taken the calls which preceded it.
//!
//! `h2` discards the streams that it has not handed out when it finds its connection closed, although a
//! provider would process them.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

#[derive(Default)]
struct CloseState {
    is_pending: AtomicBool,
    is_delivered: AtomicBool,
}

/// A stream whose end is `Pending` at first, and which discards what its peer no longer takes.
pub(super) struct DeferredClose<S> {
    stream: S,
    state: Arc<CloseState>,
}

/// Runs the future that `serve` creates. That reads the end of `stream` only once it has no other work.
pub(super) fn defer_close<S, F: Future>(
    stream: S,
    serve: impl FnOnce(DeferredClose<S>) -> F,
) -> impl Future<Output = F::Output> {
    let state = Arc::new(CloseState::default());
    let mut server = Box::pin(serve(DeferredClose { stream, state: state.clone() }));
    poll_fn(move |context| {
        let poll = server.as_mut().poll(context);
        if state.is_pending.swap(false, Ordering::Relaxed) {
            state.is_delivered.store(true, Ordering::Relaxed);
            context.waker().wake_by_ref();
        }
        poll
    })
}

impl<S: AsyncRead + Unpin> AsyncRead for DeferredClose<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let initial_length = buffer.filled().len();
        let result = ready!(Pin::new(&mut self.stream).poll_read(context, buffer));
        if buffer.filled().len() > initial_length || self.state.is_delivered.load(Ordering::Relaxed)
        {
            return Poll::Ready(result);
        }
        self.state.is_pending.store(true, Ordering::Relaxed);
        Poll::Pending
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for DeferredClose<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes).map(|sent| sent.or(Ok(bytes.len())))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context).map(|_| Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
