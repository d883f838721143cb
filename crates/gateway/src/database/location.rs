//! What the setting `database` names. A mistake in it must never lead to other books, or to a connection that others can read.

use std::path::Path;

use reqwest::Url;
use sqlx::ConnectOptions;
use sqlx::postgres::PgConnectOptions;

use super::error::{DatabaseError, Result};
use super::tls;

const FILE_ENDINGS: [&str; 3] = [".sqlite", ".sqlite3", ".db"];
/// The ones that sqlx acts on. It passes over any other.
const PARAMETERS: &str = "sslmode sslrootcert sslcert sslkey host hostaddr port dbname user password application_name \
    options statement-cache-capacity ssl-mode ssl-root-cert ssl-ca ssl-cert ssl-key";

pub fn is_url(location: &str) -> bool {
    location.contains("://")
}

/// The errors do not repeat `location`, which may hold a password.
pub fn check(location: &str) -> Result<()> {
    if is_url(location) {
        return secured(location).map(drop);
    }
    let path = Path::new(location);
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let is_named_as_a_file = FILE_ENDINGS.iter().any(|ending| name.ends_with(ending))
        && !name.contains(['=', '$', '%', '{', ':', '@']);
    if is_named_as_a_file || path.is_file() {
        return Ok(());
    }
    Err(unfit(
        "give a URL such as postgres://user@host/name, or an SQLite file whose name ends in .sqlite or .db; \
         variables and `host=… dbname=…` are not read",
    ))
}

/// One for each host in the URL, as in `postgres://user@db-1,db-2:5433/name`.
pub fn servers(location: &str) -> Result<Vec<PgConnectOptions>> {
    let all = secured(location)?.into_iter();
    all.map(tls::Secured::for_connecting).collect()
}

fn secured(location: &str) -> Result<Vec<tls::Secured>> {
    let start = location.find("://").map_or(0, |place| place + 3);
    let end = location[start..]
        .find(['/', '?'])
        .map_or(location.len(), |place| start + place);
    let start = location[..end]
        .rfind('@')
        .map_or(start, |place| start.max(place + 1));
    let (before, hosts, after) = (&location[..start], &location[start..end], &location[end..]);
    if hosts.contains(',') && hosts.split(',').any(str::is_empty) {
        return Err(unfit("one of the URL's hosts is empty"));
    }
    hosts
        .split(',')
        .map(|host| server(&format!("{before}{host}{after}")))
        .collect()
}

fn server(location: &str) -> Result<tls::Secured> {
    if !location.starts_with("postgres://") && !location.starts_with("postgresql://") {
        return Err(unfit("a URL must begin with postgres://"));
    }
    let malformed = |error| {
        unfit(format!(
            "{error}; give each host at most one port, and escape the password"
        ))
    };
    let mut url = Url::parse(location).map_err(malformed)?;
    if url.fragment().is_some() {
        return Err(unfit(
            "what follows a # in the URL would have no effect; write %23",
        ));
    }
    // A gateway always looks for the host that it can write to.
    let mut pairs = Vec::from_iter(url.query_pairs().into_owned());
    pairs.retain(|(name, value)| {
        name != "target_session_attrs" || !["read-write", "primary"].contains(&value.as_str())
    });
    url.query_pairs_mut().clear().extend_pairs(pairs);
    let is_known =
        |name: &str| PARAMETERS.split(' ').any(|it| it == name) || name.starts_with("options[");
    if let Some((name, _)) = url.query_pairs().find(|(name, _)| !is_known(name)) {
        return Err(unfit(format!(
            "the URL's parameter {name:?} would have no effect; take it out"
        )));
    }
    let server = PgConnectOptions::from_url(&url)?;
    if server.get_host().contains(',') {
        return Err(unfit(
            "list several hosts before the path, as in postgres://user@db-1,db-2/name",
        ));
    }
    tls::secure(server, &url)
}

fn unfit(why: impl Into<String>) -> DatabaseError {
    DatabaseError::Unfit(why.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_elsewhere_must_prove_its_name_unless_the_url_says_otherwise() {
        for (url, mode) in [
            ("postgres://db.invalid/books", "VerifyFull"),
            ("postgresql://192.0.2.1:6432/books", "VerifyFull"),
            ("postgres://localhost/books?host=db.invalid", "VerifyFull"),
            (
                "postgres://localhost/books?hostaddr=192.0.2.1",
                "VerifyFull",
            ),
            (
                "postgres://localhost/books?hostaddr=::1&hostaddr=192.0.2.1",
                "VerifyFull",
            ),
            ("postgres://db.invalid/books?sslmode=disable", "Disable"),
            ("postgres://127.0.0.1/books", "Prefer"),
            ("postgres://[::1]/books", "Prefer"),
            ("postgres:///books?host=/run/postgresql", "Prefer"),
            ("postgres:///books?host=/run&sslrootcert=ca", "Prefer"),
            ("postgres://127.0.0.1/books?sslrootcert=ca", "VerifyCa"),
            ("postgres://db.invalid/books?sslrootcert=ca", "VerifyFull"),
            ("postgres://[::1]/books?sslrootcert=system", "VerifyFull"),
        ] {
            let found = server(url).unwrap().server.get_ssl_mode();
            assert_eq!(format!("{found:?}"), mode, "{url}");
        }
    }

    #[test]
    fn books_that_exist_open_under_any_name() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("books");
        assert!(check(path.to_str().unwrap()).is_err());
        std::fs::write(&path, "").unwrap();
        assert!(check(path.to_str().unwrap()).is_ok());
    }
}
