//! Lanes: each payment travels once, from the validator that admitted it to every node, ahead of agreement.

mod fair_share;
mod funding;
mod handing_off;
mod holdings;
mod own_lane;
mod pool;
mod receiving;
mod spreading;
mod standing;

pub use funding::mark_funded;
pub(crate) use holdings::Holdings;
pub use holdings::ShortHash;
pub(crate) use own_lane::{Lane, LastCall};
pub(crate) use pool::Pool;
pub(crate) use spreading::Spreading;
