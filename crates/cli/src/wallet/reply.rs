//! The answer of a wallet's command.

use anyhow::Result;
use serde::Serialize;

/// What a command has to say, for people and for programs.
pub struct Reply {
    pub text: String,
    pub json: serde_json::Value,
    pub holds: bool,
}

impl Reply {
    pub fn new(text: String, json: impl Serialize) -> Result<Reply> {
        Ok(Reply {
            text,
            json: serde_json::to_value(json)?,
            holds: true,
        })
    }
}

/// A payment's reference, which may be any bytes: as it is if it is text, and otherwise in hex.
pub fn readable(reference: &[u8]) -> String {
    str::from_utf8(reference).map_or_else(|_| hex::encode(reference), str::to_owned)
}
