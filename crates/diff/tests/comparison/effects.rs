//! Effects whose request is unknown, production's logged rows, and the patches of a session.

use shadowtee_capture::RowChange;
use shadowtee_diff::{Effect, EffectSelection, KeyMap, Repetition, Round, RowDifference};

use crate::support::*;

fn execute_round(session: &mut Session, control: &[Change], candidate: &[Change]) -> Round {
    let production = session.build_production(build_request("POST /a", ""), write(&[]));
    let service = |execution: Execution| write(execution.select(control, candidate));
    session.execute_round(&production, &service, Repetition::default())
}

fn to_keys(keys: &[(&str, &str)]) -> Vec<(String, String)> {
    keys.iter().map(|&(production, control)| (production.into(), control.into())).collect()
}

/// Returns each differing column as `table[key].column: control -> candidate`, and each row that one side
/// lacks as `+table: values` or `-table: values`.
fn list_patches(control: &[Change], candidate: &[Change]) -> Vec<String> {
    let mut session = Session::new();
    let round = execute_round(&mut session, control, candidate);
    let format_row = |sign, row: RowChange| {
        let values = if row.new_values.is_empty() { row.old_values } else { row.new_values };
        format!(
            "{sign}{}: {}",
            row.table.name,
            Vec::from_iter(values.into_iter().flatten()).join(",")
        )
    };
    let format_difference = |difference| match difference {
        RowDifference::Missing(row) => vec![format_row('-', row)],
        RowDifference::Extra(row) => vec![format_row('+', row)],
        RowDifference::Columns { control, candidate, indexes } => {
            let get_value = |row: &RowChange, index: usize| row.new_values[index].clone().unwrap();
            let table = &candidate.table;
            Vec::from_iter(indexes.into_iter().map(|(left, right)| {
                let left = left.map_or("-".into(), |index| get_value(&control, index));
                let (column, right) = (&table.columns[right].name, get_value(&candidate, right));
                format!("{}[{}].{column}: {left} -> {right}", table.name, get_value(&candidate, 0))
            }))
        }
    };
    let keys = to_keys(&[("7", "1000000001")]);
    let differences = session.comparator.list_row_differences(&round, &EffectSelection::All, &keys);
    differences.into_iter().flat_map(format_difference).collect()
}

#[test]
fn a_patch_has_only_the_differing_column_under_productions_key() {
    let order = ("orders", "", "id=1000000001,status=new,total=5");
    assert_eq!(list_patches(&[order], &[order]), [""; 0]);
    for (candidate, expected) in [
        ("id=1000000001,status=new,total=6", "orders[7].total: 5 -> 6"),
        ("id=1000000004,status=new,total=6", "orders[7].total: 5 -> 6"),
        ("id=1000000001,status=new,total=5,tier=gold", "orders[7].tier: - -> gold"),
        ("id=1000000004,status=new,total=5,root_id=1000000004", "orders[7].root_id: - -> 7"),
    ] {
        assert_eq!(list_patches(&[order], &[("orders", "", candidate)]), [expected]);
    }
    let [control, candidate] =
        ["id=3,n=1,m=0", "id=3,n=0,m=1"].map(|row| ("items", "id=3,n=0,m=0", row));
    assert_eq!(
        list_patches(&[control], &[candidate]),
        ["items[3].n: 1 -> 0", "items[3].m: 0 -> 1"]
    );
}

#[test]
fn a_row_that_only_the_candidate_inserts_refers_to_productions_key() {
    let entry = ("audit", "", "id=1000000009,order_id=1000000001");
    assert_eq!(list_patches(&[], &[entry]), ["+audit: 1000000009,7"]);
}

#[test]
fn an_extra_row_that_precedes_the_paired_one_gets_the_key_which_that_one_vacates() {
    let control = [("events", "", "id=1000000001,kind=paid,total=5")];
    let candidate = [
        ("events", "", "id=1000000001,kind=checked,total=0"),
        ("events", "", "id=1000000002,kind=paid,total=5"),
        ("notes", "", "id=1000000001,event_id=1000000001"),
        ("notes", "", "id=1000000002,event_id=1000000002"),
    ];
    assert_eq!(
        list_patches(&control, &candidate),
        ["+notes: 1000000001,1000000002", "+notes: 1000000002,7", "+events: 1000000002,checked,0"]
    );
}

#[test]
fn another_set_of_rows_is_missing_and_extra_rows() {
    assert_eq!(list_patches(&[("orders", "", "id=1,total=5")], &[]), ["-orders: 1,5"]);
    assert_eq!(list_patches(&[("items", "id=1", "")], &[]), ["-items: 1"]);
    assert_eq!(list_patches(&[("log", "", "n=1")], &[("log", "", "n=2")]), ["log[2].n: 1 -> 2"]);
}

#[test]
fn a_logged_transaction_is_compared_modulo_generated_keys() {
    let compare = |logged: &[Change], control: &[Change], known_keys: &[(&str, &str)]| {
        let mut session = Session::new();
        let (round, logged) = (execute_round(&mut session, control, control), write(logged).rows);
        let (rows, keys) = (round.control.list_rows(), to_keys(known_keys));
        let agreement =
            session.comparator.compare_with_logged_rows(&round, logged.iter(), rows, &keys)?;
        Some((agreement.differing_fields.len(), agreement.keys))
    };
    let order_keys = [("7", "1000000001")];
    let (order, line) = (("orders", "", "id=7,total=5"), ("lines", "", "order_id=7,sku=a"));
    let control_line = ("lines", "", "order_id=1000000001,sku=a");
    let control = [("orders", "", "id=1000000001,total=5"), control_line];
    assert_eq!(compare(&[order, line], &control, &[]), Some((0, to_keys(&order_keys))));
    assert_eq!(compare(&[("orders", "", "id=7,total=6"), line], &control, &[]).unwrap().0, 1);
    assert_eq!(compare(&[order], &control, &[]), None);
    assert_eq!(compare(&[line], &[control_line], &order_keys), Some((0, Vec::new())));
    assert_eq!(compare(&[line], &[control_line], &[]).unwrap().0, 1);
    // An equal increment from another value shows another state.
    let [logged, control] = [("id=1,n=3", "id=1,n=4"), ("id=1,n=5", "id=1,n=6")]
        .map(|(old_row, new_row)| [("shops", old_row, new_row)]);
    assert_eq!(compare(&logged, &control, &[]).unwrap().0, 1);
}

#[test]
fn paired_transactions_map_their_keys_for_later_ones() {
    let (session, mut keys) = (Session::new(), KeyMap::default());
    let mut pair = |table, control, candidate| {
        let [control, candidate] =
            [control, candidate].map(|row| Effect::Transaction(write(&[(table, "", row)]).rows));
        let timestamp = CAPTURE_TIME.parse().unwrap();
        session.comparator.pair_effects(&mut keys, [&candidate, &control], timestamp)
    };
    let lines = ["order_id=1000000001", "order_id=1000000002"];
    assert!(!pair("orders", "id=1000000001,total=5", "id=1000000002,total=6"));
    assert!(!pair("lines", lines[0], lines[1]));
    assert!(pair("orders", "id=1000000001,total=5", "id=1000000002,total=5"));
    // Another table's sequence yields the same value.
    assert!(pair("users", "id=1000000001", "id=1000000009"));
    assert!(pair("lines", lines[0], lines[1]));
    assert!(!pair("lines", lines[0], "order_id=1000000003"));
    assert!(pair("users", "id=5", "id=5,tier=gold"));
}

#[test]
fn calls_without_context_are_paired_only_if_they_are_equal() {
    let mut session = Session::new();
    let send = |body| respond_ok("{}").with_call("POST /sms", body);
    let calls = session.build_production(build_request("POST /a", ""), send("to=1&n=5")).calls;
    let [control, reordered, wrong] = ["to=1&n=5", "n=5&to=1", "to=1&n=6"]
        .map(|body| send(body).observe(&calls).effects.remove(0));
    let is_paired = |candidate| {
        let (keys, timestamp) = (&mut KeyMap::default(), CAPTURE_TIME.parse().unwrap());
        session.comparator.pair_effects(keys, [candidate, &control], timestamp)
    };
    let transaction = Effect::Transaction(write(&[("orders", "", "id=1")]).rows);
    assert_eq!([&reordered, &wrong, &transaction].map(is_paired), [true, false, false]);
}

#[test]
fn a_routes_random_choice_excuses_no_job_but_its_generated_identifier_does() {
    let mut session = Session::new();
    for _ in 0..40 {
        session.state = Default::default();
        session.describe_service("POST /a", |execution| {
            let (courier, code) =
                (11 + execution.random.draw_below(3), execution.random.draw_uuid());
            write(&[("orders", "", &format!("id=1,courier={courier},code={code}"))])
        });
    }
    let codes = [1, 2].map(|seed| Random(seed).draw_uuid());
    for (courier, expected) in [(11, true), (13, false)] {
        let [candidate, control] =
            [(courier, &codes[0]), (11, &codes[1])].map(|(courier, code)| {
                let row = format!("id=1,courier={courier},code={code}");
                Effect::Transaction(write(&[("orders", "", &row)]).rows)
            });
        let (keys, time) = (&mut KeyMap::default(), CAPTURE_TIME.parse().unwrap());
        assert_eq!(session.comparator.pair_effects(keys, [&candidate, &control], time), expected);
    }
}

#[test]
fn a_routes_random_choice_in_a_call_excuses_no_job_but_the_jobs_own_does() {
    let mut session = Session::new();
    let send = |courier| respond_ok("{}").with_call("POST /jobs", &format!("courier={courier}"));
    for _ in 0..40 {
        session.describe_service("POST /a", |it| send(11 + it.random.draw_below(3)));
    }
    let calls = session.build_production(build_request("POST /a", ""), send(11)).calls;
    let [control, candidate] = [11, 13].map(|courier| send(courier).observe(&calls).effects);
    let time = CAPTURE_TIME.parse().unwrap();
    let is_paired = || {
        session.comparator.pair_effects(&mut KeyMap::default(), [&candidate[0], &control[0]], time)
    };
    assert!(!is_paired());
    session.comparator.learn_from_startups([&control, &candidate], time);
    assert!(is_paired());
}

#[test]
fn a_write_is_a_run_of_a_job_only_with_the_values_that_all_runs_have() {
    let update = |values: &str| {
        let row = format!("id=1,{values}");
        Effect::Transaction(write(&[("jobs", "id=1,state=idle,label=none", &row)]).rows)
    };
    let runs = ["state=done,label=first", "state=done,label=second"].map(update);
    let (comparator, time) = (Session::new().comparator, CAPTURE_TIME.parse().unwrap());
    for (values, expected) in [("state=done,label=ninth", true), ("state=void,label=first", false)]
    {
        let is_run = comparator.is_run_of_job(&update(values), runs.iter(), &runs.each_ref(), time);
        assert_eq!(is_run, expected, "{values}");
    }
}
