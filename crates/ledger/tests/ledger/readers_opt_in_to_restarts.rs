use trellis_ledger::trust::{
    FollowError, Follower, MapChange, Notice, Restart, Restarts, SealedMap, SignedEdit,
};
use trellis_ledger::*;

use crate::world::*;

/// North and east leave out south and west in ledger 1, and seal it with as few validators as they can.
pub fn restart() -> (SignedEdit, Ledger, MapChange) {
    let mut world = World::new();
    let names = |names: [&str; 2]| names.map(String::from).into();
    let restart = Restart::propose(
        world.state.roster(),
        0,
        names(["north", "east"]),
        names(["south", "west"]),
        &|| true,
    );
    let signed = restart
        .into_edit(world.network, 1, None)
        .unsigned()
        .signed_by(&key("north"))
        .signed_by(&key("east"));
    let ledger = world.close_batches(vec![world.batch(
        "east-1",
        vec![Notice::Edit(signed.clone().into())],
        &[],
    )]);
    let change = MapChange {
        seals: ["north-1", "north-2", "east-1"]
            .map(|name| Seal::sign(&world.network, &key(name), &ledger.header))
            .into(),
        header: ledger.header.clone(),
        edit: signed.edit.clone(),
        commits: Vec::new(),
    };
    (signed, ledger, change)
}

#[test]
fn a_wallet_on_the_old_map_follows_a_restart_only_if_it_was_given_it() {
    let (genesis, (signed, _, change)) = (World::new().genesis, restart());
    let mut wary = Follower::from_genesis(&genesis, "north");
    assert!(matches!(
        wary.follow(&change),
        Err(FollowError::Restarted { ledger: 1, .. })
    ));
    let map = change.edit.applied_to(&genesis.map).unwrap();
    let sealed = SealedMap {
        header: change.header.clone(),
        seals: change.seals.clone(),
        map,
        commits: Vec::new(),
    };
    assert_eq!(wary.skip_to(&sealed), Err(FollowError::TooFewSeals(1)));

    let mut willing = Follower {
        restarts: Restarts::new(vec![signed]),
        ..wary
    };
    let short = MapChange {
        seals: change.seals[1..].into(),
        ..change.clone()
    };
    assert_eq!(willing.follow(&short), Err(FollowError::TooFewSeals(1)));
    assert_eq!(willing.follow(&change), Ok(()));
}
