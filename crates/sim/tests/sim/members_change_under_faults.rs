//! Keys are rotated, and firms admitted and expelled, with a fault at each step around the ledger that changes the map.

use trellis_replica::{HistoryRequest, Message};
use trellis_sim::{Aftermath, Broken, Fault, Plan, Topic, World};

use crate::consortium::{Consortium, Edit, play_among, play_among_with};
use crate::stage::{Scene, WINDOW, crash, never_resting, side_by_side};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Moment {
    /// The edit is in a ledger, and its endorsements are not.
    Pending,
    /// All have voted to commit the ledger after that, and none has heard of an acceptance.
    Undecided,
    /// The first node has closed the ledger that changes the map.
    FirstClose,
    /// All have closed it, and then lost power before another's seal reached their disks.
    Unsealed,
    NextLedger,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Blow {
    Blackout,
    Split,
    Crash,
    OldDisk,
    OldMachine,
    EmptyDisk,
}

/// Returns how many changes the map will have had with this edit.
fn propose_and_reach(it: &mut Consortium, edit: Edit, moment: Moment) -> Result<usize, Broken> {
    let (changes, machines) = (it.propose(edit), it.members());
    let is_pending = |world: &World| {
        !world
            .replica(machines[0])
            .unwrap()
            .state()
            .governance()
            .pending()
            .is_empty()
    };
    it.world.wait_for("the edit's pending", is_pending)?;
    match moment {
        Moment::Pending => {}
        Moment::Undecided => {
            it.world.run_for(100)?;
            let deafness = it.world.begin(Fault::Deaf {
                machines,
                to: Topic::AcceptedCommits,
            });
            it.world.run_for(800)?;
            it.world.end(deafness);
        }
        Moment::FirstClose => drop(it.await_change(changes)?),
        Moment::Unsealed => {
            it.world.run_for(100)?;
            let deafness = it.world.begin(Fault::Deaf {
                machines: machines.clone(),
                to: Topic::Seals,
            });
            let change = Some(it.await_change(changes)?);
            it.world.run_until(100, |world| {
                machines
                    .iter()
                    .all(|machine| world.tip_of(*machine) >= change)
            })?;
            it.world.restart(machines, Aftermath::Synced);
            it.world.end(deafness);
        }
        Moment::NextLedger => drop(
            it.await_change(changes)
                .and_then(|_| it.world.close_ledgers(1))?,
        ),
    }
    it.follow_map();
    Ok(changes)
}

fn survives(
    it: &mut Consortium,
    edit: Edit,
    moment: Moment,
    blow: Blow,
    victim: usize,
) -> Result<(), Broken> {
    let count = it.world.machine_count();
    let backup = match blow {
        Blow::OldDisk => Some(it.world.begin(Fault::OldDisk(victim))),
        Blow::OldMachine => Some(it.world.begin(Fault::OldMachine(victim))),
        _ => None,
    };
    let changes = propose_and_reach(it, edit, moment)?;
    let fault = match blow {
        Blow::Blackout => it.world.begin(crash(0..count, Aftermath::Torn)),
        Blow::Split => it.world.begin(Fault::partition(
            &[victim, it.validator(3), count - 1],
            count,
            true,
        )),
        Blow::Crash => it.world.begin(crash([victim], Aftermath::Torn)),
        Blow::EmptyDisk => it.world.begin(crash([victim], Aftermath::Empty)),
        Blow::OldDisk | Blow::OldMachine => backup.unwrap(),
    };
    for _ in 0..if backup.is_some() { 0 } else { 30 } {
        it.world.run_for(100)?;
        it.follow_map();
    }
    it.world.end(fault);
    let change = it.settle(changes)?;
    it.world.run_for(2_000)?;
    for machine in it.members() {
        assert!(
            it.world.can_prove(machine, change),
            "{}node {machine} lacks seals",
            it.world.account()
        );
    }
    Ok(())
}

/// Whether the edit takes all the margin that four of five have. A rotated key is gone before the new one can follow,
/// and an expulsion leaves four of four.
fn uses_up_the_margin(edit: Edit, moment: Moment) -> bool {
    match edit {
        Edit::Rotate(_) => matches!(moment, Moment::FirstClose | Moment::Unsealed),
        Edit::Admit(_) => false,
        Edit::Expel(_) => true,
    }
}

/// A lost memory takes some margin too. It is tried on five of seven, and on four of five wherever they can bear it.
fn survives_every_blow(edit: fn(usize) -> Edit) {
    use Moment::*;
    let blows = [
        Blow::Blackout,
        Blow::Split,
        Blow::Crash,
        Blow::OldDisk,
        Blow::EmptyDisk,
    ];
    let cases = [Pending, Undecided, FirstClose, Unsealed, NextLedger]
        .map(|moment| blows.map(|blow| (moment, blow)));
    let mut cases = Vec::from_iter((0..).zip(cases.concat()));
    // Each old disk also comes with its vote mark, so that only peers can expose it.
    for (seed, (moment, blow)) in cases.clone() {
        cases.extend((blow == Blow::OldDisk).then_some((seed, (moment, Blow::OldMachine))));
    }
    for (seed, (moment, blow)) in cases {
        let forgets = matches!(blow, Blow::OldDisk | Blow::OldMachine | Blow::EmptyDisk);
        let small = (!forgets || !uses_up_the_margin(edit(5), moment)).then_some((4, 5));
        for (need, core) in small.into_iter().chain(forgets.then_some((5, 7))) {
            println!("seed {seed}: {blow:?} at {moment:?}, on {need} of {core}");
            play_among(seed, (need, core), &[4], |it| {
                if let Edit::Admit(firm) = edit(core) {
                    it.enact(Edit::Expel(firm))?;
                }
                survives(
                    it,
                    edit(core),
                    moment,
                    blow,
                    it.validator(seed as usize % 3),
                )
            });
        }
    }
}

#[test]
fn a_key_is_rotated_whatever_strikes_around_the_change() {
    survives_every_blow(|_| Edit::Rotate(4));
}

#[test]
fn a_firm_is_admitted_whatever_strikes_around_the_change() {
    survives_every_blow(Edit::Admit);
}

#[test]
fn a_firm_is_expelled_whatever_strikes_around_the_change() {
    survives_every_blow(|_| Edit::Expel(3));
}

/// Nobody has to catch up across the first change until too few of the keys that could seal it are left.
#[test]
fn a_change_whose_seals_were_all_lost_can_be_followed_after_its_sealers_have_left() {
    play_among(0, (5, 7), &[0], |it| {
        it.enact(Edit::Expel(7))?;
        let changes = propose_and_reach(it, Edit::Expel(6), Moment::Unsealed)?;
        // A node that starts sends its seal on its tip again, so those have to be lost too.
        let loss = it.world.begin(Fault::Deaf {
            machines: it.members(),
            to: Topic::Seals,
        });
        it.world.close_ledgers(2)?;
        it.world.end(loss);
        it.settle(changes)?;
        for firm in [5, 4] {
            it.enact(Edit::Expel(firm))?;
        }
        it.enact(Edit::Admit(7)).map(drop)
    });
}

#[test]
fn seals_of_keys_that_have_been_retired_are_gathered_for_a_receipt() {
    play_among(0, (3, 4), &[2, 3], |it| {
        // Catching up leaves a node with seals only where its runs of headers end.
        let sequence = it.world.height() - 1;
        it.enact(Edit::Rotate(2))?;
        it.enact(Edit::Rotate(3))?;
        let newcomer = it.validator(3) + 1;
        assert!(!it.world.can_prove(newcomer, sequence));
        it.world.want_seals(newcomer, sequence);
        it.world.run_for(1_000)?;
        assert!(it.world.can_prove(newcomer, sequence));
        Ok(())
    });
}

/// Its link may outlast it, as a seed's does, so this leaves the links as they are.
#[test]
fn an_expelled_firm_is_served_until_it_has_sealed_its_leaving_and_not_afterwards() {
    let plan = |graph| never_resting(Plan::calm(0, graph));
    play_among_with(plan, (4, 5), &[4], |it| {
        let (leaving, peer) = (it.validator(3), it.validator(0));
        let is_served = |world: &mut World| {
            world.overhear();
            let request = HistoryRequest::Ledgers { from: 1, count: 1 };
            world.forge(leaving, &[peer], Message::HistoryRequest(request));
            world.run_for(100)?;
            Ok(world
                .overhear()
                .iter()
                .any(|message| matches!(message, Message::HistoryReply(_))))
        };
        let changes = it.propose(Edit::Expel(3));
        let unsealed = it.world.begin(Fault::Deaf {
            machines: vec![peer],
            to: Topic::Seals,
        });
        it.await_change(changes)?;
        it.world.close_ledgers(3)?;
        assert!(is_served(it.world)?);
        it.world.end(unsealed);
        it.world.close_ledgers(20 * WINDOW)?;
        assert!(!is_served(it.world)?);
        Ok(())
    });
}

/// The firm that needs the rotated validator stops with it, and the new key needs that firm in turn.
#[test]
fn two_firms_that_need_each_other_both_come_back_after_one_has_a_new_key() {
    use trellis_ledger::trust::{Member, NamedQuorumSet};
    for seed in 0..4 {
        let plan = |mut graph: trellis_sim::Graph| {
            for (firm, partner) in [(4, "f5"), (5, "f4")] {
                let core = NamedQuorumSet::of_firms(3, ["f0", "f1", "f2", "f3"]);
                graph.map.firms[firm].trusts = NamedQuorumSet {
                    need: 2,
                    members: vec![Member::Firm(partner.into()), Member::Group(core)],
                };
            }
            for firm in &mut graph.map.firms[..4] {
                firm.trusts = NamedQuorumSet::of_firms(3, ["f0", "f1", "f2", "f3"]);
            }
            never_resting(Plan::calm(seed, graph))
        };
        play_among_with(plan, (3, 5), &[5], |it| {
            let changes = it.propose(Edit::Rotate(5));
            it.settle(changes)?;
            let (height, members) = (it.world.height(), it.members());
            it.world.wait_for("both firms", |world| {
                (members.iter()).all(|at| world.tip_of(*at) > Some(height + 2 * WINDOW))
            })
        });
    }
}

/// The firm stops its old key as soon as the first nodes have closed the change, and the others may still need that key's word.
#[test]
fn a_key_is_rotated_though_another_validator_loses_its_disk_while_the_change_is_undecided() {
    side_by_side(0..24, |seed| {
        play_among(seed, (4, 5), &[4], |it| {
            survives(it, Edit::Rotate(4), Moment::Undecided, Blow::EmptyDisk, 0)
        });
    });
}
