//! The least time that a ledger could take, by distance alone: its proposal, and then each round of votes from a quorum.

use trellis_quorum::{Fbas, NodeId, NodeSet};
use trellis_sim::network::Network;

const ROUNDS_OF_VOTES: usize = 3;

pub(super) fn one_way_ms(network: &Network, from: usize, to: usize) -> f64 {
    let firm = |node: usize| network.nodes[node].firm;
    match from == to {
        true => 0.0,
        false => network.file.round_trip_ms(firm(from), firm(to)) as f64 / 2.0,
    }
}

/// For each node, the time from a proposal until it has that ledger.
pub(super) fn least_ms(network: &Network, fbas: &Fbas, proposer: usize) -> Vec<f64> {
    let nodes = 0..network.nodes.len();
    let proposed = Vec::from_iter(nodes.clone().map(|it| one_way_ms(network, proposer, it)));
    (0..ROUNDS_OF_VOTES).fold(proposed, |voted, _| {
        Vec::from_iter(nodes.clone().map(|it| quorum_ms(network, fbas, &voted, it)))
    })
}

/// When `node` has heard a quorum, if each validator votes at its time in `voted`.
fn quorum_ms(network: &Network, fbas: &Fbas, voted: &[f64], node: usize) -> f64 {
    let arrival = |voter: usize| (voted[voter] + one_way_ms(network, voter, node), voter);
    let mut votes = Vec::from_iter(network.validators().map(arrival));
    votes.sort_by(|one, other| one.0.total_cmp(&other.0));
    let id = |node: usize| NodeId(node as u16);
    let too_early = votes.partition_point(|(at_ms, _)| {
        let heard = votes.iter().take_while(|it| it.0 <= *at_ms);
        let heard = heard.map(|it| id(it.1)).collect();
        !fbas.has_quorum_for(id(node), &heard, &NodeSet::EMPTY)
    });
    (votes.get(too_early)).map_or(f64::INFINITY, |it| it.0)
}

#[cfg(test)]
mod tests {
    use trellis_ledger::trust::Roster;
    use trellis_sim::network::test_key;

    use super::*;

    #[test]
    fn equally_distant_nodes_need_four_delays() {
        let text = include_str!("../../../../networks/four.toml");
        let network =
            Network::parse(&format!("{text}[round_trip_ms]\nwithin_region = 100")).unwrap();
        let roster = Roster::new(network.file.to_map(test_key, |_| "x:1".into()).unwrap());
        assert_eq!(least_ms(&network, roster.fbas(), 0), [200.0; 4]);
    }
}
