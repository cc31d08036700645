//! Holds back the match of a request that shared an ambiguous transaction with others.
//!
//! A wrong row that went to another contender leaves its own request with equal rows on both sides.
//! So if any contender's rows differ, no contender has matched.

use std::cell::Cell;
use std::rc::Rc;

/// One ambiguous transaction, shared by its contenders.
#[derive(Debug)]
pub(crate) struct Dispute {
    /// The contenders whose windows are still open.
    open_count: Cell<usize>,
    has_difference: Cell<bool>,
}

impl Dispute {
    pub(super) fn new(contender_count: usize) -> Rc<Self> {
        Rc::new(Self { open_count: contender_count.into(), has_difference: false.into() })
    }

    pub(super) fn close_contender(&self) {
        self.open_count.update(|count| count - 1);
    }

    /// Records that the rows of one contender differ.
    pub fn mark_difference(&self) {
        self.has_difference.set(true);
    }
}

/// Matches that wait for the other contenders of their disputes.
pub(crate) struct DisputedMatches<Match>(Vec<(Match, Vec<Rc<Dispute>>)>);

impl<Match> Default for DisputedMatches<Match> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<Match> DisputedMatches<Match> {
    pub fn push(&mut self, request: Match, disputes: Vec<Rc<Dispute>>) {
        self.0.push((request, disputes));
    }

    /// Removes the decided matches. Returns each with whether its rows are ambiguous after all.
    pub fn take_decided(&mut self) -> Vec<(Match, bool)> {
        let mut decided = Vec::new();
        let has_difference =
            |disputes: &[Rc<Dispute>]| disputes.iter().any(|dispute| dispute.has_difference.get());
        // A request that lost a row to a contender may have been given one of a third request.
        while let Some(index) = self.0.iter().position(|(_, disputes)| has_difference(disputes)) {
            let (request, disputes) = self.0.swap_remove(index);
            disputes.iter().for_each(|dispute| dispute.mark_difference());
            decided.push((request, true));
        }
        let is_closed = |(_, disputes): &mut (Match, Vec<Rc<Dispute>>)| {
            disputes.iter().all(|dispute| dispute.open_count.get() == 0)
        };
        decided.extend(self.0.extract_if(.., is_closed).map(|(request, _)| (request, false)));
        decided
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_match_stands_only_if_no_contender_differs() {
        for has_difference in [false, true] {
            let (first, second) = (Dispute::new(2), Dispute::new(2));
            let mut matches = DisputedMatches::default();
            matches.push("middle", vec![first.clone(), second.clone()]);
            [&first, &second].iter().for_each(|dispute| dispute.close_contender());
            assert_eq!(matches.take_decided(), []);
            matches.push("first", vec![first.clone()]);
            [&first, &second].iter().for_each(|dispute| dispute.close_contender());
            if has_difference {
                second.mark_difference();
            }
            let expected = [("middle", has_difference), ("first", has_difference)];
            assert_eq!(matches.take_decided(), expected);
        }
    }
}
