//! What a user does with the results of a run.

use std::fs;

use shadowtee_testing::{assert_contains, wait_until};

use crate::fixture::Fixture;

const GATE: &str = "//section[contains(@class, 'gate')][starts-with(h2, 'Release gate')]";
const LONG_REASON: &str = "https://tracker.test/issues/0123456789012345678901234567890123456789012345678901234567890123456789";
const RESULT_ROWS: &str = "table.list tr:has(td)";

#[tokio::test]
async fn a_user_investigates_accepts_and_signs_off() {
    let fixture = Fixture::start().await;
    fixture.send_requests(1, "/cart", [1]);
    fixture.send_requests(2, "/cart", [2]);
    fixture.send_requests(3, "/cart", [3]);
    fixture.send_requests(4, "/cart", 10..56);
    fixture.send_requests(5, "/cart", 30..120);
    fixture.send_requests(6, "/export", [0]);
    check_login(&fixture).await;
    check_stop(&fixture).await;
    check_difference(&fixture).await;
    check_search(&fixture).await;
    check_acceptance(&fixture).await;
    check_sign_off(&fixture).await;
    check_baseline(&fixture).await;
    check_gate_settings(&fixture).await;
    check_logout(&fixture).await;
}

async fn check_logout(fixture: &Fixture) {
    let client = &fixture.browser.client;
    let cookie = client.get_named_cookie("shadowtee_token").await.unwrap();
    let token = fs::read_to_string(fixture.directory.path().join("credentials/ui-admin.token"));
    assert_ne!(cookie.value(), token.unwrap().trim());
    fixture.browser.click("//button[.='Sign out']").await;
    fixture.browser.find("//h1[.='Sign in']").await;
    client.add_cookie(cookie).await.unwrap();
    fixture.open_page("/runs/1").await;
    assert_eq!(fixture.browser.read_text("//h1").await, "Sign in");
}

async fn check_login(fixture: &Fixture) {
    let browser = &fixture.browser;
    fixture.open_page("/runs/1/requests?verdict=mismatch").await;
    assert_eq!(browser.count_elements("nav button").await, 0);
    fixture.submit_token("wrong").await;
    assert_eq!(browser.read_text("//*[@role='alert']").await, "The token is not valid.");
    fixture.sign_in().await;
    assert_eq!(browser.read_text("//h1").await, "Requests of run 1");
    browser.find("//option[@selected][.='mismatch']").await;
    for (target, expected) in [
        ("/no/such/page", "404 Not Found"),
        ("/runs/99", "404 Not Found"),
        ("/runs/99/stop", "404 Not Found"),
        ("/runs/1/request?time=18446744073709551615&capture=0", "400 Bad Request"),
        ("/runs/first", "400 Bad Request"),
    ] {
        fixture.open_page(target).await;
        assert_eq!(browser.read_text("//h1").await, expected, "{target}");
        browser.find("//a[.='All runs']").await;
    }
}

async fn check_stop(fixture: &Fixture) {
    let browser = &fixture.browser;
    fixture.open_page("/runs/1").await;
    browser.click("//button[.='Stop…']").await;
    browser.find("//h1[.='Stop run 1?']").await;
    assert!(fixture.read_json("run list")[0]["end"].is_null());
    browser.click("//button[.='Stop the run']").await;
    wait_until("run 1 ends", || {
        (fixture.read_json("run list")[0]["state"] == "finished").then_some(())
    });
    fixture.open_page("/runs/1/stop").await;
    browser.find("//h1[.='409 Conflict']").await;
    fixture.open_page("/runs/1").await;
    let ledger = browser.read_text("//section[h2='Ledger']").await;
    assert_contains(&ledger, "The totals reconcile: 140 copied; 139 compared + 1 dropped");
    assert_contains(&ledger, "body_too_large");
}

async fn check_difference(fixture: &Fixture) {
    let browser = &fixture.browser;
    browser.click("//h3/a[.='response: body.total changed']").await;
    let session = browser.read_text("//h2[.='Session']/following-sibling::p").await;
    assert_contains(&session, "46 requests. The first mismatch is request 21.");
    assert_eq!(browser.count_elements(RESULT_ROWS).await, 46);
    assert_eq!(browser.count_elements("mark").await, 3);
    assert_eq!(browser.read_text("//td[@data-label='control']//mark").await, "1250");
    assert_eq!(browser.read_text("//td[@data-label='candidate']//mark").await, "1000");
}

async fn check_search(fixture: &Fixture) {
    let browser = &fixture.browser;
    let wait_for_count = async |expected: usize| {
        browser.find(&format!("//p[starts-with(., '{expected} found among')]")).await;
        assert_eq!(browser.count_elements(RESULT_ROWS).await, expected);
    };
    browser.click("//a[.='List all']").await;
    let read_times = async || {
        let text = browser.read_text("//table").await;
        Vec::from_iter(text.lines().skip(1).map(|line| line.split(' ').next().unwrap().to_owned()))
    };
    wait_for_count(100).await;
    let mut times = read_times().await;
    browser.click("//a[@rel='next']").await;
    wait_for_count(16).await;
    times.extend(read_times().await);
    assert!(times.len() == 116 && times.is_sorted(), "{times:?}");
    assert_eq!(browser.count_elements("a[rel=next]").await, 0);

    fixture.open_page("/runs/1/requests").await;
    browser.enter_text("header", "X-Request-ID: 4-55").await;
    browser.click("//button[.='Search']").await;
    wait_for_count(1).await;
    let time = browser.read_text("//table//a").await;
    browser.click("//table//a").await;
    assert_contains(
        &browser.read_text("//h2[.='Request']/following-sibling::pre").await,
        "x-step: 55",
    );
    assert_contains(&browser.read_text("//main").await, "The first mismatch is request 21");
    let token =
        "//pre/span[@class='masked'][preceding-sibling::text()[1][contains(., 'x-customer-id: ')]]";
    assert_eq!(browser.read_text(token).await.len(), 1);
    assert_eq!(browser.count_elements(RESULT_ROWS).await, 46);

    for (query, expected) in [
        (format!("route=GET+/cart&from={time}&verdict=mismatch&channel=response"), 91),
        (format!("to={time}&verdict=match"), 21),
        ("field=delivery".into(), 1),
        ("field=Delivery&from=2000-01-01+00:00:00+UTC&to=2200-01-01T00:00%2B01:00".into(), 1),
        ("channel=rows".into(), 0),
        ("route=GET+/export".into(), 0),
    ] {
        fixture.open_page(&format!("/runs/1/requests?{query}")).await;
        wait_for_count(expected).await;
    }
    fixture.open_page("/runs/1/requests?from=noon").await;
    assert_contains(&browser.read_text("//*[@role='alert']").await, "From must be a time");
}

async fn check_acceptance(fixture: &Fixture) {
    let browser = &fixture.browser;
    let count_accepted =
        || fixture.read_json("report")["accepted_differences"].as_array().unwrap().len();
    let submit = async |reason| {
        browser.enter_text("reason", reason).await;
        browser.enter_text("approver", "release manager").await;
        browser.click("//button[.='Accept']").await;
    };
    let accept = async |reason| {
        submit(reason).await;
        browser.find("//button[.='Revoke…']").await;
    };
    let open_difference = async || {
        fixture.open_page("/runs/1").await;
        browser.click("//a[.='response: body.fees changed type']").await;
        browser.find("//button[.='Accept']").await;
    };
    // The second tab still has the form after the first has submitted it.
    let second_tab = browser.client.new_window(true).await.unwrap().handle;
    open_difference().await;
    let first_tab = browser.client.window().await.unwrap();
    browser.client.switch_to_window(second_tab).await.unwrap();
    open_difference().await;
    accept("No fees").await;
    browser.client.switch_to_window(first_tab).await.unwrap();
    submit("Another reason").await;
    let message = browser.read_text("//main[h1='409 Conflict']/p").await;
    assert_contains(
        &message,
        "by release manager, as the UI's admin at 127.0.0.1, with the reason “No fees”",
    );
    browser.click("//a[.='Back to run 1']").await;
    assert_eq!(count_accepted(), 1);
    assert_contains(&browser.read_text(GATE).await, "body.fees.delivery changed");
    browser.find("//table//a[.='response: body.fees changed type']").await;
    browser.click("//button[.='Revoke…']").await;
    browser.enter_text("approver", "second manager").await;
    browser.click("//button[.='Revoke']").await;
    browser.find("//h3/a[.='response: body.fees changed type']").await;
    assert_eq!(count_accepted(), 0);
    fixture.open_page("/audit").await;
    browser
        .find("//td[starts-with(., 'removed from run 1')][contains(., 'for second manager')]")
        .await;
    open_difference().await;
    accept(LONG_REASON).await;
}

async fn check_sign_off(fixture: &Fixture) {
    let browser = &fixture.browser;
    let read_undated_sign_off = || {
        let html = fixture.run_command(0, "report --format html");
        let (start, rest) = html.split_once("<time ").unwrap();
        format!("{start}{}", rest.split_once("</time>").unwrap().1)
    };
    let sign_off = read_undated_sign_off();
    assert_contains(&sign_off, "1 captures were dropped as body_too_large");
    fixture.send_requests(6, "/export", [0, 0]);
    fixture.send_requests(6, "/cart?coupon=1", [0]);
    wait_until("the cluster has the later drops and fields", || {
        let status = fixture.read_json("status");
        let drops = status["masking_drops"].to_string();
        let fields = status["unclassified_fields"].to_string();
        (drops.contains(":3") && fields.contains("coupon")).then_some(())
    });
    assert_eq!(read_undated_sign_off(), sign_off);

    browser.set_viewport_width(390).await;
    for target in ["/", "/nodes", "/audit", "/runs/1", "/runs/1/requests", "/runs/1/sign-off.html"]
    {
        fixture.open_page(target).await;
        let width = browser.client.execute("return document.documentElement.scrollWidth", vec![]);
        assert!(width.await.unwrap().as_u64().unwrap() <= 390, "{target} is too wide");
    }
    assert_eq!(browser.read_text("//td[@data-label='candidate']//mark").await, "1000");
    let approval = browser.read_text("//p[@class='approval']").await;
    assert!(approval.starts_with("Accepted by release manager"), "{approval}");
    assert_contains(&approval, &format!(" UTC: {LONG_REASON}"));
    fixture.open_page("/audit").await;
    let script =
        "let table = document.querySelector('table'); return table.scrollWidth - table.clientWidth";
    assert_eq!(browser.client.execute(script, vec![]).await.unwrap(), 0);
    fixture.open_page("/runs/1/sign-off.html").await;
    browser.set_viewport_width(1280).await;
    assert_eq!(
        browser.read_text("//h2[.='What is wrong']/following-sibling::ol/li").await,
        "faulty had a different total in its response in 116 of 139 requests to GET /cart. For example, 1000 instead of 1250."
    );
    assert_contains(
        &browser.read_text("//h2[.='What was accepted']/following-sibling::ul").await,
        "fees",
    );
    assert!((2..=3).contains(&browser.count_printed_pages().await));
}

async fn check_baseline(fixture: &Fixture) {
    let browser = &fixture.browser;
    fixture.run_command(0, "run start --range-of 1 --candidate fixed --wait");
    fixture.open_page("/runs/2").await;
    let changes =
        browser.read_text("//h2[.='Changes since the baseline']/following-sibling::table").await;
    let expected = [
        "new GET /cart response: body.tip extra 0 1",
        "remains GET /cart response: body.fees.delivery changed 1 1",
        "gone GET /cart response: body.fees changed type 1 0",
        "gone GET /cart response: body.total changed 116 0",
    ];
    assert_eq!(Vec::from_iter(changes.lines().skip(1)), expected);
    let report = fixture.read_json("report --baseline 1");
    // Only a request after the range has had `coupon`.
    assert!(!report.to_string().contains("coupon"), "{report}");
    assert_eq!(report["baseline"]["changes"][2]["status"], "gone");
    // The later drops are outside this run's range too.
    assert_contains(&report["untested"].to_string(), "1 captures were dropped as body_too_large");
}

async fn check_gate_settings(fixture: &Fixture) {
    let (browser, path) = (&fixture.browser, fixture.directory.path().join("shadowtee.toml"));
    let config = fs::read_to_string(&path).unwrap();
    let accept_refusal = "[[compare.rule]]\naction = 'accept'\nfield = 'telemetry.vendor.test:80'
                          kind = 'refused'\nreason = 'Not needed'\n";
    let raise_coverage = format!("{accept_refusal}[compare.gate]\nmin_comparisons_per_route = 500");
    fixture.run_command(0, "run start --range-of 1 --candidate reporting --wait");
    for (settings, expected_status, expected) in [
        ("", 1, "telemetry.vendor.test:80 was refused"),
        (accept_refusal, 0, "Release gate: passed"),
        (&raise_coverage, 1, "139 conclusive verdicts; min_comparisons_per_route is 500"),
    ] {
        fs::write(&path, format!("{config}{settings}")).unwrap();
        assert_contains(&fixture.run_command(expected_status, "report --check"), expected);
        fixture.open_page("/runs/3").await;
        assert_contains(&browser.read_text(GATE).await, expected);
        let refusals = browser.read_text("//h2[.='Refused destinations']/following-sibling::table");
        assert_contains(&refusals.await, "telemetry.vendor.test:80");
        fixture.open_page("/").await;
        let result = browser.read_text("//tr[td/a='Run 3']/td[3]/span").await;
        assert_eq!(result, if expected_status == 0 { "passed" } else { "failed" });
    }
}

#[tokio::test]
async fn the_first_mismatch_of_a_long_session_may_precede_the_rows_shown() {
    let fixture = Fixture::start().await;
    fixture.send_requests(1, "/cart", [10, 30].into_iter().chain([10; 260]).chain([31]));
    fixture.run_command(0, "run stop --wait");
    fixture.open_page("/runs/1/requests?header=x-step:31").await;
    fixture.sign_in().await;
    fixture.browser.click("//table//a").await;
    let session = fixture.browser.read_text("//h2[.='Session']/following-sibling::p").await;
    assert_contains(&session, "263 requests. The first mismatch is request 2.");
    assert_eq!(fixture.browser.count_elements(RESULT_ROWS).await, 250);
}
