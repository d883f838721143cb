//! Puts `gateway.toml` in force at a start, and again on each SIGHUP, with the certificates.
//!
//! Each file is taken or refused by itself, so that a bad certificate cannot keep a token from being revoked.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::signal::unix::Signal;

use crate::books::Books;
use crate::certificates::Certificates;
use crate::config::Config;
use crate::error::SetupError;
use crate::intake::Intake;
use crate::metrics::Metrics;
use crate::policy::InForce;

const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);
const RELOADED_OF_REMITTANCES: [&str; 8] = [
    "partners",
    "urls",
    "deal_with",
    "except",
    "allow_private_urls",
    "terms",
    "partner_terms",
    "believed_prefixes",
];

pub struct Reloader {
    /// As the gateway started with it.
    pub first: Config,
    pub certificates: Certificates,
    pub books: Arc<Books>,
    pub intake: Intake,
    pub policy: InForce,
    pub metrics: Arc<Metrics>,
}

impl Reloader {
    /// It ends only if the log refuses a file before it has taken any.
    pub async fn run(self, mut hangups: Signal) -> SetupError {
        let (mut has_recorded, mut is_reloaded, mut is_due) = (false, false, true);
        loop {
            // Recording needs a ledger, and the next reload must not wait for one.
            tokio::select! {
                _ = hangups.recv() => if self.reload() {
                    (is_reloaded, is_due) = (true, true);
                },
                outcome = self.record(is_reloaded), if is_due => {
                    is_due = false;
                    match outcome {
                        Ok(()) => has_recorded = true,
                        Err(error) if has_recorded => self.refuse("the log's tokens and rules stay as they were", &error),
                        Err(error) => return error,
                    }
                }
            }
        }
    }

    async fn record(&self, is_reloaded: bool) -> Result<(), SetupError> {
        let settings = self.policy.config().audited();
        while is_reloaded
            && self
                .books
                .audit("gateway", "reloaded", &settings)
                .await
                .is_err()
        {
            tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
        }
        self.policy.record_file(&self.intake).await?;
        if is_reloaded {
            tracing::info!("reloaded gateway.toml");
        }
        Ok(())
    }

    /// Returns whether there is a file to record.
    fn reload(&self) -> bool {
        self.metrics.reload_failed.set(0);
        let taken = Config::load(&self.first.path).and_then(|config| {
            self.reload_certificates(&config);
            let changed = needing_restart(&self.first, &config);
            self.policy.replace_file(config)?;
            for setting in changed {
                tracing::warn!("`{setting}` has changed, and takes a restart to count in full");
            }
            Ok(())
        });
        let refuse = |error: &_| self.refuse("the tokens and rules stay as they were", error);
        taken.inspect_err(refuse).is_ok()
    }

    fn reload_certificates(&self, config: &Config) {
        let Certificates { tls, partner } = &self.certificates;
        let tls = (tls.as_ref().zip(config.tls.as_ref())).map(|(it, files)| {
            (
                "TLS",
                it.reload(&files.certificate_file, &files.key_file)
                    .map_err(Into::into),
            )
        });
        let partner = (partner.as_ref())
            .map(|it| ("partner", it.renew(&config.certificate_file(), &self.books)));
        for (name, outcome) in tls.into_iter().chain(partner) {
            match outcome {
                Ok(()) => tracing::info!("reloaded the {name} certificate"),
                Err(error) => {
                    self.refuse(&format!("the {name} certificate stays as it was"), &error)
                }
            }
        }
    }

    fn refuse(&self, consequence: &str, error: &SetupError) {
        self.metrics.reload_failed.set(1);
        tracing::error!("{consequence}: {error}");
    }
}

/// The settings and sections that differ in more than a reload changes.
fn needing_restart(running: &Config, asked: &Config) -> BTreeSet<String> {
    let [running, asked] = [running, asked].map(|config| {
        let mut settings = serde_json::json!(Config {
            revision: 0,
            tokens: Vec::new(),
            ..config.clone()
        });
        settings["tls"] = config.tls.is_some().into();
        settings["compliance"] = serde_json::Value::Null;
        if let Some(section) = settings["remittances"].as_object_mut() {
            section.retain(|name, _| !RELOADED_OF_REMITTANCES.contains(&name.as_str()));
        }
        settings
    });
    let names = [&running, &asked]
        .into_iter()
        .filter_map(|it| it.as_object())
        .flat_map(|it| it.keys());
    names
        .filter(|name| running[name] != asked[name])
        .cloned()
        .collect()
}
