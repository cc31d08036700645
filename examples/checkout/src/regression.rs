//! The checkout's versions, and the regressions planted in v2.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Version {
    /// What production runs.
    V1,
    /// Needs the migration, and has every planted regression.
    V2,
    /// Needs the migration, and has no regression.
    V2Fixed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Regression {
    /// Omits the delivery fee from a large order's total.
    WrongTotal,
    /// Charges an order with a large tip twice. The response is correct.
    SecondCharge,
    /// Reports an order with many items to an analytics vendor. The response is correct.
    UndeclaredHost,
}

/// The properties of an order that trigger regressions.
#[derive(Clone, Copy)]
pub struct OrderSize {
    pub item_count: i64,
    pub subtotal_cents: i64,
    pub tip_cents: i64,
}

impl Regression {
    pub const ALL: [Self; 3] = [Self::WrongTotal, Self::SecondCharge, Self::UndeclaredHost];

    pub fn is_triggered_by(self, order: OrderSize) -> bool {
        match self {
            Self::WrongTotal => order.subtotal_cents >= 8000,
            Self::SecondCharge => order.tip_cents >= 1000,
            Self::UndeclaredHost => order.item_count >= 9,
        }
    }
}
