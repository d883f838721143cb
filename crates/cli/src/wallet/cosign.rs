//! `trellis wallet sign` and `send`: gathering a draft's signatures, and delivering it.
//!
//! The file is the one record of the payment. Sending it again is always safe, since a ledger takes it at most once.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;
use trellis_client::api::Address;
use trellis_client::wallet::{Origin, Outcome, Paid};
use trellis_ledger::{AssetId, FREEZE_FORMAT, Hash, KeySet, Output, Payment, PublicKey};

use super::home::Money;
use super::pay::describe;
use super::reply::readable;
use super::{Connection, Home, Reply};
use crate::files;
use crate::signer::Signer;

#[derive(clap::Args)]
pub struct SignArgs {
    /// The file that `wallet draft` wrote. The signature is added to it
    draft: PathBuf,
    /// The name of a key in this wallet, a key's file, or a pkcs11: URI. Without it, the draft is only shown
    key: Option<String>,
    /// Sign a draft that was made elsewhere even if it spends, or may spend, money that this key holds by itself
    #[arg(long, requires = "key")]
    own_money: bool,
    /// A joint address that the draft may spend from, unless `wallet joint` has named it in this wallet
    #[arg(long, value_name = "ADDRESS", requires = "key")]
    from: Vec<Address>,
}

#[derive(clap::Args)]
pub struct SendArgs {
    /// The file that `wallet sign` completed
    draft: PathBuf,
    /// Stop waiting after this many seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 180)]
    timeout: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Draft {
    pub network: Hash,
    /// With zeros for the signatures that it lacks.
    pub payment: Payment,
    /// Proof of whose its inputs are.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub origins: Vec<Origin>,
}

pub fn sign(home: &Home, args: &SignArgs) -> Result<Reply> {
    let connection = home.connection()?;
    let mut draft = Draft::read(&args.draft, &connection)?;
    // Showing it comes first, so that a draft which cannot be shown in full is never signed.
    draft.show(&connection)?;
    if let Some(key) = &args.key {
        let signer = if key.contains(['.', '/', ':']) {
            Signer::open(key)?
        } else {
            home.keyring().unlock(key)?.into()
        };
        if !args.own_money && !home.has_drafted(&draft.id(), &signer.public()) {
            draft.check_costs_nothing(&connection, signer.public())?;
        }
        let named = home
            .keyring()
            .list()?
            .into_iter()
            .map(|(_, address)| address);
        draft.check_joint_addresses(
            &connection,
            signer.public(),
            &Vec::from_iter(named.chain(args.from.clone())),
        )?;
        let signed = draft
            .payment
            .with_signature(&signer.public(), signer.sign(&draft.id())?);
        draft.payment = signed.with_context(|| {
            format!(
                "{} is not one of the draft's signers",
                signer.public().address()
            )
        })?;
        files::rewrite_json(&args.draft, &draft)?;
    }
    draft.show(&connection)
}

pub async fn send(home: &Home, args: &SendArgs) -> Result<Reply> {
    let (connection, began) = (home.connection()?, Instant::now());
    let draft = Draft::read(&args.draft, &connection)?;
    let missing = draft.missing_signers();
    ensure!(
        missing.is_empty(),
        "these have yet to sign: {}",
        missing.join(", ")
    );
    let notary = home.notary(&connection).await?;
    let delivered = notary.deliver(&draft.payment);
    let Ok(outcome) = tokio::time::timeout(Duration::from_secs(args.timeout), delivered).await
    else {
        let text = "no final answer yet. It may still go through: send the same file again".into();
        return Ok(Reply {
            holds: false,
            ..Reply::new(text, json!({ "status": "pending" }))?
        });
    };
    let paid = Paid {
        id: draft.id(),
        outcome: outcome?,
    };
    let text = match paid.outcome {
        Outcome::Expired => format!(
            "expired, and no money moved; make a new draft\npayment {}",
            paid.id
        ),
        _ => describe(paid, &args.draft.display().to_string(), began.elapsed()),
    };
    Ok(Reply {
        holds: matches!(paid.outcome, Outcome::Confirmed { .. }),
        ..Reply::new(text, paid)?
    })
}

impl Draft {
    fn read(path: &Path, connection: &Connection) -> Result<Draft> {
        let draft: Draft = files::read_json(path, "a draft of a payment")?;
        ensure!(
            draft.network == connection.genesis.hash(),
            "the draft is for another network, {}",
            draft.network
        );
        Ok(draft)
    }

    pub fn id(&self) -> Hash {
        self.payment.view().id(&self.network)
    }

    /// Those of its inputs that its origins prove, by their numbers.
    fn proved_inputs(&self, connection: &Connection) -> Result<BTreeMap<u64, Output>> {
        let mut verifier = connection.verifier(&connection.firm)?;
        let inputs = Vec::from_iter(self.payment.view().inputs());
        let origins = self.origins.iter();
        let proved = origins.flat_map(|origin| origin.outputs(&connection.genesis, &mut verifier));
        Ok(proved
            .filter(|(number, _)| inputs.contains(number))
            .collect())
    }

    /// A signature for a joint address's input also spends that input if it is really the signer's own.
    fn check_costs_nothing(&self, connection: &Connection, key: PublicKey) -> Result<()> {
        const ADVICE: &str = "Nothing was signed. To pay all that the draft pays from this key's own money, add --own-money";
        let (payment, proved) = (self.payment.view(), self.proved_inputs(connection)?);
        let mut costs = BTreeMap::<AssetId, i128>::new();
        for input in payment.inputs_of(key) {
            let output = proved.get(&input).with_context(|| {
                format!("the draft does not prove whose output {input} is, so it may be this key's own. {ADVICE}")
            })?;
            if output.owner == key {
                *costs.entry(output.asset).or_default() += i128::from(output.amount);
            }
        }
        for output in payment.outputs().filter(|output| output.owner == key) {
            *costs.entry(output.asset).or_default() -= i128::from(output.amount);
        }
        for (asset, cost) in costs {
            let money = Money::new(&connection.rulebook, asset, cost);
            ensure!(
                cost <= 0,
                "the draft spends {money} of this key's own. {ADVICE}"
            );
        }
        Ok(())
    }

    /// A signature counts for every listed set that has its key, so a drafter could add another of the key's joint addresses.
    fn check_joint_addresses(
        &self,
        connection: &Connection,
        key: PublicKey,
        named: &[Address],
    ) -> Result<()> {
        let (payment, proved) = (self.payment.view(), self.proved_inputs(connection)?);
        for keys in payment
            .key_sets()
            .iter()
            .filter(|it| it.keys.contains(&key))
        {
            let joint = Address(keys.joint_address());
            let may_own = |input| proved.get(&input).is_none_or(|it| it.owner == joint.0);
            ensure!(
                named.contains(&joint) || !payment.inputs_of(key).any(may_own),
                "the draft spends from the joint address {joint}, which this wallet has not named. Nothing was signed. \
                 If that is meant, add --from {joint}"
            );
        }
        Ok(())
    }

    fn missing_signers(&self) -> Vec<String> {
        let missing = self.payment.view().yet_to_sign(&self.network);
        missing.map(|signer| signer.address()).collect()
    }

    /// All that a signer agrees to. A payment balances, so its outputs and what it redeems are all that it can spend.
    pub fn show(&self, connection: &Connection) -> Result<Reply> {
        let (payment, missing) = (self.payment.view(), self.missing_signers());
        ensure!(
            payment.format() <= FREEZE_FORMAT,
            "the draft has format {}, which this program cannot read; install a newer one",
            payment.format()
        );
        let money = |asset, units: u64| Money::new(&connection.rulebook, asset, units);
        let inputs: Vec<String> = payment.inputs().map(|input| input.to_string()).collect();
        let mut text = format!(
            "Payment {} spends the outputs numbered {}, and",
            self.id(),
            inputs.join(", ")
        );
        let can_spend = |keys: &KeySet| keys.is_met(|key| payment.lists_signer(key));
        for keys in payment.key_sets().into_iter().filter(can_spend) {
            text += &format!(
                "\n  may spend from the joint address {}, which is {keys}",
                keys.joint_address().address()
            );
        }
        for (number, input) in self.proved_inputs(connection)? {
            text += &format!(
                "\n  takes {} from {}, which is output {number}",
                money(input.asset, input.amount),
                input.owner.address()
            );
        }
        for change in payment.supply_changes() {
            for (verb, units) in [("issues", change.issued), ("redeems", change.redeemed)] {
                if units > 0 {
                    text += &format!("\n  {verb} {}", money(change.asset, units));
                }
            }
        }
        for order in payment.freezes() {
            let verb = if order.frozen { "freezes" } else { "thaws" };
            let code = connection
                .rulebook
                .asset(order.asset)
                .map(|it| it.code.clone());
            let code = code.unwrap_or_else(|| format!("asset {}", order.asset));
            text += &format!("\n  {verb} the {code} of {}", order.owner.address());
        }
        for output in payment.outputs() {
            text += &format!(
                "\n  pays {} to {}",
                money(output.asset, output.amount),
                output.owner.address()
            );
        }
        for signer in payment.signers() {
            let own = Vec::from_iter(payment.inputs_of(signer).map(|input| input.to_string()));
            let own = if own.is_empty() {
                "none".into()
            } else {
                own.join(", ")
            };
            text += &format!("\n{} signs for these outputs: {own}", signer.address());
        }
        if !payment.reference().is_empty() {
            text += &format!(
                "\nreference: {}",
                readable(payment.reference()).escape_debug()
            );
        }
        let opens_ms = payment
            .expiry_ms()
            .saturating_sub(connection.rulebook.charter.max_lifetime_ms);
        text += &format!(
            "\nA ledger can take it from {} to {}.\n",
            utc(opens_ms),
            utc(payment.expiry_ms())
        );
        text += &match &missing[..] {
            [] => "It has all its signatures.".into(),
            missing => format!("These have yet to sign: {}", missing.join(", ")),
        };
        Reply::new(text, json!({ "id": self.id(), "missing": missing }))
    }
}

fn utc(time_ms: u64) -> String {
    let time = jiff::Timestamp::from_millisecond(time_ms.try_into().unwrap_or(i64::MAX));
    time.map_or_else(|_| time_ms.to_string(), |time| format!("{time:.0}"))
}
