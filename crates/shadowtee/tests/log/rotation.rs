//! Sessions whose cookie a response replaces.

use shadowtee_capture::{CallContext, Scheme};
use shadowtee_tee::{Direction, RequestHead, Tee};
use shadowtee_testing::wait_until_ok;

use crate::traffic::start_cluster;

/// Copies a request that has the cookie `old_value` and gets `new_value`. Returns its context.
fn copy_rotation(tee: &Tee, old_value: &str, new_value: &str) -> Option<CallContext> {
    let [cookie, set_cookie] = [old_value, new_value].map(|value| format!("session={value}"));
    let head = RequestHead {
        method: b"POST",
        scheme: Scheme::Http,
        authority: b"shop.test",
        target: b"/orders/1",
        headers: [(&b"cookie"[..], cookie.as_bytes())].into_iter(),
        is_upgrade: false,
    };
    let mut copy = tee.start_copy(Direction::Inbound, head);
    copy.end_request();
    copy.set_response_head(204, [(&b"set-cookie"[..], set_cookie.as_bytes())].into_iter());
    copy.end_response();
    CallContext::from_baggage(&copy.build_baggage(std::iter::empty()))
}

/// Waits until three logins in a row continue their sessions, or until none does.
async fn wait_for_continuation(tee: &Tee, expected: bool) {
    let is_continued = || {
        let [guest, user] = [(); 2].map(|()| rand::random::<u64>().to_string());
        Some(copy_rotation(tee, &guest, &user)?.slot == copy_rotation(tee, &user, &user)?.slot)
    };
    wait_until_ok(async || {
        let actual = [(); 3].map(|()| is_continued());
        (actual == [Some(expected); 3]).then_some(()).ok_or(format!("{actual:?}"))
    })
    .await;
}

#[tokio::test]
async fn a_login_continues_its_session_only_while_the_cluster_has_one_gateway() {
    let mut cluster = start_cluster("").await;
    let first_tee = cluster.start_host("agent-1").await;
    wait_for_continuation(&first_tee, true).await;
    let second_tee = cluster.start_host("agent-2").await;
    wait_for_continuation(&first_tee, false).await;
    wait_for_continuation(&second_tee, false).await;
    drop(second_tee);
    wait_for_continuation(&first_tee, true).await;
}
