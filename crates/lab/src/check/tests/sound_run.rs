//! A short run in which nothing went wrong, made by the ledger's own code, for tests to doctor.

use trellis_ledger::{
    Batch, Genesis, Header, JunkRules, Ledger, Output, Rejection, State, check_batches,
};

use crate::check::{
    Examined, Findings, Promise, Replay, check_answers, check_headers, check_reads,
};
use crate::fixtures::{SMOKE, setting};
use crate::load::{Mint, Mix, Order, Signed, Spender};
use crate::plan::Setting;
use crate::record::{Ask, Exchange, Poll, Record, Served, Word};
use crate::wallets::Slice;
use crate::workload::{Flaw, Shape};
use trellis_sim::network::test_key;

pub const LEDGERS: u64 = 3;
/// Each ledger has this many valid payments, then a rival of the first, then these.
pub const VALID: usize = 20;
pub const FLAWS: [Flaw; 8] = [
    Flaw::BadSignature,
    Flaw::WrongOwner,
    Flaw::UnknownInput,
    Flaw::SpentInput,
    Flaw::RepeatedInput,
    Flaw::Overspend,
    Flaw::Overflow,
    Flaw::WrongAsset,
];

pub struct Run {
    setting: Setting,
    genesis: Genesis,
    pub state: State,
    outputs: Vec<Output>,
    pub ledgers: Vec<Ledger>,
    /// What node 1 serves at the end.
    pub headers: Vec<Header>,
    pub record: Record,
    /// The rules that the checker believes to be in force. The ledgers were closed under none.
    pub junk: JunkRules,
}

impl Run {
    pub fn sound() -> Run {
        let setting = setting(SMOKE);
        let wallets = setting.wallets.clone();
        let mut genesis =
            crate::genesis::make(&wallets, setting.charter(), setting.map().unwrap(), 0, None)
                .unwrap();
        // The simulator's writers have this key.
        genesis.assets[0].issuer = test_key("wallet-0").public();
        let (mix, mint) = (
            Mix::new(&setting.workload.phases[0].traffic, wallets.count),
            Mint::new(wallets.clone(), &genesis),
        );
        let mut spender = Spender::new(wallets.clone(), Slice::ALL, 7);
        let mut run = Run {
            state: State::at_genesis(&genesis),
            outputs: wallets.first_outputs(0..wallets.output_count()),
            setting,
            genesis,
            ledgers: Vec::new(),
            headers: Vec::new(),
            record: Record::default(),
            junk: JunkRules::default(),
        };
        for sequence in 1..=LEDGERS {
            let order = |_| match spender.take_newest() {
                Some((payee, coin)) if sequence == LEDGERS => {
                    spender.spend_one(&mix, payee, coin).unwrap()
                }
                _ => spender.order(&mix).unwrap(),
            };
            let (orders, now): (Vec<Order>, _) =
                ((0..VALID).map(order).collect(), 3_000 * sequence);
            let rival = spender
                .spend_one(&mix, orders[0].sender, orders[0].inputs[0])
                .unwrap();
            let mut signed: Vec<Signed> =
                orders.iter().map(|order| mint.sign(order, now)).collect();
            signed.push(mint.sign_rival(&rival, now));
            signed.extend(FLAWS.map(|flaw| match flaw {
                Flaw::SpentInput => mint.sign_flawed(&rival, flaw, now),
                _ => mint.sign_flawed(&spender.draft(&mix, Shape::PLAIN).unwrap(), flaw, now),
            }));
            let firsts = run.close(signed.iter().flat_map(|it| it.bytes.to_vec()).collect());
            assert_eq!(
                firsts.len(),
                VALID,
                "the ledger's own rules take the valid payments, and no other"
            );
            for ((order, signed), first_output) in orders.iter().zip(&signed).zip(firsts) {
                spender.settle(order, first_output);
                run.hear(
                    Ask::Payment,
                    signed,
                    Word::Confirmed {
                        ledger: sequence,
                        first_output,
                    },
                );
            }
            run.hear(
                Ask::Payment,
                &signed[VALID],
                Word::Rejected(Rejection::SpentInput {
                    input: rival.inputs[0].number,
                }),
            );
            run.hear(
                Ask::Invalid(Flaw::SpoiledCopy),
                &signed[0].spoiled(),
                Word::Refused,
            );
        }
        run
    }

    /// The promises that the checker finds broken.
    pub fn broken(&self) -> Vec<Promise> {
        self.findings().broken.into_keys().collect()
    }

    pub fn replay(&self) -> Replay {
        let mut replay = Replay::new(&self.genesis);
        replay.rulebook.junk = self.junk.clone();
        for ledger in &self.ledgers {
            replay.apply(Examined::new(
                ledger.clone(),
                &self.genesis.hash(),
                &self.setting.wallets,
            ));
        }
        replay
    }

    pub fn findings(&self) -> Findings {
        let (replay, network) = (self.replay(), &self.setting.network);
        let mut findings = replay.findings.clone();
        check_answers(network, &replay, &self.record.exchanges, &mut findings);
        check_reads(network, &replay, &self.record, &mut findings);
        check_headers(
            network.name(1),
            &self.headers,
            self.ledgers.len() as u64,
            &replay,
            &mut findings,
        );
        findings
    }

    /// Closes the next ledger, 3 s on. Returns the first output of each of its leaves.
    pub fn close(&mut self, payments: Vec<u8>) -> Vec<u64> {
        let (state, outputs) = (&mut self.state, &mut self.outputs);
        let (network, key, sequence) =
            (state.network(), test_key("m01-1"), state.tip().sequence + 1);
        let now = 3_000 * sequence;
        let batches = vec![Batch::sign(&network, &key, sequence, Vec::new(), payments).unwrap()];
        let proposal = state.propose(&key, now, &batches);
        let checked = check_batches(&network, &batches).concat();
        let read = |number: u64| Ok::<_, ()>(outputs[number as usize]);
        let (ledger, applied) = state.close(proposal, batches, &checked, read).unwrap();
        outputs.extend(applied.created.as_chunks().0.iter().map(Output::from_bytes));
        let served = Some(Served {
            sequence,
            hash: ledger.header.hash(),
            close_time_ms: now,
        });
        self.record.polls.push(Poll {
            node: 0,
            sent: now * 1_000,
            heard: now * 1_000 + 10,
            served,
        });
        self.headers.push(ledger.header.clone());
        self.ledgers.push(ledger);
        applied
            .confirmations
            .iter()
            .map(|confirmation| confirmation.first_output)
            .collect()
    }

    fn hear(&mut self, ask: Ask, signed: &Signed, word: Word) {
        let (as_of, heard) = (
            Some(self.ledgers.len() as u64),
            self.record.polls.last().unwrap().heard,
        );
        self.record.exchanges.push(Exchange {
            node: 0,
            id: signed.id,
            ask,
            sent: heard - 5,
            heard,
            as_of,
            word,
        });
    }
}
