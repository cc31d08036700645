//! `shadowtee up` with three controllers, each of which serves the UI.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::{SocketAddr, TcpStream};
use std::process::{Command, Stdio};

use rustix::process::Signal;
use serde_json::Value;
use shadowtee_config::Config;
use shadowtee_testing::processes::{ChildGuard, ProcessHandle, list_process_tree};
use shadowtee_testing::{
    PYTHON, allocate_address, format_python_service, run_expecting, wait_until, write_fixed_key,
};
use tempfile::TempDir;

use crate::browser::Browser;

const SERVICE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/web/service.py");
const POLICY: &str = "[inbound.'GET /cart']
    keep = ['header.x-step', 'header.x-request-id', 'response.*']";

pub struct Fixture {
    pub config: Config,
    pub browser: Browser,
    supervisor: ChildGuard,
    _production: ChildGuard,
    pub directory: TempDir,
}

fn build_command(directory: &TempDir, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_shadowtee"));
    command.args(arguments.split(' ')).current_dir(directory).env_remove("SHADOWTEE_CONFIG");
    command
}

fn format_config(upstream: SocketAddr) -> String {
    let mut text = format!(
        "cluster = {{ credentials_directory = 'credentials', shard_count = 1 }}
         capture = {{ session_key.header = 'x-customer-id', max_body_bytes = '16KiB' }}
         storage.closing_lag = '3s'
         replay = {{ candidate = 'faulty', control = 'correct', call_window = '100ms' }}
         gateway.edge = {{ listen = '{}', upstream = 'http://{upstream}', agent = 'local' }}
         agent.local.idle_priority = false
         worker.worker-1 = {{}}\n",
        allocate_address()
    );
    for number in 1..=3 {
        let [log, controller, ui, metrics] = [(); 4].map(|()| allocate_address());
        text += &format!(
            "log.log-{number}.address = '{log}'
             controller.controller-{number} = {{ address = '{controller}', ui_listen = '{ui}', metrics_listen = '{metrics}' }}\n"
        );
    }
    for variant in ["correct", "faulty", "fixed", "reporting", "broken"] {
        text += &format_python_service(variant, SERVICE_PATH, &[("VARIANT", variant)]);
    }
    text
}

impl Fixture {
    /// Starts run 1, which is live, against the variant `faulty`.
    pub async fn start() -> Self {
        let (directory, upstream) = (TempDir::new().unwrap(), allocate_address());
        let path = directory.path().join("shadowtee.toml");
        fs::write(&path, format_config(upstream)).unwrap();
        fs::write(directory.path().join("policy.toml"), POLICY).unwrap();
        run_expecting(0, &mut build_command(&directory, "init"));
        write_fixed_key(directory.path());
        let mut command = Command::new(PYTHON);
        command.arg(SERVICE_PATH).env("LISTEN_ADDRESS", upstream.to_string());
        let production = ChildGuard(command.spawn().unwrap());
        wait_until("production listens", || TcpStream::connect(upstream).ok());
        let mut command = build_command(&directory, "up --json");
        let mut supervisor = ChildGuard(command.stdout(Stdio::piped()).spawn().unwrap());
        let line = BufReader::new(supervisor.0.stdout.as_mut().unwrap()).lines().next();
        line.expect("`up` failed").unwrap();
        let (config, browser) = (Config::load(&path).unwrap(), Browser::start().await);
        Self { config, browser, supervisor, _production: production, directory }
    }

    /// Returns the output of `shadowtee` with `arguments`, which are separated by spaces.
    pub fn run_command(&self, expected_status: i32, arguments: &str) -> String {
        run_expecting(expected_status, &mut build_command(&self.directory, arguments))
    }

    pub fn read_json(&self, arguments: &str) -> Value {
        let output = build_command(&self.directory, arguments).arg("--json").output().unwrap();
        serde_json::from_slice(&output.stdout).unwrap_or_default()
    }

    /// Sends one request for each of `steps`, with the request ID `CUSTOMER-STEP`.
    pub fn send_requests(&self, customer: u32, path: &str, steps: impl IntoIterator<Item = u32>) {
        for step in steps {
            let mut command = Command::new("curl");
            command.args(["--silent", "--fail", "--noproxy", "*"]);
            command.arg("--header").arg(format!("x-customer-id: {customer}"));
            command.arg("--header").arg(format!("x-step: {step}"));
            command.arg("--header").arg(format!("x-request-id: {customer}-{step}"));
            run_expecting(
                0,
                command.arg(format!("http://{}{path}", self.config.gateways["edge"].listen)),
            );
        }
    }

    pub fn get_ui_address(&self, controller: &str) -> SocketAddr {
        self.config.controllers[controller].ui_listen.unwrap()
    }

    /// Opens `target` in the UI of `controller-1`.
    pub async fn open_page(&self, target: &str) {
        let url = format!("http://{}{target}", self.get_ui_address("controller-1"));
        self.browser.client.goto(&url).await.unwrap();
    }

    /// Submits the admin token on the current page.
    pub async fn sign_in(&self) {
        let path = self.directory.path().join("credentials/ui-admin.token");
        self.submit_token(fs::read_to_string(path).unwrap().trim()).await;
        self.browser.find("//h1[.!='Sign in']").await;
    }

    pub async fn submit_token(&self, token: &str) {
        self.browser.enter_text("token", token).await;
        self.browser.click("//button[.='Sign in']").await;
    }

    pub fn find_node(&self, name: &str) -> ProcessHandle {
        let mut processes = list_process_tree(self.supervisor.0.id()).into_iter();
        processes
            .find(|process| process.command_line.contains(&format!(" --name {name} ")))
            .unwrap()
    }
}

impl Drop for Fixture {
    /// A paused node would outlive its supervisor.
    fn drop(&mut self) {
        for process in list_process_tree(self.supervisor.0.id()) {
            process.try_send_signal(Signal::KILL);
        }
    }
}
