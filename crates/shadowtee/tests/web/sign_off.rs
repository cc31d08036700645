//! The first page of the sign-off report, against the other formats.

use shadowtee_testing::assert_contains;

use crate::fixture::Fixture;

#[tokio::test]
async fn the_first_page_of_a_run_with_drops_has_the_figures_of_the_report() {
    let fixture = Fixture::start().await;
    let browser = &fixture.browser;
    fixture.send_requests(1, "/cart", 15..35);
    fixture.send_requests(2, "/export", [0; 5]);
    fixture.run_command(0, "run stop --wait");
    let (report, text) = (fixture.read_json("report"), fixture.run_command(0, "report"));
    let ledger = &report["ledger"];
    assert_eq!([&ledger["copied"], &ledger["compared"]], [25, 20]);

    fixture.open_page("/runs/1").await;
    fixture.sign_in().await;
    for verdict in ["match", "mismatch", "inconclusive"] {
        let mut rows = text.lines().map(|line| Vec::from_iter(line.split_whitespace()));
        let row = rows.find(|row| row.first() == Some(&verdict)).expect(&text);
        for target in ["/runs/1", "/runs/1/sign-off.html"] {
            fixture.open_page(target).await;
            let tile = browser.read_text(&format!("//div[@class='tile {verdict}']")).await;
            let figures = tile.split_whitespace().filter(|it| it.starts_with(char::is_numeric));
            assert_eq!(Vec::from_iter(figures), row[1..], "{verdict} on {target}");
        }
    }
    let page = browser.read_text("//main").await;
    for expected in [
        "25 requests that production served",
        "20 of them were sent again",
        "5 of the 25 copied requests (20.00%) had no comparison: 5 dropped because a body exceeded",
        "80.00% of copied requests were compared, and 90.00% are required.",
    ] {
        assert_contains(&page, expected);
    }
}
