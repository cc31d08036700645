//! The broker's answers to retries, fencing, and input that is invalid or too large.

mod support;

use bytes::{Buf, Bytes};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::*;
use kafka_protocol::protocol::{Decodable, HeaderVersion, Request};
use kafka_protocol::records::{Compression, Record};
use proptest::prelude::*;
use proptest::test_runner::{Config, RngSeed};
use shadowtee_kafka::{Broker, MAX_MESSAGE_BYTES, Message, Reply, RequestError};

use crate::support::*;

/// A producer's ID and epoch.
type Producer = (i64, i16);

fn create_broker() -> Broker {
    Broker::new("kafka.test", 9092, 1)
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
    let reply = broker.handle_request(encode_request(&ApiVersionsRequest::default(), 4)).unwrap();
    let response = ApiVersionsResponse::decode(&mut reply.frame.slice(8..), 0).unwrap();
    assert_eq!(response.error_code, ResponseError::UnsupportedVersion.code());
    assert!(!response.api_keys.is_empty());
}

#[test]
fn every_offered_version_of_a_consumers_requests_has_a_valid_response() {
    fn check_versions<R: Request>(request: R) {
        let broker = &mut create_broker();
        let offers = send_request(broker, &ApiVersionsRequest::default(), 3).0.api_keys;
        let offer = offers.iter().find(|offer| offer.api_key == R::KEY).unwrap();
        for version in offer.min_version..=offer.max_version {
            assert_eq!(send_request(broker, &request, version).1.refusal, None);
        }
    }
    let name = || TopicName("stock".into());
    let topic = metadata_request::MetadataRequestTopic::default().with_name(Some(name()));
    check_versions(MetadataRequest::default().with_topics(Some(vec![topic])));
    let topic = fetch_request::FetchTopic::default().with_partitions(vec![Default::default()]);
    check_versions(FetchRequest::default().with_topics(vec![topic]));
    let topic =
        list_offsets_request::ListOffsetsTopic::default().with_partitions(vec![Default::default()]);
    check_versions(ListOffsetsRequest::default().with_topics(vec![topic]));
    let topic =
        offset_fetch_request::OffsetFetchRequestTopic::default().with_partition_indexes(vec![0]);
    check_versions(OffsetFetchRequest::default().with_topics(Some(vec![topic])));
    let topic = create_topics_request::CreatableTopic::default().with_name(name());
    check_versions(CreateTopicsRequest::default().with_topics(vec![topic]));
    check_versions(JoinGroupRequest::default().with_protocol_type("consumer".into()));
    check_versions(SyncGroupRequest::default());
    check_versions(FindCoordinatorRequest::default());
    check_versions(OffsetCommitRequest::default());
    check_versions(TxnOffsetCommitRequest::default());
    check_versions(HeartbeatRequest::default());
    check_versions(LeaveGroupRequest::default());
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
