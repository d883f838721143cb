//! A folder to run commands in, and a devnet in it.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::net::{TcpListener, TcpStream};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::Value;
use tempfile::TempDir;

pub const TRELLIS: &str = env!("CARGO_BIN_EXE_trellis");
const PATIENCE: Duration = Duration::from_secs(120);
const BLOCK: u16 = 20;

pub fn in_repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../..")
        .join(path)
}

pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < PATIENCE, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Free ports that stay this test's while its nodes are down: it holds the one before them, as every test here does.
pub struct Ports {
    pub first: u16,
    _claim: TcpListener,
}

impl Ports {
    pub fn claim() -> Ports {
        Ports::claim_among(15_200..16_000, BLOCK)
    }

    /// `block` counts the port that is held.
    pub fn claim_among(ports: Range<u16>, block: u16) -> Ports {
        let bind = |port| TcpListener::bind(("127.0.0.1", port)).ok();
        let claim = |port| {
            Some(Ports {
                first: port + 1,
                _claim: bind(port)?,
            })
        };
        let mut claimed = ports.step_by(block.into()).filter_map(claim);
        // A trial bind could live on for a moment in a process that another test is starting.
        let is_free = |port| TcpStream::connect(("127.0.0.1", port)).is_err();
        claimed
            .find(|ports| (ports.first..ports.first + block - 1).all(is_free))
            .unwrap()
    }
}

/// Killed when the test ends, however it ends.
pub struct Running(pub Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

/// What a command left: its exit code, its standard output, and that together with its errors.
pub struct Ran {
    pub code: i32,
    pub out: String,
    pub all: String,
}

impl Ran {
    pub fn of(command: &mut Command) -> Ran {
        let output = command.output().unwrap();
        let out = String::from_utf8(output.stdout).unwrap();
        Ran {
            code: output.status.code().unwrap(),
            all: format!("{out}{}", String::from_utf8_lossy(&output.stderr)),
            out,
        }
    }

    #[track_caller]
    pub fn says(self, code: i32, words: &str) -> Ran {
        assert!(
            self.code == code && self.all.contains(words),
            "expected {code} and {words:?}, got {}: {}",
            self.code,
            self.all
        );
        self
    }

    pub fn json(&self) -> Value {
        serde_json::from_str(&self.out).unwrap_or_else(|_| panic!("not JSON: {}", self.all))
    }
}

pub struct User(TempDir);

impl Drop for User {
    /// A failed test's folder stays, with the logs in it.
    fn drop(&mut self) {
        self.0.disable_cleanup(std::thread::panicking());
    }
}

impl User {
    pub fn new() -> User {
        User(tempfile::tempdir().unwrap())
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn read(&self, name: &str) -> String {
        std::fs::read_to_string(self.path(name)).unwrap()
    }

    pub fn write(&self, name: &str, text: &str) {
        std::fs::write(self.path(name), text).unwrap();
    }

    /// The file `NAME.log`, to append to.
    pub fn log(&self, name: &str) -> File {
        let path = self.path(&format!("{name}.log"));
        File::options()
            .create(true)
            .append(true)
            .open(path)
            .unwrap()
    }

    /// With none of the caller's own settings, and the wallet of the devnet in this folder.
    pub fn program(&self, program: &str) -> Command {
        let mut command = Command::new(program);
        let path = format!(
            "{}:{}",
            Path::new(TRELLIS).parent().unwrap().display(),
            std::env::var("PATH").unwrap()
        );
        command
            .current_dir(self.0.path())
            .env_clear()
            .env("PATH", path)
            .env("TRELLIS_HOME", "devnet/wallet");
        command
    }

    pub fn command(&self, line: &str) -> Command {
        let mut command = self.program(TRELLIS);
        command.args(line.split_whitespace());
        command
    }

    pub fn run(&self, line: &str) -> Ran {
        Ran::of(&mut self.command(line))
    }

    #[track_caller]
    pub fn ok(&self, line: &str) -> Ran {
        self.run(line).says(0, "")
    }

    pub fn balance(&self, owner: &str) -> String {
        let reply = self.ok(&format!("wallet balance {owner} --json")).json();
        reply["balances"][0]["amount"]
            .as_str()
            .unwrap_or("nothing")
            .into()
    }
}

/// `networks/quick.toml`, running.
pub struct Devnet {
    pub process: Running,
    _output: BufReader<ChildStdout>,
    /// The ledger of its first payment.
    pub first_ledger: u64,
}

impl Devnet {
    pub fn start(user: &User, ports: &Ports) -> Devnet {
        let network = std::fs::read_to_string(in_repository("networks/quick.toml")).unwrap();
        Devnet::of(user, ports, &network)
    }

    /// Any other network, given as the text of its file.
    pub fn of(user: &User, ports: &Ports, network: &str) -> Devnet {
        user.write("network.toml", network);
        let mut command = user.command(&format!(
            "devnet --network network.toml --port {} --for 600",
            ports.first
        ));
        let mut process = Running(command.stdout(Stdio::piped()).spawn().unwrap());
        let mut output = BufReader::new(process.0.stdout.take().unwrap());
        let ledger = |line: String| {
            line.strip_prefix("confirmed in ledger ")?
                .split(' ')
                .next()?
                .parse()
                .ok()
        };
        let first_ledger = (&mut output)
            .lines()
            .find_map(|line| ledger(line.unwrap()))
            .expect("no payment was confirmed");
        Devnet {
            process,
            _output: output,
            first_ledger,
        }
    }
}

/// The API of a devnet's node. They are north-1, north-w1, east-1, south-1 and west-1.
pub fn api(ports: &Ports, node: u16) -> String {
    format!("http://127.0.0.1:{}", ports.first + 2 * node)
}
