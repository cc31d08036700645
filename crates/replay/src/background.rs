//! The kinds of effect that a service has been seen to have without any request, as a poller has.

use foldhash::HashSet;
use shadowtee_capture::{Request, RowChange, RowOperation};
use shadowtee_diff::{Effect, StoreWrite};

const MAX_SHAPE_COUNT: usize = 1024;

#[derive(Debug, Default)]
pub(crate) struct BackgroundJobs(HashSet<u64>);

pub(crate) fn hash_value(value: impl std::hash::Hash) -> u64 {
    std::hash::BuildHasher::hash_one(&foldhash::fast::FixedState::default(), value)
}

/// Hashes the method, the authority, and the path segments that have no digit after their second byte.
fn hash_call(call: &Request) -> u64 {
    let is_literal = |segment: &&str| {
        !segment.bytes().skip(2).any(|byte| byte.is_ascii_digit())
            && !segment.starts_with(|first: char| first.is_ascii_digit())
    };
    hash_value((
        &call.method,
        &call.authority,
        Vec::from_iter(call.path().split('/').filter(is_literal)),
    ))
}

/// A job's no-op explains only writes of its own kind.
#[derive(Hash)]
enum WriteKind {
    Applied,
    /// A removal of named keys, fields or members, such as an invalidation.
    NoOpRemoval,
    OtherNoOp,
}

fn classify_write(write: &StoreWrite) -> WriteKind {
    let is_removal_part = |name: &str| matches!(name, "command" | "fields" | "removed" | "type");
    if !write.is_no_op {
        WriteKind::Applied
    } else if !write.parts.is_empty() && write.parts.iter().all(|part| is_removal_part(&part.0)) {
        WriteKind::NoOpRemoval
    } else {
        WriteKind::OtherNoOp
    }
}

fn hash_write(write: &StoreWrite, kind: WriteKind) -> u64 {
    hash_value((write.format_label(), kind))
}

/// Returns a hash of each thing that `effect` does: a call, a store write, or an operation on a
/// table or a column.
fn list_shapes(effect: &Effect) -> Vec<u64> {
    let mut shapes = Vec::from_iter(effect.as_call().map(|call| hash_call(&call.request)));
    shapes.extend(effect.as_write().map(|write| hash_write(write, classify_write(write))));
    for row in effect.as_rows() {
        let table = (&row.table.schema, &row.table.name, row.operation);
        let values = row.old_values.iter().zip(&row.new_values);
        let changed_columns =
            row.table.columns.iter().zip(values).filter(|(_, (old, new))| old != new);
        match row.operation {
            RowOperation::Update => {
                shapes.extend(changed_columns.map(|(column, _)| hash_value((table, &column.name))))
            }
            _ => shapes.push(hash_value(table)),
        }
    }
    shapes
}

impl BackgroundJobs {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Increases whenever an effect of a new kind is added.
    pub fn version(&self) -> usize {
        self.0.len()
    }

    pub fn add_effect(&mut self, effect: &Effect) {
        if self.0.len() < MAX_SHAPE_COUNT {
            self.0.extend(list_shapes(effect));
            // A job that has changed a key may find nothing in its next iteration.
            if let Some(write) = effect.as_write().filter(|write| !write.is_no_op) {
                let kinds = [WriteKind::NoOpRemoval, WriteKind::OtherNoOp];
                self.0.extend(kinds.map(|kind| hash_write(write, kind)));
            }
        }
    }

    pub fn has_call(&self, call: &Request) -> bool {
        !self.is_empty() && self.0.contains(&hash_call(call))
    }

    pub fn has_rows(&self, rows: &[RowChange]) -> bool {
        !self.is_empty() && self.has_effect(&Effect::Transaction(rows.into()))
    }

    /// Whether a background job does everything that `effect` does.
    pub fn has_effect(&self, effect: &Effect) -> bool {
        !self.is_empty() && {
            let shapes = list_shapes(effect);
            !shapes.is_empty() && shapes.iter().all(|shape| self.0.contains(shape))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "the job explains the request's write")]
    fn a_no_op_of_a_job_does_not_explain_a_no_op_on_another_key() {
        let [job_effect, request_effect] = ["lease:1", "lease:2"].map(|key| {
            let key = Some(key.into());
            Effect::Write(StoreWrite { key, is_no_op: true, ..StoreWrite::from_crash() }.into())
        });
        let mut jobs = BackgroundJobs::default();
        jobs.add_effect(&job_effect);
        assert!(!jobs.has_effect(&request_effect), "the job explains the request's write");
    }

    #[test]
    fn a_no_op_of_a_job_explains_only_no_ops_of_its_kind() {
        let effects =
            [("ttl_ms", true), ("type", true), ("ttl_ms", false)].map(|(name, is_no_op)| {
                let parts = vec![(name.into(), shadowtee_diff::WriteValue::Null)];
                Effect::Write(StoreWrite { parts, is_no_op, ..StoreWrite::from_crash() }.into())
            });
        let expected_results = [[true, false, false], [false, true, false], [true; 3]];
        for (job_effect, expected) in effects.iter().zip(expected_results) {
            let mut jobs = BackgroundJobs::default();
            jobs.add_effect(job_effect);
            assert_eq!(effects.each_ref().map(|effect| jobs.has_effect(effect)), expected);
        }
    }
}
