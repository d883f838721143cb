//! What each attack on a node's ports does to another client's waits, and to the node's memory.
//!
//! `cargo bench -p trellis-cli --bench attacks [-- NAME...]` runs all the attacks, or those named, for a minute each.
//!
//! Each gets eight real nodes on loopback, of five firms that each need four, with 100 ms ledgers. A well-behaved client
//! pays and reads at the attacked node throughout, while the attack is switched off and on in turn, so that whatever else
//! the machine does falls on both alike. Each figure is the p99 of all its requests with the attack off, or on. The run
//! fails if one more than doubles, or memory grows by 200 MB.

#[allow(dead_code)]
#[path = "../tests/api/attacks.rs"]
mod attacks;
#[allow(dead_code)]
#[path = "../tests/api/network.rs"]
mod network;

use std::pin::pin;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};
use trellis_client::api::PaymentStatus;

use crate::attacks::*;
use crate::network::{Network, VALIDATOR, WATCHER, bob, eventually};

const FIRMS: [(&str, &[&str]); 5] = [
    ("a", &["a-1", "a-w"]),
    ("b", &["b-1"]),
    ("c", &["c-1"]),
    ("d", &["d-1"]),
    ("e", &["e-1", "e-2", "e-3"]),
];
const ROUNDS: usize = 7;
const WINDOW: Duration = Duration::from_secs(3);
/// After each attack, for the node to work off what it had taken on.
const REST: Duration = Duration::from_secs(2);
/// A request that fails, or takes longer, counts as taking this long.
const GIVE_UP: Duration = Duration::from_secs(10);
/// The rate in the operator's guide.
const ATTACKERS_RATE: u32 = 2_000;
const STATEMENT_LINES: u64 = 20_000;
const MAX_SLOWDOWN: f64 = 2.0;
const MAX_GROWTH_MB: u64 = 200;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Attack {
    /// The control, which shows how much the figures vary by themselves.
    Nothing,
    StrangersHeaders,
    ClientsHeaders,
    Trailers,
    IdleConnections,
    BadSignatures,
    Statements,
}

impl Attack {
    const ALL: [Attack; 7] = [
        Attack::Nothing,
        Attack::StrangersHeaders,
        Attack::ClientsHeaders,
        Attack::Trailers,
        Attack::IdleConnections,
        Attack::BadSignatures,
        Attack::Statements,
    ];

    /// Goes on until it is dropped.
    async fn run(self, network: Arc<Network>) {
        let attacker = network.client_with_token(VALIDATOR, "attacker");
        let flood = async |fields, token| {
            let bytes = header_flood(2_000, fields, token);
            let connection = async || {
                loop {
                    let gap = sleep(Duration::from_secs(1));
                    _ = tokio::join!(gap, send_and_drain(network.api(VALIDATOR), &bytes));
                }
            };
            join_all((0..128).map(|_| connection())).await;
        };
        let mut each_second = interval(Duration::from_secs(1));
        match self {
            Attack::Nothing => {}
            Attack::StrangersHeaders => flood(Fields::InHeaders, None).await,
            Attack::ClientsHeaders => flood(Fields::InHeaders, Some("attacker")).await,
            Attack::Trailers => flood(Fields::InTrailers, Some("attacker")).await,
            Attack::IdleConnections => {
                let _open = idle_connections(network.peer_address(VALIDATOR), 2_000).await;
                std::future::pending().await
            }
            Attack::BadSignatures => {
                let payments = badly_signed_payments(475, network.expiry_ms().await);
                let submit = async || {
                    let mut answers = attacker.submit_many(&payments, Duration::ZERO).await.ok()?;
                    while answers.next().await.ok()?.is_some() {}
                    Some(())
                };
                loop {
                    each_second.tick().await;
                    join_all((0..4).map(|_| submit())).await;
                }
            }
            Attack::Statements => loop {
                each_second.tick().await;
                let path = alices_statement();
                join_all((0..200).map(|_| attacker.get::<()>(&path))).await;
            },
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Probe {
    /// From sending a payment to `confirmed`.
    Payment,
    /// An address's balances. It waits for the indexes to have the latest ledger, and so for the disk.
    Balance,
    /// An old ledger's header, which takes a worker thread and nothing else.
    Header,
    /// The same on a new connection.
    Connect,
}

impl Probe {
    const ALL: [Probe; 4] = [
        Probe::Payment,
        Probe::Balance,
        Probe::Header,
        Probe::Connect,
    ];
}

struct Sample {
    probe: Probe,
    wait: Duration,
}

/// The well-behaved client. It sends on schedule, whether or not earlier requests have been answered.
async fn probe_for_a_window(
    network: &Arc<Network>,
    inputs: &mut impl Iterator<Item = u64>,
) -> Vec<Sample> {
    let client = network.client_with_token(VALIDATOR, "other");
    let expiry_ms = now_ms() + network::LIFETIME_MS / 2;
    let mut ticks = interval(Duration::from_millis(3));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (began, mut requests) = (Instant::now(), JoinSet::new());
    for probe in Probe::ALL.into_iter().cycle() {
        ticks.tick().await;
        if began.elapsed() >= WINDOW {
            break;
        }
        let client = match probe {
            Probe::Connect => network.client_with_token(VALIDATOR, "other"),
            _ => client.clone(),
        };
        let payment = (probe == Probe::Payment)
            .then(|| network.pay(inputs.next().unwrap(), 1, expiry_ms, ""));
        let succeeds = async move {
            let Some(payment) = payment else {
                return match probe {
                    Probe::Balance => client.balances(&bob().public()).await.is_ok(),
                    _ => client.ledger_info(1).await.is_ok(),
                };
            };
            let answer = client.submit(&payment, GIVE_UP).await;
            answer.is_ok_and(|answer| matches!(answer.status, PaymentStatus::Confirmed { .. }))
        };
        requests.spawn(async move {
            let sent = Instant::now();
            let succeeded = timeout(GIVE_UP, succeeds).await == Ok(true);
            let wait = if succeeded { sent.elapsed() } else { GIVE_UP };
            Sample { probe, wait }
        });
    }
    requests.join_all().await
}

fn now_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

async fn start_network(attack: Attack) -> Network {
    let mut network = Network::of_firms(&FIRMS, 4, 2 * STATEMENT_LINES);
    let api = &mut network.configs[VALIDATOR].api;
    api.indexes = Some(true);
    api.clients = vec![
        client_entry("attacker", ATTACKERS_RATE),
        client_entry("other", 100_000),
    ];
    network.start_with_max_files(VALIDATOR, 1_024);
    (1..network.configs.len()).for_each(|node| network.start(node));
    if attack == Attack::Statements {
        lengthen_alices_statement(&network, WATCHER, STATEMENT_LINES).await;
    }
    let other = network.client_with_token(VALIDATOR, "other");
    eventually(async || other.balances(&bob().public()).await.ok()).await;
    sleep(REST).await;
    network
}

/// Prints one line, and says whether it is within the bounds.
async fn measure(attack: Attack, attackers: &Runtime) -> bool {
    let network = Arc::new(start_network(attack).await);
    let before_mb = network.peak_memory_mb(VALIDATOR).unwrap();
    let (mut calm, mut attacked, mut inputs) = (Vec::new(), Vec::new(), 0..);
    for _ in 0..ROUNDS {
        calm.extend(probe_for_a_window(&network, &mut inputs).await);
        let (stop, stopped) = tokio::sync::oneshot::channel::<()>();
        let (target, runtime) = (network.clone(), attackers.handle().clone());
        let attacking = std::thread::spawn(move || {
            runtime.block_on(futures_util::future::select(
                pin!(attack.run(target)),
                stopped,
            ));
        });
        attacked.extend(probe_for_a_window(&network, &mut inputs).await);
        drop(stop);
        // It panics if the node has died, which the line below reports.
        _ = attacking.join();
        sleep(REST).await;
    }
    print!("{:18}", format!("{attack:?}"));
    let mut holds = true;
    for probe in Probe::ALL {
        let [calm, attacked] = [&calm, &attacked].map(|samples| p99_ms(samples, probe));
        print!("{calm:9.1} ->{attacked:8.1}");
        holds &= attacked <= MAX_SLOWDOWN * calm;
    }
    let growth_mb = network
        .peak_memory_mb(VALIDATOR)
        .map(|peak| peak - before_mb);
    holds &= growth_mb.is_some_and(|growth_mb| growth_mb < MAX_GROWTH_MB);
    let growth = growth_mb.map_or("it died".into(), |growth_mb| format!("+{growth_mb} MB"));
    println!("{growth:>11}  {}", if holds { "ok" } else { "OVER" });
    holds
}

fn p99_ms(samples: &[Sample], probe: Probe) -> f64 {
    let wanted = samples.iter().filter(|sample| sample.probe == probe);
    let mut waits = Vec::from_iter(wanted.map(|sample| sample.wait));
    waits.sort();
    waits[waits.len() * 99 / 100].as_secs_f64() * 1e3
}

fn main() -> ExitCode {
    let names = Vec::from_iter(
        std::env::args()
            .skip(1)
            .filter(|name| !name.starts_with('-')),
    );
    let is_wanted = |attack: &Attack| names.is_empty() || names.contains(&format!("{attack:?}"));
    let attackers = Builder::new_multi_thread()
        .worker_threads(1)
        .enable_all()
        .build()
        .unwrap();
    let probes = Builder::new_current_thread().enable_all().build().unwrap();
    println!("p99 in ms, without -> with the attack");
    let columns = Probe::ALL.map(|probe| format!("{:>20}", format!("{probe:?}")));
    println!("{:18}{}{:>11}", "Attack", columns.concat(), "Memory");
    let mut all_hold = true;
    for attack in Attack::ALL.into_iter().filter(is_wanted) {
        all_hold &= probes.block_on(measure(attack, &attackers));
    }
    if all_hold {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    }
}
