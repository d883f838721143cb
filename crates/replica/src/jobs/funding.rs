//! Reading payments' inputs as they arrive, and not when the replica judges them.
//!
//! An input that is not in memory costs a read of the disk, and a ledger has tens of thousands. Outputs never change,
//! so whether they fund a payment can be settled long before, on another thread, while nobody is waiting.

use trellis_ledger::{Checked, PaymentView};

use crate::History;

/// Makes [`Checked::is_funded`] true wherever the outputs at hand show it. The rest is left for apply to judge.
pub fn mark_funded(history: &dyn History, payments: &[PaymentView], checked: &mut [Checked]) {
    let signed = || {
        payments
            .iter()
            .zip(checked.iter())
            .filter(|(_, checked)| checked.is_signed())
    };
    let numbers: Vec<u64> = signed().flat_map(|(payment, _)| payment.inputs()).collect();
    // Trouble with the disk is for the replica to meet and report, when it reads the same outputs.
    let Ok(outputs) = history.outputs_at_hand(&numbers) else {
        return;
    };
    let mut rest = &outputs[..];
    for (payment, checked) in payments
        .iter()
        .zip(checked)
        .filter(|(_, checked)| checked.is_signed())
    {
        let mut own = rest
            .split_off(..payment.inputs().len())
            .unwrap_or_default()
            .iter();
        _ = checked.check_funding(*payment, |_| own.next().copied().flatten().ok_or(()));
    }
}
