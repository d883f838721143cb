use crate::guide::{FIRMS, Firms, steps};
use crate::harness::*;

#[test]
fn five_firms_found_a_network_from_five_folders_and_one_survives_a_lost_disk() {
    let mut founders = Firms::found();
    let north = &founders.folders[0];
    assert_eq!(north.balance("treasury"), "1000000.00");
    north
        .run(&format!(
            "wallet connect {} --network {} --firm north",
            api(&founders.ports, 0),
            "0".repeat(64)
        ))
        .says(2, "belongs to network");

    founders.stop(1);
    let [_, east, ..] = &founders.folders;
    std::fs::remove_dir_all(east.path("east-1/data")).unwrap();
    east.run("init east-1").says(2, "just start the node");
    founders.start(1);
    let east = &founders.folders[1];
    eventually("east votes again", || {
        east.run(&format!("status {}", api(&founders.ports, 1)))
            .out
            .contains("in sync, voting")
    });
    // Without south, no ledger closes unless east really votes.
    founders.stop(2);
    founders.folders[0]
        .run("wallet pay treasury mint 1 USD")
        .says(0, "confirmed");
}

#[test]
fn an_unsafe_or_altered_genesis_is_refused() {
    let user = User::new();
    let make_firms = |need| {
        for firm in FIRMS {
            user.ok(&format!(
                "firm {firm} --dir {firm} --validator {firm}.example:7400 --trust north,east,south,west,centre --need {need}"
            ));
        }
    };
    let files = |firms: [&str; 5]| {
        firms
            .map(|firm| format!("{firm}/{firm}.firm.json"))
            .join(" ")
    };
    let terms = steps("Founding a network")
        .into_iter()
        .map(|step| step.script)
        .find(|script| script.contains("> terms.toml"))
        .unwrap();
    Ran::of(user.program("sh").args(["-euc", &terms])).says(0, "");
    let assemble = format!("genesis terms.toml {}", files(FIRMS));

    make_firms(2);
    let key = user.ok("key show north/north-1/node.key").out;
    user.run(&assemble).says(1, "could close different ledgers");
    make_firms(3);
    user.run(&assemble).says(1, "could close different ledgers");
    make_firms(5);
    user.run(&assemble).says(1, "would have no quorum");
    assert!(!user.path("genesis.json").exists());
    make_firms(4);
    assert_eq!(user.ok("key show north/north-1/node.key").out, key);
    assert_eq!(
        user.ok(&assemble).out,
        user.ok(&format!(
            "genesis terms.toml {}",
            files(["west", "south", "centre", "north", "east"])
        ))
        .out
    );
    user.run("genesis terms.toml north/north.firm.json")
        .says(2, "which is no firm");

    let genesis = user.read("genesis.json");
    user.write("weak.json", &genesis.replace("\"need\": 4", "\"need\": 3"));
    user.run("init north/north-1 --genesis weak.json")
        .says(1, "refused");
    user.write(
        "rich.json",
        &genesis.replace("\"amount\": \"1\"", "\"amount\": \"2\""),
    );
    user.run("init north/north-1 --genesis rich.json")
        .says(2, "not those of the genesis");
    user.ok("key new node.key");
    user.run("key new node.key").says(2, "never overwritten");
    user.run("init .").says(2, "not in this genesis");
    user.run("firm Bad --dir bad --validator a:1 --trust x --need 1")
        .says(2, "cannot be a name");
    user.run("firm bad --dir bad --validator nowhere --trust x --need 1")
        .says(2, "host:port");
    assert!(!user.path("bad").exists() && !user.path("north/north-1/data").exists());
}

/// Four firms that need three. Returns the command that assembles their genesis from `terms.toml`, and its asset.
fn four_founders(user: &User) -> (String, String) {
    let names = &FIRMS[..4];
    for firm in names {
        let all = names.join(",");
        user.ok(&format!(
            "firm {firm} --dir {firm} --validator {firm}.example:7400 --trust {all} --need 3"
        ));
    }
    let files = Vec::from_iter(names.iter().map(|firm| format!("{firm}/{firm}.firm.json")));
    let issuer = user.ok("wallet new mint").out;
    (
        format!("genesis terms.toml {}", files.join(" ")),
        format!(
            "[[asset]]\ncode = 'USD'\ndecimals = 2\nissuer = '{}'",
            issuer.trim()
        ),
    )
}

#[test]
fn four_firms_must_give_up_the_rollback_margin_in_so_many_words() {
    let user = User::new();
    let (assemble, asset) = four_founders(&user);
    let with = |charter: &str| {
        user.write(
            "terms.toml",
            &format!("name = 'x'\n[charter]\n{charter}\n{asset}"),
        );
        user.run(&assemble)
    };
    with("liveness_margin = 1").says(2, "must say how many firms may lie");
    with("safety_margin = 1").says(1, "Or set rollback_margin = 0");
    with("safety_margin = 1\nrolback_margin = 0").says(2, "unknown field `rolback_margin`");
    assert!(!user.path("genesis.json").exists());
    with("safety_margin = 1\nrollback_margin = 0").says(0, "0 more put back");
}

#[test]
fn a_founding_time_that_is_ahead_or_in_another_unit_is_refused() {
    let user = User::new();
    let (assemble, asset) = four_founders(&user);
    let at = |time: u128| {
        let charter = "[charter]\nsafety_margin = 1\nrollback_margin = 0";
        user.write(
            "terms.toml",
            &format!("name = 'x'\nfounded_ms = {time}\n{charter}\n{asset}"),
        );
        user.run(&assemble)
    };
    let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis();
    let ahead_ms = now_ms + 3 * 3_600_000;
    at(ahead_ms).says(1, "ahead of this machine's clock");
    at(now_ms * 1_000).says(1, "in milliseconds");
    at(now_ms / 1_000).says(2, "in milliseconds");
    assert!(!user.path("genesis.json").exists());
    at(now_ms).says(0, "Compare this hash");

    let postdated = user
        .read("genesis.json")
        .replace(&now_ms.to_string(), &ahead_ms.to_string());
    user.write("genesis.json", &postdated);
    user.run("init north/north-1")
        .says(1, "ahead of this machine's clock");
}
