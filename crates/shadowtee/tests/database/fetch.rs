//! A worker on another machine fetches snapshots, checksummed and resumably.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use shadowtee_config::Config;
use shadowtee_database::SnapshotStore;
use shadowtee_rpc::{Role, Transport, write_credentials_directory};

use crate::fixture::*;

const SCHEMA: &str = "SET ROLE app; CREATE TABLE items AS SELECT id, repeat('x', 100) FROM generate_series(1, 50000) id";

fn flip_bit(path: &Path, offset: u64) {
    let (file, mut byte) = (fs::File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn fetches_resumes_repairs_and_expires_a_copy() {
    let fixture = Fixture::create(SCHEMA, KEEP_ALL_POLICY).await;
    let original = fixture.builder.create_snapshot().await.unwrap();
    let (address, credentials) =
        (allocate_address().to_string(), fixture.directory.path().join("credentials"));
    write_credentials_directory(&credentials).unwrap();
    let mut config = Config::default();
    config.cluster.data_directory = fixture.directory.path().join("other-machine");
    config.cluster.credentials_directory = Some(credentials.clone());
    let (store, generation) =
        (SnapshotStore::new(&config), original.to_generation(Some(address.clone())));
    let start_server = async || {
        let listener =
            Transport::new(Role::Admin, Some(&credentials)).unwrap().bind(&address).await;
        listener.unwrap().serve(fixture.builder.store.create_router())
    };

    // A file that is corrupt on the server is never accepted.
    let files = &original.manifest().files;
    let table = files
        .iter()
        .filter(|file| file.path.starts_with("base"))
        .max_by_key(|file| file.size)
        .unwrap();
    let original_table = original.get_data_directory().join(&table.path);
    flip_bit(&original_table, 1000);
    let server = start_server().await;
    assert_contains(
        &store.get_snapshot(&generation).await.unwrap_err().to_string(),
        "does not match its checksum",
    );
    assert_eq!(store.find_directory(&generation), None);
    server.shutdown().await;

    // Only a fetch that resumes after the first half gets a correct table now. Another file has a
    // wrong prefix, as after a power loss.
    let partial = store.directory().join(format!(".fetch-{}/data", original.name()));
    fs::write(
        partial.join(&table.path),
        &fs::read(&original_table).unwrap()[..table.size as usize / 2 + 1],
    )
    .unwrap();
    flip_bit(&partial.join(&table.path), 1000);
    fs::write(partial.join("global/pg_control"), "wrong").unwrap();
    // Two workers fetch at once, and start before the server does.
    let (first, second, _server) =
        tokio::join!(store.get_snapshot(&generation), store.get_snapshot(&generation), async {
            tokio::task::yield_now().await;
            start_server().await
        });
    let (copy, second) = (first.unwrap(), second.unwrap());
    assert_eq!(copy.directory(), second.directory());
    assert!(copy.directory().starts_with(store.directory()));
    assert_eq!(store.directory().metadata().unwrap().mode() & 0o777, 0o700);
    copy.verify().unwrap();
    assert_eq!(
        fixture.start_shadow_on(&copy).await.query("SELECT count(*), sum(id) FROM items").await,
        "50000|1250025000"
    );

    // A copy that has lost a file is fetched again.
    flip_bit(&original_table, 1000);
    fs::remove_file(copy.get_data_directory().join(&table.path)).unwrap();
    store.get_snapshot(&generation).await.unwrap().verify().unwrap();

    // A copy goes when the catalog has moved past it. An original never goes that way.
    let mut newer_generation = generation.clone();
    newer_generation.directory.set_file_name("29990101T000000Z-0");
    for generations in [&[][..], &[generation.clone(), newer_generation.clone()]] {
        store.remove_unlisted_copies(generations, &[]).unwrap();
        assert!(copy.directory().exists());
    }
    store.remove_unlisted_copies(&[], std::slice::from_ref(&generation)).unwrap();
    assert!(!copy.directory().exists());
    store.get_snapshot(&generation).await.unwrap();
    for store in [&store, &fixture.builder.store] {
        store.remove_unlisted_copies(std::slice::from_ref(&newer_generation), &[]).unwrap();
    }
    assert_eq!(
        (fs::read_dir(store.directory()).unwrap().count(), original.directory().exists()),
        (0, true)
    );
    assert_contains(
        &store.get_snapshot(&newer_generation).await.unwrap_err().to_string(),
        "cannot read \"29990101T000000Z-0/manifest.json\"",
    );
}
