//! The providers' presets.

use shadowtee_capture::{Headers, Outcome, Response};
use shadowtee_masking::{Direction, Key, Masker, Policy};

use crate::{build_exchange, create_masker, expand_template};

const PRESETS: &str = "presets = ['http', 'stripe', 'twilio']\n";

/// Asserts that masking tokenizes exactly the parts of a call's answer that are written `«value»`.
#[track_caller]
fn assert_answer(masker: &mut Masker, url: &str, template: &str) {
    let (host, target) = url.split_at(url.find('/').unwrap());
    let (body, expected) = expand_template(template);
    let mut exchange = build_exchange(&format!("GET {target}"), &[], b"");
    exchange.request.authority = host.into();
    let headers = Headers::from_iter([("content-type", "application/json")]);
    exchange.outcome =
        Outcome::Response(Response { headers, body: body.into(), ..Response::default() });
    let masked = masker.mask_exchange(Direction::Outbound, &exchange).unwrap();
    assert_eq!(
        str::from_utf8(&masked.outcome.response().unwrap().body).unwrap(),
        expected,
        "{url}"
    );
}

#[test]
fn a_preset_applies_only_to_the_providers_host_and_those_that_the_policy_names() {
    for (rules, host, is_kept) in [
        ("", "api.stripe.com:443", true),
        ("", "crm.test", false),
        ("[outbound.'GET crm.test/v1/customers/{id}']", "crm.test", false),
        ("[outbound.'GET /v1/customers/{id}']", "crm.test", false),
        ("[outbound.'GET /v1/customers/{id}']", "api.stripe.com", true),
        ("[outbound.'GET 127.0.0.1:81/v1/customers/{id}']", "127.0.0.1:81", true),
        ("preset_hosts.stripe = ['pay.test']", "pay.test", true),
        (
            "preset_hosts.stripe = ['pay.test']\n[outbound.'GET 127.0.0.1:81/v1/customers/{id}']",
            "127.0.0.1:81",
            false,
        ),
    ] {
        let template =
            if is_kept { r#"{"customer":"cus_1"}"# } else { r#"{"customer":"«Ann Lee»"}"# };
        let mut masker = create_masker(&format!("{PRESETS}{rules}"));
        assert_answer(&mut masker, &format!("{host}/v1/customers/101"), template);
    }
}

#[test]
fn the_presets_keep_what_clients_act_on_and_mask_the_filters_in_a_pages_uri() {
    let mut masker = create_masker(PRESETS);
    for (url, template) in [
        (
            "api.stripe.com/v1/checkout/sessions/cs_1",
            r#"{"payment_status":"paid","amount_subtotal":1250,"subscription":"sub_1","payment_intent":{"id":"pi_1"},"customer_details":{"name":"«Ann»","tax_ids":[{"value":"«GB123»"}]}}"#,
        ),
        (
            "api.stripe.com/v1/charges",
            r#"{"url":"/v1/charges","data":[{"refunds":{"url":"/v1/charges/ch_1/refunds","data":[{"id":"re_1"}]},"card":{"checks":{"cvc_check":"pass"}},"metadata":{"id":"«Ann»"}}]}"#,
        ),
        (
            "api.twilio.com/2010-04-01/Accounts/AC1/Calls.json",
            r#"{"calls":[{"sid":"CA1","status":"busy","start_time":"Thu, 07 Jan 2027 08:05:09 +0000","caller_name":"«Ann»"}],"uri":"/2010-04-01/Accounts/AC1/Calls.json?To=«client»%3A«ann_lee»&Page=0","next_page_uri":"/2010-04-01/Accounts/AC1/Calls.json?To=«4155552671»&PageToken=PACA1"}"#,
        ),
    ] {
        assert_answer(&mut masker, url, template);
    }
}

#[test]
fn a_policy_that_the_first_release_stored_keeps_its_presets_and_its_fingerprint() {
    let create = |policy: Policy| Masker::new(&Key::from_bytes([7; 32]), &policy);
    let text = format!("{PRESETS}[outbound.'POST pay.test/v1/charges']\nkeep = ['request.tier']\n");
    let mut stored = create(Policy::parse_stored(&text).unwrap());
    assert_eq!(stored.fingerprint().to_string(), "15d1ddb0d0b1a51215613432e6d6c87c");
    assert_answer(
        &mut stored,
        "pay.test/v1/charges",
        r#"{"amount":1250,"amount_subtotal":«1250»}"#,
    );

    let current = create_masker(&text);
    assert_ne!(current.fingerprint(), stored.fingerprint());
    let restored = create(Policy::parse_stored(current.policy().text()).unwrap());
    assert_eq!(restored.fingerprint(), current.fingerprint());
}

#[test]
fn a_policy_that_is_activated_now_has_another_fingerprint_than_a_stored_one() {
    let key = hex::decode("0f8a0fbf2c9f95aa92a41ae55b8e40f86c53a176d32b19c5da90350f6053b595");
    let key = Key::from_bytes(key.unwrap().try_into().unwrap());
    let get_fingerprint = |policy: Policy| Masker::new(&key, &policy).fingerprint();
    // Both are what the previous release computes.
    for (text, expected) in [
        ("", "50acdaf38c5c3280e2302a2311b1cda5"),
        (
            "presets = ['stripe']\n\n# shadowtee presets version 2\n",
            "55060632c527e88f7cccf85ee162c017",
        ),
    ] {
        assert_eq!(get_fingerprint(Policy::parse_stored(text).unwrap()).to_string(), expected);
        let current = Policy::parse(text).unwrap();
        assert_eq!(Policy::get_readable_text(current.text()), text);
        assert!(Policy::parse_stored(text).unwrap().is_earlier_version_of(&current));
        let restored = Policy::parse_stored(current.text()).unwrap();
        assert_eq!(get_fingerprint(restored), get_fingerprint(current.clone()));
        assert_ne!(get_fingerprint(current).to_string(), expected);
    }
}
