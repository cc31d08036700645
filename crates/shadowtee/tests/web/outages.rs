//! The UI while nodes or candidates fail, and behind a proxy.

use std::net::TcpStream;
use std::process::Command;

use rustix::process::Signal;
use shadowtee_testing::processes::ChildGuard;
use shadowtee_testing::{PYTHON, allocate_address, assert_contains, wait_until};

use crate::fixture::Fixture;

const PROXY_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/web/tls_proxy.py");

#[tokio::test]
async fn the_ui_names_what_fails_and_recovers() {
    let fixture = Fixture::start().await;
    fixture.send_requests(1, "/cart", [30]);
    fixture.run_command(0, "run stop --wait");
    fixture.open_page("/").await;
    fixture.sign_in().await;
    check_log_outage(&fixture).await;
    check_paused_gateway(&fixture).await;
    check_broken_candidate(&fixture).await;
    check_default_baseline(&fixture).await;
    check_leader_change_behind_proxy(&fixture).await;
}

/// Run 2 was cancelled before its first verdict.
async fn check_default_baseline(fixture: &Fixture) {
    fixture.run_command(0, "run start --range-of 1 --wait");
    fixture.open_page("/runs/3").await;
    assert_eq!(fixture.browser.read_text("//a[@aria-current]").await, "Run 1: faulty");
}

async fn check_log_outage(fixture: &Fixture) {
    let (browser, names) = (&fixture.browser, ["log-1", "log-2"]);
    let nodes = names.map(|name| fixture.find_node(name));
    let check_outage_page = async || {
        let text = browser.read_text("//main[h1='503 Service Unavailable']").await;
        names.iter().for_each(|name| assert_contains(&text, name));
        assert!(!text.contains("controller is unavailable"), "{text}");
    };
    fixture.open_page("/runs/1").await;
    nodes.iter().for_each(|node| node.send_signal(Signal::STOP));
    browser.click("//button[.='Replay all requests']").await;
    check_outage_page().await;
    fixture.open_page("/nodes").await;
    for name in names {
        browser.find(&format!("//tr[td='{name}'][td='does not answer']")).await;
    }
    fixture.open_page("/runs/1").await;
    check_outage_page().await;
    nodes.iter().for_each(|node| node.send_signal(Signal::CONT));
    browser.find("//h1[.='Run 1: faulty']").await;
}

async fn check_paused_gateway(fixture: &Fixture) {
    let (browser, gateway) = (&fixture.browser, fixture.find_node("edge"));
    gateway.send_signal(Signal::STOP);
    fixture.open_page("/nodes").await;
    browser.find("//section[h2='Problems'][contains(., 'tee edge is paused')]").await;
    gateway.send_signal(Signal::CONT);
    browser.find("//h2[.='Healthy']").await;
}

async fn check_broken_candidate(fixture: &Fixture) {
    let browser = &fixture.browser;
    fixture.run_command(0, "run start --range-of 1 --candidate broken");
    fixture.open_page("/").await;
    browser.click("//tr[td='failing']//a[.='Run 2']").await;
    browser.find("//section[h2='Problems'][contains(., 'the setting CURRENCY is missing')]").await;
    browser.click("//button[.='Cancel…']").await;
    browser.click("//button[.='Cancel the run']").await;
    browser.find("//div[starts-with(., 'cancelled')]").await;
    fixture.open_page("/runs/2/sign-off.html").await;
    let page = browser.read_text("//main").await;
    for expected in
        ["None of them was compared.", "1 not replayed", "the setting CURRENCY is missing"]
    {
        assert_contains(&page, expected);
    }
    assert!(!page.contains("sent again"), "{page}");
}

/// The UI is that of a follower, which stays up.
async fn check_leader_change_behind_proxy(fixture: &Fixture) {
    let browser = &fixture.browser;
    let find_leader = || Some(fixture.read_json("status")["controller"].as_str()?.to_owned());
    let leader = wait_until("the controllers have a leader", find_leader);
    let follower = fixture.config.controllers.keys().find(|name| **name != leader).unwrap();
    let (address, pem_path) = (allocate_address(), fixture.directory.path().join("proxy.pem"));
    let identity = rcgen::generate_simple_self_signed([address.ip().to_string()]).unwrap();
    std::fs::write(&pem_path, identity.cert.pem() + &identity.signing_key.serialize_pem()).unwrap();
    let addresses = [address, fixture.get_ui_address(follower)].map(|address| address.to_string());
    let mut command = Command::new(PYTHON);
    let _proxy = ChildGuard(command.arg(PROXY_PATH).args(addresses).arg(pem_path).spawn().unwrap());
    wait_until("the proxy listens", || TcpStream::connect(address).ok());

    browser.client.goto(&format!("https://{address}/runs/1")).await.unwrap();
    fixture.sign_in().await;
    let cookie = browser.client.get_named_cookie("shadowtee_token").await.unwrap();
    assert_eq!(cookie.secure(), Some(true));
    browser.click("//a[.='response: body.total changed']").await;
    browser.enter_text("reason", "New prices").await;
    fixture.find_node(&leader).send_signal(Signal::STOP);
    browser.click("//button[.='Accept']").await;
    browser.find("//td[.='New prices']").await;
    assert_eq!(
        browser.client.current_url().await.unwrap().as_str(),
        format!("https://{address}/runs/1")
    );
    browser.click("//a[.='Nodes']").await;
    browser.find(&format!("//tr[td='{leader}'][td='does not answer']")).await;
}
