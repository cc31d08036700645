//! Connections to production.

mod lock_monitor;
mod pooler;
pub(crate) mod standby;
mod tls;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shadowtee_config::DatabaseConfig;
use shadowtee_database::replication::{ReplicationConnection, Socket};
use shadowtee_database::{
    SEARCH_PATH_STATEMENT, SqlContext, TEXT_FORMAT_OPTIONS, describe_sql_error,
};
use tokio::net::{TcpStream, UnixStream};
use tokio_postgres::config::{Host, SslMode};
use tokio_postgres::{Client, NoTls};

pub(crate) use self::lock_monitor::LockMonitor;
use self::tls::TlsOptions;
use crate::error::{Result, SnapshotError};

const DEFAULT_PORT: u16 = 5432;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(30);
const KEEPALIVE_TIME: Duration = Duration::from_secs(30);
/// Production's shutdown waits for a replication client that does not answer, at most this long.
const SENDER_OPTION: &str = "-c wal_sender_timeout=10s";
const READ_ONLY_OPTION: &str = "-c default_transaction_read_only=on";

/// Production's database, as `database.source_url` describes it. Every session is read-only.
#[derive(Clone)]
pub struct Source {
    /// The configuration key of the URL.
    key: String,
    config: tokio_postgres::Config,
    host: Host,
    port: u16,
    role: String,
    database_name: String,
    tls: TlsOptions,
    /// Whether the address has turned out to be a pooler in session mode.
    is_pooler: Arc<AtomicBool>,
}

/// Where a [`Source`] connects. It has no credentials.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SourceLocation {
    /// A host name, or the directory of a Unix socket.
    host: String,
    port: u16,
    database_name: String,
}

impl std::fmt::Display for SourceLocation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}:{}/{}", self.host, self.port, self.database_name)
    }
}

impl Source {
    /// Parses `database.source_url`. Without a password in it, `PGPASSWORD` is used.
    pub fn new(config: &DatabaseConfig) -> Result<Self> {
        Self::from_url(config.format_key("source_url"), config.source_url.as_deref())
    }

    fn from_url(key: String, url: Option<&str>) -> Result<Self> {
        let url = url.ok_or_else(|| "is not set".to_owned());
        // The URL can hold a password, so no message quotes it.
        url.and_then(|url| Self::parse(key.clone(), url)).map_err(|reason| {
            SnapshotError::Refused(format!(
                "{key} {reason}. Its form is postgresql://ROLE:PASSWORD@HOST:PORT/DATABASE"
            ))
        })
    }

    fn parse(key: String, url: &str) -> Result<Self, String> {
        if !url.starts_with("postgres://") && !url.starts_with("postgresql://") {
            return Err("is not a URL".into());
        }
        let (base, query) = url.split_once('?').unwrap_or((url, ""));
        let mut tls = TlsOptions::default();
        let mut other_parameters = Vec::new();
        for parameter in query.split('&') {
            if let Some((name, value)) = form_urlencoded::parse(parameter.as_bytes()).next()
                && !tls.set_parameter(&name, &value)?
            {
                other_parameters.push(parameter);
            }
        }
        tls.validate()?;
        let mut config: tokio_postgres::Config = format!("{base}?{}", other_parameters.join("&"))
            .parse()
            .map_err(|error| format!("is invalid: {}", describe_sql_error(&error)))?;
        let [host] = config.get_hosts() else { return Err("must name exactly one host".into()) };
        let host = host.clone();
        let port = config.get_ports().last().copied().unwrap_or(DEFAULT_PORT);
        let role = config.get_user().ok_or("names no role")?.to_owned();
        let database_name = config.get_dbname().unwrap_or(&role).to_owned();
        if let (None, Ok(password)) = (config.get_password(), std::env::var("PGPASSWORD")) {
            config.password(password);
        }
        // `connect_socket` has already negotiated TLS.
        config.ssl_mode(SslMode::Disable).application_name("shadowtee");
        Ok(Self { key, config, host, port, role, database_name, tls, is_pooler: Arc::default() })
    }

    pub(crate) fn get_location(&self) -> SourceLocation {
        let (host, database_name) = (self.format_host(), self.database_name.clone());
        SourceLocation { host, port: self.port, database_name }
    }

    /// Returns a source with the same role, password and TLS options that connects to `location`.
    pub(crate) fn with_location(&self, location: &SourceLocation) -> Self {
        let SourceLocation { host, port, database_name } = location.clone();
        let host = if host.starts_with('/') { Host::Unix(host.into()) } else { Host::Tcp(host) };
        let (key, mut config) = (format!("the former {}", self.key), self.config.clone());
        config.dbname(&database_name);
        Self { key, config, host, port, database_name, is_pooler: Arc::default(), ..self.clone() }
    }

    /// The name of production's database.
    pub fn database_name(&self) -> &str {
        &self.database_name
    }

    /// Connects with [`TEXT_FORMAT_OPTIONS`]. A query that row-level security would filter fails.
    pub async fn connect(&self) -> Result<Client> {
        let options = format!("{TEXT_FORMAT_OPTIONS} -c row_security=off");
        let client = self.connect_with_options(&options).await?;
        // These cannot be connection options, because an older release would refuse the connection.
        let statement = "SELECT set_config(name, '0', false) FROM pg_settings \
                         WHERE name IN ('idle_session_timeout', 'transaction_timeout')";
        client.batch_execute(statement).await.describe_sql("disable production's timeouts")?;
        Ok(client)
    }

    /// Like [`connect`](Self::connect), with every schema on the search path. Planning a query of a
    /// table needs that if a function in one of its indexes names something without its schema.
    pub async fn connect_for_rows(&self) -> Result<Client> {
        let client = self.connect().await?;
        client.batch_execute(SEARCH_PATH_STATEMENT).await.describe_sql("set the search path")?;
        Ok(client)
    }

    pub(crate) async fn connect_with_options(&self, options: &str) -> Result<Client> {
        let options = format!("{options} {READ_ONLY_OPTION}");
        if !self.is_pooler.load(Ordering::Relaxed) {
            match self.open_connection(Some(&format!("{options} {}", pooler::MARKER_OPTION))).await
            {
                Ok(client) if pooler::has_options(&client).await? => return Ok(client),
                Err(error) if !error.to_string().contains(pooler::REFUSAL_TEXT) => {
                    return Err(error);
                }
                _ => {}
            }
            pooler::check_pooler(|| self.open_connection(None)).await?;
            self.is_pooler.store(true, Ordering::Relaxed);
        }
        let client = self.open_connection(None).await?;
        pooler::set_options(&client, &options).await.map(|()| client)
    }

    /// `options` follow those of the URL.
    async fn open_connection(&self, options: Option<&str>) -> Result<Client> {
        let mut config = self.config.clone();
        if let Some(options) = options {
            config.options(format!("{} {options}", self.config.get_options().unwrap_or_default()));
        }
        let (client, connection) = self
            .limit_connect_time(async {
                let socket = self.connect_socket().await?;
                config.connect_raw(socket, NoTls).await.map_err(|error| describe_sql_error(&error))
            })
            .await?;
        tokio::spawn(connection);
        Ok(client)
    }

    pub(crate) async fn connect_for_replication(&self) -> Result<ReplicationConnection> {
        self.limit_connect_time(async {
            let (socket, password) = (self.connect_socket().await?, self.config.get_password());
            let (role, database) = (&self.role, &self.database_name);
            let result =
                ReplicationConnection::connect(socket, role, password, database, SENDER_OPTION)
                    .await;
            result.map_err(|error| error.to_string())
        })
        .await
    }

    async fn limit_connect_time<T>(
        &self,
        connect: impl Future<Output = Result<T, String>>,
    ) -> Result<T> {
        let timeout = self.config.get_connect_timeout().copied().unwrap_or(CONNECT_TIMEOUT);
        let result = tokio::time::timeout(timeout, connect).await;
        result.unwrap_or_else(|_| Err(format!("no answer within {timeout:?}"))).map_err(|cause| {
            SnapshotError::Connect {
                key: self.key.clone(),
                address: format!("{}:{}", self.format_host(), self.port),
                cause,
            }
        })
    }

    async fn connect_socket(&self) -> Result<Box<dyn Socket>, String> {
        let connect = async {
            match &self.host {
                Host::Unix(directory) => {
                    let path = directory.join(format!(".s.PGSQL.{}", self.port));
                    Ok(Box::new(UnixStream::connect(path).await?) as Box<dyn Socket>)
                }
                Host::Tcp(host) => {
                    let stream = TcpStream::connect((host.as_str(), self.port)).await?;
                    stream.set_nodelay(true)?;
                    let keepalive = socket2::TcpKeepalive::new().with_time(KEEPALIVE_TIME);
                    socket2::SockRef::from(&stream).set_tcp_keepalive(&keepalive)?;
                    self.tls.negotiate(stream, host).await
                }
            }
        };
        connect.await.map_err(|error: std::io::Error| error.to_string())
    }

    fn format_host(&self) -> String {
        match &self.host {
            Host::Tcp(host) => host.clone(),
            Host::Unix(directory) => directory.to_string_lossy().into(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_source(url: &str) -> Result<Source> {
        Source::new(&DatabaseConfig { source_url: Some(url.into()), ..DatabaseConfig::default() })
    }

    #[test]
    fn parses_escapes_and_tls_parameters() {
        let url = "postgresql://reader:p%40ss@db.test:6432/my%20shop?sslmode=verify-full&connect_timeout=3";
        let source = parse_source(url).unwrap();
        assert_eq!((source.port, source.database_name()), (6432, "my shop"));
        assert_eq!(source.config.get_password(), Some(&b"p@ss"[..]));
        assert_eq!(source.config.get_connect_timeout(), Some(&Duration::from_secs(3)));
    }

    #[test]
    fn errors_name_the_key_but_not_the_password() {
        for url in [
            "host=db.test password=hunter2",
            "postgres://reader:hunter2@a.test,b.test/shop",
            "postgres://reader:hunter2@db.test:port/shop",
            "postgres://reader:hunter2@db.test/shop?sslmode=maybe",
            "postgres://reader:hunter2@db.test/shop?unknown=1",
            "postgres://reader:hunter2@db.test/shop?sslmode=prefer&sslrootcert=system",
        ] {
            let message = parse_source(url).err().unwrap().to_string();
            assert!(message.starts_with("database.source_url ") && !message.contains("hunter2"));
        }
    }
}
