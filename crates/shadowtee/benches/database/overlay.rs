//! pgbench on each overlay backend and on a plain directory, alternately.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::{Instant, SystemTime};

use anyhow::{Context, ensure};
use serde_json::json;
use shadowtee_config::{Config, DatabaseConfig, OverlayBackend};
use shadowtee_database::*;
use shadowtee_rpc::{Role, Transport};
use shadowtee_sandbox::{Sandbox, SandboxSpec};
use tokio::process::Command;

use crate::{BINARY, read_proc_field};

const DATABASE: &str = "postgres";
/// About 250 MB of `pgbench_accounts`.
const SCAN_QUERY: &str = "SELECT count(*) FROM public.pgbench_accounts WHERE ctid < '(32000,0)'";

#[derive(clap::Parser)]
pub struct Options {
    /// pgbench's scale factor. Each unit is 15.7 MB.
    #[arg(long, default_value_t = 100)]
    scale: u32,
    /// Where the snapshot and the overlays go. On XFS or Btrfs, reflink is measured too.
    #[arg(long, default_value = "/tmp")]
    directory: PathBuf,
    /// The duration of each pgbench run.
    #[arg(long, default_value_t = 10)]
    seconds: u32,
    /// pgbench's client count.
    #[arg(long, default_value_t = 8)]
    client_count: u32,
    /// How often each measurement is repeated.
    #[arg(long, default_value_t = 3)]
    round_count: usize,
    /// How many FUSE overlays read the same table in the page cache measurement.
    #[arg(long, default_value_t = 50)]
    overlay_count: usize,
    /// Also times this SQL as a migration, and the fetch of the snapshot. See `journal/migrations.md`.
    #[arg(long = "migration", value_name = "SQL")]
    migrations: Vec<String>,
    /// A server parameter for every backend.
    #[arg(long = "setting", value_name = "NAME=VALUE")]
    settings: Vec<String>,
}

struct Bench {
    options: Options,
    programs: Programs,
    sandbox: Sandbox,
    store: SnapshotStore,
    directory: PathBuf,
}

async fn read_output(command: &mut Command) -> anyhow::Result<String> {
    let output = command.output().await?;
    ensure!(output.status.success(), "{output:?}");
    Ok(String::from_utf8(output.stdout)?)
}

impl Bench {
    async fn start_plain_server(
        &self,
        partial: &PartialSnapshot,
        settings: &[(String, String)],
    ) -> anyhow::Result<Server> {
        let spec = ServerSpec {
            programs: &self.programs,
            data_directory: &partial.get_data_directory(),
            relations: None,
            socket_directory: &partial.get_scratch_directory(),
            listen_address: None,
            settings: settings.iter().cloned().collect(),
        };
        Ok(Server::start(&self.sandbox, spec).await?)
    }

    async fn publish(
        &self,
        mut server: Server,
        partial: PartialSnapshot,
    ) -> anyhow::Result<Snapshot> {
        server.stop().await?;
        // A checkpoint that recycles no WAL leaves as little of it as `snapshot create` does.
        let mut server =
            self.start_plain_server(&partial, &[("wal_recycle".into(), "off".into())]).await?;
        server
            .connector()
            .connect(DATABASE)
            .await?
            .batch_execute("SELECT pg_switch_wal(); CHECKPOINT")
            .await?;
        server.stop().await?;
        Ok(partial.publish(SnapshotDescription {
            timestamp: SystemTime::now().into(),
            fingerprint: Default::default(),
            cluster: Some(shadowtee_database::ClusterDescription {
                database_name: DATABASE.into(),
                major_version: self.programs.major_version,
                ..Default::default()
            }),
            named_clusters: Default::default(),
            redis_stores: Default::default(),
        })?)
    }

    /// It is built in place, since a production to copy from would double the disk space.
    async fn create_snapshot(&self) -> anyhow::Result<Snapshot> {
        let partial = self.store.create_partial()?;
        initialize_cluster(&self.sandbox, &self.programs, &partial.get_data_directory()).await?;
        let settings = [
            ("fsync", "off"),
            ("wal_level", "minimal"),
            ("max_wal_senders", "0"),
            ("wal_recycle", "off"),
            ("maintenance_work_mem", "4GB"),
        ];
        let server = self
            .start_plain_server(
                &partial,
                &settings.map(|(name, value)| (name.into(), value.into())),
            )
            .await?;
        let mut command =
            server.connector().create_client_command(&self.programs.get_path("pgbench"), DATABASE);
        read_output(command.args([
            "--initialize",
            "--quiet",
            "--scale",
            &self.options.scale.to_string(),
        ]))
        .await?;
        self.publish(server, partial).await
    }

    async fn open_image(
        &self,
        snapshot: &Snapshot,
        backend: OverlayBackend,
    ) -> Result<DatabaseImage, DatabaseError> {
        let settings = self.options.settings.iter().filter_map(|setting| setting.split_once('='));
        let settings = settings.map(|(name, value)| (name.into(), value.into())).collect();
        let config = DatabaseConfig {
            overlay_backend: Some(backend),
            settings,
            ..DatabaseConfig::default()
        };
        DatabaseImage::open(snapshot, &config, &self.directory).await
    }

    /// Returns the transactions per second of the select-only and the tpcb-like script.
    async fn run_pgbench(
        &self,
        create_command: impl Fn(&Path) -> Command,
    ) -> anyhow::Result<[f64; 2]> {
        let mut rates = [0.0_f64; 2];
        for (script, rate) in ["select-only", "tpcb-like"].into_iter().zip(&mut rates) {
            let Options { seconds, client_count, .. } = self.options;
            let arguments =
                format!("-n -M prepared -b {script} -c {client_count} -j 4 -T {seconds}");
            let output = read_output(
                create_command(&self.programs.get_path("pgbench")).args(arguments.split(' ')),
            )
            .await?;
            let line =
                output.lines().find_map(|line| line.strip_prefix("tps = ")?.split(' ').next());
            *rate = line.context("pgbench printed no rate")?.parse()?;
        }
        Ok(rates.map(f64::round))
    }

    async fn measure_overlay(&self, image: &DatabaseImage) -> anyhow::Result<()> {
        let started_at = Instant::now();
        let database =
            ShadowDatabase::start(&self.sandbox, image, &self.directory.join("overlay")).await?;
        let (start_seconds, initial_size) =
            (started_at.elapsed().as_secs_f32(), database.get_size().await?);
        let [select_rate, tpcb_rate] = self
            .run_pgbench(|path| database.get_first_database().create_client_command(path))
            .await?;
        let query = "SELECT (SELECT sum(bbalance) FROM public.pgbench_branches) = sum(delta) FROM public.pgbench_history";
        ensure!(
            database
                .get_first_database()
                .connect_as_admin()
                .await?
                .query_one(query, &[])
                .await?
                .get::<_, bool>(0),
            "the balances are wrong"
        );
        let result = json!({
            "backend": image.overlay_backend(),
            "start_seconds": start_seconds,
            "initial_mib": initial_size >> 20,
            "final_mib": database.get_size().await? >> 20,
            "select_per_second": select_rate,
            "tpcb_per_second": tpcb_rate,
        });
        println!("{result}");
        database.discard().await;
        Ok(())
    }

    /// Runs on the snapshot's own files, which costs what a plain copy does after it is made, and
    /// returns them as a new snapshot.
    async fn measure_plain_directory(&self, snapshot: Snapshot) -> anyhow::Result<Snapshot> {
        let image = self.open_image(&snapshot, OverlayBackend::Copy).await?;
        snapshot.verify()?;
        let partial = self.store.create_partial()?;
        std::fs::rename(snapshot.get_data_directory(), partial.get_data_directory())?;
        let settings: Vec<_> = image.settings().clone().into_iter().collect();
        let server = self.start_plain_server(&partial, &settings).await?;
        let [select_rate, tpcb_rate] = self
            .run_pgbench(|path| server.connector().create_client_command(path, DATABASE))
            .await?;
        println!(
            "{}",
            json!({ "backend": "plain", "select_per_second": select_rate, "tpcb_per_second": tpcb_rate })
        );
        self.publish(server, partial).await
    }

    async fn measure_migration(&self, snapshot: &Snapshot, script: &str) -> anyhow::Result<()> {
        let image = self.open_image(snapshot, OverlayBackend::Fuse).await?;
        let (directory, started_at) = (self.directory.join("migration"), Instant::now());
        let database = ShadowDatabase::start(&self.sandbox, &image, &directory).await?;
        database.get_first_database().connect_as_admin().await?.batch_execute(script).await?;
        let _migrated_image = database.freeze().await?;
        let seconds = started_at.elapsed().as_secs_f32();
        let layer_mib = shadowtee_overlay::get_directory_size(&directory)? >> 20;
        println!("{}", json!({ "migration": script, "seconds": seconds, "layer_mib": layer_mib }));
        Ok(())
    }

    /// Fetches `snapshot` over loopback, without TLS.
    async fn measure_fetch(&self, snapshot: &Snapshot) -> anyhow::Result<()> {
        let address = shadowtee_testing::allocate_address().to_string();
        let listener = Transport::new(Role::Admin, None)?.bind(&address).await?;
        let _server = listener.serve(self.store.create_router());
        let (directory, mut config) = (tempfile::tempdir_in(&self.directory)?, Config::default());
        config.cluster.data_directory = directory.path().into();
        let (generation, started_at) = (snapshot.to_generation(Some(address)), Instant::now());
        SnapshotStore::new(&config).get_snapshot(&generation).await?;
        let rate = generation.size_bytes as f64 / 1e6 / started_at.elapsed().as_secs_f64();
        println!("{}", json!({ "fetch_megabytes_per_second": rate.round() }));
        Ok(())
    }

    /// This process serves the overlays, so its disk reads are theirs.
    async fn measure_cache_sharing(&self, snapshot: &Snapshot) -> anyhow::Result<()> {
        let image = self.open_image(snapshot, OverlayBackend::Fuse).await?;
        for file in &snapshot.manifest().files {
            let file = File::open(snapshot.get_data_directory().join(&file.path))?;
            rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
        }
        let read_counters = || {
            [
                read_proc_field("/proc/self/io", "read_bytes") >> 20,
                read_proc_field("/proc/self/status", "VmRSS") >> 10,
            ]
        };
        let (mut databases, mut samples) = (Vec::new(), vec![read_counters()]);
        for index in 0..self.options.overlay_count {
            let database = ShadowDatabase::start(
                &self.sandbox,
                &image,
                &self.directory.join(index.to_string()),
            )
            .await?;
            database
                .get_first_database()
                .connect_as_admin()
                .await?
                .batch_execute(SCAN_QUERY)
                .await?;
            databases.push(database);
            samples.push(read_counters());
        }
        let (before, first, last) = (samples[0], samples[1], samples[samples.len() - 1]);
        let result = json!({
            "overlay_count": databases.len(),
            "disk_read_mib_by_first": first[0] - before[0],
            "disk_read_mib_by_others": last[0] - first[0],
            "rss_growth_mib": last[1].saturating_sub(before[1]),
        });
        println!("{result}");
        Ok(())
    }
}

pub async fn run_benchmark(options: Options) -> anyhow::Result<()> {
    let directory = tempfile::tempdir_in(&options.directory)?;
    let mut config = Config::default();
    config.cluster.data_directory = directory.path().into();
    let bench = Bench {
        options,
        programs: find_programs(None, None)?,
        sandbox: Sandbox::create(SandboxSpec {
            helper_program: BINARY.into(),
            ..Default::default()
        })
        .await?
        .0,
        store: SnapshotStore::new(&config),
        directory: directory.path().into(),
    };
    let mut snapshot = bench.create_snapshot().await?;
    println!("{}", json!({ "snapshot_bytes": snapshot.manifest().get_size() }));
    for _ in 0..bench.options.round_count {
        for backend in [OverlayBackend::Fuse, OverlayBackend::Reflink] {
            match bench.open_image(&snapshot, backend).await {
                Ok(image) => bench.measure_overlay(&image).await?,
                Err(error) => eprintln!("{error}"),
            }
        }
        snapshot = bench.measure_plain_directory(snapshot).await?;
    }
    for script in &bench.options.migrations {
        bench.measure_migration(&snapshot, script).await?;
    }
    if !bench.options.migrations.is_empty() {
        bench.measure_fetch(&snapshot).await?;
    }
    bench.measure_cache_sharing(&snapshot).await
}
