//! `shadowtee init`

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use shadowtee_config::Config;
use shadowtee_logging::print_status;
use shadowtee_masking::Key;

use super::ownership::inherit_owner;

const CONFIG_FILE_NAME: &str = "shadowtee.toml";

/// Writes a starter configuration, a masking policy, a masking key and the nodes' credentials.
///
/// It never overwrites a file. With an existing shadowtee.toml, it writes what that file names and
/// is missing, but no key or policy beside the credentials or the data of an existing cluster.
/// What root writes belongs to the owner of its directory.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  shadowtee init shadow && cd shadow && shadowtee doctor")]
pub struct Arguments {
    /// The directory to write to.
    #[arg(default_value = ".")]
    directory: PathBuf,
}

pub fn run(Arguments { directory }: Arguments) -> anyhow::Result<ExitCode> {
    std::fs::create_dir_all(&directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    let mut created_paths = Vec::new();
    let mut write_template = |name: &str, template: &str| {
        let path = directory.join(name);
        if !path.exists() {
            std::fs::File::create_new(&path)
                .and_then(|mut file| file.write_all(template.as_bytes()))
                .with_context(|| format!("cannot write {}", path.display()))?;
            created_paths.push(path);
        }
        anyhow::Ok(())
    };
    write_template(CONFIG_FILE_NAME, include_str!("../../templates/shadowtee.toml"))?;
    write_template(".gitignore", "/masking.key\n/credentials/\n/data/\n")?;
    let config = Config::load(&directory.join(CONFIG_FILE_NAME))?;
    // `apply` with a second key or an empty policy would stop all capturing.
    match find_cluster_directory(&config) {
        Some(path) if !config.masking.key_file.exists() => print_status!(
            "Wrote no masking key or policy, because {} belongs to an existing cluster. If this host \
             needs the key, copy it to {}. `shadowtee key generate` creates a different one.",
            path.display(),
            config.masking.key_file.display()
        ),
        Some(_) => {}
        None => {
            write_template("policy.toml", include_str!("../../templates/policy.toml"))?;
            if !config.masking.key_file.exists() {
                Key::generate().save(&config.masking.key_file)?;
                created_paths.push(config.masking.key_file);
            }
        }
    }
    if let Some(path) = config.cluster.credentials_directory {
        if !path.exists() {
            shadowtee_rpc::write_credentials_directory(&path)?;
            inherit_owner(&path)?;
            path.read_dir()?.try_for_each(|entry| inherit_owner(&entry?.path()))?;
            created_paths.push(path.clone());
        }
        created_paths.extend(shadowtee_web::write_tokens(&path)?);
    }
    ensure!(!created_paths.is_empty(), "{} is already initialized", directory.display());
    for path in created_paths {
        inherit_owner(&path)?;
        print_status!("Wrote {}", std::path::absolute(path)?.display());
    }
    print_status!("Keep the key and the credentials out of version control.");
    print_status!(
        "Next: edit {CONFIG_FILE_NAME}, then use `shadowtee doctor`, `shadowtee setup` and `shadowtee up`."
    );
    Ok(ExitCode::SUCCESS)
}

/// Returns the directory of the credentials if it has files, or else that of the data if a configured
/// node has used it.
fn find_cluster_directory(config: &Config) -> Option<&PathBuf> {
    // Each of them may be the mount point of a new disk.
    let has_files = |path: &&PathBuf| {
        path.read_dir().into_iter().flatten().flatten().any(|file| file.file_name() != "lost+found")
    };
    let mut nodes = (config.log_nodes.keys().map(|name| ("log", name)))
        .chain(config.controllers.keys().map(|name| ("controller", name)))
        .chain(config.agents.keys().map(|name| ("agent", name)))
        .chain(config.workers.keys().map(|name| ("worker", name)));
    let has_data = nodes.any(|(role, name)| has_files(&&config.get_node_directory(role, name)));
    let credentials_directory = config.cluster.credentials_directory.as_ref().filter(has_files);
    credentials_directory.or(has_data.then_some(&config.cluster.data_directory))
}
