use std::process::{Command, Stdio};

use crate::harness::*;

const FIRMS: [&str; 4] = ["north", "east", "south", "west"];

/// The guide's blocks of commands that say who runs them.
fn steps() -> Vec<(String, String)> {
    let guide = std::fs::read_to_string(in_repository("docs/operating.md")).unwrap();
    let step = |block: &str| {
        block
            .strip_prefix("sh ")?
            .split_once('\n')
            .map(|(who, script)| (who.into(), script.into()))
    };
    guide.split("```").filter_map(step).collect()
}

struct Founders {
    folders: [User; 4],
    ports: Ports,
    network: String,
}

impl Founders {
    fn shell(&self, firm: usize, script: &str) -> Command {
        let mut shell = self.folders[firm].program("sh");
        let [api, address] = [0, 1]
            .map(|second| format!("127.0.0.1:{}", self.ports.first + 2 * firm as u16 + second));
        shell.envs([
            ("FIRM", FIRMS[firm]),
            ("API", &api),
            ("ADDRESS", &address),
            ("NETWORK", &self.network),
        ]);
        shell.args(["-euc", script]);
        shell
    }

    fn start(&self, firm: usize, script: &str) -> Running {
        Running(
            self.shell(firm, &format!("exec {script}"))
                .stderr(Stdio::null())
                .spawn()
                .unwrap(),
        )
    }

    /// All that ever passes between the folders.
    fn publish(&self) {
        for (from, firm) in self.folders.iter().zip(FIRMS) {
            for name in [format!("{firm}.firm.json"), "terms.toml".into()]
                .iter()
                .filter(|name| from.path(name).exists())
            {
                self.folders
                    .iter()
                    .for_each(|to| to.write(name, &from.read(name)));
            }
        }
    }
}

#[test]
fn four_firms_found_a_network_from_four_folders_and_one_survives_a_lost_disk() {
    let mut founders = Founders {
        folders: FIRMS.map(|_| User::new()),
        ports: Ports::claim(),
        network: String::new(),
    };
    let (mut nodes, mut start) = (Vec::new(), String::new());
    for (who, script) in steps() {
        let run = |firm| Ran::of(&mut founders.shell(firm, &script)).says(0, "").out;
        match &*who {
            "north" => drop(run(0)),
            "each" if script.contains("trellis genesis") => {
                let hashes = [0, 1, 2, 3].map(|firm| run(firm).lines().last().unwrap().to_owned());
                assert!(hashes.iter().all(|hash| *hash == hashes[0]));
                founders.network.clone_from(&hashes[0]);
            }
            "each" => (0..4).for_each(|firm| drop(run(firm))),
            "each, left running" => {
                nodes.extend((0..4).map(|firm| founders.start(firm, &script)));
                eventually("north serves", || {
                    founders.folders[0]
                        .run(&format!("status {}", api(&founders.ports, 0)))
                        .code
                        == 0
                });
                start = script;
            }
            other => panic!("the guide has a step for {other}"),
        }
        founders.publish();
    }
    let [north, east, ..] = &founders.folders;
    assert_eq!(north.balance("treasury"), "1000000.00");
    north
        .run(&format!(
            "wallet connect {} --network {} --firm north",
            api(&founders.ports, 0),
            "0".repeat(64)
        ))
        .says(2, "belongs to network");

    drop(nodes.remove(1));
    std::fs::remove_dir_all(east.path("east-1/data")).unwrap();
    east.run("init east-1").says(2, "just start the node");
    nodes.push(founders.start(1, &start));
    eventually("east votes again", || {
        east.run(&format!("status {}", api(&founders.ports, 1)))
            .out
            .contains("in sync, voting")
    });
    // Without south, no ledger closes unless east really votes.
    drop(nodes.remove(1));
    north
        .run("wallet pay treasury mint 1 USD")
        .says(0, "confirmed");
}

#[test]
fn an_unsafe_or_altered_genesis_is_refused() {
    let user = User::new();
    let make_firms = |need| {
        for firm in FIRMS {
            user.ok(&format!(
                "firm {firm} --dir {firm} --validator {firm}.example:7400 --trust north,east,south,west --need {need}"
            ));
        }
    };
    let files = |firms: [&str; 4]| {
        firms
            .map(|firm| format!("{firm}/{firm}.firm.json"))
            .join(" ")
    };
    let (_, terms) = steps()
        .into_iter()
        .find(|(_, script)| script.contains("> terms.toml"))
        .unwrap();
    Ran::of(user.program("sh").args(["-euc", &terms])).says(0, "");
    let assemble = format!("genesis terms.toml {}", files(FIRMS));

    make_firms(2);
    let key = user.ok("key show north/north-1/node.key").out;
    user.run(&assemble).says(1, "could close different ledgers");
    make_firms(4);
    user.run(&assemble).says(1, "would have no quorum");
    assert!(!user.path("genesis.json").exists());
    make_firms(3);
    assert_eq!(user.ok("key show north/north-1/node.key").out, key);
    assert_eq!(
        user.ok(&assemble).out,
        user.ok(&format!(
            "genesis terms.toml {}",
            files(["west", "south", "north", "east"])
        ))
        .out
    );
    user.run("genesis terms.toml north/north.firm.json")
        .says(2, "which is no firm");

    let genesis = user.read("genesis.json");
    user.write("weak.json", &genesis.replace("\"need\": 3", "\"need\": 2"));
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
