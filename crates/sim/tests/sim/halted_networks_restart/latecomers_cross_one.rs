//! A node that comes from long before a restart gets past it, if it has the file.

use trellis_ledger::trust::{Change, Roster};
use trellis_ledger::{Amendment, Charter};
use trellis_sim::{Aftermath, Fault, Topic};

use super::{LOST, SURVIVORS, WINDOWS, all_go_on, plan, sign_proved};
use crate::stage::{Scene, crash, play};

/// The survivors hold no seal of the lost firms, and the watcher gets no certificate, as if all those were pruned.
#[test]
fn a_motion_before_the_halt_strands_no_node_with_an_empty_disk() {
    const WATCHER: usize = 6;
    let mut plan = plan(0, WINDOWS[0], &[]);
    plan.graph = plan.graph.with_watcher(5);
    play(plan, |world| {
        let away = world.begin(crash([WATCHER], Aftermath::Empty));
        let deaf = world.begin(Fault::Deaf {
            machines: SURVIVORS.collect(),
            to: Topic::Seals,
        });
        let charter = Charter {
            max_firm_bytes: 16 << 20,
            ..world.replica(0).unwrap().state().rulebook().charter.clone()
        };
        let motion = world.sign_edit(0, Change::Amend(Amendment::SetCharter(charter)), 600_000);
        assert!(world.submit_edit(0, motion));
        world.wait_for("the motion", |it| {
            it.header(it.height()).rulebook != it.header(0).rulebook
        })?;
        world.begin(crash(LOST.map(|firm| firm + 1), Aftermath::Synced));
        world.run_for(3_000)?;
        world.end(deaf);

        let halted = Roster::new(world.map().clone());
        let signed = sign_proved(world, &halted, 1, &Vec::from_iter(LOST));
        (0..=WATCHER).for_each(|at| world.install_restart(at, &signed));
        all_go_on(world, &halted, &Vec::from_iter(SURVIVORS))?;
        let goal = world.height();
        world.begin(Fault::Deaf {
            machines: vec![WATCHER],
            to: Topic::CertificatesUpTo(goal),
        });
        world.end(away);
        world.wait_for("the watcher", |it| it.tip_of(WATCHER) >= Some(goal))
    });
}
