//! Draws random faults.
//!
//! Any number of hosts may crash, pause or lose power at once. Only one, the victim, ever loses
//! synced data, because an entry is acknowledged with two copies.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;

use crate::World;
use crate::disk::Image;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    PowerLoss,
    FailureInsideWrite,
    PowerLossEverywhere,
    Pause,
    Isolation,
    OneWayPartition,
    ConnectionReset,
    SlowNetwork,
    SlowDisk,
    FullDisk,
    ClockRate,
    ClockJump,
    EmptyDisk,
    OldDisk,
    Corruption,
    /// The victim forgets entries while their only other copy is unreachable.
    LossAcrossPartitions,
    Heal,
}

/// The faults and their relative frequencies.
const FAULTS: [(Fault, u32); 18] = [
    (Fault::Kill, 2),
    (Fault::PowerLoss, 2),
    (Fault::FailureInsideWrite, 6),
    (Fault::PowerLossEverywhere, 1),
    (Fault::Pause, 2),
    (Fault::Isolation, 5),
    (Fault::OneWayPartition, 2),
    (Fault::ConnectionReset, 1),
    (Fault::SlowNetwork, 1),
    (Fault::SlowDisk, 1),
    (Fault::FullDisk, 2),
    (Fault::ClockRate, 1),
    (Fault::ClockJump, 1),
    (Fault::EmptyDisk, 2),
    (Fault::OldDisk, 3),
    (Fault::Corruption, 2),
    (Fault::LossAcrossPartitions, 1),
    (Fault::Heal, 14),
];

/// Injects the faults of one run.
pub struct FaultInjector {
    victim_index: usize,
    backups: Vec<Image>,
    may_corrupt: bool,
    /// How many faults have been injected.
    pub fault_count: u64,
}

impl FaultInjector {
    /// Chooses a victim. If `may_corrupt`, its files are also damaged in place.
    pub fn new(world: &mut World, may_corrupt: bool) -> Self {
        if may_corrupt {
            world.tolerated_aborts.push("is corrupt");
        }
        let victim_index = world.rng.random_range(0..world.hosts.len());
        Self { victim_index, backups: Vec::new(), may_corrupt, fault_count: 0 }
    }

    /// Runs `world` for `duration` with a fault about twice a second, then ends all faults.
    pub fn run_with_faults(&mut self, world: &mut World, duration: Duration) {
        let end = world.elapsed() + duration;
        while world.elapsed() < end {
            if world.rng.random_bool(0.2) {
                let mut backup = world.hosts[self.victim_index].disk.0.lock().durable_image.clone();
                backup.lose_power(&mut world.rng);
                self.backups.push(backup);
            }
            let (fault, _) =
                *FAULTS.choose_weighted(&mut world.rng, |it| it.1).expect("valid weights");
            self.inject_fault(world, fault);
            let max_gap_ms = if matches!(fault, Fault::Heal) { 2500 } else { 700 };
            let gap = Duration::from_millis(world.rng.random_range(0..max_gap_ms));
            world.run_for(gap);
        }
        self.inject_fault(world, Fault::Heal);
    }

    fn inject_fault(&mut self, world: &mut World, fault: Fault) {
        let host_count = world.hosts.len();
        let index = world.rng.random_range(0..host_count);
        let downtime = Duration::from_millis(world.rng.random_range(0..2000));
        let victim_disk = world.hosts[self.victim_index].disk.clone();
        tracing::warn!(?fault, index, victim = self.victim_index, ms = world.now_ms, "injecting");
        self.fault_count += u64::from(!matches!(fault, Fault::Heal));
        let World { hosts, rng, links, .. } = world;
        let host = &mut hosts[index];
        let name = host.name.clone();
        match fault {
            Fault::Kill => world.crash_host(index, false, downtime),
            Fault::PowerLoss => world.crash_host(index, true, downtime),
            Fault::FailureInsideWrite => {
                host.is_power_failing = rng.random_bool(0.7);
                host.disk.0.lock().operations_until_failure = Some(rng.random_range(0..40));
            }
            Fault::PowerLossEverywhere => {
                (0..host_count).for_each(|it| world.crash_host(it, true, downtime))
            }
            Fault::Pause => host.is_paused = true,
            Fault::Isolation => world.isolate_host(index),
            Fault::LossAcrossPartitions => {
                self.inject_fault(world, Fault::Heal);
                world.isolate_host((self.victim_index + 1) % host_count);
                world.run_for(downtime * 2);
                world.isolate_host((self.victim_index + 2) % host_count);
                self.inject_fault(world, Fault::OldDisk);
                world.run_for(downtime * 2);
            }
            Fault::OneWayPartition => {
                let other = hosts[rng.random_range(0..host_count)].name.clone();
                links.lock().blocked.insert((name, other));
            }
            Fault::ConnectionReset => links.lock().reset_connections(&name),
            Fault::SlowNetwork => links.lock().max_delay_ms = rng.random_range(5..200),
            Fault::SlowDisk => host.max_disk_latency_ms = rng.random_range(10..400),
            Fault::FullDisk => host.disk.0.lock().free_bytes = Some(rng.random_range(0..3000)),
            Fault::ClockRate => host.clock_rate = rng.random_range(0.3..4.0),
            Fault::ClockJump => {
                host.process.iter_mut().for_each(|it| it.clock_debt += downtime * 30)
            }
            Fault::EmptyDisk | Fault::OldDisk => {
                let backup = self.backups.choose(rng).filter(|_| matches!(fault, Fault::OldDisk));
                let is_reboot = rng.random();
                world.crash_host(self.victim_index, is_reboot, downtime / 4);
                victim_disk.0.lock().durable_image = backup.cloned().unwrap_or_default();
            }
            Fault::Corruption if self.may_corrupt => {
                let file = victim_disk.0.lock().durable_image.corrupt_byte(rng);
                tracing::warn!(file, "corrupted");
            }
            Fault::Corruption => {}
            Fault::Heal => {
                let mut links = links.lock();
                links.blocked.clear();
                links.max_delay_ms = 2;
                for host in hosts {
                    (host.is_paused, host.clock_rate, host.max_disk_latency_ms) = (false, 1.0, 2);
                    host.disk.0.lock().free_bytes = None;
                }
            }
        }
    }
}
