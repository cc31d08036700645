//! `CONNECT`, and connections that have switched to another protocol.

use std::io;
use std::rc::Rc;

use http::StatusCode;
use shadowtee_capture::Scheme;

use crate::error::{ExchangeError, Refusal};
use crate::http1::{Connection, Reader, Writer};
use crate::message::{PumpError, Request, RequestSink, ResponseSink, pump_body};
use crate::route::{Origin, matches_host, select_forward_origin};
use crate::server::Mode;
use crate::tls::accept_tls;
use crate::watchdog::Watchdog;
use crate::worker::Client;

const TLS_HANDSHAKE_RECORD: u8 = 0x16;
const HTTP_PORT: u16 = 80;

/// Serves the requests inside a tunnel if it can read them, and otherwise passes the bytes through.
pub(crate) async fn serve_connect(
    client: Rc<Client>,
    mut connection: Connection,
    mut request: Request,
) {
    let settings = &client.worker.settings;
    let selection = match (&settings.mode, &client.tunnel_origin) {
        (Mode::ForwardRecorder(config), None) => {
            select_forward_origin(config, Scheme::Http, &request.authority)
                .map(|origin| (config, origin))
        }
        _ => Err(Refusal::new(StatusCode::METHOD_NOT_ALLOWED, "CONNECT needs a forward proxy")),
    };
    let (config, origin) = match selection {
        Ok(selection) => selection,
        Err(refusal) => return connection.close(&client, Some(refusal.into())).await,
    };
    let is_readable = settings.tls.authority.is_some() || origin.port == HTTP_PORT;
    if is_readable && !matches_host(&config.tunnel_hosts, &origin.host) {
        if let Err(error) = intercept(&client, connection, origin.clone()).await {
            tracing::debug!(host = origin.redact_host(), %error, "a tunnel ended before its first request");
        }
        return;
    }
    drop(client.start_copy_and_rewrite(&mut request));
    match client.worker.pool.connect_http1(&origin).await {
        Ok(upstream) if connection.writer.accept_tunnel().await.is_ok() => {
            relay_bytes(&client, connection, *upstream).await;
        }
        Ok(_) => {}
        Err(error) => {
            let error = ExchangeError::Connect(error);
            client.worker.log_upstream_error(&origin, &error);
            if let Some(refusal) = error.to_refusal(true) {
                let _ = connection.writer.refuse(refusal).await;
            }
        }
    }
}

async fn intercept(
    client: &Client,
    mut connection: Connection,
    mut origin: Origin,
) -> io::Result<()> {
    connection.writer.accept_tunnel().await?;
    if connection.reader.input().is_empty() {
        tokio::select! {
            result = connection.reader.receive() => result?,
            () = client.worker.wait_for_idle_close() => return Ok(()),
        };
    }
    let is_tls = connection.reader.input().first() == Some(&TLS_HANDSHAKE_RECORD);
    let (mut socket, mut is_http2) = (connection.reader.into_socket(), false);
    if is_tls && let Some(authority) = &client.worker.settings.tls.authority {
        origin.scheme = Scheme::Https;
        let result = accept_tls(&authority.get_acceptor(&origin.host)?, socket).await;
        (socket, is_http2) = result.inspect_err(|error| {
            let message = format_args!("TLS with the caller failed; does it trust the CA? {error}");
            client.worker.log_upstream_error(&origin, &message);
        })?;
    }
    let (worker, address) = (client.worker.clone(), client.address);
    let inner = Client {
        worker,
        id: client.id,
        address,
        scheme: origin.scheme,
        tunnel_origin: Some(origin),
    };
    Box::pin(inner.serve_connection(socket, is_http2)).await;
    Ok(())
}

/// Copies bytes both ways until both sides have closed, one fails, or `stream_timeout` expires.
pub(crate) async fn relay_bytes(
    client: &Client,
    mut downstream: Connection,
    mut upstream: Connection,
) {
    let watchdog = Watchdog::new(client.worker.settings.config.stream_timeout);
    let relay = async {
        tokio::try_join!(
            relay_one_way(&mut downstream.reader, &mut upstream.writer, &watchdog),
            relay_one_way(&mut upstream.reader, &mut downstream.writer, &watchdog),
        )
    };
    let is_clean = tokio::select! {
        result = relay => result.is_ok(),
        () = watchdog.wait_for_expiry() => false,
    };
    if !is_clean {
        downstream.writer.abort();
        upstream.writer.abort();
    }
}

async fn relay_one_way(
    reader: &mut Reader,
    writer: &mut Writer,
    watchdog: &Watchdog,
) -> Result<(), PumpError> {
    reader.switch_to_raw();
    writer.switch_to_raw();
    pump_body(reader, writer, |_| watchdog.record_activity()).await?;
    // The peer may already have closed, which does not affect the other direction.
    let _ = writer.half_close().await;
    Ok(())
}
