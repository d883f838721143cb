//! The decoders of actions and events, on a network in which accounts have money, logs and open entries.

use std::sync::LazyLock;

use trellis_ledger::accounts::{
    ACCOUNTS_PROTOCOL, AccountOrigin, Act, Action, Append, Mandate, Move, Opening, Payee, Rekeying,
    ShortId, Step, Terms,
};
use trellis_ledger::{
    ACCOUNT_FORMAT, Batch, Hash, Ledger, Output, Payment, PaymentBuilder, PublicKey, State, encode,
};
use trellis_sim::genesis_of;
use trellis_sim::network::test_key;

use super::ground::{canonical, close_unchecked, plan};

const LIFE_MS: u64 = 60_000;

pub(super) struct Scene {
    pub state: State,
    /// One of each kind that the next ledger would accept.
    pub actions: Vec<Action>,
    /// The ledger that takes them all.
    pub next: Ledger,
}

pub(super) static SCENE: LazyLock<Scene> = LazyLock::new(scene);

fn scene() -> Scene {
    let mut plan = plan();
    plan.charter.protocol = ACCOUNTS_PROTOCOL;
    let (genesis, outputs, _) = genesis_of(&plan);
    let (mut state, expiry_ms) = (State::at_genesis(&genesis), genesis.close_time_ms + LIFE_MS);
    let openings = ["f0", "f1", "f2"].map(|firm| opening(&state.network(), firm));
    let [first, second, _] = openings.each_ref().map(|it| it.account);
    let initiation = |to, amount| {
        let moves = vec![Move {
            from: first,
            to,
            asset: 0,
            amount,
        }];
        Step::Initiate(Terms {
            moves,
            expiry_ms,
            reference: vec![7],
        })
    };
    let deposit = PaymentBuilder {
        expiry_ms,
        inputs: vec![0],
        outputs: vec![Output {
            owner: first,
            ..outputs[0]
        }],
        signers: vec![outputs[0].owner],
        ..PaymentBuilder::default()
    };
    let deposit = deposit.with_signatures(&[trellis_ledger::Signature([0; 64])]);
    let remittance = append(
        first,
        Vec::new(),
        vec![initiation(Payee::Account(second), 1)],
    );
    let mut payments = Vec::from_iter(
        [&openings[0], &openings[1], &remittance].map(|it| carrier(&state, &encode(it)).unwrap()),
    );
    let id = payments[2].view().id(&state.network());
    let transfer = payments[2]
        .view()
        .append()
        .and_then(|it| it.transfers(first, id).next()?.id(&state.network()))
        .unwrap();
    payments.push(deposit.unwrap());
    close(&mut state, &payments);

    let steps = vec![
        initiation(Payee::Address(second), 5),
        initiation(Payee::Address(outputs[0].owner), u64::MAX),
        Step::Cancel { transfer },
    ];
    let mandate = Mandate::sign(&test_key("f1"), &second, "f1", 1, gateway());
    let actions = vec![
        append(
            second,
            Vec::new(),
            vec![Step::Authorize {
                transfer,
                initiator: first,
                expiry_ms,
            }],
        ),
        append(first, vec![ShortId::of(&id)], steps),
        Action {
            account: second,
            act: Act::Rekey(Rekeying { mandate }),
        },
        openings[2].clone(),
    ];
    let payments = Vec::from_iter(actions.iter().filter_map(|it| carrier(&state, &encode(it))));
    let next = close(&mut state.clone(), &payments);
    assert_eq!(
        next.header.confirmed_count, 6,
        "four actions, and two transfers"
    );
    Scene {
        state,
        actions,
        next,
    }
}

/// It signs for every account.
fn gateway() -> PublicKey {
    static KEY: LazyLock<PublicKey> = LazyLock::new(|| test_key("gateway").public());
    *KEY
}

fn opening(network: &Hash, firm: &str) -> Action {
    let origin = AccountOrigin {
        sponsor: firm.into(),
        admission: 0,
        tag: Hash::default(),
    };
    let account = origin.address(network);
    let mandate = Mandate::sign(&test_key(firm), &account, firm, 0, gateway());
    let urls = vec!["https://example.org".into()];
    Action {
        account,
        act: Act::Open(Opening {
            origin,
            mandate,
            urls,
        }),
    }
}

fn append(account: PublicKey, names: Vec<ShortId>, steps: Vec<Step>) -> Action {
    Action {
        account,
        act: Act::Append(Append {
            names,
            steps,
            ..Append::default()
        }),
    }
}

/// A payment with any bytes as its action, and a blank signature.
fn carrier(state: &State, action: &[u8]) -> Option<Payment> {
    let (head, length) = (
        [ACCOUNT_FORMAT, 0, 0, 0, 1, 0],
        u16::try_from(action.len()).ok()?,
    );
    let before = encode(&(head, state.tip().close_time_ms + LIFE_MS, gateway(), length));
    Payment::parse([&before, action, &[0; 64]].concat()).ok()
}

fn close(state: &mut State, payments: &[Payment]) -> Ledger {
    let (author, number) = (test_key("f0-1"), state.tip().sequence + 1);
    let bytes = payments.iter().flat_map(|it| it.bytes().to_vec()).collect();
    let batch = Batch::sign(&state.network(), &author, number, Vec::new(), bytes);
    close_unchecked(state, batch.unwrap()).expect("the batch is valid")
}

/// Whatever a ledger makes of it, the state can be stored and loaded.
pub(super) fn feed_action(bytes: &[u8]) -> Option<()> {
    let mut state = SCENE.state.clone();
    let payment = carrier(&state, bytes)?;
    close(&mut state, &[payment]);
    borsh::from_slice::<State>(&encode(&state)).expect("a state that was stored loads");
    canonical::<Action>(bytes).map(drop)
}

/// `bytes` take the place of a real ledger's results.
pub(super) fn feed_results(bytes: &[u8]) -> Option<()> {
    let (mut ledger, mut state) = (SCENE.next.clone(), SCENE.state.clone());
    ledger.results.applied = bytes.into();
    ledger.header.results = ledger.results.hash();
    ledger.effects(&state.network()).for_each(drop);
    state.replay(&ledger).ok().map(drop)
}
