//! What a liar might tell one honest node.

use rand::RngExt;
use rand::seq::IndexedRandom;
use trellis_quorum::NodeId;
use trellis_scp::{Ballot, BallotStatement, INFINITY, Nomination, Statement, Value};

use crate::network::{INVALID, Network, value};

/// With the chance `flattery`, the victim's own words, which drives apart nodes that differ; otherwise anything that is sane.
pub fn lie(network: &mut Network, victim: NodeId, flattery: f64) -> Statement {
    let own = network.nodes[&victim]
        .history
        .last()
        .map(|saved| saved.statement.clone());
    if let Some(own) = own.filter(|_| network.rng.random_bool(flattery)) {
        return own;
    }
    loop {
        let nomination = Nomination {
            voted: some_values(network),
            accepted: some_values(network),
        };
        let ballot = network
            .rng
            .random_bool(0.3)
            .then(|| ballot_statement(network));
        let statement = Statement {
            nomination: Some(nomination),
            ballot,
            round: counter(network),
        };
        if statement.check().is_ok() {
            return statement;
        }
    }
}

fn ballot_statement(network: &mut Network) -> BallotStatement {
    let [ballot, prepared, prime] = [(); 3].map(|()| Ballot {
        counter: counter(network),
        value: any_value(network),
    });
    let [commit_counter, high_counter] = [(); 2].map(|()| counter(network));
    match network.rng.random_range(0..12) {
        0 => BallotStatement::Externalize {
            commit: ballot,
            high_counter,
        },
        1 => BallotStatement::Confirm {
            ballot,
            prepared_counter: prepared.counter,
            commit_counter,
            high_counter,
        },
        kind => {
            let (prepared, prepared_prime) = (Some(prepared), (kind % 2 == 0).then_some(prime));
            BallotStatement::Prepare {
                ballot,
                prepared,
                prepared_prime,
                commit_counter,
                high_counter,
            }
        }
    }
}

fn counter(network: &mut Network) -> u32 {
    *[0, 0, 1, 1, 1, 2, 2, 3, 4, INFINITY]
        .choose(&mut network.rng)
        .unwrap()
}

fn some_values(network: &mut Network) -> Vec<Value> {
    (0..network.rng.random_range(0..3))
        .map(|_| any_value(network))
        .collect()
}

fn any_value(network: &mut Network) -> Value {
    let named = network
        .nodes
        .values()
        .filter_map(|node| node.history.last())
        .flat_map(|saved| saved.statement.values());
    let choices: Vec<Value> = named.chain([value(1), value(200), INVALID]).collect();
    *choices.choose(&mut network.rng).unwrap()
}
