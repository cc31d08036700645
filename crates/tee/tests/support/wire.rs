//! A client or upstream that a test drives byte by byte.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};

use shadowtee_testing::{TIMEOUT, wait_until};

pub struct Wire<S = TcpStream>(pub S);

pub struct Upstream {
    pub listener: TcpListener,
    pub address: SocketAddr,
}

impl Upstream {
    pub fn bind() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        Self { address: listener.local_addr().unwrap(), listener }
    }

    pub fn accept(&self) -> Wire {
        Wire::new(wait_until("a connection", || self.listener.accept().ok()).0)
    }

    pub fn url(&self) -> String {
        format!("http://{}", self.address)
    }
}

impl Wire {
    fn new(stream: TcpStream) -> Self {
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        stream.set_nodelay(true).unwrap();
        Self(stream)
    }

    pub fn connect(address: SocketAddr) -> Self {
        Self::new(TcpStream::connect(address).unwrap())
    }
}

impl<S: Read + Write> Wire<S> {
    pub fn send(&mut self, text: &str) -> &mut Self {
        self.0.write_all(text.as_bytes()).unwrap();
        self
    }

    #[track_caller]
    pub fn read_until(&mut self, suffix: &str) -> String {
        let mut input = Vec::new();
        while !input.ends_with(suffix.as_bytes()) {
            let mut byte = [0];
            let result = self.0.read_exact(&mut byte);
            assert!(
                result.is_ok(),
                "{result:?} before {suffix:?}: {:?}",
                String::from_utf8_lossy(&input)
            );
            input.extend(byte);
        }
        String::from_utf8(input).unwrap()
    }

    #[track_caller]
    pub fn read_head(&mut self) -> String {
        self.read_until("\r\n\r\n")
    }

    /// Asserts that exactly `expected` arrives next.
    #[track_caller]
    pub fn expect(&mut self, expected: &str) -> &mut Self {
        let mut input = Vec::new();
        let result = Read::take(&mut self.0, expected.len() as u64).read_to_end(&mut input);
        assert_eq!(String::from_utf8_lossy(&input), expected, "{result:?}");
        self
    }

    /// Returns what arrives until the peer closes or resets the connection.
    #[track_caller]
    pub fn read_to_close(&mut self) -> String {
        let mut input = Vec::new();
        if let Err(error) = self.0.read_to_end(&mut input) {
            assert_eq!(error.kind(), ErrorKind::ConnectionReset);
        }
        String::from_utf8(input).unwrap()
    }
}

/// A response that lacks the end of its body.
pub const PARTIAL_RESPONSE: &str =
    "HTTP/1.1 202 Accepted\r\nx-id: 7\r\ncontent-length: 9\r\n\r\nstart";
