//! The tokens, rules and partners that are in force. The log says which those are, so no older file or backup can bring
//! one back. A start or a reload records what has been edited in `gateway.toml`.

mod file;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use trellis_books::records::{Carried, Policy, Rules, Setting};
use trellis_books::{Authority, Change, Credential, Decision, Request, Text};

use self::file::{File, Standing, hash_of_token};
use crate::books::Books;
use crate::config::{Config, Token};
use crate::database::Needed;
use crate::error::{ApiError, ErrorCode, SetupError};
use crate::intake::{Intake, grounds};

/// How long a request waits for a start to record its file.
const START_TIME: Duration = Duration::from_secs(3);
const RECORDING_TIME: Duration = Duration::from_secs(30);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(200);

#[derive(Clone)]
pub struct InForce(Arc<Shared>);

struct Shared {
    books: Arc<Books>,
    config: RwLock<Arc<Config>>,
    /// The newest that has been read, and the ledger that recorded it.
    known: RwLock<Option<(u64, Policy)>>,
    /// Whether the log has all that this gateway's file has to say.
    has_file: watch::Sender<bool>,
}

/// For a base. Credits may come before a gateway has recorded its file, and they must be screened too.
pub fn first_policy(config: &Config) -> Carried {
    let rules = Rules {
        screens: config.screens(),
        ..Rules::default()
    };
    let policy = Policy {
        rules: config.compliance.as_ref().and(Some(rules)),
        ..Policy::default()
    };
    Carried::Setting(Setting::Policy(policy.into()))
}

impl InForce {
    pub fn new(books: Arc<Books>, config: &Config) -> InForce {
        InForce(Arc::new(Shared {
            books,
            config: RwLock::new(config.clone().into()),
            known: RwLock::default(),
            has_file: watch::Sender::new(false),
        }))
    }

    /// After this, `token` and `lists_partner` answer as of the books' last ledger, and that is not behind.
    pub async fn settled(&self) -> Result<(), ApiError> {
        let Shared {
            books, has_file, ..
        } = &*self.0;
        if !*has_file.borrow() {
            let _ = timeout(START_TIME, has_file.subscribe().wait_for(|it| *it)).await;
        }
        self.check_recorded()?;
        match books.database.freshness().needed() {
            Needed::Unknown => self.read().await.map(drop),
            _ => self.refresh().await,
        }
    }

    /// It reads the database only after a change.
    pub async fn refresh(&self) -> Result<(), ApiError> {
        let changed = self.0.books.postings().borrow().policy_changed;
        if self.0.known.read().as_ref().map_or(0, |(at, _)| *at) < changed
            && self.check_recorded().is_ok()
        {
            self.read().await?;
        }
        Ok(())
    }

    /// A limit that cannot be read may be a slip for one that was meant, so nothing is done until this passes.
    pub fn check_recorded(&self) -> Result<(), ApiError> {
        if *self.0.has_file.borrow() {
            return Ok(());
        }
        Err(ErrorCode::TryLater.because(
            match self
                .file(&self.config())
                .unknown_asset(self.0.books.assets())
            {
                Some(code) => format!(
                    "the gateway's [compliance] names the asset {code}, which its books do not have"
                ),
                None => {
                    "the gateway has not caught up with the ledger; send the same request again"
                        .into()
                }
            },
        ))
    }

    /// A token has the scopes that both the file and the log give it, so either can revoke it. Until the books have
    /// caught up, it goes by the file.
    pub fn token(&self, secret: &str) -> Option<Token> {
        let (known, sha256) = (self.0.known.read(), Token::digest(secret));
        let mut token = (self
            .0
            .config
            .read()
            .tokens
            .iter()
            .find(|it| it.sha256 == sha256))?
        .clone();
        if let Some((_, policy)) = known.as_ref().filter(|_| *self.0.has_file.borrow()) {
            let hash = hash_of_token(self.0.books.keys(), sha256);
            let (name, grant) = policy.tokens.iter().find(|(_, it)| it.hash == hash)?;
            let granted = || grant.scopes.iter().map(|it| it.as_str().parse());
            token
                .scopes
                .retain(|scope| granted().any(|it| it == Ok(*scope)));
            name.as_str().clone_into(&mut token.name);
        }
        Some(token)
    }

    /// What the writer needs to check a token again.
    pub fn credential(&self, token: &Token) -> Option<Credential> {
        Some(Credential {
            name: Text::new(&*token.name).ok()?,
            secret: Some(hash_of_token(self.0.books.keys(), token.sha256)),
            scopes: token.scopes.iter().map(|it| it.text()).collect(),
        })
    }

    pub fn lists_partner(&self, firm: &str) -> bool {
        let known = self.0.known.read();
        known
            .iter()
            .flat_map(|(_, it)| &it.partners)
            .any(|it| it.as_str() == firm)
    }

    pub fn config(&self) -> Arc<Config> {
        self.0.config.read().clone()
    }

    /// Whether a running gateway can take `config`, as far as that can be told without the database.
    pub fn check_file(&self, config: &Config) -> Result<(), SetupError> {
        if config.screening_url() != self.config().screening_url() {
            return Err(SetupError::file(
                &config.path,
                "a change of `screening_url` takes a restart",
            ));
        }
        let (file, known, assets) = (
            self.file(config),
            self.0.known.read(),
            self.0.books.assets(),
        );
        let recorded = known.as_ref().map(|(_, it)| it);
        file.checked_standing(recorded, assets)?;
        file.policy(config.revision, recorded, assets).map(drop)
    }

    /// The tokens that it lacks are refused at once. The rest counts after `record_file`.
    pub fn replace_file(&self, config: Arc<Config>) {
        *self.0.config.write() = config;
    }

    /// Records the file's edits, once the books have caught up. It fails only if an operator must mend the file.
    pub async fn record_file(&self, intake: &Intake) -> Result<(), SetupError> {
        let mut numbered = None;
        while !self.try_to_record(intake, &mut numbered).await? {}
        self.0.has_file.send_replace(true);
        Ok(())
    }

    /// Returns whether nothing was left to do.
    async fn try_to_record(
        &self,
        intake: &Intake,
        numbered: &mut Option<u64>,
    ) -> Result<bool, SetupError> {
        let (config, assets) = (self.config(), self.0.books.assets());
        let file = self.file(&config);
        let Ok((since, recorded)) = self.read().await else {
            sleep(PAUSE_AFTER_FAILURE).await;
            return Ok(false);
        };
        let last = recorded.as_ref().map_or(0, |it| it.revision);
        match file.checked_standing(recorded.as_ref(), assets)? {
            Standing::Edited => {}
            Standing::InForce => {
                if config.revision < last && numbered.is_none() {
                    self.number_file(last);
                }
                return Ok(true);
            }
            Standing::Older | Standing::Unclear => {
                tracing::warn!(
                    "gateway.toml is an older file, so it adds no token or partner and changes no rule, and the tokens that it lacks are refused only here; \
                     if it is meant to replace the newest, set `revision = {}`",
                    last + 1
                );
                return Ok(true);
            }
        }
        if let Some(code) = file.unknown_asset(assets) {
            tracing::warn!(
                code,
                "[compliance] names an asset that the books lack, and nothing is done until they have it"
            );
            sleep(5 * PAUSE_AFTER_FAILURE).await;
            return Ok(false);
        }
        // The file comes first. If the gateway dies in between, the next start finds it newer than the log.
        if numbered.is_none() && config.revision <= last && self.number_file(last + 1) {
            *numbered = Some(last + 1);
        }
        let revision = numbered.unwrap_or(config.revision).max(last);
        let policy = file.policy(revision, recorded.as_ref(), assets)?;
        let change = Change::Setting(Setting::Policy(policy.into()));
        let own = grounds(Authority::Gateway);
        let asked = intake.ask(
            Request::Change { change, since },
            &own,
            Instant::now() + RECORDING_TIME,
        );
        match asked.await.map(|it| it.decision) {
            Ok(Decision::Malformed) => {
                let why = "its tokens, rules and partners take over 60 KiB; delete some tokens";
                return Err(SetupError::file(&config.path, why));
            }
            Ok(_) => {}
            Err(_) => sleep(PAUSE_AFTER_FAILURE).await,
        }
        Ok(false)
    }

    fn number_file(&self, revision: u64) -> bool {
        let written = self.file(&self.config()).write_revision(revision);
        if let Err(error) = &written {
            tracing::info!(%error, "cannot raise `revision` in gateway.toml, so an older file is told by its time");
        }
        written.is_ok()
    }

    /// With the books' last ledger.
    async fn read(&self) -> Result<(u64, Option<Policy>), ApiError> {
        let found = self.0.books.look(|rows| {
            let head = &rows.head;
            (
                head.last.sequence,
                head.policy_changed,
                rows.tables.policy().cloned(),
            )
        });
        let (ledger, changed, policy) = found.await?;
        if policy.as_ref().is_some_and(|it| it.rules.is_some()) {
            self.0.books.note_compliance();
        }
        let mut known = self.0.known.write();
        if known.as_ref().is_none_or(|(at, _)| *at < changed) {
            *known = policy.clone().map(|it| (changed, it));
        }
        Ok((ledger, policy))
    }

    fn file<'a>(&'a self, config: &'a Config) -> File<'a> {
        File {
            config,
            keys: self.0.books.keys(),
        }
    }
}
