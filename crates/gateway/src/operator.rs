//! What an operator's commands change in the books. A command is a twin without ports, so no gateway need run or stop.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use trellis_books::records::Setting;
use trellis_books::{Authority, Change, Decision, Request};
use trellis_client::wallet::Nodes;
use trellis_ledger::trust::{self, SignedEdit};
use trellis_ledger::{Amendment, PublicKey};

use crate::config::Config;
use crate::error::{ErrorCode, Reply, SetupError};
use crate::forgotten_keys::ForgottenKeys;
use crate::giving_up::PATIENCE;
use crate::intake::grounds;
use crate::model::{CustomerDetails, id_or_phone};
use crate::office::Office;
use crate::orders::{Orders, unrecorded};
use crate::rotation::Rotation;
use crate::service::Engine;
use crate::sweeper::OlderOutputs;

const POLL: Duration = Duration::from_millis(20);

pub struct Operator {
    config: Config,
    pub(crate) engine: Engine,
    older: OlderOutputs,
    forgotten: ForgottenKeys,
    pub office: Office,
}

impl Operator {
    /// Returns once the books have caught up.
    pub async fn start(config: &Config) -> Result<Operator, SetupError> {
        let engine = Engine::start(config).await?;
        let (books, mut postings) = (&engine.books, engine.books.postings());
        while books.check_ready().await.is_err() {
            let patience = PATIENCE + Duration::from_millis(books.rulebook().charter.ledger_ms);
            if timeout(patience, postings.changed()).await.is_err() {
                return Err(engine.why_behind());
            }
        }
        books.learn_of_rules().await;
        books.database.begin_spare(&config.database);
        Ok(Operator {
            forgotten: ForgottenKeys::new(config, books, &engine.intake, &engine.nodes)?,
            config: config.clone(),
            office: Office::new(books.clone(), Nodes::new(engine.nodes.clone())?),
            older: engine.older_outputs()?,
            engine,
        })
    }

    /// Returns their addresses.
    pub async fn import(&self, customers: Vec<(String, CustomerDetails)>) -> Reply<Vec<PublicKey>> {
        let Engine { books, intake, .. } = &self.engine;
        let ids = Reply::from_iter(customers.iter().map(|it| id_or_phone(&it.0)))?;
        self.forgotten.check_before_creating(ids).await?;
        let orders = Arc::new(Orders::new(books.clone(), intake.clone(), None));
        let saved = orders.put_customers(customers).await?;
        Ok(Vec::from_iter(saved.iter().map(|it| it.address.0)))
    }

    /// Credits what reached these customers' addresses before the books had them. One that fails holds up no other.
    pub async fn sweep(&self, customers: impl Iterator<Item = &str>) -> Reply<()> {
        let customers = Reply::from_iter(customers.map(id_or_phone))?;
        let last = self.older.sweep(customers).await?;
        let mut postings = self.engine.books.postings();
        let _ = timeout(
            PATIENCE,
            postings.wait_for(|head| head.last.sequence >= last),
        )
        .await;
        Ok(())
    }

    /// To be called before [`Operator::sweep`]. The books get a key prefix, if one of these customers shows that they need one.
    pub async fn bar_forgotten_keys(&self, customers: impl Iterator<Item = &str>) -> Reply<()> {
        let customers = Reply::<Vec<_>>::from_iter(customers.map(id_or_phone))?;
        self.forgotten
            .check_before_sweeping(&self.config, &customers)
            .await
    }

    pub async fn key_prefix(&self) -> Reply<Option<String>> {
        self.forgotten.prefix().await
    }

    /// Returns once what was imported would outlast a restore.
    pub async fn await_spare_copy(&self) -> Reply<()> {
        let adopted = timeout(PATIENCE, self.engine.books.await_adoption()).await;
        let late = |_| {
            ErrorCode::TryLater.because("no gateway has put the details in its spare copy yet, so a restore would lose them; start a gateway if none runs")
        };
        Ok(adopted.map_err(late)??)
    }

    pub async fn has_customer(&self, id: &str) -> Reply<bool> {
        Ok(self.engine.books.customer(id).await?.is_some())
    }

    pub async fn phone_owners(&self, phones: Vec<&String>) -> Reply<HashMap<String, String>> {
        self.engine.books.phone_owners(phones).await
    }

    /// With no fee. `rate` is in billionths.
    pub async fn set_rate(&self, buys: &str, sells: &str, rate: u64) -> Reply<()> {
        let assets = self.engine.books.assets();
        let (buys, sells, fee) = (assets.id(buys)?, assets.id(sells)?, 0);
        self.record(Setting::Rate {
            buys,
            sells,
            rate,
            fee,
        })
        .await
    }

    /// Marks those up to `ledger` as seen.
    pub async fn see_alarms(&self, ledger: u64) -> Reply<()> {
        let last = self.engine.books.head().await?.last.sequence;
        if ledger > last {
            // It would hide alarms that are yet to come.
            return Err(ErrorCode::BadRequest.because(format!("the newest ledger is {last}")));
        }
        self.record(Setting::AlarmsSeen(ledger)).await
    }

    async fn record(&self, setting: Setting) -> Reply<()> {
        let Engine { books, intake, .. } = &self.engine;
        let (change, since) = (Change::Setting(setting), books.head().await?.last.sequence);
        let own = grounds(Authority::Gateway);
        let asked = intake.ask(
            Request::Change { change, since },
            &own,
            Instant::now() + PATIENCE,
        );
        match asked.await?.decision {
            Decision::Done => Ok(()),
            decision => Err(unrecorded(decision)),
        }
    }

    /// Until that customer has money, and every deposit is in the account.
    pub async fn await_funds(&self, customer: &str) -> Reply<()> {
        while self.office.balances(customer).await?.is_empty() {
            sleep(POLL).await;
        }
        let mut postings = self.engine.books.postings();
        let _ = postings
            .wait_for(|head| head.totals.values().all(|it| it.unswept == 0))
            .await;
        Ok(())
    }

    /// Moves the account and all customers to the last seed that has a file, and returns its number.
    pub async fn rotate(&self) -> Result<u32, SetupError> {
        Rotation::new(
            &self.config,
            &self.engine.books,
            &self.engine.intake,
            &self.engine.nodes,
        )
        .rotate()
        .await
    }
}

impl Office {
    /// Adds a customer's signature to a motion that names its address as an issuer, if the motion does just what was `asked`.
    pub async fn accept_as_issuer(
        &self,
        customer: &str,
        motion: SignedEdit,
        asked: &Amendment,
    ) -> Reply<SignedEdit> {
        let books = &self.books;
        let unknown =
            || ErrorCode::UnknownCustomer.because(format!("there is no customer {customer}"));
        let customer = books.customer(customer).await?.ok_or_else(unknown)?;
        let refuse = |why: String| Err(ErrorCode::BadRequest.because(why));
        let found = match motion.edit.change.clone() {
            trust::Change::Amend(Amendment::SetIssuer { code, issuer, .. }) => {
                Amendment::SetIssuer {
                    code,
                    issuer,
                    replaces: None,
                }
            }
            trust::Change::Amend(amendment @ Amendment::AddAsset(_)) => amendment,
            _ => return refuse("the motion names no issuer".into()),
        };
        if found != *asked {
            return refuse(format!(
                "the motion is not what you asked for; it would {found}"
            ));
        }
        let address = customer.address;
        let is_named = motion.edit.change.incoming_keys().contains(&address.0);
        let mut keys = books
            .seeds()
            .all()
            .into_iter()
            .map(|it| it.customer(&customer.id));
        match keys.find(|key| key.public() == address.0) {
            Some(key) if is_named && motion.edit.network == books.network() => {
                Ok(motion.signed_by(&key))
            }
            _ => refuse(format!(
                "the motion does not make {address} an issuer in this network"
            )),
        }
    }
}
