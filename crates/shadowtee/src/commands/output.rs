//! Tables and JSON on standard output.

use std::io::Write;

use comfy_table::{Table, presets};

/// Prints `value` as one line of JSON.
pub fn print_json(value: &impl serde::Serialize) -> anyhow::Result<()> {
    Ok(writeln!(std::io::stdout(), "{}", serde_json::to_string(value)?)?)
}

/// Prints aligned columns, or nothing if there is no row.
pub fn print_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> anyhow::Result<()> {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header(header).add_rows(rows);
    if !table.is_empty() {
        writeln!(std::io::stdout(), "{}\n", table.trim_fmt())?;
    }
    Ok(())
}
