//! A restart changes the map, so its commit certificate may be its only proof.

use trellis_scp::Kind;
use trellis_sim::{Aftermath, Fault, Topic};

use super::{LOST, SURVIVORS, WINDOWS, has_restarted, install_proved, plan, see_it_through};
use crate::stage::{Scene, crash, play};

/// For a while only two survivors get the votes to commit. Their word is enough for the ledgers before the restart.
#[test]
fn every_survivor_gets_the_certificate_of_the_restart_though_two_could_have_convinced_it() {
    for window in WINDOWS {
        play(plan(0, window, &[]), |world| {
            world.begin(crash(LOST, Aftermath::Synced));
            world.run_for(5_000)?;
            let deafness = [Topic::CommitVotesAlone, Topic::CertificatesUpTo(u64::MAX)].map(|to| {
                let machines = Vec::from_iter(SURVIVORS.skip(2));
                world.begin(Fault::Deaf { machines, to })
            });
            install_proved(world, SURVIVORS);
            world.run_until(30_000, |it| {
                SURVIVORS.into_iter().all(|at| has_restarted(it, at))
            })?;
            let slot = world.map_changes().pop().unwrap_or(world.height() + 1);
            assert!(has_restarted(world, 0) || world.said(0, slot, Kind::Accept).is_some());

            deafness.into_iter().for_each(|fault| world.end(fault));
            see_it_through(world, SURVIVORS)?;
            assert_eq!(world.map_changes(), [slot]);
            for at in SURVIVORS {
                let certificate = world.history(at).unwrap().certificate(slot).unwrap();
                assert!(certificate.is_some(), "survivor {at} has no certificate");
            }
            Ok(())
        });
    }
}
