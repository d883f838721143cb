//! One task at a time acts under an idempotency key.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;

/// The sole right to act under one idempotency key.
pub(super) struct Claim {
    pub key: Vec<u8>,
    _held: OwnedMutexGuard<()>,
}

#[derive(Default)]
pub(super) struct Claims(Mutex<HashMap<Vec<u8>, Weak<tokio::sync::Mutex<()>>>>);

impl Claims {
    pub async fn claim(&self, key: Vec<u8>) -> Claim {
        let _held = self.lock_of(&key).lock_owned().await;
        Claim { key, _held }
    }

    pub fn claim_if_free(&self, key: Vec<u8>) -> Option<Claim> {
        let _held = self.lock_of(&key).try_lock_owned().ok()?;
        Some(Claim { key, _held })
    }

    /// For a payment of the wallet to itself. No caller's key, being UTF-8, begins with this byte.
    pub fn claim_anew(&self) -> Claim {
        let key = [&[0xff], &rand::random::<[u8; 16]>()[..]].concat();
        self.claim_if_free(key).expect("the key is random")
    }

    fn lock_of(&self, key: &[u8]) -> Arc<tokio::sync::Mutex<()>> {
        let mut claims = self.0.lock();
        if claims.len() == claims.capacity() {
            claims.retain(|_, lock| lock.strong_count() > 0);
        }
        let lock = claims.get(key).and_then(Weak::upgrade).unwrap_or_default();
        claims.insert(key.into(), Arc::downgrade(&lock));
        lock
    }
}
