//! Measures the noise in what a service writes as it starts, such as a newly salted password hash.

use std::rc::Rc;

use shadowtee_cluster::Generation;
use shadowtee_diff::{Effect, KeyMap};
use shadowtee_verdict::Side;

use crate::ReplayError;
use crate::context::RunContext;
use crate::instance::{Instance, Purpose, start_instance};

/// Two bcrypt hashes lack one of their two punctuation characters a third of the time, and nine rarely do.
const MAX_EXTRA_START_COUNT: usize = 8;

async fn read_transactions(instance: &Instance) -> Result<Vec<Effect>, ReplayError> {
    instance.wait_until_idle().await;
    let mut effects = instance.read_commits().await?;
    effects.extend(instance.recorder.take_unowned_writes());
    Ok(effects)
}

/// Returns the transactions and store writes of each of the new `instances`. While the sides' differ,
/// the control starts again on another overlay, which shows the values that vary by themselves.
pub(super) async fn read_startup_transactions(
    context: &Rc<RunContext>,
    generation: Option<&Generation>,
    instances: &[Instance],
) -> Result<Vec<Vec<Effect>>, ReplayError> {
    let sides = futures::future::try_join_all(instances.iter().map(read_transactions)).await?;
    let [candidate, control] = &sides[..] else { return Ok(sides) };
    let (comparator, time) = (&context.comparator, context.replay_position.get());
    for _ in 0..MAX_EXTRA_START_COUNT {
        let mut keys = KeyMap::default();
        let is_paired =
            |(left, right)| comparator.pair_effects(&mut keys, [left, right], None, time).is_some();
        if candidate.iter().zip(control).all(is_paired) {
            break;
        }
        let purpose = Purpose::Exclusive("-startup");
        let instance = start_instance(context, generation, time, purpose, Side::Control).await?;
        if !comparator.learn_from_startups([control, &read_transactions(&instance).await?], time) {
            break;
        }
    }
    Ok(sides)
}
