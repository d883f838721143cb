//! Appends that are well signed, and otherwise at or past some limit of their form.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use trellis_ledger::accounts::{
    Act, Action, Append, MAX_ACTION_BYTES, Move, Payee, ShortId, Step, Terms,
};
use trellis_ledger::{ACCOUNT_FORMAT, Freeze, Hash, Payment, PublicKey, SecretKey, encode};

use crate::mutate::mutate;
use crate::rng::SeededRng;

/// Spoils `append`, or takes it to a limit. It is small unless it `may_be_large`.
pub fn junk_action(
    rng: &mut SeededRng,
    (network, key, account): (&Hash, &SecretKey, PublicKey),
    mut append: Append,
    expiry_ms: u64,
    may_be_large: bool,
) -> Payment {
    let payout = Move {
        from: account,
        to: Payee::Address(key.public()),
        asset: 0,
        amount: 1,
    };
    let initiate = |moves: Vec<Move>| {
        Step::Initiate(Terms {
            moves,
            expiry_ms,
            reference: Vec::new(),
        })
    };
    let (past, transfer) = (rng.count(0..=1), Hash(rng.bytes()));
    let kind = rng.within(if may_be_large { 0..=15 } else { 5..=15 });
    match kind {
        0 => append.steps = vec![Step::Cancel { transfer }; 512 + past],
        1 => append.steps = vec![initiate(vec![payout]); 255 + past],
        2 => {
            append.names =
                Vec::from_iter((0..256 + past as u64).map(|it| ShortId(it.to_be_bytes())))
        }
        3 => {
            let (asset, owner, frozen) = (0, account, false);
            append.freezes = vec![
                Freeze {
                    asset,
                    owner,
                    frozen
                };
                64 + past
            ];
        }
        4 => append.records = vec![0; MAX_ACTION_BYTES - 34 - encode(&append).len() + past],
        5 => append.names = vec![ShortId([1; 8]), ShortId([past as u8; 8])],
        6 => (append.steps).push(initiate(vec![payout; rng.one_of([0, 4, 5])])),
        7 => (append.steps).push(initiate(vec![
            Move {
                amount: rng.one_of([0, u64::MAX]),
                ..payout
            };
            2
        ])),
        8 => (append.steps).push(initiate(vec![Move {
            to: Payee::Account(account),
            ..payout
        }])),
        9 => (append.steps).push(initiate(vec![Move {
            from: key.public(),
            ..payout
        }])),
        10 => {
            append.urls = Some(vec![
                rng.one_of(["ftp://a", "https://a b", "http://a"])
                    .into();
                4 + past
            ])
        }
        11 => append.basis.count = rng.one_of([0, append.basis.count + 1, u64::MAX]),
        12 => append.basis.hash = transfer,
        _ => {}
    }
    let act = Act::Append(append);
    let mut extension = encode(&Action { account, act });
    if kind > 12 {
        mutate(&mut ChaCha8Rng::seed_from_u64(rng.seed()), &mut extension);
    }
    signed(network, key, expiry_ms, &extension)
}

/// The builder of payments takes only what decodes.
fn signed(network: &Hash, key: &SecretKey, expiry_ms: u64, extension: &[u8]) -> Payment {
    let mut body = vec![ACCOUNT_FORMAT, 0, 0, 0, 1, 0];
    body.extend(expiry_ms.to_le_bytes());
    body.extend(key.public().0);
    body.extend((extension.len() as u16).to_le_bytes());
    body.extend(extension);
    let with = |signature: [u8; 64]| {
        Payment::parse([&body[..], &signature].concat()).expect("its counts are in range")
    };
    with(key.sign(&with([0; 64]).view().id(network)).0)
}
