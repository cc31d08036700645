//! Forms that are submitted after the run or the session has changed.

use shadowtee_testing::assert_contains;

use crate::fixture::Fixture;

const REFRESH: &str = "meta[http-equiv=refresh]";

#[tokio::test]
async fn a_form_on_an_outdated_page_changes_nothing_and_says_so() {
    let fixture = Fixture::start().await;
    fixture.send_requests(1, "/cart", [30]);
    fixture.open_page("/runs/1").await;
    fixture.sign_in().await;
    check_expired_session(&fixture).await;
    check_outdated_revocation(&fixture).await;
}

async fn open_acceptance_form(fixture: &Fixture, reason: &str) {
    fixture.browser.click("//h3/a[.='response: body.total changed']").await;
    fixture.browser.enter_text("reason", reason).await;
}

async fn check_expired_session(fixture: &Fixture) {
    let browser = &fixture.browser;
    open_acceptance_form(fixture, "Not saved").await;
    browser.client.delete_all_cookies().await.unwrap();
    browser.click("//button[.='Accept']").await;
    assert_contains(&browser.read_text("//*[@role='alert']").await, "nothing was accepted");
    fixture.sign_in().await;
    assert_eq!(browser.read_text("//h1").await, "Run 1: faulty");
}

/// The run is live, so its page reloads.
async fn check_outdated_revocation(fixture: &Fixture) {
    let (browser, client) = (&fixture.browser, &fixture.browser.client);
    open_acceptance_form(fixture, "First reason").await;
    browser.click("//button[.='Accept']").await;
    browser.click("//button[.='Revoke…']").await;
    browser.enter_text("approver", "second manager").await;
    assert_eq!(browser.count_elements(REFRESH).await, 0);
    let (first_tab, url) = (client.window().await.unwrap(), client.current_url().await.unwrap());

    client.switch_to_window(client.new_window(true).await.unwrap().handle).await.unwrap();
    client.goto(url.as_str()).await.unwrap();
    browser.click("//button[.='Revoke']").await;
    open_acceptance_form(fixture, "Second reason").await;
    browser.click("//button[.='Accept']").await;
    browser.find("//td[.='Second reason']").await;
    assert_eq!(browser.count_elements(REFRESH).await, 1);

    client.switch_to_window(first_tab).await.unwrap();
    browser.click("//button[.='Revoke']").await;
    assert_contains(&browser.read_text("//main[h1='409 Conflict']/p").await, "“Second reason”");
    client.goto(url.as_str()).await.unwrap();
    browser.find("//h1[.='409 Conflict']").await;
    assert_eq!(fixture.read_json("report")["accepted_differences"][0]["reason"], "Second reason");
}
