//! Reading the announcements that a run of payments refers to, in bounded memory.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;

use trellis_ledger::Payment;

use crate::books::rows::ANNOUNCEMENT_REFERENCE;
use crate::database::{Result, Row, Session};

/// How much of what partners have announced a posting holds at once.
const PART_BYTES: u64 = 4 << 20;
/// This few cannot come to much more than that, so they are not measured.
const FEW_REFERENCES: usize = 256;

/// Cuts a run's payments into parts, of which there is at least one. A partner can announce hundreds of megabytes of
/// details within its share, and then pay them all in one ledger. Each is copied into an event, and perhaps a review.
pub async fn parts(session: &mut Session, payments: &[&Payment]) -> Result<VecDeque<Range<usize>>> {
    let mut sizes = HashMap::<String, i64>::new();
    if references(payments).nth(FEW_REFERENCES).is_some() {
        let head = "SELECT reference, CAST(octet_length(particulars) AS BIGINT)";
        sizes.extend(unpaid::<(String, i64)>(session, head, payments).await?);
    }
    let (mut parts, mut start, mut bytes) = (VecDeque::new(), 0, 0);
    for (place, payment) in payments.iter().enumerate() {
        if bytes >= PART_BYTES {
            parts.push_back(start..place);
            (start, bytes) = (place, 0);
        }
        let size = references(&[payment]).find_map(|reference| sizes.get(&reference));
        bytes += size.map_or(0, |size| size.unsigned_abs());
    }
    parts.push_back(start..payments.len());
    Ok(parts)
}

/// Runs `head` on the announcements that `payments` may pay. Anyone can copy the reference of one that has been paid.
pub async fn unpaid<T: Row>(
    session: &mut Session,
    head: &str,
    payments: &[&Payment],
) -> Result<Vec<T>> {
    let references = references(payments).collect();
    // In this form no planner reads all that are unpaid, by their own index.
    let is_unpaid = "AND COALESCE(ledger, 0) = 0";
    session
        .query_by(head, ANNOUNCEMENT_REFERENCE, references, is_unpaid)
        .await
}

fn references<'a>(payments: &'a [&Payment]) -> impl Iterator<Item = String> + 'a {
    let all = payments.iter().map(|it| it.view().reference());
    all.filter(|bytes| !bytes.is_empty()).map(hex::encode)
}
