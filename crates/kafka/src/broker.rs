//! Decodes each request, and answers those about the cluster and those of producers.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::{Buf, Bytes};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::add_partitions_to_txn_response::*;
use kafka_protocol::messages::api_versions_response::ApiVersion;
use kafka_protocol::messages::create_topics_response::CreatableTopicResult;
use kafka_protocol::messages::metadata_response::*;
use kafka_protocol::messages::produce_response::*;
use kafka_protocol::messages::*;
use kafka_protocol::protocol::{
    Decodable, Encodable, HeaderVersion, StrBytes, decode_request_header_from_buffer,
};

use crate::batch::decode_batch;
use crate::producers::Producers;
use crate::{MAX_FRAME_BYTES, MAX_MESSAGE_BYTES, Reply, RequestError, consumers};

/// The versions end before those that name a topic by its ID, or batch several groups or transactions.
/// librdkafka compresses only if Produce starts at 0, although it sends at least version 3.
const API_VERSIONS: &[(ApiKey, RangeInclusive<i16>)] = &[
    (ApiKey::Produce, 0..=9),
    (ApiKey::Fetch, 4..=12),
    (ApiKey::ListOffsets, 1..=7),
    (ApiKey::Metadata, 0..=11),
    (ApiKey::OffsetCommit, 2..=8),
    (ApiKey::OffsetFetch, 1..=7),
    (ApiKey::FindCoordinator, 0..=3),
    (ApiKey::JoinGroup, 0..=7),
    (ApiKey::Heartbeat, 0..=4),
    (ApiKey::LeaveGroup, 0..=4),
    (ApiKey::SyncGroup, 0..=5),
    (ApiKey::SaslHandshake, 0..=1),
    (ApiKey::ApiVersions, 0..=3),
    (ApiKey::CreateTopics, 2..=7),
    (ApiKey::InitProducerId, 0..=4),
    (ApiKey::AddPartitionsToTxn, 0..=3),
    (ApiKey::AddOffsetsToTxn, 0..=3),
    (ApiKey::EndTxn, 0..=3),
    (ApiKey::TxnOffsetCommit, 0..=3),
    (ApiKey::SaslAuthenticate, 0..=2),
];
/// Any credentials are accepted. A SCRAM client would verify that the broker knows its password.
const SASL_MECHANISMS: [&str; 2] = ["PLAIN", "OAUTHBEARER"];
/// The limit on a frame that is not a Produce request.
const MAX_CONTROL_FRAME_BYTES: usize = 1 << 20;
/// Further topics work, but a request for all topics does not list them.
const MAX_LISTED_TOPIC_COUNT: usize = 1024;
/// The limit on the partitions in one Metadata response, which has those of every listed topic.
const MAX_DESCRIBED_PARTITION_COUNT: usize = MAX_LISTED_TOPIC_COUNT * 256;
const MAX_TOPIC_NAME_BYTES: usize = 249;
const MAX_FETCH_DELAY: Duration = Duration::from_secs(5);
const NODE_ID: BrokerId = BrokerId(1);

/// A cluster of one broker. All of its connections share it.
pub struct Broker {
    host: StrBytes,
    port: u16,
    partition_count: u8,
    topics: BTreeSet<String>,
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
        let mut frame = vec![0; size_of::<u32>()];
        let header = ResponseHeader::default().with_correlation_id(self.correlation_id);
        (header.encode(&mut frame, Response::header_version(self.version)))
            .and_then(|()| response.encode(&mut frame, self.version))
            .or(Err(RequestError::Malformed))?;
        let length = (frame.len() - size_of::<u32>()) as u32;
        frame[..size_of::<u32>()].copy_from_slice(&length.to_be_bytes());
        Ok(frame.into())
    }
}

fn get_error_code<T>(result: &Result<T, ResponseError>) -> i16 {
    result.as_ref().err().map_or(0, ResponseError::code)
}

fn check_topic_name(name: &str) -> Result<(), ResponseError> {
    let is_valid = (1..=MAX_TOPIC_NAME_BYTES).contains(&name.len())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte));
    is_valid.then_some(()).ok_or(ResponseError::InvalidTopicException)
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
    /// Clients are told to connect to `host` and `port`. Every topic has `partition_count` partitions.
    pub fn new(host: &str, port: u16, partition_count: u8) -> Self {
        let (topics, producers) = Default::default();
        Self { host: host.to_owned().into(), port, partition_count, topics, producers }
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
        if !versions.contains(&version) || version < key.valid_versions().min {
            return Err(RequestError::Unsupported);
        }
        let max_bytes =
            if key == ApiKey::Produce { MAX_FRAME_BYTES } else { MAX_CONTROL_FRAME_BYTES };
        if bytes.len() > max_bytes {
            return Err(RequestError::TooLarge);
        }
        decode_request_header_from_buffer(&mut bytes).or(Err(RequestError::Malformed))?;
        self.dispatch_request(key, RequestFrame { version, correlation_id, body: bytes })
    }

    fn dispatch_request(
        &mut self,
        key: ApiKey,
        frame: RequestFrame,
    ) -> Result<Reply, RequestError> {
        let version = frame.version;
        match key {
            ApiKey::Produce => {
                let mut is_acknowledged = true;
                let reply = frame.answer(|request: ProduceRequest, reply| {
                    is_acknowledged = request.acks != 0;
                    self.produce_messages(request, reply)
                })?;
                Ok(if is_acknowledged { reply } else { Reply { frame: Bytes::new(), ..reply } })
            }
            ApiKey::Metadata => {
                frame.answer(|request, reply| self.describe_topics(request, version, reply))
            }
            ApiKey::ApiVersions => frame.answer(|_: ApiVersionsRequest, _| list_api_versions()),
            ApiKey::SaslHandshake => frame.answer(select_mechanism),
            ApiKey::SaslAuthenticate => {
                frame.answer(|_: SaslAuthenticateRequest, _| SaslAuthenticateResponse::default())
            }
            ApiKey::CreateTopics => frame.answer(|request, _| self.create_topics(request)),
            ApiKey::FindCoordinator => frame.answer(|_: FindCoordinatorRequest, _| {
                FindCoordinatorResponse::default()
                    .with_node_id(NODE_ID)
                    .with_host(self.host.clone())
                    .with_port(self.port.into())
            }),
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
            ApiKey::LeaveGroup => {
                frame.answer(|_: LeaveGroupRequest, _| LeaveGroupResponse::default())
            }
            _ => Err(RequestError::Unsupported),
        }
    }

    fn add_topic(&mut self, name: &str) -> Result<(), ResponseError> {
        check_topic_name(name)?;
        if self.topics.len() < MAX_LISTED_TOPIC_COUNT {
            self.topics.insert(name.into());
        }
        Ok(())
    }

    fn create_topics(&mut self, request: CreateTopicsRequest) -> CreateTopicsResponse {
        let topics = request.topics.into_iter().map(|topic| {
            CreatableTopicResult::default()
                .with_error_code(get_error_code(&self.add_topic(&topic.name)))
                .with_error_message(None)
                .with_name(topic.name)
        });
        CreateTopicsResponse::default().with_topics(topics.collect())
    }

    fn describe_topics(
        &mut self,
        request: MetadataRequest,
        version: i16,
        reply: &mut Reply,
    ) -> MetadataResponse {
        // Version 0 asks for all topics with an empty list, and later ones with none.
        let mut names: Vec<TopicName> = match request
            .topics
            .filter(|list| version > 0 || !list.is_empty())
        {
            Some(topics) => topics.into_iter().filter_map(|topic| topic.name).collect(),
            None => self.topics.iter().map(|name| StrBytes::from(name.clone()).into()).collect(),
        };
        if names.len() * usize::from(self.partition_count) > MAX_DESCRIBED_PARTITION_COUNT {
            (names, reply.refusal) = (Vec::new(), Some(RequestError::TooLarge));
        }
        let partitions = Vec::from_iter((0..self.partition_count).map(|index| {
            MetadataResponsePartition::default()
                .with_partition_index(index.into())
                .with_leader_id(NODE_ID)
                .with_replica_nodes(vec![NODE_ID])
                .with_isr_nodes(vec![NODE_ID])
        }));
        let broker = MetadataResponseBroker::default()
            .with_node_id(NODE_ID)
            .with_host(self.host.clone())
            .with_port(self.port.into());
        let topics = names.into_iter().map(|name| {
            let result = self.add_topic(&name);
            MetadataResponseTopic::default()
                .with_name(Some(name))
                .with_error_code(get_error_code(&result))
                .with_partitions(result.map_or(Vec::new(), |()| partitions.clone()))
        });
        MetadataResponse::default()
            .with_brokers(vec![broker])
            .with_cluster_id(Some("shadowtee".into()))
            .with_controller_id(NODE_ID)
            .with_topics(topics.collect())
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
            let batch = decode_batch(topic, &records, &mut available_bytes).map_err(|error| {
                reply.refusal.get_or_insert(error);
                // Producers do not retry after either code.
                match error {
                    RequestError::TooLarge => ResponseError::RecordListTooLarge,
                    _ => ResponseError::InvalidRecord,
                }
            })?;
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
