//! What a ledger did, in a form that can be kept and compared.

use trellis_ledger::accounts::{Effect, Outcome, Terms};
use trellis_ledger::{Hash, Ledger, Output, Payment, PublicKey};

/// An [`Effect`] that owns its parts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fact {
    Applied {
        /// `None` unless the payment carries an action.
        action: Option<Payment>,
        first_output: u64,
    },
    Settled {
        id: Hash,
        terms: Terms,
        outputs: Vec<Output>,
        first_output: u64,
    },
    Ended {
        account: PublicKey,
        transfer: Hash,
        outcome: Outcome,
    },
    Credited {
        number: u64,
        output: Output,
    },
    Expelled {
        account: PublicKey,
    },
}

/// What the ledger says that it did.
pub fn facts_of(ledger: &Ledger, network: &Hash) -> Vec<Fact> {
    let fact = |effect| match effect {
        Effect::Applied {
            payment,
            first_output,
        } => Fact::Applied {
            action: payment.account().map(|_| payment.to_payment()),
            first_output,
        },
        Effect::Settled {
            id,
            transfer,
            payment,
            first_output,
        } => Fact::Settled {
            id,
            terms: transfer.terms,
            outputs: payment.outputs().collect(),
            first_output,
        },
        Effect::Ended {
            account,
            transfer,
            outcome,
        } => Fact::Ended {
            account,
            transfer,
            outcome,
        },
        Effect::Credited { number, output } => Fact::Credited { number, output },
        Effect::Expelled { account } => Fact::Expelled { account },
    };
    ledger.effects(network).map(fact).collect()
}
