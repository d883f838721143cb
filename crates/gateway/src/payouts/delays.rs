//! What the lanes of one payout wait for.

use std::collections::BTreeMap;

use parking_lot::Mutex;

use crate::error::ErrorCode;
use crate::model::PayoutDelay;

/// The rows of one lane: they need the same firms.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Way {
    /// The payees'.
    pub firm: String,
    /// Whether they need a desk too.
    pub exchange: bool,
}

/// It has each lane that has rows left, with what those last waited for.
#[derive(Default)]
pub struct Delays(Mutex<BTreeMap<Way, Option<ErrorCode>>>);

impl Delays {
    pub fn set(&self, way: &Way, code: Option<ErrorCode>) {
        self.0.lock().insert(way.clone(), code);
    }

    pub fn end(&self, way: &Way) {
        self.0.lock().remove(way);
    }

    pub fn list(&self) -> Vec<PayoutDelay> {
        let lanes = self.0.lock().clone().into_iter();
        let delays = lanes.filter_map(|(Way { firm, exchange }, code)| {
            Some(PayoutDelay {
                firm,
                code: code?,
                exchange,
            })
        });
        delays.collect()
    }

    /// Whether none of the rows that are left can be paid until somebody does something.
    pub fn all_need_a_person(&self) -> bool {
        (self.0.lock().values()).all(|it| it.is_some_and(needs_a_person))
    }
}

/// A row that gets such an error gets it again, however often it is sent.
pub fn needs_a_person(code: ErrorCode) -> bool {
    !code.leaves_open()
}
