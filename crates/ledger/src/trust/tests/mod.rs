//! A small network whose governance the tests drive by hand, one ledger at a time.

mod decisions_form_a_chain;
mod follower_verifies_each_change;
mod harmful_edits_are_refused;
mod maps_leave_room_for_a_restore;
mod no_firm_wears_the_others_down;
mod only_endorsed_edits_take_effect;
mod restarts_need_enough_survivors;

use trellis_quorum::NodeSet;

use super::*;
use crate::{Batch, Charter, Domain, Hash, Rulebook, SecretKey};

const NETWORK: Hash = Hash([7; 32]);
const TOP: [&str; 7] = ["m01", "m02", "m03", "m04", "m05", "m06", "m07"];

fn key(name: &str) -> SecretKey {
    SecretKey::from_seed(Domain::new("test").hash(name.as_bytes()).0)
}

fn validator(firm: &str, name: &str, key_name: &str) -> Node {
    Node::new(firm, name, Role::Validator, "localhost:1", &key(key_name))
}

fn trust(need: u32, firms: &[&str]) -> Change {
    Change::Trust(NamedQuorumSet::of_firms(need, firms))
}

fn admit(name: &str, trusts: NamedQuorumSet) -> Change {
    let node = format!("{name}-1");
    Change::Admit(Firm {
        name: name.into(),
        admin: key(name).public(),
        trusts,
        nodes: vec![validator(name, &node, &node)],
    })
}

fn edit(firm: &str, serial: u64, change: Change) -> SignedEdit {
    Edit {
        network: NETWORK,
        firm: firm.into(),
        serial,
        expiry_ms: u64::MAX,
        follows: None,
        change,
    }
    .unsigned()
    .signed_by(&key(firm))
}

fn approved(signed: SignedEdit, admins: &[&str]) -> SignedEdit {
    admins
        .iter()
        .fold(signed, |signed, admin| signed.signed_by(&key(admin)))
}

fn expel(firms: &[&str]) -> Change {
    Change::Expel(firms.iter().map(|firm| firm.to_string()).collect())
}

struct Small {
    charter: Charter,
    governance: Governance,
    sequence: u64,
    now_ms: u64,
    window: u64,
}

impl Small {
    fn new() -> Small {
        let file = NetworkFile::parse(include_str!("../../../../../networks/small.toml")).unwrap();
        let governance = Governance::new(
            file.to_map(key, |_| "localhost:1".into()).unwrap(),
            Rulebook {
                junk: Default::default(),
                ceilings: Default::default(),
                charter: file.charter.clone(),
                assets: Vec::new(),
            },
        );
        Small {
            charter: file.charter,
            governance,
            sequence: 0,
            now_ms: 1000,
            window: 1,
        }
    }

    fn roster(&self) -> &Roster {
        self.governance.roster()
    }

    /// Closes a ledger with one batch for each notice, in the lane of the key with that name.
    fn close(&mut self, notices: impl IntoIterator<Item = (String, Notice)>) {
        let batch = |(lane, notice): (String, _)| {
            Batch::sign(&NETWORK, &key(&lane), 1, vec![notice], Vec::new()).unwrap()
        };
        self.sequence += 1;
        self.governance.apply(
            &NETWORK,
            self.sequence,
            self.now_ms,
            &notices.into_iter().map(batch).collect::<Vec<_>>(),
            self.window,
        );
    }

    /// An edit that follows the last decision, signed by its sponsor and all the top firms.
    fn motion(&self, firm: &str, serial: u64, change: Change) -> SignedEdit {
        let edit = Edit {
            follows: self.governance.last_decision(),
            ..edit(firm, serial, change).edit
        };
        approved(edit.unsigned().signed_by(&key(firm)), &TOP)
    }

    fn submit(&mut self, signed: &SignedEdit) {
        self.close([("m01-1".into(), Notice::Edit(signed.clone().into()))]);
    }

    /// Endorsements from every node of `firms`, watchers too, for the map in force.
    fn endorsements(&self, signed: &SignedEdit, firms: &[&str]) -> Vec<(String, Notice)> {
        let nodes = firms
            .iter()
            .flat_map(|firm| &self.roster().map().firm(firm).unwrap().nodes);
        let endorsement = Notice::Endorsement {
            edit: signed.edit.id(),
            map: self.roster().hash(),
        };
        nodes
            .map(|node| (node.name.clone(), endorsement.clone()))
            .collect()
    }

    fn enact(&mut self, signed: &SignedEdit) {
        self.submit(signed);
        self.close(self.endorsements(signed, &TOP));
        assert_eq!(
            self.stage(signed),
            Some(Stage::Enacted {
                ledger: self.sequence
            })
        );
    }

    fn stage(&self, signed: &SignedEdit) -> Option<Stage> {
        self.governance
            .motions()
            .values()
            .find(|motion| motion.id == signed.edit.id())
            .map(|motion| motion.stage)
    }

    fn check(&self, signed: &SignedEdit) -> Result<(), EditError> {
        self.governance.check_edit(&NETWORK, self.now_ms, signed)
    }

    fn safety(&self) -> EditSafety<'_> {
        EditSafety {
            charter: &self.charter,
            keep_going: &|| true,
        }
    }

    fn without(&self, absent: &[&str]) -> NodeSet {
        self.roster()
            .validators()
            .iter()
            .filter(|id| !absent.contains(&self.roster().node(*id).name.as_str()))
            .collect()
    }

    fn judge(&self, firm: &str, change: Change, absent: &[&str]) -> Verdict {
        self.safety().judge(
            self.roster(),
            &edit(firm, 1, change).edit,
            &self.without(absent),
        )
    }
}
