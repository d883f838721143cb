//! The network against which decoded things are checked.

use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_ledger::{Batch, Genesis, Ledger, Output, State, check_batches, encode};
use trellis_sim::{Graph, Plan, genesis_of};

/// What decoded things are checked against: the network of [`plan`] as it was founded.
pub(super) static FOUNDED: LazyLock<(Genesis, Vec<Output>, State)> = LazyLock::new(|| {
    let (genesis, outputs, _) = genesis_of(&plan());
    let state = State::at_genesis(&genesis);
    (genesis, outputs, state)
});

/// Samples that come from a run of this plan are valid where they are checked, so their mutants get far.
pub fn plan() -> Plan {
    Plan::calm(0, Graph::flat(3, 4).with_watcher(0))
}

pub(super) fn canonical<T: BorshDeserialize + BorshSerialize>(bytes: &[u8]) -> Option<T> {
    borsh::from_slice(bytes)
        .ok()
        .inspect(|item| assert_eq!(encode(item), bytes, "two encodings of one thing"))
}

pub(super) fn read_output(number: u64) -> Result<Output, std::convert::Infallible> {
    Ok(FOUNDED.1[number as usize])
}

/// Closes a ledger on it with every signature taken for good, as a liar with many wallets could arrange.
pub(super) fn close_unchecked(state: &mut State, batch: Batch) -> Option<Ledger> {
    let (batches, mut before) = (vec![batch], state.clone());
    let proposer = trellis_sim::network::test_key("f0-1");
    let proposal = state.propose(&proposer, state.tip().close_time_ms + 1, &batches);
    state.check_batches(&proposal.manifest, &batches).ok()?;
    let checked = check_batches(&state.network(), &batches).concat();
    #[allow(clippy::disallowed_methods)]
    let checked = Vec::from_iter(
        checked
            .iter()
            .map(|it| trellis_ledger::Checked::assume_signed(it.id())),
    );
    let Ok((ledger, _)) = state.close(proposal, batches, &checked, read_output);
    before
        .replay(&ledger)
        .expect("a ledger that was closed replays");
    Some(ledger)
}
