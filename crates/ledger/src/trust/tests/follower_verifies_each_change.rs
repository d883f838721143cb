use super::*;
use crate::{Header, Seal};

/// Enacts a new key for each validator in turn, and gives the changes as a node would.
fn rotate_every_key(small: &mut Small) -> Vec<MapChange> {
    let first = small.governance.roster().clone();
    let current_key = |node: &Node| {
        [key(&node.name), key(&format!("{}-next", node.name))]
            .into_iter()
            .find(|key| key.public() == node.key)
    };
    let rotate = |id| {
        let (before, firm, name) = (
            small.governance.roster().clone(),
            &first.firm(id).name,
            &first.node(id).name,
        );
        let keys: Vec<SecretKey> = before
            .validators()
            .iter()
            .filter_map(|id| current_key(before.node(id)))
            .collect();
        let signed = edit(
            firm,
            small.sequence + 1,
            Change::PutNode(validator(firm, name, &format!("{name}-next"))),
        );
        let notices = vec![
            Notice::Edit(signed.clone().into()),
            Notice::Endorsement {
                edit: signed.edit.id(),
                map: before.hash(),
            },
        ];
        let batches: Vec<_> = keys
            .iter()
            .map(|key| Batch::sign(&NETWORK, key, 1, notices.clone(), Vec::new()).unwrap())
            .collect();
        small.sequence += 1;
        small
            .governance
            .apply(&NETWORK, small.sequence, small.now_ms, &batches, 1);
        let header = Header {
            sequence: small.sequence,
            trust_map: small.roster().hash(),
            ..borsh::BorshDeserialize::deserialize(&mut &[0; 512][..]).unwrap()
        };
        MapChange {
            seals: keys
                .iter()
                .map(|key| Seal::sign(&NETWORK, key, &header))
                .collect(),
            header,
            edit: signed.edit,
            commits: Vec::new(),
        }
    };
    first.validators().iter().map(rotate).collect()
}

fn follower(small: &Small) -> Follower {
    Follower {
        restarts: Restarts::default(),
        network: NETWORK,
        firm: "m09".into(),
        sequence: 0,
        roster: small.governance.roster().clone(),
    }
}

#[test]
fn a_reader_gets_from_the_genesis_to_a_map_that_shares_no_validator_key_with_it() {
    let mut small = Small::new();
    let (genesis, mut reader) = (follower(&small).roster, follower(&small));
    rotate_every_key(&mut small)
        .iter()
        .for_each(|change| reader.follow(change).unwrap());
    assert_eq!(reader.roster.hash(), small.roster().hash());
    assert!(
        reader
            .roster
            .validators()
            .iter()
            .all(|id| genesis.id(&reader.roster.node(id).key).is_none())
    );
}

#[test]
fn a_change_that_is_skipped_to_altered_short_of_seals_or_repeated_is_not_followed() {
    let mut small = Small::new();
    let mut reader = follower(&small);
    let changes = rotate_every_key(&mut small);
    let first = &changes[0];
    assert_eq!(reader.follow(&changes[1]), Err(FollowError::WrongEdit(2)));
    assert_eq!(
        reader.follow(&changes[13]),
        Err(FollowError::TooFewSeals(14))
    );
    assert_eq!(
        reader.follow(&MapChange {
            edit: changes[1].edit.clone(),
            ..first.clone()
        }),
        Err(FollowError::WrongEdit(1))
    );
    assert_eq!(
        reader.follow(&MapChange {
            seals: first.seals[..8].to_vec(),
            ..first.clone()
        }),
        Err(FollowError::TooFewSeals(1))
    );
    assert_eq!(reader.follow(first), Ok(()));
    assert_eq!(reader.follow(first), Err(FollowError::Stale(1)));
}
