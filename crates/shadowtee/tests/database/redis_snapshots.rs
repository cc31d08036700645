//! What a snapshot of Redis holds, and what it does to production.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use shadowtee_redis::read_info_field;

use crate::fixture::*;
use crate::redis_fixture::*;

const PLANTED_VALUES: [&str; 14] = [
    "zora.quill",
    "Quillfeather",
    "4242424242424242",
    "Larkspur",
    "7700900123",
    "Marrowgate",
    "Thistlewood",
    "Pemberly",
    "Oakhollow",
    "Wrenfield",
    "Ashgrove",
    "Bramblewick",
    "Fenwicke",
    "Gallowglass",
];
const SCRIPT: &str = r#"
    HSET profile:zora.quill@mail.test name Quillfeather points 120 +447700900123 mobile
    SET order:1234 {"status":"paid","card":"4242424242424242","street":"Larkspur"} EX 5000
    RPUSH recent:1234 Marrowgate Thistlewood
    SADD friends:1234 Pemberly
    ZADD ranks 7.5 Oakhollow inf Wrenfield
    XADD events 5-1 name Ashgrove
    XGROUP CREATE events workers 5-1
    SET session:Bramblewick Fenwicke
    SELECT 3
    SET other 1
    SELECT 0"#;
const POLICY: &str = r#"
    redis."profile:{email}".keep = ["value.points"]
    redis."order:{id}".keep = ["key.id", "value.status", "value.card"]
    redis."{kind}:{id}".keep = ["key.kind", "key.id"]
    redis."session:{token}" = {}
    redis.ranks.keep = ["score"]"#;

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_has_the_tokens_of_captures_and_no_planted_value() {
    for program in list_server_programs() {
        let mut fixture = RedisFixture::create(&program, SCRIPT, POLICY).await;
        let mut pipeline = redis::pipe();
        pipeline.cmd("SET").arg(("blob:1", &b"\x80\x04\x95\x0bGallowglass."[..]));
        pipeline.cmd("SET").arg(("packed:1", &b"\x81\xa4name\xabGallowglass"[..]));
        pipeline.cmd("SET").arg((&b"\xffGallowglass"[..], 1));
        pipeline.cmd("SET").arg(("undeclared:user:Gallowglass", "Gallowglass"));
        pipeline.exec_async(&mut fixture.production.client).await.unwrap();
        let image = fixture.create_image().await;
        for value in PLANTED_VALUES {
            assert_eq!(
                find_files_containing(fixture.directory.path(), value),
                Vec::<std::path::PathBuf>::new(),
                "{value}"
            );
        }
        let RedisCopy { client, .. } = &mut fixture.start_copy(&image).await;
        let tokenize = |text| fixture.builder.masker.tokenize_text(text);
        let mut read_text =
            async |line: &str| run_command::<Vec<String>>(client, line).await.join(" ");
        let profile = format!("profile:{}", tokenize("zora.quill@mail.test"));
        let fields =
            read_text(&format!("HMGET {profile} name points {}", tokenize("+447700900123"))).await;
        assert_eq!(fields, format!("{} 120 {}", tokenize("Quillfeather"), tokenize("mobile")));
        let (card, street) = (tokenize("4242424242424242"), tokenize("Larkspur"));
        let expected = format!(r#"{{"status":"paid","card":"{card}","street":"{street}"}}"#);
        assert_eq!(read_text("GET order:1234").await, expected);
        assert_eq!(read_text("LRANGE recent:1234 0 -1").await, tokenize("Marrowgate Thistlewood"));
        assert_eq!(read_text("SMEMBERS friends:1234").await, tokenize("Pemberly"));
        let expected = format!("{} 7.5 {} inf", tokenize("Oakhollow"), tokenize("Wrenfield"));
        assert_eq!(read_text("ZRANGE ranks 0 -1 WITHSCORES").await, expected);
        assert_eq!(
            read_text(&format!("GET session:{}", tokenize("Bramblewick"))).await,
            tokenize("Fenwicke")
        );
        let packed: Vec<u8> = run_command(client, "GET packed:1").await;
        assert_eq!(packed, [b"\x81\xa4name\xab", tokenize("Gallowglass").as_bytes()].concat());
        let entries: Vec<((String, Vec<String>),)> = run_command(client, "XRANGE events - +").await;
        assert_eq!(entries, [(("5-1".into(), vec!["name".into(), tokenize("Ashgrove")]),)]);
        let unread: redis::Value =
            run_command(client, "XREADGROUP GROUP workers a STREAMS events >").await;
        assert_eq!(unread, redis::Value::Nil);
        assert!((4000..=5000).contains(&run_command::<i64>(client, "TTL order:1234").await));
        // The two keys with binary parts are omitted, and database 3 is not selected.
        assert_eq!(run_command::<u64>(client, "DBSIZE").await, 9);
        assert!(!run_command::<String>(client, "INFO keyspace").await.contains("db3"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn production_gets_only_bounded_reads_at_a_bounded_rate() {
    const ELEMENT_COUNT: usize = 1000;
    let mut fixture = RedisFixture::create(&list_server_programs()[0], "", "").await;
    let mut pipeline = redis::pipe();
    pipeline.cmd("SELECT").arg(3).cmd("SET").arg(("text", "a ".repeat(100_000)));
    for index in 0..ELEMENT_COUNT {
        pipeline.cmd("HSET").arg(("hash", index, index)).cmd("RPUSH").arg(("list", index));
        pipeline.cmd("SADD").arg(("set", index)).cmd("ZADD").arg(("zset", index, index));
        pipeline.cmd("XADD").arg(("stream", "*", "field", index));
    }
    pipeline
        .cmd("CONFIG")
        .arg("RESETSTAT")
        .exec_async(&mut fixture.production.client)
        .await
        .unwrap();
    let config = fixture.config_mut();
    (config.database_indexes, config.max_read_rate) = (vec![0, 3], 10_000);
    let started_at = Instant::now();
    let image = fixture.create_image().await;
    // The five collections have 9,000 strings in their replies.
    assert!(started_at.elapsed() >= Duration::from_millis(900));

    let info: String = run_command(&mut fixture.production.client, "INFO all").await;
    assert_eq!(read_info_field(&info, "total_forks"), Some("0"));
    let counts =
        info.lines().filter_map(|line| line.strip_prefix("cmdstat_")?.split_once(":calls="));
    let counts =
        BTreeMap::from_iter(counts.map(|(name, rest)| (name, rest.split(',').next().unwrap())));
    let expected = "auth config|resetstat getrange hscan info lrange memory|usage pttl scan select \
                    sscan type xinfo|groups xrange zscan";
    let names = counts.keys().copied().filter(|name| !name.starts_with("client"));
    assert_eq!(BTreeSet::from_iter(names), BTreeSet::from_iter(expected.split(' ')));
    assert_eq!((counts["lrange"], counts["xrange"]), ("8", "8"));

    let RedisCopy { client, .. } = &mut fixture.start_copy(&image).await;
    run_command::<()>(client, "SELECT 3").await;
    let mut sizes = Vec::new();
    for name in run_command::<Vec<String>>(client, "KEYS *").await {
        let command = match run_command::<String>(client, &format!("TYPE {name}")).await.as_str() {
            "string" => "STRLEN",
            "hash" => "HLEN",
            "list" => "LLEN",
            "set" => "SCARD",
            "zset" => "ZCARD",
            _ => "XLEN",
        };
        sizes.push(run_command::<usize>(client, &format!("{command} {name}")).await);
    }
    sizes.sort_unstable();
    assert_eq!(sizes, [&[ELEMENT_COUNT; 5][..], &[200_000]].concat());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_has_no_user_name_from_a_field_name() {
    let script = r#"
        HSET online:users annlee 1 status 1
        HSET presence bobray 1
        SET cache:1 {"seen":{"cydiaz":1}}
        HSET followers:7 deefox 1
        HSET gizmo:7 sprocket 1"#;
    let policy = "redis.'followers:{id}' = {}\nredis.'gizmo:{id}'.keep = ['key.id']";
    let fixture = RedisFixture::create(&list_server_programs()[0], script, policy).await;
    let _image = fixture.create_image().await;
    let is_stored = |text: &&str| !find_files_containing(fixture.directory.path(), text).is_empty();
    let names = ["annlee", "bobray", "cydiaz", "deefox", "sprocket", "status"];
    assert_eq!(Vec::from_iter(names.into_iter().filter(is_stored)), ["sprocket", "status"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn large_keys_fit_a_small_output_buffer_and_an_oversized_key_is_not_read() {
    const LONG_LIST_LENGTH: usize = 64;
    let policy = "redis.'list:{id}'.keep = ['key.id', 'value']";
    let mut fixture = RedisFixture::create(&list_server_programs()[0], "", policy).await;
    let (mut pipeline, element) = (redis::pipe(), "a ".repeat(50 << 10));
    pipeline.cmd("CONFIG").arg(("SET", "client-output-buffer-limit", "normal 4mb 0 0"));
    pipeline.cmd("SETRANGE").arg(("oversized", 60 << 20, "a"));
    pipeline.cmd("RPUSH").arg(("list:0", vec![&element; LONG_LIST_LENGTH]));
    for index in 1..=40 {
        pipeline.cmd("RPUSH").arg((format!("list:{index}"), &element, &element));
    }
    pipeline.exec_async(&mut fixture.production.client).await.unwrap();
    let image = fixture.create_image().await;
    let RedisCopy { client, .. } = &mut fixture.start_copy(&image).await;
    assert_eq!(run_command::<usize>(client, "DBSIZE").await, 41);
    assert_eq!(run_command::<usize>(client, "LLEN list:0").await, LONG_LIST_LENGTH);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_that_lacks_a_configured_store_is_lost() {
    let mut fixture = RedisFixture::create(&list_server_programs()[0], "", "").await;
    let (snapshot, config) =
        (fixture.builder.create_snapshot().await.unwrap(), &mut fixture.builder.config);
    snapshot.check_stores(config).unwrap();
    config.redis_stores.insert("later".into(), Default::default());
    let error = snapshot.check_stores(config).unwrap_err();
    assert!(error.is_snapshot_lost());
    assert_contains(&error.to_string(), "database.redis.later.addresses");
    config.named_databases.insert("billing".into(), Default::default());
    assert_contains(&snapshot.check_stores(config).unwrap_err().to_string(), "postgresql.billing");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failed_snapshot_names_the_store_and_no_secret() {
    let mut fixture =
        RedisFixture::create(&list_server_programs()[0], "SET user:Quillfeather 1", "").await;
    run_script(&mut fixture.production.client, "ACL SETUSER reader resetkeys ~other:*").await;
    let refused_url = fixture.production.format_source_url();
    let wrong_url = refused_url.replace("reader-password", "Quillfeather");
    for (url, expected) in [
        (refused_url, "NOPERM"),
        (wrong_url, "WRONGPASS"),
        ("Quillfeather".into(), "source_url is invalid"),
    ] {
        fixture.config_mut().source_url = Some(url);
        let message = fixture.builder.create_snapshot().await.unwrap_err().to_string();
        assert_contains(&message, "database.redis.cache");
        assert_contains(&message, expected);
        assert!(!message.contains("Quillfeather"), "{message}");
    }
}
