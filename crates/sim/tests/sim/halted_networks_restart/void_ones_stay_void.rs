//! A restart that no ledger can take never comes into force, and holds nobody up.

use std::ops::Range;

use trellis_ledger::trust::{
    Change, NamedQuorumSet, Notice, Restart, RestartVerdict, Roster, SignedEdit,
};
use trellis_ledger::{Batch, Charter};
use trellis_replica::Message;
use trellis_sim::liars::Lie;
use trellis_sim::network::test_key;
use trellis_sim::{Aftermath, Broken, World};

use super::{LOST, SURVIVORS, WINDOWS, names, plan};
use crate::stage::{Scene, crash, play};

/// The drafter writes the margin into the file, and `trellis recover` calls the restart proved for that margin. Nodes see that
/// it is below the charter's, and do not restart. Its file stays installed, as the guide says.
#[test]
fn a_restart_that_was_judged_below_the_charters_margin_never_comes_into_force() {
    play(plan(0, WINDOWS[0], &[(0, Lie::Meddle)]), |world| {
        let lost = world.begin(crash(LOST, Aftermath::Synced));
        world.run_for(3_000)?;
        let halted = Roster::new(world.map().clone());
        let mut restart = Restart::propose(&halted, 0, names(SURVIVORS), names(LOST), &|| true);
        for set in &mut restart.quorum_sets {
            set.trusts = NamedQuorumSet::of_firms(1, names([0]));
        }
        assert_eq!(restart.judge(&halted, &|| true), Ok(RestartVerdict::Proved));
        let signed = world.sign_restart(restart);
        SURVIVORS.for_each(|at| world.install_restart(at, &signed));
        world.run_for(10_000)?;
        assert!(world.map_changes().is_empty());

        // The others come back, and install the published file as any firm does.
        LOST.for_each(|at| world.install_restart(at, &signed));
        world.end(lost);
        world.close_ledgers(5)?;
        let (key, others) = (test_key("f0-1"), Vec::from_iter(1..10));
        let network = signed.edit.network;
        let notices = vec![Notice::Edit(signed.into())];
        let batch = Batch::sign(&network, &key, u64::MAX / 2, notices, Vec::new()).unwrap();
        world.forge(0, &others, Message::Batch(batch));
        world.run_for(5_000)?;
        assert!(world.map_changes().is_empty());
        Ok(())
    });
}

/// The four firms are lost, the survivors sign a restart that is judged for no liar, and everybody in `installers`
/// installs it. It is void, and the four come back.
fn install_a_void_restart(
    world: &mut World,
    installers: Range<usize>,
) -> Result<SignedEdit, Broken> {
    let lost = world.begin(crash(LOST, Aftermath::Synced));
    world.run_for(3_000)?;
    let halted = Roster::new(world.map().clone());
    let restart = Restart::propose(&halted, 0, names(SURVIVORS), names(LOST), &|| true);
    let signed = world.sign_restart(restart);
    installers.for_each(|at| world.install_restart(at, &signed));
    world.run_for(10_000)?;
    world.end(lost);
    world.close_ledgers(5)?;
    assert!(world.map_changes().is_empty());
    Ok(signed)
}

/// Validators keep a plan installed after it has failed, so a liar can put it into any later ledger.
#[test]
fn a_restart_that_no_ledger_can_take_stops_no_node_that_lacks_it() {
    let mut plan = plan(0, WINDOWS[0], &[(0, Lie::BadHistory)]);
    plan.graph = plan.graph.with_watcher(9);
    play(plan, |world| {
        let (signed, watcher) = (install_a_void_restart(world, 0..10)?, 10);
        let (key, network) = (test_key("f0-1"), signed.edit.network);
        let notices = vec![Notice::Edit(signed.into())];
        let batch = Batch::sign(&network, &key, u64::MAX / 2, notices, Vec::new()).unwrap();
        world.forge(0, &Vec::from_iter(1..10), Message::Batch(batch));
        world.run_for(5_000)?;
        let height = world.height();
        assert!(world.map_changes().is_empty());
        world.wait_for("the watcher", |world| world.tip_of(watcher) > Some(height))
    });
}

/// Nobody who votes for a lower margin votes to expel four firms that have long been back.
#[test]
fn a_void_restart_is_not_revived_by_a_later_vote() {
    play(plan(0, WINDOWS[0], &[]), |world| {
        install_a_void_restart(world, 0..10)?;
        let charter = Charter {
            safety_margin: 0,
            ..world.replica(0).unwrap().state().rulebook().charter.clone()
        };
        let lower = Change::Amend(trellis_ledger::Amendment::SetCharter(charter));
        let signed = world.sign_edit(0, lower, 600_000);
        assert!(world.submit_edit(0, signed));
        world.run_for(20_000)?;
        let charter = &world.replica(0).unwrap().state().rulebook().charter;
        assert_eq!((charter.safety_margin, world.map().firms.len()), (0, 10));
        Ok(())
    });
}
