//! Rows that no value ties to one of several concurrent requests.

use crate::run_fixture::RunFixture;

#[test]
fn a_serial_replay_finds_which_of_three_concurrent_requests_wrote_an_extra_row() {
    let fixture = RunFixture::start("replay.reorder_window = '1m'");
    for path in ["/visit", "/like", "/visit"] {
        ["once", "twice", "again"].iter().for_each(|session| fixture.post(session, &[path]));
    }
    fixture.wait_for_verdicts("1", 9);
    fixture.replay_again("slow_faulty");
    let mut verdicts = fixture.wait_for_verdicts("2", 9);
    verdicts.retain(|verdict| !verdict.ends_with(" match"));
    assert_eq!(verdicts, ["twice mismatch"]);
    fixture.wait_for_stderr("first", "ambiguous verdicts were settled by a serial replay");
}
