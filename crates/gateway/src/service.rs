//! Builds a gateway's parts from its configuration, and runs them.
//!
//! There is no orderly shutdown, because none is needed: being killed is the only way that a gateway stops.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinSet;
use trellis_books::AccountView;
use trellis_books::rows::{Head, Stage};
use trellis_client::wallet::Nodes;
use trellis_client::{Client, ClientOptions};
use trellis_net::TlsCertificate;

use crate::SetupError;
use crate::api::{Api, Probe};
use crate::books::{Books, Owner};
use crate::certificates::Certificates;
use crate::config::{Config, read_file};
use crate::core_ledger::CoreLedger;
use crate::database::{Database, DatabaseError};
use crate::door::Door;
use crate::expiry::end_expired;
use crate::follower::{Follower, Vouching};
use crate::forgotten_keys::ForgottenKeys;
use crate::giving_up::PATIENCE;
use crate::http::Port;
use crate::intake::Intake;
use crate::metrics::Metrics;
use crate::office::Office;
use crate::orders::Orders;
use crate::partner_api::{Authorizer, Desk, Issuer, PartnerServer, Payees};
use crate::partners::{Cards, Contacts, Identity, Partners};
use crate::payouts::Payouts;
use crate::policy::InForce;
use crate::recalls::Recalls;
use crate::receipts::Receipts;
use crate::reload::Reloader;
use crate::remittances::{Claims, Counterparts, KnownPrices, Remittances, keep_details};
use crate::request_threads::requests;
use crate::reviewer::Reviewer;
use crate::rotation::Rotation;
use crate::seeds::Seeds;
use crate::submitter::Submitter;
use crate::sweeper::{OlderOutputs, Sweeper};
use crate::treasury::Treasury;
use crate::unscreened::hold_as_rules_change;
use crate::upgrade::{self, IfInDoubt};
use crate::webhooks::{Webhooks, gateway_name, heed_events, pass_over_events, record_deliveries};
use crate::{account, moving, new_seed};

/// Books that follow the ledger, and a writer for them. It has no ports, and stops when it is dropped.
pub struct Engine {
    pub books: Arc<Books>,
    pub intake: Intake,
    pub nodes: Vec<Client>,
    pub(crate) policy: InForce,
    sweeper: Sweeper,
    pub metrics: Arc<Metrics>,
    pub tasks: JoinSet<Infallible>,
}

impl Engine {
    pub async fn start(config: &Config) -> Result<Engine, SetupError> {
        let (books, nodes) = open(config).await?;
        let (metrics, mut tasks) = (
            Arc::new(Metrics::new(books.saving_seconds())),
            JoinSet::new(),
        );
        let intake = Intake::new(books.clone(), nodes.clone(), metrics.clone(), &mut tasks);
        let follower = Follower::new(books.clone(), config, metrics.clone());
        let sweeper = Sweeper {
            books: books.clone(),
            submitter: Submitter::new(&nodes),
        };
        tasks.spawn(books.clone().watch_saver());
        tasks.spawn(follower.run(nodes.clone()));
        tasks.spawn(sweeper.clone().run_for_genesis(nodes.clone()));
        tasks.spawn(sweeper.clone().run());
        Ok(Engine {
            sweeper,
            policy: InForce::new(books.clone(), config),
            books,
            intake,
            nodes,
            metrics,
            tasks,
        })
    }

    pub(crate) fn why_behind(&self) -> SetupError {
        (self.books.why_stopped()).map_or(SetupError::NotCaughtUp, SetupError::Config)
    }

    pub(crate) fn older_outputs(&self) -> Result<OlderOutputs, SetupError> {
        Ok(OlderOutputs {
            sweeper: self.sweeper.clone(),
            intake: self.intake.clone(),
            nodes: Nodes::new(self.nodes.clone())?,
        })
    }
}

/// For reading the books beside a gateway, running or not.
pub async fn open_office(config: &Config) -> Result<Office, SetupError> {
    let (books, nodes) = open(config).await?;
    match books.database.await_promise().await {
        Err(DatabaseError::Behind) => tracing::warn!(
            "the books lack the last ledgers that a gateway has answered from; it saves them when it runs"
        ),
        awaited => awaited?,
    }
    Ok(Office::new(books, Nodes::new(nodes)?))
}

/// Posts the ledgers that the nodes have by now, unless a gateway has. A check of books that are behind would pass them wrongly.
pub async fn catch_up(config: &Config) -> Result<(), SetupError> {
    let (books, nodes) = open(config).await?;
    let survey = async || {
        account::Network::reach(config, &nodes)
            .await?
            .survey()
            .await
    };
    let newest = crate::giving_up::persist(survey).await?.header;
    // By its time, since books on a chain that was given up may have more ledgers than the network.
    let has_it =
        |head: &Head| head.stage == Stage::Live && head.close_time_ms >= newest.close_time_ms;
    if has_it(&books.head().await?) {
        return Ok(());
    }
    let engine = Engine::start(config).await?;
    let mut postings = engine.books.postings();
    while !has_it(&postings.borrow_and_update()) {
        let posted = tokio::time::timeout(PATIENCE, postings.changed()).await;
        let _ = posted.map_err(|_| engine.why_behind())?;
    }
    Ok(())
}

/// What it takes to read the account's log, and the nodes that have it. It opens no database.
pub async fn view_account(config: &Config) -> Result<(AccountView, Vec<Client>), SetupError> {
    let (seeds, nodes) = (Seeds::read(&config.seed_file).await?, connect(config)?);
    let survey = account::Network::reach(config, &nodes)
        .await?
        .survey()
        .await?;
    let found = survey.account(config.sponsor(), seeds.first().account_tag());
    let why = "the nodes show no account of this gateway; start it once first";
    let found = found.ok_or_else(|| SetupError::Config(why.into()))?;
    let view = AccountView {
        network: config.network,
        account: found.address,
        view_keys: seeds.view_keys(found.profile.origin.tag),
    };
    Ok((view, nodes))
}

/// Moves books from before accounts onto one, and says whether there were any.
pub async fn upgrade_books(config: &Config, if_in_doubt: IfInDoubt) -> Result<bool, SetupError> {
    upgrade::run(
        config,
        &Database::new(&config.database)?,
        &connect(config)?,
        if_in_doubt,
    )
    .await
}

/// Opens the account of a firm that has lost its books from before accounts, and every backup of them.
pub async fn upgrade_without_books(config: &Config) -> Result<(), SetupError> {
    upgrade::refuse_old_books(&Database::new(&config.database)?).await?;
    let (seeds, nodes) = (Seeds::read(&config.seed_file).await?, connect(config)?);
    let network = account::Network::reach(config, &nodes).await?;
    (account::begin_empty(&network, &seeds, Some(account::new_key_prefix())).await).map(drop)
}

/// Runs until it is dropped. It waits for a database that is down, and for a node if the books are new.
pub async fn serve(config: Config) -> Result<Infallible, SetupError> {
    trellis_net::open_files::raise_limit();
    let hangups = signal(SignalKind::hangup()).expect("SIGHUP can be caught");
    let (mut engine, certificates) = start_patiently(&config).await?;
    tracing::info!(firm = config.firm, listen = %config.listen, "the gateway is running");
    let reloader = Reloader {
        first: config,
        certificates,
        books: engine.books,
        intake: engine.intake,
        policy: engine.policy,
        metrics: engine.metrics,
    };

    // A task ends only by a bug. Going on without it would be worse than being restarted.
    let ended = tokio::select! {
        error = reloader.run(hangups) => return Err(error),
        ended = engine.tasks.join_next() => ended,
    };
    let Some(Err(failure)) = ended else {
        unreachable!("tasks never return")
    };
    std::panic::resume_unwind(failure.into_panic())
}

async fn start_patiently(config: &Config) -> Result<(Engine, Certificates), SetupError> {
    let start = async || {
        Database::new(&config.database)?.keep_log().await?;
        upgrade_books(config, IfInDoubt::Refuse).await?;
        let mut engine = Engine::start(config).await?;
        let certificates = add_services(config, &mut engine).await?;
        Ok::<_, SetupError>((engine, certificates))
    };
    loop {
        match start().await {
            Err(error) if error.may_retry() => tracing::warn!(%error, "cannot open the books yet"),
            started => return started,
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

/// Adds the ports, and all else that a command does not run, to the engine's tasks.
async fn add_services(config: &Config, engine: &mut Engine) -> Result<Certificates, SetupError> {
    if engine.books.is_being_rebuilt().await? {
        return Err(SetupError::RebuildUnfinished);
    }
    let older = engine.older_outputs()?;
    let Engine {
        books,
        intake,
        nodes,
        metrics,
        policy,
        tasks,
        ..
    } = engine;
    (books.check_audit_anchor())
        .map_err(|cause| SetupError::file(&config.audit_mark_file, cause))?;
    books.own_spare().await?;
    books.begin_checksum().await?;
    let audited = books.audit("gateway", "started", &config.audited()).await;
    audited.map_err(|_| SetupError::Unaudited)?;
    books.await_recalls_anew().await?;
    let http = crate::http::client(read_roots(config)?.as_deref())?;
    let tls =
        (config.tls.as_ref()).map(|it| TlsCertificate::read(&it.certificate_file, &it.key_file));
    let mut certificates = Certificates {
        tls: tls.transpose()?,
        partner: None,
    };
    let screening_url = config.screening_url().cloned();
    let webhooks =
        (config.webhook.as_ref()).map(|hook| Webhooks::new(hook, screening_url, http.clone()));
    let webhooks = webhooks.transpose()?.map(Arc::new);
    let name = gateway_name(config.listen);
    tasks.spawn(books.clone().tend_spare(name.clone(), config.spare_bytes()));
    if let Some(webhooks) = webhooks.clone() {
        books.heed_events(&name, crate::clock::now_ms()).await?;
        tasks.spawn(heed_events(books.clone(), name));
        tasks.spawn(webhooks.deliver(books.clone(), metrics.clone()));
        tasks.spawn(record_deliveries(books.clone(), intake.clone()));
    } else {
        tasks.spawn(pass_over_events(books.clone(), name));
    }

    let orders = Arc::new(Orders::new(books.clone(), intake.clone(), webhooks.clone()));
    let mut counterparts = None;
    if let Some(part) = &config.remittances {
        let (identity, keys) = Identity::read(&part.certificate_file, books)?;
        certificates.partner = Some(identity.clone());
        let cards = Cards::new(books, nodes, policy);
        tasks.spawn(cards.clone().follow());
        let contacts = Contacts::new(cards, intake, books, policy);
        let roots = read_roots(config)?;
        let partners = Partners::new(&identity, roots.as_deref(), contacts, books, policy.clone());
        let partners = Arc::new(partners?);
        let core = (config.core.as_ref())
            .map(|it| CoreLedger::new(it, http, metrics.core_unanswered.clone()));
        let payees = Payees::new(books, part, webhooks, core.transpose()?, partners.clone());
        let payees = Arc::new(payees);
        let desk = Arc::new(Desk::new(part, books.clone(), orders.clone())?);
        let authorizer = Authorizer::new(
            books,
            intake.clone(),
            payees.clone(),
            desk.clone(),
            partners.clone(),
        );
        let issuer = Issuer::new(part, books.clone(), orders.clone())?;
        let server = PartnerServer::new(identity, &keys, part, policy.clone(), authorizer, issuer);
        let port = Port::for_partners(part.listen, certificates.tls.as_ref())?;
        tasks.spawn_on(port.serve(server.router(), |_| false), requests());
        tasks.spawn(keep_details(books.clone(), partners.clone()));
        let prices = Arc::<KnownPrices>::default();
        tasks.spawn(prices.clone().follow(partners.clone()));
        tasks.spawn(desk.clone().show_prices());
        let claims = Claims::new(policy.clone());
        tasks.spawn(claims.clone().follow(partners.clone()));
        counterparts =
            Some(Counterparts::new(books, part, partners, payees, desk, prices, claims).await);
    }
    let remittances = Remittances::new(
        books,
        orders.clone(),
        intake.clone(),
        policy.clone(),
        counterparts,
        metrics.clone(),
        gateway_name(config.listen),
    );
    let treasury = Arc::new(Treasury {
        customers: (config.remittances.iter())
            .flat_map(|it| it.treasury_customers.clone())
            .collect(),
        books: books.clone(),
        intake: intake.clone(),
        orders: orders.clone(),
        remittances: remittances.clone(),
    });
    tasks.spawn(treasury.clone().run());
    let recalls = Arc::new(Recalls {
        books: books.clone(),
        orders: orders.clone(),
        remittances: remittances.clone(),
        policy: policy.clone(),
    });
    tasks.spawn(recalls.clone().run());
    tasks.spawn(hold_as_rules_change(
        books.clone(),
        orders.clone(),
        policy.clone(),
    ));
    tasks.spawn(books.clone().finish_erasures());
    tasks.spawn(orders.clone().fill_contacts());
    tasks.spawn(end_expired(books.clone(), intake.clone()));
    tasks.spawn(older.sweep_lost_addresses(!config.restarts.is_empty()));
    tasks.spawn(Rotation::new(config, books, intake, nodes).run());
    let payouts = Payouts::new(
        books.clone(),
        intake.clone(),
        orders.clone(),
        remittances.clone(),
        policy.clone(),
    );
    tasks.spawn_on(payouts.clone().run(), requests());
    tasks.spawn(payouts.clone().end_left_reviews());
    let reviewer = Reviewer {
        remittances: remittances.clone(),
        payouts: payouts.clone(),
        books: books.clone(),
        orders: orders.clone(),
    };
    tasks.spawn(reviewer.run());

    let forgotten = ForgottenKeys::new(config, books, intake, nodes)?;
    tasks.spawn(forgotten.clone().check_later());

    let door = Door::new(metrics.door.clone());
    let ledgers = books.clone();
    tasks.spawn_on(door.clone().keep(move || ledgers.is_stalled()), requests());

    let api = Api {
        door,
        forgotten,
        payouts,
        treasury,
        recalls,
        remittances,
        orders,
        firm: config.firm.clone(),
        pool: config.core.as_ref().map(|it| it.pool.clone()),
        policy: policy.clone(),
        books: books.clone(),
        office: Office::new(books.clone(), Nodes::new(nodes.clone())?),
        receipts: Receipts::new(config, books.clone(), Nodes::new(nodes.clone())?),
        intake: intake.clone(),
        certificates: certificates.clone(),
        vouching: Vouching::new(books.clone(), nodes.clone()),
        probe: Probe::default(),
        metrics: metrics.clone(),
    };
    let port = Port::for_back_end(config.listen, certificates.tls.as_ref())?;
    tasks.spawn_on(api.serve(port), requests());
    Ok(certificates)
}

fn read_roots(config: &Config) -> Result<Option<Vec<u8>>, SetupError> {
    config.ca_file.as_deref().map(read_file).transpose()
}

/// The books as they are, which nothing moves on.
pub(crate) async fn open(config: &Config) -> Result<(Arc<Books>, Vec<Client>), SetupError> {
    open_in(config, Database::new(&config.database)?).await
}

pub(crate) async fn open_in(
    config: &Config,
    database: Database,
) -> Result<(Arc<Books>, Vec<Client>), SetupError> {
    let seeds = Seeds::read(&config.seed_file).await?;
    let nodes = connect(config)?;
    upgrade::refuse_old_books(&database).await?;
    moving::refuse_moved_books(&database).await?;
    let owner = Owner {
        network: config.network,
        firm: config.firm.clone(),
        seeds,
        audit_mark_file: config.audit_mark_file.clone(),
        has_compliance: config.compliance.is_some(),
    };
    let begin = async |seeds: &Seeds| match account::begin(config, seeds, &nodes).await {
        Err(SetupError::NotCertified(_)) if !new_seed::is_new(config, seeds) => {
            Err(SetupError::SeedMayBeOld)
        }
        begun => begun,
    };
    let books = Books::open(database, owner, begin).await?;
    books.learn_of_rules().await;
    Ok((books.into(), nodes))
}

fn connect(config: &Config) -> Result<Vec<Client>, SetupError> {
    let options = ClientOptions {
        token: config.node_token.clone(),
        roots_pem: read_roots(config)?,
        ..Default::default()
    };
    let connect = |url: &String| Client::with_options(url, options.clone());
    Ok(config.nodes.iter().map(connect).collect::<Result<_, _>>()?)
}
