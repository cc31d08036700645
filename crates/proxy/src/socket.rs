//! A byte stream, with or without TLS, that a reader and a writer on one thread share.

use std::cell::RefCell;
use std::io::{self, Cursor, IoSlice};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, Chain, Join, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsStream;

pub(crate) trait Transport: AsyncRead + AsyncWrite + Unpin {
    /// Makes the close of the connection a TCP reset.
    fn reset_on_close(&self);

    /// Whether the kernel holds data, a FIN or an error, which the event loop may not have seen yet.
    fn has_pending_input(&self) -> bool {
        false
    }
}

impl Transport for TcpStream {
    fn reset_on_close(&self) {
        let _ = socket2::SockRef::from(self).set_linger(Some(Duration::ZERO));
    }

    fn has_pending_input(&self) -> bool {
        let result = socket2::SockRef::from(self).peek(&mut [MaybeUninit::uninit()]);
        !result.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
    }
}

impl<T: Transport> Transport for TlsStream<T> {
    fn reset_on_close(&self) {
        self.get_ref().0.reset_on_close();
    }

    fn has_pending_input(&self) -> bool {
        self.get_ref().0.has_pending_input()
    }
}

impl Transport for Join<Chain<Cursor<Vec<u8>>, Socket>, Socket> {
    fn reset_on_close(&self) {
        self.writer().reset_on_close();
    }
}

/// Clones refer to one connection, which closes when the last is dropped.
#[derive(Clone)]
pub(crate) struct Socket(Rc<RefCell<dyn Transport>>);

impl Socket {
    pub fn new(transport: impl Transport + 'static) -> Self {
        Self(Rc::new(RefCell::new(transport)))
    }

    /// Ends the output, and discards the input until the peer closes or is silent for `idle_timeout`,
    /// for up to `max_duration`. Input on a closed socket causes a reset, which destroys the
    /// undelivered output.
    pub async fn close_lingering(&mut self, idle_timeout: Duration, max_duration: Duration) {
        let _ = timeout(idle_timeout, self.shutdown()).await;
        let mut buffer = vec![0; 16 << 10];
        let discard_input = async {
            while let Ok(Ok(1..)) = timeout(idle_timeout, self.read(&mut buffer)).await {}
        };
        let _ = timeout(max_duration, discard_input).await;
    }

    /// Returns a socket whose input starts with `prefix`, which has already been read from this one.
    pub fn prepend(self, prefix: Vec<u8>) -> Self {
        Self::new(tokio::io::join(Cursor::new(prefix).chain(self.clone()), self))
    }
}

impl Transport for Socket {
    fn reset_on_close(&self) {
        self.0.borrow().reset_on_close();
    }

    fn has_pending_input(&self) -> bool {
        self.0.borrow().has_pending_input()
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.borrow_mut()).poll_read(context, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.borrow_mut()).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.borrow_mut()).poll_write_vectored(context, parts)
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.borrow_mut()).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.borrow_mut()).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_close_is_pending_before_the_event_loop_has_run() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let client = Socket::new(TcpStream::connect(listener.local_addr().unwrap()).await.unwrap());
        let server = listener.accept().unwrap().0;
        assert!(!client.has_pending_input());
        drop(server);
        shadowtee_testing::wait_until("the FIN", || client.has_pending_input().then_some(()));
    }
}
