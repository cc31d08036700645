use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use shadowtee_state::Assignment;

use super::*;
use crate::engine::fixtures::{create_change, create_table};

/// Returns the only row of a table, or an empty text, after `operations` have been applied to `row`.
fn apply_operations(row: &str, operations: Vec<PatchOperation>) -> String {
    let mut row = create_change("", row).new_values;
    for operation in operations {
        match operation {
            PatchOperation::Upsert { values, .. } => row = values,
            PatchOperation::Delete { .. } => row.clear(),
            PatchOperation::Update { .. } if row.is_empty() => {}
            PatchOperation::Update { assignments, .. } => {
                for (index, assignment) in assignments {
                    row[index] = match assignment {
                        Assignment::Replace { expected, .. } if expected != row[index] => continue,
                        Assignment::Value(value) | Assignment::Replace { value, .. } => value,
                        Assignment::Increment(step) => {
                            let terms = row[index].iter().chain([&step]);
                            Some(
                                terms.map(|it| it.parse::<i64>().unwrap()).sum::<i64>().to_string(),
                            )
                        }
                    };
                }
            }
        }
    }
    Vec::from_iter(row.into_iter().flatten()).join(" ")
}

fn to_position(state: State) -> Position {
    Position { state, ..Position::default() }
}

fn list_operations(patch: &Patch, state: State) -> Vec<PatchOperation> {
    patch.list_operations(&Patch::default(), to_position(state))
}

/// Each side has its row before and after one request.
fn list_differences(control: [&str; 2], candidate: [&str; 2]) -> Vec<RowDifference> {
    let changes =
        [control, candidate].map(|[old, new]| (old != new).then(|| create_change(old, new)));
    match changes {
        [Some(control), Some(candidate)] if control.operation == candidate.operation => {
            let get_values = |row: &RowChange, index| {
                [&row.old_values, &row.new_values].map(|values| values.get::<usize>(index).cloned())
            };
            let indexes = (1..3).filter(|&index| {
                let [left, right] = [&control, &candidate].map(|row| get_values(row, index));
                left != right && (left[0] != left[1] || right[0] != right[1]) && left[1].is_some()
            });
            let indexes = indexes.map(|index| (Some(index), index)).collect();
            vec![RowDifference::Columns { control, candidate, indexes }]
        }
        [control, candidate] => {
            let missing = control.map(RowDifference::Missing).into_iter();
            missing.chain(candidate.map(RowDifference::Extra)).collect()
        }
    }
}

/// Returns the patch after requests that lead to the states 1, 2 and so on.
fn build_patch(requests: &[([&str; 2], [&str; 2])]) -> Patch {
    let mut patch = Patch::default();
    for (state, &(control, candidate)) in (1..).zip(requests) {
        for difference in list_differences(control, candidate) {
            patch.add_difference(to_position(state), &mark_counter(difference));
        }
    }
    patch
}

fn mark_counter(mut difference: RowDifference) -> RowDifference {
    mark_counter_columns(&mut difference, |name| name == "stock");
    difference
}

#[test]
fn another_actors_later_write_replaces_an_integer_that_is_no_counter() {
    for candidate in ["1 5 paid", "1 1 new"] {
        let mut patch = Patch::default();
        for difference in list_differences(["1 1 new", "1 2 paid"], ["1 1 new", candidate]) {
            patch.add_difference(to_position(1), &difference);
        }
        assert_eq!(apply_operations("1 2 paid", list_operations(&patch, 1)), candidate);
        assert_eq!(apply_operations("1 3 sold", list_operations(&patch, 2)), "1 3 sold");
    }
}

#[test]
fn the_increments_of_an_added_counter_add_up_even_if_each_lacked_the_others() {
    let create_difference = |old, new| {
        let (control, candidate) = (create_change(old, new), create_change(old, new));
        mark_counter(RowDifference::Columns { control, candidate, indexes: vec![(None, 1)] })
    };
    for (first, expected) in [(None, "1 13 new"), (Some("1 50 new"), "1 53 new")] {
        let mut patch = Patch::default();
        first.map(|row| patch.add_difference(to_position(1), &create_difference("", row)));
        for state in 2..5 {
            patch.add_difference(to_position(state), &create_difference("1 10 new", "1 11 new"));
        }
        assert_eq!(apply_operations("1 10 new", list_operations(&patch, 4)), expected);
    }
}

#[test]
fn only_an_update_of_the_same_columns_is_known_to_come_with_an_added_one() {
    let (mut patch, control) = (Patch::default(), create_change("1 0 new", "1 0 paid"));
    let (candidate, indexes) = (create_change("1 0 new", "1 5 paid"), vec![(None, 1)]);
    patch.add_difference(to_position(1), &RowDifference::Columns { control, candidate, indexes });
    assert!(patch.is_extended_update(&create_change("2 7 paid", "2 7 sold")));
    assert!(!patch.is_extended_update(&create_change("2 7 paid", "2 6 paid")));
    assert!(!patch.is_extended_update(&create_change("", "2 7 paid")));
}

#[test]
fn a_rows_differences_move_to_its_new_key() {
    let mut patch = build_patch(&[(["1 0 a", "1 0 b"], ["1 0 a", "1 0 c"])]);
    let [control, candidate] =
        [["1 0 b", "2 0 b"], ["1 0 c", "2 0 c"]].map(|it| create_change(it[0], it[1]));
    let id = identify_row(&control);
    for difference in
        split_difference(RowDifference::Columns { control, candidate, indexes: Vec::new() })
    {
        patch.add_difference(to_position(2), &difference);
    }
    patch.remove_obsolete(to_position(2));
    assert_eq!(patch.list_row_ids(), [id]);
    assert_eq!(apply_operations("2 0 b", list_operations(&patch, 2)), "2 0 c");
}

#[test]
fn a_patch_is_full_by_its_bytes_and_not_by_its_rows() {
    let (mut patch, loaded) = (Patch::default(), Patch::default());
    let mut write = |old: &str, new: &str| {
        patch.add_write(&create_change(old, new), &loaded, Position::default());
        patch.is_full()
    };
    assert!((1..50_000).all(|id| !write("", &format!("{id} 0 new"))));
    let large_row = format!("0 0 {}", "x".repeat(MAX_PATCH_BYTES / 2));
    assert!(write("", &large_row) && !write(&large_row, ""));
}

#[test]
fn the_resets_of_a_table_leave_no_operation() {
    for rows in [
        (["1 0 a", "1 0 b"], ["1 0 a", "1 2 c"]),
        (["", ""], ["", "1 0 a"]),
        (["", "1 0 a"], ["", ""]),
    ] {
        let mut patch = build_patch(&[rows]);
        let resets = Vec::from_iter(patch.list_resets(identify_table(&create_table())));
        for difference in resets.into_iter().flat_map(|it| it.1).flat_map(split_difference) {
            patch.add_difference(to_position(2), &difference);
        }
        assert_eq!([1, 2].map(|state| list_operations(&patch, state).len()), [1, 0]);
    }
}

#[test]
fn another_actors_later_write_replaces_a_value_and_keeps_an_increment() {
    let patch = build_patch(&[(["1 10 new", "1 3 sold"], ["1 10 new", "1 9 held"])]);
    assert_eq!(apply_operations("1 10 new", list_operations(&patch, 0)), "1 10 new");
    assert_eq!(apply_operations("1 3 sold", list_operations(&patch, 1)), "1 9 held");
    assert_eq!(apply_operations("1 1 shipped", list_operations(&patch, 2)), "1 7 shipped");
}

#[test]
fn omitted_writes_are_undone_from_the_newest_on() {
    let row = "1 10 new";
    let steps = [[row, "1 8 paid"], ["1 8 paid", "1 5 sold"], ["1 5 sold", ""]];
    let patch = build_patch(&steps.map(|control| (control, [row, row])));
    for (state, [_, production]) in (1..).zip(steps) {
        assert_eq!(apply_operations(production, list_operations(&patch, state)), row);
    }
}

#[test]
fn a_session_reads_its_own_updates_whatever_production_wrote() {
    for seed in 0..5000 {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut rows, mut patch) = ([(); 2].map(|()| String::from("1 0 a")), Patch::default());
        for state in 1..8 {
            let new_rows = rows.each_ref().map(|row| match random.random_bool(0.3) {
                true => row.clone(),
                false if random.random_bool(0.2) => String::new(),
                false => {
                    format!("1 {} {}", random.random_range(0..3), random.random_range('a'..='c'))
                }
            });
            for difference in list_differences([&rows[0], &new_rows[0]], [&rows[1], &new_rows[1]]) {
                let is_counter = seed % 3 == 0 || seed % 3 == 1 && random.random_bool(0.5);
                let difference = if is_counter { mark_counter(difference) } else { difference };
                patch.add_difference(to_position(state), &difference);
            }
            patch.remove_obsolete(to_position(state - 1));
            assert_eq!(
                apply_operations(&rows[0], list_operations(&patch, state - 1)),
                rows[1],
                "seed {seed}"
            );
            rows = new_rows;
            assert_eq!(
                apply_operations(&rows[0], list_operations(&patch, state)),
                rows[1],
                "seed {seed}"
            );
        }
    }
}

#[test]
fn a_row_that_both_deleted_and_inserted_again_has_no_patch() {
    let (control, candidate) = (["1 10 new", "1 8 new"], ["1 10 new", "1 9 new"]);
    let patch = build_patch(&[(control, candidate), (["1 8 new", ""], ["1 9 new", ""])]);
    assert_eq!(apply_operations("1 10 new", list_operations(&patch, 3)), "1 10 new");
}

#[test]
fn a_write_continues_the_loaded_row_and_leaves_one_operation() {
    let (loaded, mut own) = (build_patch(&[(["1 0 a"; 2], ["1 0 a", "1 0 b"])]), Patch::default());
    for stock in 0..100 {
        let change = create_change(&format!("1 {stock} b"), &format!("1 {} b", stock + 1));
        own.add_write(&change, &loaded, to_position(1));
    }
    let operations = loaded.list_operations(&own, to_position(1));
    assert_eq!(operations.len(), 1);
    assert_eq!(apply_operations("1 0 a", operations), "1 100 b");
}

#[test]
fn a_copy_of_a_hot_row_keeps_its_versions_in_any_order_of_arrival() {
    let increment = mark_counter(RowDifference::Extra(create_change("1 0 new", "1 1 new")));
    let (mut patch, id, count) = (Patch::default(), identify_row(get_change(&increment)), 100_000);
    for index in 0..count {
        patch.add_difference(to_position((index ^ 1) + 1), &increment);
    }
    let mut copy = Patch::default();
    copy.copy_row(&patch, id);
    patch.add_difference(to_position(count - 9), &increment);
    patch.remove_obsolete(to_position(count - 20));
    let read_row = |patch, state| apply_operations("1 0 new", list_operations(patch, state));
    assert_eq!(read_row(&copy, 7), "1 7 new");
    assert_eq!(read_row(&copy, count), "1 100000 new");
    assert_eq!(read_row(&patch, count - 10), "1 99990 new");
    assert_eq!(read_row(&patch, count - 9), "1 99992 new");
}

#[test]
fn an_update_of_an_inserted_row_adds_its_increments_and_assigns_its_other_values() {
    let mut patch = Patch::default();
    for (old, new) in [("", "1 1 new"), ("1 1 new", "1 2 paid"), ("1 1 new", "1 2 new")] {
        let difference = mark_counter(RowDifference::Extra(create_change(old, new)));
        patch.add_difference(to_position(1), &difference);
    }
    assert_eq!(apply_operations("", list_operations(&patch, 1)), "1 3 new");
}

#[test]
fn writes_before_a_generation_leave_the_same_row_whether_or_not_its_migration_has_them() {
    let sequences: [&[&str]; 5] = [
        &["1 0 new", "1 1 new", "1 2 new", "1 3 new"],
        &["1 0 open", "1 0 closed", "1 0 open"],
        &["1 0 open", "", "1 0 open"],
        &["", "1 0 open", ""],
        &["", "1 0 open", "1 1 open", "1 1 closed"],
    ];
    for rows in sequences {
        let differences = rows.array_windows().map(|[old, new]| create_change(old, new));
        let differences = Vec::from_iter(differences.map(RowDifference::Extra).map(mark_counter));
        for older_count in 0..rows.len() {
            let mut patch = Patch::default();
            // A slower partition's differences arrive after later ones.
            for (index, difference) in differences.iter().enumerate().rev() {
                let backfill =
                    if index < older_count { Backfill::AddedTable } else { Backfill::None };
                patch.add_logged_difference(to_position(index + 1), difference, backfill);
            }
            for migrated in [rows[0], rows[older_count]] {
                let actual = apply_operations(migrated, list_operations(&patch, rows.len()));
                assert_eq!(actual, rows[rows.len() - 1], "{rows:?} on {migrated:?}");
            }
        }
    }
}

#[test]
fn a_compacted_counter_is_its_first_old_value_plus_all_increments() {
    // The second execution has lacked the first one's increment.
    let difference = mark_counter(RowDifference::Extra(create_change("1 5 new", "1 6 new")));
    let base = RowPatch::Equal.add_difference(&difference).add_difference(&difference);
    let operations = base.make_absolute(Backfill::AddedTable, &difference, true).list_operations();
    assert_eq!(apply_operations("1 6 new", operations), "1 7 new");
}

#[test]
fn a_backfill_with_a_later_writers_value_is_kept() {
    let mut patch = Patch::default();
    for (old, new) in [("1 0 free", "1 0 trial"), ("1 0 trial", "1 0 gold")] {
        let difference = RowDifference::Extra(create_change(old, new));
        patch.add_logged_difference(to_position(1), &difference, Backfill::AddedTable);
    }
    let rows =
        ["1 0 free", "1 0 paid"].map(|row| apply_operations(row, list_operations(&patch, 1)));
    assert_eq!(rows, ["1 0 gold", "1 0 paid"]);
}
