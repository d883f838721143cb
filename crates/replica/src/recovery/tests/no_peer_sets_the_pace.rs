use std::collections::{BTreeMap, BTreeSet, VecDeque};

use trellis_ledger::trust::{NetworkFile, Roster};
use trellis_ledger::{Hash, Header, Ledger, Proposal, PublicKey, Results, SecretKey};

use super::downloads::Downloads;
use super::sources::Sources;
use crate::basics::rng::SeededRng;
use crate::context::peers::Peers;
use crate::{HistoryRequest, Now};

const LEDGERS: u64 = 600;
const PROMPT_MS: u64 = 200;
/// Just inside the time that a peer gets for one of these ledgers.
const DAWDLING_MS: u64 = 2_300;
const ODD_ONE: PublicKey = PublicKey([0; 32]);

/// Its header claims a full ledger, so that each is asked for alone.
fn ledger(sequence: u64) -> Ledger {
    let (none, results) = (Hash::default(), Results::default());
    let mut header = Header {
        sequence,
        parent: none,
        value: none,
        close_time_ms: sequence,
        results: results.hash(),
        confirmed_count: 18_000,
        confirmed: none,
        created: none,
        output_count: 0,
        state: none,
        trust_map: none,
        rulebook: none,
    };
    let proposal = Proposal::sign(
        &SecretKey::from_seed([1; 32]),
        trellis_ledger::SlotId::after(none, &header),
        sequence,
        Vec::new(),
    );
    header.value = proposal.value.hash();
    Ledger {
        header,
        proposal,
        batches: Vec::new(),
        results,
    }
}

fn thirteen_peers() -> Peers {
    so_many_peers(13)
}

fn so_many_peers(count: u8) -> Peers {
    let network = NetworkFile::parse(
        "[charter]\nsafety_margin = 0\nrollback_margin = 0\n[[firm]]\nname = 'a'\nvalidators = 1\ntrusts = ['a']\nneed = 1",
    )
    .unwrap();
    let map = network.to_map(
        |name| SecretKey::from_seed([name.len() as u8; 32]),
        |_| "127.0.0.1:1".into(),
    );
    let (roster, mut peers) = (Roster::new(map.unwrap()), Peers::default());
    for key in (0..count).map(|number| PublicKey([number; 32])) {
        peers.link_up(Now::default(), key, &roster);
        peers.reached(&key, LEDGERS);
    }
    peers
}

/// How long all the ledgers take when one peer answers in `odd_ms`, and whom that gets passed over.
fn fetch(odd_ms: u64, alter: impl Fn(&mut Ledger)) -> (u64, BTreeSet<PublicKey>) {
    let (peers, mut rng) = (thirteen_peers(), SeededRng::new([0; 32]));
    let (mut downloads, mut sources) = (Downloads::default(), Sources::default());
    let mut proved: VecDeque<Header> = (1..=LEDGERS)
        .map(|sequence| ledger(sequence).header)
        .collect();
    let (mut now, mut replies, mut named) = (Now::default(), Vec::new(), BTreeSet::new());
    while !proved.is_empty() {
        for (peer, request) in downloads.requests(now, &proved, &peers, &mut sources, &mut rng) {
            let HistoryRequest::Ledgers { from, count: 1 } = request else {
                panic!("{request:?}")
            };
            let mut reply = ledger(from);
            if peer == ODD_ONE {
                alter(&mut reply);
            }
            replies.push((
                now.steady_ms + if peer == ODD_ONE { odd_ms } else { PROMPT_MS },
                peer,
                reply,
            ));
        }
        now.steady_ms += 10;
        for (_, peer, reply) in replies.extract_if(.., |(at_ms, ..)| *at_ms <= now.steady_ms) {
            downloads.receive(now, peer, vec![reply], &proved, &mut sources);
        }
        named.extend(sources.passed_over(now).map(|(peer, _)| *peer));
        while let Some(taken) = proved
            .front()
            .and_then(|next| downloads.take(next.sequence))
        {
            assert_eq!(
                Some(taken.ledger.clone()),
                proved.pop_front().map(|header| ledger(header.sequence))
            );
        }
    }
    (now.steady_ms, named)
}

#[test]
fn one_that_dawdles_is_silent_or_alters_ledgers_is_named_and_costs_little() {
    let (prompt_ms, named) = fetch(PROMPT_MS, |_| ());
    assert_eq!(named, BTreeSet::new());
    let altered = fetch(PROMPT_MS, |ledger| ledger.results.applied.push(1));
    for (took_ms, named) in [
        fetch(DAWDLING_MS, |_| ()),
        fetch(1_000_000, |_| ()),
        altered,
    ] {
        assert_eq!(named, BTreeSet::from([ODD_ONE]));
        assert!(
            took_ms < prompt_ms * 5 / 4,
            "{took_ms} ms against {prompt_ms}"
        );
    }
}

#[test]
fn one_that_was_slow_once_is_soon_asked_again() {
    let (peers, mut sources) = (thirteen_peers(), Sources::default());
    sources.timed_out(Now::default(), ODD_ONE);
    let is_asked_at = |steady_ms| {
        sources
            .candidates(
                Now {
                    steady_ms,
                    wall_ms: 0,
                },
                &peers,
                0,
            )
            .contains(&ODD_ONE)
    };
    assert!(!is_asked_at(900) && is_asked_at(1_000));
}

#[test]
fn distance_does_not_hold_us_to_one_ledger_a_peer() {
    let (took_ms, _) = fetch(PROMPT_MS, |_| ());
    assert!(took_ms < LEDGERS / 13 * PROMPT_MS * 2 / 3, "{took_ms} ms");
}

#[test]
fn a_slow_link_of_our_own_is_not_given_more_to_carry() {
    const CARRYING_MS: u64 = 150;
    let (peers, mut rng) = (thirteen_peers(), SeededRng::new([0; 32]));
    let (mut downloads, mut sources) = (Downloads::default(), Sources::default());
    let mut proved: VecDeque<Header> = (1..=LEDGERS)
        .map(|sequence| ledger(sequence).header)
        .collect();
    let (mut now, mut on_the_link) = (Now::default(), VecDeque::new());
    while !proved.is_empty() {
        on_the_link.extend(downloads.requests(now, &proved, &peers, &mut sources, &mut rng));
        // The last of the first thirteen looks like a dawdler, so its ledger is asked for twice.
        assert!(
            on_the_link.len() <= 13 + 1,
            "{} requests at {} ms",
            on_the_link.len(),
            now.steady_ms
        );
        let Some((peer, HistoryRequest::Ledgers { from, .. })) = on_the_link.pop_front() else {
            panic!("idle")
        };
        now.steady_ms += CARRYING_MS;
        downloads.receive(now, peer, vec![ledger(from)], &proved, &mut sources);
        while proved
            .pop_front_if(|next| downloads.take(next.sequence).is_some())
            .is_some()
        {}
    }
}

/// Round trips are 20 to 320 ms. A connection that has been idle for a second needs eight for a ledger, and else one.
#[test]
fn cold_connections_to_many_distant_peers_do_not_set_the_pace() {
    const REPLAY_MS: u64 = 20;
    let (peers, mut rng) = (so_many_peers(129), SeededRng::new([0; 32]));
    let (mut downloads, mut sources) = (Downloads::default(), Sources::default());
    let mut proved: VecDeque<Header> = (1..=LEDGERS)
        .map(|sequence| ledger(sequence).header)
        .collect();
    let (mut now, mut replies, mut busy_until_ms) = (Now::default(), Vec::new(), BTreeMap::new());
    while !proved.is_empty() {
        for (peer, request) in downloads.requests(now, &proved, &peers, &mut sources, &mut rng) {
            let HistoryRequest::Ledgers { from, count: 1 } = request else {
                panic!("{request:?}")
            };
            let round_trip_ms = 20 + 50 * u64::from(peer.0[0] % 7);
            let last_ms = busy_until_ms
                .get(&peer)
                .copied()
                .filter(|last_ms| now.steady_ms < last_ms + 1_000);
            let at_ms = last_ms.map_or(now.steady_ms + 8 * round_trip_ms, |last_ms: u64| {
                last_ms.max(now.steady_ms + round_trip_ms) + 60
            });
            busy_until_ms.insert(peer, at_ms);
            replies.push((at_ms, peer, from));
        }
        now.steady_ms += REPLAY_MS;
        for (_, peer, from) in replies.extract_if(.., |(at_ms, ..)| *at_ms <= now.steady_ms) {
            downloads.receive(now, peer, vec![ledger(from)], &proved, &mut sources);
        }
        proved.pop_front_if(|next| downloads.take(next.sequence).is_some());
    }
    assert!(
        now.steady_ms < LEDGERS * REPLAY_MS * 5 / 4,
        "{} ms",
        now.steady_ms
    );
}

#[test]
fn one_that_quickly_sends_a_part_of_what_was_asked_is_not_asked_for_the_rest() {
    let (peers, mut rng) = (so_many_peers(2), SeededRng::new([0; 32]));
    let (mut downloads, mut sources) = (Downloads::default(), Sources::default());
    let (honest, now) = (PublicKey([1; 32]), Now::default());
    let small = |sequence| {
        let mut small = ledger(sequence);
        small.header.confirmed_count = 1;
        small
    };
    let proved: VecDeque<Header> = (1..=8).map(|sequence| small(sequence).header).collect();
    sources.answered(now, ODD_ONE, Some(10));
    sources.answered(now, honest, Some(1_000));
    let mut ask = |downloads: &mut Downloads, sources: &mut Sources| {
        downloads.requests(now, &proved, &peers, sources, &mut rng)
    };
    assert_eq!(
        ask(&mut downloads, &mut sources),
        [(ODD_ONE, HistoryRequest::Ledgers { from: 1, count: 8 })]
    );
    // One alone may be the answer to a slot's request, with ours still on its way.
    downloads.receive(now, ODD_ONE, vec![small(1)], &proved, &mut sources);
    assert_eq!(ask(&mut downloads, &mut sources), []);
    let part = vec![small(1), small(2)];
    downloads.receive(now, ODD_ONE, part, &proved, &mut sources);
    assert_eq!(
        ask(&mut downloads, &mut sources),
        [(honest, HistoryRequest::Ledgers { from: 3, count: 6 })]
    );
}

/// Where the trust map changes often, each run of headers is a single request, so no other answer can overtake it.
#[test]
fn one_that_answers_just_in_time_is_not_asked_for_every_short_run() {
    const JUST_IN_TIME_MS: u64 = 1_400;
    let (peers, mut rng) = (thirteen_peers(), SeededRng::new([0; 32]));
    let (mut sources, mut now, mut asked_of_it) = (Sources::default(), Now::default(), 0);
    sources.answered(now, ODD_ONE, Some(10));
    for sequence in 1..=40 {
        let (mut downloads, proved) = (
            Downloads::default(),
            VecDeque::from([ledger(sequence).header]),
        );
        let [(peer, _)] = downloads.requests(now, &proved, &peers, &mut sources, &mut rng)[..]
        else {
            panic!()
        };
        asked_of_it += u32::from(peer == ODD_ONE);
        now.steady_ms += if peer == ODD_ONE {
            JUST_IN_TIME_MS
        } else {
            PROMPT_MS
        };
        downloads.receive(now, peer, vec![ledger(sequence)], &proved, &mut sources);
    }
    assert!(asked_of_it < 8, "{asked_of_it} of 40");
}

#[test]
fn nobody_is_blamed_for_a_late_answer_that_does_not_fit_anothers_unproved_headers() {
    let (peers, mut rng) = (so_many_peers(2), SeededRng::new([0; 32]));
    let (mut downloads, mut sources) = (Downloads::only_from(ODD_ONE), Sources::default());
    let (honest, now, mut forged) = (PublicKey([1; 32]), Now::default(), ledger(1).header);
    forged.value = Hash([7; 32]);
    let unproved = VecDeque::from([forged]);
    let requests = downloads.requests(now, &unproved, &peers, &mut sources, &mut rng);
    assert_eq!(requests.len(), 1);
    downloads.receive(now, honest, vec![ledger(1)], &unproved, &mut sources);
    assert_eq!(sources.passed_over(now).count(), 0);
}

#[test]
fn ledgers_that_prove_far_larger_than_their_headers_suggest_are_shared_among_peers() {
    let heavy = |sequence| {
        let mut it = ledger(sequence);
        it.results.applied = vec![0; 256 << 10];
        (it.header.results, it.header.confirmed_count) = (it.results.hash(), 4);
        it
    };
    let (peers, mut rng, now) = (so_many_peers(4), SeededRng::new([0; 32]), Now::default());
    let (mut downloads, mut sources) = (Downloads::default(), Sources::default());
    let proved = VecDeque::from_iter((1..=100).map(|it| heavy(it).header));
    let first = downloads.requests(now, &proved, &peers, &mut sources, &mut rng);
    assert_eq!(first.len(), 1);
    let cut_short = Vec::from_iter((1..=8).map(heavy));
    downloads.receive(now, first[0].0, cut_short, &proved, &mut sources);
    let rest = downloads.requests(now, &proved, &peers, &mut sources, &mut rng);
    assert_eq!(BTreeSet::from_iter(rest.iter().map(|it| it.0)).len(), 4);
}
