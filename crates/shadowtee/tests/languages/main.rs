//! Unmodified services in Python, Node.js and Java: recorded through the gateway and the recorder,
//! then replayed in the sandbox by a whole cluster.

mod background;
#[allow(dead_code)]
#[path = "../sandbox/canaries.rs"]
mod canaries;
mod late_work;
mod scenario;
#[allow(dead_code)]
#[path = "../sandbox/support.rs"]
mod support;

use std::path::Path;
use std::process::Command;

use shadowtee_testing::tools::{find_node, get_tools_path};

use crate::scenario::{Scenario, Service, get_program_path};
use crate::support::get_successful_stdout;

const JAVA_LIBRARIES: [&str; 4] = ["HikariCP", "postgresql", "slf4j-api", "slf4j-nop"];

fn to_text(path: &Path) -> String {
    path.to_str().unwrap().into()
}

#[test]
fn python_service_replays_with_official_sdks() {
    let scenario = Scenario::start();
    let (environment, source) = (get_tools_path("python"), get_program_path("service.py"));
    // Stripe's SDK trusts only the bundle that it ships, so production replaces that file too.
    let python = environment.join("bin/python");
    let output =
        Command::new(&python).args(["-c", "import stripe; print(stripe.ca_bundle_path)"]).output();
    rustix::mount::mount_bind(
        scenario.get_ca_path(),
        get_successful_stdout(&output.unwrap()).trim(),
    )
    .unwrap();
    scenario.check_service(
        Service {
            command: vec![to_text(&python), to_text(&source)],
            mounts: vec![environment, source],
            environment: vec![
                ("REQUESTS_CA_BUNDLE", to_text(&scenario.get_ca_path())),
                ("PGSSLROOTCERT", to_text(&scenario.get_ca_path())),
            ],
        },
        &[
            "api.stripe.test:443: The client rejected the sandbox's certificate",
            "analytics.test:80",
            "127.0.0.1:8125/udp",
        ],
    );
}

#[test]
fn node_service_replays_with_official_sdks() {
    let scenario = Scenario::start();
    let (modules, source) = (get_tools_path("node/node_modules"), get_program_path("service.cjs"));
    let node = find_node();
    scenario.check_service(
        Service {
            command: vec![to_text(&node), to_text(&source)],
            environment: vec![
                ("NODE_PATH", to_text(&modules)),
                ("NODE_EXTRA_CA_CERTS", to_text(&scenario.get_ca_path())),
            ],
            mounts: vec![node, modules, source],
        },
        &[],
    );
}

#[test]
fn java_service_replays_with_jdbc_and_the_jdk_client() {
    let scenario = Scenario::start();
    let (classes, store) = (scenario.get_path("classes"), scenario.get_path("trust.p12"));
    let libraries = JAVA_LIBRARIES.map(|name| format!("/usr/share/java/{name}.jar")).join(":");
    let class_path = format!("{}:{libraries}", to_text(&classes));
    let mut compile = Command::new("javac");
    compile
        .args(["-Xlint:all,-path", "-Werror", "-cp", &libraries, "-d"])
        .args([&classes, &get_program_path("Service.java")]);
    let mut import = Command::new("keytool");
    import.args(["-importcert", "-noprompt", "-storepass", "production", "-keystore"]).arg(&store);
    import.arg("-file").arg(scenario.get_ca_path());
    for mut command in [compile, import] {
        get_successful_stdout(&command.output().unwrap());
    }
    let trust_options = format!(
        "-Djavax.net.ssl.trustStore={} -Djavax.net.ssl.trustStorePassword=production",
        to_text(&store)
    );
    let jdbc_url = format!(
        "jdbc:postgresql://db.test/shop?user=checkout&password=production-password&sslmode=verify-full&sslrootcert={}",
        to_text(&scenario.get_ca_path())
    );
    scenario.check_service(
        Service {
            command: ["java", "-cp", &class_path, "Service"].map(String::from).into(),
            mounts: vec![classes],
            environment: vec![("JAVA_TOOL_OPTIONS", trust_options), ("JDBC_URL", jdbc_url)],
        },
        &[],
    );
}
