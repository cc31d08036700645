//! The fixed answers of `[[egress.stub]]`.

use shadowtee_capture::{Headers, Request, Response};
use shadowtee_codec::route::match_template;
use shadowtee_config::{OTLP_HTTP_PATHS, Origin, Stub, StubPreset};

const OTLP_GRPC_PREFIX: &str = "/opentelemetry.proto.collector.";

pub(super) struct CompiledStub {
    method: Option<String>,
    origin: Origin,
    template: String,
    preset: Option<StubPreset>,
    response: Response,
    /// The stub's URL, if it receives telemetry.
    pub telemetry_url: Option<String>,
}

impl CompiledStub {
    pub(super) fn compile(stub: &Stub) -> Option<Self> {
        let (origin, template) = Origin::split_url(&stub.url)?;
        let response = Response {
            status: stub.status,
            headers: stub.headers.iter().collect(),
            body: stub.body.clone().into(),
            trailers: Headers::default(),
        };
        Some(Self {
            method: stub.method.clone(),
            origin,
            template: if template.is_empty() { "/" } else { template }.into(),
            preset: stub.preset,
            response,
            telemetry_url: stub.is_telemetry().then(|| stub.url.clone()),
        })
    }

    pub(super) fn matches(&self, origin: Option<&Origin>, request: &Request) -> bool {
        let has_path = |path: &str| match self.preset {
            None => match_template(&self.template, path).is_some(),
            Some(StubPreset::Otlp) => {
                let suffix = path.strip_prefix(self.template.trim_end_matches('/'));
                path.starts_with(OTLP_GRPC_PREFIX)
                    || suffix.is_some_and(|suffix| OTLP_HTTP_PATHS.contains(&suffix))
            }
        };
        origin == Some(&self.origin)
            && self.method.as_ref().is_none_or(|it| it.eq_ignore_ascii_case(&request.method))
            && has_path(request.path())
    }

    pub(super) fn build_response(&self, request: &Request) -> Response {
        match self.preset {
            None => self.response.clone(),
            Some(StubPreset::Otlp) => build_otlp_response(request),
        }
    }
}

/// An export has succeeded if its response is an empty message in the encoding of the request.
fn build_otlp_response(request: &Request) -> Response {
    let request_type = request.headers.get("content-type").unwrap_or_default();
    let is_grpc = request_type.starts_with(b"application/grpc");
    let (content_type, body) = match request_type.starts_with(b"application/json") {
        true => ("application/json", &b"{}"[..]),
        false if is_grpc => ("application/grpc", &[0; 5][..]),
        false => ("application/x-protobuf", &[][..]),
    };
    Response {
        status: 200,
        headers: Headers::from_iter([("content-type", content_type)]),
        body: body.into(),
        trailers: Headers::from_iter(is_grpc.then_some(("grpc-status", "0"))),
    }
}

/// A [`Stub`] omits its unset keys, which only a self-describing format allows.
pub(super) mod as_json {
    use serde::{Deserialize, Deserializer, Serializer, de, ser};
    use shadowtee_config::Stub;

    pub fn serialize<S: Serializer>(stubs: &[Stub], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&serde_json::to_string(stubs).map_err(ser::Error::custom)?)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Stub>, D::Error> {
        serde_json::from_str(&String::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}
