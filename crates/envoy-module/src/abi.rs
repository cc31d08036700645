//! The callbacks of Envoy's `source/extensions/dynamic_modules/abi/abi.h` that the filter uses,
//! behind safe types.

use std::ffi::c_void;
use std::{ptr, slice};

use smallvec::SmallVec;

const METRICS_SUCCESS: u32 = 0;

/// `attribute_id`
#[repr(u32)]
enum Attribute {
    UpstreamLocalAddress = 51,
    UpstreamRequestAttemptCount = 53,
}

/// `envoy_buffer` and `module_buffer`.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct Buffer {
    start: *const u8,
    length: usize,
}

/// `envoy_http_header`
#[repr(C)]
#[derive(Clone, Copy)]
struct Header {
    name: Buffer,
    value: Buffer,
}

/// `http_header_type`
#[repr(u32)]
#[derive(Clone, Copy)]
pub enum HeaderType {
    Request = 0,
    Response = 2,
    ResponseTrailer = 3,
}

/// `http_body_type`: the frame that the current hook received.
#[repr(u32)]
#[derive(Clone, Copy)]
pub enum BodyType {
    Request = 0,
    Response = 2,
}

/// Envoy's object for a filter configuration. Only Envoy creates one, as a hook's argument.
#[repr(transparent)]
pub struct EnvoyConfig(*mut c_void);

/// Envoy's object for a stream. Only Envoy creates one, as a hook's argument.
#[repr(transparent)]
pub struct EnvoyStream(*mut c_void);

pub type Fields<'a> = SmallVec<[(&'a [u8], &'a [u8]); 32]>;

unsafe extern "C" {
    fn envoy_dynamic_module_callback_http_filter_config_define_counter(
        config: *mut c_void,
        name: Buffer,
        label_names: *const Buffer,
        label_count: usize,
        id: *mut usize,
    ) -> u32;
    fn envoy_dynamic_module_callback_http_filter_increment_counter(
        stream: *mut c_void,
        id: usize,
        label_values: *const Buffer,
        label_count: usize,
        value: u64,
    ) -> u32;
    fn envoy_dynamic_module_callback_http_get_cluster_name(
        stream: *mut c_void,
        output: *mut Buffer,
    ) -> bool;
    fn envoy_dynamic_module_callback_http_filter_get_attribute_int(
        stream: *mut c_void,
        attribute: Attribute,
        output: *mut u64,
    ) -> bool;
    fn envoy_dynamic_module_callback_http_filter_get_attribute_string(
        stream: *mut c_void,
        attribute: Attribute,
        output: *mut Buffer,
    ) -> bool;
    fn envoy_dynamic_module_callback_http_get_headers_size(
        stream: *mut c_void,
        kind: HeaderType,
    ) -> usize;
    fn envoy_dynamic_module_callback_http_get_headers(
        stream: *mut c_void,
        kind: HeaderType,
        output: *mut Header,
    ) -> bool;
    fn envoy_dynamic_module_callback_http_set_header(
        stream: *mut c_void,
        kind: HeaderType,
        name: Buffer,
        value: Buffer,
    ) -> bool;
    fn envoy_dynamic_module_callback_http_get_body_chunks_size(
        stream: *mut c_void,
        kind: BodyType,
    ) -> usize;
    fn envoy_dynamic_module_callback_http_get_body_chunks(
        stream: *mut c_void,
        kind: BodyType,
        output: *mut Buffer,
    ) -> bool;
}

impl Buffer {
    const NULL: Self = Self { start: ptr::null(), length: 0 };

    fn new(bytes: &[u8]) -> Self {
        Self { start: bytes.as_ptr(), length: bytes.len() }
    }

    /// # Safety
    ///
    /// Envoy must have provided the buffer, and must keep it valid for `'a`.
    pub unsafe fn to_slice<'a>(self) -> &'a [u8] {
        if self.start.is_null() {
            &[]
        } else {
            // SAFETY: guaranteed by the caller. Only an empty buffer has a null pointer.
            unsafe { slice::from_raw_parts(self.start, self.length) }
        }
    }
}

impl EnvoyConfig {
    pub fn define_counter(&self, name: &str) -> Option<usize> {
        let mut id = 0;
        // SAFETY: the hook that received `self` is running, and Envoy copies the name.
        let result = unsafe {
            envoy_dynamic_module_callback_http_filter_config_define_counter(
                self.0,
                Buffer::new(name.as_bytes()),
                ptr::null(),
                0,
                &mut id,
            )
        };
        (result == METRICS_SUCCESS).then_some(id)
    }
}

impl EnvoyStream {
    pub fn increment_counter(&self, id: usize) {
        // SAFETY: the hook that received `self` is running, and Envoy checks the ID.
        unsafe {
            envoy_dynamic_module_callback_http_filter_increment_counter(
                self.0,
                id,
                ptr::null(),
                0,
                1,
            )
        };
    }

    /// Whether the request's route, as far as it is known, leads to a cluster.
    pub fn has_cluster(&self) -> bool {
        let mut name = Buffer::NULL;
        // SAFETY: the hook that received `self` is running, and Envoy writes one buffer.
        unsafe { envoy_dynamic_module_callback_http_get_cluster_name(self.0, &mut name) }
    }

    /// Returns how many times the router has tried to send the request.
    pub fn get_attempt_count(&self) -> u64 {
        let (attribute, mut count) = (Attribute::UpstreamRequestAttemptCount, 0);
        // SAFETY: the hook that received `self` is running, and Envoy writes one integer.
        unsafe {
            envoy_dynamic_module_callback_http_filter_get_attribute_int(
                self.0, attribute, &mut count,
            )
        };
        count
    }

    /// Whether the router's last attempt got a connection, and so may have sent the request.
    pub fn has_upstream_connection(&self) -> bool {
        let (attribute, mut address) = (Attribute::UpstreamLocalAddress, Buffer::NULL);
        // SAFETY: the hook that received `self` is running, and Envoy writes one buffer.
        unsafe {
            envoy_dynamic_module_callback_http_filter_get_attribute_string(
                self.0,
                attribute,
                &mut address,
            )
        }
    }

    /// Returns the fields, pseudo-headers included.
    pub fn get_headers(&self, kind: HeaderType) -> Fields<'_> {
        // SAFETY: the output has the length that Envoy asks for. The buffers stay valid until the
        // hook returns or a header is set, both of which need the borrow of `self` to have ended.
        unsafe {
            let count = envoy_dynamic_module_callback_http_get_headers_size(self.0, kind);
            let empty = Header { name: Buffer::NULL, value: Buffer::NULL };
            let mut headers = SmallVec::<[Header; 32]>::from_elem(empty, count);
            envoy_dynamic_module_callback_http_get_headers(self.0, kind, headers.as_mut_ptr());
            headers.iter().map(|header| (header.name.to_slice(), header.value.to_slice())).collect()
        }
    }

    /// Replaces every request header called `name`. An empty `value` removes them.
    pub fn set_request_header(&mut self, name: &str, value: &[u8]) {
        let value = if value.is_empty() { Buffer::NULL } else { Buffer::new(value) };
        // SAFETY: the hook that received `self` is running, and Envoy copies both buffers.
        unsafe {
            envoy_dynamic_module_callback_http_set_header(
                self.0,
                HeaderType::Request,
                Buffer::new(name.as_bytes()),
                value,
            );
        }
    }

    pub fn visit_body(&self, kind: BodyType, mut visit: impl FnMut(&[u8])) {
        // SAFETY: the output has the length that Envoy asks for, and the buffers stay valid until
        // the hook returns.
        unsafe {
            let count = envoy_dynamic_module_callback_http_get_body_chunks_size(self.0, kind);
            let mut chunks = SmallVec::<[Buffer; 16]>::from_elem(Buffer::NULL, count);
            envoy_dynamic_module_callback_http_get_body_chunks(self.0, kind, chunks.as_mut_ptr());
            chunks.iter().for_each(|chunk| visit(chunk.to_slice()));
        }
    }
}
