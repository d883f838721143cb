//! sqlx adds a built-in list of authorities to the one that `sslrootcert` names, and has no setting against that. Any of them
//! could then vouch for a firm's database. So this empty list stands in for that one, and the gateway names all that it trusts.

/// None.
pub const TLS_SERVER_ROOTS: &[rustls::pki_types::TrustAnchor<'static>] = &[];
