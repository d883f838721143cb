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
