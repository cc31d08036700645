//! The built-in proxy: a gateway in front of a service, or a recorder between it and a provider.
//!
//! Each thread runs its own event loop and upstream pool, and shares nothing but the tee. Both HTTP
//! versions implement the traits in `message`, so `exchange` relays any pair of them.

mod error;
mod exchange;
mod http1;
mod http2;
mod listener;
mod message;
mod retry;
mod route;
mod server;
mod socket;
mod tls;
mod tunnel;
mod upstream;
mod watchdog;
mod worker;

pub use error::StartError;
pub use http1::{ClientConnection, IdleConnection, IdlePool};
pub use route::BaseUrl;
pub use server::{Mode, Proxy, ProxyOptions};
