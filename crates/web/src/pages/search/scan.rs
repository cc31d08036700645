//! Parses the search form, and scans a run's verdicts in the order of their captures.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use shadowtee_capture::{CaptureId, Headers, ShardId, Timestamp};
use shadowtee_cluster::RunReport;
use shadowtee_log::{LogClient, LogError, TimeRange};
use shadowtee_verdict::{Difference, Disposition, Location, Verdict, VerdictKind};

use super::Filter;
use super::period::parse_period;

const MAX_RESULT_COUNT: usize = 100;
/// A search that has taken this long shows what it has found, with a link that continues it.
const SCAN_TIMEOUT: Duration = Duration::from_secs(3);
/// A scan reads windows of capture time. Each is four times as long as the previous one, up to the
/// time in which the run has `MAX_WINDOW_VERDICT_COUNT` verdicts at its peak.
const FIRST_WINDOW: Duration = Duration::from_secs(2);
const MAX_WINDOW_VERDICT_COUNT: f64 = 100_000.0;

/// What tells one group from the others of its field and kind: its change of status, and its
/// dispositions and causes.
type GroupParts = (Option<String>, Vec<(Disposition, Option<Location>)>);

/// The timestamp and ID of the last capture that was searched.
type Position = (Timestamp, CaptureId);

const MAX_CAPTURE_ID: CaptureId = CaptureId([u8::MAX; 16]);

/// A [`Filter`] with its values parsed.
pub struct Search<'a> {
    filter: &'a Filter,
    from: Timestamp,
    to: Timestamp,
    header: Option<(String, &'a str)>,
    group: Option<GroupParts>,
    position: Option<Position>,
}

#[derive(Default)]
pub struct SearchResult {
    pub verdicts: Vec<Verdict>,
    pub scanned_count: usize,
    pub next_position: Option<Position>,
}

impl<'a> Search<'a> {
    pub fn parse(filter: &'a Filter) -> Result<Self, String> {
        let parse_time = |name, text: &str, default| match text.trim() {
            "" => Ok(default..=default),
            text => parse_period(text).ok_or_else(|| {
                format!(
                    "{name} must be a time, such as 2027-01-07 12:00 or 2027-01-07T13:00:05+01:00."
                )
            }),
        };
        let header = match filter.header.split_once(':') {
            Some((name, value)) => Some((name.trim().to_ascii_lowercase(), value.trim())),
            None if filter.header.trim().is_empty() => None,
            None => return Err("Header must be NAME: VALUE, such as x-request-id: 7f3a.".into()),
        };
        let position = match filter.position.as_str() {
            "" => None,
            text => serde_json::from_str(text).map_err(|_| "The link is damaged.")?,
        };
        let from = *parse_time("From", &filter.from, Timestamp(0))?.start();
        let to = *parse_time("To", &filter.to, Timestamp::MAX)?.end();
        if from > to {
            return Err("From must not be after To.".into());
        }
        let group = match filter.group.as_str() {
            "" => None,
            text => Some(serde_json::from_str(text).map_err(|_| "The link is damaged.")?),
        };
        Ok(Self { filter, from, to, header, group, position })
    }

    /// Checks everything but the header.
    fn selects(&self, verdict: &Verdict) -> bool {
        let Filter { route, verdict: name, channel, field, kind, .. } = self.filter;
        let matches = |expected: &str, actual: &str| expected.is_empty() || expected == actual;
        let selects_difference = |difference: &Difference| {
            matches(channel, difference.channel.as_str())
                && match &self.group {
                    Some(group) => *field == difference.field && is_in_group(difference, group),
                    None => difference.field.to_lowercase().contains(&field.trim().to_lowercase()),
                }
                && matches(kind, difference.kind.as_str())
        };
        let has_reason =
            matches!(verdict.kind, VerdictKind::Inconclusive(reason) if reason.as_str() == name);
        matches(route, &verdict.route)
            && (self.from..=self.to).contains(&verdict.timestamp)
            && (matches(name, verdict.kind.as_str()) || has_reason)
            && ([channel, field, kind].iter().all(|value| value.is_empty())
                || verdict.differences.iter().any(selects_difference))
    }

    /// Returns the earliest selected verdicts after `position`.
    pub async fn execute(
        &self,
        log: &LogClient,
        results: &RunReport,
    ) -> Result<SearchResult, LogError> {
        let (run, deadline) = (&results.run, Instant::now() + SCAN_TIMEOUT);
        let first_time = self.position.map_or(self.from, |position| position.0);
        let through = self.to.min(results.created_at);
        let range = TimeRange { after: first_time - Duration::from_nanos(1), through };
        let mut range = range.intersect(run.get_range());
        let (mut result, mut window_duration) = (SearchResult::default(), FIRST_WINDOW);
        let timeline = &results.summary.timeline;
        let peak_count = timeline.iter().map(|(_, counts)| counts.total()).max().unwrap_or(1);
        let max_window_duration =
            timeline.bucket_width().mul_f64(MAX_WINDOW_VERDICT_COUNT / peak_count as f64);
        while !range.is_empty() {
            let through = range.through.min(range.after + window_duration);
            let (found, scanned_count) =
                self.scan_window(log, results, TimeRange { through, ..range }).await?;
            result.verdicts.extend(found);
            result.scanned_count += scanned_count;
            range.after = through;
            if result.verdicts.len() > MAX_RESULT_COUNT {
                result.verdicts.truncate(MAX_RESULT_COUNT);
                result.next_position = result.verdicts.last().map(get_position);
                break;
            }
            if Instant::now() >= deadline && !range.is_empty() {
                result.next_position = Some((through, MAX_CAPTURE_ID));
                break;
            }
            window_duration = (window_duration * 4).min(max_window_duration);
        }
        Ok(result)
    }

    /// Returns the earliest selected verdicts in `window`, one more than a page shows, and the number of
    /// verdicts that it has.
    async fn scan_window(
        &self,
        log: &LogClient,
        RunReport { run, .. }: &RunReport,
        window: TimeRange,
    ) -> Result<(Vec<Verdict>, usize), LogError> {
        let partitions =
            Vec::from_iter(run.partitions.iter().map(|it| (it.slots, it.get_period())));
        let mut scan = log.scan_verdicts(run.id, partitions, window).await?;
        let (mut found, mut scanned_count) = (Vec::<Verdict>::new(), 0);
        while let Some((shard, mut verdicts)) = scan.read_page().await? {
            verdicts.retain(|verdict| Some(get_position(verdict)) > self.position);
            scanned_count += verdicts.len();
            let last = found.get(MAX_RESULT_COUNT).map(get_position);
            verdicts
                .retain(|it| last.is_none_or(|last| get_position(it) < last) && self.selects(it));
            if let Some((name, value)) = &self.header {
                let ids = find_by_header(log, shard, verdicts.clone(), name, value).await?;
                verdicts.retain(|verdict| ids.contains(&verdict.capture_id));
            }
            found.extend(verdicts);
            found.sort_by_key(get_position);
            found.truncate(MAX_RESULT_COUNT + 1);
        }
        Ok((found, scanned_count))
    }
}

fn get_position(verdict: &Verdict) -> Position {
    (verdict.timestamp, verdict.capture_id)
}

fn is_in_group(difference: &Difference, (status_change, parts): &GroupParts) -> bool {
    difference.get_status_change().map(|change| change.to_string()) == *status_change
        && parts
            .iter()
            .any(|part| (&part.0, &part.1) == (&difference.disposition, &difference.cause))
}

/// Whether `value` is one value of the header `name`, or all of them as a report joins them.
fn has_header(headers: &Headers, name: &str, value: &str) -> bool {
    let values = headers.iter().filter(|header| header.0 == name);
    let values = Vec::from_iter(values.map(|header| String::from_utf8_lossy(header.1)));
    values.iter().any(|it| it == value) || (values.len() > 1 && values.join(", ") == value)
}

/// Returns those of `verdicts` whose masked request has the header `name` with `value`.
async fn find_by_header(
    log: &LogClient,
    shard: ShardId,
    verdicts: Vec<Verdict>,
    name: &str,
    value: &str,
) -> Result<HashSet<CaptureId>, LogError> {
    let (mut join, mut decoder) = (log.join_verdicts(shard, verdicts), log.create_decoder()?);
    let mut ids = HashSet::new();
    while let Some(pairs) = join.read_pairs().await? {
        for (verdict, record) in pairs {
            let headers = decoder.decode(&record)?.exchange.request.headers;
            if has_header(&headers, name, value) {
                ids.insert(verdict.capture_id);
            }
            // The controller's own tasks share this thread.
            tokio::task::coop::consume_budget().await;
        }
    }
    Ok(ids)
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use shadowtee_capture::SessionId;

    use super::*;

    fn build_verdict(disposition: Disposition) -> Verdict {
        let difference = json!({ "channel": "response", "field": "body.total", "kind": "changed", "disposition": disposition });
        Verdict {
            capture_id: CaptureId([0; 16]),
            session: SessionId([0; 16]),
            timestamp: Timestamp(1_800_000_000_000_456_789),
            route: "GET /".into(),
            kind: VerdictKind::Mismatch,
            differences: vec![serde_json::from_value(difference).unwrap()],
        }
    }

    #[test]
    fn a_request_is_found_by_what_the_pages_and_reports_show() {
        let verdict = build_verdict(Disposition::Regression);
        let (time, field) = (verdict.timestamp.to_string(), "body.total ".into());
        let filter = Filter { from: time.clone(), to: time, field, ..Filter::default() };
        assert!(Search::parse(&filter).unwrap().selects(&verdict));
        let headers = Headers::from_iter([("x-tag", "a"), ("x-tag", "b")]);
        assert_eq!(
            ["b", "a, b", "c"].map(|value| has_header(&headers, "x-tag", value)),
            [true, true, false]
        );
    }

    #[test]
    fn a_search_takes_part_of_a_field_and_a_whole_second_but_no_reversed_range() {
        let verdict = Verdict {
            timestamp: "2027-01-07T12:00:00.5Z".parse().unwrap(),
            ..build_verdict(Disposition::Regression)
        };
        for (field, from, to, expected) in [
            ("total", "12:00:00Z", "12:00:00Z", Some(true)),
            ("Total", "12:00", "12:00", Some(true)),
            ("tip", "12:00:00Z", "12:00:00Z", Some(false)),
            ("total", "12:00:00Z", "12:00:00.4Z", Some(false)),
            ("total", "12:00:01Z", "12:00:00Z", None),
        ] {
            let [from, to] = [from, to].map(|time| format!("2027-01-07T{time}"));
            let filter = Filter { field: field.into(), from, to, ..Filter::default() };
            let search = Search::parse(&filter).ok();
            assert_eq!(search.map(|it| it.selects(&verdict)), expected, "{field} to {}", filter.to);
        }
    }

    #[test]
    fn the_list_of_a_group_has_no_other_group_of_its_field() {
        let group = json!([null, [["regression", null]]]).to_string();
        let filter = Filter { field: "body.total".into(), group, ..Filter::default() };
        let verdicts =
            [Disposition::Regression, Disposition::Accepted(String::new())].map(build_verdict);
        assert_eq!(verdicts.map(|it| Search::parse(&filter).unwrap().selects(&it)), [true, false]);
    }
}
