//! Five firms, each in a folder of its own, that run the commands in `docs/operating/` as they are written.

use std::process::{Command, Stdio};

use crate::harness::*;

pub const FIRMS: [&str; 5] = ["north", "east", "south", "west", "centre"];
/// All that ever passes between the folders.
const PUBLIC_FILES: [&str; 6] = [
    "restart.json",
    ".firm.json",
    ".pub",
    "terms.toml",
    "motion.json",
    "payment.json",
];

/// A block of commands, with the words after its `sh` that say who runs it.
pub struct Step {
    who: String,
    pub script: String,
}

/// The page with this title, or else the section with this heading.
fn text_under(heading: &str) -> String {
    let found = |page: String| {
        let (_, rest) = page.split_once(&format!("# {heading}\n"))?;
        if page.starts_with(&format!("# {heading}\n")) {
            return Some(rest.into());
        }
        rest.split("\n## ").next().map(String::from)
    };
    let mut pages = std::fs::read_dir(in_repository("docs/operating")).unwrap();
    pages
        .find_map(|page| found(std::fs::read_to_string(page.unwrap().path()).unwrap()))
        .unwrap_or_else(|| panic!("no page has the heading {heading}"))
}

pub fn steps(heading: &str) -> Vec<Step> {
    let step = |block: &str| {
        let (who, script) = block.strip_prefix("sh ")?.split_once('\n')?;
        Some(Step {
            who: who.into(),
            script: script.into(),
        })
    };
    let steps: Vec<Step> = text_under(heading).split("```").filter_map(step).collect();
    assert!(!steps.is_empty(), "{heading} has no commands");
    steps
}

pub struct Firms {
    nodes: [Option<Running>; FIRMS.len()],
    pub folders: [User; FIRMS.len()],
    pub ports: Ports,
    network: String,
    /// The command that runs a firm's node.
    node_script: String,
}

impl Firms {
    pub fn found() -> Firms {
        let mut firms = Firms {
            nodes: Default::default(),
            folders: FIRMS.map(|_| User::new()),
            ports: Ports::claim(),
            network: String::new(),
            node_script: String::new(),
        };
        for step in steps("Founding a network") {
            firms.take(step);
        }
        firms
    }

    /// Returns all that the commands printed.
    pub fn follow(&mut self, heading: &str) -> String {
        steps(heading)
            .into_iter()
            .map(|step| self.take(step))
            .collect()
    }

    /// The same, with `ours` wherever the commands say `theirs`.
    pub fn follow_with(&mut self, heading: &str, theirs: &str, ours: &str) {
        for Step { who, script } in steps(heading) {
            let script = script.replace(theirs, ours);
            self.take(Step { who, script });
        }
    }

    fn take(&mut self, Step { who, script }: Step) -> String {
        if who == "each, left running" {
            self.node_script = script;
            (0..FIRMS.len()).for_each(|firm| self.start(firm));
            (0..FIRMS.len()).for_each(|firm| self.until_it_serves(firm));
            return String::new();
        }
        if let Some(who) = who.strip_suffix(", left running") {
            for firm in (0..FIRMS.len()).filter(|firm| who.contains(FIRMS[*firm])) {
                self.stop(firm);
                self.start(firm);
            }
            assert_eq!(script, self.node_script);
            return String::new();
        }
        let is_named =
            |firm: &usize| who == "each" || who.split(", ").any(|name| name == FIRMS[*firm]);
        let run = |firm| {
            let said = self.run(firm, &script).says(0, "").out;
            self.publish(firm);
            said
        };
        let said: Vec<String> = (0..FIRMS.len()).filter(is_named).map(run).collect();
        assert!(!said.is_empty(), "the guide has a step for {who}");
        if script.contains("trellis genesis") {
            self.network = said[0].lines().last().unwrap().into();
            assert!(
                said.iter()
                    .all(|said| said.trim_end().ends_with(&self.network))
            );
        }
        said.concat()
    }

    pub fn run(&self, firm: usize, script: &str) -> Ran {
        Ran::of(&mut self.shell(firm, script))
    }

    fn shell(&self, firm: usize, script: &str) -> Command {
        let mut shell = self.folders[firm].program("sh");
        let [api, address] = [0, 1]
            .map(|second| format!("127.0.0.1:{}", self.ports.first + 2 * firm as u16 + second));
        shell.envs([
            ("FIRM", FIRMS[firm]),
            ("API", &api),
            ("ADDRESS", &address),
            ("NETWORK", &self.network),
            ("SOFTHSM2_CONF", "softhsm2.conf"),
            ("TRELLIS_PIN", "1234"),
            ("TRELLIS_PKCS11_MODULE", "/usr/lib/softhsm/libsofthsm2.so"),
            ("TRELLIS_NODE", &format!("http://{api}")),
        ]);
        shell.args(["-euc", script]);
        shell
    }

    pub fn start(&mut self, firm: usize) {
        let mut shell = self.shell(firm, &format!("exec {}", self.node_script));
        self.nodes[firm] = Some(Running(shell.stderr(Stdio::null()).spawn().unwrap()));
    }

    /// Restarts the firm's node on a program that can run the next version of the protocol.
    pub fn upgrade(&mut self, firm: usize) {
        self.stop(firm);
        let config = format!("{}-1/node.toml", FIRMS[firm]);
        self.nodes[firm] = Some(crate::next_version::start(&self.folders[firm], &config));
        self.until_it_serves(firm);
    }

    pub fn stop(&mut self, firm: usize) {
        self.nodes[firm] = None;
    }

    pub fn until_it_serves(&self, firm: usize) {
        eventually("a node serves", || {
            self.run(firm, "trellis status").code == 0
        });
    }

    /// Gives every firm the public files that `firm` has.
    pub fn publish(&self, firm: usize) {
        let from = &self.folders[firm];
        for entry in std::fs::read_dir(from.path("")).unwrap() {
            let name = entry.unwrap().file_name().into_string().unwrap();
            if PUBLIC_FILES.iter().any(|ending| name.ends_with(ending)) {
                let text = from.read(&name);
                self.folders.iter().for_each(|to| to.write(&name, &text));
            }
        }
    }
}
