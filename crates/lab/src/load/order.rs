//! From "this wallet pays those" to signed bytes, sound or flawed.

use std::sync::Arc;

use bytes::Bytes;
use trellis_ledger::{AssetId, Genesis, Hash, Output, Payment, PaymentBuilder, PublicKey};

use crate::wallets::{Coin, Wallet, Wallets};
use crate::workload::Flaw;

/// No test network gets this far.
const UNBORN_OUTPUTS: u64 = 1 << 62;

/// A payment in terms of wallets. Its money is divided evenly among its outputs.
#[derive(Clone, Debug)]
pub struct Order {
    pub sender: Wallet,
    /// All of one asset.
    pub inputs: Vec<Coin>,
    /// The owner of each output. With two or more, the last is the sender's change.
    pub payees: Vec<Wallet>,
}

impl Order {
    /// Each output with its owner, given the number of the first.
    pub fn outputs(&self, first_output: u64) -> impl DoubleEndedIterator<Item = (Wallet, Coin)> {
        let (total, count) = (
            self.inputs.iter().map(|coin| coin.amount).sum::<u64>(),
            self.payees.len() as u64,
        );
        self.payees.iter().enumerate().map(move |(place, payee)| {
            let amount = total / count + if place == 0 { total % count } else { 0 };
            (
                *payee,
                Coin {
                    number: first_output + place as u64,
                    asset: self.inputs[0].asset,
                    amount,
                },
            )
        })
    }

    pub fn change(&self) -> Option<Coin> {
        self.outputs(0)
            .next_back()
            .filter(|_| self.payees.len() > 1)
            .map(|(_, coin)| coin)
    }
}

/// What goes to a node. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Signed {
    pub id: Hash,
    pub expiry_ms: u64,
    pub bytes: Bytes,
}

impl Signed {
    pub fn payment(&self) -> Payment {
        Payment::parse(self.bytes.clone()).expect("only the malformed are no payment")
    }

    /// The same id under a signature that is well formed, so that it takes a full check to tell that it is wrong.
    pub fn spoiled(&self) -> Signed {
        let mut bytes = self.bytes.to_vec();
        let lowest_of_scalar = bytes.len() - 32;
        bytes[lowest_of_scalar] ^= 1;
        Signed {
            bytes: bytes.into(),
            ..*self
        }
    }
}

#[derive(Clone)]
pub struct Mint {
    wallets: Arc<Wallets>,
    network: Hash,
    lifetime_ms: u64,
}

impl Mint {
    pub fn new(wallets: Arc<Wallets>, genesis: &Genesis) -> Mint {
        // A little short of the charter's limit, for clocks that differ: 140 s of 150.
        Mint {
            wallets,
            network: genesis.hash(),
            lifetime_ms: genesis.charter.max_lifetime_ms / 15 * 14,
        }
    }

    pub fn sign(&self, order: &Order, now_unix_ms: u64) -> Signed {
        self.finish(order.sender, &self.draft(order.sender, order, now_unix_ms))
    }

    /// Many at once cost a third as much, since their keys are worked out together.
    pub fn sign_all(&self, orders: &[Order], now_unix_ms: u64) -> Vec<Signed> {
        let wallets = (orders.iter()).flat_map(|it| it.payees.iter().copied().chain([it.sender]));
        let keys = self.wallets.keys.public(wallets);
        let mut rest = &keys[..];
        let sign = |order: &Order| {
            let own;
            (own, rest) = rest.split_at(order.payees.len() + 1);
            self.finish(order.sender, &self.draft_with(own, order, now_unix_ms))
        };
        orders.iter().map(sign).collect()
    }

    /// Its reference keeps its id apart from that of the payment that it competes with.
    pub fn sign_rival(&self, order: &Order, now_unix_ms: u64) -> Signed {
        let reference = b"rival".into();
        self.finish(
            order.sender,
            &PaymentBuilder {
                reference,
                ..self.draft(order.sender, order, now_unix_ms)
            },
        )
    }

    /// A payment with just this one thing wrong. `order` is 1x2; for a spent input, its coin is already spent.
    pub fn sign_flawed(&self, order: &Order, flaw: Flaw, now_unix_ms: u64) -> Signed {
        let signer = if flaw == Flaw::WrongOwner {
            (order.sender + 1) % self.wallets.count
        } else {
            order.sender
        };
        let mut draft = PaymentBuilder {
            reference: b"flawed".into(),
            ..self.draft(signer, order, now_unix_ms)
        };
        let Coin {
            number,
            asset,
            amount,
        } = order.inputs[0];
        match flaw {
            Flaw::UnknownInput => draft.inputs[0] += UNBORN_OUTPUTS,
            Flaw::RepeatedInput => {
                draft.inputs.push(number);
                draft.outputs[0].amount += amount;
            }
            Flaw::Overspend => draft.outputs[0].amount += 1,
            Flaw::Overflow => {
                (draft.outputs[0].amount, draft.outputs[1].amount) = (u64::MAX, amount + 1)
            }
            Flaw::WrongAsset => {
                draft.outputs[0].asset =
                    (asset + 1) % self.wallets.asset_codes.len().max(2) as AssetId
            }
            Flaw::WrongOwner
            | Flaw::SpentInput
            | Flaw::BadSignature
            | Flaw::SpoiledCopy
            | Flaw::Malformed => {}
        }
        let signed = self.finish(signer, &draft);
        match flaw {
            Flaw::BadSignature | Flaw::SpoiledCopy => signed.spoiled(),
            Flaw::Malformed => {
                let kept = 1 + number as usize % (signed.bytes.len() - 1);
                Signed {
                    bytes: signed.bytes.slice(..kept),
                    ..signed
                }
            }
            _ => signed,
        }
    }

    fn draft(&self, signer: Wallet, order: &Order, now_unix_ms: u64) -> PaymentBuilder {
        let keys = self
            .wallets
            .keys
            .public(order.payees.iter().copied().chain([signer]));
        self.draft_with(&keys, order, now_unix_ms)
    }

    /// `keys` are the payees', and then the signer's.
    fn draft_with(&self, keys: &[PublicKey], order: &Order, now_unix_ms: u64) -> PaymentBuilder {
        let output = |((_, coin), owner): ((_, Coin), &_)| Output {
            owner: *owner,
            asset: coin.asset,
            amount: coin.amount,
        };
        PaymentBuilder {
            expiry_ms: now_unix_ms + self.lifetime_ms,
            inputs: order.inputs.iter().map(|coin| coin.number).collect(),
            outputs: order.outputs(0).zip(keys).map(output).collect(),
            signers: keys[order.payees.len()..].into(),
            ..PaymentBuilder::default()
        }
    }

    fn finish(&self, signer: Wallet, draft: &PaymentBuilder) -> Signed {
        const FITS: &str = "a shape has at most 255 inputs and outputs";
        let id = draft.id(&self.network).expect(FITS);
        let payment = draft
            .with_signatures(&[self.wallets.keys.sign(signer, &draft.signers[0], &id)])
            .expect(FITS);
        Signed {
            id,
            expiry_ms: draft.expiry_ms,
            bytes: payment.bytes().clone(),
        }
    }
}
