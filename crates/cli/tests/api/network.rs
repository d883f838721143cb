//! Two validators that need each other, and a watcher, closing ledgers ten times a second.

use std::fs::File;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use tokio::net::TcpSocket;
use trellis_client::api::{Answer, PaymentStatus};
use trellis_client::{Client, ClientOptions};
use trellis_ledger::trust::{Firm, NamedQuorumSet, Node, Role, TrustMap};
use trellis_ledger::{
    Asset, Charter, Domain, Genesis, Hash, Output, Payment, PaymentBuilder, SecretKey,
};
use trellis_node::api::ApiConfig;
use trellis_node::{DataFolder, LinksConfig, NodeConfig, key_file};
use trellis_store::{Folder, write_genesis};

pub const VALIDATOR: usize = 0;
pub const WATCHER: usize = 1;
pub const OTHER: usize = 2;
/// Alice owns the first outputs: this many, of 10.00 each.
pub const FIRST_OUTPUTS: u64 = 3_000;
pub const LIFETIME_MS: u64 = 20_000;
/// Long enough for anything, however busy the machine.
pub const PATIENCE: Duration = Duration::from_secs(120);

const TWO_FIRMS: &[(&str, &[&str])] = &[("a", &["a-1", "a-w"]), ("b", &["b-1"])];

pub fn alice() -> SecretKey {
    SecretKey::from_seed([1; 32])
}

pub fn bob() -> SecretKey {
    SecretKey::from_seed([2; 32])
}

pub fn admin(firm: &str) -> SecretKey {
    SecretKey::from_seed(Domain::new("admin").hash(firm.as_bytes()).0)
}

/// It does not listen. A process that another test is starting holds a copy of it for a moment, and a listener there
/// would take our first connection, or keep our node from its port.
fn reserve_port(host: Ipv4Addr) -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket
        .set_reuseaddr(true)
        .and_then(|()| socket.bind((host, 0).into()))
        .unwrap();
    socket
}

pub struct Network {
    pub genesis: Genesis,
    pub id: Hash,
    pub configs: Vec<NodeConfig>,
    running: Vec<Option<Child>>,
    pub folder: tempfile::TempDir,
}

impl Network {
    pub fn found() -> Network {
        Network::found_with(FIRST_OUTPUTS)
    }

    pub fn found_with(first_outputs: u64) -> Network {
        Network::of_firms(TWO_FIRMS, 2, first_outputs)
    }

    pub fn found_at_protocol(protocol: u16) -> Network {
        Network::new(TWO_FIRMS, 2, FIRST_OUTPUTS, protocol)
    }

    /// Each firm has the named nodes, and needs `need` of all the firms. A watcher's name ends in `w`.
    pub fn of_firms(firms: &[(&str, &[&str])], need: u32, first_outputs: u64) -> Network {
        Network::new(firms, need, first_outputs, Charter::default().protocol)
    }

    fn new(firms: &[(&str, &[&str])], need: u32, first_outputs: u64, protocol: u16) -> Network {
        // A loopback address of its own, so that no other test can take a port while its node is down.
        let host = Ipv4Addr::new(
            127,
            rand::random_range(1..255),
            rand::random(),
            rand::random_range(1..255),
        );
        let nodes = Vec::from_iter(
            firms
                .iter()
                .flat_map(|(firm, nodes)| nodes.iter().map(move |node| (*firm, *node))),
        );
        let count = nodes.len();
        let sockets = Vec::from_iter((0..2 * count).map(|_| reserve_port(host)));
        let ports = Vec::from_iter(sockets.iter().map(|socket| socket.local_addr().unwrap()));
        let folder = tempfile::tempdir().unwrap();
        let keys = Vec::from_iter((0..count).map(|_| key_file::generate()));
        let node = |number: usize| {
            let (firm, name) = nodes[number];
            let role = if name.ends_with('w') {
                Role::Watcher
            } else {
                Role::Validator
            };
            Node::new(firm, name, role, &ports[number].to_string(), &keys[number])
        };
        let firm = |(name, _): &(&str, _)| Firm {
            name: name.to_string(),
            admin: admin(name).public(),
            trusts: NamedQuorumSet::of_firms(need, firms.iter().map(|(name, _)| *name)),
            nodes: (0..count)
                .filter(|number| nodes[*number].0 == *name)
                .map(node)
                .collect(),
        };
        let firms = firms.iter().map(firm).collect();
        let mut genesis = Genesis {
            name: "test".into(),
            close_time_ms: 0,
            charter: Charter {
                // The default pace and window, but without rests, since these tests wait for empty ledgers.
                ledger_ms: 1,
                max_lifetime_ms: LIFETIME_MS,
                protocol,
                ..Charter::default()
            },
            assets: vec![Asset {
                code: "USD".into(),
                decimals: 2,
                freezable: false,
                issuer: alice().public(),
                supply: 0,
            }],
            map: TrustMap { firms },
            output_count: 0,
            chunks: Vec::new(),
        };
        let first = Output {
            owner: alice().public(),
            asset: 0,
            amount: 1_000,
        };
        let outputs = genesis.fund(&vec![first; first_outputs as usize]).unwrap();
        let (id, founding) = (genesis.hash(), folder.path().join("genesis"));
        write_genesis(
            Arc::new(Folder::new(&founding).unwrap()),
            &genesis,
            &outputs,
        )
        .unwrap();
        let configure = |number: usize| {
            let [key_file, data] =
                ["key", "data"].map(|name| folder.path().join(format!("{name}{number}")));
            key_file::write(&key_file, &keys[number]).unwrap();
            DataFolder::init(&data, id, keys[number].public(), &founding).unwrap();
            let api = ApiConfig {
                listen: ports[count + number],
                ..ApiConfig::default()
            };
            // A node that has lost its whole disk no longer knows where its peers are.
            let links = LinksConfig {
                seeds: vec![ports[(number + 1) % count].to_string()],
                ..LinksConfig::default()
            };
            NodeConfig {
                key_file,
                data,
                api,
                links,
                ..NodeConfig::new(id)
            }
        };
        Network {
            configs: (0..count).map(configure).collect(),
            genesis,
            id,
            running: (0..count).map(|_| None).collect(),
            folder,
        }
    }

    pub async fn running() -> Network {
        Network::found().run().await
    }

    pub async fn run(mut self) -> Network {
        (0..3).for_each(|node| self.start(node));
        for node in 0..3 {
            let node = self.client(node);
            eventually(async || node.get::<serde_json::Value>("/v1/ledgers/2").await.ok()).await;
        }
        self
    }

    pub fn save_config(&self, node: usize) -> PathBuf {
        let file = self.folder.path().join(format!("node{node}.toml"));
        self.configs[node].save(&file).unwrap();
        file
    }

    pub fn command(&self, node: usize) -> Command {
        // To see what another build does under the same tests.
        let program = std::env::var_os("TRELLIS_PROGRAM");
        let mut command = Command::new(program.unwrap_or(env!("CARGO_BIN_EXE_trellis").into()));
        command
            .args(["node", "--stop-with-stdin"])
            .arg(self.save_config(node))
            .stdin(Stdio::piped());
        command
    }

    pub fn start(&mut self, node: usize) {
        self.spawn(node, self.command(node));
    }

    /// With a hard limit on open files, which the node cannot raise.
    pub fn start_with_max_files(&mut self, node: usize, max_files: usize) {
        let (plain, mut limited) = (self.command(node), Command::new("sh"));
        limited
            .args(["-c", &format!("ulimit -n {max_files} && exec \"$@\""), "sh"])
            .arg(plain.get_program())
            .args(plain.get_args())
            .stdin(Stdio::piped());
        self.spawn(node, limited);
    }

    fn spawn(&mut self, node: usize, mut command: Command) {
        let log = File::create(self.log_file(node)).unwrap();
        self.running[node] = Some(command.stdout(Stdio::null()).stderr(log).spawn().unwrap());
    }

    fn log_file(&self, node: usize) -> PathBuf {
        self.folder.path().join(format!("node{node}.log"))
    }

    /// What the node has logged since it last started.
    pub fn log(&self, node: usize) -> String {
        std::fs::read_to_string(self.log_file(node)).unwrap()
    }

    fn pid(&self, node: usize) -> Pid {
        Pid::from_child(self.running[node].as_ref().unwrap())
    }

    pub fn signal(&self, node: usize, signal: Signal) {
        kill_process(self.pid(node), signal).unwrap();
    }

    /// `None` if the node has died.
    pub fn peak_memory_mb(&self, node: usize) -> Option<u64> {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.pid(node))).unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
        let peak_kb: u64 = peak?.trim_end_matches("kB").trim().parse().unwrap();
        Some(peak_kb / 1_000)
    }

    pub fn open_files(&self, node: usize) -> usize {
        let files = std::fs::read_dir(format!("/proc/{}/fd", self.pid(node)));
        files.unwrap().count()
    }

    /// Where the node listens for its peers.
    pub fn peer_address(&self, node: usize) -> SocketAddr {
        let mut nodes = self.genesis.map.firms.iter().flat_map(|firm| &firm.nodes);
        nodes.nth(node).unwrap().address.parse().unwrap()
    }

    pub fn kill(&mut self, node: usize) {
        if let Some(mut child) = self.running[node].take() {
            child.kill().unwrap();
            child.wait().unwrap();
        }
    }

    pub fn api(&self, node: usize) -> SocketAddr {
        self.configs[node].api.listen
    }

    pub fn client(&self, node: usize) -> Client {
        let options = ClientOptions {
            timeout: PATIENCE,
            ..ClientOptions::default()
        };
        Client::with_options(&self.api(node).to_string(), options).unwrap()
    }

    pub fn client_with_token(&self, node: usize, token: &str) -> Client {
        let options = ClientOptions {
            token: Some(token.into()),
            timeout: PATIENCE,
            ..ClientOptions::default()
        };
        Client::with_options(&self.api(node).to_string(), options).unwrap()
    }

    /// As late an expiry as a ledger takes now.
    pub async fn expiry_ms(&self) -> u64 {
        eventually(async || self.client(OTHER).network().await.ok())
            .await
            .close_time_ms
            + LIFETIME_MS
    }

    /// Alice pays Bob `amount` out of one output of 10.00.
    pub fn pay(&self, input: u64, amount: u64, expiry_ms: u64, reference: &str) -> Payment {
        let output = |(key, amount): (SecretKey, u64)| Output {
            owner: key.public(),
            asset: 0,
            amount,
        };
        let outputs = [(bob(), amount), (alice(), 1_000 - amount)]
            .map(output)
            .into();
        let payment = PaymentBuilder {
            expiry_ms,
            inputs: vec![input],
            outputs,
            reference: reference.into(),
            ..Default::default()
        };
        payment.sign(&self.id, &[&alice()]).unwrap()
    }

    /// Sends the same bytes until the answer is final, as any client should.
    pub async fn settle(&self, node: usize, payment: &Payment) -> PaymentStatus {
        let submit = async || {
            self.client(node)
                .submit(payment, Duration::from_secs(30))
                .await
                .ok()
        };
        eventually(async || {
            submit()
                .await
                .map(|Answer { status, .. }| status)
                .filter(PaymentStatus::is_final)
        })
        .await
    }

    /// The whole reply to a request in HTTP/1.1.
    pub fn raw(&self, node: usize, request_line: &str, rest: &str) -> String {
        let mut socket = TcpStream::connect(self.api(node)).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        write!(
            socket,
            "{request_line} HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n{rest}"
        )
        .unwrap();
        let mut reply = Vec::new();
        // A node that refuses a request may reset the connection after its reply.
        _ = socket.read_to_end(&mut reply);
        String::from_utf8_lossy(&reply).into()
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        (0..self.running.len()).for_each(|node| self.kill(node));
        if std::thread::panicking() {
            for node in 0..self.running.len() {
                let log = std::fs::read_to_string(self.log_file(node)).unwrap_or_default();
                let lines = Vec::from_iter(log.lines());
                let last = lines[lines.len().saturating_sub(10)..].join("\n");
                eprintln!("the end of node {node}'s log:\n{last}");
            }
        }
    }
}

pub async fn eventually<T>(mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(outcome) = attempt().await {
            return outcome;
        }
        assert!(began.elapsed() < PATIENCE, "it never happened");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
