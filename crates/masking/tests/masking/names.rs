//! Personal data in keys, names, hosts, protocol headers and booleans.

use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::StdRng;
use shadowtee_masking::{ColumnType, Direction, is_plain_name};

use crate::{
    assert_body, build_exchange, create_masker, expand_template, mask_body, mask_request, tokenize,
};

const JSON: &str = "application/json";
const FORM: &str = "application/x-www-form-urlencoded";

#[track_caller]
fn assert_header(policy: &str, name: &str, template: &str) {
    let (value, expected) = expand_template(template);
    let masked = mask_request(policy, "GET /", &[(name, &value)], b"").unwrap();
    assert_eq!(str::from_utf8(masked.headers.get(name).unwrap()).unwrap(), expected);
}

#[track_caller]
fn assert_host(policy: &str, template: &str) {
    let (authority, expected) = expand_template(template);
    let mut exchange = build_exchange("GET /", &[], b"");
    exchange.request.authority = authority;
    let masked = create_masker(policy).mask_exchange(Direction::Inbound, &exchange).unwrap();
    assert_eq!(masked.request.authority, expected);
}

#[test]
fn a_name_that_is_not_a_plain_identifier_is_tokenized_wherever_it_is() {
    let names = "ann.fairweather 佐藤花子 Ольга Müller 192.0.2.7 Fairweather_scan.pdf user:margaret \
        uploads/margaret margaret.shop.test ann.lee.id fairweather.json qT7vXbN2wKpLzR9mYcD4 k3x9q2m7v5b8 dKwPzXmQvBnRtYlG 💊💊";
    for name in names.split_whitespace() {
        assert_body("", JSON, &format!(r#"{{"a":{{"«{name}»":null}}}}"#));
        assert_header("", "cookie", &format!("a=; «{name}»="));
        assert_header("", "baggage", &format!("«{name}»="));
        assert_body("", FORM, &format!("a[«{name}»]=&«{name}»="));
    }
    assert_body("", "text/xml", "<«ann.fairweather» «ann.lee»=''></«ann.fairweather»>");
    assert_header("", "set-cookie", "a=; «ann.fairweather»=");
}

#[test]
fn the_names_that_programs_use_stay() {
    let names = "Body __typename @odata.context $filter hydra:member connect.sid session.sig \
        .AspNetCore.Session ASP.NET_SessionId __Host-next-auth.csrf-token ctl00$Main$txtName i18n \
        thumb_1024 x5t oauth2ClientId isHTTPSOnlyURL getByIdOrKey sha256WithRSAEncryption en-GB \
        items.0.id unitPriceWithTax IPv4Address utm_source";
    for name in names.split_whitespace() {
        assert_body("", JSON, &format!(r#"{{"{name}":null}}"#));
    }
    assert_body("shared.tokenize = ['body.価格']", JSON, r#"{"a":{"価格":null}}"#);
}

#[test]
fn with_a_list_of_known_keys_other_keys_are_tokenized() {
    let policy = r#"
        inbound."POST /" = { keep = ["request.gizmo"], known_keys = ["sprocket"] }
        table.carts = { known_keys = ["flange"] }
    "#;
    let template = r#"{"gizmo":1,"sprocket":{"«margaret»":null,"«baker»":null,"flange":null,"17":null},"error_message":null}"#;
    assert_body(policy, JSON, template);
    assert_body(policy, FORM, "sprocket[0].gizmo=&«margaret»=&«sprocket.lee»=");
    let headers = [("cookie", "fairweather=; sessionid="), ("x-gadget", "")];
    let masked = mask_request(policy, "POST /", &headers, b"").unwrap().headers;
    let expected = format!("{}=; sessionid=", tokenize("fairweather"));
    assert_eq!(
        [masked.get("cookie"), masked.get("x-gadget")],
        [Some(expected.as_bytes()), Some(b"")]
    );

    let (value, expected) = expand_template(template.replace(":1,", ":null,").as_str());
    for (table, expected) in
        [("carts", &expected), ("other", &value.replace("margaret", &tokenize("margaret")))]
    {
        let mut masker =
            create_masker(policy).create_column_masker("public", table, "c", ColumnType::Json);
        let mut output = String::new();
        masker.mask_value(&value, &mut output).unwrap();
        assert_eq!(output, *expected);
    }
    let fingerprints =
        [policy, &policy.replace("sprocket", "cog")].map(|it| create_masker(it).fingerprint());
    assert_ne!(fingerprints[0], fingerprints[1]);
}

#[test]
fn a_subdomain_that_can_name_a_customer_is_tokenized() {
    for template in [
        "«ann»-«fairweather».shop.test:8443",
        "api.«Margaret».eu-west-1.shop.co.uk",
        "t-«90210447».shop.test.",
        "orders-api2.staging.svc.cluster.local",
        "gullane.test",
        "checkout-svc:80",
        "192.0.2.7:80",
        "[2001:db8::1]:80",
    ] {
        assert_host("", template);
    }
    assert_host("[inbound.'GET zeus.shop.test/']", "zeus.shop.test");
    assert_host("[inbound.'GET *.zeus.shop.test/']", "«ann».zeus.shop.test");
    let policy = "known_hosts = ['zeus.shop.test', '*.cdn.test']";
    for template in
        ["ZEUS.shop.test:80", "«ann».zeus.shop.test", "ann.cdn.test", "www.«fairweather».test"]
    {
        assert_host(policy, template);
    }
    assert_header("", "location", "https://«ann».shop.test/");
    assert_header("", "set-cookie", "a=; Domain=.«ann».shop.test");
    assert_header("", "origin", "https://«ann».shop.test:8443");
    assert_header("", "x-forwarded-host", "«ann».shop.test, www.shop.test");
}

#[test]
fn a_protocol_header_keeps_only_its_vocabulary() {
    for (name, template) in [
        ("user-agent", "Gullane/3.2 («Margaret»'s iPhone; «192.0.2.7»; «ann@example.test»)"),
        (
            "user-agent",
            "Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/120.0.0.0 Safari/537.36",
        ),
        ("user-agent", "Mozilla/5.0 (iPhone; CPU iPhone OS 19_2 like Mac OS X) Mobile/15E148"),
        ("accept", "text/html,application/vnd.gullane.v2+json;q=0.9;for=«Margaret»,*/*"),
        ("accept-language", "en-GB,fil;q=0.8,zh-Hant,x-«margaret»"),
        ("cache-control", "private, max-age=31536000, stale-while-revalidate=5, owner=«Margaret»"),
        ("www-authenticate", r#"Bearer realm="«Margaret» «Fairweather»", error="invalid_token""#),
        ("via", "1.1 «margarets»-«laptop», 1.1 varnish"),
        ("date", "Thu, 07 Jan 2027 08:05:09 GMT"),
        ("traceparent", "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01"),
        ("access-control-request-headers", "x-gizmo,content-type"),
        ("prefer", "«who»=«Ann»%20«Lee»"),
        ("x-request-id", "warmup-12"),
        ("x-request-id", "01ARZ3NDEKTSV4RRFFQ69G5FAV"),
        ("x-request-id", "req_fbdecaf0-7"),
        ("x-request-id", "«fairweather-1»"),
        ("x-request-id", "«order.Margaret1985»"),
        ("x-request-id", "«ann».«fairweather»"),
        ("set-cookie", "a=; SameSite=«Margaret»; Priority=High"),
    ] {
        assert_header("", name, template);
    }
    assert_header("shared.keep = ['header.user-agent']", "user-agent", "Margaret's iPhone");
}

#[test]
fn a_boolean_with_a_special_category_name_is_redacted_unless_a_rule_names_it() {
    let body =
        r#"{"isPregnant":true,"medical":{"takes_pills":[true]},"hiv_positive":"true","paid":true}"#;
    let expected = r#"{"isPregnant":false,"medical":{"takes_pills":[false]},"hiv_positive":"false","paid":true}"#;
    for policy in ["", "shared.keep = ['body.*']", "shared.tokenize = ['body.isPregnant']"] {
        assert_eq!(mask_body(policy, JSON, body), expected);
    }
    assert_eq!(mask_body("", FORM, "smoker=true&paid=true"), "smoker=false&paid=true");
    assert_body("shared.keep = ['body.is_halal']", JSON, r#"{"is_halal":true}"#);
    for (column, expected) in [("is_pregnant", "f"), ("is_paid", "t")] {
        let mut masker =
            create_masker("").create_column_masker("public", "t", column, ColumnType::Boolean);
        let mut output = String::new();
        masker.mask_value("t", &mut output).unwrap();
        assert_eq!((&*output, masker.is_identity()), (expected, expected == "t"));
    }
}

#[test]
fn almost_no_random_key_is_taken_for_a_name() {
    let mut random = StdRng::seed_from_u64(1);
    for (length, max_plain_count) in [(8, 400), (12, 60), (16, 12), (22, 2), (32, 0)] {
        let keys = (0..10_000).map(|_| Alphanumeric.sample_string(&mut random, length));
        let plain_count = keys.filter(|key| is_plain_name(key)).count();
        assert!(plain_count <= max_plain_count, "{plain_count} keys of length {length}");
    }
}

#[test]
fn an_object_that_is_named_after_people_has_only_known_keys() {
    for name in ["users", "teamMembers", "total_by_owner", "scoresByName", "customer_map"] {
        let template = format!(r#"{{"{name}":{{"«fairweather»":{{"gizmo":null}},"count":null}}}}"#);
        assert_body("", JSON, &template);
    }
    assert_body("", JSON, r#"{"users":[{"gizmo":null}],"user":{"gizmo":null}}"#);
    assert_body("shared.tokenize = ['body.users.gizmo']", JSON, r#"{"users":{"gizmo":null}}"#);
}

#[test]
fn a_user_agent_keeps_no_identifier_of_a_device() {
    for identifier in [
        "«6D92078A-8246-4BA4-AE5B-76104861E7DC»",
        "«9774d56d682e549c»",
        "«356938035643809»",
        "«a4:5e:60:12:34:f1»",
        "«a4-83-e7-12-9c-0b»",
        "device/«356938035643817»",
        "user/«48211937»",
        "«37.77493»/«122.41942»",
        "at «51.50735».",
        "«51.507412»,-«0.127823»",
        "ip/«203.0.113.77»",
        "clientIP/«203.0.113.77»",
        "lat/«51.507412» lng/«0.127823»",
        "«a483.e712.3456»",
        "«0011.2233.44af»",
        "Shop/5.1.0.2",
    ] {
        assert_header("", "user-agent", &format!("Shop/5.2 (Mobile; {identifier})"));
    }
    assert_header("", "user-agent", "Shop/5120003 CFNetwork/1494.0.7 user/«48211937»");
    assert_header("", "user-agent", "Mozilla/5.0 (X11; Linux x86_64; rv:128.0) Gecko/20100101");
}

#[test]
fn text_that_is_no_part_of_a_headers_syntax_is_tokenized() {
    for (name, template) in [
        ("content-disposition", r#"«filename="Morwenna Tregarthen.txt"»"#),
        ("content-disposition", r#"attachment; filename="«Invoice» "«Jowan Penhallow".txt"»"#),
        ("content-disposition", "attachment«, filename=Jowan»"),
        ("content-type", "text/plain «Morwenna»; charset=utf-8, «Jowan»"),
        ("set-cookie", r#"a=; Max-Age="1"«Morwenna»"#),
        ("set-cookie", "a=; Domain=shop.test«, customer=Tregarthen»; Path=/"),
        ("location", "https://shop.test«;jsessionid=8F3A1C9E7B5D2046»"),
        ("location", "https://shop.test:8443«&customer=Morwenna»"),
        ("location", "https://shop.test:«Morwenna»/"),
        ("location", "https://[2001:db8::1]:8443/"),
    ] {
        assert_header("", name, template);
    }
    let part = "Content-Disposition: form-data; name=\"file\"; filename=\"«CV» \"«Elowen\".txt\"»";
    assert_body(
        "",
        "multipart/form-data; boundary=B",
        &format!("--B\r\n{part}\r\n\r\n\r\n--B--\r\n"),
    );
}

#[test]
fn a_special_category_boolean_is_redacted_among_other_text() {
    assert_eq!(mask_body("", FORM, "smoker=true,false"), "smoker=false,false");
    assert_eq!(
        mask_body("", "text/xml", "<smoker>\n True\n</smoker>"),
        "<smoker>\n false\n</smoker>"
    );
}

#[test]
fn a_numbered_repeated_or_wrapped_password_is_redacted() {
    for policy in ["", "shared.keep = ['body.*', 'body.*.*']"] {
        for name in ["password1", "new_password_2", "plainPassword[first]", "password[value]"] {
            let masked = mask_body(policy, FORM, &format!("{name}=Harbour-Light5"));
            assert_eq!(masked, format!("{name}=Redacted-0000"));
        }
        assert_body(policy, JSON, r#"{"first_name":{"value":"«Ottoline»"}}"#);
    }
    assert_body("", JSON, r#"{"changePassword":{"status":"«done»"}}"#);
}

#[test]
fn a_login_a_health_record_and_a_code_in_an_envelope_are_not_safe() {
    use shadowtee_masking::{Sensitivity, classify_route, find_safe_kind};
    for (route, expected) in [
        ("/api/Users/login", Sensitivity::Identity),
        ("/magic-links", Sensitivity::Identity),
        ("/account/health", Sensitivity::SpecialCategory),
        ("/api/v1/health/records", Sensitivity::SpecialCategory),
        ("/api/v1/health", Sensitivity::Unknown),
    ] {
        assert_eq!(classify_route(route), expected, "{route}");
    }
    assert_eq!(find_safe_kind(&["response", "result", "code"], |_| false), None);
    assert!(find_safe_kind(&["response", "result_code"], |_| false).is_some());
}

#[test]
fn a_key_that_is_one_name_is_tokenized_without_known_keys() {
    let names = "margaret Okafor margaret_lee annFairweather tregarthen85 user_margaret";
    for name in names.split(' ') {
        assert_body("", JSON, &format!(r#"{{"«{name}»":null,"likes":{{"«{name}»":null}}}}"#));
        assert_body("", JSON, &format!(r#"{{"query":null,"«{name}»":null}}"#));
        assert_body("", FORM, &format!("likes[«{name}»]="));
    }
    assert_body(
        "",
        JSON,
        r#"{"sprocket":{"klarna_fee":null,"qty":null,"signup":null,"unreported":null}}"#,
    );
    assert_body("", JSON, r#"{"user_uuid":null,"customer_klarna_id":null,"userAgent":null}"#);
    assert_body("shared.tokenize = ['body.vorname']", JSON, r#"{"a":{"vorname":null}}"#);
    assert_body("", FORM, "vorname=");
}

#[test]
fn a_personal_boolean_with_an_unknown_name_is_redacted() {
    let body = r#"{"has_lupus":true,"lupus":{"active":true},"vegan":"true","has_more":true,"card":{"is_default":true}}"#;
    assert_eq!(mask_body("", JSON, body), body.replacen("true", "false", 3));
    assert_body("shared.keep = ['body.has_lupus']", JSON, r#"{"has_lupus":true}"#);
    assert_eq!(mask_body("", FORM, "has_lupus=true&paid=true"), "has_lupus=false&paid=true");
    assert_eq!(mask_body("", "text/xml", "<lupus>true</lupus>"), "<lupus>false</lupus>");
    for (policy, expected) in [("", "f"), ("table.t.keep = ['has_lupus']", "t")] {
        let mut masker = create_masker(policy).create_column_masker(
            "public",
            "t",
            "has_lupus",
            ColumnType::Boolean,
        );
        let mut output = String::new();
        masker.mask_value("t", &mut output).unwrap();
        assert_eq!((&*output, masker.is_identity()), (expected, expected == "t"));
    }
}

#[test]
fn a_personal_flag_that_is_a_number_does_not_show_which_it_was() {
    assert_eq!(
        mask_body("", JSON, r#"{"smoker":1,"has_lupus":"1"}"#),
        r#"{"smoker":0,"has_lupus":"0"}"#
    );
    assert_eq!(mask_body("", FORM, "smoker=1&smoker=0"), "smoker=0&smoker=0");
    assert_body("", JSON, r#"{"patient_id":«1»,"sprockets":«1»,"is_paid":«1»}"#);
}

#[test]
fn a_key_that_is_a_postcode_is_tokenized() {
    for policy in ["", "shared.known_keys = ['zip_codes', 'totalByPostalCode', 'postcode_map']"] {
        for postcode in "SW1A1AA eh1-1bb M11AE K1A0B1 1012AB D02X285".split(' ') {
            assert_body(policy, JSON, &format!(r#"{{"a":{{"«{postcode}»":null}}}}"#));
            assert_body(policy, FORM, &format!("a[«{postcode}»]="));
        }
        for name in ["zip_codes", "totalByPostalCode", "postcode_map"] {
            let members = r#"{"«90210»":{"10115":null},"«EH1»":null,"count":null}"#;
            assert_body(policy, JSON, &format!(r#"{{"{name}":{members}}}"#));
            assert_body(policy, FORM, &format!("{name}[«90210»]=&{name}[0]="));
        }
    }
}

#[test]
fn a_key_that_only_resembles_a_postcode_is_kept() {
    for key in
        "p99ms 1080px sha256 x86_64 utf8 line1 e164 h264 ec2id s3url 640x480 90210".split(' ')
    {
        assert_body("", JSON, &format!(r#"{{"a":{{"{key}":null}}}}"#));
    }
    assert_body("", JSON, r#"{"zip":{"plus4":null},"postcodes":[{"line1":null}]}"#);
    assert_body(
        "shared.keep = ['body.by_zip.*.count']",
        JSON,
        r#"{"by_zip":{"90210":{"count":1}}}"#,
    );
}
