//! A payment, read in place from the bytes that its wallet signed.
//!
//! ```text
//! format, then five counts (one byte each): inputs, outputs, supply changes, signers, reference bytes
//! expiry | inputs | outputs | supply changes | signers | their spans, if there are several | reference
//! from format 2 on: the extension's length (two bytes), then the extension      <- all of this is the body
//! one signature for each signer
//! ```
//! The counts come first so that every field's place is known at once, and nothing is ever copied out. Whatever a
//! later format adds goes in the extension. So a node can read past a payment of any format, and a batch that holds
//! one is as valid to an old node as to a new one. Only an action's extension can be longer than old nodes allow.

use std::ops::Range;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;

use crate::MAX_SIGNERS;
use crate::output::array_at;
use crate::{AssetId, Domain, Freeze, Hash, KeySet, OUTPUT_BYTES, Output, PublicKey, Signature};

/// It has no extension.
pub(crate) const PLAIN_FORMAT: u8 = 1;
/// Its extension is a list of key sets, by which it can spend from joint addresses.
pub const JOINT_FORMAT: u8 = 2;
/// Its extension is a list of key sets, and then one of an issuer's orders to freeze or thaw.
pub const FREEZE_FORMAT: u8 = 3;
/// Its extension is an [`Action`](crate::accounts::Action). It needs protocol 2.
pub const ACCOUNT_FORMAT: u8 = 4;
/// The first version of the protocol that has accounts.
pub const ACCOUNTS_PROTOCOL: u16 = 2;
pub const MAX_REFERENCE_BYTES: usize = 64;
pub(crate) const MAX_SUPPLY_CHANGES: usize = 4;
/// In every format but [`ACCOUNT_FORMAT`], and in that one too before protocol 2.
const MAX_EXTENSION_BYTES: usize = 1_792;
/// The most that an encoded action may take. Large appends keep few in flight, and so keep their names short.
pub const MAX_ACTION_BYTES: usize = 60 * 1024;
/// No payment whose counts are in range is longer.
pub const MAX_PAYMENT_BYTES: usize = 16 * 1024 + MAX_ACTION_BYTES;

const FIXED_BYTES: usize = 14;
const SUPPLY_CHANGE_BYTES: usize = 18;
const SPAN_BYTES: usize = 2;
pub(crate) const ID: Domain = Domain::new("trellis/payment");

/// The bytes are not a payment at all, so they have no id.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    #[error(
        "the payment is not valid base64; encode its bytes with the standard alphabet and padding"
    )]
    Base64,
    #[error("the payment ends before the fields that its counts announce; send all of its bytes")]
    Truncated,
    #[error("the payment has bytes after its last signature; remove them")]
    TrailingBytes,
    #[error("the payment begins with format 0, which does not exist; check how it was encoded")]
    Format,
    #[error("the payment has too many {0}; split it into smaller ones")]
    TooMany(&'static str),
    #[error("the payment's spans do not match its signers; give one to each of several signers")]
    Spans,
}

/// The inputs that one signature is for, by their places in the payment's list. It spends no others.
///
/// Inputs are bare numbers, so whoever signs together with a stranger cannot see whether the stranger has listed one of
/// the signer's own outputs. With a span over only the inputs that it chose itself, it does not need to.
pub type Span = Range<u8>;

/// Money that the asset's issuer brings into being, or takes out of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize)]
pub struct SupplyChange {
    pub asset: AssetId,
    pub issued: u64,
    pub redeemed: u64,
}

pub(crate) fn max_extension_bytes(format: u8) -> usize {
    match format {
        ACCOUNT_FORMAT => MAX_ACTION_BYTES,
        _ => MAX_EXTENSION_BYTES,
    }
}

#[derive(Clone, Copy, Debug)]
pub struct PaymentView<'a> {
    bytes: &'a [u8],
}

impl<'a> PaymentView<'a> {
    /// Takes one payment off the front of `bytes`, and returns it with what follows.
    pub fn split_first(bytes: &'a [u8]) -> Result<(PaymentView<'a>, &'a [u8]), Malformed> {
        let &[format, _, _, changes, signers, reference, ..] = bytes else {
            return Err(Malformed::Truncated);
        };
        if format < PLAIN_FORMAT {
            return Err(Malformed::Format);
        }
        for (count, most, what) in [
            (changes, MAX_SUPPLY_CHANGES, "supply changes"),
            (signers, MAX_SIGNERS, "signers"),
            (reference, MAX_REFERENCE_BYTES, "reference bytes"),
        ] {
            if usize::from(count) > most {
                return Err(Malformed::TooMany(what));
            }
        }
        let mut length = PaymentView { bytes }.reference_end();
        if format > PLAIN_FORMAT {
            let field = bytes.get(length..).and_then(<[u8]>::first_chunk);
            let extension = usize::from(u16::from_le_bytes(*field.ok_or(Malformed::Truncated)?));
            if extension > max_extension_bytes(format) {
                return Err(Malformed::TooMany("extension bytes"));
            }
            length += 2 + extension;
        }
        length += 64 * usize::from(signers);
        let (bytes, rest) = bytes.split_at_checked(length).ok_or(Malformed::Truncated)?;
        Ok((PaymentView { bytes }, rest))
    }

    /// `bytes` must be a payment that [`PaymentView::split_first`] has returned.
    pub(crate) fn of_parsed(bytes: &'a [u8]) -> PaymentView<'a> {
        PaymentView { bytes }
    }

    pub fn bytes(self) -> &'a [u8] {
        self.bytes
    }

    /// What its extension holds. A format above [`ACCOUNT_FORMAT`] needs a later version of the protocol.
    #[inline]
    pub fn format(self) -> u8 {
        self.bytes[0]
    }

    /// What the signers sign. It leaves the signatures out, so damaging those cannot make a different payment.
    pub fn id(self, network: &Hash) -> Hash {
        ID.hash_parts(&[&network.0, self.body()])
    }

    /// The id of each. Side by side they cost a fifth as much.
    pub fn ids(network: &Hash, payments: impl IntoIterator<Item = PaymentView<'a>>) -> Vec<Hash> {
        let parts = payments.into_iter().map(|it| [&network.0[..], it.body()]);
        ID.hash_each(&Vec::from_iter(parts))
    }

    /// All but the signatures. Two payments have one id just if they have one body.
    #[inline]
    pub fn body(self) -> &'a [u8] {
        &self.bytes[..self.signatures_at()]
    }

    /// The last close time at which a ledger can take the payment.
    #[inline]
    pub fn expiry_ms(self) -> u64 {
        u64::from_le_bytes(array_at(self.bytes, 6))
    }

    #[inline]
    pub fn inputs(self) -> impl ExactSizeIterator<Item = u64> + Clone + 'a {
        self.bytes[FIXED_BYTES..self.outputs_at()]
            .as_chunks()
            .0
            .iter()
            .map(|bytes| u64::from_le_bytes(*bytes))
    }

    #[inline]
    pub fn outputs(self) -> impl ExactSizeIterator<Item = Output> + Clone + 'a {
        self.output_bytes()
            .as_chunks()
            .0
            .iter()
            .map(Output::from_bytes)
    }

    /// The outputs, laid end to end as they are stored.
    #[inline]
    pub fn output_bytes(self) -> &'a [u8] {
        &self.bytes[self.outputs_at()..self.changes_at()]
    }

    #[inline]
    pub fn supply_changes(self) -> impl ExactSizeIterator<Item = SupplyChange> + Clone + 'a {
        self.bytes[self.changes_at()..self.signers_at()]
            .as_chunks::<SUPPLY_CHANGE_BYTES>()
            .0
            .iter()
            .map(|bytes| SupplyChange {
                asset: u16::from_le_bytes(array_at(bytes, 0)),
                issued: u64::from_le_bytes(array_at(bytes, 2)),
                redeemed: u64::from_le_bytes(array_at(bytes, 10)),
            })
    }

    #[inline]
    pub fn signers(self) -> impl ExactSizeIterator<Item = PublicKey> + Clone + 'a {
        self.bytes[self.signers_at()..self.spans_at()]
            .as_chunks()
            .0
            .iter()
            .map(|bytes| PublicKey(*bytes))
    }

    pub fn lists_signer(self, key: &PublicKey) -> bool {
        self.signers().any(|signer| signer == *key)
    }

    /// One for each signer. A sole signer is for all the inputs, so its span takes no bytes.
    #[inline]
    pub fn spans(self) -> impl Iterator<Item = Span> + Clone + 'a {
        let sole = (self.bytes[4] == 1).then_some(0..self.bytes[1]);
        let (written, _) = self.bytes[self.spans_at()..self.reference_at()].as_chunks();
        let written = written.iter().map(|&[start, end]| start..end);
        sole.into_iter().chain(written)
    }

    /// Whether the signature of `key` is for the input at `place`.
    ///
    /// Anyone can copy a signature to a second listing of its key. So a key that is listed several times is for only what
    /// all of its spans cover, and a wallet that has checked one of them is safe.
    pub fn signs_for(self, key: &PublicKey, place: u8) -> bool {
        let mut listings = self.signers().zip(self.spans());
        self.lists_signer(key)
            && listings.all(|(signer, span)| span.contains(&place) || signer != *key)
    }

    /// The inputs that the signature of `key` is for.
    pub fn inputs_of(self, key: PublicKey) -> impl Iterator<Item = u64> + 'a {
        let placed = self.inputs().zip(0..=u8::MAX);
        placed.filter_map(move |(input, place)| self.signs_for(&key, place).then_some(input))
    }

    /// Means something to the parties, and nothing to the ledger.
    pub fn reference(self) -> &'a [u8] {
        &self.bytes[self.reference_at()..self.reference_end()]
    }

    /// The key sets behind the joint addresses that it spends from.
    pub fn key_sets(self) -> Vec<KeySet> {
        self.extension().0
    }

    /// The orders to freeze or thaw that it carries.
    pub fn freezes(self) -> Vec<Freeze> {
        match self.format() {
            FREEZE_FORMAT => self.extension().1,
            ACCOUNT_FORMAT => self.append().map(|it| it.freezes).unwrap_or_default(),
            _ => Vec::new(),
        }
    }

    /// An extension that does not fit its format holds nothing.
    fn extension(self) -> (Vec<KeySet>, Vec<Freeze>) {
        let bytes = || self.extension_bytes();
        match self.format() {
            JOINT_FORMAT => (borsh::from_slice(bytes()).unwrap_or_default(), Vec::new()),
            FREEZE_FORMAT => borsh::from_slice(bytes()).unwrap_or_default(),
            _ => Default::default(),
        }
    }

    /// Its format must have an extension.
    pub(crate) fn extension_bytes(self) -> &'a [u8] {
        &self.bytes[self.reference_end() + 2..self.signatures_at()]
    }

    /// Whether a program that knows only protocol 1 could not read past it.
    pub(crate) fn is_long(self) -> bool {
        self.format() == ACCOUNT_FORMAT && self.extension_bytes().len() > MAX_EXTENSION_BYTES
    }

    /// Each signature that must hold, with its key and what it signs: every signer's on `id`, and that of a mandate.
    pub(crate) fn claims(self, id: Hash) -> impl Iterator<Item = (PublicKey, Hash, Signature)> {
        let signed = self.signers().zip(self.signatures());
        let own = signed.map(move |(signer, signature)| (signer, id, signature));
        own.chain(self.mandate_claim())
    }

    #[inline]
    pub fn signatures(self) -> impl ExactSizeIterator<Item = Signature> + Clone + 'a {
        self.bytes[self.signatures_at()..]
            .as_chunks()
            .0
            .iter()
            .map(|bytes| Signature(*bytes))
    }

    /// Whether every signer signed `id`, and an admin its mandate. For more than a few payments, [`crate::check_payments`] is cheaper.
    pub fn is_signed(self, id: &Hash) -> bool {
        (self.claims(*id)).all(|(key, digest, signature)| key.verifies(&digest, &signature))
    }

    pub fn to_payment(self) -> Payment {
        Payment(Bytes::copy_from_slice(self.bytes))
    }

    #[inline]
    fn outputs_at(self) -> usize {
        FIXED_BYTES + 8 * usize::from(self.bytes[1])
    }

    #[inline]
    fn changes_at(self) -> usize {
        self.outputs_at() + OUTPUT_BYTES * usize::from(self.bytes[2])
    }

    #[inline]
    fn signers_at(self) -> usize {
        self.changes_at() + SUPPLY_CHANGE_BYTES * usize::from(self.bytes[3])
    }

    #[inline]
    fn spans_at(self) -> usize {
        self.signers_at() + 32 * usize::from(self.bytes[4])
    }

    #[inline]
    fn reference_at(self) -> usize {
        match self.bytes[4] {
            1 => self.spans_at(),
            signers => self.spans_at() + SPAN_BYTES * usize::from(signers),
        }
    }

    #[inline]
    fn reference_end(self) -> usize {
        self.reference_at() + usize::from(self.bytes[5])
    }

    #[inline]
    fn signatures_at(self) -> usize {
        self.bytes.len() - 64 * usize::from(self.bytes[4])
    }
}

/// Bytes that are known to be exactly one payment. In JSON they are base64.
#[derive(Clone, Debug, PartialEq, Eq, borsh::BorshSerialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "openapi", schema(value_type = String, format = Byte))]
pub struct Payment(Bytes);

impl Payment {
    pub fn parse(bytes: impl Into<Bytes>) -> Result<Payment, Malformed> {
        let bytes = bytes.into();
        match PaymentView::split_first(&bytes)? {
            (_, []) => Ok(Payment(bytes)),
            _ => Err(Malformed::TrailingBytes),
        }
    }

    pub fn from_base64(text: &str) -> Result<Payment, Malformed> {
        Payment::parse(
            BASE64_STANDARD
                .decode(text)
                .map_err(|_| Malformed::Base64)?,
        )
    }

    pub fn to_base64(&self) -> String {
        BASE64_STANDARD.encode(&self.0)
    }

    /// The same payment with `signature` as `signer`'s, or `None` if that is not one of its signers.
    pub fn with_signature(&self, signer: &PublicKey, signature: Signature) -> Option<Payment> {
        let place = self.view().signers().position(|listed| listed == *signer)?;
        let mut bytes = self.0.to_vec();
        bytes[self.view().signatures_at() + 64 * place..][..64].copy_from_slice(&signature.0);
        Some(Payment(bytes.into()))
    }

    pub fn view(&self) -> PaymentView<'_> {
        PaymentView { bytes: &self.0 }
    }

    pub fn bytes(&self) -> &Bytes {
        &self.0
    }
}

impl borsh::BorshDeserialize for Payment {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Payment> {
        Payment::parse(Vec::<u8>::deserialize_reader(reader)?).map_err(std::io::Error::other)
    }
}

impl serde::Serialize for Payment {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&self.to_base64())
    }
}

impl<'de> serde::Deserialize<'de> for Payment {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Payment, D::Error> {
        Payment::from_base64(&String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}
