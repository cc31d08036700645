//! Builds the statement that writes any number of rows of one shape. Values are parameters.

use shadowtee_capture::RowOperation;

use super::StatementError;
use super::target::Target;

/// Precedes the row count in the error of a statement that has changed too few or too many rows.
pub(super) const ROW_COUNT_MARKER: &str = "shadowtee_row_count=";

/// What the text of a statement depends on, besides its table. Columns are indexes.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Shape {
    pub(super) operation: RowOperation,
    /// The columns that get their new values. These are the first parameters.
    pub(super) assigned_columns: Vec<usize>,
    /// The columns whose old values select the row. These are the other parameters.
    pub(super) matched_columns: Vec<usize>,
    /// The columns that returned images have as NULL.
    pub(super) omitted_columns: Vec<u16>,
}

/// What a statement returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Output {
    /// Nothing. The server refuses a wrong row count, so a commit can be sent without waiting.
    CheckedCount,
    /// Like `CheckedCount`, for an update by a unique key. A further parameter names a setting for each row. The row
    /// is first looked for at that setting's `ctid`, and its new `ctid` is stored there.
    Locations,
    /// For each row: its position among the parameters from 1, the OID of its table or partition,
    /// and its old and new values as arrays of text. Inserted rows are in order, without positions.
    Images,
}

/// With `is_batch` each parameter is a `text[]` with one element for each row, and otherwise a
/// `text`. The last parameter is the row count, an `integer`.
pub(super) fn format_statement(
    target: &Target,
    shape: &Shape,
    is_batch: bool,
    output: Output,
) -> Result<String, StatementError> {
    let value_count = shape.assigned_columns.len() + shape.matched_columns.len();
    let row_count = format!("${}::integer", value_count + 1);
    let mut source_columns: Vec<_> = (1..=value_count)
        .map(|number| match is_batch {
            true => format!("unnest(${number}::text[]) AS value_{number}"),
            false => format!("${number}::text AS value_{number}"),
        })
        .collect();
    source_columns.push(match is_batch {
        true => format!("generate_series(1, {row_count}) AS position"),
        false => format!("{row_count} AS position"),
    });
    let mut source = format!("(SELECT {}) source", source_columns.join(", "));
    let is_located = is_batch && target.key.is_empty() && !shape.matched_columns.is_empty();
    if is_located {
        source = format_located_source(target, shape, &source)?;
    }

    let (mut names, mut values) = (Vec::new(), Vec::new());
    for (number, &index) in (1..).zip(&shape.assigned_columns) {
        let column = target.get_column(index)?;
        names.push(column.quoted_name.as_str());
        values.push(format!("source.value_{number}::{}", column.base_type));
    }
    let (rows, no_image) = (target.format_rows(), || "'{}'::text[]".to_owned());
    let image = format_image(target, shape, "target");
    let setting_index = if is_batch { "source.position" } else { "1" };
    let setting = format!("(${}::text[])[{setting_index}]", value_count + 2);
    let (statement, position, old_image, new_image) = match shape.operation {
        RowOperation::Insert => {
            // The follower must have production's values, so only a shadow database takes placeholders.
            for (name, value) in target.placeholders.iter().filter(|_| output != Output::Images) {
                names.push(name);
                values.push(value.clone());
            }
            let names =
                if names.is_empty() { String::new() } else { format!("({})", names.join(", ")) };
            let statement = format!(
                "INSERT INTO {} AS target {names} OVERRIDING SYSTEM VALUE SELECT {} FROM {source}",
                target.quoted_name,
                values.join(", ")
            );
            (statement, "0", no_image(), image)
        }
        RowOperation::Update => {
            let assignments =
                names.iter().zip(values).map(|(name, value)| format!("{name} = {value}"));
            let statement = format!(
                "UPDATE {rows} AS target SET {} FROM {source}{}",
                assignments.collect::<Vec<_>>().join(", "),
                match output {
                    Output::Locations => format_location_lookup(target, shape, &setting)?,
                    _ => format_lookup(target, shape, output == Output::Images, is_located)?,
                }
            );
            (statement, "source.position", "previous.image".into(), image)
        }
        _ => {
            let lookup = format_lookup(target, shape, false, is_located)?;
            let statement = format!("DELETE FROM {rows} AS target USING {source}{lookup}");
            (statement, "source.position", image, no_image())
        }
    };
    let result = match output {
        Output::Images => {
            return Ok(format!(
                "{statement} RETURNING {position}, target.tableoid, {old_image}, {new_image}"
            ));
        }
        Output::CheckedCount => "1".into(),
        Output::Locations => format!("set_config({setting}, target.ctid::text, false)"),
    };
    Ok(format!(
        "WITH changed AS ({statement} RETURNING {result}) \
         SELECT ('{ROW_COUNT_MARKER}' || count(*))::integer FROM changed \
         HAVING count(*) <> {row_count}"
    ))
}

/// Returns a statement that empties `tables`.
pub(super) fn format_truncation(tables: impl Iterator<Item = String>, uses_delete: bool) -> String {
    if !uses_delete {
        return format!("TRUNCATE {}", Vec::from_iter(tables).join(", "));
    }
    let deletes =
        tables.enumerate().map(|(index, rows)| format!("deleted_{index} AS (DELETE FROM {rows})"));
    format!("WITH {} SELECT WHERE false", Vec::from_iter(deletes).join(", "))
}

/// Adds to each row of `source` the `location` of a distinct stored row that has all of its old values.
/// One scan of the table fills a JSON object, since the session disables the joins that could do this.
fn format_located_source(
    target: &Target,
    shape: &Shape,
    source: &str,
) -> Result<String, StatementError> {
    let (mut stored_values, mut old_values) = (Vec::new(), Vec::new());
    for (number, &index) in (shape.assigned_columns.len() + 1..).zip(&shape.matched_columns) {
        let column = target.get_column(index)?;
        stored_values.push(format!("stored.{}::text", column.quoted_name));
        old_values.push(format!("source.value_{number}::{}::text", column.declared_type));
    }
    let format_row =
        |values: &[String]| format!("ARRAY[{}]::text COLLATE \"C\"", values.join(", "));
    // `IS TRUE` makes the subquery a hash table. The first column spares most rows their conversion.
    let [first_condition, condition] = [1, old_values.len()].map(|count| {
        let [stored, old] =
            [&stored_values, &old_values].map(|values| format_row(&values[..count]));
        format!("({stored} IN (SELECT {old} FROM {source})) IS TRUE")
    });
    let (stored_row, old_row) = (format_row(&stored_values), format_row(&old_values));
    Ok(format!(
        "(SELECT source.*, \
                 (SELECT jsonb_object_agg(content, locations) FROM ( \
                      SELECT {stored_row} AS content, \
                             jsonb_agg(concat(stored.tableoid, ' ', stored.ctid)) AS locations \
                      FROM {} AS stored WHERE {first_condition} AND {condition} GROUP BY 1) matches) \
                 #>> ARRAY[{old_row}, (row_number() OVER (PARTITION BY {old_row}) - 1)::text] \
                     AS location \
          FROM {source} ORDER BY position OFFSET 0) source",
        target.format_rows()
    ))
}

/// Returns the condition that the row `alias` has the old values of `source`, or only their key.
fn format_match(
    target: &Target,
    shape: &Shape,
    alias: &str,
    has_only_key: bool,
) -> Result<String, StatementError> {
    let mut condition = String::from("true");
    for (number, &index) in (shape.assigned_columns.len() + 1..).zip(&shape.matched_columns) {
        let column = target.get_column(index)?;
        let (value, is_key) = (format!("source.value_{number}"), target.key.contains(&index));
        if is_key || !has_only_key {
            condition += &format!(" AND {}", column.format_equality(alias, &value, is_key));
        }
    }
    Ok(condition)
}

/// Like [`format_lookup`] for a unique key, which it uses only if the row is not at the `ctid` in `setting`.
fn format_location_lookup(
    target: &Target,
    shape: &Shape,
    setting: &str,
) -> Result<String, StatementError> {
    let (rows, stored_key) = (target.format_rows(), format_match(target, shape, "stored", true)?);
    // `IS TRUE` keeps the planner from the key's index, but also from skipping the other partitions.
    let suffix = if target.is_partitioned { "" } else { " IS TRUE" };
    Ok(format!(
        ", LATERAL (SELECT coalesce( \
               (SELECT stored.ctid FROM {rows} AS stored \
                WHERE stored.ctid = nullif(current_setting({setting}, true), '')::tid \
                  AND ({stored_key}){suffix}), \
               (SELECT stored.ctid FROM {rows} AS stored WHERE {stored_key})) AS location \
             OFFSET 0) previous \
         WHERE target.ctid = previous.location AND ({}){suffix}",
        format_match(target, shape, "target", true)?
    ))
}

/// Returns the rest of a `FROM` list, and the condition that joins `target` to `source`. Without a
/// unique key, it selects any one row that has all of the values.
fn format_lookup(
    target: &Target,
    shape: &Shape,
    needs_image: bool,
    is_located: bool,
) -> Result<String, StatementError> {
    let format_condition = |alias, has_only_key| format_match(target, shape, alias, has_only_key);
    if target.is_key_unique && !needs_image {
        return Ok(format!(" WHERE {}", format_condition("target", true)?));
    }
    let image = if needs_image { format_image(target, shape, "stored") } else { "NULL".into() };
    // The key lets the server skip the other partitions.
    let partition_condition =
        if target.is_partitioned { format_condition("target", true)? } else { "true".into() };
    Ok(format!(
        ", LATERAL (SELECT stored.tableoid AS table_oid, stored.ctid AS location, {image} AS image \
                    FROM {} AS stored WHERE {} LIMIT 1) previous \
         WHERE target.ctid = previous.location AND target.tableoid = previous.table_oid \
           AND {partition_condition}",
        target.format_rows(),
        match is_located {
            true => "stored.tableoid = split_part(source.location, ' ', 1)::oid \
                     AND stored.ctid = split_part(source.location, ' ', 2)::tid"
                .into(),
            false => format_condition("stored", false)?,
        },
    ))
}

fn format_image(target: &Target, shape: &Shape, alias: &str) -> String {
    let values = (0..).zip(&target.columns).map(|(index, column)| match column {
        Some(column) if !shape.omitted_columns.contains(&index) => {
            column.format_as_text(&format!("{alias}.{}", column.quoted_name))
        }
        _ => "NULL".into(),
    });
    format!("ARRAY[{}]::text[]", values.collect::<Vec<_>>().join(", "))
}
