use crate::guide::Firms;
use crate::harness::*;

const NORTH: usize = 0;
const EAST: usize = 1;
const SOUTH: usize = 2;
const WEST: usize = 3;
const CENTRE: usize = 4;

#[test]
fn a_currency_is_added_and_issued_by_two_of_three_keys_of_which_one_is_then_replaced() {
    let mut firms = Firms::found();
    assert!(
        firms
            .follow("Adding a currency")
            .contains("in force since ledger")
    );
    let balance = firms.run(NORTH, "trellis wallet balance treasury");
    balance.says(0, "5000.00 EUR");
    firms
        .run(NORTH, "trellis wallet send payment.json")
        .says(0, "confirmed");
    firms
        .run(
            NORTH,
            "trellis wallet pay treasury $(cat west.pub) 12.50 EUR",
        )
        .says(0, "confirmed");
    // This wallet last heard from a node before the asset was added, and learns of it with proof.
    firms
        .run(WEST, "trellis wallet balance issuer")
        .says(0, "12.50 EUR");
    firms.run(WEST, "trellis status").says(0, "USD, EUR");

    // Both keys sign now, and the payment is held back until one of them has been replaced.
    let draft = "trellis wallet draft issue treasury 1 EUR --signers issuer,$(cat south.pub)";
    firms
        .run(
            NORTH,
            &format!("{draft}; trellis wallet sign payment.json issuer"),
        )
        .says(0, "");
    firms
        .run(NORTH, "trellis wallet send payment.json")
        .says(2, "have yet to sign");
    firms.publish(NORTH);
    firms
        .run(
            SOUTH,
            "trellis wallet sign payment.json issuer; cp payment.json late.json",
        )
        .says(0, "all its signatures");
    firms.follow("Replacing an issuer's keys");
    eventually("south has the new issuer", || {
        firms
            .run(SOUTH, "trellis trust status")
            .out
            .contains("have EUR issued by")
            && !firms
                .run(SOUTH, "trellis status")
                .out
                .contains("It is pending")
    });
    firms
        .run(SOUTH, "trellis wallet send late.json --timeout 2")
        .says(1, "no final answer");
    firms.run(NORTH, draft).says(2, "the signers must include");

    let redeem =
        "trellis wallet draft redeem treasury 987.50 EUR --signers treasury,issuer,$(cat west.pub)";
    firms.run(NORTH, &format!("{redeem}; for key in treasury issuer; do trellis wallet sign payment.json $key; done")).says(0, "redeems 987.50 EUR");
    firms.publish(NORTH);
    firms
        .run(
            WEST,
            "trellis wallet sign payment.json issuer; trellis wallet send payment.json",
        )
        .says(0, "confirmed");
    firms
        .run(WEST, "trellis audit $TRELLIS_NODE --json")
        .says(0, "401250");
}

#[test]
fn the_firms_take_an_asset_from_a_lost_key_and_change_the_charter() {
    let mut firms = Firms::found();
    firms.run(EAST, "trellis trust propose --firm east --set-issuer USD --issuer $(trellis key new rescue.key) --key admin.key --key rescue.key").says(2, "or else the admin keys of a quorum");
    firms.run(EAST, "trellis trust plan --firm east --set-issuer USD --issuer $(trellis key show rescue.key) --seize --out motion.json; trellis trust sign motion.json --key rescue.key").says(0, "in place of whoever");
    for (expiry_ms, shown) in [
        (86_400_000, "until 1970-01-02T00:00:00Z"),
        (u64::MAX, "FOR EVER"),
    ] {
        let redated =
            format!(r#"sed -E 's/("expiry_ms": )[0-9]+/\1{expiry_ms}/' motion.json >redated.json"#);
        firms
            .run(EAST, &format!("{redated}; trellis trust sign redated.json"))
            .says(0, shown);
    }
    firms.publish(EAST);
    for firm in [EAST, SOUTH, WEST, CENTRE] {
        firms
            .run(firm, "trellis trust sign motion.json --key admin.key")
            .says(0, "");
        firms.publish(firm);
    }
    firms
        .run(NORTH, "trellis trust propose --edit motion.json")
        .says(0, "in force");
    firms
        .run(NORTH, "trellis wallet issue mint treasury 1 USD")
        .says(2, "only an asset's issuer");

    let plan = "trellis trust plan --firm north --charter";
    firms
        .run(NORTH, &format!("{plan} safety_margin=2"))
        .says(1, "could close different ledgers");
    firms
        .run(NORTH, &format!("{plan} max_open_slots=2"))
        .says(1, "must stay");
    firms
        .run(NORTH, &format!("{plan} margin=2"))
        .says(2, "unknown field");
    firms.follow("Changing the charter");
    firms.stop(EAST);
    firms.start(EAST);
    eventually("east has the new charter", || {
        firms
            .run(EAST, "trellis status --json")
            .out
            .contains("\"max_firm_bytes\": 16777216")
    });

    let plan = "trellis trust plan --firm north --ceiling";
    firms
        .run(NORTH, &format!("{plan} nroth=2097152"))
        .says(2, "no firm");
    firms
        .run(NORTH, &format!("{plan} north=24"))
        .says(1, "from 1 MiB");
    firms.follow("Giving a firm its own ceiling");
    firms.run(NORTH, &format!("{plan} west=0")).says(
        0,
        "25165824 bytes for north, and max_firm_bytes for every other firm",
    );

    firms.follow("Putting a price on junk");
    let pay = "trellis wallet pay treasury mint";
    firms
        .run(NORTH, &format!("{pay} 0.05 USD"))
        .says(0, "confirmed");
    firms
        .run(NORTH, &format!("{pay} 0.04 USD"))
        .says(2, "no output of less than 5 units");
}

#[test]
fn a_network_is_upgraded_node_by_node_and_then_keeps_a_treasury_under_two_of_three_keys() {
    let mut firms = Firms::found();
    [NORTH, EAST, SOUTH, CENTRE]
        .into_iter()
        .for_each(|firm| firms.upgrade(firm));
    let hold_back = |firms: &mut Firms, is_held: bool| {
        let (from, to) = ("# newest_protocol = 1", "newest_protocol = 4");
        let config = firms.folders[WEST]
            .read("west-1/node.toml")
            .replace(from, to);
        firms.folders[WEST].write(
            "west-1/node.toml",
            &if is_held {
                config
            } else {
                config.replace(to, from)
            },
        );
        firms.upgrade(WEST);
    };
    hold_back(&mut firms, true);
    eventually("north names west as outdated", || {
        firms
            .run(NORTH, "trellis status")
            .out
            .contains("cannot run 5: 1: west-1")
    });
    firms
        .run(
            NORTH,
            "trellis trust plan --firm north --charter protocol=5",
        )
        .says(1, "cannot run protocol version 5 yet: west");

    // A firm that is away holds nothing up, and is told what to do when it comes back.
    firms.stop(WEST);
    eventually("the upgrade would pass", || {
        firms
            .run(
                NORTH,
                "trellis trust plan --firm north --charter protocol=5",
            )
            .code
            == 0
    });
    let heading = "Moving to a new version of the protocol";
    firms.follow_with(heading, "protocol=4", "protocol=5");
    for _ in ["while it catches up", "at its next start"] {
        firms
            .run(WEST, "trellis node west-1/node.toml")
            .says(1, "can run only up to version 4");
    }
    hold_back(&mut firms, false);

    firms.follow("Keeping money under several keys");
    firms
        .run(NORTH, "trellis wallet balance reserve")
        .says(0, "49000.00 USD");
    firms
        .run(NORTH, "trellis wallet pay reserve treasury 1 USD")
        .says(2, "is a joint address");
    firms
        .run(
            NORTH,
            "trellis wallet draft pay reserve treasury 1 USD --signers officer",
        )
        .says(2, "the signers must include");
    firms.run(WEST, "trellis audit $TRELLIS_NODE").says(0, "");
}

#[test]
fn the_status_warns_until_a_motion_gives_the_charter_a_rollback_margin() {
    let mut firms = Firms::found();
    let warns = |firms: &Firms| {
        firms
            .run(NORTH, "trellis status")
            .out
            .contains("rollback_margin is 0")
    };
    assert!(!warns(&firms));
    for margin in [0, 1] {
        let plan = format!(
            "trellis trust plan --firm north --charter rollback_margin={margin} --out motion.json"
        );
        firms.run(NORTH, &plan).says(0, "It passes");
        for firm in [NORTH, EAST, SOUTH, WEST] {
            firms.publish(firm.saturating_sub(1));
            firms
                .run(firm, "trellis trust sign motion.json --key admin.key")
                .says(0, "");
        }
        firms.publish(WEST);
        firms
            .run(NORTH, "trellis trust propose --edit motion.json")
            .says(0, "in force");
        assert_eq!(warns(&firms), margin == 0);
    }
    firms
        .run(
            NORTH,
            "trellis trust plan --firm north --charter rollback_margin=2",
        )
        .says(1, "could close different ledgers");
    firms.stop(NORTH);
    firms.start(NORTH);
    firms.until_it_serves(NORTH);
    firms.run(NORTH, "trellis audit $TRELLIS_NODE").says(0, "");
}
