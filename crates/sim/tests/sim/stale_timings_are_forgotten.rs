//! A node paces and times slots by those that it has seen. One that missed the end of a slow spell must not keep its pace.

use trellis_replica::Message;
use trellis_sim::network::test_key;
use trellis_sim::{Aftermath, Broken, Fault, Graph, Plan, World};

use crate::stage::{Scene, crash, never_resting, play, spaced};

fn plan() -> Plan {
    never_resting(Plan {
        payment_gap_ms: None,
        ledgers: 20_000,
        large_files: true,
        ..Plan::calm(0, Graph::flat(3, 4))
    })
}

/// Every link is slow for a while, and `sleeper` is frozen when they recover.
fn miss_the_end_of_a_slow_spell(world: &mut World, sleeper: usize) -> Result<(), Broken> {
    let slow = world.begin(Fault::Lag {
        machines: (0..4).collect(),
        most_delay_ms: 1_500,
        loss_percent: 0,
        repeat_percent: 0,
    });
    world.run_for(40_000)?;
    let frozen = world.begin(Fault::Pause(sleeper));
    world.end(slow);
    world.run_for(20_000)?;
    world.end(frozen);
    world.run_for(10_000)
}

#[test]
fn a_node_that_missed_the_end_of_a_slow_spell_still_knows_when_a_slot_is_due() {
    play(plan(), |world| {
        miss_the_end_of_a_slow_spell(world, 3)?;
        world.run_for(20_000)?;
        let slot = world.height() + 1;
        world.begin(crash([0, 1], Aftermath::Kept));
        world.run_for(10_000)?;
        let open_ms = world.status(3).unwrap().slot.open_ms;
        assert!(
            open_ms > 8_000,
            "it finds that slot {slot} has been due for {open_ms} ms"
        );
        Ok(())
    });
}

#[test]
fn a_node_that_missed_the_end_of_a_slow_spell_leads_again() {
    play(plan(), |world| {
        miss_the_end_of_a_slow_spell(world, 3)?;
        world.run_for(60_000)?;
        world.overhear();
        world.run_for(10_000)?;
        let key = test_key("f3-1").public();
        let is_its = |it: &Message| matches!(it, Message::Outline(it) if it.value.proposer == key);
        assert!(world.overhear().iter().any(is_its), "it proposed nothing");
        Ok(())
    });
}

/// All five that are left are needed, and two of them are neighbours. If those two took the dead for near as well, they
/// would leave each round before the others' votes could arrive.
#[test]
fn the_dead_do_not_count_as_near_when_a_restarted_node_sets_its_timeouts() {
    let mut plan = Plan::calm(0, Graph::flat(5, 7));
    (plan.graph.one_way_ms.iter_mut()).for_each(|from| from.fill(400));
    (plan.graph.one_way_ms[2][3], plan.graph.one_way_ms[3][2]) = (1, 1);
    play(spaced(plan, 300), |world| {
        world.begin(crash([0, 1], Aftermath::Synced));
        world.restart([2, 3], Aftermath::Synced);
        let began_ms = world.now_ms();
        world.close_ledgers(5)?;
        let took_ms = world.now_ms() - began_ms;
        assert!(took_ms < 25_000, "{took_ms} ms");
        Ok(())
    });
}
