//! Upgrades, motions and a restart while a wallet pays without a pause. Each test prints the latencies of its phases.
//!
//! `TRELLIS_OLD` may name an older `trellis` to upgrade from.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tokio::runtime::Runtime;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::task::JoinSet;
use trellis_client::wallet::Outcome;
use trellis_ledger::trust::NetworkFile;

use crate::harness::*;
use crate::next_version;
use crate::wallets::{funded, key, to};

const PAYERS: u32 = 16;
const PAYEE: u8 = 2;
/// So that a phase has a 99th percentile.
const LEAST_PAYMENTS: usize = 500;

/// A devnet whose nodes are started one by one, and known by their numbers.
pub struct Network {
    pub nodes: Vec<Option<Running>>,
    pub names: Vec<String>,
    pub user: User,
    ports: Ports,
}

impl Network {
    /// Firms `f0`, `f1` and so on, of one validator each, which all trust all.
    fn found(program: &str, firms: usize, need: usize, charter: &str) -> Network {
        let names: Vec<String> = (0..firms).map(|firm| format!("f{firm}")).collect();
        let firm = |name| {
            format!(
                "[[firm]]\nname = {name:?}\nvalidators = 1\ntrusts = {names:?}\nneed = {need}\n"
            )
        };
        let entries: String = names.iter().map(firm).collect();
        let file = format!("[charter]\nledger_ms = 0\nliveness_margin = 1\n{charter}\n{entries}");
        Network::of_file(program, &file, Ports::claim())
    }

    pub fn of_file(program: &str, file: &str, ports: Ports) -> Network {
        let user = User::new();
        user.write("network.toml", file);
        let found = format!(
            "devnet --network network.toml --for 0 --port {}",
            ports.first
        );
        Ran::of(user.program(program).args(found.split(' '))).says(0, "confirmed");
        let nodes = NetworkFile::parse(file).unwrap().nodes();
        Network {
            nodes: nodes.iter().map(|_| None).collect(),
            names: nodes.into_iter().map(|node| node.name).collect(),
            user,
            ports,
        }
    }

    fn config(&self, node: usize) -> String {
        format!("devnet/nodes/{}/node.toml", self.names[node])
    }

    pub fn start(&mut self, node: usize, program: &str) {
        self.nodes[node] = None;
        let mut command = self.user.program(program);
        command.args(["node", &self.config(node)]);
        command.stderr(self.user.log(&self.names[node]));
        self.nodes[node] = Some(Running(command.spawn().unwrap()));
    }

    pub fn start_all(&mut self, program: &str) {
        (0..self.nodes.len()).for_each(|firm| self.start(firm, program));
        (0..self.nodes.len()).for_each(|firm| self.until_it_serves(firm));
    }

    pub fn until_it_serves(&self, firm: usize) {
        eventually("a node serves", || {
            self.at(firm, "trellis status").code == 0
        });
    }

    pub fn at(&self, firm: usize, script: &str) -> Ran {
        let mut shell = self.user.program("sh");
        shell.env("TRELLIS_NODE", api(&self.ports, firm as u16));
        Ran::of(shell.args(["-euc", script]))
    }

    /// `keys` are those that sign besides the admins of the first four firms.
    fn pass(&self, motion: &str, keys: &str) {
        let script = format!(
            "trellis trust plan --firm f0 {motion} --out motion.json
            for key in f0 f1 f2 f3; do trellis trust sign motion.json --key devnet/admin/$key.key; done
            for key in {keys}; do trellis trust sign motion.json --key devnet/wallet/keys/$key.json; done
            trellis trust propose --edit motion.json"
        );
        self.at(0, &script).says(0, "in force");
        (0..self.nodes.len()).for_each(|firm| self.until_it_has_caught_up(firm));
    }

    pub fn applied(&self, firm: usize) -> u64 {
        let status = self.at(firm, "trellis status --json").json();
        status["applied"].as_u64().unwrap()
    }

    fn until_it_has_caught_up(&self, firm: usize) {
        let ledger = self.applied(0);
        eventually("a node catches up", || self.applied(firm) >= ledger);
    }
}

/// Payments of one cent, through nodes 2, 3 and 4.
pub struct Load {
    payers: JoinSet<()>,
    is_over: Arc<AtomicBool>,
    latencies: UnboundedReceiver<Duration>,
    confirmed: usize,
    runtime: Runtime,
}

impl Load {
    pub fn start(network: &Network, payer_count: u32) -> Load {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .enable_all()
            .build()
            .unwrap();
        let wallet = runtime.block_on(funded(&network.user, &network.ports, 100_000));
        let (sender, latencies) = unbounded_channel();
        let (mut payers, is_over) = (JoinSet::new(), Arc::new(AtomicBool::new(false)));
        for payer in 0..payer_count {
            let (wallet, sender, is_over) = (wallet.clone(), sender.clone(), is_over.clone());
            let pay = async move {
                for number in (0..).take_while(|_| !is_over.load(Relaxed)) {
                    let (began, name) = (Instant::now(), format!("{payer}-{number}"));
                    let paid = wallet.pay(&name, &to(PAYEE, 1)).await.unwrap();
                    assert!(
                        matches!(paid.outcome, Outcome::Confirmed { .. }),
                        "{paid:?}"
                    );
                    sender.send(began.elapsed()).unwrap();
                }
            };
            payers.spawn_on(pay, runtime.handle());
        }
        let mut load = Load {
            payers,
            is_over,
            latencies,
            confirmed: 0,
            runtime,
        };
        load.end_phase("warming up");
        load
    }

    pub fn end_phase(&mut self, name: &str) {
        let mut latencies = Vec::new();
        eventually("payments are confirmed", || {
            latencies.extend(std::iter::from_fn(|| self.latencies.try_recv().ok()));
            latencies.len() >= LEAST_PAYMENTS
        });
        latencies.sort();
        self.confirmed += latencies.len();
        let [p50, p99, most] =
            [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
        let count = latencies.len();
        println!("{name}: {count} payments, p50 {p50:.0?}, p99 {p99:.0?}, at most {most:.0?}");
    }

    /// Requires that every payment was confirmed, and that the payee has each of them once.
    pub fn finish(mut self, network: &Network) {
        self.is_over.store(true, Relaxed);
        self.runtime.block_on(self.payers.join_all());
        let cents = self.confirmed + std::iter::from_fn(|| self.latencies.try_recv().ok()).count();
        let (payee, owed) = (
            key(PAYEE).public().address(),
            format!("{}.{:02}", cents / 100, cents % 100),
        );
        eventually("the payee has every payment", || {
            network.user.balance(&payee.to_string()) == owed
        });
    }
}

#[test]
fn an_upgrade_and_motions_lose_no_payment() {
    let old = std::env::var("TRELLIS_OLD").unwrap_or(TRELLIS.into());
    let mut network = Network::found(&old, 5, 4, "safety_margin = 1");
    network.start_all(&old);
    let mut load = Load::start(&network, PAYERS);
    load.end_phase("before");

    for firm in 0..5 {
        if firm < 3 {
            network
                .at(0, "trellis trust plan --firm f0 --charter protocol=5")
                .says(1, "version 5");
        }
        network.nodes[firm] = None;
        network.nodes[firm] = Some(next_version::start(&network.user, &network.config(firm)));
        eventually("the node votes again", || {
            let status = network.at(firm, "trellis status");
            status.code == 0 && status.out.contains("in sync, voting")
        });
    }
    load.end_phase("upgrading node by node");
    network.pass("--charter protocol=5", "");
    load.end_phase("moving to version 5");

    let [a, b, c, d] = ["a", "b", "c", "d"].map(|name| {
        let made = network.user.ok(&format!("wallet new {name}"));
        made.out.trim().to_string()
    });
    let issue = |cosigner: &str| {
        let script = format!(
            "trellis wallet draft issue alice 50 EUR --signers a,{cosigner}
            for key in a {cosigner}; do trellis wallet sign payment.json $key; done
            trellis wallet send payment.json
            trellis wallet pay alice bob 20 EUR"
        );
        network.at(0, &script).says(0, "confirmed");
    };
    network.user.ok("wallet pay alice a 1 USD");
    network.pass(
        &format!("--add-asset EUR --decimals 2 --issuer '2 of ({a}, {b}, {c})'"),
        "a b c",
    );
    issue("c");
    network.pass(
        &format!("--set-issuer EUR --issuer '2 of ({a}, {b}, {d})'"),
        "a b d",
    );
    issue("d");
    load.end_phase("adding a currency, and replacing one of its keys");
    load.end_phase("after");
    load.finish(&network);
    network.user.ok("wallet balance bob").says(0, "40.00 EUR");
    network.at(4, "trellis audit $TRELLIS_NODE").says(0, "");
}

#[test]
fn a_proved_restart_keeps_every_payment_and_those_left_out_confirm_none() {
    const SURVIVORS: usize = 6;
    let mut network = Network::found(TRELLIS, 9, 7, "safety_margin = 2");
    network.start_all(TRELLIS);
    let mut load = Load::start(&network, PAYERS);
    let receipt = "trellis wallet receipt --out receipt.json \
        $(trellis wallet pay alice bob 1 USD --idempotency-key early | sed -n 's/^payment //p')";
    network.at(0, receipt).says(0, "valid");
    load.end_phase("before");

    let halted_at = Instant::now();
    network.nodes[SURVIVORS..].fill_with(|| None);
    eventually("f0 misses all three", || {
        let plan = network.at(0, "trellis recover plan");
        plan.code == 0 && plan.out.contains("misses 3")
    });
    let recover = "for firm in 0 1 2 3 4 5; do trellis recover sign restart.json --key devnet/admin/f$firm.key; done
        trellis recover install restart.json devnet/nodes/f[0-5]-1 devnet/wallet";
    network.at(0, recover).says(0, "Proved");
    (0..SURVIVORS).for_each(|firm| network.start(firm, TRELLIS));
    network.user.ok("wallet pay alice bob 1 USD");
    println!("confirming again after {:.0?}", halted_at.elapsed());
    load.end_phase("halted and restarted");

    // As after a partition, the three come back with all that they knew.
    let restarted_by = network.applied(0);
    (SURVIVORS..9).for_each(|firm| network.start(firm, TRELLIS));
    eventually("those left out meet", || {
        network.at(6, "trellis status").out.contains("f8-1")
    });
    load.end_phase("after");
    load.finish(&network);
    assert!((SURVIVORS..9).all(|firm| network.applied(firm) < restarted_by));
    network
        .at(0, "trellis wallet verify receipt.json")
        .says(0, "valid: payment");
    let audit = "trellis audit $TRELLIS_NODE --restarts-in devnet/wallet";
    network.at(1, audit).says(0, "");
}
