//! The section `accounts` of `docs/vectors.json`: one chain that begins under protocol 1, and meets every kind of action,
//! refusal and outcome but those at the large bounds.

use serde_json::{Value, json};
use trellis_ledger::accounts::*;
use trellis_ledger::trust::Change;
use trellis_ledger::*;

use super::a_guarded_append_never_follows_a_freeze::{freeze, guarded};
use super::malformed_actions_are_refused::cases;
use super::network::*;
use super::only_sponsors_open_and_rekey::{open_wests, replace_west};
use super::wallets_deal_with_accounts::receipt;
use crate::world::*;

struct Story {
    net: Network,
    refusals: Vec<Value>,
}

impl Story {
    /// Closes a ledger that applies none of `payments`.
    fn refuse(&mut self, payments: &[Payment]) {
        let refusal = |payment| {
            let rejection = self.net.judge(payment).unwrap_err();
            json!({ "id": self.net.world.id(payment), "rejection": rejection })
        };
        self.refusals.extend(payments.iter().map(refusal));
        assert_eq!(self.net.close(payments).header.confirmed_count, 0);
    }

    /// North initiates a transfer, and then its other parties authorize it in the same ledger.
    fn transfer(&mut self, moves: &[(&str, &str, AssetId, u64)], others: &[&str]) -> Hash {
        let net = &mut self.net;
        let terms = Terms {
            reference: b"invoice 7".into(),
            ..net.terms(moves)
        };
        let (initiation, id) = net.initiation("north", terms);
        let authorizations = others.iter().map(|it| net.authorization(it, id, "north"));
        net.accept(&Vec::from_iter(
            [initiation].into_iter().chain(authorizations),
        ));
        id
    }

    fn upgrade(&mut self) {
        self.refuse(&[self
            .net
            .opening(origin("north", 0, "north"), "north", "north")]);
        self.net.move_to_protocol_2();
        self.net.set_up();
        let junk = JunkRules {
            growth_per_s: 1,
            growth_burst: 255,
            min_amounts: vec![5],
        };
        self.net
            .pass(Change::Amend(Amendment::SetJunkRules(junk)), &[]);
    }

    fn conflicts(&mut self) {
        let (mut appends, stale) = (
            self.net.in_flight("north", 3),
            self.net.append("north", vec![]),
        );
        appends.reverse();
        self.net.accept(&appends);
        let net = &self.net;
        let opening = |sponsor, admission, name, admin| {
            net.opening(origin(sponsor, admission, "shop"), name, admin)
        };
        let mut bad = vec![
            stale,
            appends.remove(0),
            net.append_with("north", |it| it.basis.count += 1),
            net.append_with("north", |it| it.basis.hash = Hash::default()),
            net.append("west", vec![]),
            net.sign(net.append_action("north", |_| {}), &["north"]),
            net.order("north", change(USD, 0, FUNDS + 1), vec![]),
            opening("west", 0, "shop", "east"),
            opening("west", 1, "shop", "west"),
            opening("east", 0, "east", "east"),
        ];
        let small = cases(net)
            .into_iter()
            .filter(|it| it.0.bytes().len() < 1_000);
        bad.extend(small.map(|(payment, _)| payment));
        self.refuse(&bad);

        let mut forged = self
            .net
            .opening_action(origin("west", 0, "shop"), "shop", "west");
        if let Act::Open(opening) = &mut forged.act {
            opening.mandate.signature.0[40] ^= 1;
        }
        assert!(!self.net.takes(&self.net.sign(forged, &[&signer("shop")])));
    }

    fn failures(&mut self) {
        let (asset, owner) = (EUR, self.net.address("east"));
        let freeze = Freeze {
            asset,
            owner,
            frozen: true,
        };
        self.net
            .accept(&[self.net.order("south", change(KES, 0, 1), vec![freeze])]);
        self.transfer(&[("east", "north", EUR, 1)], &["east"]);
        self.transfer(&[("north", "east", USD, FUNDS + 1)], &["east"]);
        self.transfer(&[("north", "bob", USD, 4)], &[]);
        let transfer = self.transfer(
            &[("north", "east", USD, 1), ("north", "south", USD, 1)],
            &["east"],
        );
        let again = self.net.authorization("east", transfer, "north");
        self.net.accept(&[
            again,
            self.net.append("north", vec![Step::Cancel { transfer }]),
        ]);
    }

    /// So many that their trie has branches, and then so few that it has none.
    fn many_entries(&mut self) {
        let net = &mut self.net;
        let step = |number: u8| Step::Authorize {
            transfer: Hash([number; 32]),
            initiator: net.address("north"),
            expiry_ms: net.now_ms() + u64::from(number / 6) * GAP_MS - 1,
        };
        let steps = (5..26).map(step).collect();
        let urls = Some(vec!["https://moved.example".into()]);
        net.accept(&[net.append_with("south", |it| (it.steps, it.urls) = (steps, urls))]);
        net.accept(&[]);
        net.accept(&[net.sign(
            net.rekeying("south", 1, "new", "south"),
            &[&signer("south"), "new"],
        )]);
        net.accept(&[]);
    }

    fn deposits_and_an_expulsion(&mut self) {
        let net = &mut self.net;
        let [east, west] = ["east", "west"].map(|it| Output {
            owner: net.address(it),
            asset: USD,
            amount: 250,
        });
        let early = net.state().tip().output_count + 1;
        net.accept(&[net.world.sign(
            PaymentBuilder {
                expiry_ms: net.now_ms(),
                ..draft(&[1], &[east, west])
            },
            &["alice"],
        )]);
        open_wests(net);
        let mut claim = net.draft(net.append_action("west", |_| {}));
        (claim.inputs, claim.outputs) = (vec![early], vec![west]);
        net.accept(&[net.world.sign(claim, &[&signer("west")])]);
        replace_west(net);
        self.transfer(&[("north", "west", USD, 1)], &["west"]);
        let net = &mut self.net;
        let mut terms = net.terms(&[("west", "bob", USD, 5), ("west", "bob", USD, 1)]);
        terms.moves[1].to = Payee::Address(east.owner);
        let heirs = net.opening(origin("west", 1, "heirs"), "heirs", "heir");
        net.accept(&[net.initiation("west", terms).0, heirs]);
    }
}

fn effect_json(network: &Hash, effect: Effect) -> Value {
    match effect {
        Effect::Applied {
            payment,
            first_output,
        } => json!({ "applied": payment.id(network), "first_output": first_output }),
        Effect::Settled {
            id, first_output, ..
        } => json!({ "settled": id, "first_output": first_output }),
        Effect::Ended {
            account,
            transfer,
            outcome,
        } => json!({ "ended": transfer, "account": account, "outcome": outcome }),
        Effect::Credited { number, .. } => json!({ "credited": number }),
        Effect::Expelled { account } => json!({ "expelled": account }),
    }
}

fn ledgers_json(Network { world, ledgers, .. }: &Network) -> Vec<Value> {
    let mut state = State::at_genesis(&world.genesis);
    let entry = |ledger: &Ledger| {
        let before = Vec::from_iter(state.accounts().states());
        state.replay(ledger).unwrap();
        let changed = state.accounts().states().filter(|it| !before.contains(it));
        json!({
            "bytes": hex::encode(encode(ledger)),
            "hash": ledger.header.hash(),
            "effects": Vec::from_iter(ledger.effects(&world.network).map(|it| effect_json(&world.network, it))),
            "changed": Vec::from_iter(changed.map(|it| hex::encode(encode(&it)))),
        })
    };
    ledgers.iter().map(entry).collect()
}

/// An exchange that pays a wallet, as its append and its ledger have it.
fn exchange_json(net: &Network, id: Hash) -> Value {
    let (network, ledger) = (net.world.network, net.ledgers.last().unwrap());
    let (payment, _) = ledger.applied().next().unwrap();
    let (account, append) = (net.address("north"), payment.append().unwrap());
    let transfer = append
        .transfers(account, payment.id(&network))
        .next()
        .unwrap();
    json!({
        "append": {
            "id": payment.id(&network),
            "public_digest": append.public_digest(&account),
            "basis": append.basis,
            "basis_after": net.account("north").basis(),
            "receipt": receipt(net, ledger, &payment.id(&network)),
        },
        "transfer": { "bytes": hex::encode(encode(&transfer)), "id": id, "receipt": receipt(net, ledger, &id) },
    })
}

pub fn vectors() -> Value {
    let mut story = Story {
        net: Network::at_protocol(1),
        refusals: Vec::new(),
    };
    story.upgrade();
    story.conflicts();
    let moves = [("north", "east", USD, 10), ("east", "carol", KES, 900)];
    let id = story.transfer(&moves, &["east"]);
    let exchange = exchange_json(&story.net, id);
    story.refuse(&[receipt(&story.net, story.net.ledgers.last().unwrap(), &id).payment]);
    story.failures();
    story.many_entries();
    story.deposits_and_an_expulsion();

    let Story { net, refusals } = story;
    let action = net.opening_action(origin("north", 0, "north"), "north", "north");
    let mandate = action.mandate().unwrap();
    json!({
        "genesis": hex::encode(encode(&net.world.genesis)),
        "opening": {
            "origin": origin("north", 0, "north"),
            "address": action.account,
            "mandate": mandate,
            "digest": Mandate::digest(&action.account, &mandate.name, 0, &mandate.key),
        },
        "exchange": exchange,
        "ledgers": ledgers_json(&net),
        "refusals": refusals,
        "sealed": SealedAccounts::of(net.state()),
    })
}

/// The section `guards`: another chain, which moves to protocol 4 and then has a freeze.
pub fn guards() -> Value {
    let mut story = Story {
        net: Network::at_protocol(GUARDS_PROTOCOL - 1),
        refusals: Vec::new(),
    };
    story.net.set_up();
    let early = guarded(&story.net, EUR);
    story.refuse(std::slice::from_ref(&early));
    let mut charter = story.net.state().rulebook().charter.clone();
    charter.protocol = GUARDS_PROTOCOL;
    (story.net).pass(Change::Amend(Amendment::SetCharter(charter)), &[]);
    story.refuse(&[early]);
    story.net.accept(&[guarded(&story.net, EUR)]);
    let stale = guarded(&story.net, EUR);
    story.net.accept(&[freeze(&story.net, true)]);
    story.refuse(&[stale]);
    story.net.accept(&[guarded(&story.net, EUR)]);

    let Story { net, refusals } = story;
    json!({
        "genesis": hex::encode(encode(&net.world.genesis)),
        "ledgers": ledgers_json(&net),
        "refusals": refusals,
        "state": hex::encode(encode(net.state())),
    })
}
