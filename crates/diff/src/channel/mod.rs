//! The three channels. Each builds trees for the walk and hands the deltas to a judgement.

mod calls;
mod message;
mod response;
mod rows;

use shadowtee_verdict::Side;

pub(crate) use self::calls::{compare_calls, format_label, list_changed_terms};
pub(crate) use self::response::compare_responses;
pub(crate) use self::rows::{RowComparison, format_table_name, is_write_race};
use crate::findings::Findings;
use crate::identifier::SessionState;
use crate::walk::{Delta, Walker};
pub use calls::get_idempotency_key;

/// Returns the deltas that `visit` finds between production and `side`.
fn walk_side<'v>(
    findings: &Findings,
    session: &SessionState,
    side: Side,
    visit: impl FnOnce(&mut Walker<'_, 'v>),
) -> Vec<Delta<'v>> {
    let translate_key = |key: &str| {
        let known = session.find_by_side(side, key).map(|mapping| mapping.production());
        let masked = known.clone().chain([key]).map(|key| findings.masker.mask_text(key));
        known.map(String::from).chain(masked).collect()
    };
    let mut walker = Walker::new(findings, &translate_key);
    visit(&mut walker);
    walker.finish()
}
