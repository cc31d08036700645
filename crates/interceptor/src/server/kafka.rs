//! Serves the connections to a declared Kafka cluster, and reports what they publish.

use std::sync::Arc;

use shadowtee_config::Endpoint;
use shadowtee_kafka::{Broker, MAX_FRAME_BYTES, Reply, RequestError, Topics};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Mutex;

use super::worker_link::WorkerLink;
use crate::RefusalReason;
use crate::destinations::KafkaCluster;
use crate::protocol::ServerMessage;

pub(super) struct KafkaSink {
    pub(super) cluster: KafkaCluster,
    /// Held until a request's messages are in the worker's socket. That keeps their order, and only one
    /// request's are in memory.
    broker: Mutex<Broker>,
    worker: Arc<WorkerLink>,
}

fn to_refusal_reason(error: RequestError) -> RefusalReason {
    match error {
        RequestError::Malformed | RequestError::Unsupported => RefusalReason::InvalidKafkaRequest,
        RequestError::TooLarge => RefusalReason::KafkaRequestTooLarge,
    }
}

impl KafkaSink {
    pub(super) fn new(cluster: KafkaCluster, worker: Arc<WorkerLink>) -> Self {
        let Endpoint { host, port } = &cluster.advertised_endpoint;
        let topics = Topics::new(cluster.topics.clone(), cluster.partition_count.into());
        let broker = Mutex::new(Broker::new(host, *port, topics));
        Self { cluster, broker, worker }
    }

    /// Serves until the client disconnects, or sends a frame after which the connection is unusable.
    pub(super) async fn serve_stream(
        &self,
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
        dialed: &Endpoint,
    ) -> Result<(), RefusalReason> {
        self.worker.report(ServerMessage::KafkaConnected, None).await;
        let mut is_token_next = false;
        while let Ok(length) = stream.read_u32().await {
            let length = length as usize;
            let permit =
                (length <= MAX_FRAME_BYTES).then(|| self.worker.try_reserve_body_bytes(length));
            let permit = permit.flatten().ok_or(RefusalReason::KafkaRequestTooLarge)?;
            let mut frame = vec![0; length];
            // A service that is killed leaves half a frame.
            if stream.read_exact(&mut frame).await.is_err() {
                break;
            }
            let reply = match is_token_next {
                true => Reply::accept_token(),
                false => self.handle_frame(frame).await.map_err(to_refusal_reason)?,
            };
            is_token_next = reply.is_token_next;
            drop(permit);
            if let Some(error) = reply.refusal {
                self.worker.report_refusal(dialed.to_string(), to_refusal_reason(error)).await;
            }
            if !reply.delay.is_zero() {
                tokio::time::sleep(reply.delay).await;
            }
            // Requests that need no response may follow, although the client has closed the connection.
            _ = stream.write_all(&reply.frame).await;
            _ = stream.flush().await;
        }
        Ok(())
    }

    async fn handle_frame(&self, frame: Vec<u8>) -> Result<Reply, RequestError> {
        let mut broker = self.broker.lock().await;
        let mut reply = broker.handle_request(frame.into())?;
        if !reply.messages.is_empty() {
            let (cluster, messages) =
                (self.cluster.name.clone(), std::mem::take(&mut reply.messages));
            self.worker.report(ServerMessage::Published { cluster, messages }, None).await;
        }
        Ok(reply)
    }
}
