//! A tee in a host whose `tracing` subscriber panics. The subscriber is global to this test program.

mod support;

use shadowtee_tee::Direction;
use support::*;

#[test]
fn a_subscriber_that_panics_does_not_stop_the_tee() {
    tracing_subscriber::fmt().with_writer(|| -> std::io::Sink { panic!("injected") }).init();
    let mut agent = TestAgent::start();
    let (tee, reader) = agent.start_tee(&build_config(), 64 << 10);
    drop(reader);
    let mut reader = agent.accept(&build_config());
    copy_exchange(&tee, Direction::Inbound, "/a", &[], b"");
    assert_eq!(wait_for_capture(&mut reader).exchange.request.target, "/a");
}
