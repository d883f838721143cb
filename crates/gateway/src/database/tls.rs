//! How a PostgreSQL server must prove itself. Wherever `psql` would check it, given the same URL and environment, the gateway
//! checks at least as much, or refuses the setting. sqlx alone reads only a part of that environment, and passes over the rest.

use std::env::{home_dir, var_os};
use std::ffi::OsString;
use std::fs::File;
use std::net::IpAddr;
use std::path::PathBuf;

use base64::prelude::{BASE64_STANDARD, Engine};
use reqwest::Url;
use sqlx::postgres::PgConnectOptions;
use sqlx::postgres::PgSslMode::{self, Allow, Disable, Prefer, Require, VerifyCa, VerifyFull};

use super::error::{DatabaseError, Result};

/// Variables by which `psql` may demand what sqlx cannot check, each with the values that demand nothing.
const DEMANDS: [(&str, &[&str]); 6] = [
    ("PGSERVICE", &[]),
    ("PGREQUIREAUTH", &[]),
    ("PGREQUIREPEER", &[]),
    ("PGCHANNELBINDING", &["disable", "prefer"]),
    ("PGGSSENCMODE", &["disable", "prefer"]),
    ("PGSSLMINPROTOCOLVERSION", &["TLSv1", "TLSv1.1", "TLSv1.2"]),
];

enum Authority {
    /// Those that the system trusts. They sign for anyone, so only the name proves something.
    System,
    /// With what names it.
    File(PathBuf, &'static str),
}

/// A server's settings. Only a command that connects needs the authority's file.
pub struct Secured {
    pub server: PgConnectOptions,
    file: Option<(PathBuf, &'static str)>,
}

impl Secured {
    /// sqlx would not say which file it cannot read.
    pub fn for_connecting(self) -> Result<PgConnectOptions> {
        if let Some((file, source)) = self.file {
            File::open(&file).map_err(|error| {
                DatabaseError::Unfit(format!(
                    "cannot read the authority {}, from {source}: {error}; put its certificate there, or name another file",
                    file.display()
                ))
            })?;
        }
        Ok(self.server)
    }
}

/// Beyond this machine it insists on a certificate for the host's name, unless the URL has an `sslmode`.
pub fn secure(server: PgConnectOptions, url: &Url) -> Result<Secured> {
    refuse_demands()?;
    let in_url = parameter(url, &["sslrootcert", "ssl-root-cert", "ssl-ca"]);
    let is_socket = server.get_socket().is_some() || server.get_host().starts_with('/');
    let address = parameter(url, &["hostaddr"]).or(variable("PGHOSTADDR"));
    let is_local = server.get_socket().is_some()
        || (is_this_machine(server.get_host())
            && address.is_none_or(|it| is_this_machine(&it.to_string_lossy())));
    let mode = match parameter(url, &["sslmode", "ssl-mode"]) {
        Some(_) => server.get_ssl_mode(),
        None if !is_local => VerifyFull,
        // PostgreSQL offers no TLS there, so the environment's mode is meant for other servers.
        None if is_socket => Prefer,
        None => match mode_in_environment()? {
            // It must not undo what the URL asks for.
            Disable | Allow if in_url.is_some() => Prefer,
            mode => mode,
        },
    };
    let mut file = None;
    let server = match (mode, authority(in_url)) {
        (Disable | Allow, _) | (Prefer | Require, None) => server.ssl_mode(mode),
        // PostgreSQL offers no TLS there.
        (Prefer, _) if is_socket => server.ssl_mode(mode),
        (_, Some(Authority::File(path, source))) => {
            refuse_revocation_lists()?;
            let mode = if matches!(mode, VerifyFull) {
                mode
            } else {
                VerifyCa
            };
            file = Some((path.clone(), source));
            server.ssl_mode(mode).ssl_root_cert(path)
        }
        (_, Some(Authority::System) | None) => {
            refuse_revocation_lists()?;
            (server.ssl_mode(VerifyFull)).ssl_root_cert_from_pem(system_authorities())
        }
    };
    Ok(Secured { server, file })
}

/// The last one counts.
fn parameter(url: &Url, spellings: &[&str]) -> Option<OsString> {
    let given = (url.query_pairs()).filter(|(name, _)| spellings.contains(&&**name));
    given.last().map(|(_, value)| value.into_owned().into())
}

fn variable(name: &str) -> Option<OsString> {
    var_os(name).filter(|it| !it.is_empty())
}

fn in_home(name: &str) -> Option<PathBuf> {
    Some(home_dir()?.join(".postgresql").join(name)).filter(|it| it.exists())
}

fn mode_in_environment() -> Result<PgSslMode> {
    let is_required =
        variable("PGREQUIRESSL").is_some_and(|it| it.to_string_lossy().starts_with('1'));
    match variable("PGSSLMODE") {
        Some(mode) => (mode.to_string_lossy().parse()).map_err(|_| {
            DatabaseError::Unfit(format!(
                "PGSSLMODE is {mode:?}, which is no mode; correct or unset it"
            ))
        }),
        None if is_required => Ok(Require),
        None => Ok(Prefer),
    }
}

/// The first that is named is the only one.
fn authority(in_url: Option<OsString>) -> Option<Authority> {
    let source = match in_url {
        Some(_) => "sslrootcert in the URL",
        None => "PGSSLROOTCERT",
    };
    match in_url
        .or(variable("PGSSLROOTCERT"))
        .filter(|it| !it.is_empty())
    {
        Some(name) if name == "system" => Some(Authority::System),
        Some(file) => Some(Authority::File(file.into(), source)),
        None => in_home("root.crt").map(|it| Authority::File(it, "the home folder")),
    }
}

fn refuse_demands() -> Result<()> {
    let is_made = |(name, harmless): &(&str, &[&str])| {
        variable(name).is_some_and(|value| !harmless.iter().any(|it| value == *it))
    };
    DEMANDS.into_iter().find(is_made).map_or(Ok(()), |(name, _)| {
        Err(DatabaseError::Unfit(format!(
            "{name} is set, and the gateway cannot check what that may ask of the server; unset it, \
             and have the server verified by ?sslmode=verify-full&sslrootcert=FILE in the URL"
        )))
    })
}

fn refuse_revocation_lists() -> Result<()> {
    let named = ["PGSSLCRL", "PGSSLCRLDIR"]
        .into_iter()
        .find(|it| variable(it).is_some());
    let list = (named.map(String::from)).or(in_home("root.crl").map(|it| it.display().to_string()));
    list.map_or(Ok(()), |list| {
        Err(DatabaseError::Unfit(format!(
            "{list} lists revoked certificates, which the gateway cannot check; name an authority in sslrootcert \
             that has signed none of those, and run the gateway without that list"
        )))
    })
}

fn system_authorities() -> Vec<u8> {
    let in_pem = |it| {
        let text = BASE64_STANDARD.encode(it);
        format!("-----BEGIN CERTIFICATE-----\n{text}\n-----END CERTIFICATE-----\n")
    };
    let mut known = rustls_native_certs::load_native_certs().certs;
    // sqlx would give up at the first that it cannot read.
    known.retain(|it| rustls::RootCertStore::empty().add(it.clone()).is_ok());
    String::from_iter(known.iter().map(in_pem)).into()
}

fn is_this_machine(host: &str) -> bool {
    let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
    host == "localhost" || host.starts_with('/') || address.is_ok_and(|it| it.is_loopback())
}
