//! The library's build, its installation and the self-test.

use std::process::Command;

use shadowtee_branch::{FallbackReason, install, run_self_test};
use shadowtee_testing::run_expecting;

use crate::server::{execute, get_fallback_reason, try_execute, with_each_release};

#[tokio::test]
async fn the_self_test_passes_repeatedly() {
    with_each_release("", async |server| {
        for _ in 0..2 {
            run_self_test(&server.extension, &server.applier, &server.config).await.unwrap();
        }
    })
    .await;
}

#[tokio::test]
async fn a_table_is_refused_until_it_is_converted() {
    with_each_release("CREATE TABLE events (id int) PARTITION BY LIST (id)", async |server| {
        server.apply("CREATE TABLE items (id int); CREATE TABLE other_events PARTITION OF events DEFAULT").await;
        let (mut branch, service) = server.open_branch(0).await;
        for statement in ["INSERT INTO items VALUES (1)", "INSERT INTO events VALUES (1)", "TABLE items"] {
            assert_eq!(try_execute(&service, statement).await, "ERROR 0A000");
            assert_eq!(get_fallback_reason(&branch), Some(FallbackReason::UnsupportedRelation));
        }
        install(&server.applier).await.unwrap();
        branch.reset(server.apply("").await.into()).await.unwrap();
        let statements = "INSERT INTO items VALUES (1); INSERT INTO events VALUES (2); TABLE items; TABLE events";
        assert_eq!(execute(&service, statements).await, "1 2");
        assert_eq!(execute(&server.applier, "TABLE items; TABLE events").await, "");
    })
    .await;
}

/// An error's `siglongjmp` would skip a destructor.
#[test]
fn the_extension_has_no_destructors() {
    for major_version in 14..=18 {
        let mut command = Command::new("rustc");
        command
            .arg(concat!(env!("CARGO_MANIFEST_DIR"), "/extension/lib.rs"))
            .args(["--crate-type=cdylib", "--edition=2024", "--cfg=embedded", "-Cpanic=abort"])
            .args([&format!("--cfg=postgres=\"{major_version}\""), "--emit=llvm-ir=-"]);
        let llvm_ir = run_expecting(0, &mut command);
        assert!(llvm_ir.contains("@_PG_init("));
        assert_eq!(llvm_ir.lines().find(|line| line.contains(" core::ptr::drop_")), None);
    }
}
