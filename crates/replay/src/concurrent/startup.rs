//! Measures the noise in what a service writes as it starts, such as a newly salted password hash.

use std::rc::Rc;
use std::time::Duration;

use shadowtee_cluster::Generation;
use shadowtee_diff::{Effect, KeyMap};
use shadowtee_verdict::Side;

use crate::ReplayError;
use crate::context::RunContext;
use crate::instance::{Instance, Purpose, start_instance};

const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

async fn read_transactions(instance: &Instance) -> Result<Vec<Effect>, ReplayError> {
    instance.wait_until_idle(IDLE_TIMEOUT).await;
    Ok(instance.read_commits().await?.transactions.into_iter().map(Effect::Transaction).collect())
}

/// Returns the transactions of each of the new `instances`. If the sides' differ, the control starts
/// once more on another overlay, which shows the values that vary by themselves.
pub(super) async fn read_startup_transactions(
    context: &Rc<RunContext>,
    generation: Option<&Generation>,
    instances: &[Instance],
) -> Result<Vec<Vec<Effect>>, ReplayError> {
    let sides = futures::future::try_join_all(instances.iter().map(read_transactions)).await?;
    let [candidate, control] = &sides[..] else { return Ok(sides) };
    let (comparator, time, mut keys) =
        (&context.comparator, context.replay_position.get(), KeyMap::default());
    let is_unpaired =
        |(left, right)| comparator.pair_effects(&mut keys, [left, right], None, time).is_none();
    if candidate.iter().zip(control).any(is_unpaired) {
        let purpose = Purpose::Exclusive("-startup");
        let instance = start_instance(context, generation, time, purpose, Side::Control).await?;
        comparator.learn_from_startups([control, &read_transactions(&instance).await?], time);
    }
    Ok(sides)
}
