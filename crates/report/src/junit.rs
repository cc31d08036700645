//! The JUnit format: one test case for each check of the release gate.

use crate::text::escape_control_characters;
use crate::{Check, Report};

fn escape(text: &str) -> String {
    quick_xml::escape::escape(escape_control_characters(text)).into_owned()
}

fn render_case(check: &Check) -> String {
    let result = match check.failures.first() {
        Some(first) => {
            let details: Vec<_> = check.failures.iter().map(|failure| escape(failure)).collect();
            format!("<failure message=\"{}\">{}</failure>", escape(first), details.join("\n"))
        }
        None if check.is_skipped => "<skipped/>".into(),
        None => String::new(),
    };
    format!(
        "    <testcase classname=\"shadowtee\" name=\"{}\">{result}</testcase>\n",
        escape(&check.name)
    )
}

/// Returns the release gate as a JUnit XML document.
pub fn render_junit(report: &Report) -> String {
    let checks = &report.gate.checks;
    let counts = format!(
        "tests=\"{}\" failures=\"{}\" errors=\"0\" skipped=\"{}\"",
        checks.len(),
        checks.iter().filter(|check| !check.failures.is_empty()).count(),
        checks.iter().filter(|check| check.is_skipped).count(),
    );
    let name = escape(&format!("shadowtee run {}: {}", report.run.id, report.run.candidate.name));
    let cases: String = checks.iter().map(render_case).collect();
    format!(
        "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<testsuites {counts}>\n  \
         <testsuite name=\"{name}\" {counts}>\n{cases}  </testsuite>\n</testsuites>\n"
    )
}
