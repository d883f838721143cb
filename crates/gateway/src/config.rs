//! `gateway.toml`. Relative paths in it start from its own folder. Gateways that share a database must differ in
//! nothing but where they listen and which nodes they ask.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
pub use trellis_books::records::DealWith;
use trellis_books::{Credential, Text};
use trellis_client::restarts;
use trellis_ledger::Hash;
use trellis_ledger::accounts::MAX_URL_BYTES;
use trellis_ledger::trust::Restarts;

use crate::SetupError;
use crate::card::MOST_URLS;
use crate::database::location;
use crate::firm_name;
use crate::ivms101::Person;
use crate::model::{Amounts, check_id};
use crate::phone_prefix::{MOST_PREFIXES, PhonePrefix};

const DEFAULT_SPARE_MEGABYTES: u32 = 2_048;
pub const CERTIFICATE: &str = "certificate.json";
pub const CONFIG: &str = "gateway.toml";
/// Standard Webhooks asks for this much. Whoever guesses a secret can tell the back end of money that never came.
const LEAST_SECRET_BYTES: usize = 24;
pub const MAX_BATCH_SIZE: usize = 500;
/// How a comment begins that has a [`Fingerprint`].
pub(crate) const RECORDING: &str = "# The gateway removes this line once it has recorded the edit ";

/// Stands for a file's tokens, rules and partners, with a revision.
pub type Fingerprint = [u8; 8];

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The gateway raises it whenever it records an edit of the tokens, rules or partners, and so knows an older file.
    #[serde(default)]
    pub revision: u64,
    /// The file itself, and when it was last written.
    #[serde(skip)]
    pub path: PathBuf,
    #[serde(skip)]
    pub modified_ms: u64,
    /// The edits of this file that a gateway had begun to record.
    #[serde(skip)]
    pub recording: Vec<Fingerprint>,
    /// After a reload, the digest of the file that the gateway had before.
    #[serde(skip)]
    pub replaces: Option<trellis_books::Id>,
    /// The hash of the genesis.
    pub network: Hash,
    /// See [`firm_name`].
    pub firm: String,
    pub nodes: Vec<String>,
    /// The restarts of the network that are installed beside the file.
    #[serde(skip)]
    pub restarts: Restarts,
    pub node_token: Option<String>,
    /// Certificates (PEM) to trust instead of the system's, for nodes, partners and webhooks.
    pub ca_file: Option<PathBuf>,
    /// The first seed, as `trellis key new` writes it. Later ones have `.1`, `.2` and so on added to its name.
    pub seed_file: PathBuf,
    /// A `postgres://` URL, or the path of an SQLite file.
    pub database: String,
    /// Where the gateway keeps the audit log's newest hash, so that it notices a log whose end has been cut off.
    #[serde(default = "default_audit_mark_file")]
    pub audit_mark_file: PathBuf,
    /// How large the spare copy of personal details and audit entries may grow. Its folder is beside the `audit_mark_file`.
    pub spare_megabytes: Option<NonZeroU32>,
    pub listen: SocketAddr,
    pub tls: Option<Tls>,
    /// Allows plain HTTP beyond this machine, as behind a proxy that adds TLS.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_plain_http: bool,
    pub webhook: Option<Webhook>,
    pub remittances: Option<Remittances>,
    pub compliance: Option<Compliance>,
    pub core: Option<Core>,
    #[serde(default, rename = "token", skip_serializing_if = "Vec::is_empty")]
    pub tokens: Vec<Token>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tls {
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Webhook {
    pub url: String,
    /// `whsec_` and base64, as Standard Webhooks has it.
    pub secret: String,
    /// Asks for batches, each of up to this many events. Without it, each event has a call to itself.
    pub batch_size: Option<usize>,
}

/// The firm's own ledger, which keeps its accounts. The gateway is then only their rail.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Core {
    /// Is asked who has a number or an id that is no customer's, and whether it takes each remittance.
    pub url: String,
    /// Signs those calls, as a webhook's does.
    pub secret: String,
    /// The id of the customer that holds all the accounts' money.
    pub pool: String,
}

fn check_secret(whose: &str, secret: &str) -> Result<(), SetupError> {
    match BASE64_STANDARD.decode(secret.trim_start_matches("whsec_")) {
        Ok(key) if key.len() >= LEAST_SECRET_BYTES => Ok(()),
        _ => Err(SetupError::Config(format!(
            "the {whose}'s secret must be whsec_ and the base64 of {LEAST_SECRET_BYTES} or more random bytes"
        ))),
    }
}

/// Even an empty section turns on the audit log, blocks and reviews. Amounts are by asset code.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Compliance {
    /// Is asked about every payment and every credit, under the webhook's secret.
    pub screening_url: Option<String>,
    /// A larger payment waits until another token has allowed it.
    pub approval_above: Amounts,
    /// For each customer that has no limit of its own.
    pub customer_daily_limits: Amounts,
    /// By the token's name.
    pub token_daily_limits: BTreeMap<String, Amounts>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Remittances {
    /// Where other firms' gateways reach this one.
    pub listen: SocketAddr,
    /// The firm's admin key's word that this gateway speaks for it.
    pub certificate_file: PathBuf,
    /// The desk for a remittance that names neither a desk nor a quote.
    pub default_desk: Option<String>,
    /// An incoming remittance without one of these is declined. Each is the name of a detail, or `originator` or
    /// `beneficiary`, or an IVMS101 element of either, such as `originator.dateAndPlaceOfBirth`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub required_details: Vec<String>,
    /// Makes this gateway an exchange desk, which trades with that customer's money.
    pub desk_customer: Option<String>,
    /// Makes this gateway an issuer's, which pays its partners' fundings from that customer, and takes their redemptions into it.
    pub reserve_customer: Option<String>,
    /// The codes of the assets that it issues. With none, they are those with which the reserve has been filled.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub reserve_assets: Vec<String>,
    /// The only customers that this firm's fundings may credit, and its redemptions debit. No token can add one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub treasury_customers: Vec<String>,
    /// Where partners reach the firm's gateways. With any, it publishes them and a card on the ledger.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub urls: Vec<String>,
    /// Whom it deals with beside its `partners`, once they have published a card.
    #[serde(default)]
    pub deal_with: DealWith,
    /// Firms that it does not deal with, even if they are listed. A member's name also stands for the firms that it sponsors.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub except: BTreeSet<String>,
    /// Lets the URLs that other firms publish lead to private addresses, as on a network that only the members share.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_private_urls: bool,
    /// The assets that it takes, by their codes. Without any, it takes any amount of all.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub terms: BTreeMap<String, Terms>,
    /// By partner, what differs from those.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub partner_terms: BTreeMap<String, BTreeMap<String, Terms>>,
    /// The firms that it lists, and their gateways' URLs. One without URLs is reached at those that it has published.
    #[serde(default)]
    pub partners: BTreeMap<String, Vec<String>>,
    /// The beginnings of the phone numbers that this firm serves. Partners look up only those here.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub phone_prefixes: Vec<PhonePrefix>,
    /// By partner, the most that it is believed to serve. Any other is believed if it claims only one country.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub believed_prefixes: BTreeMap<String, Vec<PhonePrefix>>,
    /// The partners that are told a payee's whole name before they have paid.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub full_names: Vec<String>,
    #[serde(default)]
    pub limits: PartnerLimits,
}

/// The most that partners may send of an asset. What is left out has no limit.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Terms {
    pub per_payment: Option<String>,
    pub per_partner_per_day: Option<String>,
    /// From all partners together.
    pub per_day: Option<String>,
}

impl Remittances {
    /// Whether any of its partners can be reached, or told from an impostor, only by its card.
    pub(crate) fn reads_cards(&self) -> bool {
        let needs_one = |(firm, urls): (&String, &Vec<String>)| {
            urls.is_empty() || firm_name::sponsor_of(firm) != firm
        };
        self.deal_with > DealWith::Listed || self.partners.iter().any(needs_one)
    }

    fn check_joining(&self) -> Result<(), SetupError> {
        let refuse = |what: String| Err(SetupError::Config(what));
        for firm in self.except.iter().chain(self.partner_terms.keys()) {
            firm_name::check(firm).or_else(|error| refuse(error.to_string()))?;
        }
        let can_publish = |url: &String| {
            (url.starts_with("https://") || url.starts_with("http://"))
                && url.len() <= MAX_URL_BYTES
                && (url.bytes()).all(|it| it.is_ascii_graphic() && !b"@?#".contains(&it))
        };
        let needs_terms = self.deal_with > DealWith::Listed || !self.partner_terms.is_empty();
        let mut own_terms = self.partner_terms.values().flat_map(BTreeMap::values);
        if self.urls.len() > MOST_URLS || !self.urls.iter().all(can_publish) {
            refuse(format!(
                "`urls` are public: give at most {MOST_URLS}, each of up to {MAX_URL_BYTES} ASCII characters, with no login and no query"
            ))
        } else if needs_terms && self.terms.is_empty() {
            refuse("`deal_with` and `partner_terms` need [remittances.terms], which says what the firm takes".into())
        } else if own_terms.any(|it| it.per_day.is_some()) {
            refuse("`per_day` is for all partners together; in `partner_terms`, set `per_partner_per_day`".into())
        } else {
            Ok(())
        }
    }

    fn check_directory(&self) -> Result<(), SetupError> {
        let bounded = (self.believed_prefixes.keys()).map(|it| ("believed_prefixes", it));
        let mut named = bounded.chain(self.full_names.iter().map(|it| ("full_names", it)));
        Err(SetupError::Config(
            match named.find(|(_, firm)| {
                !(self.deal_with).admits(firm, |it| self.partners.contains_key(it), |_| false)
            }) {
                Some((setting, firm)) => format!("`{setting}` names {firm}, which is no partner"),
                None if self.phone_prefixes.len() > MOST_PREFIXES => {
                    format!("`phone_prefixes` has more than {MOST_PREFIXES}; give shorter ones")
                }
                None => return Ok(()),
            },
        ))
    }
}

/// What each partner is allowed. A daily limit that is not set grows with what the partner pays.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PartnerLimits {
    /// At each gateway, beside those that its paid remittances earn. One has room for 2 KB, which is about two remittances.
    pub requests_per_s: NonZeroU32,
    /// How many payees it may name in a day that are nobody. A hundred customers that it offers money and never pays count as one.
    pub unpaid_payees_per_day: Option<u32>,
    /// The same for the rows of its payouts, which count apart.
    pub unpaid_payout_payees_per_day: Option<u32>,
    /// How many payees it may look up in a day.
    pub look_ups_per_day: Option<u32>,
    /// How many more customers' whole names it may learn in a day, even by paying them.
    pub names_per_day: Option<u32>,
}

/// No fixed number suits both a partner that pays ten people a day and one that pays thousands a second.
#[derive(Clone, Copy, Debug, Default)]
pub struct DailyLimit {
    least: u32,
    per_hundred_paid: u32,
}

impl DailyLimit {
    pub fn fixed(least: u32) -> DailyLimit {
        DailyLimit {
            least,
            per_hundred_paid: 0,
        }
    }

    fn unless_set(set: Option<u32>, least: u32, per_hundred_paid: u32) -> DailyLimit {
        let growing = DailyLimit {
            least,
            per_hundred_paid,
        };
        set.map_or(growing, DailyLimit::fixed)
    }

    pub fn grows(self) -> bool {
        self.per_hundred_paid > 0
    }

    /// For a partner that has `paid` that many remittances today and yesterday.
    pub fn after(self, paid: i64) -> i64 {
        i64::from(self.least) + paid * i64::from(self.per_hundred_paid) / 100
    }
}

impl PartnerLimits {
    /// Outside payouts, and in them.
    pub fn unpaid_payees(&self) -> [DailyLimit; 2] {
        [
            DailyLimit::unless_set(self.unpaid_payees_per_day, 1_000, 20),
            DailyLimit::unless_set(self.unpaid_payout_payees_per_day, 10_000, 20),
        ]
    }

    /// Where ten firms serve one prefix, each hears ten numbers for one that is its own.
    pub fn look_ups(&self) -> DailyLimit {
        DailyLimit::unless_set(self.look_ups_per_day, 100_000, 2_000)
    }
}

impl Default for PartnerLimits {
    fn default() -> PartnerLimits {
        PartnerLimits {
            requests_per_s: const { NonZeroU32::new(5_000).unwrap() },
            unpaid_payees_per_day: None,
            unpaid_payout_payees_per_day: None,
            look_ups_per_day: None,
            names_per_day: None,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Token {
    pub name: String,
    /// The token itself is kept nowhere.
    pub sha256: Hash,
    pub scopes: Vec<Scope>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    /// See customers, balances, history, payments and rates.
    Read,
    /// Create and change customers.
    Customers,
    /// Look up payees, get quotes, and move customers' money.
    Pay,
    /// Set the desk's rates.
    Desk,
    /// See the back office and its reports.
    Office,
    /// Allow and refuse what is held, and block and limit customers.
    Review,
    /// Freeze and thaw, as an asset's issuer.
    Issuer,
    Metrics,
    /// Erase customers' personal details, also from the audit log.
    Erase,
    /// Place and decide funding and redemption orders, and set thresholds on balances.
    Treasury,
}

impl Scope {
    pub const ALL: [Scope; 10] = [
        Scope::Read,
        Scope::Customers,
        Scope::Pay,
        Scope::Desk,
        Scope::Office,
        Scope::Review,
        Scope::Issuer,
        Scope::Metrics,
        Scope::Erase,
        Scope::Treasury,
    ];

    /// As the log has it.
    pub fn text(self) -> Text {
        Text::new(self.to_string()).expect("it is short and plain")
    }

    /// The authority for stored work, such as a payout, which the token of that name has ordered.
    pub fn held_by(self, name: &Text) -> Credential {
        Credential {
            name: name.clone(),
            secret: None,
            scopes: [self.text()].into(),
        }
    }
}

impl std::fmt::Display for Scope {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}

impl std::str::FromStr for Scope {
    type Err = serde::de::value::Error;
    fn from_str(text: &str) -> Result<Scope, Self::Err> {
        Scope::deserialize(serde::de::value::StrDeserializer::new(text))
    }
}

impl Token {
    pub fn new(name: &str, secret: &str, scopes: &[Scope]) -> Token {
        Token {
            name: name.into(),
            sha256: Token::digest(secret),
            scopes: scopes.into(),
        }
    }

    /// One that the log cannot take would keep the whole file from being recorded.
    pub fn check_name(name: &str) -> Result<(), SetupError> {
        let text = trellis_books::Text::new(name);
        (text.map(drop)).map_err(|error| {
            SetupError::Config(format!("{name:?} cannot be a token's name: {error}"))
        })
    }

    /// Stands for it in the audit log.
    pub(crate) fn summary(&self) -> serde_json::Value {
        serde_json::json!([self.name, hex::encode(&self.sha256.0[..4]), self.scopes])
    }

    pub(crate) fn digest(secret: &str) -> Hash {
        Hash(Sha256::digest(secret).into())
    }
}

impl Config {
    /// With an SQLite file, no tokens, no webhook and no remittances.
    pub fn new(network: Hash, firm: &str, nodes: Vec<String>, listen: SocketAddr) -> Config {
        Config {
            revision: 0,
            path: PathBuf::new(),
            modified_ms: 0,
            recording: Vec::new(),
            replaces: None,
            restarts: Restarts::default(),
            network,
            firm: firm.into(),
            nodes,
            node_token: None,
            ca_file: None,
            seed_file: "seed.key".into(),
            database: "books.sqlite".into(),
            audit_mark_file: default_audit_mark_file(),
            spare_megabytes: None,
            listen,
            tls: None,
            allow_plain_http: false,
            webhook: None,
            remittances: None,
            compliance: None,
            core: None,
            tokens: Vec::new(),
        }
    }

    pub fn load(path: &Path) -> Result<Config, SetupError> {
        // In this order, so that an edit in between counts as one since the start.
        let modified_ms = modified_ms(path).map_err(|error| SetupError::file(path, error))?;
        let text = read_file(path)?;
        refuse_former_settings(&text).map_err(|step| SetupError::file(path, step))?;
        let mut config: Config = toml::from_slice(&text)
            .map_err(|error| SetupError::file(path, describe_slip(&text, &error)))?;
        let text = String::from_utf8_lossy(&text);
        let edits = text.lines().filter_map(|it| it.strip_prefix(RECORDING));
        config.recording = edits
            .filter_map(|it| hex::FromHex::from_hex(it).ok())
            .collect();
        (config.path, config.modified_ms) = (path.into(), modified_ms);
        let folder = path.parent().unwrap_or(Path::new(""));
        config.resolve_paths(folder);
        config.restarts = restarts::installed(folder, &config.network)
            .map_err(|error| SetupError::Config(error.to_string()))?;
        config.check()?;
        Ok(config)
    }

    /// The gateway believes a ledger once it is sealed by a quorum that this member relies on.
    pub fn sponsor(&self) -> &str {
        firm_name::sponsor_of(&self.firm)
    }

    /// It has the mandate for the account, so a gateway needs it even without partners.
    pub fn certificate_file(&self) -> PathBuf {
        match &self.remittances {
            Some(part) => part.certificate_file.clone(),
            None => self.path.with_file_name(CERTIFICATE),
        }
    }

    /// The `last_ledger_file` of a gateway from before accounts, if one has run in this folder.
    pub(crate) fn old_mark_file(&self) -> Option<PathBuf> {
        let usual = self.path.with_file_name(default_audit_mark_file());
        let beside = [&self.audit_mark_file, &usual].into_iter();
        let beside = beside.filter(|it| it.extension().is_some_and(|it| it == "audit"));
        beside
            .map(|it| it.with_extension(""))
            .find(|it| it.is_file())
    }

    pub(crate) fn spare_bytes(&self) -> u64 {
        u64::from(
            self.spare_megabytes
                .map_or(DEFAULT_SPARE_MEGABYTES, NonZeroU32::get),
        ) << 20
    }

    pub(crate) fn screening_url(&self) -> Option<&String> {
        self.compliance.as_ref()?.screening_url.as_ref()
    }

    pub(crate) fn screens(&self) -> bool {
        self.screening_url().is_some()
    }

    /// The tokens and rules, for the audit log. A URL can hold a secret, so only its origin is given.
    pub(crate) fn audited(&self) -> serde_json::Value {
        let mut rules = self.compliance.clone();
        if let Some(url) = rules.as_mut().and_then(|it| it.screening_url.as_mut()) {
            *url = reqwest::Url::parse(url)
                .map(|it| it.origin().ascii_serialization())
                .unwrap_or_default();
        }
        let tokens = Vec::from_iter(self.tokens.iter().map(|it| it.summary()));
        serde_json::json!({ "listen": self.listen, "tokens": tokens, "rules": rules })
    }

    pub(crate) fn partners(&self) -> impl Iterator<Item = &str> {
        let listed = self
            .remittances
            .iter()
            .flat_map(|part| part.partners.keys());
        listed.map(String::as_str)
    }

    /// Whether the file lets the gateway deal with `firm`. The log must, too.
    pub(crate) fn admits(&self, firm: &str) -> bool {
        self.remittances.as_ref().is_some_and(|section| {
            let is_listed = |it: &str| section.partners.contains_key(it);
            (section.deal_with).admits(firm, is_listed, |it| section.except.contains(it))
                && (is_listed(firm) || self.could_meet(firm))
        })
    }

    /// Whether `firm` can be a partner without being listed.
    pub(crate) fn could_meet(&self, firm: &str) -> bool {
        firm != self.firm && firm_name::check(firm).is_ok()
    }

    /// Those that the log records, if any is set.
    pub(crate) fn joining_settings(&self) -> Option<serde_json::Value> {
        let it = self.remittances.as_ref()?;
        let is_set = !(it.urls.is_empty() && it.except.is_empty() && it.terms.is_empty());
        is_set.then(|| {
            serde_json::json!([it.urls, it.deal_with, it.except, it.terms, it.partner_terms])
        })
    }

    /// For a configuration that is about to be written into `folder`.
    pub fn check_database(&self, folder: &Path) -> Result<(), SetupError> {
        let mut resolved = self.clone();
        resolved.resolve_paths(folder);
        Ok(location::check(&resolved.database)?)
    }

    fn resolve_paths(&mut self, folder: &Path) {
        let tls = self
            .tls
            .iter_mut()
            .flat_map(|tls| [&mut tls.certificate_file, &mut tls.key_file]);
        let certificate = self
            .remittances
            .iter_mut()
            .map(|part| &mut part.certificate_file);
        for path in tls
            .chain(certificate)
            .chain(&mut self.ca_file)
            .chain([&mut self.seed_file, &mut self.audit_mark_file])
        {
            *path = folder.join(&*path);
        }
        if !location::is_url(&self.database) {
            self.database = folder.join(&self.database).display().to_string();
        }
    }

    /// Tokens and people's names must not cross a network in the clear.
    fn check(&self) -> Result<(), SetupError> {
        let refuse = |what: String| Err(SetupError::Config(what));
        if self.nodes.is_empty() {
            return refuse("`nodes` needs the URL of at least one node".into());
        }
        firm_name::check(&self.firm).or_else(|error| refuse(error.to_string()))?;
        location::check(&self.database)?;
        self.remittances
            .iter()
            .try_for_each(|it| it.check_directory().and(it.check_joining()))?;
        let mut names = BTreeSet::new();
        if let Some(Token { name, .. }) = self.tokens.iter().find(|it| !names.insert(&it.name)) {
            return refuse(format!("two tokens are called {name}; rename one"));
        }
        (self.webhook.iter()).try_for_each(|it| check_secret("webhook", &it.secret))?;
        if let Some(core) = &self.core {
            check_secret("core", &core.secret)?;
            check_id(&core.pool).or_else(|error| refuse(format!("the core's `pool`: {error}")))?;
        }
        let mut batch_sizes = self.webhook.iter().filter_map(|hook| hook.batch_size);
        if batch_sizes.any(|size| !(1..=MAX_BATCH_SIZE).contains(&size)) {
            return refuse(format!(
                "the webhook's `batch_size` must be from 1 to {MAX_BATCH_SIZE}"
            ));
        }
        let is_misspelt = |name: &&String| matches!(name.split_once('.'), Some(("originator" | "beneficiary", element)) if !Person::ELEMENTS.contains(&element));
        let mut required = self.remittances.iter().flat_map(|it| &it.required_details);
        if let Some(name) = required.find(is_misspelt) {
            let known = Person::ELEMENTS.join(", ");
            return refuse(format!(
                "`required_details` names {name}, but a person has only {known}"
            ));
        }
        for address in self
            .remittances
            .iter()
            .map(|part| part.listen)
            .chain([self.listen])
        {
            if !address.ip().is_loopback() && self.tls.is_none() && !self.allow_plain_http {
                return refuse(format!(
                    "to listen on {address}, add [tls], or allow_plain_http = true"
                ));
            }
        }
        let partners = self
            .remittances
            .iter()
            .flat_map(|part| part.partners.values().flatten().chain(&part.urls));
        let compliance = self.compliance.clone().unwrap_or_default();
        if compliance.screening_url.is_some() && self.webhook.is_none() {
            return refuse(
                "`screening_url` needs a [webhook], whose secret signs its calls".into(),
            );
        }
        let is_unknown = |name: &&String| self.tokens.iter().all(|token| token.name != **name);
        if let Some(name) = compliance.token_daily_limits.keys().find(is_unknown) {
            return refuse(format!(
                "`token_daily_limits` names {name}, which is no token"
            ));
        }
        let hooks = self
            .webhook
            .iter()
            .map(|hook| &hook.url)
            .chain(&compliance.screening_url)
            .chain(self.core.iter().map(|core| &core.url));
        for text in partners.chain(hooks) {
            let Ok(url) = reqwest::Url::parse(text) else {
                let shown = text.rsplit('@').next().and_then(|it| it.split('?').next());
                return refuse(format!("{:?} is no URL", shown.unwrap_or_default()));
            };
            if url.scheme() != "https" && !is_local(&url) && !self.allow_plain_http {
                return refuse(format!(
                    "{} must be https, unless allow_plain_http = true",
                    url.origin().ascii_serialization()
                ));
            }
        }
        Ok(())
    }
}

pub(crate) fn is_local(url: &reqwest::Url) -> bool {
    matches!(url.host_str(), Some("localhost" | "127.0.0.1" | "[::1]"))
}

fn default_audit_mark_file() -> PathBuf {
    "last-ledger.audit".into()
}

/// The parser's own message quotes the line and any value of the wrong type, and either may hold a secret.
fn describe_slip(text: &[u8], error: &toml::de::Error) -> String {
    let before = text.iter().take(error.span().map_or(0, |it| it.start));
    let line = 1 + before.filter(|it| **it == b'\n').count();
    let message = error.message();
    match message
        .rsplit_once(", expected ")
        .filter(|_| message.starts_with("invalid "))
    {
        Some((_, expected)) => format!("TOML parse error at line {line}: expected {expected}"),
        None => format!("TOML parse error at line {line}: {message}"),
    }
}

/// Says what to do about a setting from before gateways had accounts.
fn refuse_former_settings(text: &[u8]) -> Result<(), String> {
    let table: toml::Table = toml::from_slice(text).unwrap_or_default();
    let step = match table.get("last_ledger_file").and_then(toml::Value::as_str) {
        Some(path) => format!(
            "replace the line `last_ledger_file` with `audit_mark_file = {:?}`",
            format!("{path}.audit")
        ),
        None if table.contains_key("start_after_ledger") => {
            "delete the line `start_after_ledger`".into()
        }
        None => return Ok(()),
    };
    Err(format!(
        "it is from before gateways had accounts. Once the network has version 2 of the protocol, {step}. See docs/gateway/upgrade.md"
    ))
}

pub(crate) fn modified_ms(path: &Path) -> std::io::Result<u64> {
    let age = std::fs::metadata(path)?
        .modified()?
        .duration_since(UNIX_EPOCH);
    Ok(age.unwrap_or_default().as_millis() as u64)
}

pub(crate) fn read_file(path: &Path) -> Result<Vec<u8>, SetupError> {
    let bytes = std::fs::read(path).map_err(|error| SetupError::file(path, error))?;
    Ok(without_byte_order_mark(&bytes).into())
}

/// Programs on Windows begin UTF-8 with one.
pub(crate) fn without_byte_order_mark(bytes: &[u8]) -> &[u8] {
    bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes)
}
