//! What `pg_dump` leaves out: roles, the database itself and parameters. No password is read.

use std::collections::BTreeMap;

use shadowtee_database::{ADMIN_ROLE, SqlContext, describe_sql_error};
use tokio_postgres::Row;
use tokio_postgres::error::SqlState;

use super::{SourceView, Target};
use crate::error::{Result, SnapshotError};

/// The parameters that are copied, from the server, the database and its roles. They change what a
/// statement does. Any other parameter could hold a secret or lead back to production.
const COPIED_PARAMETERS: [&str; 23] = [
    "array_nulls",
    "bytea_output",
    "datestyle",
    "default_text_search_config",
    "default_transaction_isolation",
    "default_transaction_read_only",
    "extra_float_digits",
    "idle_in_transaction_session_timeout",
    "intervalstyle",
    "jit",
    "lc_monetary",
    "lc_numeric",
    "lc_time",
    "lock_timeout",
    "max_locks_per_transaction",
    "max_prepared_transactions",
    "plan_cache_mode",
    "random_page_cost",
    "role",
    "search_path",
    "standard_conforming_strings",
    "statement_timeout",
    "timezone",
];

pub(super) struct Globals {
    pub(super) server_settings: BTreeMap<String, String>,
    pub(super) foreign_server_statements: String,
    pub(super) role_statements: Vec<String>,
    /// The row of `database.sql`.
    database: Row,
    /// The rows of `role_settings.sql`.
    role_settings: Vec<Row>,
}

impl Globals {
    pub(super) async fn read(view: &SourceView) -> Result<Self> {
        let parameters = &&COPIED_PARAMETERS[..];
        let (roles, database, role_settings) = async {
            let client = &view.client;
            Ok((
                client.query(include_str!("roles.sql"), &[]).await?,
                client.query_one(include_str!("database.sql"), &[&ADMIN_ROLE]).await?,
                client.query(include_str!("role_settings.sql"), &[parameters]).await?,
            ))
        }
        .await
        .describe_sql("read production's roles")?;
        if database.get("has_admin_role") {
            return Err(SnapshotError::Refused(format!(
                "production has a role named {ADMIN_ROLE}, which snapshots reserve. Rename it"
            )));
        }
        // The usual connection options would hide the server's values.
        // The source can be a replica that is configured to be read-only.
        let query = "SELECT lower(name), setting FROM pg_settings WHERE lower(name) = ANY ($1) \
                     AND name <> 'default_transaction_read_only' \
                     AND source IN ('environment variable', 'configuration file', 'command line')";
        let result = view.source.connect_with_options("").await?.query(query, &[parameters]).await;
        let settings = result.describe_sql("read production's parameters")?;
        Ok(Self {
            server_settings: settings.iter().map(|row| (row.get(0), row.get(1))).collect(),
            foreign_server_statements: database.get("foreign_server_statements"),
            role_statements: roles.iter().map(|row| row.get(0)).collect(),
            database,
            role_settings,
        })
    }

    /// Returns a text that changes when any of the globals does. It has the role statements that are `is_included`.
    pub(super) fn describe(&self, is_included: impl Fn(&String) -> bool) -> String {
        let roles = self.role_statements.iter().filter(|it| is_included(it));
        let roles = String::from_iter(roles.map(String::as_str));
        let statements = ["create_statement", "grant_statements"]
            .map(|column| self.database.get::<_, &str>(column));
        let role_settings: Vec<(bool, Option<&str>, Vec<&str>)> =
            self.role_settings.iter().map(|row| (row.get(0), row.get(1), row.get(2))).collect();
        format!("{:?}", (&self.server_settings, roles, statements, role_settings))
    }

    /// A server does not start with a locale that is not installed.
    pub(super) async fn remove_missing_locales(&mut self, target: &Target) -> Result<()> {
        let client = target.connector().connect("template1").await?;
        let mut locales = self.server_settings.clone();
        locales.retain(|name, _| name.starts_with("lc_"));
        for (name, locale) in locales {
            match client.execute("SELECT set_config($1, $2, true)", &[&name, &locale]).await {
                Err(error) if error.code() == Some(&SqlState::INVALID_PARAMETER_VALUE) => {
                    tracing::warn!(
                        "the snapshot has {name} = C. Install production's locale {locale} here and \
                         on the workers"
                    );
                    self.server_settings.remove(&name);
                }
                result => drop(result.describe_sql(format_args!("set {name}"))?),
            }
        }
        Ok(())
    }

    pub(super) async fn create_database(&self, target: &Target) -> Result<()> {
        if self.database.get("has_large_objects") {
            tracing::warn!("production has large objects, which snapshots do not copy");
        }
        let client = target.connector().connect("template1").await?;
        for statement in &self.role_statements {
            match client.batch_execute(statement).await {
                // An earlier database of the same server has the role too.
                Err(error) if error.code() == Some(&SqlState::DUPLICATE_OBJECT) => {}
                result => result.describe_sql("create the roles")?,
            }
        }
        if target.database_name == "postgres" {
            client
                .batch_execute("DROP DATABASE IF EXISTS postgres")
                .await
                .describe_sql("drop a database")?;
        }

        let statement: &str = self.database.get("create_statement");
        let locale: &str = self.database.get("locale_clause");
        let mut result = client.batch_execute(&format!("{statement} {locale}")).await;
        if let Err(error) = &result
            && error.code() == Some(&SqlState::WRONG_OBJECT_TYPE)
        {
            tracing::warn!(
                "{}. The snapshot uses the locale C.UTF-8, so text may sort differently from \
                 production. Install production's locale here and on the workers",
                describe_sql_error(error)
            );
            let fallback = "LC_COLLATE 'C.UTF-8' LC_CTYPE 'C.UTF-8' ENCODING 'UTF8'";
            result = client.batch_execute(&format!("{statement} {fallback}")).await;
        }
        result.describe_sql("create the database")?;
        let result = client.batch_execute(self.database.get("grant_statements")).await;
        Ok(result.describe_sql("grant privileges on the database")?)
    }

    pub(super) async fn apply_role_settings(&self, target: &Target) -> Result<()> {
        // ALTER ROLE would need each list, such as search_path, parsed and quoted again.
        let statement = "INSERT INTO pg_db_role_setting (setdatabase, setrole, setconfig) \
            SELECT *, $3::text[] FROM (SELECT \
            coalesce((SELECT oid FROM pg_database WHERE $1 AND datname = current_database()), 0), \
            coalesce((SELECT oid FROM pg_roles WHERE rolname = $2::text), 0) \
            EXCEPT SELECT setdatabase, setrole FROM pg_db_role_setting) AS new_setting";
        let client = target.connect().await?;
        for row in &self.role_settings {
            let (is_for_database, role): (bool, Option<&str>) = (row.get(0), row.get(1));
            let settings: Vec<&str> = row.get(2);
            let result = client.execute(statement, &[&is_for_database, &role, &settings]).await;
            result.describe_sql("set the roles' parameters")?;
        }
        Ok(())
    }
}
