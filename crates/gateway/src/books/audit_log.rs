//! The queue of entries for the audit log.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use trellis_books::Id;

use super::audit_chain::{Chain, IfCutShort};
use super::audit_repeats::withhold_erased;
use super::batcher::Batcher;
use super::putting_back::PuttingBack;
use crate::model::AuditEntry;

pub struct AuditLog {
    pub is_kept: AtomicBool,
    pub chain: Arc<Chain>,
    pub appends: Batcher<(AuditEntry, Option<Id>), ()>,
}

impl AuditLog {
    pub fn new(putting_back: PuttingBack, firm: &str, is_kept: bool) -> AuditLog {
        let append = async |(putting_back, firm): (PuttingBack, Arc<str>), entries| {
            let entries = withhold_erased(&putting_back.database, &firm, entries).await?;
            let (chain, replies) = (&putting_back.chain, vec![(); entries.len()]);
            if let Some(entries) = chain.append(entries, IfCutShort::GiveBack).await? {
                putting_back.finish().await?;
                chain.append(entries, IfCutShort::SaySo).await?;
            }
            Ok(replies)
        };
        let shared = (putting_back.clone(), Arc::from(firm));
        AuditLog {
            is_kept: is_kept.into(),
            chain: putting_back.chain,
            appends: Batcher::new(move |entries| append(shared.clone(), entries)),
        }
    }
}
