//! Chooses the request that made an effect.

use std::cmp::Reverse;
use std::rc::Rc;

use super::Attribution;
use super::late_commits::MAX_AWAITED_DELAY;
use super::tokens::EffectToken;
use super::window::{TimedEffect, Window, WindowId};

/// The lead over every other contender that makes an attribution certain.
const MIN_MARGIN: u32 = 6;
/// The score of a contender whose route is known to have effects of the same shape.
const KNOWN_SHAPE_SCORE: u32 = 12;
/// The score for values that a contender needs to claim an effect of a background job's shape.
const MIN_BACKGROUND_SCORE: u32 = 12;
/// The weight that a value outside the key columns needs to identify an answered request.
const MIN_HOLDER_WEIGHT: u32 = 8;

pub(super) enum Choice {
    InFlight(WindowId),
    /// The request had already been answered.
    Late {
        id: WindowId,
        has_key: bool,
    },
    /// The best contender is first.
    Ambiguous(Vec<WindowId>),
    Background,
}

struct Contender<'a> {
    id: WindowId,
    window: &'a Window,
    value_score: u32,
    score: u32,
}

impl Attribution {
    pub(super) fn choose_window(
        &self,
        index: usize,
        effect: &TimedEffect,
        tokens: &[EffectToken],
    ) -> Choice {
        let state = &self.sides[index];
        let score_window = |id| {
            let window = self.windows.get(id)?;
            let value_score = score_values(window, index, tokens);
            let is_known = state.known_shapes.contains(&(window.spec.route, effect.shape));
            let score = value_score + u32::from(is_known) * KNOWN_SHAPE_SCORE;
            Some(Contender { id, window, value_score, score })
        };
        let late_commits = self.late_commits.borrow();
        let is_known_late = |holder: &Contender| {
            late_commits.has_route_shape(holder.window.spec.route, effect.shape)
        };
        let find_holder = |is_key: bool| {
            (tokens.iter().filter(|token| token.is_key == is_key && token.is_identifier))
                .filter(|token| is_key || token.weight >= MIN_HOLDER_WEIGHT)
                .filter_map(|token| score_window(*state.holders.get(&token.hash)?))
                .filter(|holder| {
                    let max_delay = match is_key || is_known_late(holder) {
                        true => self.call_window,
                        false => self.call_window.min(MAX_AWAITED_DELAY),
                    };
                    let responded_at = holder.window.sides[index].responded_at;
                    responded_at.is_some_and(|time| effect.time <= time + max_delay)
                })
                .max_by_key(|holder| (holder.value_score, holder.id))
        };
        let key_holder = find_holder(true);
        let has_key_holder = key_holder.is_some();
        let holder = key_holder.or_else(|| find_holder(false));

        let mut in_flight: Vec<_> =
            state.in_flight.iter().copied().filter_map(score_window).collect();
        // A route may know a late shape only because its requests overlapped such commits.
        if let Some(holder) =
            holder.as_ref().filter(|_| late_commits.has_unkeyed_shape(effect.shape))
        {
            (in_flight.iter_mut().filter(|other| other.value_score < holder.value_score))
                .for_each(|other| other.score = other.value_score);
        }
        // Equal contenders get one effect each, in the order of their responses, on both sides.
        in_flight.sort_by_cached_key(|contender| {
            let side = &contender.window.sides[index];
            let responded_at = (side.responded_at.is_none(), side.responded_at);
            (Reverse(contender.score), side.count_effects(effect.shape), responded_at)
        });

        let late_choice = holder.and_then(|holder| {
            weigh_holder(&holder, is_known_late(&holder), has_key_holder, &in_flight)
        });
        if let Some(choice) = late_choice {
            return choice;
        }

        let Some(best) = in_flight.first() else { return Choice::Background };
        if best.value_score < MIN_BACKGROUND_SCORE
            && state.background_shapes.contains(&effect.shape)
        {
            return Choice::Background;
        }
        let close_count = in_flight.partition_point(|other| other.score + MIN_MARGIN > best.score);
        match close_count {
            1 => Choice::InFlight(best.id),
            _ => Choice::Ambiguous(in_flight[..close_count].iter().map(|other| other.id).collect()),
        }
    }
}

/// Decides between the requests in flight, best first, and an answered request that has one of the
/// effect's identifiers. Returns `None` if that request is no better than they are.
fn weigh_holder(
    holder: &Contender,
    is_known_late: bool,
    has_key: bool,
    in_flight: &[Contender],
) -> Option<Choice> {
    let best_score = in_flight.first().map_or(0, |best| best.score);
    let is_holder_better = holder.value_score >= best_score + MIN_MARGIN;
    let successor = (in_flight.iter())
        .find(|contender| Rc::ptr_eq(&contender.window.spec.session, &holder.window.spec.session));
    match successor {
        Some(successor) if is_known_late && successor.window.spec.is_safe_method => {
            (is_holder_better || successor.score == best_score)
                .then_some(Choice::Late { id: holder.id, has_key })
        }
        // The key identifies the session, whose current request need not repeat it.
        Some(successor) if !is_known_late => {
            (has_key && is_holder_better).then_some(Choice::InFlight(successor.id))
        }
        _ => is_holder_better.then_some(Choice::Late { id: holder.id, has_key }),
    }
}

/// A key that only an earlier request of the session wrote counts half.
fn score_values(window: &Window, index: usize, tokens: &[EffectToken]) -> u32 {
    let history = (*window.spec.session).as_ref();
    let score_token = |token: &EffectToken| {
        if window.sides[index].tokens.contains(token.hash) {
            token.weight
        } else if token.is_key && history.contains(index, token.hash) {
            token.weight / 2
        } else {
            0
        }
    };
    tokens.iter().map(score_token).sum()
}
