//! Decodes each request, and answers those about the cluster and those of producers.

use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::{Buf, Bytes};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::add_partitions_to_txn_response::*;
use kafka_protocol::messages::api_versions_response::ApiVersion;
use kafka_protocol::messages::find_coordinator_response::Coordinator;
use kafka_protocol::messages::metadata_response::MetadataResponseBroker;
use kafka_protocol::messages::produce_response::*;
use kafka_protocol::messages::*;
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, StrBytes};

use crate::batch::decode_batch;
use crate::producers::Producers;
use crate::topics::check_topic_name;
use crate::{
    MAX_FRAME_BYTES, MAX_MESSAGE_BYTES, Message, Reply, RequestError, Topics, consumers, legacy,
};

/// The versions end before those that name a topic by its ID, that only brokers send, or that belong to
/// the transaction protocol of KIP-890.
const API_VERSIONS: &[(ApiKey, RangeInclusive<i16>)] = &[
    (ApiKey::Produce, 0..=11),
    (ApiKey::Fetch, 4..=12),
    (ApiKey::ListOffsets, 1..=9),
    (ApiKey::Metadata, 0..=12),
    (ApiKey::OffsetCommit, 2..=9),
    (ApiKey::OffsetFetch, 1..=9),
    (ApiKey::FindCoordinator, 0..=6),
    (ApiKey::JoinGroup, 0..=9),
    (ApiKey::Heartbeat, 0..=4),
    (ApiKey::LeaveGroup, 0..=5),
    (ApiKey::SyncGroup, 0..=5),
    (ApiKey::SaslHandshake, 0..=1),
    (ApiKey::ApiVersions, 0..=4),
    (ApiKey::CreateTopics, 2..=7),
    (ApiKey::InitProducerId, 0..=5),
    (ApiKey::AddPartitionsToTxn, 0..=3),
    (ApiKey::AddOffsetsToTxn, 0..=4),
    (ApiKey::EndTxn, 0..=4),
    (ApiKey::TxnOffsetCommit, 0..=4),
    (ApiKey::SaslAuthenticate, 0..=2),
    (ApiKey::CreatePartitions, 0..=3),
];
/// Any credentials are accepted. A SCRAM client would verify that the broker knows its password.
const SASL_MECHANISMS: [&str; 2] = ["PLAIN", "OAUTHBEARER"];
/// The limit on a frame that is not a Produce request.
const MAX_CONTROL_FRAME_BYTES: usize = 1 << 20;
const MAX_FETCH_DELAY: Duration = Duration::from_secs(5);
pub(crate) const NODE_ID: BrokerId = BrokerId(1);

/// A cluster of one broker. All of its connections share it.
pub struct Broker {
    host: StrBytes,
    port: u16,
    topics: Topics,
    producers: Producers,
}

/// A request whose header has been read.
struct RequestFrame {
    version: i16,
    correlation_id: i32,
    body: Bytes,
}

impl RequestFrame {
    /// Decodes the body, and encodes the response of `handle`.
    fn answer<Request: Decodable, Response: Encodable + HeaderVersion>(
        mut self,
        handle: impl FnOnce(Request, &mut Reply) -> Response,
    ) -> Result<Reply, RequestError> {
        let request =
            Request::decode(&mut self.body, self.version).or(Err(RequestError::Malformed))?;
        let mut reply = Reply::default();
        let response = handle(request, &mut reply);
        Ok(Reply { frame: self.encode_response(&response)?, ..reply })
    }

    fn encode_response<Response: Encodable + HeaderVersion>(
        &self,
        response: &Response,
    ) -> Result<Bytes, RequestError> {
        let header_version = Response::header_version(self.version);
        self.encode_frame(header_version, |frame| response.encode(frame, self.version).is_ok())
    }

    /// `encode_body` returns whether it has succeeded.
    fn encode_frame(
        &self,
        header_version: i16,
        encode_body: impl FnOnce(&mut Vec<u8>) -> bool,
    ) -> Result<Bytes, RequestError> {
        let mut frame = vec![0; size_of::<u32>()];
        let header = ResponseHeader::default().with_correlation_id(self.correlation_id);
        if header.encode(&mut frame, header_version).is_err() || !encode_body(&mut frame) {
            return Err(RequestError::Malformed);
        }
        let length = (frame.len() - size_of::<u32>()) as u32;
        frame[..size_of::<u32>()].copy_from_slice(&length.to_be_bytes());
        Ok(frame.into())
    }
}

pub(crate) fn get_error_code<T>(result: &Result<T, ResponseError>) -> i16 {
    result.as_ref().err().map_or(0, ResponseError::code)
}

fn list_api_versions() -> ApiVersionsResponse {
    let versions = API_VERSIONS.iter().map(|(key, versions)| {
        ApiVersion::default()
            .with_api_key(*key as i16)
            .with_min_version(*versions.start())
            .with_max_version(*versions.end())
    });
    ApiVersionsResponse::default().with_api_keys(versions.collect())
}

fn select_mechanism(request: SaslHandshakeRequest, reply: &mut Reply) -> SaslHandshakeResponse {
    let response = SaslHandshakeResponse::default()
        .with_mechanisms(SASL_MECHANISMS.map(StrBytes::from).into());
    if SASL_MECHANISMS.contains(&request.mechanism.as_str()) {
        return response;
    }
    reply.refusal = Some(RequestError::Unsupported);
    response.with_error_code(ResponseError::UnsupportedSaslMechanism.code())
}

impl Broker {
    /// Clients are told to connect to `host` and `port`.
    pub fn new(host: &str, port: u16, topics: Topics) -> Self {
        Self { host: host.to_owned().into(), port, topics, producers: Producers::default() }
    }

    /// Handles a frame without its length. After an error, the connection must be closed.
    pub fn handle_request(&mut self, mut bytes: Bytes) -> Result<Reply, RequestError> {
        let mut prefix = bytes.get(..8).ok_or(RequestError::Malformed)?;
        let (key, version, correlation_id) = (prefix.get_i16(), prefix.get_i16(), prefix.get_i32());
        let api = API_VERSIONS.iter().find(|api| api.0 as i16 == key);
        let &(key, ref versions) = api.ok_or(RequestError::Unsupported)?;
        if key == ApiKey::ApiVersions && !versions.contains(&version) {
            // A newer client reads this response in version 0, and asks again.
            let frame = RequestFrame { version: 0, correlation_id, body: bytes };
            let code = ResponseError::UnsupportedVersion.code();
            let frame = frame.encode_response(&list_api_versions().with_error_code(code))?;
            return Ok(Reply { frame, ..Reply::default() });
        }
        if !versions.contains(&version) {
            return Err(RequestError::Unsupported);
        }
        let max_bytes =
            if key == ApiKey::Produce { MAX_FRAME_BYTES } else { MAX_CONTROL_FRAME_BYTES };
        if bytes.len() > max_bytes {
            return Err(RequestError::TooLarge);
        }
        let header_version = key.request_header_version(version);
        RequestHeader::decode(&mut bytes, header_version).or(Err(RequestError::Malformed))?;
        self.dispatch_request(key, RequestFrame { version, correlation_id, body: bytes })
    }

    fn dispatch_request(
        &mut self,
        key: ApiKey,
        frame: RequestFrame,
    ) -> Result<Reply, RequestError> {
        let version = frame.version;
        match key {
            ApiKey::Produce => self.handle_produce(frame),
            ApiKey::Metadata => {
                frame.answer(|request, reply| self.describe_cluster(request, version, reply))
            }
            ApiKey::ApiVersions => frame.answer(|_: ApiVersionsRequest, _| list_api_versions()),
            ApiKey::SaslHandshake => {
                let reply = frame.answer(select_mechanism)?;
                Ok(Reply { is_token_next: version == 0 && reply.refusal.is_none(), ..reply })
            }
            ApiKey::SaslAuthenticate => {
                frame.answer(|_: SaslAuthenticateRequest, _| SaslAuthenticateResponse::default())
            }
            ApiKey::CreateTopics => frame.answer(|request, _| self.topics.create_topics(request)),
            ApiKey::CreatePartitions => {
                frame.answer(|request, _| self.topics.create_partitions(request))
            }
            ApiKey::FindCoordinator => {
                frame.answer(|request, _| self.find_coordinator(request, version))
            }
            ApiKey::InitProducerId => frame.answer(|request: InitProducerIdRequest, _| {
                let name = request.transactional_id.map(|name| name.to_string());
                let (id, epoch) =
                    self.producers.register_producer(name.filter(|name| !name.is_empty()));
                InitProducerIdResponse::default()
                    .with_producer_id(id.into())
                    .with_producer_epoch(epoch)
            }),
            ApiKey::AddPartitionsToTxn => frame.answer(|request, _| self.add_partitions(request)),
            ApiKey::AddOffsetsToTxn => frame.answer(|request: AddOffsetsToTxnRequest, _| {
                let result =
                    self.producers.check_epoch(*request.producer_id, request.producer_epoch);
                AddOffsetsToTxnResponse::default().with_error_code(get_error_code(&result))
            }),
            ApiKey::EndTxn => frame.answer(|request: EndTxnRequest, reply| {
                let EndTxnRequest { producer_id, producer_epoch, committed, .. } = request;
                let result =
                    self.producers.end_transaction(*producer_id, producer_epoch, committed);
                let error_code = get_error_code(&result);
                reply.messages = result.unwrap_or_default();
                EndTxnResponse::default().with_error_code(error_code)
            }),
            ApiKey::Fetch => frame.answer(|request: FetchRequest, reply| {
                let delay = Duration::from_millis(request.max_wait_ms.try_into().unwrap_or(0));
                reply.delay = delay.min(MAX_FETCH_DELAY);
                consumers::fetch_records(request)
            }),
            ApiKey::ListOffsets => frame.answer(|request, _| consumers::list_offsets(request)),
            ApiKey::OffsetFetch => frame.answer(|request, _| consumers::fetch_offsets(request)),
            ApiKey::OffsetCommit => frame.answer(|request, _| consumers::commit_offsets(request)),
            ApiKey::TxnOffsetCommit => {
                frame.answer(|request, _| consumers::commit_transaction_offsets(request))
            }
            ApiKey::JoinGroup => frame.answer(|request, _| consumers::join_group(request)),
            ApiKey::SyncGroup => frame.answer(|request, _| consumers::sync_group(request)),
            ApiKey::Heartbeat => {
                frame.answer(|_: HeartbeatRequest, _| HeartbeatResponse::default())
            }
            ApiKey::LeaveGroup => frame.answer(|request, _| consumers::leave_group(request)),
            _ => Err(RequestError::Unsupported),
        }
    }

    fn handle_produce(&mut self, mut frame: RequestFrame) -> Result<Reply, RequestError> {
        let (version, mut reply) = (frame.version, Reply::default());
        let is_legacy = version < legacy::FIRST_BATCH_VERSION;
        let request = match is_legacy {
            true => legacy::decode_request(&frame.body)?,
            false => {
                ProduceRequest::decode(&mut frame.body, version).or(Err(RequestError::Malformed))?
            }
        };
        let is_acknowledged = request.acks != 0;
        let response = self.produce_messages(request, &mut reply);
        reply.frame = match (is_acknowledged, is_legacy) {
            (false, _) => Bytes::new(),
            (true, false) => frame.encode_response(&response)?,
            (true, true) => frame.encode_frame(0, |output| {
                legacy::encode_response(&response, version, output);
                true
            })?,
        };
        Ok(reply)
    }

    fn find_coordinator(
        &self,
        request: FindCoordinatorRequest,
        version: i16,
    ) -> FindCoordinatorResponse {
        let (response, port) = (FindCoordinatorResponse::default(), self.port.into());
        if version < 4 {
            return response.with_node_id(NODE_ID).with_host(self.host.clone()).with_port(port);
        }
        let coordinator = Coordinator::default()
            .with_node_id(NODE_ID)
            .with_host(self.host.clone())
            .with_port(port);
        let keys = request.coordinator_keys.into_iter();
        response.with_coordinators(keys.map(|key| coordinator.clone().with_key(key)).collect())
    }

    fn describe_cluster(
        &mut self,
        request: MetadataRequest,
        version: i16,
        reply: &mut Reply,
    ) -> MetadataResponse {
        let topics = self.topics.describe_topics(request, version);
        reply.refusal = topics.as_ref().err().copied();
        let broker = MetadataResponseBroker::default()
            .with_node_id(NODE_ID)
            .with_host(self.host.clone())
            .with_port(self.port.into());
        MetadataResponse::default()
            .with_brokers(vec![broker])
            .with_cluster_id(Some("shadowtee".into()))
            .with_controller_id(NODE_ID)
            .with_topics(topics.unwrap_or_default())
    }

    fn add_partitions(&self, request: AddPartitionsToTxnRequest) -> AddPartitionsToTxnResponse {
        let (id, epoch) = (*request.v3_and_below_producer_id, request.v3_and_below_producer_epoch);
        let error_code = get_error_code(&self.producers.check_epoch(id, epoch));
        let topics = request.v3_and_below_topics.into_iter().map(|topic| {
            let partitions = topic.partitions.iter().map(|&index| {
                AddPartitionsToTxnPartitionResult::default()
                    .with_partition_index(index)
                    .with_partition_error_code(error_code)
            });
            AddPartitionsToTxnTopicResult::default()
                .with_name(topic.name)
                .with_results_by_partition(partitions.collect())
        });
        AddPartitionsToTxnResponse::default().with_results_by_topic_v3_and_below(topics.collect())
    }

    /// Every batch gets offset 0, so that a side's response does not depend on its earlier messages.
    fn produce_messages(&mut self, request: ProduceRequest, reply: &mut Reply) -> ProduceResponse {
        let mut available_bytes = MAX_MESSAGE_BYTES;
        let mut append_batch = |topic: &str, index: i32, records: Bytes| {
            check_topic_name(topic)?;
            let template = Message { topic: topic.into(), partition: index, ..Message::default() };
            let mut to_response_error = |error| {
                reply.refusal.get_or_insert(error);
                // Producers do not retry after either code.
                match error {
                    RequestError::TooLarge => ResponseError::RecordListTooLarge,
                    _ => ResponseError::InvalidRecord,
                }
            };
            if legacy::is_message_set(&records) {
                // As for a batch, a failure leaves no budget.
                let mut remaining_bytes = std::mem::take(&mut available_bytes);
                let messages =
                    legacy::decode_message_set(&template, records, false, &mut remaining_bytes);
                let messages = messages.map_err(&mut to_response_error)?;
                reply.messages.extend(messages);
                available_bytes = remaining_bytes;
                return Ok(());
            }
            let batch = decode_batch(&template, &records, &mut available_bytes)
                .map_err(to_response_error)?;
            let result = self.producers.append_batch((topic, index), batch);
            if matches!(result, Err(ResponseError::RecordListTooLarge)) {
                reply.refusal = Some(RequestError::TooLarge);
            }
            result.map(|messages| reply.messages.extend(messages))
        };
        let topics = request.topic_data.into_iter().map(|topic| {
            let partitions = topic.partition_data.into_iter().map(|partition| {
                let records = partition.records.unwrap_or_default();
                let result = append_batch(&topic.name, partition.index, records);
                PartitionProduceResponse::default()
                    .with_index(partition.index)
                    .with_error_code(get_error_code(&result))
                    .with_log_start_offset(0)
            });
            TopicProduceResponse::default()
                .with_partition_responses(partitions.collect())
                .with_name(topic.name)
        });
        ProduceResponse::default().with_responses(topics.collect())
    }
}
