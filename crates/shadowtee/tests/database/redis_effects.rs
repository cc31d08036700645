//! What a copy of Redis reports, undoes and expires.

use std::time::{Duration, SystemTime};

use redis::aio::MultiplexedConnection;
use shadowtee_diff::{Effect, WriteValue};
use shadowtee_sandbox::Sandbox;

use crate::conformance::{StoreClient, check_conformance, undo_writes};
use crate::fixture::{assert_contains, wait_until_ok};
use crate::redis_fixture::*;
use shadowtee_replay::Store;

const KEEP_ALL_POLICY: &str = "redis.'{*name}'.keep = ['key.name', 'value', 'value.*', 'score']";
const SCRIPT: &str = "SET text a EX 1000
    HSET hash x 1 y 2
    RPUSH list a b c
    SADD set a
    ZADD zset 1 a
    XADD stream 1-1 x a";

impl StoreClient for MultiplexedConnection {
    async fn create_sandbox() -> Sandbox {
        create_redis_sandbox().await
    }

    async fn connect(sandbox: &Sandbox) -> Self {
        connect_to_copy(sandbox).await
    }

    async fn list_entries(&mut self) -> String {
        let mut entries = Vec::new();
        for name in run_command::<std::collections::BTreeSet<String>>(self, "KEYS *").await {
            let value: String = run_command(self, &format!("GET {name}")).await;
            entries.push(format!("{name}={value}"));
        }
        entries.join(" ")
    }

    async fn set_value(&mut self, name: &str, value: &str) {
        run_command(self, &format!("SET {name} {value}")).await
    }

    async fn delete_entry(&mut self, name: &str) {
        run_command(self, &format!("DEL {name}")).await
    }

    async fn begin_transaction(&mut self) {
        run_command(self, "MULTI").await
    }

    async fn end_transaction(&mut self, is_committed: bool) {
        run_command(self, if is_committed { "EXEC" } else { "DISCARD" }).await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn redis_and_valkey_conform() {
    for program in list_server_programs() {
        let fixture = RedisFixture::create(&program, "SET old first", KEEP_ALL_POLICY).await;
        check_conformance::<MultiplexedConnection>(&fixture.create_image().await).await;
    }
}

fn format_members<'a>(members: impl Iterator<Item = (&'a str, &'a WriteValue)>) -> String {
    Vec::from_iter(members.map(|(name, value)| format!("{name}={}", format_value(value)))).join(" ")
}

fn format_value(value: &WriteValue) -> String {
    match value {
        WriteValue::Null => "null".into(),
        WriteValue::Number(text) => text.clone(),
        WriteValue::Content { bytes, .. } | WriteValue::Verbatim(bytes) => {
            String::from_utf8_lossy(bytes).into()
        }
        WriteValue::List(elements) => {
            format!("[{}]", Vec::from_iter(elements.iter().map(format_value)).join(" "))
        }
        WriteValue::Map(members) | WriteValue::Headers(members) => {
            format!("{{{}}}", format_members(members.iter().map(|(name, value)| (&**name, value))))
        }
    }
}

/// Formats the writes that changed something.
fn format_effects(effects: &[Effect]) -> String {
    let writes =
        effects.iter().filter_map(Effect::as_write).filter(|write| !write.parts.is_empty());
    let lines = writes.map(|write| {
        let parts = format_members(write.parts.iter().map(|(name, value)| (&**name, value)));
        let key = String::from_utf8_lossy(write.key.as_ref().unwrap());
        format!("{} {} {key}: {parts}", write.source, write.operation)
    });
    Vec::from_iter(lines).join("; ").replace("cache write ", "")
}

impl RedisCopy {
    /// Stops the clock at `time`. It has shown at most `latest_time`.
    async fn start_execution(&self, time: SystemTime, latest_time: SystemTime) {
        self.sandbox.set_clock(time, Some(time));
        self.store.start_execution(latest_time.into()).await.unwrap();
    }

    /// Runs the commands of `script`, which `;` separates, and reads the effects after each.
    async fn execute_script(&mut self, script: &str) -> String {
        let mut effects = Vec::new();
        for line in script.split(';') {
            run_script(&mut self.client, line).await;
            effects.extend(self.store.read_commits().await.unwrap().effects);
        }
        self.store.fold_effects(&mut effects);
        format_effects(&effects)
    }

    async fn describe_state(&mut self) -> String {
        let script = "KEYS s*m;GET text;PEXPIRETIME text;HMGET hash x y z;LRANGE list 0 -1;SMEMBERS set;\
                      ZRANGE zset 0 -1 WITHSCORES;XRANGE stream - +;PEXPIRETIME hash;DBSIZE;\
                      SELECT 2;DBSIZE;SELECT 3;DBSIZE;SELECT 0";
        let mut replies = Vec::<redis::Value>::new();
        for line in script.split(';') {
            replies.push(run_command(&mut self.client, line).await);
        }
        format!("{replies:?}")
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_execution_reports_its_net_changes_which_an_undo_reverts() {
    for program in list_server_programs() {
        let fixture = RedisFixture::create(&program, SCRIPT, KEEP_ALL_POLICY).await;
        let mut copy = fixture.start_copy(&fixture.create_image().await).await;
        copy.store.set_baseline().await.unwrap();
        let (initial_state, time) = (copy.describe_state().await, SystemTime::now());
        let lua = "EVAL redis.call('hincrby','hash','x',4)redis.call('hdel','hash','y') 0";
        for (scripts, expected) in [
            (
                &["SETEX new 60 b", "SET new a;SET new b;PEXPIRE new 60000"][..],
                "new: type=string value=b ttl_ms=60000",
            ),
            (&["SET text b"], "text: value=b ttl_ms=null"),
            (&["SET text b KEEPTTL", "SETRANGE text 0 b"], "text: value=b"),
            (&["EXPIRE hash 5"], "hash: ttl_ms=5000"),
            (&["DEL text", "UNLINK text", "EXPIRE text 0", "GETDEL text"], "text: type=none"),
            (&[lua, "MULTI;DEL hash;HSET hash x 5;EXEC"], "hash: fields={x=5 y=null}"),
            (&["LPUSH list z;LTRIM list 0 2"], "list: added=[z] removed=[c] added_at_head=1"),
            (&["SPOP set;SADD set b"], "set: added=[b] removed=[a]"),
            (&["ZINCRBY zset 1.5 a"], "zset: added=[{member=a score=2.5}]"),
            (&["XADD stream 2-0 x b"], "stream: added=[{id=2-0 fields={x=b}}]"),
            (&["RENAME set other"], "other: type=set added=[a]; set: type=none"),
            (&["SELECT 2;SET text b;SELECT 0"], "cache/2 write text: type=string value=b"),
            (&["SET lock a NX PX 900;DEL lock"], "lock: ttl_ms=900 value=a type=none"),
            (&["RPUSH jobs a;LPOP jobs;RPUSH jobs b;LPOP jobs"], "jobs: added=[a b] type=none"),
            (&["PUBLISH news b"], "cache publish news: command=publish value=b"),
            (&["HSET hash x 1", "SET text b NX", "GET text", "HDEL hash x;HSET hash x 1"], ""),
            (&["HDEL hash z", "HDEL hash z z;HDEL hash z"], "hash: fields={z=null}"),
            (&["SREM set z;ZREM zset z"], "set: removed=[z]; zset: removed=[z]"),
            (&["DEL missing", "UNLINK missing;DEL missing"], "missing: type=none"),
            (&["GETDEL missing", "EXPIRE missing -1", "EXPIREAT missing 1"], "missing: type=none"),
            (&["EXPIRE missing 3", "GETEX missing PX 3000"], "missing: ttl_ms=3000 type=none"),
            (&["PERSIST missing", "GETEX missing PERSIST"], "missing: ttl_ms=null type=none"),
            (&["SET missing b EX 3 XX"], "missing: ttl_ms=3000 value=b type=none"),
            (&["LREM missing 0 a"], "missing: arguments=[0] removed=[a] type=none"),
            (&["LTRIM missing 0 9"], "missing: arguments=[0 9] type=none"),
            (&["LREM list 0 z"], "list: removed=[z]"),
            (&["LREM list 0 c", "RPUSH list c;LREM list 0 c"], "list: removed=[c]"),
            (&["EXPIRE text 5 NX", "PERSIST hash"], ""),
            (&["SPOP missing", "SPOP missing;SPOP missing"], "cache spop missing: command=spop"),
            (&["LPOP missing", "LMPOP 1 missing LEFT"], "missing: arguments=[1 -1] type=none"),
            (&["LPOP list", "LMPOP 1 list LEFT"], "list: removed=[a] removed_at_head=1"),
            (
                &["XADD stream MAXLEN ~ 9 3-0 x b"],
                "cache xtrim stream: command=xtrim arguments=[MAXLEN 9]; stream: added=[{id=3-0 fields={x=b}}]",
            ),
            (
                &["XTRIM stream MAXLEN 9;XADD stream 4-0 x b"],
                "cache xtrim stream: command=xtrim arguments=[MAXLEN 9]; stream: added=[{id=4-0 fields={x=b}}]",
            ),
            (
                &["LTRIM list 0 9", "LTRIM list 0 9;LTRIM list 0 9"],
                "cache ltrim list: command=ltrim arguments=[0 9]",
            ),
            (
                &["ZREMRANGEBYSCORE zset 7 9", "ZREMRANGEBYSCORE zset 7.0 9e0"],
                "cache zremrangebyscore zset: command=zremrangebyscore arguments=[7 9]",
            ),
            (&["DEL new;SET new a", "SET new a"], "new: type=string value=a"),
            (
                &["EXPIRE new 5;SETEX new 60 b", "SETEX new 60 b;EXPIRE new 5 NX"],
                "new: type=string value=b ttl_ms=60000",
            ),
            (&["HSET new b 1 a 2", "HSET new a 2 b 1"], "new: type=hash fields={a=2 b=1}"),
            (&["SADD new b a", "SADD new a b"], "new: type=set added=[a b]"),
            (&["DEL missing text", "DEL missing;DEL text"], "missing: type=none; text: type=none"),
            (&["SREM missing a"], "missing: removed=[a] type=none"),
            (
                &["SREM missing a b", "SREM missing b;SREM missing a b"],
                "missing: removed=[a b] type=none",
            ),
            (
                &["RPOPLPUSH missing list", "LMOVE missing list right LEFT"],
                "cache lmove missing: command=lmove arguments=[list RIGHT LEFT]",
            ),
            (&["SADD new a"], "new: type=set added=[a]"),
            (
                &["DEL new;SADD new a", "UNLINK new;SADD new a"],
                "cache del new: command=del; new: type=set added=[a]",
            ),
            (&["COPY set other DB 2"], "cache/2 write other: type=set added=[a]"),
            (&["MOVE set 3"], "set: type=none; cache/3 write set: type=set added=[a]"),
        ] {
            for script in scripts {
                copy.start_execution(time, time).await;
                assert!(copy.store.take_accessed_keys().is_empty());
                assert_eq!(copy.execute_script(script).await, expected, "{script} on {program:?}");
                assert!(!copy.store.take_accessed_keys().is_empty());
                undo_writes(&copy.store).await;
                assert_eq!(copy.describe_state().await, initial_state, "{script} on {program:?}");
                copy.store.read_commits().await.unwrap();
            }
        }
        assert_contains(
            &copy.execute_script("FLUSHDB;HSET hash x 1").await,
            "hash: type=hash fields={x=1}",
        );
        undo_writes(&copy.store).await;
        assert_eq!(copy.describe_state().await, initial_state, "FLUSHDB on {program:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_expire_on_the_virtual_clock_without_an_effect_and_return_when_it_goes_back() {
    for program in list_server_programs() {
        let fixture = RedisFixture::create(&program, SCRIPT, KEEP_ALL_POLICY).await;
        let mut copy = fixture.start_copy(&fixture.create_image().await).await;
        copy.store.set_baseline().await.unwrap();
        let time = SystemTime::now();
        let later_time = time + Duration::from_secs(2000);
        copy.start_execution(time, time).await;
        copy.execute_script("SETEX short 1 b").await;
        copy.start_execution(later_time, time).await;
        assert_eq!(run_command::<u64>(&mut copy.client, "EXISTS text short").await, 0);
        assert_eq!(copy.store.read_commits().await.unwrap().effects.len(), 0);
        copy.start_execution(time, later_time).await;
        assert_eq!(
            run_command::<Vec<String>>(&mut copy.client, "MGET text short").await,
            ["a", "b"]
        );
        // This expiry is read only after the clock has gone back.
        copy.start_execution(later_time, time).await;
        assert_eq!(run_command::<u64>(&mut copy.client, "EXISTS text short").await, 0);
        copy.start_execution(time, later_time).await;
        assert_eq!(copy.store.read_commits().await.unwrap().effects.len(), 0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_have_their_time_to_live_and_an_expiry_is_none() {
    for program in list_server_programs() {
        let fixture = RedisFixture::create(&program, SCRIPT, KEEP_ALL_POLICY).await;
        let mut copy = fixture.start_copy(&fixture.create_image().await).await;
        let script =
            "SETEX new 60 b\nEVAL redis.call('expire','hash',9) 0\nUNLINK list set\nSET new c NX";
        let expected = "hash: ttl_ms=9000; list: type=none; new: type=string value=b ttl_ms=60000; set: type=none";
        assert_eq!(copy.execute_script(script).await, expected);
        copy.sandbox.set_clock(SystemTime::now() + Duration::from_secs(2000), None);
        wait_until_ok(async || {
            let key_count: u64 = run_command(&mut copy.client, "DBSIZE").await;
            (key_count == 2).then_some(()).ok_or(format!("{key_count} keys"))
        })
        .await;
        assert_eq!(copy.execute_script("PING").await, "");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_have_a_fields_time_to_live_and_removals_that_found_nothing() {
    let [_, valkey] = list_server_programs();
    let fixture = RedisFixture::create(&valkey, SCRIPT, KEEP_ALL_POLICY).await;
    let mut copy = fixture.start_copy(&fixture.create_image().await).await;
    for (script, expected) in [
        ("HEXPIRE hash 30 FIELDS 1 x", "arguments=[FIELDS 1 x] ttl_ms=30000"),
        ("HSETEX hash PX 9000 FIELDS 1 y 3", "arguments=[PXAT FIELDS 1 y 3] ttl_ms=9000"),
        ("DEL missing", "missing: type=none"),
    ] {
        assert_contains(&copy.execute_script(script).await, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_conditional_write_is_reported_once_whether_or_not_its_key_exists() {
    for program in list_server_programs() {
        let fixture = RedisFixture::create(&program, SCRIPT, KEEP_ALL_POLICY).await;
        let mut copy = fixture.start_copy(&fixture.create_image().await).await;
        for (template, existing_key, expected) in [
            ("EXPIRE {} 900", "hash", "ttl_ms=900000"),
            ("GETEX {} PERSIST", "text", "ttl_ms=null"),
            ("GETEX {} EX 900", "text", "ttl_ms=900000"),
            ("SET {} b XX EX 900", "text", "value=b"),
            ("SET {} c XX", "text", "value=c"),
            ("GETDEL {}", "text", "type=none"),
            ("EXPIRE {} 0", "hash", "type=none"),
            ("LREM {} 0 a", "list", "removed=[a]"),
            ("ZADD {} XX 2 a", "zset", "added=[{member=a score=2}]"),
            ("ZREMRANGEBYSCORE {} 0 5", "zset", "type=none"),
            ("XTRIM {} MAXLEN 0", "stream", ": "),
        ] {
            for key in [existing_key, "missing"] {
                let actual = copy.execute_script(&template.replace("{}", key)).await;
                let is_one_write = actual.starts_with(key) && !actual.contains(';');
                assert!(
                    is_one_write && actual.contains(expected),
                    "{template}: {actual} on {program:?}"
                );
                undo_writes(&copy.store).await;
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_write_of_the_servers_table_is_reported_even_if_it_finds_nothing() {
    let [_, valkey] = list_server_programs();
    let fixture = RedisFixture::create(&valkey, SCRIPT, KEEP_ALL_POLICY).await;
    let image = fixture.create_image().await;
    let mut copy = fixture.start_copy(&image).await;
    for (line, expected) in [
        ("HGETDEL missing FIELDS 1 a", "fields={a=null}"),
        ("HGETDEL hash FIELDS 1 absent", "fields={absent=null}"),
        ("HGETDEL hash FIELDS 1 x", "x=null}"),
        ("HGETEX missing EX 9 FIELDS 1 a", "cache hgetex missing"),
        ("HGETEX hash EX 900 FIELDS 1 y", "ttl_ms=900000"),
        ("HEXPIRE hash 9 FIELDS 1 absent", "cache hexpire hash"),
        ("SET absent b IFEQ a", "value=b"),
        ("SETEX text 900 c", "value=c"),
        ("SET text b IFEQ c", "value=b"),
        ("DELIFEQ text b", "text: "),
        ("DELIFEQ lock a", "lock: "),
        ("COPY absent other", "cache copy absent"),
        ("INCRBYFLOAT sum 1.5", "value=1.5"),
        ("SMOVE set other absent", "absent]"),
        ("XACK stream group 99-1", "cache xack stream"),
        ("XDEL stream 99-1", "[99-1]"),
        ("XGROUP DESTROY stream absent", "cache xgroup stream"),
    ] {
        let effects = copy.execute_script(line).await;
        assert_contains(&effects, expected);
    }
    let reads = "GET a;HGETEX hash FIELDS 1 y;SORT a;BITFIELD a GET u8 0;XINFO STREAM stream";
    assert_eq!(copy.execute_script(reads).await, "");
}

#[tokio::test(flavor = "multi_thread")]
async fn all_copies_iterate_over_a_hash_table_in_one_order() {
    let lines = (0..600).map(|index| format!("SET key{index} a\nSADD set member{index}"));
    let script = Vec::from_iter(lines).join("\n");
    for program in list_server_programs() {
        let fixture = RedisFixture::create(&program, &script, KEEP_ALL_POLICY).await;
        let (image, mut replies) = (fixture.create_image().await, Vec::new());
        for _ in 0..2 {
            let mut copy = fixture.start_copy(&image).await;
            for command in ["SCAN 0 COUNT 1000", "SMEMBERS set"] {
                replies.push(run_command::<redis::Value>(&mut copy.client, command).await);
            }
        }
        assert!(replies[..2] == replies[2..], "{program:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_small_hash_or_set_keeps_its_order_in_a_copy_and_after_an_undo() {
    let [_, valkey] = list_server_programs();
    let script = "HSET hash z 1 x 2 y 3\nSADD set z x y";
    let fixture = RedisFixture::create(&valkey, script, KEEP_ALL_POLICY).await;
    let mut copy = fixture.start_copy(&fixture.create_image().await).await;
    copy.store.set_baseline().await.unwrap();
    for _ in 0..2 {
        for command in ["HKEYS hash", "SMEMBERS set"] {
            let names: Vec<String> = run_command(&mut copy.client, command).await;
            assert_eq!(names, ["z", "x", "y"], "{command}");
        }
        copy.execute_script("DEL hash set").await;
        undo_writes(&copy.store).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_does_not_order_the_tokens_of_integers_by_their_values() {
    let [_, valkey] = list_server_programs();
    let numbers = Vec::from_iter((41000..41050).map(|number| number.to_string())).join(" ");
    // With a member that is no integer, the copy keeps the order of the snapshot.
    let script = format!("SADD set {numbers}\nSADD set other");
    let fixture = RedisFixture::create(&valkey, &script, "redis.set = {}").await;
    let mut copy = fixture.start_copy(&fixture.create_image().await).await;
    let tokens: Vec<String> = run_command(&mut copy.client, "SMEMBERS set").await;
    assert!(tokens.len() == 51 && tokens.is_sorted(), "{tokens:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_trim_and_a_pop_of_a_missing_list_have_equal_effects() {
    let fixture = RedisFixture::create(&list_server_programs()[0], "", KEEP_ALL_POLICY).await;
    let mut copy = fixture.start_copy(&fixture.create_image().await).await;
    for (trim, pop) in [
        ("LTRIM missing 10 -1", "LPOP missing 10"),
        ("LTRIM missing 0 -2", "RPOP missing"),
        ("ZREMRANGEBYRANK missing 0 2", "ZPOPMIN missing 3"),
        ("ZREMRANGEBYRANK missing -3 -1", "ZPOPMAX missing 3"),
    ] {
        undo_writes(&copy.store).await;
        let expected = copy.execute_script(trim).await;
        undo_writes(&copy.store).await;
        assert_contains(&expected, "arguments=");
        assert_eq!(copy.execute_script(pop).await, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refused_setting_and_a_full_copy_are_errors() {
    let mut fixture = RedisFixture::create(&list_server_programs()[0], "", "").await;
    fixture.config_mut().max_memory = bytesize::ByteSize::mib(8);
    let mut copy = fixture.start_copy(&fixture.create_image().await).await;
    for line in ["SETRANGE large 20000000 a", "SET other a"] {
        _ = redis::Cmd::new()
            .arg(Vec::from_iter(line.split(' ')))
            .exec_async(&mut copy.client)
            .await;
    }
    assert_contains(&copy.store.read_commits().await.unwrap_err().to_string(), "max_memory");

    fixture.config_mut().settings.insert("unknown-directive".into(), "1".into());
    let (image, sandbox) = (fixture.create_image().await, create_redis_sandbox().await);
    let result = image.start_copy(&sandbox, &fixture.directory.path().join("copy")).await;
    assert_contains(&result.err().unwrap().to_string(), "unknown-directive");
}
