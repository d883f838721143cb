//! Builds a gateway's parts from its configuration, and runs them.
//!
//! There is no orderly shutdown, because none is needed: being killed is the only way that a gateway stops.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use serde_json::json;
use tokio::task::JoinSet;
use trellis_client::wallet::Nodes;
use trellis_client::{Client, ClientOptions};
use trellis_ledger::trust::Roster;

use crate::api::{Api, Probe};
use crate::books::{Books, Owner, Trust};
use crate::config::{Compliance, Config, Remittances, Token, read_file};
use crate::database::Database;
use crate::follower::{Feed, Follower, opening};
use crate::http::{self, Port};
use crate::intake::Intake;
use crate::lapsed::forget_lapsed;
use crate::metrics::Metrics;
use crate::model::Direction;
use crate::partner_api::{Allowance, Desk, PartnerServer, Payees};
use crate::partners::{Certificate, DecryptionKey, Identity, Partners};
use crate::past::Past;
use crate::payments::Payments;
use crate::recall::recall;
use crate::reviewer::Reviewer;
use crate::seeds::read_seed;
use crate::submitter::Submitter;
use crate::sweeper::Sweeper;
use crate::watch::{Unsure, Watch, examine_start, keep_pulse};
use crate::webhooks::{Secure, Webhooks};
use crate::{Keys, Office, SetupError};

/// What a configuration opens.
struct Opened {
    keys: Arc<Keys>,
    roots_pem: Option<Vec<u8>>,
    nodes: Vec<Client>,
    books: Arc<Books>,
    trust: Trust,
}

/// For work on the books beside a gateway, running or not.
pub async fn open_office(config: &Config) -> Result<Office, SetupError> {
    let opened = open(config).await?;
    Ok(Office::new(opened.books, Nodes::new(opened.nodes)?))
}

/// Runs until it is dropped. It waits for a database that is down, and for a node if the books are new.
pub async fn serve(config: Config) -> Result<Infallible, SetupError> {
    trellis_net::open_files::raise_limit();
    let (opened, unsure) = open_patiently(&config).await?;
    let Opened {
        keys,
        roots_pem,
        nodes,
        books,
        trust,
    } = opened;
    keep_pulse(&books);
    let past = Past {
        books: books.clone(),
        nodes: nodes.clone(),
    };
    past.learn_first().await;
    let (metrics, feed) = (Arc::new(Metrics::new()), Feed::new(Roster::new(trust.map)));
    let http = http::client(roots_pem.as_deref())?;
    let screening_url = config
        .compliance
        .as_ref()
        .and_then(|part| part.screening_url.clone());
    let webhooks = config
        .webhook
        .as_ref()
        .map(|hook| Webhooks::new(hook, screening_url, http.clone()))
        .transpose()?
        .map(Arc::new);
    let remittances = config.remittances.as_ref();
    let identity = remittances
        .map(|part| identity(&config, part, &books, &feed))
        .transpose()?;
    let remittances = remittances.zip(identity);
    let partners = remittances.clone().map(|(part, (identity, _))| {
        Arc::new(Partners::new(identity, &part.partners, http, feed.clone()))
    });
    let recall = (partners.clone()).map(|partners| recall(books.clone(), partners));
    let submitter = Submitter::new(books.network(), nodes.clone(), partners.clone());
    let (intake, group_commit) = Intake::new(
        books.clone(),
        feed.clone(),
        submitter.clone(),
        webhooks.clone(),
        metrics.clone(),
    );

    let mut tasks = JoinSet::new();
    let watch = Arc::new(Watch::new(
        books.clone(),
        intake.clone(),
        feed.clone(),
        submitter.clone(),
    ));
    tasks.spawn(watch.clone().run(unsure));
    tasks.spawn(past.run());
    tasks.spawn(forget_lapsed(books.clone()));
    tasks.spawn(Sweeper::new(books.clone(), intake.clone()).run());
    if let Some(((part, (identity, keys)), partners)) = remittances.zip(partners.clone()) {
        let desk = |customer| {
            Desk::new(
                &config.firm,
                customer,
                books.clone(),
                keys.clone(),
                intake.clone(),
            )
        };
        let allow = |firm: &String| (firm.clone(), Allowance::new(part.limits.requests_per_s));
        let server = PartnerServer {
            identity,
            partners: part.partners.keys().map(allow).collect(),
            key: DecryptionKey::of(&keys),
            feed: feed.clone(),
            payees: Payees::new(books.clone(), part, webhooks.clone(), partners),
            desk: part.desk_customer.as_deref().map(desk),
        };
        let port = Port::for_partners(part.listen, config.tls.as_ref())?;
        tasks.spawn(port.serve(server.router(), |_| false));
    }
    let default_desk = config
        .remittances
        .as_ref()
        .and_then(|part| part.default_desk.clone());
    let payments = Arc::new(Payments::new(
        books.clone(),
        keys,
        intake,
        watch.clone(),
        feed.clone(),
        partners,
        default_desk,
    ));
    if books.has_compliance() {
        let reviewer = Reviewer {
            books: books.clone(),
            payments: payments.clone(),
            webhooks: webhooks.clone(),
            feed: feed.clone(),
        };
        tasks.spawn(reviewer.clone().run(Direction::In));
        tasks.spawn(reviewer.run(Direction::Out));
    }
    let api = Api {
        firm: config.firm.clone(),
        tokens: config.tokens.clone(),
        books: books.clone(),
        payments,
        watch: watch.clone(),
        office: Office::new(books.clone(), Nodes::new(nodes.clone())?),
        probe: Probe::default(),
        metrics: metrics.clone(),
    };
    tasks.spawn(api.serve(Port::for_back_end(config.listen, config.tls.as_ref())?));
    tasks.spawn(group_commit);
    tasks.spawn(submitter.clone().hedge(feed.clone(), metrics.clone()));
    tasks.spawn(submitter.resend_overdue(books.clone(), metrics.clone()));
    if let Some(webhooks) = webhooks {
        let secure: Secure = Box::new(move || {
            let watch = watch.clone();
            Box::pin(async move { watch.secure().await.is_ok() })
        });
        tasks.spawn(webhooks.deliver(books.clone(), feed.clone(), metrics.clone(), secure));
    }
    tasks.spawn(
        Follower::new(
            books,
            &config.firm,
            config.restarts.clone(),
            feed,
            metrics,
            recall,
        )
        .run(nodes),
    );
    tracing::info!(firm = config.firm, listen = %config.listen, "the gateway is running");

    // A task ends only by a bug. Going on without it would be worse than being restarted.
    let Some(Err(failure)) = tasks.join_next().await else {
        unreachable!("tasks never return")
    };
    std::panic::resume_unwind(failure.into_panic())
}

async fn open_patiently(config: &Config) -> Result<(Opened, Option<Unsure>), SetupError> {
    // Tokens and rules change only with a start, so this is where the audit log learns of them.
    let tokens = Vec::from_iter(config.tokens.iter().map(Token::summary));
    let mut settings =
        json!({ "listen": config.listen, "tokens": tokens, "rules": config.compliance });
    // The rest of a URL may hold a password.
    let url = settings["rules"]["screening_url"]
        .as_str()
        .and_then(|url| reqwest::Url::parse(url).ok());
    if let Some(url) = url {
        settings["rules"]["screening_url"] = url.origin().ascii_serialization().into();
    }
    // What an older file would allow again. Twins may differ in the rest, and in the order of their tokens.
    let rights = json!({
        "tokens": BTreeSet::from_iter(config.tokens.iter().map(|it| it.summary().to_string())),
        "rules": config.compliance.as_ref().map(Compliance::common),
        "partners": config.remittances.as_ref().map(|part| Vec::from_iter(part.partners.keys())),
    });
    let start = async || {
        let opened = open(config).await?;
        let unsure = examine_start(&opened.books, &config.last_ledger_file).await?;
        opened.books.adopt_seeds().await?;
        opened.books.audit("gateway", "started", &settings).await?;
        (opened.books.put_rules_in_force(config.compliance.as_ref())).await?;
        opened.books.note_settings(&rights).await?;
        Ok::<_, SetupError>((opened, unsure))
    };
    loop {
        match start().await {
            Err(error) if error.may_retry() => tracing::warn!(%error, "cannot open the books yet"),
            opened => return opened,
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

async fn open(config: &Config) -> Result<Opened, SetupError> {
    let keys = read_seed(&config.seed_file).await?;
    let roots_pem = config.ca_file.as_deref().map(read_file).transpose()?;
    let options = ClientOptions {
        token: config.node_token.clone(),
        roots_pem: roots_pem.clone(),
        ..Default::default()
    };
    let nodes = config
        .nodes
        .iter()
        .map(|url| Client::with_options(url, options.clone()));
    let nodes = nodes.collect::<Result<Vec<_>, _>>()?;
    let owner = Owner {
        network: config.network,
        firm: config.firm.clone(),
        keys: keys.clone(),
        seed_file: config.seed_file.clone(),
        has_webhook: config.webhook.is_some(),
        compliance: config.compliance.clone(),
        started_ms: crate::clock::now_ms(),
        last_ledger_file: config.last_ledger_file.clone(),
    };
    let books = Books::open(
        Database::new(&config.database)?,
        owner,
        opening(config, &nodes),
    )
    .await?
    .with_nodes(nodes.clone());
    let (_, trust) = books.bookmark().await?;
    Ok(Opened {
        keys,
        roots_pem,
        nodes,
        books: books.into(),
        trust,
    })
}

/// The gateway deals with partners under the seed that its certificate is for, whose keys this also returns.
fn identity(
    config: &Config,
    part: &Remittances,
    books: &Books,
    feed: &Feed,
) -> Result<(Arc<Identity>, Arc<Keys>), SetupError> {
    let path = &part.certificate_file;
    let certificate: Certificate =
        serde_json::from_slice(&read_file(path)?).map_err(|error| SetupError::file(path, error))?;
    let mut seeds = books.seeds().all().into_iter();
    let keys = seeds.find(|keys| keys.identity().public() == certificate.gateway_key);
    let Some(keys) = keys.filter(|_| certificate.firm == config.firm) else {
        return Err(SetupError::file(
            path,
            "it is for another firm or another seed; see `trellis gateway certify`",
        ));
    };
    // Only a warning: payments need no certificate, and the books may be behind a change of the admin key.
    if let Err(why) =
        certificate.check(&config.network, feed.roster().map(), crate::clock::now_ms())
    {
        tracing::warn!(%why, "partners will refuse this gateway");
    }
    let identity = Identity::new(config.network, keys.identity().clone(), certificate);
    Ok((identity.into(), keys))
}
