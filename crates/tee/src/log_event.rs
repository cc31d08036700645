//! Logging through the host's subscriber.

/// Logs an event with the `tracing` macro `$level`, and survives a panic of the subscriber. By
/// default, `tracing-subscriber` panics when standard error cannot be written.
macro_rules! log_event {
    ($level:ident, $($argument:tt)*) => {
        drop(std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            tracing::$level!($($argument)*)
        })))
    };
}

pub(crate) use log_event;
