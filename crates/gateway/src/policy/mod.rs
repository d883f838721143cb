//! The tokens, rules and partners that are in force. The log says which those are, so no older file or backup can bring
//! one back. A start or a reload records what has been edited in `gateway.toml`.

mod dealing;
mod file;
mod numbering;
mod recording;
mod succession;
#[cfg(test)]
mod tests;

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use tokio::sync::watch;
use tokio::time::timeout;
use trellis_books::records::{Carried, Dealing, Policy, Rules, Setting, SettingName};
use trellis_books::{Credential, RecordsVersion, Text};

use self::file::{File, Standing, hash_of_token};
use self::numbering::Numbering;
use crate::books::{Books, tables};
use crate::config::{Config, Token};
use crate::database::Needed;
use crate::error::{ApiError, ErrorCode, SetupError};
use crate::keys::Keys;
use crate::money::Assets;

/// How long a request waits for a start to record its file.
const START_TIME: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub struct InForce(Arc<Shared>);

struct Shared {
    books: Arc<Books>,
    config: RwLock<Arc<Config>>,
    /// The newest that has been read, and the ledger that recorded it.
    known: RwLock<Option<(u64, Policy)>>,
    /// Whether the log has all that this gateway's file has to say.
    has_file: watch::Sender<bool>,
    /// It rises after each change of those three, or of the cards on the ledger.
    version: watch::Sender<u64>,
}

struct Recorded {
    /// The ledger that recorded it.
    changed: u64,
    policy: Option<Policy>,
}

/// For an upgrade's base, so that no older file is the first that the log has. A trial leaves the file as it is.
pub fn upgraded_policy(
    config: &Config,
    keys: &Keys,
    assets: &Assets,
    is_trial: bool,
) -> Result<Carried, SetupError> {
    if config.joining_settings().is_some() {
        let why = "add `urls`, `deal_with`, `except` and terms only after the upgrade";
        return Err(SetupError::file(&config.path, why));
    }
    let file = File { config, keys };
    let policy = match is_trial {
        true => file.policy(config.revision, None, assets)?,
        false => file.propose(None, assets, &mut Numbering::of(config))?,
    };
    Ok(Carried::Setting(Setting::Policy(policy.into())))
}

/// For an empty base. Credits may come before a gateway has recorded its file, and they must be screened too.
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

impl Books {
    /// The audit log is kept if the rules in force ask for it, even under a file from before them.
    pub(crate) async fn learn_of_rules(&self) {
        if let Ok(mut session) = self.database.even_if_behind().read().await
            && let Ok(Some(Setting::Policy(policy))) =
                tables::setting(&mut session, SettingName::Policy).await
            && policy.rules.is_some()
        {
            self.note_compliance();
        }
    }
}

impl InForce {
    pub fn new(books: Arc<Books>, config: &Config) -> InForce {
        InForce(Arc::new(Shared {
            books,
            config: RwLock::new(config.clone().into()),
            known: RwLock::default(),
            has_file: watch::Sender::new(false),
            version: watch::Sender::new(0),
        }))
    }

    /// After this, `token` and `deals_with` answer as of the books' last ledger, and that is not behind.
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

    /// The same, as of the last ledger that any twin has answered from. A request is let in only after this.
    pub async fn current(&self) -> Result<(), ApiError> {
        self.settled().await?;
        let changed = self.0.books.look(|rows| rows.head.policy_changed).await?;
        self.read_if_before(changed).await
    }

    /// It reads the database only after a change.
    pub async fn refresh(&self) -> Result<(), ApiError> {
        let changed = self.0.books.postings().borrow().policy_changed;
        self.read_if_before(changed).await
    }

    async fn read_if_before(&self, changed: u64) -> Result<(), ApiError> {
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
                    "the gateway's file names the asset {code}, which its books do not have"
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

    /// By the log. An unlisted firm must also have a card.
    pub fn deals_with(&self, firm: &str) -> bool {
        let is_listed =
            self.with_policy(|it| it.deals_with(firm).then(|| it.partners.contains(firm)));
        is_listed.is_some_and(|it| it || self.config().could_meet(firm))
    }

    /// The same, for a firm that must be listed, as a desk and an issuer must.
    pub fn lists_partner(&self, firm: &str) -> bool {
        self.with_policy(|it| Some(it.partners.contains(firm) && it.deals_with(firm))) == Some(true)
    }

    pub fn with_dealing<T>(&self, read: impl FnOnce(&Dealing) -> Option<T>) -> Option<T> {
        self.with_policy(|it| read(&it.dealing))
    }

    fn with_policy<T>(&self, read: impl FnOnce(&Policy) -> Option<T>) -> Option<T> {
        read(&self.0.known.read().as_ref()?.1)
    }

    /// Whose allowances `firm` uses. A sponsor could multiply them, so its unlisted firms share theirs, under `*.SPONSOR`.
    pub fn allowance_of<'a>(&self, firm: &'a str) -> Cow<'a, str> {
        match firm.split_once('.') {
            Some((_, sponsor)) if !self.lists_partner(firm) && firm != self.0.books.firm() => {
                format!("*.{sponsor}").into()
            }
            _ => firm.into(),
        }
    }

    /// That of the account's key, as of the books' last ledger.
    pub fn records_version(&self) -> RecordsVersion {
        let books = &self.0.books;
        let head = books.postings().borrow().clone();
        books.seeds().records_version(&head)
    }

    /// This process's `link` to a firm, if that is a partner. A twin's file may have it, so lacking one is no final answer.
    pub fn link_to<T>(&self, firm: &str, link: Option<T>) -> Result<T, ApiError> {
        let is_listed = self.deals_with(firm) || !*self.0.has_file.borrow();
        match link {
            _ if !is_listed => Err(ErrorCode::UnknownFirm
                .because(format!("{firm:?} is not among this gateway's partners"))),
            Some(link) => Ok(link),
            None => Err(ErrorCode::PartnerUnavailable.because(format!(
                "this gateway's file lacks the partner {firm:?}; add it, and reload"
            ))),
        }
    }

    /// Like a token, a partner is let in only where the gateway's own file has it too.
    pub fn admits_partner(&self, firm: &str) -> bool {
        self.deals_with(firm) && self.0.config.read().admits(firm)
    }

    /// What has been worked out from the policy, the file or the cards holds while this stays the same.
    pub fn version(&self) -> u64 {
        *self.0.version.borrow()
    }

    pub fn versions(&self) -> watch::Receiver<u64> {
        self.0.version.subscribe()
    }

    pub fn note_change(&self) {
        self.0.version.send_modify(|it| *it += 1);
    }

    pub fn config(&self) -> Arc<Config> {
        self.0.config.read().clone()
    }

    /// Takes the file, unless it can be told without the database that it is bad. The tokens and partners that it lacks are
    /// refused from now on, whatever becomes of it. The rest counts after `record_file`.
    pub fn replace_file(&self, mut config: Config) -> Result<(), SetupError> {
        let before = self.config();
        config.replaces = Some(self.file(&before).digest());
        self.check_file(&config)?;
        *self.0.config.write() = config.into();
        self.note_change();
        Ok(())
    }

    fn check_file(&self, config: &Config) -> Result<(), SetupError> {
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
        if file.checked_standing(recorded, assets)? == Standing::Edited && recorded.is_some() {
            dealing::check_version(config, self.records_version())?;
            dealing::card(config, &self.0.books, recorded.map(|it| &it.dealing))?;
        }
        file.policy(config.revision, recorded, assets).map(drop)
    }

    async fn read(&self) -> Result<Recorded, ApiError> {
        let found =
            (self.0.books).look(|rows| (rows.head.policy_changed, rows.tables.policy().cloned()));
        let (changed, policy) = found.await?;
        if policy.as_ref().is_some_and(|it| it.rules.is_some()) {
            self.0.books.note_compliance();
        }
        let mut known = self.0.known.write();
        if known.as_ref().is_none_or(|(at, _)| *at < changed) {
            *known = policy.clone().map(|it| (changed, it));
            self.note_change();
        }
        Ok(Recorded { changed, policy })
    }

    fn file<'a>(&'a self, config: &'a Config) -> File<'a> {
        File {
            config,
            keys: self.0.books.keys(),
        }
    }
}
