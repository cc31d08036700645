//! The regressions of v2 and their triggers. A client can evaluate each trigger on its request and
//! production's response, which gives the ground truth. No other session reads a wrong row, so
//! each request has exactly one correct verdict.

use serde::Serialize;

/// The menu's `queue_position` runs from 1 to this value.
pub const QUEUE_LENGTH: i64 = 20;
/// An order pays no commission if its ticket is a multiple of this value.
pub const FREE_TICKET_INTERVAL: i64 = 25;
pub const MISSTORED_DROPOFF: &str = "lobby";
pub const OMITTED_REFUND_QUANTITY: i64 = 3;
pub const MISREAD_COLUMN_QUANTITY: i64 = 4;
pub const WRONG_MESSAGE_QUANTITY: i64 = 5;

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Regression {
    /// A response that depends on the exact value of a hot counter.
    WrongQueuePosition,
    /// A row that depends on the exact value of a hot counter.
    WrongCommission,
    /// A response that depends on the direct writer's update.
    CreditInWrongUnit,
    /// A wrong column, which the session's later reads must show.
    WrongDropoff,
    /// An omitted insert.
    OmittedRefund,
    /// A response that depends on the session's own value in the added column.
    MisreadNewColumn,
    /// A call after the response.
    WrongLateCall,
}
