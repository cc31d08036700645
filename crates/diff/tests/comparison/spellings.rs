//! Two spellings are equal only where their format says so.

use crate::support::*;

fn describe_pages(mut session: Session, control: &str, candidate: &str) -> String {
    let respond = |page| respond_ok(page).with_header("content-type", "text/html");
    session.describe("GET /page", [control, control, candidate].map(respond))
}

#[test]
fn white_space_counts_only_in_preformatted_elements() {
    for (tag, is_content) in [("script", true), ("textarea", true), ("pre", true), ("p", false)] {
        let page = format!("<body><{tag}>first line\nsecond line</{tag}></body>");
        for create_session in [Session::new, || Session::with_policy("[inbound.\"GET /page\"]")] {
            assert_eq!(describe_pages(create_session(), &page, &page), "match");
            let expected = format!("mismatch; body[].{tag}.(whitespace) missing");
            let actual = describe_pages(create_session(), &page, &page.replace('\n', " "));
            assert_eq!(actual, if is_content { &expected } else { "match" });
        }
    }
}

#[test]
fn a_uuid_is_related_to_its_other_spellings() {
    let respellings: [fn(&str) -> String; 2] = [|id| id.replace('-', ""), str::to_ascii_uppercase];
    for (respell, is_wrong) in respellings.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let description = Session::new().describe_service("POST /orders", |execution| {
            let [id, other_id] = [0, 1].map(|index| execution.random.fork(index).draw_uuid());
            let is_other = is_wrong && execution.role == Role::Candidate;
            let body = format!(r#"{{"id":"{}"}}"#, respell(if is_other { &other_id } else { &id }));
            respond_ok(&body).with_row("orders", "", &format!("id=1,code={id}"))
        });
        assert_eq!(description.starts_with("mismatch"), is_wrong, "{description}");
        assert_eq!(description == "match", !is_wrong, "{description}");
    }
}
