//! A byte stream, with or without TLS, that a reader and a writer on one thread share.

use std::cell::{Cell, RefCell};
use std::io::{self, Cursor, IoSlice};
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, Chain, Join, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

pub(crate) trait Transport: AsyncRead + AsyncWrite + Unpin {
    /// Makes the close of the connection a TCP reset.
    fn reset_on_close(&self);

    /// The number of written bytes that the peer's TCP has not acknowledged, if it is known.
    fn count_unacknowledged_bytes(&self) -> Option<usize> {
        None
    }
}

impl Transport for TcpStream {
    fn reset_on_close(&self) {
        let _ = socket2::SockRef::from(self).set_linger(Some(Duration::ZERO));
    }

    #[allow(unsafe_code)]
    fn count_unacknowledged_bytes(&self) -> Option<usize> {
        let mut byte_count: libc::c_int = 0;
        // SAFETY: on a socket, this request is SIOCOUTQ, which stores one `int`.
        let result = unsafe { libc::ioctl(self.as_raw_fd(), libc::TIOCOUTQ, &raw mut byte_count) };
        usize::try_from(byte_count).ok().filter(|_| result == 0)
    }
}

impl<T: Transport> Transport for TlsStream<T> {
    fn reset_on_close(&self) {
        self.get_ref().0.reset_on_close();
    }

    fn count_unacknowledged_bytes(&self) -> Option<usize> {
        self.get_ref().0.count_unacknowledged_bytes()
    }
}

impl Transport for Join<Chain<Cursor<Vec<u8>>, Socket>, Socket> {
    fn reset_on_close(&self) {
        self.writer().reset_on_close();
    }
}

/// Clones refer to one connection, which closes when the last is dropped.
#[derive(Clone)]
pub(crate) struct Socket(Rc<Shared<dyn Transport>>);

struct Shared<T: ?Sized> {
    /// The bytes written since [`Socket::start_request`].
    request_byte_count: Cell<usize>,
    /// Whether a write has consumed an error, after which a read reports the end of the stream.
    is_reset: Cell<bool>,
    transport: RefCell<T>,
}

impl Socket {
    pub fn new(transport: impl Transport + 'static) -> Self {
        Self(Rc::new(Shared {
            request_byte_count: Cell::new(0),
            is_reset: Cell::new(false),
            transport: RefCell::new(transport),
        }))
    }

    pub fn start_request(&self) {
        self.0.request_byte_count.set(0);
    }

    /// After a read has reported the end of the stream: whether the peer's FIN preceded every byte
    /// written since [`Socket::start_request`]. A FIN acknowledges all that its sender has received.
    /// A reset does not, so it proves nothing.
    pub fn is_request_unacknowledged(&self) -> bool {
        let byte_count = self.0.transport.borrow().count_unacknowledged_bytes();
        !self.0.is_reset.get()
            && byte_count.is_some_and(|count| count >= self.0.request_byte_count.get())
    }

    fn record_write(&self, result: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        match &result {
            Poll::Ready(Ok(count)) => self.0.request_byte_count.update(|total| total + count),
            Poll::Ready(Err(error)) => self.record_error(error),
            Poll::Pending => {}
        }
        result
    }

    fn record_error(&self, error: &io::Error) {
        // Linux reports a reset that follows a FIN as EPIPE.
        if error.kind() != io::ErrorKind::BrokenPipe {
            self.0.is_reset.set(true);
        }
    }

    /// Returns a socket whose input starts with `prefix`, which has already been read from this one.
    pub fn prepend(self, prefix: Vec<u8>) -> Self {
        Self::new(tokio::io::join(Cursor::new(prefix).chain(self.clone()), self))
    }
}

impl Transport for Socket {
    fn reset_on_close(&self) {
        self.0.transport.borrow().reset_on_close();
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.transport.borrow_mut()).poll_read(context, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.record_write(Pin::new(&mut *self.0.transport.borrow_mut()).poll_write(context, bytes))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.record_write(
            Pin::new(&mut *self.0.transport.borrow_mut()).poll_write_vectored(context, parts),
        )
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.transport.borrow_mut()).poll_flush(context).map_err(|error| {
            self.record_error(&error);
            error
        })
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.transport.borrow_mut()).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use tokio::io::AsyncWriteExt;

    use super::*;

    async fn connect() -> (Socket, std::net::TcpStream) {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        (Socket::new(client), listener.accept().unwrap().0)
    }

    async fn is_undelivered(mut client: Socket) -> bool {
        matches!(client.read(&mut [0]).await, Ok(0)) && client.is_request_unacknowledged()
    }

    #[tokio::test]
    async fn only_a_request_that_follows_the_peers_close_is_unacknowledged() {
        let (mut client, server) = connect().await;
        drop(server);
        assert_eq!(client.read(&mut [0]).await.unwrap(), 0);
        client.write_all(b"request").await.unwrap();
        assert!(is_undelivered(client).await);

        for is_reset in [false, true] {
            let (mut client, mut server) = connect().await;
            // Delays the acknowledgement, which a reset then never sends.
            socket2::SockRef::from(&server).set_tcp_quickack(false).unwrap();
            client.write_all(b"request").await.unwrap();
            server.read_exact(&mut [0; 7]).unwrap();
            socket2::SockRef::from(&server).set_linger(is_reset.then_some(Duration::ZERO)).unwrap();
            drop(server);
            while client.write_all(b"body").await.is_ok() {}
            assert!(!is_undelivered(client).await, "is_reset is {is_reset}");
        }
    }
}
