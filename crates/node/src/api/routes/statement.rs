//! An address's statement for a period, as CSV.

use std::collections::{BTreeMap, BTreeSet};

use axum::http::header::{CONTENT_DISPOSITION, HeaderValue};
use axum::response::Response;
use serde::Deserialize;
use trellis_client::api::{Address, ErrorCode};
use trellis_ledger::{AssetId, AssetRules, Header, PaymentView, PublicKey};
use trellis_store::index::{Cursor, Entry, Statement};
use utoipa::IntoParams;

use crate::api::context::{Api, Context};
use crate::api::failure::{Failure, InPath, InQuery};
use crate::handle::View;

const MAX_ENTRIES: usize = 50_000;
/// Counterparties are read from the ledgers themselves, and those may hold this many payments together.
const MAX_PAYMENTS_READ: u64 = 2_000_000;
const MAX_NAMED_COUNTERPARTIES: usize = 3;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Period {
    /// The earliest close time to include, in milliseconds since 1970. By default the genesis.
    from_ms: Option<u64>,
    /// The earliest close time to leave out. By default none is.
    to_ms: Option<u64>,
    /// False leaves that column empty, which makes a long statement much cheaper.
    counterparties: Option<bool>,
}

/// An address's statement, as CSV
///
/// For each asset: the opening balance, a line for each payment with the balance after it and the other
/// party, and the closing balance. If the node has no ledger from `to_ms` or later, the period may have more payments.
/// The last line is then `interim` in place of `closing`, and names the node's last ledger and its time.
/// Amounts are in whole units, with the asset's decimals.
#[utoipa::path(get, path = "/v1/addresses/{address}/statement", tag = "addresses",
    params(("address" = Address, Path), Period),
    responses((status = 200, description = "The statement", body = String, content_type = "text/csv")))]
pub(super) async fn statement(
    api: Context,
    InPath(owner): InPath<Address>,
    InQuery(period): InQuery<Period>,
) -> Result<Response, Failure> {
    let from_ms = period.from_ms.unwrap_or(0);
    let period_ms = from_ms..period.to_ms.unwrap_or(u64::MAX).max(from_ms);
    let view = api.served().await?;
    super::addresses::check_has_history(&view, owner)?;
    let as_of = view.tip.sequence;
    let read = api.read_index(view.tip.clone(), move |_, reader| {
        reader.statement(&owner.0, period_ms, MAX_ENTRIES)
    });
    let too_long = format!("the period has over {MAX_ENTRIES} payments; ask for a shorter one");
    let statement = read
        .await?
        .ok_or_else(|| Failure::new(ErrorCode::TooLarge, too_long))?;
    let written = api.work(move |api| {
        let named = if period.counterparties == Some(false) {
            &[][..]
        } else {
            &statement.entries
        };
        let is_open = period.to_ms.is_some_and(|end| view.tip.close_time_ms < end);
        Ok(csv(
            &statement,
            is_open.then_some(&view.tip),
            &counterparties(api, &view, owner.0, named)?,
            &view.rulebook.assets,
        ))
    });
    let text = written.await?;
    let mut response = api.download(as_of, "text/csv; charset=utf-8", text.into())?;
    response.headers_mut().insert(
        CONTENT_DISPOSITION,
        HeaderValue::from_static("attachment; filename=statement.csv"),
    );
    Ok(response)
}

fn counterparties(
    api: &Api,
    view: &View,
    owner: PublicKey,
    entries: &[Entry],
) -> Result<BTreeMap<Cursor, String>, Failure> {
    let ledgers = || {
        entries
            .chunk_by(|a, b| a.cursor.ledger == b.cursor.ledger)
            .filter(|run| run[0].payment.is_some())
    };
    let mut to_read = 0;
    for run in ledgers() {
        to_read += u64::from(api.header(view, run[0].cursor.ledger)?.confirmed_count);
        if to_read > MAX_PAYMENTS_READ {
            let message = "the period's ledgers are too large to search; ask for a shorter one, or for counterparties=false";
            return Err(Failure::new(ErrorCode::TooLarge, message));
        }
    }
    let mut found = BTreeMap::new();
    for run in ledgers() {
        let ledger = api.ledger(view, run[0].cursor.ledger)?;
        let payments = Vec::from_iter(ledger.applied());
        for Entry { cursor, .. } in run {
            let payment = payments.get(cursor.index as usize);
            found.extend(payment.map(|(payment, _)| (*cursor, others_in(*payment, owner))));
        }
    }
    Ok(found)
}

/// For a payer, whom it paid and who else paid. For anyone else, who paid. A joint address or an account stands for its own keys.
fn others_in(payment: PaymentView, owner: PublicKey) -> String {
    let payers = if let Some(transfer) = payment.transfer() {
        transfer.terms.moves.iter().map(|it| it.from).collect()
    } else if let Some(account) = payment.account() {
        vec![account]
    } else {
        let (joint, mut sets) = (payment.joint_owners(), payment.key_sets());
        sets.retain(|set| joint.contains(&set.joint_address()));
        let is_plain = |key: &PublicKey| sets.iter().all(|set| !set.keys.contains(key));
        joint
            .into_iter()
            .chain(payment.signers().filter(is_plain))
            .collect()
    };
    let is_payer = payers.contains(&owner) || payment.signers().any(|signer| signer == owner);
    let payees = payment
        .outputs()
        .map(|output| output.owner)
        .filter(|_| is_payer);
    let mut seen = BTreeSet::from([owner]);
    let others = Vec::from_iter(payees.chain(payers).filter(|key| seen.insert(*key)));
    let mut words = Vec::from_iter(
        others
            .iter()
            .take(MAX_NAMED_COUNTERPARTIES)
            .map(PublicKey::address),
    );
    if others.len() > words.len() {
        words.push(format!("and {} more", others.len() - words.len()));
    }
    words.join(" ")
}

/// `open_at` is our last ledger, if that is from before the period's end.
fn csv(
    statement: &Statement,
    open_at: Option<&Header>,
    counterparties: &BTreeMap<Cursor, String>,
    assets: &[AssetRules],
) -> String {
    let moved = statement
        .entries
        .iter()
        .flat_map(|entry| entry.movements.keys());
    let involved: BTreeSet<&AssetId> = statement.opening.keys().chain(moved).collect();
    let last_kind = open_at.map_or("closing,,".into(), |tip| {
        format!("interim,{},{}", utc(tip.close_time_ms), tip.sequence)
    });
    let mut text =
        String::from("asset,kind,time,ledger,payment,reference,amount,balance,counterparty\r\n");
    for (id, AssetRules { code, decimals, .. }) in
        (0..).zip(assets).filter(|(id, _)| involved.contains(id))
    {
        let decimal = |amount: i128| decimal(amount, *decimals);
        let mut balance = i128::from(statement.opening.get(&id).copied().unwrap_or(0));
        text += &format!("{code},opening,,,,,,{},\r\n", decimal(balance));
        for (entry, moved) in statement
            .entries
            .iter()
            .filter_map(|entry| Some((entry, entry.movements.get(&id)?)))
        {
            let amount = i128::from(moved.received) - i128::from(moved.spent);
            balance += amount;
            let (kind, payment) = entry
                .payment
                .map_or(("genesis", String::new()), |id| ("payment", id.to_string()));
            let (time, ledger, reference) = (
                utc(entry.close_time_ms),
                entry.cursor.ledger,
                reference(&entry.reference),
            );
            let others = counterparties.get(&entry.cursor).map_or("", String::as_str);
            let (amount, balance) = (decimal(amount), decimal(balance));
            text += &format!(
                "{code},{kind},{time},{ledger},{payment},{reference},{amount},{balance},{others}\r\n"
            );
        }
        text += &format!(
            "{code},{last_kind},,,,{},\r\n",
            decimal(statement.closing.get(&id).copied().unwrap_or(0).into())
        );
    }
    text
}

fn decimal(amount: i128, decimals: u8) -> String {
    let digits = format!(
        "{:0width$}",
        amount.unsigned_abs(),
        width = usize::from(decimals) + 1
    );
    let (whole, fraction) = digits.split_at(digits.len() - usize::from(decimals));
    format!(
        "{}{whole}{}{fraction}",
        if amount < 0 { "-" } else { "" },
        if decimals > 0 { "." } else { "" }
    )
}

/// A genesis that names no time has 0, which is no date.
fn utc(time_ms: u64) -> String {
    if time_ms == 0 {
        return String::new();
    }
    let time = i64::try_from(time_ms)
        .ok()
        .and_then(|time_ms| jiff::Timestamp::from_millisecond(time_ms).ok());
    time.map_or_else(|| time_ms.to_string(), |time| format!("{time:.3}"))
}

/// The payer chooses a reference, and a spreadsheet would run one that begins like a formula. So it is shown as text
/// only if it is plain, and otherwise in hexadecimal after `0x`. Text that begins so could pass for another reference.
fn reference(bytes: &[u8]) -> String {
    let is_plain = |text: &&str| {
        !text.starts_with("0x")
            && text.chars().next().is_none_or(char::is_alphanumeric)
            && text
                .chars()
                .all(|letter| letter.is_alphanumeric() || " #-./:_".contains(letter))
    };
    str::from_utf8(bytes)
        .ok()
        .filter(is_plain)
        .map_or_else(|| format!("0x{}", hex::encode(bytes)), Into::into)
}

#[cfg(test)]
#[path = "../tests/a_statement_names_every_payer.rs"]
mod tests;
