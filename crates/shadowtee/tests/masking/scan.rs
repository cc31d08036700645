use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde_json::{Value, json};

use crate::{MASK_JSON, Workspace};

const SCAN: &str = "scan --key-file masking.key --values values.txt --json";
const JWT: &str = "eyJhbGciOiJIUzI1NiJ9.eyJzdWIiOiJBbm4ifQ.c2lnbmF0dXJlLXNpZ25hdHVyZQ";

#[test]
fn finds_listed_values_in_each_encoding_and_across_chunks() {
    let workspace = Workspace::create();
    workspace.write_file("values.txt", "\u{feff}Zoë Fairweather\r\n\r\n+44 7700 900123\r\n");
    let contents = [
        "ZOË FAIRWEATHER".to_owned(),
        "Zo%c3%ab+Fairweather".into(),
        "Zo\\u00EB Fairweather".into(),
        STANDARD.encode("x: Zoë Fairweather!"),
        STANDARD.encode("xy: Zoë Fairweather!"),
        "to=447700900123".into(),
        " ".repeat((1 << 20) - 5) + "Zoë Fairweather",
        " ".repeat((1 << 20) - (16 << 10) - 5) + "Zoë Fairweather" + &" ".repeat(3 << 20),
    ];
    for content in contents {
        workspace.write_file("data", &content);
        let output = workspace.run_command(&format!("{SCAN} ."), 1);
        assert!(!output.contains("Fairweather") && !output.contains("900123"), "{output}");
        let result: Value = serde_json::from_str(&output).unwrap();
        assert_eq!(
            (&result["leak_count"], &result["leaks"][0]["location"]),
            (&json!(1), &json!("./data")),
            "{}",
            content.trim()
        );
    }
    workspace.run_command(&format!("{SCAN} missing"), 2);
}

#[test]
fn skips_the_holes_of_a_sparse_file() {
    let workspace = Workspace::create();
    workspace.write_file("values.txt", "Fairweather\n");
    let (file, offset) = (tempfile::NamedTempFile::new().unwrap(), (1 << 30) - 5);
    file.as_file().set_len(2 << 30).unwrap();
    std::os::unix::fs::FileExt::write_all_at(file.as_file(), b"Fairweather", offset).unwrap();
    let output = workspace.run_command(&format!("{SCAN} {}", file.path().display()), 1);
    let result: Value = serde_json::from_str(&output).unwrap();
    assert_eq!(result["leaks"][0]["offset"], offset);
    assert!(result["byte_count"].as_u64().unwrap() < 8 << 20, "{output}");
}

#[test]
fn tells_unlisted_cards_and_credentials_from_their_tokens() {
    let workspace = Workspace::create();
    workspace.write_file("values.txt", "Margaret");
    let body = json!([
        "Margaret",
        "4111 1111 1111 1111",
        5555555555554444_u64,
        JWT,
        "sk_live_0123456789abcdef"
    ]);
    workspace.write_file("stdin", body.to_string());
    let result: Value =
        serde_json::from_str(&workspace.run_command(&format!("{SCAN} stdin"), 1)).unwrap();
    assert!(
        result["leak_count"] == 5 && result["leaks"].as_array().unwrap().len() == 4,
        "{result}"
    );
    workspace.write_file("masked", workspace.run_command(MASK_JSON, 0));
    workspace.run_command(&format!("{SCAN} masked"), 0);
}

#[test]
fn finds_no_card_among_numbers_that_pass_its_checksum_by_chance() {
    let workspace = Workspace::create();
    workspace.write_file("values.txt", "Margaret");
    for content in [
        "4111\t1111\t1111\t1111",
        "2020 4111 1111 1111 1111 3030",
        "12:30:01.4111 111111 111111",
        r#"{"order_id":4111111111111111,"elapsed_ns":30569309025904}"#,
    ] {
        workspace.write_file("data", content);
        workspace.run_command(&format!("{SCAN} data"), 0);
    }
    // Each has two cards, because one in 10,000 passes for a token.
    for content in [
        "paid with 4111-1111-1111-1111 12/29 and 3782 822463 10005",
        r#"{"card_id":"4111111111111111","note":5555555555554444}"#,
    ] {
        workspace.write_file("data", content);
        workspace.run_command(&format!("{SCAN} data"), 1);
    }
}

#[test]
fn finds_a_listed_value_behind_any_escapes_and_in_a_legacy_charset() {
    let workspace = Workspace::create();
    workspace.write_file("values.txt", "O'Rourke & Sons, 2/1+\nJürgen Penhallow");
    let trailing_data =
        [&*zstd::encode_all("Jürgen Penhallow".as_bytes(), 1).unwrap(), b"footer"].concat();
    for content in [
        &br"O\u0027Rourke \u0026 Sons, 2\/1\u002B"[..],
        b"O&apos;Rourke &amp; Sons, 2&#x2F;1&#43;",
        b"O'Rourke%20%26%20Sons,%202/1%2B",
        br"O%27Rourke+\\u0026+Sons,+2\\/1%252B",
        b"J\xfcrgen Penhallow",
        b"J%FCrgen+Penhallow",
        &trailing_data,
    ] {
        workspace.write_file("data", content);
        let result: Value =
            serde_json::from_str(&workspace.run_command(&format!("{SCAN} data"), 1)).unwrap();
        assert_eq!(result["leak_count"], 1, "{}", content.escape_ascii());
    }
}
