//! JSON Web Tokens. A masked JWT keeps `alg`, `typ`, `kid`, `exp`, `iat`, `nbf` and `auth_time`.
//! Its signature is erased except for a short keyed digest, so not even the key holder recovers a
//! credential, and a token with an altered signature still differs from the original.

use std::ops::Range;
use std::sync::LazyLock;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use shadowtee_capture::DropReason;

use crate::Policy;
use crate::error::Result;
use crate::policy::Cursor;
use crate::token::{SpanKind, split_spans};
use crate::walker::Walker;

pub(crate) const SIGNATURE_FILLER: char = 'A';
/// The number of fillers before the digest. At least one more follows it.
const DIGEST_OFFSET: usize = 16;
const DIGEST_BYTES: usize = 6;
const DIGEST_END: usize = DIGEST_OFFSET + DIGEST_BYTES * 4 / 3;

/// The rules that apply under every policy, because replay cannot re-sign a JWT without them.
static BUILT_IN_RULES: LazyLock<Policy> = LazyLock::new(|| {
    let text = r#"
        presets = []
        shared.keep = [
            "header.alg", "header.typ", "header.cty", "header.kid", "header.x5t",
            "claim.exp", "claim.iat", "claim.nbf", "claim.auth_time",
        ]"#;
    Policy::parse(text).expect("the built-in rules are valid")
});

/// Returns the byte ranges of the JWTs in `text`.
pub fn find_jwts(text: &str) -> impl Iterator<Item = Range<usize>> {
    split_spans(text).filter(|(_, kind)| *kind == SpanKind::Jwt).map(|(range, _)| range)
}

/// Whether `signature` is that of a masked JWT, or empty.
pub fn is_erased_signature(signature: &str) -> bool {
    signature.chars().take(DIGEST_OFFSET).all(|symbol| symbol == SIGNATURE_FILLER)
}

/// Returns the length of the JWT that starts `text`. Otherwise the error is the length of a prefix
/// in which no JWT starts, so that the caller's search takes linear time.
pub(crate) fn match_jwt(text: &str) -> std::result::Result<usize, usize> {
    let count_symbols = |bytes: &[u8]| {
        bytes.iter().take_while(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(byte)).count()
    };
    let bytes = text.as_bytes();
    if !matches!(bytes, [b'e', b'y', b'J' | b'A', ..] | [b'e', b'w', b'o' | b'0', ..]) {
        return Err(0);
    }
    let header_length = count_symbols(bytes);
    let claims = bytes[header_length..].strip_prefix(b".").filter(|_| header_length >= 8);
    let signature = claims.and_then(|claims| claims[count_symbols(claims)..].strip_prefix(b"."));
    signature
        .map(|signature| bytes.len() - signature.len() + count_symbols(signature))
        .ok_or(header_length)
}

impl<'a> Walker<'a> {
    /// Masks `jwt` per claim. Returns false if it is not a signed JSON object.
    pub(crate) fn mask_jwt(&mut self, jwt: &str, output: &mut String) -> Result<bool> {
        let [header, claims, signature] = jwt.split('.').collect::<Vec<_>>()[..] else {
            return Ok(false);
        };
        let (built_in, rules) = (&BUILT_IN_RULES.0.shared.automaton, &self.policy.0);
        let (start, outer_path) = (output.len(), std::mem::take(&mut self.path));
        let outer_log = self.log.take();
        let cursor = self.enter_root(Cursor::new(built_in, &rules.empty), "header");
        let mut result = self.write_jwt_part(cursor, header, output);
        self.log = outer_log;
        if result.is_ok() {
            let cursor = self.enter_root(Cursor::new(built_in, &rules.shared.automaton), "claim");
            result = self.write_jwt_part(cursor, claims, output);
        }
        self.path = outer_path;
        match result {
            Ok(()) => self.write_erased_signature(signature, output),
            Err(error) if error.reason == DropReason::Undecodable => output.truncate(start),
            Err(error) => return Err(error),
        }
        Ok(output.len() > start)
    }

    fn write_erased_signature(&self, signature: &str, output: &mut String) {
        let end = output.len() + signature.len();
        if signature.len() > DIGEST_END {
            output.extend([SIGNATURE_FILLER; DIGEST_OFFSET]);
            let digest = self.tokenizer.compute_hash(&[b"jwt ", signature.as_bytes()].concat());
            URL_SAFE_NO_PAD.encode_string(&digest[..DIGEST_BYTES], output);
        }
        output.extend(std::iter::repeat_n(SIGNATURE_FILLER, end - output.len()));
    }

    fn write_jwt_part(
        &mut self,
        cursor: Cursor<'a>,
        encoded: &str,
        output: &mut String,
    ) -> Result<()> {
        let json =
            URL_SAFE_NO_PAD.decode(encoded).ok().and_then(|bytes| String::from_utf8(bytes).ok());
        let json = json.ok_or_else(|| crate::MaskError::undecodable("a JWT is not base64url"))?;
        let mut masked = String::with_capacity(json.len());
        self.descend(|walker| walker.write_json(cursor, &json, &mut masked))?;
        self.count_nested_bytes(masked.len().saturating_sub(json.len()))?;
        URL_SAFE_NO_PAD.encode_string(masked, output);
        output.push('.');
        Ok(())
    }
}
