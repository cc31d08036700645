//! Encodes requests as a client does.

use std::io::Write;

use bytes::{BufMut, Bytes, BytesMut};
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{ProduceRequest, RequestHeader, TopicName};
use kafka_protocol::protocol::{Encodable, Request};
use kafka_protocol::records::*;

pub const COMPRESSIONS: [Compression; 5] = [
    Compression::None,
    Compression::Gzip,
    Compression::Snappy,
    Compression::Lz4,
    Compression::Zstd,
];

pub fn encode_request<R: Request>(request: &R, version: i16) -> Bytes {
    let mut frame = BytesMut::new();
    let header =
        RequestHeader::default().with_request_api_key(R::KEY).with_request_api_version(version);
    header.encode(&mut frame, R::header_version(version)).unwrap();
    request.encode(&mut frame, version).unwrap();
    frame.freeze()
}

pub fn build_record(value: impl Into<Bytes>) -> Record {
    Record {
        transactional: false,
        control: false,
        delete_horizon: false,
        partition_leader_epoch: NO_PARTITION_LEADER_EPOCH,
        producer_id: NO_PRODUCER_ID,
        producer_epoch: NO_PRODUCER_EPOCH,
        timestamp_type: TimestampType::Creation,
        offset: 0,
        sequence: NO_SEQUENCE,
        timestamp: 0,
        key: Some("order-7310000".into()),
        value: Some(value.into()),
        headers: [("kind".into(), Some("paid".into()))].into(),
    }
}

pub fn compress_bytes(input: &[u8], compression: Compression) -> Vec<u8> {
    match compression {
        Compression::None => input.into(),
        Compression::Gzip => {
            let mut encoder =
                flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
            encoder.write_all(input).unwrap();
            encoder.finish().unwrap()
        }
        Compression::Lz4 => {
            let mut encoder = lz4_flex::frame::FrameEncoder::new(Vec::new());
            encoder.write_all(input).unwrap();
            encoder.finish().unwrap()
        }
        Compression::Zstd => zstd::encode_all(input, 1).unwrap(),
        // Java's stream format. librdkafka's single block is in the process test.
        Compression::Snappy => {
            let mut output = b"\x82SNAPPY\0\0\0\0\x01\0\0\0\x01".to_vec();
            for block in input.chunks(32 << 10) {
                let block = snap::raw::Encoder::new().compress_vec(block).unwrap();
                output.put_u32(block.len() as u32);
                output.extend(block);
            }
            output
        }
    }
}

/// Encodes one batch, whose payload is the result of `transform` for the encoded records.
pub fn encode_batch(
    records: &[Record],
    compression: Compression,
    transform: impl Fn(&[u8]) -> Vec<u8>,
) -> Bytes {
    let compress = |input: &mut BytesMut, output: &mut BytesMut, _| {
        output.put_slice(&transform(input));
        Ok(())
    };
    let (mut batch, options) = (BytesMut::new(), RecordEncodeOptions { version: 2, compression });
    RecordBatchEncoder::encode_with_custom_compression(
        &mut batch,
        records,
        &options,
        Some(compress),
    )
    .unwrap();
    batch.freeze()
}

pub fn build_produce_request(batch: Bytes) -> ProduceRequest {
    let topic = TopicProduceData::default()
        .with_name(TopicName("orders".into()))
        .with_partition_data(vec![PartitionProduceData::default().with_records(Some(batch))]);
    ProduceRequest::default().with_acks(-1).with_topic_data(vec![topic])
}
