//! A service from an OCI image.

use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::json;
use shadowtee_config::ServiceConfig;
use shadowtee_sandbox::{ProcessSpec, Sandbox, SandboxSpec, Service};

use crate::oci_layout::{compute_digest, get_blob_path, write_layout};
use crate::support::*;

const BUILD_LAYERS: &str = "
mkdir -p base/bin base/etc base/srv base/sdk top/srv
cp /bin/busybox base/bin/ && for name in sh ls cat cmp; do ln -s busybox base/bin/$name; done
ln -s /run/systemd/resolv.conf base/etc/resolv.conf
echo public roots >base/sdk/cacert.pem
touch base/srv/deleted top/srv/.wh.deleted top/srv/added
chmod 555 base/srv
tar -C base -czf base.layer . && tar -C top -cf top.layer .";
const ENTRY_POINT: &str = "echo $GREETING; ls; ls /usr; cat /etc/resolv.conf; cmp /sdk/cacert.pem $SSL_CERT_FILE && echo ok >/srv/new";
const EXPECTED_OUTPUT: &str = "hello\nadded\nnameserver 127.0.0.53\n";

/// Writes the layout `image` and the archive `image.tar`. Returns the path of a layer's blob.
fn build_image(workspace: &Workspace) -> PathBuf {
    let run_script = |script: &str| {
        get_successful_stdout(
            &Command::new("sh")
                .args(["-ec", script])
                .current_dir(workspace.path())
                .output()
                .unwrap(),
        )
    };
    run_script(BUILD_LAYERS);
    let layers =
        ["base.layer", "top.layer"].map(|name| std::fs::read(workspace.path().join(name)).unwrap());
    let config = json!({"config": {
        "Entrypoint": ["sh", "-c"], "Cmd": [ENTRY_POINT], "Env": ["GREETING=hello"], "WorkingDir": "/srv",
    }});
    let layout = workspace.path().join("image");
    write_layout(&layout, &layers, &config);
    run_script("tar -C image -cf image.tar . && chmod -R a+rX image image.tar");
    get_blob_path(&layout, &compute_digest(&layers[1]))
}

#[test]
fn runs_the_entry_point_of_a_layout_and_of_an_archive() {
    for user in USERS {
        let workspace = Workspace::create(user);
        build_image(&workspace);
        for image in ["image", "image.tar"] {
            let output = workspace.create_exec_command(&["--image", image]).output().unwrap();
            assert_eq!(get_successful_stdout(&output), EXPECTED_OUTPUT);
            assert_contains(&get_stderr(&output), "/usr: No such file");
        }
    }
}

#[test]
fn refuses_a_corrupt_image() {
    let workspace = Workspace::create(User::Root);
    std::fs::write(build_image(&workspace), "corrupt").unwrap();
    for (image, expected) in [
        ("image", "does not match its digest"),
        ("top.layer", "index.json"),
        ("base.layer", "uncompressed tar"),
    ] {
        let output = workspace.run_script(&["--image", image], "echo started");
        assert_eq!(output.status.code(), Some(2));
        assert_contains(&get_stderr(&output), expected);
    }
}

#[tokio::test]
async fn unpacks_once_into_a_hidden_cache_that_no_run_changes() {
    let workspace = Workspace::create(User::Root);
    build_image(&workspace);
    let data_directory = workspace.path().join("data");
    let spec = SandboxSpec {
        image_directory: Some(data_directory.join("images")),
        hidden_paths: vec![data_directory.clone()],
        ..build_sandbox_spec("")
    };
    let (sandbox, _) = Sandbox::create(spec).await.unwrap();
    for image in ["image", "image.tar"].map(Path::new) {
        let spec =
            ProcessSpec { image: Some(workspace.path().join(image)), ..ProcessSpec::default() };
        assert_eq!(get_successful_stdout(&run_process(&sandbox, spec).await), EXPECTED_OUTPUT);
    }
    assert_eq!(std::fs::read_dir(data_directory.join("images")).unwrap().count(), 1);
}

#[tokio::test]
async fn a_service_has_the_digest_of_its_image() {
    let workspace = Workspace::create(User::Root);
    build_image(&workspace);
    let config = ServiceConfig {
        command: ["busybox", "httpd", "-f"].map(String::from).into(),
        image: Some(workspace.path().join("image.tar")),
        port: 80,
        ..ServiceConfig::default()
    };
    let (sandbox, _) = Sandbox::create(build_sandbox_spec("")).await.unwrap();
    let service = Service::start(&sandbox, &config, Vec::new()).await.unwrap();
    let blob_path = get_blob_path(&workspace.path().join("image"), service.image_digest().unwrap());
    let blob = std::fs::read_to_string(blob_path).unwrap();
    assert_contains(&blob, "Entrypoint");
}
