//! The sample of false booleans is bounded, and does not change a later query's result.

use shadowtee_database::visit_false_values;

use crate::fixture::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_sample_does_not_move_the_start_of_a_sequential_scan() {
    let script = "SET ROLE app; CREATE TABLE notes (id int, content text);
        INSERT INTO notes SELECT id, repeat('x', 300) FROM generate_series(1, 3000) id";
    let mut fixture = Fixture::create(script, KEEP_ALL_POLICY).await;
    // `synchronize_seqscans` applies to a table that exceeds a quarter of `shared_buffers`.
    fixture.builder.config.settings.insert("shared_buffers".into(), "1MB".into());
    let shadow = fixture.start_shadow().await;
    visit_false_values(
        &shadow.database.get_first_database().connect_as_admin().await.unwrap(),
        drop,
    )
    .await
    .unwrap();
    assert_eq!(shadow.query("SELECT id FROM notes LIMIT 1").await, "1");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sample_omits_a_long_value_with_a_small_compressed_size() {
    let script = "SET ROLE app; CREATE TABLE notes (content text, document jsonb);
        INSERT INTO notes VALUES
            ('false', 'false'), (repeat('false', 20000), to_jsonb(repeat('false', 20000)))";
    let fixture = Fixture::create(script, KEEP_ALL_POLICY).await;
    let (shadow, mut values) = (fixture.start_shadow().await, Vec::new());
    let database = shadow.database.get_first_database();
    visit_false_values(&database.connect_as_admin().await.unwrap(), |row| {
        values.extend(row.new_values)
    })
    .await
    .unwrap();
    assert_eq!(Vec::from_iter(values.iter().flatten().map(String::len)), [5, 5]);
}
