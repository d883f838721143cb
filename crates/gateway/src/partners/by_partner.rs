//! What a gateway keeps for each partner. Partners come and go while it runs, so each is made on first use.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::RwLock;

/// Nothing is ever removed, so a partner that is struck and added again gets no new allowance. Ask only for a firm that has
/// been admitted, which bounds it.
pub struct ByPartner<T> {
    made: RwLock<HashMap<String, Arc<T>>>,
    make: Box<dyn Fn(&str) -> T + Send + Sync>,
}

impl<T> ByPartner<T> {
    pub fn new(make: impl Fn(&str) -> T + Send + Sync + 'static) -> ByPartner<T> {
        ByPartner {
            made: RwLock::default(),
            make: Box::new(make),
        }
    }

    pub fn of(&self, firm: &str) -> Arc<T> {
        self.if_made(firm).unwrap_or_else(|| {
            let mut made = self.made.write();
            let found = made.entry(firm.into());
            found.or_insert_with(|| (self.make)(firm).into()).clone()
        })
    }

    pub fn if_made(&self, firm: &str) -> Option<Arc<T>> {
        self.made.read().get(firm).cloned()
    }
}
