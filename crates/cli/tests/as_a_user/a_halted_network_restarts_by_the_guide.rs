use crate::guide::Firms;
use crate::harness::*;

const NORTH: usize = 0;
const EAST: usize = 1;
const SOUTH: usize = 2;
const WEST: usize = 3;
const CENTRE: usize = 4;

#[test]
fn three_firms_of_five_restart_without_a_proof_and_only_those_who_opt_in_follow() {
    let mut firms = Firms::found();
    let receipt = |name: &str| {
        let pay = format!("trellis wallet pay treasury mint 1 USD --idempotency-key {name}");
        format!("trellis wallet receipt $({pay} | sed -n 's/^payment //p') --out {name}.json")
    };
    firms.run(NORTH, &receipt("before")).says(0, "valid");
    firms
        .run(
            NORTH,
            "cp before.json old.json; cp -r $TRELLIS_HOME other-wallet; trellis recover plan",
        )
        .says(1, "needs no restart");

    [SOUTH, WEST].into_iter().for_each(|firm| firms.stop(firm));
    eventually("north misses both", || {
        firms.run(NORTH, "trellis recover plan").code == 0
    });
    firms
        .run(NORTH, "trellis recover sign restart.json --key admin.key")
        .says(1, "NO PROOF");
    let opted_in = "restart.json --unproved $(trellis recover sign restart.json | sed -n 's/.*--unproved //p')";
    firms
        .run(
            NORTH,
            &format!("trellis recover install {opted_in} north-1"),
        )
        .says(2, "lacks the signature");

    firms.follow("Restarting a halted network");
    [NORTH, EAST, CENTRE]
        .into_iter()
        .for_each(|firm| firms.until_it_serves(firm));
    eventually("the restart is in force", || {
        firms
            .run(NORTH, "trellis trust status")
            .out
            .contains("in force")
    });
    firms.run(NORTH, &receipt("after")).says(0, "valid");
    firms.run(NORTH, &receipt("before")).says(0, "valid");
    firms
        .run(NORTH, "trellis wallet balance treasury")
        .says(0, "999998.00");

    let other = "trellis wallet --home other-wallet verify";
    firms
        .run(NORTH, &format!("{other} old.json"))
        .says(0, "valid");
    firms
        .run(NORTH, &format!("{other} after.json --update"))
        .says(1, "was restarted");
    firms
        .run(NORTH, &format!("{other} after.json"))
        .says(1, "NOT valid");
    firms
        .run(
            NORTH,
            &format!("trellis recover install {opted_in} other-wallet; {other} after.json"),
        )
        .says(0, "valid: payment");
    firms
        .run(NORTH, "trellis audit $TRELLIS_NODE")
        .says(1, "a restart of the network that you have not installed");
    firms
        .run(NORTH, "trellis audit $TRELLIS_NODE --restarts-in north-1")
        .says(0, "");

    // The firms that were left out come back, and can close nothing.
    [SOUTH, WEST].into_iter().for_each(|firm| firms.start(firm));
    eventually("south meets west", || {
        firms.run(SOUTH, "trellis status").out.contains("west-1")
    });
    firms
        .run(NORTH, "trellis wallet pay treasury mint 1 USD")
        .says(0, "confirmed");
    firms.run(SOUTH, "trellis status").says(1, "STARTING");
}
