//! The event hooks of Envoy's `abi.h`. Envoy calls those of one stream on one thread, in turn.

use std::ffi::{CStr, c_char};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use crate::abi::{Buffer, EnvoyConfig, EnvoyStream};
use crate::config::{FilterConfig, record_exit};
use crate::filter::Filter;

/// The ABI version of Envoy 1.40.
const ABI_VERSION: &CStr = c"v0.2.0";
/// `Continue`, in each of the status enums.
const CONTINUE: u32 = 0;

/// Envoy's reference to a configuration. Each stream's filter holds another.
struct ConfigHandle(Arc<FilterConfig>);

#[unsafe(no_mangle)]
extern "C" fn envoy_dynamic_module_on_program_init() -> *const c_char {
    shadowtee_logging::enable_background_writes();
    shadowtee_logging::initialize_log(shadowtee_logging::LogFormat::Text);
    // SAFETY: the C library runs the function before it unloads the module.
    unsafe { libc::atexit(record_exit) };
    ABI_VERSION.as_ptr()
}

/// A null result makes Envoy reject the configuration.
#[unsafe(no_mangle)]
extern "C" fn envoy_dynamic_module_on_http_filter_config_new(
    envoy: EnvoyConfig,
    filter_name: Buffer,
    json: Buffer,
) -> Option<Box<ConfigHandle>> {
    // SAFETY: Envoy keeps both buffers valid until the hook returns.
    let (filter_name, json) = unsafe { (filter_name.to_slice(), json.to_slice()) };
    let create = || FilterConfig::new(&envoy, &String::from_utf8_lossy(filter_name), json);
    let config = catch_unwind(AssertUnwindSafe(create)).ok()?;
    let config = config.inspect_err(|error| {
        tracing::error!("invalid shadowtee filter: {error}");
        // Envoy exits if this is its bootstrap configuration.
        shadowtee_logging::flush_streams();
    });
    Some(Box::new(ConfigHandle(Arc::new(config.ok()?))))
}

#[unsafe(no_mangle)]
extern "C" fn envoy_dynamic_module_on_http_filter_config_destroy(_: Option<Box<ConfigHandle>>) {}

#[unsafe(no_mangle)]
extern "C" fn envoy_dynamic_module_on_http_filter_new(
    config: &ConfigHandle,
    _: EnvoyStream,
) -> Box<Filter> {
    Box::new(Filter::new(Arc::clone(&config.0)))
}

#[unsafe(no_mangle)]
extern "C" fn envoy_dynamic_module_on_http_filter_destroy(filter: Option<Box<Filter>>) {
    let _ = catch_unwind(AssertUnwindSafe(|| drop(filter)));
}

/// Runs `handle`. A panic in it costs the copy.
fn run_guarded(filter: Option<&mut Filter>, handle: impl FnOnce(&mut Filter)) -> u32 {
    if let Some(filter) = filter
        && catch_unwind(AssertUnwindSafe(|| handle(filter))).is_err()
    {
        filter.copy.discard_after_panic();
    }
    CONTINUE
}

#[unsafe(no_mangle)]
extern "C" fn envoy_dynamic_module_on_http_filter_request_headers(
    mut stream: EnvoyStream,
    filter: Option<&mut Filter>,
    has_ended: bool,
) -> u32 {
    run_guarded(filter, |filter| filter.handle_request_headers(&mut stream, has_ended))
}

#[unsafe(no_mangle)]
extern "C" fn envoy_dynamic_module_on_http_filter_request_body(
    stream: EnvoyStream,
    filter: Option<&mut Filter>,
    has_ended: bool,
) -> u32 {
    run_guarded(filter, |filter| filter.handle_request_body(&stream, has_ended))
}

#[unsafe(no_mangle)]
extern "C" fn envoy_dynamic_module_on_http_filter_request_trailers(
    _: EnvoyStream,
    filter: Option<&mut Filter>,
) -> u32 {
    run_guarded(filter, |filter| filter.copy.end_request())
}

#[unsafe(no_mangle)]
extern "C" fn envoy_dynamic_module_on_http_filter_response_headers(
    stream: EnvoyStream,
    filter: Option<&mut Filter>,
    has_ended: bool,
) -> u32 {
    run_guarded(filter, |filter| filter.handle_response_headers(&stream, has_ended))
}

#[unsafe(no_mangle)]
extern "C" fn envoy_dynamic_module_on_http_filter_response_body(
    stream: EnvoyStream,
    filter: Option<&mut Filter>,
    has_ended: bool,
) -> u32 {
    run_guarded(filter, |filter| filter.handle_response_body(&stream, has_ended))
}

#[unsafe(no_mangle)]
extern "C" fn envoy_dynamic_module_on_http_filter_response_trailers(
    stream: EnvoyStream,
    filter: Option<&mut Filter>,
) -> u32 {
    run_guarded(filter, |filter| filter.handle_response_trailers(&stream))
}

#[unsafe(no_mangle)]
extern "C" fn envoy_dynamic_module_on_http_filter_local_reply(
    stream: EnvoyStream,
    filter: Option<&mut Filter>,
    _status: u32,
    details: Buffer,
    is_reset: bool,
) -> u32 {
    // SAFETY: Envoy keeps the buffer valid until the hook returns.
    let details = String::from_utf8_lossy(unsafe { details.to_slice() });
    run_guarded(filter, |filter| filter.handle_local_reply(&stream, &details, is_reset))
}

#[unsafe(no_mangle)]
extern "C" fn envoy_dynamic_module_on_http_filter_stream_complete(
    stream: EnvoyStream,
    filter: Option<&mut Filter>,
) {
    run_guarded(filter, |filter| filter.handle_completion(&stream));
}

/// Defines hooks that Envoy requires, for features that the filter does not use. In the C calling
/// convention, a function may ignore its arguments.
macro_rules! define_unused_hooks {
    ($($name:ident,)*) => {
        $(#[unsafe(no_mangle)] extern "C" fn $name() {})*
    };
}

define_unused_hooks! {
    envoy_dynamic_module_on_http_filter_config_scheduled,
    envoy_dynamic_module_on_http_filter_downstream_above_write_buffer_high_watermark,
    envoy_dynamic_module_on_http_filter_downstream_below_write_buffer_low_watermark,
    envoy_dynamic_module_on_http_filter_http_callout_done,
    envoy_dynamic_module_on_http_filter_http_stream_complete,
    envoy_dynamic_module_on_http_filter_http_stream_data,
    envoy_dynamic_module_on_http_filter_http_stream_headers,
    envoy_dynamic_module_on_http_filter_http_stream_reset,
    envoy_dynamic_module_on_http_filter_http_stream_trailers,
    envoy_dynamic_module_on_http_filter_scheduled,
}
