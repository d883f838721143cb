//! Noticing that a restart of the network has given up the books' ledgers.
//!
//! Posting sees it only once the new chain is the longer one, and never if its seals do not count under the books' trust map.
//! But every restart changes that map. So the chains differ if seals prove another map at a ledger for which the books have theirs.

use trellis_client::{Client, ClientError};
use trellis_ledger::trust;

use crate::books::Trust;

/// `reader` starts from the genesis. The books have had `trust` from its ledger until their `last`.
pub async fn is_shown_by(
    node: &Client,
    mut reader: trust::Follower,
    trust: &Trust,
    last: u64,
) -> Result<bool, ClientError> {
    let map = trust.map.hash();
    // A node can leave out changes, so a map is known to have lasted only until a header that is proved under it.
    let differs = |reader: &trust::Follower, until: u64| {
        reader.roster.hash() != map && reader.sequence.max(trust.ledger) <= until.min(last)
    };
    let (mut has_differed, mut is_restarted) = (false, false);
    loop {
        let changes = node.map_changes(reader.sequence).await?.changes;
        if changes.is_empty() {
            break;
        }
        for change in changes {
            let ledger = change.header.sequence;
            has_differed |= differs(&reader, ledger.saturating_sub(1));
            reader.follow(&change)?;
            has_differed |= differs(&reader, ledger);
            is_restarted |= change.edit.restart().is_some();
        }
    }
    if !is_restarted || has_differed {
        return Ok(is_restarted);
    }
    let newest = node.rulebook(&reader.firm).await?.sealed;
    Ok(newest.header.trust_map == reader.roster.hash()
        && differs(&reader, newest.header.sequence)
        && reader.believes(&newest))
}
