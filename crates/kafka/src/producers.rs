//! Decides which batches are published: each only once, and those of a transaction when it commits.

use std::collections::{BTreeMap, HashMap};

use kafka_protocol::ResponseError;

use crate::batch::Batch;
use crate::{MAX_MESSAGE_BYTES, Message};

/// Beyond this count, the producer that was used least recently is forgotten.
const MAX_PRODUCER_COUNT: usize = 4096;
/// The limit on the partitions of all producers together.
const MAX_SEQUENCE_COUNT: usize = 1 << 18;
/// Sequence numbers wrap to 0 after `i32::MAX`.
const SEQUENCE_MASK: i32 = i32::MAX;

#[derive(Default)]
struct Producer {
    epoch: i16,
    transactional_id: Option<String>,
    /// By topic and partition, the first sequence number of the next batch.
    next_sequences: HashMap<(String, i32), i32>,
    uncommitted_messages: Vec<Message>,
    uncommitted_bytes: usize,
    /// Whether the open transaction has lost a batch to the size limit.
    is_transaction_incomplete: bool,
    last_use: u64,
}

#[derive(Default)]
pub(crate) struct Producers {
    by_id: BTreeMap<i64, Producer>,
    next_id: i64,
    use_count: u64,
    /// The sums over all producers.
    uncommitted_bytes: usize,
    sequence_count: usize,
}

impl Producers {
    /// Returns a producer's ID and epoch. An earlier producer with `transactional_id` is fenced, and its
    /// open transaction is aborted.
    pub fn register_producer(&mut self, transactional_id: Option<String>) -> (i64, i16) {
        let mut producers = self.by_id.iter();
        let previous = producers
            .find(|(_, known)| {
                transactional_id.is_some() && known.transactional_id == transactional_id
            })
            .map(|(&id, known)| (id, known.epoch.checked_add(1)));
        previous.inspect(|(id, _)| self.remove_producer(*id));
        if self.by_id.len() >= MAX_PRODUCER_COUNT {
            let oldest = self.by_id.iter().min_by_key(|(_, producer)| producer.last_use);
            oldest.map(|(&id, _)| id).inspect(|&id| self.remove_producer(id));
        }
        let (id, epoch) =
            previous.and_then(|(id, epoch)| Some((id, epoch?))).unwrap_or_else(|| {
                self.next_id += 1;
                (self.next_id, 0)
            });
        self.use_count += 1;
        let producer =
            Producer { epoch, transactional_id, last_use: self.use_count, ..Producer::default() };
        self.by_id.insert(id, producer);
        (id, epoch)
    }

    fn remove_producer(&mut self, id: i64) {
        if let Some(producer) = self.by_id.remove(&id) {
            self.uncommitted_bytes -= producer.uncommitted_bytes;
            self.sequence_count -= producer.next_sequences.len();
        }
    }

    /// Checks that the producer `id` is known and not fenced.
    pub fn check_epoch(&self, id: i64, epoch: i16) -> Result<(), ResponseError> {
        match self.by_id.get(&id) {
            None => Err(ResponseError::UnknownProducerId),
            Some(producer) if epoch < producer.epoch => Err(ResponseError::InvalidProducerEpoch),
            Some(_) => Ok(()),
        }
    }

    /// Returns the messages of `batch` that are visible now.
    pub fn append_batch(
        &mut self,
        partition: (&str, i32),
        Batch { header, messages, byte_count }: Batch,
    ) -> Result<Vec<Message>, ResponseError> {
        if header.producer_id < 0 {
            return Ok(messages);
        }
        self.check_epoch(header.producer_id, header.producer_epoch)?;
        let producer = self.by_id.get_mut(&header.producer_id).expect("the producer is known");
        self.use_count += 1;
        producer.last_use = self.use_count;
        // An idempotent producer raises its own epoch to restart its sequences.
        if std::mem::replace(&mut producer.epoch, header.producer_epoch) != header.producer_epoch {
            self.sequence_count -= std::mem::take(&mut producer.next_sequences).len();
        }
        let partition = (partition.0.to_owned(), partition.1);
        let next_sequence = producer.next_sequences.get(&partition).copied();
        let lag = next_sequence.unwrap_or(0).wrapping_sub(header.base_sequence) & SEQUENCE_MASK;
        if next_sequence.is_some() && (header.record_count..=SEQUENCE_MASK / 2).contains(&lag) {
            // The batch is a retry.
            return Ok(Vec::new());
        }
        if lag != 0 {
            return Err(ResponseError::OutOfOrderSequenceNumber);
        }
        if header.transactional && self.uncommitted_bytes + byte_count > MAX_MESSAGE_BYTES
            || next_sequence.is_none() && self.sequence_count >= MAX_SEQUENCE_COUNT
        {
            producer.is_transaction_incomplete |= header.transactional;
            return Err(ResponseError::RecordListTooLarge);
        }
        self.sequence_count += usize::from(next_sequence.is_none());
        let next_sequence = header.base_sequence.wrapping_add(header.record_count) & SEQUENCE_MASK;
        producer.next_sequences.insert(partition, next_sequence);
        if !header.transactional {
            return Ok(messages);
        }
        self.uncommitted_bytes += byte_count;
        producer.uncommitted_bytes += byte_count;
        producer.uncommitted_messages.extend(messages);
        Ok(Vec::new())
    }

    /// Ends the open transaction of the producer `id`, and returns the messages that become visible.
    pub fn end_transaction(
        &mut self,
        id: i64,
        epoch: i16,
        is_commit: bool,
    ) -> Result<Vec<Message>, ResponseError> {
        self.check_epoch(id, epoch)?;
        let producer = self.by_id.get_mut(&id).expect("the producer is known");
        if is_commit && producer.is_transaction_incomplete {
            return Err(ResponseError::InvalidTxnState);
        }
        producer.is_transaction_incomplete = false;
        self.uncommitted_bytes -= std::mem::take(&mut producer.uncommitted_bytes);
        let messages = std::mem::take(&mut producer.uncommitted_messages);
        Ok(if is_commit { messages } else { Vec::new() })
    }
}
