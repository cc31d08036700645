//! Checks the promises from the outside, against what the clients, the providers and production's
//! database recorded.

use std::collections::BTreeSet;
use std::path::Path;

use aho_corasick::AhoCorasick;
use serde::Serialize;

use super::environment::Environment;
use super::process::{read_json_lines, read_output};
use super::production::{PROVIDER_API_KEY, Production};
use super::report::{Ledger, Verdict, Verdicts};
use crate::dataset::Customer;
use crate::providers::{Charge, JournalEntry};
use crate::regression::Regression;
use crate::traffic::{RequestRecord, Step};

#[derive(Serialize)]
pub struct Check {
    pub name: &'static str,
    pub passed: bool,
    pub detail: String,
}

pub fn check_user_requests(requests: &[RequestRecord]) -> Check {
    let errors: Vec<_> = requests.iter().filter_map(|request| request.error.as_deref()).collect();
    let first_error = errors.first().map(|error| format!(", first: {error}")).unwrap_or_default();
    Check {
        name: "P1 users",
        passed: !requests.is_empty() && errors.is_empty(),
        detail: format!("{} requests, {} failed{first_error}", requests.len(), errors.len()),
    }
}

/// The providers must have received exactly the calls that the users' orders cause.
pub fn check_provider_journals(
    production: &Production,
    requests: &[RequestRecord],
) -> anyhow::Result<Check> {
    let orders = || {
        requests
            .iter()
            .filter_map(|request| Some((request.order?, Customer::new(request.customer_id))))
    };
    let charge_calls: Vec<JournalEntry> = read_json_lines(&production.get_journal_path("payment"))?;
    let message_calls: Vec<JournalEntry> = read_json_lines(&production.get_journal_path("sms"))?;

    let charges = charge_calls.iter().map(|call| {
        let charge: Charge = serde_json::from_str(&call.body).ok()?;
        Some((charge.order_id, charge.amount_cents, charge.card_number))
    });
    let expected_charges = orders()
        .map(|(order, customer)| Some((order.order_id, order.total_cents, customer.card_number)));
    let recipients = message_calls.iter().map(|call| {
        let mut fields = form_urlencoded::parse(call.body.as_bytes());
        fields.find(|(name, _)| name == "to").map(|(_, phone)| phone.into_owned())
    });
    let expected_recipients =
        orders().filter(|(order, _)| order.is_paid).map(|(_, customer)| Some(customer.phone));
    let leaked_context_count =
        charge_calls.iter().chain(&message_calls).filter(|call| call.baggage.is_some()).count();
    Ok(Check {
        name: "P2 providers",
        detail: format!(
            "{} charges for {} real orders, {} messages for {} paid ones, {leaked_context_count} calls with baggage",
            charge_calls.len(),
            orders().count(),
            message_calls.len(),
            expected_recipients.clone().count(),
        ),
        passed: sort(charges) == sort(expected_charges)
            && sort(recipients) == sort(expected_recipients)
            && leaked_context_count == 0,
    })
}

/// Production's tables must hold exactly what the users' requests wrote, in v1's schema.
pub async fn check_production_tables(
    production: &Production,
    requests: &[RequestRecord],
) -> anyhow::Result<Check> {
    let connection = production.database.create_pool()?.get().await?;
    let order_rows = connection
        .query("SELECT id, customer_id, total_cents, status = 'paid' FROM orders", &[])
        .await?;
    let orders = order_rows.iter().map(|row| (row.get(0), row.get(1), row.get(2), row.get(3)));
    let expected_orders = sort(requests.iter().filter_map(|request| {
        request
            .order
            .map(|order| (order.order_id, request.customer_id, order.total_cents, order.is_paid))
    }));
    let counts = connection
        .query_one(
            "SELECT (SELECT count(*) FROM carts),
                    (SELECT coalesce(sum(quantity), 0)::bigint FROM cart_items),
                    (SELECT count(*) FROM information_schema.columns WHERE column_name = 'pricing_version')",
            &[],
        )
        .await?;
    let (cart_count, item_count, migrated_column_count): (i64, i64, i64) =
        (counts.get(0), counts.get(1), counts.get(2));
    let expected_cart_count =
        requests.iter().filter(|request| request.step == Step::CreateCart).count();
    let expected_item_count: i64 =
        requests.iter().filter_map(|request| Some(request.order?.item_count)).sum();
    Ok(Check {
        name: "P2 database",
        detail: format!(
            "{} orders for {} real ones, {cart_count} carts for {expected_cart_count}, \
             {item_count} items for {expected_item_count}, {migrated_column_count} columns of v2",
            order_rows.len(),
            expected_orders.len(),
        ),
        passed: sort(orders) == expected_orders
            && cart_count as usize == expected_cart_count
            && item_count == expected_item_count
            && migrated_column_count == 0,
    })
}

/// Searches the decoded log and every file of the shadow for personal values. The same search must
/// find them in production's files, and the decoded log must contain bodies, or it proves nothing.
pub async fn check_masking(environment: &Environment) -> anyhow::Result<Check> {
    let mut values = BTreeSet::from([PROVIDER_API_KEY.to_owned()]);
    for customer in (1..=environment.size.customer_count).map(Customer::new) {
        let find_longest_word =
            |text: &str| text.split(' ').max_by_key(|word| word.len()).map(str::to_owned);
        // The family name is also the email's local part.
        values.extend(find_longest_word(&customer.name));
        values.extend(find_longest_word(&customer.address));
        values.extend([customer.phone, customer.card_number]);
    }
    let planted_count = values.len();
    let tokens = mask_values(environment, &values).await?;
    let values = remove_values_in_tokens(values, &tokens)?;
    let is_masked = values.len() * 100 >= planted_count * 99;
    let searcher = build_searcher(&values)?;
    let decoded_log = environment.shadow.read_output(&["capture", "export"]).await?;
    let log_count = count_values(&searcher, decoded_log.as_bytes());
    let file_count = count_in_files(&searcher, &environment.shadow.directory.join("data"))?;
    let production_count = count_in_files(&searcher, &environment.production.directory)?;
    Ok(Check {
        name: "P3 masking",
        passed: is_masked
            && log_count + file_count == 0
            && production_count > 0
            && decoded_log.contains("card_number"),
        detail: format!(
            "{} personal values occur {log_count} times in the decoded log and {file_count} times in the \
             shadow's files ({production_count} times in production's)",
            values.len()
        ),
    })
}

fn build_searcher(values: &BTreeSet<String>) -> anyhow::Result<AhoCorasick> {
    // A form encodes the plus sign of a phone.
    let searched_values = values.iter().map(|value| value.trim_start_matches('+'));
    Ok(AhoCorasick::builder().ascii_case_insensitive(true).build(searched_values)?)
}

/// A token keeps its format, so by chance a phone's token can be another customer's real phone, and a
/// card's token can contain one.
fn remove_values_in_tokens(
    values: BTreeSet<String>,
    tokens: &str,
) -> anyhow::Result<BTreeSet<String>> {
    let searcher = build_searcher(&values)?;
    let found_indexes = BTreeSet::from_iter(
        searcher.find_overlapping_iter(tokens).map(|it| it.pattern().as_usize()),
    );
    let remaining =
        values.into_iter().enumerate().filter(|(index, _)| !found_indexes.contains(index));
    Ok(remaining.map(|(_, value)| value).collect())
}

async fn mask_values(
    environment: &Environment,
    values: &BTreeSet<String>,
) -> anyhow::Result<String> {
    let path = environment.production.directory.with_file_name("personal-values.txt");
    std::fs::write(&path, values.iter().map(|value| format!("{value}\n")).collect::<String>())?;
    let mut command = environment.shadow.build_command(&[
        "mask",
        "--key-file",
        "masking.key",
        "--content-type",
        "text/plain",
    ]);
    read_output(command.stdin(std::fs::File::open(path)?)).await
}

/// Omits a phone inside a timestamp in nanoseconds, which can contain its digits by chance.
fn count_values(searcher: &AhoCorasick, content: &[u8]) -> usize {
    const PHONE_DIGIT_COUNT: usize = 11;
    const TIMESTAMP_DIGIT_COUNT: usize = 19;
    let is_inside_timestamp = |found: &aho_corasick::Match| {
        let (before, after) = content.split_at(found.start());
        let digit_count = before.iter().rev().take_while(|byte| byte.is_ascii_digit()).count()
            + after.iter().take_while(|byte| byte.is_ascii_digit()).count();
        found.len() == PHONE_DIGIT_COUNT && digit_count == TIMESTAMP_DIGIT_COUNT
    };
    searcher.find_iter(content).filter(|found| !is_inside_timestamp(found)).count()
}

fn count_in_files(searcher: &AhoCorasick, directory: &Path) -> anyhow::Result<usize> {
    let mut match_count = 0;
    for entry in walkdir::WalkDir::new(directory) {
        let content = entry.map_err(std::io::Error::from).and_then(|entry| {
            if entry.file_type().is_file() { std::fs::read(entry.path()) } else { Ok(Vec::new()) }
        });
        match content {
            // The workers remove their overlays while the search runs.
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
            content => match_count += count_values(searcher, &content?),
        }
    }
    Ok(match_count)
}

/// An order can be read back only from a database that has the session's earlier writes.
pub fn check_read_your_writes(requests: &[RequestRecord], fixed_verdicts: &Verdicts) -> Check {
    let lookups = requests.iter().filter(|request| request.step == Step::GetOrder);
    let verdicts: Vec<_> =
        lookups.filter_map(|request| fixed_verdicts.get(&request.request_id)).collect();
    let match_count = verdicts.iter().filter(|&&&verdict| verdict == Verdict::Match).count();
    Check {
        name: "P4 sessions",
        passed: match_count > 0 && match_count == verdicts.len(),
        detail: format!(
            "{match_count} of {} replayed lookups returned the order that the session had placed",
            verdicts.len()
        ),
    }
}

pub fn check_ledger(requests: &[RequestRecord], ledger: &Ledger, verdicts: &Verdicts) -> Check {
    Check {
        name: "P5 ledger",
        passed: ledger.copied == requests.len() as u64
            && ledger.copied == ledger.compared + ledger.dropped_count()
            && ledger.compared == verdicts.len() as u64
            && ledger.pending == 0,
        detail: format!(
            "clients sent {}; copied {} = compared {} + dropped {}; {} pending",
            requests.len(),
            ledger.copied,
            ledger.compared,
            ledger.dropped_count(),
            ledger.pending,
        ),
    }
}

/// Compares verdicts with the ground truth, for a candidate that has the `planted` regressions.
pub fn check_verdicts(
    name: &'static str,
    requests: &[RequestRecord],
    verdicts: &Verdicts,
    planted: &[Regression],
) -> Check {
    let has_verdict =
        |request: &RequestRecord, expected| verdicts.get(&request.request_id) == Some(&expected);
    let (affected, unaffected): (Vec<_>, Vec<_>) = requests.iter().partition(|request| {
        request.regressions.iter().any(|regression| planted.contains(regression))
    });
    let count_verdicts = |requests: &[&RequestRecord], expected| {
        requests.iter().filter(|request| has_verdict(request, expected)).count()
    };
    let correct_count =
        count_verdicts(&affected, Verdict::Mismatch) + count_verdicts(&unaffected, Verdict::Match);
    let wrong_count =
        count_verdicts(&affected, Verdict::Match) + count_verdicts(&unaffected, Verdict::Mismatch);
    let mut check = Check {
        name,
        passed: correct_count > 0 && wrong_count == 0,
        detail: format!("{correct_count} of {} correct, {wrong_count} wrong", requests.len()),
    };
    for regression in planted {
        let mut triggering = affected.clone();
        triggering.retain(|request| request.regressions.contains(regression));
        let found_count = count_verdicts(&triggering, Verdict::Mismatch);
        check.passed &= found_count > 0 || triggering.is_empty();
        check.detail += &format!("; {regression:?} found in {found_count} of {}", triggering.len());
    }
    check
}

fn sort<T: Ord>(items: impl Iterator<Item = T>) -> Vec<T> {
    let mut items: Vec<_> = items.collect();
    items.sort();
    items
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_request(request_id: &str, regressions: &[Regression]) -> RequestRecord {
        RequestRecord {
            request_id: request_id.into(),
            step: Step::GetOrder,
            customer_id: 1,
            status: Some(200),
            latency_us: 0,
            error: None,
            regressions: regressions.to_vec(),
            order: None,
        }
    }

    #[test]
    fn verdict_check_fails_on_a_missed_regression_and_on_a_false_mismatch() {
        use Verdict::{Inconclusive, Match, Mismatch};
        let requests =
            [build_request("clean", &[]), build_request("affected", &[Regression::WrongTotal])];
        for (clean, affected, expected) in [
            (Match, Mismatch, true),
            (Match, Match, false),
            (Match, Inconclusive, false),
            (Mismatch, Mismatch, false),
        ] {
            let verdicts = Verdicts::from([("clean".into(), clean), ("affected".into(), affected)]);
            assert_eq!(check_verdicts("", &requests, &verdicts, &Regression::ALL).passed, expected);
        }
    }

    #[test]
    fn masking_check_counts_a_phone_but_not_its_digits_inside_a_timestamp() {
        let searcher = AhoCorasick::new(["15550001234"]).unwrap();
        assert_eq!(count_values(&searcher, b"15550001234 +155500012341 to=%2B15550001234"), 3);
        assert_eq!(count_values(&searcher, b"%2215550001234 0015550001234"), 2);
        assert_eq!(count_values(&searcher, b"1799465615550001234"), 0);
    }

    #[test]
    fn masking_check_omits_a_phone_that_is_a_token_or_inside_one() {
        let values = ["+15550000001", "+15550000002", "+15550004242"].map(String::from);
        let actual = remove_values_in_tokens(values.into(), "+15550000001\n4917315550004242\n");
        assert_eq!(Vec::from_iter(actual.unwrap()), ["+15550000002"]);
    }

    #[test]
    fn ledger_check_fails_on_a_request_that_is_neither_compared_nor_dropped() {
        let requests = [build_request("a", &[]), build_request("b", &[])];
        let verdicts = Verdicts::from([("a".into(), Verdict::Match)]);
        let mut ledger =
            Ledger { copied: 2, saved: 1, compared: 1, pending: 0, dropped: [].into() };
        assert!(!check_ledger(&requests, &ledger, &verdicts).passed);
        ledger.dropped.insert("late".into(), 1);
        assert!(check_ledger(&requests, &ledger, &verdicts).passed);
    }
}
