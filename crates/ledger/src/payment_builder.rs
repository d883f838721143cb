//! Writing a payment. It checks only that the fields fit; whether a ledger would take it is the rules' business.

use crate::actions::Action;
use crate::payment::{
    ACCOUNT_FORMAT, FREEZE_FORMAT, ID, JOINT_FORMAT, PLAIN_FORMAT, max_extension_bytes,
};
use crate::{
    Freeze, Hash, KeySet, Malformed, Output, Payment, PublicKey, SecretKey, Signature, Span,
    SupplyChange, encode,
};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PaymentBuilder {
    pub expiry_ms: u64,
    pub inputs: Vec<u64>,
    pub outputs: Vec<Output>,
    pub supply_changes: Vec<SupplyChange>,
    pub signers: Vec<PublicKey>,
    /// One for each of several signers. With none, every signer is for all the inputs, which is right only if no
    /// stranger has chosen any of them.
    pub spans: Vec<Span>,
    pub reference: Vec<u8>,
    /// Those of the joint addresses that it spends from.
    pub key_sets: Vec<KeySet>,
    /// Each needs the signatures of its asset's issuer.
    pub freezes: Vec<Freeze>,
    /// A payment that has one can have neither `key_sets` nor `freezes`. An append has freezes of its own.
    pub action: Option<Action>,
}

impl Action {
    /// The payment that carries it, as yet unsigned. An append's issues and redemptions go in its supply changes.
    pub fn draft(self, expiry_ms: u64) -> PaymentBuilder {
        PaymentBuilder {
            expiry_ms,
            action: Some(self),
            ..PaymentBuilder::default()
        }
    }
}

impl PaymentBuilder {
    /// What each signer must sign.
    pub fn id(&self, network: &Hash) -> Result<Hash, Malformed> {
        Ok(ID.hash_parts(&[&network.0, &self.body()?]))
    }

    /// Joins the body with signatures made elsewhere, in the order of `signers`.
    pub fn with_signatures(&self, signatures: &[Signature]) -> Result<Payment, Malformed> {
        let mut bytes = self.body()?;
        bytes.extend(signatures.iter().flat_map(|signature| signature.0));
        Payment::parse(bytes)
    }

    /// Makes `keys` the signers, and signs with each.
    pub fn sign(mut self, network: &Hash, keys: &[&SecretKey]) -> Result<Payment, Malformed> {
        self.signers = keys.iter().map(|key| key.public()).collect();
        let id = self.id(network)?;
        self.with_signatures(&keys.iter().map(|key| key.sign(&id)).collect::<Vec<_>>())
    }

    fn body(&self) -> Result<Vec<u8>, Malformed> {
        let mut body = Vec::with_capacity(256);
        let (format, extension) = match (&self.key_sets[..], &self.freezes[..], &self.action) {
            ([], [], None) => (PLAIN_FORMAT, None),
            (key_sets, [], None) => (JOINT_FORMAT, Some(encode(key_sets))),
            (key_sets, freezes, None) => (FREEZE_FORMAT, Some(encode(&(key_sets, freezes)))),
            ([], [], Some(action)) => (ACCOUNT_FORMAT, Some(encode(action))),
            _ => return Err(Malformed::TooMany("kinds of extension")),
        };
        body.push(format);
        for (count, what) in [
            (self.inputs.len(), "inputs"),
            (self.outputs.len(), "outputs"),
            (self.supply_changes.len(), "supply changes"),
            (self.signers.len(), "signers"),
            (self.reference.len(), "reference bytes"),
        ] {
            body.push(u8::try_from(count).map_err(|_| Malformed::TooMany(what))?);
        }
        body.extend(self.expiry_ms.to_le_bytes());
        body.extend(self.inputs.iter().flat_map(|input| input.to_le_bytes()));
        body.extend(self.outputs.iter().flat_map(Output::to_bytes));
        body.extend(self.supply_changes.iter().flat_map(encode));
        body.extend(self.signers.iter().flat_map(|signer| signer.0));
        let all = 0..body[1];
        match (self.signers.len(), self.spans.len()) {
            (1, 0) => {}
            (signers, 0) => body.extend([all.start, all.end].repeat(signers)),
            (signers @ 2.., spans) if spans == signers => {
                body.extend(self.spans.iter().flat_map(|span| [span.start, span.end]));
            }
            _ => return Err(Malformed::Spans),
        }
        body.extend(&self.reference);
        if let Some(extension) = extension {
            if extension.len() > max_extension_bytes(format) {
                return Err(Malformed::TooMany("extension bytes"));
            }
            body.extend((extension.len() as u16).to_le_bytes());
            body.extend(extension);
        }
        Ok(body)
    }
}
