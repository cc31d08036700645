//! Finds which of many changes are needed, by removing ever smaller groups of them.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};

/// Returns the index of each of `change_count` changes that some of `gained` needs, with those.
///
/// `list_matches` applies the changes with the given indexes, and returns which of the given
/// requests then match. Every one of `gained` matches with all changes, and none without any. Of two
/// changes that are each enough for a request, neither may be found.
pub async fn find_needed_changes<Request: Clone + Ord>(
    change_count: usize,
    gained: BTreeSet<Request>,
    concurrency: usize,
    list_matches: impl AsyncFn(Vec<usize>, &BTreeSet<Request>) -> anyhow::Result<BTreeSet<Request>>,
) -> anyhow::Result<Vec<(usize, BTreeSet<Request>)>> {
    // Each group of changes, and the requests that do not match without it.
    let mut groups = vec![(Vec::from_iter(0..change_count), gained)];
    let mut is_confirmed = false;
    loop {
        groups.retain(|(indexes, requests)| !indexes.is_empty() && !requests.is_empty());
        let remaining = Vec::from_iter(groups.iter().flat_map(|(indexes, _)| indexes.clone()));
        let is_open = |(indexes, _): &mut (Vec<usize>, _)| indexes.len() > 1;
        let mut open_groups = Vec::from_iter(groups.extract_if(.., is_open));
        if open_groups.is_empty() && (is_confirmed || groups.is_empty()) {
            groups.sort();
            return Ok(groups.into_iter().map(|(indexes, lost)| (indexes[0], lost)).collect());
        }
        // One experiment can fail by chance, so each change that is left gets another.
        if open_groups.is_empty() {
            (open_groups, is_confirmed) = (std::mem::take(&mut groups), true);
        }
        tracing::debug!("{} changes remain, in {} open groups", remaining.len(), open_groups.len());
        // The first experiment removes nothing. What fails in it says nothing about a removal.
        let all_requests = open_groups.iter().flat_map(|(_, requests)| requests.clone()).collect();
        let part_count = ((concurrency - 1) / open_groups.len()).max(2);
        let parts = open_groups.iter().flat_map(|(indexes, requests)| {
            indexes.chunks(indexes.len().div_ceil(part_count)).map(move |part| (part, requests))
        });
        let find_lost = async |(removed, requests): (&[usize], &BTreeSet<Request>)| {
            let applied = remaining.iter().copied().filter(|index| !removed.contains(index));
            let matches = list_matches(applied.collect(), requests).await?;
            anyhow::Ok((removed.to_vec(), requests - &matches))
        };
        let experiments = stream::iter([(&[][..], &all_requests)].into_iter().chain(parts));
        let mut results: Vec<_> =
            experiments.map(find_lost).buffered(concurrency).try_collect().await?;
        let (_, always_lost) = results.remove(0);
        groups.extend(results.into_iter().map(|(part, lost)| (part, &lost - &always_lost)));
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn a_change_whose_experiment_failed_by_chance_is_not_found() {
        let has_failed = Cell::new(false);
        let list_matches = async |applied: Vec<usize>, requests: &BTreeSet<char>| {
            let is_match =
                applied.contains(&0) && (applied.contains(&1) || has_failed.replace(true));
            Ok(if is_match { requests.clone() } else { BTreeSet::new() })
        };
        let needed = find_needed_changes(2, ['a'].into(), 1, list_matches).await.unwrap();
        assert_eq!(needed, [(0, ['a'].into())]);
    }

    #[tokio::test]
    async fn finds_the_needed_changes_among_many_and_no_other() {
        for concurrency in [1, 4, 6] {
            let experiment_count = Cell::new(0);
            let list_matches = async |applied: Vec<usize>, _: &BTreeSet<char>| {
                experiment_count.update(|count| count + 1);
                let has = |index| applied.contains(&index);
                let results = [
                    ('a', has(3)),
                    ('b', has(3) && has(77)),
                    ('c', has(3) && (has(40) || has(99))),
                ];
                Ok(results.into_iter().filter(|result| result.1).map(|result| result.0).collect())
            };
            let needed =
                find_needed_changes(128, ['a', 'b', 'c'].into(), concurrency, list_matches);
            let mut needed = needed.await.unwrap();
            let indexes = Vec::from_iter(needed.iter().map(|(index, _)| *index));
            assert!(matches!(indexes[..], [3, 77] | [3, 40, 77] | [3, 77, 99]), "{needed:?}");
            needed.retain_mut(|(_, lost)| {
                lost.remove(&'c');
                !lost.is_empty()
            });
            assert_eq!(needed, [(3, ['a', 'b'].into()), (77, ['b'].into())], "{concurrency}");
            assert!(experiment_count.get() < 64, "{experiment_count:?}");
        }
    }
}
