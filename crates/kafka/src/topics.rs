//! The topics and their partition counts: production's, and those that clients have named.

use std::collections::BTreeMap;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::create_partitions_response::CreatePartitionsTopicResult;
use kafka_protocol::messages::create_topics_response::CreatableTopicResult;
use kafka_protocol::messages::metadata_response::*;
use kafka_protocol::messages::*;
use kafka_protocol::protocol::StrBytes;

use crate::RequestError;
use crate::broker::{NODE_ID, get_error_code};

/// Further topics that clients name work, but a request for all topics does not list them.
const MAX_ADDED_TOPIC_COUNT: usize = 1024;
/// The limit on the partitions in one Metadata response.
const MAX_DESCRIBED_PARTITION_COUNT: usize = 1 << 19;
const MAX_TOPIC_NAME_BYTES: usize = 249;

/// The topics of a cluster. Every valid name exists.
pub struct Topics {
    production_counts: BTreeMap<String, u16>,
    /// Takes precedence over `production_counts`.
    added_counts: BTreeMap<String, u16>,
    default_count: u16,
}

pub(crate) fn check_topic_name(name: &str) -> Result<(), ResponseError> {
    let is_valid = (1..=MAX_TOPIC_NAME_BYTES).contains(&name.len())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte));
    is_valid.then_some(()).ok_or(ResponseError::InvalidTopicException)
}

impl Topics {
    /// `production_counts` has the partition count of each of production's topics. Any other topic has
    /// `default_count` partitions, unless a client creates it with more.
    pub fn new(production_counts: BTreeMap<String, u16>, default_count: u16) -> Self {
        Self { production_counts, added_counts: BTreeMap::new(), default_count }
    }

    /// Adds the topic `name` if it is new, and gives it at least `min_count` partitions. Returns its count.
    fn ensure_topic(&mut self, name: &str, min_count: i32) -> Result<u16, ResponseError> {
        check_topic_name(name)?;
        let min_count =
            u16::try_from(min_count.max(1)).or(Err(ResponseError::InvalidPartitions))?;
        let old_count = self.added_counts.get(name).or(self.production_counts.get(name)).copied();
        let count = old_count.unwrap_or(self.default_count).max(min_count);
        if old_count != Some(count)
            && (old_count.is_some() || self.added_counts.len() < MAX_ADDED_TOPIC_COUNT)
        {
            self.added_counts.insert(name.into(), count);
        }
        Ok(count)
    }

    pub(crate) fn create_topics(&mut self, request: CreateTopicsRequest) -> CreateTopicsResponse {
        let topics = request.topics.into_iter().map(|topic| {
            let min_count = topic.num_partitions.max(topic.assignments.len() as i32);
            let result = match self.production_counts.contains_key(topic.name.as_str()) {
                true => Err(ResponseError::TopicAlreadyExists),
                false if request.validate_only => check_topic_name(&topic.name).map(|()| 0),
                false => self.ensure_topic(&topic.name, min_count),
            };
            CreatableTopicResult::default()
                .with_error_code(get_error_code(&result))
                .with_error_message(None)
                .with_name(topic.name)
        });
        CreateTopicsResponse::default().with_topics(topics.collect())
    }

    pub(crate) fn create_partitions(
        &mut self,
        request: CreatePartitionsRequest,
    ) -> CreatePartitionsResponse {
        let results = request.topics.into_iter().map(|topic| {
            let min_count = if request.validate_only { 1 } else { topic.count };
            CreatePartitionsTopicResult::default()
                .with_error_code(get_error_code(&self.ensure_topic(&topic.name, min_count)))
                .with_name(topic.name)
        });
        CreatePartitionsResponse::default().with_results(results.collect())
    }

    pub(crate) fn describe_topics(
        &mut self,
        request: MetadataRequest,
        version: i16,
    ) -> Result<Vec<MetadataResponseTopic>, RequestError> {
        // Version 0 asks for all topics with an empty list, and later ones with none.
        let names: Vec<TopicName> = match request.topics {
            Some(topics) if version > 0 || !topics.is_empty() => {
                topics.into_iter().filter_map(|topic| topic.name).collect()
            }
            _ => {
                let added_names = self.added_counts.keys();
                let added_names =
                    added_names.filter(|it| !self.production_counts.contains_key(*it));
                let names = self.production_counts.keys().chain(added_names);
                names.map(|name| StrBytes::from(name.clone()).into()).collect()
            }
        };
        let mut available_count = MAX_DESCRIBED_PARTITION_COUNT;
        let topics = names.into_iter().map(|name| {
            let result = self.ensure_topic(&name, 1);
            let count = result.unwrap_or(0);
            available_count =
                available_count.checked_sub(count.into()).ok_or(RequestError::TooLarge)?;
            let partitions = (0..count).map(|index| {
                MetadataResponsePartition::default()
                    .with_partition_index(index.into())
                    .with_leader_id(NODE_ID)
                    .with_replica_nodes(vec![NODE_ID])
                    .with_isr_nodes(vec![NODE_ID])
            });
            Ok(MetadataResponseTopic::default()
                .with_name(Some(name))
                .with_error_code(get_error_code(&result))
                .with_partitions(partitions.collect()))
        });
        topics.collect()
    }
}
