//! A fault as it happens to certain nodes at a certain time.

use crate::workload::Action;
use trellis_sim::network::Network;

/// One occurrence of a fault, with its picks made. Times are seconds from the start of the run.
#[derive(Clone, Debug, PartialEq)]
pub struct Episode {
    pub action: Action,
    pub targets: Vec<usize>,
    pub from_s: f64,
    pub until_s: f64,
    /// The checker holds each target to this, from the ledgers that it was seen to serve.
    pub catch_up_s: Option<f64>,
    /// It begins later than `from_s` if some validator is not voting by then.
    pub once_all_vote: bool,
}

impl Episode {
    pub(super) fn is_on(&self, node: usize, at_s: f64) -> bool {
        (self.from_s..self.until_s).contains(&at_s) && self.targets.contains(&node)
    }

    /// An instant for each target, spread evenly over this episode. Every firm's first node comes before any second.
    pub(super) fn node_by_node(mut self, network: &Network) -> impl Iterator<Item = Episode> {
        let mut nodes = std::mem::take(&mut self.targets);
        nodes.sort_by_key(|node| {
            network
                .nodes_of(network.nodes[*node].firm)
                .position(|own| own == *node)
        });
        let gap_s = (self.until_s - self.from_s) / nodes.len() as f64;
        (0..).zip(nodes).map(move |(place, node)| {
            let at_s = self.from_s + f64::from(place) * gap_s;
            Episode {
                targets: vec![node],
                from_s: at_s,
                until_s: at_s,
                ..self.clone()
            }
        })
    }
}
