//! A node whose state machine does nothing.

use std::path::Path;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use shadowtee_replication::{Group, GroupOptions, Member, Node, RestoreError, StateMachine};
use shadowtee_rpc::{Role, Router, Transport};

use crate::{APPEND, Arguments, GET_CPU_SECONDS, READ_SERIALS};

struct Sink;

impl StateMachine for Sink {
    type Reply = u64;

    fn apply(&mut self, index: u64, _command: Bytes) -> u64 {
        index
    }

    fn snapshot(&self) -> Bytes {
        Bytes::new()
    }

    fn restore(&mut self, _snapshot: Bytes) -> Result<(), RestoreError> {
        Ok(())
    }
}

pub async fn run_node(
    arguments: &Arguments,
    index: usize,
    directory: &Path,
) -> anyhow::Result<ExitCode> {
    let members: Vec<_> = (arguments.addresses.iter().enumerate())
        .map(|(index, address)| Member {
            name: format!("replica-{index}"),
            address: address.clone(),
        })
        .collect();
    let transport = Transport::new(Role::Log, Some(&arguments.credentials_directory))?;
    let node = Node::open(&members[index].name, directory, &transport)?;
    let mut groups = Vec::new();
    for group_index in 0..arguments.group_count {
        let mut options = GroupOptions::new(format!("group-{group_index}"), members.clone());
        options.preferred_leader = Some(members[group_index % members.len()].name.clone());
        options.commit_interval = Duration::from_millis(arguments.commit_interval_ms);
        groups.push(node.start_group(options, Sink).await?);
    }
    let groups: Arc<[Group<Sink>]> = groups.into();

    let mut router = Router::new();
    node.add_methods(&mut router);
    router.add_with_state(APPEND, &groups, |groups, mut request| {
        let proposal = groups[request.header].start_proposal(request.payloads.remove(0));
        async move { Ok(proposal?.wait_for_reply().await?) }
    });
    router.add_with_state(READ_SERIALS, &groups, |groups, (group_index, start)| async move {
        let entries = groups[group_index].read_entries(start..u64::MAX, 8 << 20).await?;
        Ok(entries.iter().filter_map(|it| Some((it.index, parse_serial(&it.command)?))).collect())
    });
    router.add(GET_CPU_SECONDS, |(), _| async { Ok(read_cpu_seconds()) });
    let _server = transport.bind(&members[index].address).await?.serve(router);
    loop {
        for group in groups.iter() {
            group.purge_before(group.find_retention_index(arguments.retention_mib << 20));
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

/// A command repeats its serial number.
fn parse_serial(command: &[u8]) -> Option<u64> {
    let (words, _) = command.as_chunks::<8>();
    words.iter().all(|word| *word == words[0]).then(|| u64::from_le_bytes(words[0]))
}

fn read_cpu_seconds() -> (f64, f64) {
    const TICKS_PER_SECOND: f64 = 100.0;
    let text = std::fs::read_to_string("/proc/self/stat").expect("procfs is mounted");
    let fields: Vec<&str> =
        text.rsplit_once(')').expect("a command name").1.split_whitespace().collect();
    let parse_seconds =
        |field: &str| field.parse::<f64>().expect("a tick count") / TICKS_PER_SECOND;
    (parse_seconds(fields[11]), parse_seconds(fields[12]))
}
