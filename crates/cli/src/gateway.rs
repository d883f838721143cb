//! `trellis gateway`: setting up a firm's gateway, running it, and working on its books.

pub mod certificate;
mod customers;
mod log;
mod motion;
mod office;
mod rebuild;
mod settings;
mod wind_up;

use std::fs::OpenOptions;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::Serialize;
use serde_json::json;
pub use trellis_gateway::config::CONFIG;
use trellis_gateway::config::{Config, Scope, Token};
use trellis_gateway::{Applicant, Day, IfInDoubt, Office, Operator};
use trellis_ledger::Hash;
use trellis_node::key_file;
use trellis_node::start_plain_log;

use crate::files;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    /// Run the gateway with this configuration
    #[arg(default_value = CONFIG)]
    config: PathBuf,
    /// Stop when standard input closes, as it does when a supervisor that holds its other end dies
    #[arg(long)]
    stop_with_stdin: bool,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make a folder with a new seed and a configuration
    Init(InitArgs),
    /// With a firm's admin key, let a gateway hold an account, and vouch for it to other firms
    Certify(certificate::Args),
    /// Add a token to a configuration, and print it. It counts from the gateway's next SIGHUP or start
    Token {
        config: PathBuf,
        /// Who it is for
        name: String,
        #[arg(required = true, help = format!("Some of: {}", Scope::ALL.map(|it| it.to_string()).join(", ")))]
        scopes: Vec<Scope>,
    },
    /// Create or change customers from CSV with the columns id, phone, name and accepts_remittances, and print their addresses
    Import {
        config: PathBuf,
        file: PathBuf,
        /// Also credit the money that reached their addresses before the books had them. It needs a node with indexes
        #[arg(long)]
        sweep: bool,
    },
    /// Check a day's totals, and every customer's balances, against the ledger. Exits with 1 if any differ
    Reconcile {
        config: PathBuf,
        /// Such as 2027-01-31 [default: today, in UTC]
        #[arg(long)]
        day: Option<Day>,
        #[arg(long)]
        json: bool,
        /// CSV with the column id, from the firm's own records. It finds money of customers that the books lack
        #[arg(long, value_name = "FILE")]
        customers: Option<PathBuf>,
    },
    /// List the signs that someone else has a seed. Exits with 1 if there are any
    Alarms {
        config: PathBuf,
        /// First mark those up to this ledger as seen
        #[arg(long, value_name = "LEDGER")]
        seen: Option<u64>,
    },
    /// Write the file with which a supervisor can read the books from the ledger
    ViewKey(log::ViewKeyArgs),
    /// Print the firm's records, and its transfers' results, as lines of JSON. It needs no database
    Records(log::RecordsArgs),
    /// Check that nothing in the audit log has been changed or removed. Exits with 1 if it has
    Audit { config: PathBuf },
    /// Add a customer's signature to a motion that makes its address an asset's issuer
    SignMotion(motion::Args),
    /// Move the account and all customers to the next seed, which must be beside `seed_file` at every gateway. With no new seed, move an account to the newest version of the records. No gateway need stop
    Rotate { config: PathBuf },
    /// Post the books again after a restart of the network has given up ledgers, and list what is lost. Stop the gateways first
    Rebuild {
        config: PathBuf,
        /// Begin at this checkpoint, and not at the account's opening
        #[arg(long, value_name = "FILE")]
        from: Option<PathBuf>,
    },
    /// Write a file from which a rebuild can begin into a folder, and print its path. No gateway need stop
    Checkpoint { config: PathBuf, folder: PathBuf },
    /// Move books from before accounts onto one. Stop the old gateways first. A start does the same, unless the books are in doubt
    Upgrade(UpgradeArgs),
    /// Pay each customer's whole balance to an address, from CSV with the columns id and address. Exits with 1 if any money is left
    WindUp(wind_up::Args),
    /// Move SQLite books into an empty PostgreSQL database. Stop the gateway first
    Move {
        config: PathBuf,
        /// A postgres:// URL
        to: String,
    },
}

#[derive(clap::Args)]
struct UpgradeArgs {
    config: PathBuf,
    /// Say that the firm never had newer books than these, although they are in doubt
    #[arg(long, group = "word")]
    newest_books: bool,
    /// Say that newer books were lost, as when these are from a backup or an image. New idempotency keys then need a prefix
    #[arg(long, group = "word")]
    restored_books: bool,
    /// Say that the old books and all their backups are lost, and begin with none. New idempotency keys then need a prefix
    #[arg(long, group = "word")]
    without_books: bool,
}

#[derive(clap::Args)]
struct InitArgs {
    dir: PathBuf,
    /// The hash of the genesis, from a source that you trust
    #[arg(long)]
    network: Hash,
    /// Your firm's name in the trust map, or NAME.SPONSOR if a member sponsors it
    #[arg(long)]
    firm: String,
    /// A node's API. Give several; reconciling needs one with indexes
    #[arg(long = "node", value_name = "URL", required = true)]
    nodes: Vec<String>,
    /// A postgres:// URL [default: an SQLite file in the folder]
    #[arg(long, value_name = "URL")]
    database: Option<String>,
    #[arg(long, default_value = "127.0.0.1:7300")]
    listen: SocketAddr,
}

pub fn run(args: Args) -> Result<ExitCode> {
    match args.command {
        None => return serve(&args.config, args.stop_with_stdin),
        Some(Command::Init(args)) => init(args)?,
        Some(Command::Certify(args)) => certificate::write(&args)?,
        Some(Command::Token {
            config,
            name,
            scopes,
        }) => add_token(&config, &name, &scopes)?,
        Some(Command::Import {
            config,
            file,
            sweep,
        }) => block_on(customers::import(
            &Config::load(&config)?,
            &file,
            sweep,
            &operator(),
        ))?,
        Some(Command::Reconcile {
            config,
            day,
            json,
            customers,
        }) => {
            let day = day.unwrap_or_else(Day::today);
            return in_present_office(&config, async |office| {
                office::reconcile(office, day, json, customers.as_deref()).await
            });
        }
        Some(Command::Alarms { config, seen: None }) => {
            return in_present_office(&config, office::list_alarms);
        }
        Some(Command::Alarms {
            config,
            seen: Some(ledger),
        }) => {
            return as_operator(&config, async |it| {
                it.see_alarms(ledger).await?;
                office::list_alarms(&it.office).await
            });
        }
        Some(Command::ViewKey(args)) => block_on(log::write_view_key(args))?,
        Some(Command::Records(args)) => block_on(log::print_records(args))?,
        Some(Command::Audit { config }) => return in_office(&config, office::check_audit),
        Some(Command::SignMotion(args)) => {
            in_office(&args.config, async |it| motion::sign(it, &args).await)?
        }
        Some(Command::Checkpoint { config, folder }) => in_office(&config, async |office| {
            let path = office
                .write_checkpoint(&folder, &rebuild::show_progress())
                .await?;
            println!("{}", path.display());
            Ok(())
        })?,
        Some(Command::Rebuild { config, from }) => block_on(async {
            let (config, show) = (Config::load(&config)?, rebuild::show_progress());
            let operator =
                trellis_gateway::rebuild(&config, from.as_deref(), &show, rebuild::print).await?;
            announce_command(&operator.office).await
        })?,
        Some(Command::Rotate { config }) => {
            let seed = as_operator(&config, async |it| Ok(it.rotate().await?))?;
            match seed {
                0 => println!("The account has the newest version of the records. Give each supervisor a new view key."),
                _ => println!(
                    "The account has the key of seed {seed}, and every customer has its address under that seed.
Restart each gateway with the new certificate, so that it deals with partners under that seed too."
                ),
            }
        }
        Some(Command::WindUp(args)) => {
            return as_operator(&args.config, async |it| wind_up::run(it, &args).await);
        }
        Some(Command::Move { config, to }) => {
            in_office(&config, async |_| {
                Ok(trellis_gateway::move_books(&Config::load(&config)?, &to).await?)
            })?;
            println!(
                "The books have moved. Set `database` in {} to that URL, and start the gateway.",
                config.display()
            );
        }
        Some(Command::Upgrade(args)) => upgrade(&args)?,
    }
    Ok(ExitCode::SUCCESS)
}

fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    // A gateway's tasks end only with the process. A runtime that shuts down would make them panic.
    Box::leak(Box::new(trellis_gateway::request_threads::new_runtime(
        "loops",
    )?))
    .block_on(work)
}

fn in_office<T>(config: &Path, work: impl AsyncFnOnce(&Office) -> Result<T>) -> Result<T> {
    let config = Config::load(config)?;
    block_on(async {
        let office = trellis_gateway::open_office(&config).await?;
        announce_command(&office).await?;
        work(&office).await
    })
}

/// For a command that gives an all-clear.
fn in_present_office<T>(config: &Path, work: impl AsyncFnOnce(&Office) -> Result<T>) -> Result<T> {
    block_on(async { Ok(trellis_gateway::catch_up(&Config::load(config)?).await?) })?;
    in_office(config, work)
}

/// For a command that needs books which have caught up.
fn as_operator<T>(config: &Path, work: impl AsyncFnOnce(&Operator) -> Result<T>) -> Result<T> {
    let config = Config::load(config)?;
    block_on(async {
        let operator = Operator::start(&config).await?;
        announce_command(&operator.office).await?;
        work(&operator).await
    })
}

async fn announce_command(office: &Office) -> Result<()> {
    // A database's URL may hold a password.
    let shown = |word: String| match word.contains("://") {
        true => "URL".into(),
        false => word,
    };
    let command = Vec::from_iter(std::env::args().skip(1).map(shown)).join(" ");
    let detail = json!({ "command": command });
    Ok(office
        .announce(&operator(), "ran a command", &detail)
        .await?)
}

/// Who the audit log says is at work. It is the operator's own word, since whoever can run a command has the seed.
fn operator() -> String {
    let name = ["SUDO_USER", "USER"]
        .into_iter()
        .find_map(|name| std::env::var(name).ok());
    name.unwrap_or_else(|| "unknown".into())
}

fn serve(config: &Path, stop_with_stdin: bool) -> Result<ExitCode> {
    let config = Config::load(config)?;
    let _log = start_plain_log();
    // Each request that waits for its payment may have a connection of its own.
    let files = getrlimit(Resource::Nofile);
    let _ = setrlimit(
        Resource::Nofile,
        Rlimit {
            current: files.maximum,
            ..files
        },
    );
    if stop_with_stdin {
        std::thread::spawn(|| {
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
            std::process::exit(0)
        });
    }
    block_on(async {
        let Err(error) = trellis_gateway::serve(config).await;
        ensure!(error.may_pass(), error);
        eprintln!("error: {error}");
        Ok(ExitCode::FAILURE)
    })
}

fn upgrade(args: &UpgradeArgs) -> Result<()> {
    let config = Config::load(&args.config)?;
    let if_in_doubt = match (args.restored_books, args.newest_books) {
        (true, _) => IfInDoubt::AssumeLoss,
        (_, true) => IfInDoubt::GoOn,
        _ => IfInDoubt::Refuse,
    };
    let _log = start_plain_log();
    let is_upgraded = block_on(async {
        if args.without_books {
            trellis_gateway::upgrade_without_books(&config).await?;
            return Ok(true);
        }
        Ok(trellis_gateway::upgrade_books(&config, if_in_doubt).await?)
    })?;
    if is_upgraded {
        // It loads the base, and puts the command in the audit log.
        as_operator(&args.config, async |_| Ok(()))?;
        println!("The books are on the account. Start the gateways.");
    } else {
        println!("That database has no books from before accounts, so nothing was changed.");
    }
    Ok(())
}

fn init(args: InitArgs) -> Result<()> {
    trellis_gateway::firm_name::check(&args.firm)?;
    let mut config = Config::new(args.network, &args.firm, args.nodes, args.listen);
    config.database = args.database.unwrap_or(config.database);
    config.check_database(&args.dir)?;
    let applicant = create(&args.dir, &config)?;
    config.path = args.dir.join(CONFIG);
    let (certify, seed) = (applicant.command(&config), args.dir.join(&config.seed_file));
    let (path, seed) = (config.path.display(), seed.display());
    println!(
        "Wrote {path}. Back up {seed} now: whoever has it has the customers' money, and without it nobody has.

Have the holder of the firm's admin key run this, which lets the gateway open its account:

  {certify}

Then:

  trellis gateway token {path} back-end read customers pay
  trellis gateway {path}"
    );
    Ok(())
}

/// Writes a new seed and `config` into `dir`, and returns what the firm's admin must certify.
pub fn create(dir: &Path, config: &Config) -> Result<Applicant> {
    files::make_folder(dir)?;
    let (path, seed) = (dir.join(CONFIG), key_file::generate());
    ensure!(
        !path.exists(),
        "{} exists already; choose another folder",
        path.display()
    );
    key_file::write(&dir.join(&config.seed_file), &seed)?;
    trellis_gateway::note_new_seed(dir, &seed.seed())?;
    // It may hold passwords.
    let mut file = OpenOptions::new()
        .write(true)
        .create_new(true)
        .mode(0o600)
        .open(&path)?;
    file.write_all(settings::explained(config)?.as_bytes())?;
    Ok(Applicant::for_new_gateway(&seed.seed()))
}

fn add_token(path: &Path, name: &str, scopes: &[Scope]) -> Result<()> {
    #[derive(Serialize)]
    struct Addition {
        token: [Token; 1],
    }
    Token::check_name(name)?;
    let is_new = Config::load(path)?
        .tokens
        .iter()
        .all(|token| token.name != name);
    ensure!(
        is_new,
        "{} has a token called {name} already; delete that one first",
        path.display()
    );
    let secret = hex::encode(rand::random::<[u8; 24]>());
    let addition = toml::to_string(&Addition {
        token: [Token::new(name, &secret, scopes)],
    })?;
    write!(OpenOptions::new().append(true).open(path)?, "\n{addition}")?;
    println!("{secret}");
    Ok(())
}

#[cfg(test)]
mod tests {
    use clap::Subcommand;

    use super::{Command, Scope};

    #[test]
    fn the_help_lists_every_scope() {
        let mut commands = Command::augment_subcommands(clap::Command::new("gateway"));
        let help = commands.find_subcommand_mut("token").unwrap().render_help();
        for scope in Scope::ALL {
            assert!(help.to_string().contains(&scope.to_string()), "{scope}");
        }
    }
}
