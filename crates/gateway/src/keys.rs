//! Every secret of a gateway, derived from one seed by SLIP-10 for Ed25519.
//!
//! A customer's path comes from the customer's id, not from a counter. So two gateways agree on an address without
//! asking each other, and a database restored from a backup cannot give one customer's address to another.

use hmac::{Hmac, KeyInit, Mac};
use sha2::{Digest, Sha256, Sha512};
use trellis_books::{AccountKeys, Id, RecordsVersion};
use trellis_ledger::accounts::AccountOrigin;
use trellis_ledger::{Domain, Hash, PublicKey, SecretKey};

/// "TRL" in ASCII: the first step of every path.
const PURPOSE: u32 = 0x0054_524c;
const CUSTOMERS: u32 = 0;
const IDENTITY: u32 = 1;
const TAGS: u32 = 2;
const HARDENED: u32 = 1 << 31;
const TAG: Domain = Domain::new("trellis/gateway-tag");

#[derive(Clone)]
struct ExtendedKey {
    secret: [u8; 32],
    chain_code: [u8; 32],
}

impl ExtendedKey {
    fn master(seed: &[u8]) -> ExtendedKey {
        ExtendedKey::from_hmac(b"ed25519 seed", seed)
    }

    fn derive(&self, path: &[u32]) -> ExtendedKey {
        path.iter().fold(self.clone(), |parent, index| {
            let data = [&[0][..], &parent.secret, &(index | HARDENED).to_be_bytes()].concat();
            ExtendedKey::from_hmac(&parent.chain_code, &data)
        })
    }

    fn from_hmac(key: &[u8], data: &[u8]) -> ExtendedKey {
        let mac = Hmac::<Sha512>::new_from_slice(key).expect("HMAC takes a key of any length");
        let bytes = mac.chain_update(data).finalize().into_bytes();
        let halves = bytes.as_slice().as_chunks().0;
        ExtendedKey {
            secret: halves[0],
            chain_code: halves[1],
        }
    }
}

/// The forms that the tag of a gateway's account can have, in the order in which they count. First comes the plain one, from which
/// its sponsor can work out the others. Each of those names the seed's key of one version, so that no other can open the account.
pub type TagForms = [Hash; 3];

pub struct Keys {
    customers: ExtendedKey,
    identity: SecretKey,
    tag_secret: [u8; 32],
    /// One for each version of the records, oldest first.
    accounts: [AccountKeys; 2],
    account_tag: Hash,
}

impl Keys {
    pub fn from_seed(seed: &[u8; 32]) -> Keys {
        let root = ExtendedKey::master(seed).derive(&[PURPOSE]);
        Keys {
            customers: root.derive(&[CUSTOMERS]),
            identity: SecretKey::from_seed(root.derive(&[IDENTITY]).secret),
            tag_secret: root.derive(&[TAGS]).secret,
            accounts: RecordsVersion::ALL.map(|it| AccountKeys::of_version(seed, it)),
            account_tag: AccountKeys::tag(seed),
        }
    }

    /// Those of the newest version.
    pub fn account(&self) -> &AccountKeys {
        let [.., newest] = &self.accounts;
        newest
    }

    pub fn accounts(&self) -> &[AccountKeys] {
        &self.accounts
    }

    /// Whether `key` is this seed's for the account, in any version.
    pub fn gives(&self, key: &PublicKey) -> bool {
        self.accounts.iter().any(|it| it.view.signer == *key)
    }

    /// Only the first seed's counts.
    pub(crate) fn account_tag(&self) -> TagForms {
        let naming = |it: &AccountKeys| AccountOrigin::tag_for(&self.account_tag, &it.view.signer);
        let [one, two] = self.accounts.each_ref().map(naming);
        [self.account_tag, one, two]
    }

    /// Four more steps, each 31 bits of the SHA-256 of the id.
    pub fn customer(&self, id: &str) -> SecretKey {
        let digest = Sha256::digest(id);
        let words = digest.as_slice().as_chunks().0;
        let path = [0, 1, 2, 3].map(|word| u32::from_be_bytes(words[word]));
        SecretKey::from_seed(self.customers.derive(&path).secret)
    }

    /// What the gateway signs its messages to other firms with. It holds no money.
    pub fn identity(&self) -> &SecretKey {
        &self.identity
    }

    /// What `partner` knows a customer by. Two partners cannot match theirs, and neither can tell the id from it.
    pub(crate) fn pseudonym(&self, partner: &str, customer: &str) -> String {
        let subject = trellis_ledger::encode(&(partner, customer));
        hex::encode(&self.tag("pseudonym", &subject).0[..16])
    }

    /// It goes into the details of the remittance with that reference, whose sender chose all the rest and their salt. So the
    /// sender cannot look for two texts with one short hash. It is told only in a recall, when the hash is long fixed.
    pub(crate) fn nonce_of_offer(&self, reference: Id) -> Id {
        Id::of(self.tag("offer's nonce", &reference.0))
    }

    /// A message authentication code that only this firm's gateways can make.
    pub(crate) fn tag(&self, purpose: &str, message: &[u8]) -> Hash {
        TAG.hash_of(&(self.tag_secret, purpose, message))
    }

    pub(crate) fn payment_id(&self, key: &str) -> String {
        format!("pay_{}", self.id_of_key(key))
    }

    /// That of the payment with this idempotency key.
    pub(crate) fn id_of_key(&self, key: &str) -> Id {
        Id::of(self.tag("idempotency key", key.as_bytes()))
    }

    /// That of the treasury order with this idempotency key.
    pub(crate) fn id_of_treasury_key(&self, key: &str) -> Id {
        Id::of(self.tag("treasury order", key.as_bytes()))
    }

    /// An id such as `pay_0123…` that follows from `subject`, and does not give it away.
    pub(crate) fn id(&self, prefix: &str, purpose: &str, subject: &[u8]) -> String {
        format!(
            "{prefix}_{}",
            hex::encode(&self.tag(purpose, subject).0[..16])
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn derivation_matches_the_first_test_vector_of_slip_10() {
        let master = ExtendedKey::master(&hex::decode("000102030405060708090a0b0c0d0e0f").unwrap());
        let secret = |path: &[u32]| hex::encode(master.derive(path).secret);
        assert_eq!(
            secret(&[]),
            "2b4be7f19ee27bbf30c667b642d5f4aa69fd169872f8fc3059c08ebae2eb19e7"
        );
        assert_eq!(
            secret(&[0, 1, 2, 2, 1_000_000_000]),
            "8f94d394a8e8fd6b1bc2f3f49f5c47e385281d5c17e65324b0f62483e37e8793"
        );
    }

    /// If this changes, every firm's customers lose their money.
    #[test]
    fn a_customers_address_is_pinned() {
        assert_eq!(
            Keys::from_seed(&[7; 32])
                .customer("alice")
                .public()
                .address(),
            "trl199r3su5kxa42wmgz7k2l2lew79jzx05zsy959mq6qrl8dd0euaqs3hwsaz"
        );
    }
}
