//! Sets of keys as people write them: one key, or `2 of (KEY, KEY, KEY)`.

use anyhow::{Context, Result};
use trellis_ledger::{KeySet, PublicKey};

/// `key` says what one word of the list stands for.
pub fn parse(text: &str, key: impl Fn(&str) -> Result<PublicKey>) -> Result<KeySet> {
    let key = |word: &str| -> Result<PublicKey> { Ok(key(word)?.needing_a_secret()?) };
    let Some((need, list)) = text.split_once(" of ") else {
        return Ok(KeySet::single(key(text.trim())?));
    };
    let form = || format!("cannot read {text:?}; write it as \"2 of (KEY, KEY, KEY)\"");
    let list = list
        .trim()
        .strip_prefix('(')
        .and_then(|list| list.strip_suffix(')'));
    let keys = list
        .with_context(form)?
        .split(',')
        .map(|word| key(word.trim()));
    Ok(KeySet::new(
        need.trim().parse().with_context(form)?,
        keys.collect::<Result<_>>()?,
    )?)
}

/// An address, as wallets print a key, or hexadecimal, as `trellis key` does.
pub fn parse_key(word: &str) -> Result<PublicKey> {
    word.parse().or_else(|_| {
        PublicKey::from_address(word).with_context(|| format!("{word:?} is not a key"))
    })
}
