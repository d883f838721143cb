//! From the command line to an edit: the part that `plan` and `propose` share.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use trellis_client::Client;
use trellis_client::api::{ErrorCode, Network};
use trellis_ledger::trust::{
    Change, Decisions, Edit, Motions, Node, Presence, Role, Roster, SignedEdit, Stage, TrustMap,
};
use trellis_ledger::{Amendment, Hash, PublicKey, Rulebook};

use super::amendment::{AssetDetails, set_ceilings, set_charter, set_junk_rules};
use super::expression;
use super::proved::{self, Proved};
use crate::clock::now_ms;
use crate::files;

/// A ledger lets any edit jump to this serial, so a firm may really be here after a theft of its admin key.
const HIGHEST_JUMP: u64 = 1 << 63;
/// From there no serial rises by this much for each millisecond since 1970, and so none that is signed comes near 2^64. A fixed
/// bound would not do, since a lying node could name the bound itself.
const MAX_SERIALS_PER_MS: u64 = 1 << 16;

#[derive(clap::Args)]
pub struct Draft {
    /// The firm that asks. To admit, expel or amend, any member
    #[arg(long, required_unless_present = "edit", conflicts_with = "edit")]
    firm: Option<String>,
    #[command(flatten)]
    what: What,
    #[command(flatten)]
    asset: AssetDetails,
    /// How long the edit may wait to be signed and sent
    #[arg(long, value_name = "N", default_value_t = 24, conflicts_with = "edit")]
    valid_hours: u16,
    /// The hash of the genesis. Give it if the same keys also serve on another network [default: the node's]
    #[arg(long, value_name = "HASH")]
    network: Option<Hash>,
    /// A folder in which restarts of the network are installed, for proving the rules in force
    #[arg(long, value_name = "FOLDER", default_value = ".")]
    restarts_in: PathBuf,
    /// Take the node's word for the firm's next serial and the firms' last decision, if it cannot prove them. Only for a node
    /// that you trust: a liar could keep the edit back, and undo a later one with it
    #[arg(long, conflicts_with = "edit")]
    unproved_serial: bool,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct What {
    /// The firm's new quorum set, as in "2 of (m01, m02, 1 of (m03, m04))"
    #[arg(long, value_name = "SET")]
    rely_on: Option<String>,
    /// Add a node, or change the key or role of one, from the file that `trust node-entry` wrote
    #[arg(long, value_name = "FILE")]
    put_node: Option<PathBuf>,
    /// Change where peers reach one of the firm's nodes
    #[arg(long, value_name = "NODE=HOST:PORT")]
    move_node: Option<String>,
    /// Take one of the firm's nodes out of the network
    #[arg(long, value_name = "NODE")]
    retire_node: Option<String>,
    /// The public half of the firm's next admin key. Both keys must sign
    #[arg(long, value_name = "KEY")]
    rotate_admin: Option<PublicKey>,
    /// Admit the firm whose public file this is. Its admin key must sign, and those of a quorum of firms
    #[arg(long, value_name = "FILE")]
    admit: Option<PathBuf>,
    /// Expel one firm or several. The admin keys of a quorum of firms must sign
    #[arg(long, value_name = "FIRM,..")]
    expel: Option<String>,
    /// Add a currency. The admin keys of a quorum of firms must sign
    #[arg(long, value_name = "CODE")]
    add_asset: Option<String>,
    /// Replace the keys that issue a currency. Enough of its present keys must sign, or the admins of a quorum of firms
    #[arg(long, value_name = "CODE")]
    set_issuer: Option<String>,
    /// Change the charter, as in safety_margin=2 or protocol=2. The admin keys of a quorum of firms must sign
    #[arg(long, value_name = "NAME=N,..")]
    charter: Option<String>,
    /// Put a price on junk, as in growth_per_s=2000,growth_burst=5000000 or, for an asset's least amount in its smallest
    /// units, USD=10. The admin keys of a quorum of firms must sign
    #[arg(long, value_name = "NAME=N,..")]
    junk: Option<String>,
    /// Give firms their own ceilings in place of max_firm_bytes, as in north=25165824. With 0, a firm has the charter's again.
    /// The admin keys of a quorum of firms must sign
    #[arg(long, value_name = "FIRM=BYTES,..")]
    ceiling: Option<String>,
    /// An edit that `trust plan --out` wrote, with the signatures that it has gathered
    #[arg(long, value_name = "FILE")]
    edit: Option<PathBuf>,
}

/// The network as one node sees it now.
pub struct Situation {
    pub network: Network,
    pub roster: Roster,
    pub presence: Presence,
}

impl Situation {
    pub async fn read(node: &Client) -> Result<Situation> {
        let (network, map, status) = (
            node.network().await?,
            node.trust_map().await?.map,
            node.node_status().await?,
        );
        map.check()
            .context("the node gave an ill-formed trust map")?;
        let roster = Roster::new(map);
        let is_present = |node: &Node| match node.role {
            Role::Validator => status.present.contains(&node.name),
            Role::Watcher => status
                .linked
                .iter()
                .chain(&status.name)
                .any(|name| *name == node.name),
        };
        let present = roster
            .fbas()
            .nodes()
            .iter()
            .filter(|id| is_present(roster.node(*id)))
            .collect();
        let upgraded = roster
            .fbas()
            .nodes()
            .iter()
            .filter(|id| status.upgraded.contains(&roster.node(*id).name))
            .collect();
        Ok(Situation {
            network,
            roster,
            presence: Presence { present, upgraded },
        })
    }
}

/// What `change` should follow, on the node's word.
async fn unproved_precedent(node: &Client, network: &Network, change: &Change) -> Option<Hash> {
    let precedent = Decisions::after(network.last_decision).precedent(change)?;
    match node.motions().await {
        // Version 0.1.0 lacks the route, and takes only the last decision itself. An opponent can void such a motion early.
        Err(error) if error.code() == Some(ErrorCode::NotFound) => network.last_decision,
        _ => Some(precedent),
    }
}

/// An edit has its serial from the ledger that takes it, and takes effect later. A move that was copied from a map in between
/// would follow it, and undo it.
fn check_move(change: &Change, firm: &str, motions: &Motions) -> Result<()> {
    let pending = (motions.latest.get(firm)).filter(|motion| motion.stage == Stage::Pending);
    let (Change::PutNode(moved), Some(pending)) = (change, pending) else {
        return Ok(());
    };
    let would_undo = match &pending.edit.change {
        Change::PutNode(node) if node.name == moved.name => {
            let address = moved.address.clone();
            *moved
                != Node {
                    address,
                    ..node.clone()
                }
        }
        Change::RetireNode(name) => *name == moved.name,
        _ => false,
    };
    ensure!(
        !would_undo,
        "edit {} of {firm} also changes {}, and is still pending as far as this node shows; wait for it, ask another node, \
         or give the whole entry with --put-node",
        pending.edit.serial,
        moved.name
    );
    Ok(())
}

impl Draft {
    pub async fn edit(&self, node: &Client, situation: &Situation) -> Result<SignedEdit> {
        let signed = match &self.what.edit {
            Some(path) => read_edit(path)?,
            None => self.new_edit(node, situation).await?.unsigned(),
        };
        let network = signed.edit.network;
        ensure!(
            self.network.is_none_or(|meant| meant == network),
            "the edit would be for the network {network}; check --network and the node's URL"
        );
        check_new_keys(&signed.edit.change)?;
        Ok(signed)
    }

    async fn new_edit(&self, node: &Client, situation: &Situation) -> Result<Edit> {
        let network = &situation.network;
        let firm = self
            .firm
            .clone()
            .context("name the firm that asks, with --firm")?;
        // This comes first, so that a decision which the copied rules lack makes the motion void.
        let (serial, motions, as_of) = self.predecessors(node, network, &firm).await?;
        let change = if self.what.copies_from_the_network() {
            let proved =
                Proved::read(node, network.network, &firm, as_of, &self.restarts_in).await?;
            self.change(&firm, &proved.map, &proved.rulebook)?
        } else {
            self.change(&firm, situation.roster.map(), &network.rulebook())?
        };
        if let (Some(_), Some(motions)) = (&self.what.move_node, &motions) {
            check_move(&change, &firm, motions)?;
        }
        ensure!(
            serial.saturating_sub(HIGHEST_JUMP) / MAX_SERIALS_PER_MS < now_ms(),
            "the node says that {firm}'s next serial is {serial}, which would leave it too few; ask another node"
        );
        // The node's time can only shorten the edit's life.
        let drafted_ms = network.close_time_ms.min(now_ms());
        Ok(Edit {
            network: network.network,
            serial,
            expiry_ms: drafted_ms + u64::from(self.valid_hours) * 3_600_000,
            follows: match motions {
                Some(motions) => motions.decisions.precedent(&change),
                None => unproved_precedent(node, network, &change).await,
            },
            change,
            firm,
        })
    }

    /// The firm's next serial, the firms' edits and decisions if those are proved, and the ledger that proves them.
    async fn predecessors(
        &self,
        node: &Client,
        network: &Network,
        firm: &str,
    ) -> Result<(u64, Option<Motions>, u64)> {
        if self.unproved_serial {
            return Ok((node.edits().await?.next_serial(firm), None, 0));
        }
        let (motions, as_of) = proved::motions(node, network.network, &self.restarts_in).await.context(
            "the node does not prove the firm's last serial; ask another node. If the network has been restarted, give \
             --restarts-in. If the node is your own, and runs version 0.1.0 or lacks seals, give --unproved-serial",
        )?;
        let last = motions.latest.get(firm).map_or(0, |it| it.edit.serial);
        Ok((last.saturating_add(1), Some(motions), as_of))
    }

    fn change(&self, firm: &str, map: &TrustMap, rulebook: &Rulebook) -> Result<Change> {
        match self.amendment(map, rulebook)? {
            Some(amendment) => Ok(Change::Amend(amendment)),
            None => self.what.change(firm, map),
        }
    }

    fn amendment(&self, map: &TrustMap, rulebook: &Rulebook) -> Result<Option<Amendment>> {
        let amendment = match &self.what {
            What {
                add_asset: Some(code),
                ..
            } => self.asset.add_asset(code),
            What {
                set_issuer: Some(code),
                ..
            } => self.asset.set_issuer(rulebook, code),
            What {
                charter: Some(settings),
                ..
            } => set_charter(&rulebook.charter, map, settings),
            What {
                junk: Some(settings),
                ..
            } => set_junk_rules(rulebook, settings),
            What {
                ceiling: Some(settings),
                ..
            } => set_ceilings(rulebook, map, settings),
            _ => return Ok(None),
        };
        amendment.map(Some)
    }
}

impl What {
    /// Whether the change holds anything besides what the user gave.
    fn copies_from_the_network(&self) -> bool {
        [
            &self.move_node,
            &self.set_issuer,
            &self.charter,
            &self.junk,
            &self.ceiling,
        ]
        .iter()
        .any(|option| option.is_some())
    }

    fn change(&self, firm: &str, map: &TrustMap) -> Result<Change> {
        Ok(match self {
            What {
                rely_on: Some(text),
                ..
            } => Change::Trust(expression::parse(text, map)?),
            What {
                put_node: Some(path),
                ..
            } => Change::PutNode(files::read_json(path, "a node's entry")?),
            What {
                move_node: Some(text),
                ..
            } => {
                let (name, address) = text
                    .split_once('=')
                    .context("write --move-node as NODE=HOST:PORT")?;
                let node = map
                    .firm(firm)
                    .and_then(|firm| firm.nodes.iter().find(|node| node.name == name));
                let node =
                    node.with_context(|| format!("firm {firm} has no node called {name:?}"))?;
                Change::PutNode(Node {
                    address: address.into(),
                    ..node.clone()
                })
            }
            What {
                retire_node: Some(name),
                ..
            } => Change::RetireNode(name.clone()),
            What {
                rotate_admin: Some(key),
                ..
            } => Change::RotateAdmin(*key),
            What {
                admit: Some(path), ..
            } => Change::Admit(files::read_json(path, "a firm's public file")?),
            What { expel, .. } => {
                let firms = expel.as_ref().context("say what the edit should change")?;
                Change::Expel(firms.split(',').map(String::from).collect())
            }
        })
    }
}

/// A signature on a restart is given only by `trellis recover sign`, which judges it first.
pub fn read_edit(path: &Path) -> Result<SignedEdit> {
    let signed: SignedEdit = files::read_json(path, "a trust edit")?;
    ensure!(
        signed.edit.restart().is_none(),
        "{} holds a restart; see `trellis recover`",
        path.display()
    );
    check_new_keys(&signed.edit.change)?;
    Ok(signed)
}

/// Refuses to give a power to a key that anyone can sign for.
fn check_new_keys(change: &Change) -> Result<()> {
    let nodes = match change {
        Change::PutNode(node) => std::slice::from_ref(node),
        Change::Admit(firm) => &firm.nodes,
        _ => &[],
    };
    let nodes = nodes.iter().map(|node| &node.key);
    for key in change.incoming_keys().iter().chain(nodes) {
        key.needing_a_secret()?;
    }
    Ok(())
}

/// All that a signer agrees to. It names every field, so that a new one cannot be left out.
pub fn describe(edit: &Edit) -> String {
    let Edit {
        network,
        firm,
        serial,
        expiry_ms,
        follows,
        change,
    } = edit;
    let until = match i64::try_from(*expiry_ms).map(jiff::Timestamp::from_millisecond) {
        Ok(Ok(expiry)) => format!("until {expiry:.0}"),
        _ => "FOR EVER".into(),
    };
    let follows = match follows {
        Some(precedent) => {
            format!(
                "\nIt follows {precedent}, which stands for the firms' decisions so far. Their next makes it void."
            )
        }
        None if change.needs_the_members() => "\nIt must be the firms' first decision.".into(),
        None => String::new(),
    };
    let risk = match change {
        Change::Amend(Amendment::SetCharter(charter)) if charter.rollback_margin == 0 => {
            "\nWith rollback_margin=0, a machine that is put back from a snapshot counts as a liar, and can help to fork the ledger."
        }
        _ => "",
    };
    format!(
        "Edit {serial} of {}: {}.\nIt is for the network {network}, and can be sent {until}.{follows}{risk}",
        firm.escape_debug(),
        change.to_string().escape_debug()
    )
}
