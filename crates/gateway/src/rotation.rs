//! A change of seed. The account's key is replaced first, which announces the seed to every copy of the books. Then each
//! customer gets its address under that seed. A move to the newest version of the records is only the first of those steps.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use tokio::time::{Instant, sleep};
use trellis_books::records::Profile;
use trellis_books::rows::Head;
use trellis_books::{Authority, Decision, Request, Text};
use trellis_client::Client;

use crate::account::{Network, replace_key};
use crate::books::Books;
use crate::config::Config;
use crate::error::{ApiError, ErrorCode, SetupError};
use crate::intake::{Intake, grounds};
use crate::objecting::object_to_notices;

const ADDRESSES_AT_ONCE: u64 = 2_000;
const RECORDING_TIME: Duration = Duration::from_secs(30);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);

pub struct Rotation {
    config: Config,
    books: Arc<Books>,
    intake: Intake,
    nodes: Vec<Client>,
}

impl Rotation {
    pub fn new(config: &Config, books: &Arc<Books>, intake: &Intake, nodes: &[Client]) -> Rotation {
        Rotation {
            config: config.clone(),
            books: books.clone(),
            intake: intake.clone(),
            nodes: nodes.into(),
        }
    }

    /// Looks after the account's key for as long as the gateway runs.
    pub async fn run(self) -> Infallible {
        tokio::select! {
            never = self.follow_seeds() => never,
            never = object_to_notices(&self.config, &self.books, &self.intake, &self.nodes) => never,
        }
    }

    /// Moves to a seed that the gateway has started with, and finishes any change that another process has begun.
    async fn follow_seeds(&self) -> Infallible {
        let (mut postings, mut moved) = (self.books.postings(), (0, 0));
        let _ = postings.wait_for(|head| self.books.is_recent(head)).await;
        while self.has_an_older_key()
            && let Err(error) = self.replace_key().await
        {
            match self.books.seed_in_force() == Ok(self.books.seeds().newest()) {
                true => {
                    tracing::warn!(%error, "the account still has version 1 of the records, which is slower")
                }
                false => tracing::warn!(%error, "cannot move to the newest seed"),
            }
            if !error.may_retry() {
                break;
            }
            sleep(PAUSE_AFTER_FAILURE).await;
        }
        loop {
            if let Ok(seed @ 1..) = self.books.seed_in_force() {
                let from = if seed == moved.0 { moved.1 } else { 0 };
                moved = (seed, self.move_customers(seed, seed, from).await);
            }
            let _ = postings.changed().await;
        }
    }

    /// Returns the seed's number once every customer has its new address.
    pub async fn rotate(&self) -> Result<u32, SetupError> {
        let (seeds, seed) = (self.books.seeds(), self.books.seeds().newest());
        if seed == 0 && !self.has_an_older_key() {
            return Err(SetupError::file(
                &seeds.next_file(),
                "there is no such file. The account has the newest version of the records already. To change its seed, put the new seed there",
            ));
        }
        self.replace_key().await?;
        let mut postings = self.books.postings();
        while self.has_an_older_key() {
            let _ = postings.changed().await;
        }
        if seed > 0 {
            // A gateway whose files were misnamed may have recorded too high a number.
            self.move_customers(seed, u32::MAX, 0).await;
        }
        Ok(seed)
    }

    /// One of an earlier seed, or of an earlier version of the records.
    fn has_an_older_key(&self) -> bool {
        let seeds = self.books.seeds();
        let key = (self.books.postings().borrow().account.as_ref()).map(|it| it.key);
        key.is_some_and(|it| {
            seeds.number_of(&it).is_some() && it != seeds.last().account().view.signer
        })
    }

    async fn replace_key(&self) -> Result<(), SetupError> {
        let network = Network::reach(&self.config, &self.nodes).await?;
        replace_key(&network, self.books.seeds()).await
    }

    /// Those whose addresses have serials `from` on, and seeds with numbers `below` that one. Returns the next serial.
    async fn move_customers(&self, seed: u32, below: u32, mut from: u64) -> u64 {
        loop {
            let known = self.books.postings().borrow().addresses;
            if from >= known {
                return from;
            }
            let end = known.min(from + ADDRESSES_AT_ONCE);
            match self.move_some(seed, below, from..end).await {
                Ok(true) => from = end,
                Ok(false) => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot move customers to the new seed yet");
                    sleep(PAUSE_AFTER_FAILURE).await;
                }
            }
        }
    }

    /// Returns whether no other change of those customers came between.
    async fn move_some(
        &self,
        seed: u32,
        below: u32,
        serials: Range<u64>,
    ) -> Result<bool, ApiError> {
        let sql = "SELECT DISTINCT customer FROM posted_addresses WHERE serial >= $1 AND serial < $2 AND seed < $3";
        let params = vec![
            serials.start.into(),
            serials.end.into(),
            u64::from(below).into(),
        ];
        let ids: Vec<(String,)> = self.books.database.read().await?.query(sql, params).await?;
        let ids = Vec::from_iter(ids.into_iter().filter_map(|(id,)| Text::new(id).ok()));
        let found = self.books.look(move |rows| {
            let profiles = ids
                .iter()
                .filter_map(|id| Some(rows.tables.customers.get(id)?.profile.clone()));
            (
                Vec::from_iter(profiles.filter(|it| it.seed < below)),
                rows.head.clone(),
            )
        });
        let (profiles, head) = found.await?;
        if self.books.seed_of(&head)? != seed {
            // A later change has begun, which moves them all.
            return Ok(true);
        }
        let (keys, since) = (&self.books.seeds().all()[seed as usize], head.last.sequence);
        let moved = profiles.into_iter().filter_map(|profile| {
            let address = keys.customer(profile.id.as_str()).public();
            (address != profile.address).then_some(Profile {
                address,
                seed,
                ..profile
            })
        });
        let changes = moved.map(|profile| async move {
            let change = profile.into();
            let deadline = Instant::now() + RECORDING_TIME;
            self.intake
                .ask(
                    Request::Change { change, since },
                    &grounds(Authority::Gateway),
                    deadline,
                )
                .await
        });
        let outcomes = try_join_all(Vec::from_iter(changes)).await?;
        Ok(outcomes.iter().all(|it| it.decision != Decision::Overtaken))
    }
}

impl Books {
    /// The number of the seed that has the account's key. New addresses come from it.
    pub fn seed_in_force(&self) -> Result<u32, ApiError> {
        self.seed_of(&self.postings().borrow())
    }

    /// For a status. A seed that this process lacks counts as the next.
    pub fn shown_seed(&self) -> u32 {
        self.seed_in_force().unwrap_or(self.seeds().newest() + 1)
    }

    /// It fails if this process lacks that seed's file, although a twin has it and goes on posting.
    pub(crate) fn seed_of(&self, head: &Head) -> Result<u32, ApiError> {
        let found = (head.account.as_ref()).map_or(Some(0), |it| self.seeds().number_of(&it.key));
        found.ok_or_else(|| ErrorCode::Paused.because(self.seeds().missing()))
    }
}
