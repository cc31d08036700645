//! `policy suggest` and `policy check` on a real schema.

use shadowtee_audit::{DatabaseSample, FindingKind, check_policy, suggest_policy};
use shadowtee_config::DatabaseConfig;
use shadowtee_masking::Policy;

use crate::fixture::find_system_programs;
use crate::production::Production;

const SCHEMA: &str = r#"
    CREATE DOMAIN percentage AS int CHECK (VALUE = 50);
    CREATE TABLE customers (
        id serial PRIMARY KEY, email text UNIQUE, password_hash text, "Nick Name" char(20), tags text[]
    );
    CREATE TABLE orders (
        id bigserial PRIMARY KEY,
        buyer int REFERENCES customers,
        buyer_contact text REFERENCES customers (email),
        stage text CHECK (stage IN ('ordered', 'delivered')),
        discount percentage,
        details jsonb
    );
    INSERT INTO customers (email, password_hash, "Nick Name", tags)
        SELECT 'margaret' || n || '@example.test', 'hunter' || n, 'Margaret', '{a}'
        FROM generate_series(1, 50) AS n;
    INSERT INTO orders (buyer, buyer_contact, stage, discount, details)
        SELECT id, email, 'ordered', 50, jsonb_build_object('sku', 'A1', 'by', jsonb_build_object(email, 1))
        FROM customers;
"#;

#[tokio::test]
async fn a_suggested_policy_passes_the_check_and_each_mistake_fails_it() {
    let production = Production::start(&find_system_programs()).await;
    production.execute(SCHEMA).await;
    let config = DatabaseConfig {
        source_url: Some(production.format_url("reader")),
        ..DatabaseConfig::default()
    };
    let database = DatabaseSample::read(&config, 100).await.unwrap();
    let list_errors = async |text: &str| {
        let mut findings =
            check_policy(&Policy::parse(text).unwrap(), &[], Some(&database)).await.unwrap();
        assert!(!format!("{findings:?}").to_lowercase().contains("margaret"), "{findings:?}");
        findings.retain(|finding| finding.kind.is_error());
        findings
    };

    let policy = suggest_policy(&[], Some(&database));
    assert!(
        !policy.to_lowercase().contains("margaret") && policy.contains("\"details.sku\""),
        "{policy}"
    );
    assert_eq!(list_errors(&policy).await, [], "{policy}");

    for (selector, replacement, expected_kind, expected_subject) in [
        ("\"stage\",", "", FindingKind::ViolatedConstraint, "orders_stage_check"),
        ("\"buyer\",", "", FindingKind::BrokenJoin, "orders.buyer"),
        ("\"details.sku\"", "\"details.skew\"", FindingKind::UnusedRule, "details.skew"),
        ("[table.\"orders\"]", "[table.\"order\"]", FindingKind::UnusedRule, "matches no table"),
    ] {
        let errors = list_errors(&policy.replace(selector, replacement)).await;
        assert!(
            errors.iter().any(
                |error| error.kind == expected_kind && error.message.contains(expected_subject)
            ),
            "{errors:?}"
        );
    }
    let errors =
        list_errors("table.customers.redact = ['email']\ntable.orders.redact = ['discount']").await;
    for subject in ["customers_email_key", "percentage"] {
        assert!(
            errors.iter().any(|error| error.kind == FindingKind::ViolatedConstraint
                && error.message.contains(subject)),
            "{errors:?}"
        );
    }
}
