//! The encryption of an append's records, and the Merkle root by which one of them can be proved.
//!
//! A clone of a running gateway repeats whatever it would draw at random, so nothing here is random. Each append has a key of
//! its own, which follows from its public part, and AES-GCM-SIV stays safe if two clones use that key for different records.

use aes_gcm_siv::aead::{Aead, Payload};
use aes_gcm_siv::{Aes256GcmSiv, KeyInit, Nonce};
use borsh::BorshDeserialize;
use trellis_ledger::accounts::{Act, Action, Append, Step};
use trellis_ledger::{Domain, Hash, Malformed, Payment, PaymentBuilder, PublicKey, encode, merkle};

use crate::compact;
use crate::keys::{AccountKeys, RecordsVersion, ViewKey};
use crate::records::{Record, Route};

const BINDING: Domain = Domain::new("trellis/records-binding");
const SALT: Domain = Domain::new("trellis/record-salt");
const LEAF: Domain = Domain::new("trellis/record-leaf");
/// The longest id that a gateway gives a customer.
const ID_BYTES: usize = 64;
/// For such an id, an idempotency key and a token's name together.
const ORDER_TEXT_BYTES: usize = 160;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    #[error("the records were not encrypted for this append under this view key")]
    Ciphertext,
    #[error("the plaintext is no list of records")]
    Encoding,
    #[error("the records are not those of the append's root")]
    Root,
}

/// The secrets of one append. Whoever has only the signing key cannot move its records into another, or let it live longer.
pub(crate) struct Envelope {
    cipher: Aes256GcmSiv,
    salt_key: Hash,
    version: RecordsVersion,
}

impl Envelope {
    /// `expiry_ms` is that of the payment that carries the append.
    pub fn of(key: &ViewKey, account: &PublicKey, append: &Append, expiry_ms: u64) -> Envelope {
        let binding = BINDING.hash_of(&(append.public_digest(account), expiry_ms));
        Envelope {
            cipher: Aes256GcmSiv::new(&key.derive("cipher", &binding).0.into()),
            salt_key: key.derive("salt", &binding),
            version: key.version(),
        }
    }

    fn fill(&self, append: &mut Append, records: &[Record]) {
        append.records_root = merkle::root(self.leaves(records));
        let plain = Payload {
            msg: &match self.version {
                RecordsVersion::One => padded(records),
                RecordsVersion::Two => compact::encode(records, &append.steps),
            },
            aad: &append.records_root.0,
        };
        let encrypted = self.cipher.encrypt(&Nonce::default(), plain);
        append.records = encrypted.expect("an append is far below the cipher's limit");
    }

    pub fn open(&self, append: &Append) -> Result<Vec<Record>, Unreadable> {
        let encrypted = Payload {
            msg: &append.records,
            aad: &append.records_root.0,
        };
        let plain = self.cipher.decrypt(&Nonce::default(), encrypted);
        let plain = plain.map_err(|_| Unreadable::Ciphertext)?;
        let decoded = match self.version {
            RecordsVersion::One => unpadded(&plain),
            RecordsVersion::Two => compact::decode(&plain, &append.steps),
        };
        let decoded = decoded.filter(|all| all.iter().all(|it| it.since() <= self.version));
        let records = decoded.ok_or(Unreadable::Encoding)?;
        let is_true = merkle::root(self.leaves(&records)) == append.records_root;
        is_true.then_some(records).ok_or(Unreadable::Root)
    }

    /// Without it, whoever holds one record's receipt could test guesses at the records beside it.
    pub fn salt(&self, index: u32, record: &[u8]) -> Hash {
        SALT.hash_parts(&[&self.salt_prefix(index), record])
    }

    fn salt_prefix(&self, index: u32) -> [u8; 36] {
        let mut prefix = [0; 36];
        let (key, place) = prefix.split_at_mut(size_of::<Hash>());
        key.copy_from_slice(&self.salt_key.0);
        place.copy_from_slice(&index.to_le_bytes());
        prefix
    }

    /// Each record's [`leaf`] under its [`Envelope::salt`], hashed side by side.
    pub fn leaves(&self, records: &[Record]) -> Vec<Hash> {
        let (mut bytes, mut bounds) = (Vec::new(), vec![0]);
        for record in records {
            borsh::to_writer(&mut bytes, record).expect("a vector takes any bytes");
            bounds.push(bytes.len());
        }
        let encoded = Vec::from_iter(bounds.windows(2).map(|it| &bytes[it[0]..it[1]]));
        let prefixes = Vec::from_iter((0..records.len() as u32).map(|it| self.salt_prefix(it)));
        let parts = (prefixes.iter().zip(&encoded)).map(|(prefix, record)| [&prefix[..], *record]);
        let salts = SALT.hash_each(&Vec::from_iter(parts));
        let parts = (salts.iter().zip(&encoded)).map(|(salt, record)| [&salt.0[..], *record]);
        LEAF.hash_each(&Vec::from_iter(parts))
    }
}

/// The most that a record takes in an append, where it has that step at that place.
pub(crate) fn most_bytes(
    version: RecordsVersion,
    record: &Record,
    step: Option<(u16, &Step)>,
) -> usize {
    match version {
        RecordsVersion::One => padded_length(record),
        RecordsVersion::Two => compact::most_bytes(record, step),
    }
}

/// What the plaintext may take beside its records and their count.
pub(crate) fn most_fixed_bytes(version: RecordsVersion) -> usize {
    match version {
        RecordsVersion::One => 0,
        RecordsVersion::Two => compact::MOST_FIXED_BYTES,
    }
}

/// How many bytes a record takes in version 1. On a quiet day an append has one record, whose length would otherwise give away
/// that of a customer's id and an idempotency key, and so tie together the transfers of a customer with an unusual one.
fn padded_length(record: &Record) -> usize {
    let length = borsh::object_length(record).expect("counting cannot fail");
    match record {
        Record::Deal(deal) if deal.route != Route::WithinFirm => {
            let order = deal.order.iter().map(|it| {
                let texts = [it.payer.key(), &it.key.text, &it.key.token];
                (
                    texts.iter().map(|it| it.as_str().len()).sum(),
                    ORDER_TEXT_BYTES,
                )
            });
            let credit =
                (deal.credit.iter()).map(|it| (it.customer.key().as_str().len(), ID_BYTES));
            let gap = |(bytes, step): (usize, usize)| bytes.next_multiple_of(step) - bytes;
            length + order.chain(credit).map(gap).sum::<usize>()
        }
        _ => length,
    }
}

fn padded(records: &[Record]) -> Vec<u8> {
    let mut plain = encode(records);
    plain.resize(
        size_of::<u32>() + records.iter().map(padded_length).sum::<usize>(),
        0,
    );
    plain
}

fn unpadded(mut plain: &[u8]) -> Option<Vec<Record>> {
    let records = Vec::deserialize(&mut plain).ok()?;
    plain.iter().all(|byte| *byte == 0).then_some(records)
}

/// The payment that carries `append`, with `records` encrypted in it.
pub(crate) fn draft_append(
    key: &ViewKey,
    account: PublicKey,
    mut append: Append,
    records: &[Record],
    expiry_ms: u64,
) -> PaymentBuilder {
    Envelope::of(key, &account, &append, expiry_ms).fill(&mut append, records);
    let act = Act::Append(append);
    Action { account, act }.draft(expiry_ms)
}

/// The same, signed by the account alone. It passes by every rule of a [`Writer`](crate::Writer).
pub fn sign_append(
    keys: &AccountKeys,
    network: &Hash,
    account: PublicKey,
    append: Append,
    records: &[Record],
    expiry_ms: u64,
) -> Result<Payment, Malformed> {
    draft_append(&keys.view, account, append, records, expiry_ms).sign(network, &[&keys.signing])
}

pub(crate) fn leaf(salt: &Hash, record: &[u8]) -> Hash {
    LEAF.hash_parts(&[&salt.0, record])
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::values::Text;

    /// Otherwise a firm could show a customer the receipt of a record that its supervisor never sees.
    #[test]
    fn records_count_only_if_they_are_those_of_the_root() {
        let (keys, mut append) = (AccountKeys::from_seed(&[7; 32]), Append::default());
        let envelope = Envelope::of(&keys.view, &keys.view.signer, &append, 0);
        envelope.fill(
            &mut append,
            &[Record::Erasure {
                customer: Text::suspense().into(),
            }],
        );
        let others = Payload {
            msg: &encode::<[Record]>(&[]),
            aad: &append.records_root.0,
        };
        append.records = envelope.cipher.encrypt(&Nonce::default(), others).unwrap();
        assert_eq!(envelope.open(&append).err(), Some(Unreadable::Root));
    }
}
