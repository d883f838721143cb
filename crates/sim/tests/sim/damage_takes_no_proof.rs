//! A node that closes a change of the trust map holds its proof, also if it takes that ledger from its own damaged log.

use trellis_sim::{Aftermath, Broken, Fault, Graph, Plan, World};

const NODE: usize = 6;

fn crash() -> Fault {
    Fault::Crash {
        machines: vec![NODE],
        fuse: None,
        disk: Aftermath::Synced,
    }
}

/// The node fetches a change with its proof. Damage then takes that proof and an earlier ledger, but not the change.
fn replay_a_change_from_beyond_damage(world: &mut World) -> Result<(), Broken> {
    let away = world.begin(crash());
    assert!(world.run_until(600_000, |it| it.map_changes().len() > 1)?);
    let (first, change) = (world.map_changes()[0], world.map_changes()[1]);
    assert!(world.run_until(600_000, |it| it.height() > change + 40)?);
    world.end(away);
    world.run_for(2_000)?;

    let history = world.history(NODE).unwrap();
    let (seals, commits) = (
        history.seals(change).unwrap(),
        history.commits(change).unwrap(),
    );
    drop(history);
    let votes = commits
        .iter()
        .flat_map(|it| &it.votes)
        .map(|it| it.signature);
    let down = world.begin(crash());
    for signature in votes.chain(seals.iter().map(|it| it.signature)) {
        world.damage_copies_of(NODE, &signature.0);
    }
    // A proved run of headers ends at a change, so what the node fetches again stops short of the second.
    let earlier = world.header(first - 3).value;
    assert!(world.damage_copies_of(NODE, &earlier.0) > 0);
    world.end(down);
    world.run_for(20_000)
}

#[test]
fn a_change_that_is_replayed_from_a_damaged_log_comes_with_its_proof() {
    let mut plan = Plan::calm(0, Graph::flat(5, 7));
    (plan.edit_gap_ms, plan.large_files) = (Some(2_000), true);
    let mut world = World::new(plan);
    if let Err(broken) = replay_a_change_from_beyond_damage(&mut world) {
        panic!("{broken}");
    }
}
