use std::convert::Infallible;
use std::sync::Arc;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use shadowtee_redis::Entry;

use super::loader::LoadedKeys;
use super::replaced_versions::MAX_CLASS_BYTES;
use super::*;

fn create_key(index: u8) -> StoreKey {
    (0, Key { database_index: 0, name: vec![index].into() })
}

fn create_state(value: Value) -> KeyState {
    Some(Arc::new(Entry::new(value, None)))
}

fn create_text(text: &str) -> KeyState {
    create_state(Value::String(text.to_owned().into()))
}

fn create_list(letters: &str) -> KeyState {
    create_state(Value::List(letters.bytes().map(|letter| vec![letter].into()).collect()))
}

/// Returns an execution in which only the candidate changes the key `index`.
fn create_change(index: u8, old_state: KeyState, new_state: KeyState) -> [KeyActivity; 2] {
    let key = create_key(index);
    let change = KeyChange { key: key.1.clone(), old_state, new_state, late_writes: Vec::new() };
    let (accessed_keys, changes) = (vec![key], vec![(0, change)]);
    [KeyActivity { accessed_keys, changes, ..KeyActivity::default() }, KeyActivity::default()]
}

fn write_key(view: &KeyView, end: u64, state: KeyState) -> SessionKeys {
    view.add_changes(&create_change(0, None, state), Timestamp(end))
}

fn read_key(view: &KeyView) -> KeyState {
    view.find_state(Side::Candidate, &create_key(0)).flatten()
}

#[test]
fn a_request_sees_what_was_answered_before_it_began_and_no_later_addition() {
    let (log, empty) = (Rc::new(KeyLog::default()), SessionKeys::default());
    let view_at = |session, time| log.create_view(session, Timestamp(time));
    let own = write_key(&view_at(&empty, 1), 10, create_text("own"));
    assert_eq!(read_key(&view_at(&empty, 5)), None);
    assert_eq!(read_key(&view_at(&own, 5)), create_text("own"));
    let view = view_at(&own, 30);
    assert_eq!(read_key(&view), create_text("own"));
    write_key(&view_at(&empty, 1), 20, None);
    assert_eq!(read_key(&view), create_text("own"));
    assert_eq!(read_key(&view_at(&own, 30)), None);
    let private = view_at(&own, 30).hide_shared_versions(&create_change(0, None, None), |_| true);
    assert_eq!(read_key(&private), create_text("own"));
}

#[test]
fn a_session_keeps_its_elements_unless_a_later_write_has_seen_them() {
    let (log, empty) = (Rc::new(KeyLog::default()), SessionKeys::default());
    let view_at = |session, time| log.create_view(session, Timestamp(time));
    let first = write_key(&view_at(&empty, 1), 10, create_list("a"));
    let second = write_key(&view_at(&empty, 11), 20, create_list("ab"));
    assert_eq!(read_key(&view_at(&first, 21)), create_list("ab"));
    write_key(&view_at(&empty, 12), 30, create_list("ac"));
    assert_eq!(read_key(&view_at(&second, 31)), create_list("ab"));
    assert_eq!(read_key(&view_at(&empty, 31)), create_list("ac"));
}

#[test]
fn a_hot_key_keeps_the_versions_after_the_horizon_and_those_that_a_request_has_seen() {
    let (log, empty) = (Rc::new(KeyLog::default()), SessionKeys::default());
    let view_at = |time| log.create_view(&empty, Timestamp(time));
    for time in 1..=1000 {
        write_key(&view_at(time), time, create_text(&time.to_string()));
    }
    let executed = view_at(101);
    executed.pin_versions(Side::Candidate, &create_change(0, None, None)[0]);
    log.advance_horizon(Timestamp(501));
    assert_eq!(read_key(&executed), create_text("100"));
    assert_eq!(read_key(&view_at(501)), create_text("500"));
    assert_eq!(log.sides.borrow()[0].keys_by_order.len(), 501);
}

/// Returns a state whose versions each count as 1 MiB.
fn create_large_state() -> KeyState {
    create_text(&"x".repeat((1 << 20) - 2 * ELEMENT_BYTES))
}

#[test]
fn sessions_keep_replaced_versions_up_to_a_size() {
    let (log, empty, state) =
        (Rc::new(KeyLog::default()), SessionKeys::default(), create_large_state());
    let write = |time| write_key(&log.create_view(&empty, Timestamp(time)), time, state.clone());
    let sessions = Vec::from_iter((1..=400).map(write));
    log.advance_horizon(Timestamp(401));
    let kept = sessions.iter().filter_map(|it| it.find_version(Side::Candidate, &create_key(0)));
    assert_eq!(kept.count(), 1 + (MAX_CLASS_BYTES >> 20));
    assert_eq!(log.sides.borrow()[0].keys_by_order.len(), MIN_VERSION_COUNT);
    assert_eq!(read_key(&log.create_view(&sessions[0], Timestamp(401))), state);
}

#[test]
fn the_replaced_versions_of_all_keys_have_one_limit_and_large_ones_displace_no_small_one() {
    let (log, empty, state) =
        (Rc::new(KeyLog::default()), SessionKeys::default(), create_large_state());
    let view_at = |time| log.create_view(&empty, Timestamp(time));
    for time in [1, 2] {
        write_key(&view_at(time), time, create_text(&time.to_string()));
    }
    for time in 0..400 {
        let activities = create_change(1 + (time % 100) as u8, None, state.clone());
        view_at(time).add_changes(&activities, Timestamp(time));
    }
    assert_eq!(log.sides.borrow()[0].keys_by_order.len(), 2 + 100 + (MAX_CLASS_BYTES >> 20));
    assert_eq!(read_key(&view_at(2)), create_text("1"));
}

#[test]
fn only_a_read_of_a_released_version_in_which_the_sides_differed_is_reported() {
    let (log, empty, state) =
        (Rc::new(KeyLog::default()), SessionKeys::default(), create_large_state());
    let view_at = |session, time| log.create_view(session, Timestamp(time));
    let write = create_change(0, None, state.clone());
    let on_both_sides = [0, 1].map(|_| write[0].select_changes(|_, _| true));
    let [unequal, equal] =
        [&write, &on_both_sides].map(|it| view_at(&empty, 1).add_changes(it, Timestamp(1)));
    let read = KeyActivity { accessed_keys: vec![create_key(0)], ..KeyActivity::default() };
    assert!(!view_at(&unequal, 400).has_read_lost_version(Side::Candidate, &read));
    for time in 2..400 {
        write_key(&view_at(&empty, time), time, state.clone());
    }
    assert!(view_at(&unequal, 400).has_read_lost_version(Side::Candidate, &read));
    assert!(!view_at(&unequal, 400).has_read_lost_version(Side::Candidate, &write[0]));
    assert!(!view_at(&equal, 400).has_read_lost_version(Side::Candidate, &read));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn each_executor_has_exactly_the_keys_of_its_view(
        steps in prop::collection::vec((0..3usize, 0..3usize, 0..2u8, 0..40u64, 0..8u8), 0..200),
    ) {
        let log = Rc::new(KeyLog::default());
        let mut sessions: [SessionKeys; 3] = Default::default();
        let mut executors: [(LoadedKeys, HashMap<StoreKey, KeyState>); 3] = Default::default();
        let base = create_text("base");
        for (step, (executor, session, index, delay, action)) in steps.into_iter().enumerate() {
            let (time, (loader, copy)) = (step as u64 + delay, &mut executors[executor]);
            let mut view = log.create_view(&sessions[session], Timestamp(time));
            if action == 0 {
                view = view.hide_shared_versions(&create_change(index, None, None), |_| true);
            }
            let get_state =
                |key: &StoreKey| Ok::<_, Infallible>(copy.get(key).unwrap_or(&base).clone());
            let Ok(writes) = loader.plan_writes((Side::Candidate, &view), get_state);
            copy.extend(writes);
            for key in [0, 1].map(create_key) {
                let expected = view.find_state(Side::Candidate, &key).unwrap_or(base.clone());
                prop_assert_eq!(copy.get(&key).unwrap_or(&base), &expected);
            }
            let new_state = create_list(&step.to_string()).filter(|_| action != 1);
            let old_state = copy.insert(create_key(index), new_state.clone());
            let activities = create_change(index, old_state.unwrap_or(base.clone()), new_state);
            loader.add_activity(&activities[0]);
            // The other executions are repetitions, whose writes are discarded.
            if action < 6 {
                sessions[session] = view.add_changes(&activities, Timestamp(time + 1));
            }
        }
    }
}
