//! The broker's answers to retries, fencing, and input that is invalid or too large.

mod support;

use bytes::{Buf, BufMut, Bytes};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::*;
use kafka_protocol::protocol::{Decodable, HeaderVersion, Request};
use kafka_protocol::records::{Compression, Record};
use proptest::prelude::*;
use proptest::test_runner::{Config, RngSeed};
use shadowtee_kafka::{Broker, MAX_MESSAGE_BYTES, Message, Reply, RequestError, Topics};

use crate::support::*;

/// A producer's ID and epoch.
type Producer = (i64, i16);

fn create_broker() -> Broker {
    Broker::new("kafka.test", 9092, Topics::new([("payments".into(), 4)].into(), 1))
}

fn send_request<R: Request>(
    broker: &mut Broker,
    request: &R,
    version: i16,
) -> (R::Response, Reply) {
    let reply = broker.handle_request(encode_request(request, version)).unwrap();
    let mut frame = reply.frame.clone();
    assert_eq!(frame.get_u32() as usize, frame.len());
    ResponseHeader::decode(&mut frame, R::Response::header_version(version)).unwrap();
    (R::Response::decode(&mut frame, version).unwrap(), reply)
}

fn register_producer(broker: &mut Broker, transactional_id: Option<&'static str>) -> Producer {
    let id = transactional_id.map(|id| TransactionalId(id.into()));
    let request = InitProducerIdRequest::default().with_transactional_id(id);
    let (response, _) = send_request(broker, &request, 4);
    (*response.producer_id, response.producer_epoch)
}

fn send_batch(broker: &mut Broker, batch: Bytes) -> (Option<ResponseError>, Reply) {
    let (response, reply) = send_request(broker, &build_produce_request(batch), 9);
    (ResponseError::try_from_code(response.responses[0].partition_responses[0].error_code), reply)
}

/// Sends one message, and returns how many became visible.
fn send_message(
    broker: &mut Broker,
    (producer_id, producer_epoch): Producer,
    sequence: i32,
    transactional: bool,
) -> Result<usize, ResponseError> {
    let record =
        Record { producer_id, producer_epoch, sequence, transactional, ..build_record("a") };
    let (error, reply) =
        send_batch(broker, encode_batch(&[record], Compression::None, <[u8]>::to_vec));
    error.map_or(Ok(reply.messages.len()), Err)
}

fn end_transaction(
    broker: &mut Broker,
    (id, epoch): Producer,
    is_commit: bool,
) -> Result<usize, ResponseError> {
    let request = EndTxnRequest::default().with_producer_id(id.into()).with_producer_epoch(epoch);
    let (response, reply) = send_request(broker, &request.with_committed(is_commit), 3);
    ResponseError::try_from_code(response.error_code).map_or(Ok(reply.messages.len()), Err)
}

#[test]
fn a_retried_batch_is_published_once_and_a_gap_is_refused() {
    let broker = &mut create_broker();
    let [first, second] = [(); 2].map(|()| register_producer(broker, None));
    let counts = [0, 1, 1, 0, 2].map(|sequence| send_message(broker, first, sequence, false));
    assert_eq!(counts, [1, 1, 0, 0, 1].map(Ok));
    assert_eq!(send_message(broker, first, 4, false), Err(ResponseError::OutOfOrderSequenceNumber));
    assert_eq!(send_message(broker, second, 0, false), Ok(1));
    assert_eq!(send_message(broker, (first.0, 1), 0, false), Ok(1));
    // Without idempotence, a real broker keeps both attempts.
    assert_eq!([(); 2].map(|()| send_message(broker, (-1, -1), -1, false)), [Ok(1); 2]);
}

#[test]
fn a_transaction_publishes_only_when_it_commits() {
    let broker = &mut create_broker();
    let producer = register_producer(broker, Some("checkout"));
    assert_eq!(send_message(broker, producer, 0, true), Ok(0));
    assert_eq!(end_transaction(broker, producer, false), Ok(0));
    assert_eq!(
        [1, 1, 2].map(|sequence| send_message(broker, producer, sequence, true)),
        [Ok(0); 3]
    );
    assert_eq!([(); 2].map(|()| end_transaction(broker, producer, true)), [Ok(2), Ok(0)]);
}

#[test]
fn a_restarted_producer_aborts_its_predecessors_transaction() {
    let broker = &mut create_broker();
    let old_producer = register_producer(broker, Some("checkout"));
    assert_eq!(send_message(broker, old_producer, 0, true), Ok(0));
    let producer = register_producer(broker, Some("checkout"));
    assert_eq!(
        send_message(broker, old_producer, 1, true),
        Err(ResponseError::InvalidProducerEpoch)
    );
    assert_eq!(
        end_transaction(broker, old_producer, true),
        Err(ResponseError::InvalidProducerEpoch)
    );
    assert_eq!(send_message(broker, producer, 0, true), Ok(0));
    assert_eq!(end_transaction(broker, producer, true), Ok(1));
}

#[test]
fn every_codec_is_decoded_up_to_the_size_limit() {
    let oversized_payload = vec![0; MAX_MESSAGE_BYTES + 1];
    for compression in COMPRESSIONS {
        let value = Bytes::from("0123456789".repeat(10_000));
        let compress = |input: &[u8]| compress_bytes(input, compression);
        let batch = encode_batch(&[build_record(value.clone())], compression, compress);
        let expected = Message {
            topic: "orders".into(),
            partition: 0,
            timestamp_ms: Some(0),
            key: Some("order-7310000".into()),
            headers: vec![("kind".into(), Some("paid".into()))],
            value: Some(value),
        };
        assert!(
            send_batch(&mut create_broker(), batch).1.messages == [expected],
            "{compression:?}"
        );

        let batch =
            encode_batch(&[build_record("")], compression, |_| compress(&oversized_payload));
        let result =
            create_broker().handle_request(encode_request(&build_produce_request(batch), 9));
        assert_eq!(result.map_or_else(Some, |reply| reply.refusal), Some(RequestError::TooLarge));
    }
}

#[test]
fn a_transaction_past_the_size_limit_is_refused_and_cannot_commit() {
    let broker = &mut create_broker();
    let producer @ (producer_id, producer_epoch) = register_producer(broker, Some("checkout"));
    let record = build_record(vec![0; MAX_MESSAGE_BYTES / 8]);
    let refusals = Vec::from_iter((0..8).map(|sequence| {
        let record =
            Record { producer_id, producer_epoch, sequence, transactional: true, ..record.clone() };
        send_batch(broker, encode_batch(&[record], Compression::None, <[u8]>::to_vec)).1.refusal
    }));
    assert_eq!(refusals[6..], [None, Some(RequestError::TooLarge)]);
    assert_eq!(end_transaction(broker, producer, true), Err(ResponseError::InvalidTxnState));
    assert_eq!(end_transaction(broker, producer, false), Ok(0));
}

#[test]
fn a_producer_that_expects_no_acknowledgement_gets_no_response() {
    let batch = encode_batch(&[build_record("a")], Compression::None, <[u8]>::to_vec);
    let frame = encode_request(&build_produce_request(batch).with_acks(0), 7);
    let reply = create_broker().handle_request(frame).unwrap();
    assert_eq!((reply.frame.len(), reply.messages.len()), (0, 1));
}

#[test]
fn an_unsupported_request_is_refused_and_a_newer_client_learns_the_versions() {
    let broker = &mut create_broker();
    for frame in [
        encode_request(&DeleteTopicsRequest::default(), 1),
        encode_request(&FetchRequest::default(), 13),
    ] {
        assert_eq!(broker.handle_request(frame).unwrap_err(), RequestError::Unsupported);
    }
    let request = SaslHandshakeRequest::default().with_mechanism("SCRAM-SHA-512".into());
    assert_eq!(send_request(broker, &request, 1).1.refusal, Some(RequestError::Unsupported));
    let reply = broker.handle_request(encode_request(&ApiVersionsRequest::default(), 5)).unwrap();
    let response = ApiVersionsResponse::decode(&mut reply.frame.slice(8..), 0).unwrap();
    assert_eq!(response.error_code, ResponseError::UnsupportedVersion.code());
    assert!(!response.api_keys.is_empty());
}

#[test]
fn every_offered_version_has_a_valid_response() {
    /// `build_request` gets the version. Returns the API's key.
    fn check_versions<R: Request>(build_request: impl Fn(i16) -> R) -> i16 {
        let broker = &mut create_broker();
        let offers = send_request(broker, &ApiVersionsRequest::default(), 3).0.api_keys;
        let offer = offers.iter().find(|offer| offer.api_key == R::KEY).unwrap();
        // The protocol library cannot encode the first versions of Produce, which have their own test.
        let min_version = if R::KEY == ProduceRequest::KEY { 3 } else { offer.min_version };
        for version in min_version..=offer.max_version {
            assert_eq!(send_request(broker, &build_request(version), version).1.refusal, None);
        }
        R::KEY
    }
    fn build_list<T: Default>(is_present: bool) -> Vec<T> {
        is_present.then(T::default).into_iter().collect()
    }
    let batch = encode_batch(&[build_record("a")], Compression::None, <[u8]>::to_vec);
    let name = || TopicName("stock".into());
    let mut keys = [
        check_versions(|_| build_produce_request(batch.clone())),
        check_versions(|_| {
            let topic = metadata_request::MetadataRequestTopic::default().with_name(Some(name()));
            MetadataRequest::default().with_topics(Some(vec![topic]))
        }),
        check_versions(|_| {
            let topic = fetch_request::FetchTopic::default().with_partitions(build_list(true));
            FetchRequest::default().with_topics(vec![topic])
        }),
        check_versions(|_| {
            let topic = list_offsets_request::ListOffsetsTopic::default();
            ListOffsetsRequest::default().with_topics(vec![topic.with_partitions(build_list(true))])
        }),
        check_versions(|version| {
            use offset_fetch_request::*;
            let topic = OffsetFetchRequestTopic::default().with_partition_indexes(vec![0]);
            let group_topic = OffsetFetchRequestTopics::default().with_partition_indexes(vec![0]);
            let group = OffsetFetchRequestGroup::default().with_topics(Some(vec![group_topic]));
            match version {
                ..8 => OffsetFetchRequest::default().with_topics(Some(vec![topic])),
                8.. => OffsetFetchRequest::default().with_groups(vec![group]),
            }
        }),
        check_versions(|_| CreateTopicsRequest::default().with_topics(build_list(true))),
        check_versions(|_| CreatePartitionsRequest::default().with_topics(build_list(true))),
        check_versions(|_| JoinGroupRequest::default().with_protocol_type("consumer".into())),
        check_versions(|_| SyncGroupRequest::default()),
        check_versions(|version| {
            FindCoordinatorRequest::default().with_coordinator_keys(build_list(version >= 4))
        }),
        check_versions(|_| OffsetCommitRequest::default().with_topics(build_list(true))),
        check_versions(|_| TxnOffsetCommitRequest::default().with_topics(build_list(true))),
        check_versions(|_| HeartbeatRequest::default()),
        check_versions(|version| {
            LeaveGroupRequest::default().with_members(build_list(version >= 3))
        }),
        check_versions(|_| SaslHandshakeRequest::default().with_mechanism("PLAIN".into())),
        check_versions(|_| SaslAuthenticateRequest::default()),
        check_versions(|_| ApiVersionsRequest::default()),
        check_versions(|_| InitProducerIdRequest::default()),
        check_versions(|_| {
            AddPartitionsToTxnRequest::default().with_v3_and_below_topics(build_list(true))
        }),
        check_versions(|_| AddOffsetsToTxnRequest::default()),
        check_versions(|_| EndTxnRequest::default()),
    ];
    keys.sort_unstable();
    let offers = send_request(&mut create_broker(), &ApiVersionsRequest::default(), 3).0.api_keys;
    assert_eq!(Vec::from_iter(offers.iter().map(|offer| offer.api_key)), keys);
}

#[test]
fn only_an_accepted_handshake_of_version_0_is_followed_by_a_bare_token() {
    let results = [("PLAIN", 0), ("PLAIN", 1), ("GSSAPI", 0)].map(|(mechanism, version)| {
        let request = SaslHandshakeRequest::default().with_mechanism(mechanism.into());
        send_request(&mut create_broker(), &request, version).1.is_token_next
    });
    assert_eq!(results, [true, false, false]);
}

#[test]
fn the_list_of_all_topics_has_productions_and_the_created_ones() {
    let broker = &mut create_broker();
    let topics = ["payments", "stock", "carts"].map(|name| {
        let topic = create_topics_request::CreatableTopic::default();
        topic.with_name(TopicName(name.into())).with_num_partitions(6)
    });
    let response =
        send_request(broker, &CreateTopicsRequest::default().with_topics(topics.into()), 7).0;
    let error_codes = Vec::from_iter(response.topics.iter().map(|topic| topic.error_code));
    assert_eq!(error_codes, [ResponseError::TopicAlreadyExists.code(), 0, 0]);
    let topic = create_partitions_request::CreatePartitionsTopic::default();
    let topic = topic.with_name(TopicName("stock".into())).with_count(300);
    send_request(broker, &CreatePartitionsRequest::default().with_topics(vec![topic]), 3);
    let topics = send_request(broker, &MetadataRequest::default().with_topics(None), 12).0.topics;
    let counts =
        topics.iter().map(|topic| (topic.name.as_ref().unwrap().as_str(), topic.partitions.len()));
    assert_eq!(Vec::from_iter(counts), [("payments", 4), ("carts", 6), ("stock", 300)]);
}

/// Encodes a message set of one message without a key.
fn encode_message_set(magic: u8, compression: Compression, value: &[u8]) -> Vec<u8> {
    let mut fields = vec![magic, compression as u8];
    fields.put_bytes(0, 8 * usize::from(magic));
    fields.put_i32(-1);
    fields.put_u32(value.len() as u32);
    fields.put_slice(value);
    let [length, checksum] =
        [fields.len() as u32 + 4, crc32fast::hash(&fields)].map(u32::to_be_bytes);
    [&[0; 8][..], &length, &checksum, &fields].concat()
}

fn send_message_set(version: u8, message_set: Vec<u8>) -> Reply {
    let mut frame = encode_request(&build_produce_request(message_set.into()), 3).to_vec();
    frame[3] = version;
    // The transactional ID follows a header with an empty client ID.
    frame.drain(10..12);
    create_broker().handle_request(frame.into()).unwrap()
}

#[test]
fn versions_0_to_2_of_produce_publish_their_message_sets() {
    for (version, magic, response_length) in [(0, 0, 38), (1, 0, 42), (2, 1, 50)] {
        let plain_set = ["a", "b"]
            .map(|value| encode_message_set(magic, Compression::None, value.as_bytes()))
            .concat();
        for compression in
            [Compression::None, Compression::Gzip, Compression::Snappy, Compression::Lz4]
        {
            let message_set = match compression {
                Compression::None => plain_set.clone(),
                _ => {
                    encode_message_set(magic, compression, &compress_bytes(&plain_set, compression))
                }
            };
            let reply = send_message_set(version, message_set.clone());
            let values =
                Vec::from_iter(reply.messages.into_iter().filter_map(|message| message.value));
            assert_eq!(
                (values, reply.frame.len()),
                (vec!["a".into(), "b".into()], response_length)
            );
            // The CRC covers everything after the first message's offset.
            for index in 8..message_set.len().min(plain_set.len() / 2) {
                let mut damaged_set = message_set.clone();
                damaged_set[index] ^= 0x81;
                let reply = send_message_set(version, damaged_set);
                assert_eq!(
                    (reply.messages.len(), reply.refusal),
                    (0, Some(RequestError::Malformed))
                );
            }
        }
    }
    let oversized_value = compress_bytes(&vec![0; MAX_MESSAGE_BYTES], Compression::Lz4);
    let reply = send_message_set(2, encode_message_set(1, Compression::Lz4, &oversized_value));
    assert_eq!(reply.refusal, Some(RequestError::TooLarge));
}

proptest! {
    #![proptest_config(Config {
        cases: 20_000,
        rng_seed: RngSeed::Fixed(20),
        failure_persistence: None,
        ..Config::default()
    })]

    #[test]
    fn an_arbitrary_frame_is_answered_or_refused(
        key in 0_i16..40,
        version in 0_i16..13,
        body in prop::collection::vec(prop_oneof![0_u8..3, Just(0x7f), Just(0xff), any::<u8>()], 0..48),
    ) {
        let frame = [&key.to_be_bytes()[..], &version.to_be_bytes(), &[0; 6], &body].concat();
        if let Ok(reply) = create_broker().handle_request(frame.into()) {
            prop_assert!(reply.messages.is_empty());
        }
    }

    /// The CRC is valid, so the damage reaches the decompressor and the record decoder.
    #[test]
    fn a_damaged_batch_is_published_whole_or_refused(
        compression in prop::sample::select(&COMPRESSIONS[..]),
        edits in prop::collection::vec((any::<prop::sample::Index>(), any::<u8>()), 1..4),
        is_edited_before_compression: bool,
    ) {
        let edit_bytes = |mut bytes: Vec<u8>| {
            edits.iter().for_each(|(index, byte)| *index.get_mut(&mut bytes) = *byte);
            bytes
        };
        let batch = encode_batch(&[build_record("{\"total\":1200}")], compression, |input| {
            match is_edited_before_compression {
                true => compress_bytes(&edit_bytes(input.into()), compression),
                false => edit_bytes(compress_bytes(input, compression)),
            }
        });
        let (error, reply) = send_batch(&mut create_broker(), batch);
        prop_assert_eq!(error.is_some(), reply.refusal.is_some());
        prop_assert_eq!(reply.messages.len(), usize::from(error.is_none()));
    }
}
