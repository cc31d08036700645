//! The web UI and the metrics of a demo that keeps running.

use serde_json::Value;
use shadowtee_config::Config;
use shadowtee_testing::{assert_contains, run_expecting};

use crate::browser::Browser;
use crate::support::{Demo, fetch};

const MARKUP: &str = "<img src=x><b>bold</b>";

struct Ui {
    url: String,
    admin_token: String,
    read_token: String,
}

#[tokio::test]
async fn ui_and_metrics_show_the_run() {
    let mut demo = Demo::start(&["--duration", "3s", "--keep-running"]);
    demo.wait_for_progress(|progress| progress.contains("Replaying the same captures"));
    demo.wait_for_progress(|progress| progress.contains("Commands:"));
    let config = demo.load_config();
    let controller = &config.controllers["controller-1"];
    let credentials_directory = config.cluster.credentials_directory.as_ref().unwrap();
    let read_token =
        |name| std::fs::read_to_string(credentials_directory.join(name)).unwrap().trim().to_owned();
    let ui = Ui {
        url: format!("http://{}", controller.ui_listen.unwrap()),
        admin_token: read_token("ui-admin.token"),
        read_token: read_token("ui-read.token"),
    };

    check_metrics(&demo, &format!("http://{}", controller.metrics_listen.unwrap()));
    check_access_control(&ui);
    let run = record_order_with_markup(&demo, &config);
    check_pages_in_browser(&demo, &ui, &run).await;
}

fn check_metrics(demo: &Demo, url: &str) {
    let (ledger, (status, metrics)) =
        (demo.read_json(&["ledger"]), fetch(&format!("{url}/metrics"), &[]));
    assert_eq!(status, 200);
    for (name, expected) in [
        ("requests_copied_total", &ledger["cluster"]["copied"]),
        ("requests_saved_total", &ledger["cluster"]["saved"]),
        ("run_compared_total{run=\"2\"}", &ledger["runs"]["2"]["compared"]),
    ] {
        assert!(expected.as_u64().unwrap() > 0);
        assert_contains(&metrics, &format!("\nshadowtee_{name} {expected}\n"));
    }
    // The shipped alert rules and dashboard may use only metrics that exist.
    let queries = [
        include_str!("../../../../deploy/prometheus/alerts.yml"),
        include_str!("../../../../deploy/grafana/dashboard.json"),
    ]
    .concat();
    let words =
        queries.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    for name in words.filter(|word| word.starts_with("shadowtee_")) {
        assert_contains(&metrics, &format!("# TYPE {name} "));
    }
    assert_eq!(fetch(&format!("{url}/healthz"), &[]), (200, "ok\n".into()));
}

fn check_access_control(ui: &Ui) {
    let send = |path: &str, token: &str, arguments: &[&str]| {
        let authorization = format!("Authorization: Bearer {token}");
        fetch(&format!("{}{path}", ui.url), &[&["--header", &authorization], arguments].concat())
    };
    for path in ["/", "/nodes", "/audit", "/runs/1", "/runs/1/sign-off.html"] {
        assert_eq!(send(path, "wrong", &[]).0, 401, "{path}");
        assert_eq!(send(path, &ui.read_token, &[]).0, 200, "{path}");
    }
    let form = ["--data", "route=*&field=*&reason=test"];
    assert_eq!(send("/runs/1/accept", &ui.read_token, &form).0, 403);
    let foreign_form = [&form[..], &["--header", "Sec-Fetch-Site: same-site"]].concat();
    assert_eq!(send("/runs/1/accept", &ui.admin_token, &foreign_form).0, 403);
    assert_eq!(
        send("/runs/1/accept", &ui.admin_token, &["--data", "route=*&field=*&reason="]).0,
        400
    );
    assert!(!send("/audit", &ui.read_token, &[]).1.contains("accept"));
}

/// Places one order that v2 charges twice, with [`MARKUP`] in a kept header. Returns its run.
fn record_order_with_markup(demo: &Demo, config: &Config) -> String {
    demo.read_json(&["snapshot", "create"]);
    let run = demo.read_json(&["run", "start"])["id"].to_string();
    let post = |path: &str, body: &str| {
        let url = format!("http://{}{path}", config.gateways["edge-1"].listen);
        let request_id = format!("x-request-id: {MARKUP}");
        let (status, body) =
            fetch(&url, &["--header", "x-customer-id: 1", "--header", &request_id, "--json", body]);
        assert!(status < 300, "{path}: {status} {body}");
        serde_json::from_str::<Value>(&body).unwrap()
    };
    let cart_id = &post("/carts", r#"{"restaurant_id":1}"#)["cart_id"];
    post(&format!("/carts/{cart_id}/items"), r#"{"menu_item_id":100,"quantity":1,"note":""}"#);
    let payment = r#"{"card_number":"4242424242424242","cvc":"737","tip_cents":1000,"delivery_address":"1 Road"}"#;
    post(&format!("/carts/{cart_id}/checkout"), payment);
    demo.read_json(&["run", "stop", &run, "--wait"]);
    let report = demo.read_json(&["report", "--run", &run]);
    let causes = ["ledger", "verdicts", "inconclusive_reasons"].map(|key| report[key].to_string());
    assert_eq!(report["verdicts"]["mismatch"], 1, "{causes:?}");
    run
}

async fn check_pages_in_browser(demo: &Demo, ui: &Ui, run: &str) {
    let browser = Browser::start().await;
    browser.client.goto(&ui.url).await.unwrap();
    browser.set_viewport_width(1280).await;
    browser.enter_text("token", &ui.admin_token).await;
    browser.click("//button[.='Sign in']").await;
    browser.click(&format!("//a[.='Run {run}']")).await;
    assert_eq!(
        browser.read_text("//div[@class='tile mismatch'][contains(., 'mismatch')]/strong").await,
        "1"
    );
    assert_eq!(browser.count_elements(".plots svg").await, 3);

    browser.click("//a[contains(., '/v1/charges repeated')]").await;
    assert_contains(&browser.read_text("//h2[.='Request']/following-sibling::pre").await, MARKUP);
    assert_eq!(browser.count_elements("img, b").await, 0);
    let card = browser.read_text("//pre/span[@class='masked'][string-length() = 16]").await;
    assert!(card.bytes().all(|byte| byte.is_ascii_digit()) && card != "4242424242424242", "{card}");
    let calls = browser.read_text("//table[@class='sides']//tr[th='calls']/td[3]").await;
    assert_eq!(calls.matches("/v1/charges").count(), 2, "{calls}");
    let session = browser.read_text("//h2[.='Session']/following-sibling::table").await;
    assert_contains(&session, "/items");
    assert_eq!(browser.count_elements(".verdict.match").await, 2, "{session}");
    assert_contains(&browser.read_text("//tr[td[@class='selected']]/td[5]").await, "mismatch");

    browser.enter_text("reason", MARKUP).await;
    browser.click("//button[.='Accept']").await;
    assert_contains(
        &browser.read_text("//h2[.='Accepted differences']/following-sibling::table").await,
        MARKUP,
    );
    assert_eq!(browser.count_elements("img, b").await, 0);
    let report = demo.read_json(&["report", "--run", run]);
    assert_eq!(report["accepted_differences"][0]["reason"], MARKUP);
    assert_eq!(report["differences"].as_array().unwrap().len(), 0);

    browser.click("//button[.='Revoke…']").await;
    browser.click("//button[.='Revoke']").await;
    browser.find("//h3/a[contains(., '/v1/charges repeated')]").await;
    assert_contains(
        &run_expecting(1, &mut demo.build_command(&["report", "--run", run, "--check"])),
        "repeated",
    );
    browser.click("//a[.='Audit log']").await;
    let audit_log = browser.read_text("//div[@class='audit']/table").await;
    for action in [
        &format!("added to run {run}"),
        &format!("removed from run {run}"),
        "the UI's admin at 127.0.0.1",
    ] {
        assert_contains(&audit_log, action);
    }
    browser.click("//a[.='Nodes']").await;
    assert_contains(
        &browser.read_text("//h2[.='Agents']/following-sibling::table").await,
        report["run"]["masking_fingerprint"].as_str().unwrap(),
    );
    // Run 1 has the demo's three regressions.
    browser.client.goto(&format!("{}/runs/1/sign-off.html", ui.url)).await.unwrap();
    assert!((1..=3).contains(&browser.count_printed_pages().await));
}
