//! Exchanges that take far longer than the others to transfer or to mask, at the default closing lag.

use rustix::process::Signal;
use shadowtee_capture::DropReason;
use shadowtee_tee::{Direction, Tee, TeeOptions};
use shadowtee_testing::wait_until_ok;

use crate::cluster::Cluster;
use crate::fault_costs::LONG_DELAYS;
use crate::traffic::*;

/// Builds a JSON body of nearly `max_body_bytes`, in which no word repeats.
fn build_largest_body(cluster: &Cluster) -> String {
    let mut body = String::from("[0");
    while body.len() + 40 < cluster.config.capture.max_body_bytes.as_u64() as usize {
        body += &format!(r#","{:032x}""#, rand::random::<u128>());
    }
    body + "]"
}

#[tokio::test]
async fn saves_an_exchange_with_the_largest_bodies() {
    let mut cluster = start_cluster("").await;
    let (tee, body) = (cluster.start_host("agent-1").await, build_largest_body(&cluster));
    copy_exchange(&tee, &body, &body);
    let captures = assert_all_saved(&cluster, 1).await;
    assert_eq!(captures[0].exchange.outcome.response().unwrap().body.len(), body.len());
}

#[tokio::test]
async fn a_record_may_exceed_an_even_share_of_the_host_queue_memory() {
    let mut cluster = start_cluster("").await;
    let (tee, body) = (cluster.start_host("agent-1").await, build_largest_body(&cluster));
    let socket_path = cluster.config.get_agent_socket("agent-1");
    let start_tee =
        |index| Tee::start(TeeOptions::new(format!("idle-{index}"), &socket_path)).unwrap();
    let _idle_tees = Vec::from_iter((0..11).map(start_tee));
    cluster.wait_for_ledger(|ledger| ledger.producers.len() == 12).await;
    copy_exchange(&tee, &body, &body);
    let ledger = cluster.wait_for_requests(1).await.cluster;
    assert_eq!(ledger.saved, 1, "{ledger:?}");
}

#[tokio::test]
async fn an_oversized_exchange_is_counted_under_its_route() {
    let mut cluster = start_cluster("").await;
    let (tee, body) = (cluster.start_host("agent-1").await, "7".repeat((8 << 20) + 1));
    copy_exchange(&tee, &body, "{}");
    copy_exchange(&tee, "{}", &body);
    copy_exchange(&tee, "{}", "{}");
    let ledger = cluster.wait_for_requests(3).await.cluster;
    assert_eq!((ledger.saved, ledger.dropped.get(DropReason::BodyTooLarge)), (1, 2));
    let output = String::from_utf8(cluster.run(&["ledger"]).await.stdout).unwrap();
    let line = output.lines().find(|line| line.contains("POST /orders/{"));
    assert!(line.is_some_and(|line| line.contains("body_too_large")), "{output}");
}

#[tokio::test]
async fn a_small_exchange_that_expands_is_masked_within_the_limits_or_counted() {
    let nest_json = |level_count| {
        (0..level_count).fold("x".to_owned(), |text, _| {
            format!("[\"{}\"]", text.replace('\\', "\\u005c").replace('"', "\\u0022"))
        })
    };
    let mut cluster = start_cluster("").await;
    let tee = cluster.start_host("agent-1").await;
    // The masked bodies would have 128 MiB, and 4 MiB, which is past the main thread's limits.
    [nest_json(26), nest_json(21), "{}".into()].iter().for_each(|it| copy_exchange(&tee, "{}", it));
    let ledger = cluster.wait_for_requests(3).await.cluster;
    assert_eq!((ledger.saved, ledger.dropped.get(DropReason::MaskingLimit)), (2, 1), "{ledger:?}");
}

#[tokio::test]
async fn large_exchanges_cost_no_small_one() {
    let mut cluster = start_cluster(&format!("[storage]\n{LONG_DELAYS}")).await;
    let (tee, body) = (cluster.start_host("agent-1").await, build_largest_body(&cluster));
    let traffic = Traffic::start(std::slice::from_ref(&tee), 10);
    for _ in 0..3 {
        traffic.send_more(50).await;
        copy_exchange(&tee, &body, &body);
    }
    traffic.send_more(3000).await;
    let small_count = traffic.stop();
    let ledger = cluster.wait_for_requests(small_count + 3).await.cluster;
    assert_eq!(ledger.dropped.total(), 0, "{ledger:?}");
    let mut captures = read_captures(&cluster).await;
    captures.retain(|capture| capture.exchange.request.body.len() < body.len());
    assert!(get_request_numbers(&captures).into_iter().eq(0..small_count), "{ledger:?}");
}

#[tokio::test]
async fn a_large_exchange_is_counted_if_the_agent_is_killed_while_it_masks_it() {
    let mut cluster = start_cluster("").await;
    let (tee, body) = (cluster.start_host("agent-1").await, build_largest_body(&cluster));
    (0..2).for_each(|_| copy_exchange(&tee, &body, &body));
    let threads_path = format!("/proc/{}/task", cluster.get_process_id("agent-1"));
    wait_until_ok(async || {
        let threads = std::fs::read_dir(&threads_path).unwrap().flatten();
        let mut lines =
            threads.flat_map(|entry| std::fs::read_to_string(entry.path().join("stat")));
        let line = lines.find(|line| line.contains("(large-captures)")).unwrap_or_default();
        let user_ticks = line.split(' ').nth(13).and_then(|field| field.parse::<u64>().ok());
        (user_ticks >= Some(5)).then_some(()).ok_or(line)
    })
    .await;
    cluster.stop("agent-1", Signal::KILL);
    cluster.spawn("agent-1");
    let ledger = cluster.wait_for_requests(2).await.cluster;
    assert_eq!(ledger.saved + ledger.dropped.get(DropReason::MaskingBacklog), 2, "{ledger:?}");
}

#[tokio::test]
async fn a_response_body_that_outlasts_the_closing_lag_is_saved_in_order() {
    let mut cluster = start_cluster("").await;
    let tee = cluster.start_host("agent-1").await;
    let cookie = build_cookie(0);
    let mut copy = start_copy(&tee, Direction::Inbound, "/orders/0", ("cookie", cookie.as_bytes()));
    copy.end_request();
    copy.set_response_head(200, std::iter::empty());
    let shard = cluster.log.get_slot_table().shards().next().unwrap();
    let get_health = async || cluster.log.get_shard_status(shard).await.unwrap().health;
    let closed_margin = get_health().await.now + std::time::Duration::from_secs(1);
    wait_until_ok(async || {
        (get_health().await.closed > closed_margin).then_some(()).ok_or("open".into())
    })
    .await;
    copy.end_response();
    (1..=SESSION_COUNT).for_each(|number| copy_request(&tee, number, 0));
    assert_all_saved(&cluster, SESSION_COUNT + 1).await;
}
