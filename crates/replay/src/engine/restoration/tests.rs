//! A model of a run: random writes, and random events that move its sessions. Each read must equal that of a session
//! in a run without events.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use shadowtee_capture::{RowChange, TableSchema, Timestamp};
use shadowtee_database::{ChangeLogBatch, ChangeLogDescription, LoggedChange, LoggedTransaction};
use shadowtee_diff::RowDifference;
use shadowtee_state::{Assignment, ChangeHistory, PatchOperation};
use shadowtee_verdict::Side;

use crate::engine::SessionMemory;
use crate::engine::difference_feed::{DifferenceQueue, PartitionDifferences, compact_attachment};
use crate::engine::differences::{Attachment, Date, DatedDifference, get_position_after};
use crate::engine::fixtures::{create_change, create_table};
use crate::engine::patch::{Position, get_change, identify_row};
use crate::engine::production::{RETENTION, include_last_transaction};
use crate::engine::shared_rows::SharedRows;

const SESSION_COUNT: usize = 3;
/// Each session has the row with its index. All sessions write the further ones.
const ROW_COUNT: usize = SESSION_COUNT + 2;
const STEP_COUNT: usize = 60;

/// By key, `stock`, `status` and the column `note`, which only the candidate has.
type Rows = BTreeMap<usize, [String; 3]>;

/// What a request writes to one row. Production commits the control's change.
#[derive(Clone)]
struct Request {
    session: usize,
    time: Timestamp,
    /// Indexed by side.
    changes: [Option<RowChange>; 2],
    is_shared: bool,
}

struct ModelEngine {
    history: ChangeHistory,
    shared: SharedRows,
    /// Whether its change log has ended or stalled.
    is_stopped: bool,
    /// How many of the run's attachments it has read.
    attachment_count: usize,
    partition: Rc<RefCell<PartitionDifferences>>,
    queue: Rc<RefCell<DifferenceQueue>>,
}

struct ModelRun {
    requests: Vec<Request>,
    attachments: Vec<(usize, Attachment)>,
    checkpoint: Attachment,
    engines: Vec<ModelEngine>,
    /// Each with the index of its engine. It is absent until its next request restores it.
    sessions: Vec<(usize, Option<SessionMemory>)>,
}

fn create_row_change(side: Side, id: usize, rows: [Option<&[String; 3]>; 2]) -> RowChange {
    let column_count = if side == Side::Candidate { 3 } else { 2 };
    let format_row = |row: &[String; 3]| format!("{id} {}", row[..column_count].join(" "));
    let [old, new] = rows.map(|row| row.map(format_row).unwrap_or_default());
    let mut table = TableSchema::clone(&create_table());
    if side == Side::Candidate {
        table.columns.push(table.columns[2].clone());
        table.columns[3].name = "note".into();
    }
    RowChange { table: table.into(), ..create_change(&old, &new) }
}

fn apply_operations(rows: &mut Rows, operations: Vec<PatchOperation>) {
    let parse_key = |values: &[Option<String>]| values[0].as_ref().unwrap().parse().unwrap();
    for operation in operations {
        match operation {
            PatchOperation::Upsert { values, .. } => {
                let get_value = |index| values.get::<usize>(index).cloned().flatten();
                let row = [1, 2, 3].map(|index| get_value(index).unwrap_or("none".into()));
                rows.insert(parse_key(&values), row);
            }
            PatchOperation::Delete { old_values, .. } => _ = rows.remove(&parse_key(&old_values)),
            PatchOperation::Update { old_values, assignments, .. } => {
                let Some(row) = rows.get_mut(&parse_key(&old_values)) else { continue };
                for (index, assignment) in assignments {
                    let stored = &mut row[index - 1];
                    *stored = match assignment {
                        Assignment::Replace { expected, .. }
                            if expected.as_ref() != Some(stored) =>
                        {
                            continue;
                        }
                        Assignment::Value(value) | Assignment::Replace { value, .. } => {
                            value.unwrap()
                        }
                        Assignment::Increment(step) => (stored.parse::<i64>().unwrap()
                            + step.parse::<i64>().unwrap())
                        .to_string(),
                    };
                }
            }
        }
    }
}

impl Request {
    fn create(
        random: &mut StdRng,
        (session, id): (usize, usize),
        time: Timestamp,
        rows: &[Rows; 2],
    ) -> Self {
        let (kind, word) = (random.random_range(0..12), format!("w{}", time.0));
        let changes = [Side::Candidate, Side::Control].map(|side| {
            let old = rows[side as usize].get(&id);
            let (mut new, is_candidate) = (old.cloned(), side == Side::Candidate);
            match (kind, &mut new) {
                (0..=1, None) => new = Some(["0".into(), word.clone(), word.clone()]),
                (2, Some(_)) if id < SESSION_COUNT => new = None,
                (3..=5, Some([_, status, note])) => (*status, *note) = (word.clone(), word.clone()),
                (6..=7, Some([_, _, note])) if is_candidate => *note = word.clone(),
                (8..=9, Some([stock, ..])) => {
                    *stock =
                        (stock.parse::<i64>().unwrap() + 1 + i64::from(is_candidate)).to_string();
                }
                (10, Some([_, status, _])) => *status = format!("{word}{side}"),
                _ => {}
            }
            (old != new.as_ref()).then(|| create_row_change(side, id, [old, new.as_ref()]))
        });
        Self { session, time, changes, is_shared: kind < 9 }
    }

    fn get_commit_time(&self) -> Timestamp {
        self.time - Duration::from_millis(1)
    }

    fn create_difference(&self) -> Option<RowDifference> {
        Some(match self.changes.clone() {
            [Some(candidate), Some(control)] => {
                let is_written = |&index: &usize| {
                    candidate.old_values.get(index) != candidate.new_values.get(index)
                };
                let indexes = (1..candidate.new_values.len()).filter(is_written);
                let indexes = indexes.map(|index| ((index < 3).then_some(index), index)).collect();
                RowDifference::Columns { control, candidate, indexes }
            }
            [candidate, control] => {
                candidate.map(RowDifference::Extra).or(control.map(RowDifference::Missing))?
            }
        })
    }
}

impl ModelEngine {
    /// It has the states from `time` on.
    fn start(time: Timestamp, partition: Rc<RefCell<PartitionDifferences>>) -> Self {
        let history = ChangeHistory::new(time, Some(&ChangeLogDescription::default()));
        let (mut shared, queue) =
            (SharedRows::default(), partition.borrow_mut().create_queue(Timestamp(0)));
        shared.has_imported_log = true;
        Self { history, shared, is_stopped: false, attachment_count: 0, partition, queue }
    }

    fn get_log_end(&self) -> Option<Timestamp> {
        self.is_stopped.then(|| include_last_transaction(self.history.complete_through()))
    }

    fn read_change_log(&mut self, requests: &[Request], time: Timestamp) {
        if self.is_stopped {
            return;
        }
        let requests =
            requests.iter().filter(|it| it.get_commit_time() > self.history.complete_through());
        let transactions = requests.filter_map(|request| {
            let change =
                LoggedChange { row: request.changes[1].clone()?, unchanged_columns: Vec::new() };
            let timestamp = request.get_commit_time();
            Some(LoggedTransaction { timestamp, time_error: Duration::ZERO, changes: vec![change] })
        });
        let transactions = transactions.collect();
        self.history.add_batch(ChangeLogBatch {
            transactions,
            complete_through: time,
            has_ended: false,
        });
    }

    fn get_position(&self, time: Timestamp) -> Position {
        Position { state: self.history.find_state(time - Duration::from_millis(2)), time }
    }
}

impl ModelRun {
    fn new() -> Self {
        let engines = vec![ModelEngine::start(Timestamp(0), Rc::default())];
        let sessions = vec![(0, Some(SessionMemory::default())); SESSION_COUNT];
        Self {
            requests: Vec::new(),
            attachments: Vec::new(),
            checkpoint: Attachment::default(),
            engines,
            sessions,
        }
    }

    fn is_stopped(&self) -> bool {
        self.sessions.iter().any(|session| self.engines[session.0].is_stopped)
    }

    fn advance_checkpoint(&mut self, time: Timestamp) {
        let previous_time = self.checkpoint.checkpoint_time;
        let differences =
            self.attachments.iter().flat_map(|it| &it.1.differences).filter(|dated| {
                dated.is_shared
                    && Some(dated.date.get_time()) > previous_time
                    && dated.date.get_time() <= time
            });
        self.checkpoint.differences.extend(differences.cloned());
        self.checkpoint.checkpoint_time = previous_time.max(Some(time));
        compact_attachment(&mut self.checkpoint);
    }

    /// A failover moves all sessions of an engine. A division or a new generation moves some, and the engine continues.
    fn inject_event(&mut self, random: &mut StdRng, time: Timestamp) {
        let index = self.sessions[random.random_range(0..SESSION_COUNT)].0;
        let (kind, through) =
            (random.random_range(0..5), self.engines[index].history.complete_through());
        let is_stopped = self.engines[index].is_stopped;
        if kind >= 3 {
            self.engines[index].read_change_log(&self.requests, time);
            self.engines[index].is_stopped = kind == 3;
            return;
        }
        let (is_stopped, through) =
            if kind < 2 && is_stopped { (true, through) } else { (false, time) };
        let mut engine = match kind {
            2 => ModelEngine::start(time, self.engines[index].partition.clone()),
            _ => ModelEngine::start((time - RETENTION).min(through), Rc::default()),
        };
        let requests =
            Vec::from_iter(self.requests.iter().filter(|it| it.time <= through).cloned());
        engine.read_change_log(&requests, through);
        engine.is_stopped = is_stopped;
        self.advance_checkpoint(through - RETENTION);
        if self.checkpoint.checkpoint_time <= Some(through - RETENTION) {
            engine.queue.borrow_mut().add_checkpoint(self.checkpoint.clone());
        }
        for session in self.sessions.iter_mut().filter(|it| it.0 == index) {
            if kind == 0 || random.random_bool(0.6) {
                *session = (self.engines.len(), None);
            }
        }
        self.engines.push(engine);
    }

    /// Returns the rows of both sides for the request of `session` at `time`.
    fn read_rows(&mut self, session: usize, time: Timestamp) -> [Rows; 2] {
        let (index, memory) = &mut self.sessions[session];
        let engine = &mut self.engines[*index];
        engine.read_change_log(&self.requests, time - Duration::from_millis(2));
        let through = engine.history.complete_through();
        for (_, attachment) in &self.attachments[engine.attachment_count..] {
            engine.queue.borrow_mut().add_attachment(attachment.clone());
        }
        engine.attachment_count = self.attachments.len();
        engine.queue.borrow_mut().import_differences(&mut engine.shared, &engine.history, time);
        let log_end = engine.get_log_end();
        memory.take_if(|it| it.differences.log_end.is_some_and(|end| Some(end) != log_end));
        let position = engine.get_position(time);
        let memory = memory.get_or_insert_with(|| {
            let mut memory = SessionMemory::default();
            memory.differences.log_end = log_end;
            let attachments = self.attachments.iter().filter(|it| it.0 == session);
            let attachments = attachments.map(|it| it.1.clone()).collect();
            memory.restore_attachments((&engine.shared, &engine.history), attachments);
            for request in
                self.requests.iter().filter(|it| it.session == session && it.time > through)
            {
                add_writes(&mut memory, engine, request);
            }
            memory
        });
        memory.differences.log_end = log_end;
        let mut production = Rows::from_iter(
            (SESSION_COUNT..ROW_COUNT).map(|id| (id, ["0", "new", "none"].map(String::from))),
        );
        for request in self.requests.iter().filter(|it| it.get_commit_time() <= through) {
            let operations = request.changes[1].clone().map(
                |RowChange { table, old_values, new_values, .. }| match new_values.is_empty() {
                    true => PatchOperation::Delete { table, old_values },
                    false => PatchOperation::Upsert { table, values: new_values },
                },
            );
            apply_operations(&mut production, Vec::from_iter(operations));
        }
        let patches = memory.collect_rows(&engine.shared, &list_row_ids());
        [Side::Candidate, Side::Control].map(|side| {
            let mut rows = production.clone();
            apply_operations(&mut rows, memory.list_operations(side, &patches, position));
            rows
        })
    }

    fn record_request(&mut self, request: &Request) {
        self.requests.push(request.clone());
        let (index, Some(memory)) = &mut self.sessions[request.session] else { unreachable!() };
        let (engine, time) = (&mut self.engines[*index], request.time);
        let mut position = get_position_after(engine.get_position(time).state, time);
        let interval = time - Duration::from_millis(2)..time;
        let mut date = Date::for_state(&engine.history, position.state, interval.clone());
        engine.read_change_log(&self.requests, time);
        if !engine.is_stopped && request.changes[1].is_some() {
            position = Position { state: engine.history.last_state(), ..Position::default() };
            date = Date::Commit(request.get_commit_time());
        }
        if engine.is_stopped {
            add_writes(memory, engine, request);
            date = Date::for_unlogged_write(engine.get_log_end().unwrap(), interval);
        }
        let differences = request.create_difference().into_iter();
        let differences =
            differences.map(|it| (position, DatedDifference::new(date, it, request.is_shared)));
        let publish = |dated: &mut _, is_applied: bool| {
            engine.partition.borrow_mut().publish_difference(
                dated,
                (time, 0),
                is_applied.then_some(&engine.queue),
            );
        };
        memory.differences.record_differences(
            &mut engine.shared,
            (differences.collect(), time),
            publish,
        );
        engine.partition.borrow_mut().remove_committed(time - Duration::from_secs(10));
        let horizon = engine.get_position(time - RETENTION);
        memory.differences.remove_obsolete(horizon);
        engine.shared.remove_obsolete(horizon);
        self.attachments.extend(memory.take_attachment(time).map(|it| (request.session, it)));
    }
}

fn list_row_ids() -> Vec<u64> {
    let create_difference = |id| RowDifference::Extra(create_change("", &format!("{id} 0 new")));
    (0..ROW_COUNT).map(|id| identify_row(get_change(&create_difference(id)))).collect()
}

/// Adds the writes of `request`, which the change log of `engine` lacks.
fn add_writes(memory: &mut SessionMemory, engine: &ModelEngine, request: &Request) {
    let patches = memory.collect_rows(&engine.shared, &list_row_ids());
    for (&side, change) in Side::ALL.iter().zip(&request.changes) {
        if let Some(change) = change {
            memory.add_write(side, change, (&patches, engine.get_position(request.time)));
        }
    }
}

#[test]
fn a_restored_session_reads_the_rows_of_one_that_never_moved() {
    for seed in 0..400 {
        let (mut random, mut time) =
            (StdRng::seed_from_u64(seed), Timestamp(0) + Duration::from_hours(1));
        let (mut reference, mut run) = (ModelRun::new(), ModelRun::new());
        for step in 0..STEP_COUNT {
            time = time + Duration::from_secs([1, 1, 5, 20, 600][random.random_range(0..5)]);
            if random.random_bool(0.2) {
                run.inject_event(&mut random, time - Duration::from_millis(500));
            }
            // Without a change log, a session lacks other sessions' writes.
            let row_count = if run.is_stopped() { SESSION_COUNT } else { ROW_COUNT };
            let (session, id) =
                (random.random_range(0..SESSION_COUNT), random.random_range(0..row_count));
            let id = if id < SESSION_COUNT { session } else { id };
            let [expected, actual] =
                [&mut reference, &mut run].map(|it| it.read_rows(session, time));
            let list_visible = |rows: &[Rows; 2]| {
                rows.clone().map(|mut rows| {
                    rows.retain(|&id, _| row_count == ROW_COUNT || id == session);
                    rows
                })
            };
            assert_eq!(list_visible(&actual), list_visible(&expected), "seed {seed}, step {step}");
            let request = Request::create(&mut random, (session, id), time, &expected);
            [&mut reference, &mut run].into_iter().for_each(|it| it.record_request(&request));
        }
    }
}
