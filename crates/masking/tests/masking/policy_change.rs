//! Which edits of a policy affect a call that was masked before them.

use shadowtee_capture::{Capture, CaptureKind, RecordHeader, Timestamp};
use shadowtee_masking::{Direction, PolicyChange};

use crate::{build_exchange, create_masker};

const SETTINGS_ROUTE: &str = "outbound.'POST shop.test/settings/{name}'.keep = ['request.mode']\n";

fn is_call_affected(old_policy: &str, new_policy: &str) -> bool {
    let mut earlier = create_masker(old_policy);
    let body = br#"{"mode":"surge","zone_4821937":"north"}"#;
    let exchange =
        build_exchange("POST /settings/prices", &[("content-type", "application/json")], body);
    let call = Capture {
        header: RecordHeader {
            timestamp: Timestamp(0),
            clock_error_us: 0,
            id: Default::default(),
            slot: Default::default(),
            kind: CaptureKind::ContextFreeCall,
        },
        route: earlier.policy().get_route_template(Direction::Outbound, &exchange.request),
        latency: Default::default(),
        exchange: earlier.mask_exchange(Direction::Outbound, &exchange).unwrap(),
    };
    PolicyChange::compute(&earlier, &create_masker(new_policy))
        .is_none_or(|it| it.affects_call(&call))
}

#[test]
fn only_a_section_that_can_apply_to_a_call_affects_it() {
    for (section, expected) in [
        ("inbound.'GET /help'.keep = ['response.topic']", false),
        ("outbound.'POST pay.test/charges/{id}'.keep = ['request.amount']", false),
        ("outbound.'GET shop.test/settings/{name}' = {}", false),
        ("outbound.'POST shop.test/settings/prices' = {}", true),
        ("inbound.'GET /help'.keep = ['response.zone_4821937']", true),
        ("shared.keep = ['response.region']", true),
    ] {
        let extended_policy = format!("{SETTINGS_ROUTE}{section}");
        assert_eq!(is_call_affected(SETTINGS_ROUTE, &extended_policy), expected, "added {section}");
        assert_eq!(
            is_call_affected(&extended_policy, SETTINGS_ROUTE),
            expected,
            "removed {section}"
        );
    }
}

#[test]
fn a_change_of_its_own_route_affects_a_call() {
    assert!(is_call_affected(SETTINGS_ROUTE, &SETTINGS_ROUTE.replace("keep", "tokenize")));
    assert!(is_call_affected(SETTINGS_ROUTE, ""));
    assert!(is_call_affected("", SETTINGS_ROUTE));
}
