//! A batch: one signed, numbered piece of a validator's lane.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_ed25519::Claim;

use crate::payment::ACCOUNTS_PROTOCOL;
use crate::trust::Notice;
use crate::{
    Domain, Hash, MAX_BATCH_BYTES, Malformed, PaymentView, PublicKey, SecretKey, Signature, encode,
};

pub const MAX_NOTICES: usize = 64;
/// Lane, number, two lengths and the signature.
const FRAME_BYTES: usize = 32 + 8 + 4 + 4 + 64;

const PAYMENTS: Domain = Domain::new("trellis/batch-payments");
const SIGNED: Domain = Domain::new("trellis/batch-signed");
const BATCH: Domain = Domain::new("trellis/batch");

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    #[error("a batch is over the limit of {MAX_BATCH_BYTES} bytes or {MAX_NOTICES} notices")]
    TooLarge,
    #[error("a batch's bytes do not divide into payments: {0}")]
    Framing(#[from] Malformed),
}

/// Cheap to clone. Its payments are known to be well framed, but nothing more.
#[derive(Clone)]
pub struct Batch(Arc<Parsed>);

struct Parsed {
    fields: Fields,
    payments_hash: Hash,
    hash: Hash,
    /// Where each payment ends. Finding that anew would be a chain of cache misses, each waiting for the last.
    ends: Vec<u32>,
    has_long_payment: bool,
    size: usize,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Fields {
    lane: PublicKey,
    number: u64,
    notices: Vec<Notice>,
    payments: Vec<u8>,
    signature: Signature,
}

impl Fields {
    fn signed_digest(&self, network: &Hash, payments_hash: &Hash) -> Hash {
        SIGNED.hash_of(&(
            network,
            self.lane,
            self.number,
            &self.notices,
            payments_hash,
        ))
    }
}

impl Batch {
    /// `payments` are whole payments laid end to end.
    pub fn sign(
        network: &Hash,
        author: &SecretKey,
        number: u64,
        notices: Vec<Notice>,
        payments: Vec<u8>,
    ) -> Result<Batch, BatchError> {
        // The author must apply just what its peers will decode. Where they can decode nothing, no ledger takes the batch.
        let notices = borsh::from_slice(&encode(&notices)).unwrap_or(notices);
        let payments_hash = PAYMENTS.hash(&payments);
        let mut fields = Fields {
            lane: author.public(),
            number,
            notices,
            payments,
            signature: Signature([0; 64]),
        };
        fields.signature = author.sign(&fields.signed_digest(network, &payments_hash));
        Batch::parse(fields, payments_hash)
    }

    fn parse(fields: Fields, payments_hash: Hash) -> Result<Batch, BatchError> {
        let content = fields.payments.len()
            + fields
                .notices
                .iter()
                .map(|notice| encode(notice).len())
                .sum::<usize>();
        if content > MAX_BATCH_BYTES || fields.notices.len() > MAX_NOTICES {
            return Err(BatchError::TooLarge);
        }
        let (mut ends, mut has_long_payment, mut rest) = (Vec::new(), false, &fields.payments[..]);
        while !rest.is_empty() {
            let (payment, after) = PaymentView::split_first(rest)?;
            (has_long_payment, rest) = (has_long_payment || payment.is_long(), after);
            ends.push((fields.payments.len() - rest.len()) as u32);
        }
        // The signature is inside the hash, so that history fetched by hash can be audited in full.
        let hash = BATCH.hash_of(&(
            fields.lane,
            fields.number,
            &fields.notices,
            payments_hash,
            fields.signature,
        ));
        Ok(Batch(Arc::new(Parsed {
            fields,
            payments_hash,
            hash,
            ends,
            has_long_payment,
            size: content + FRAME_BYTES,
        })))
    }

    /// What manifests call it.
    pub fn hash(&self) -> Hash {
        self.0.hash
    }

    /// The validator that wrote it.
    pub fn lane(&self) -> PublicKey {
        self.0.fields.lane
    }

    pub fn number(&self) -> u64 {
        self.0.fields.number
    }

    pub fn notices(&self) -> &[Notice] {
        &self.0.fields.notices
    }

    pub fn payment_count(&self) -> usize {
        self.0.ends.len()
    }

    /// Whether every program that runs this version of the protocol can decode it. If not, no ledger may have it.
    pub fn is_readable_under(&self, protocol: u16) -> bool {
        (protocol >= ACCOUNTS_PROTOCOL || !self.0.has_long_payment)
            && self.notices().iter().all(|it| it.protocol() <= protocol)
    }

    /// Its encoded length, which is what budgets and ceilings count.
    pub fn size(&self) -> usize {
        self.0.size
    }

    pub fn payments(&self) -> impl Iterator<Item = PaymentView<'_>> {
        let (bytes, mut start) = (&self.0.fields.payments, 0);
        self.0.ends.iter().map(move |&end| {
            let start = std::mem::replace(&mut start, end);
            PaymentView::of_parsed(&bytes[start as usize..end as usize])
        })
    }

    pub fn is_signed_by_its_author(&self, network: &Hash) -> bool {
        self.author_claim(network).holds()
    }

    pub(crate) fn author_claim(&self, network: &Hash) -> Claim {
        let Parsed {
            fields,
            payments_hash,
            ..
        } = &*self.0;
        fields.lane.claim(
            &fields.signed_digest(network, payments_hash),
            &fields.signature,
        )
    }
}

impl BorshSerialize for Batch {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.fields.serialize(writer)
    }
}

impl BorshDeserialize for Batch {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Batch> {
        let fields = Fields::deserialize_reader(reader)?;
        let payments_hash = PAYMENTS.hash(&fields.payments);
        Batch::parse(fields, payments_hash).map_err(io::Error::other)
    }
}

impl PartialEq for Batch {
    fn eq(&self, other: &Batch) -> bool {
        self.hash() == other.hash()
    }
}

impl Eq for Batch {}

impl std::fmt::Debug for Batch {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            f,
            "Batch({:?} of {:?} #{}, {} payments)",
            self.hash(),
            self.lane(),
            self.number(),
            self.payment_count()
        )
    }
}
