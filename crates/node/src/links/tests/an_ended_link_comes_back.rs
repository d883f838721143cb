//! A node on a thin link ends its links to be rid of stale votes, so they must come back by themselves.

use trellis_replica::Message;

use super::peer::{key, linked_pair};

#[test]
fn a_link_that_the_replica_ends_comes_back_whichever_end_dials() {
    let (mut one, mut two) = linked_pair();
    for (ender, other) in [(one.links.clone(), two.key), (two.links.clone(), one.key)] {
        ender.table.end_links(&[other]);
        for (peer, key) in [(&mut one, key(2).public()), (&mut two, key(1).public())] {
            peer.until_unlinked(key);
            peer.until_linked(key);
        }
        one.send(&two, Message::Due(7));
        assert_eq!(two.next_message(), (one.key, Message::Due(7)));
    }
}
