//! An address's statement for a period, as CSV.

use std::collections::BTreeSet;

use axum::http::header::{CONTENT_DISPOSITION, HeaderValue};
use axum::response::Response;
use serde::Deserialize;
use trellis_client::api::{Address, ErrorCode};
use trellis_ledger::{AssetId, AssetRules};
use trellis_store::index::Statement;
use utoipa::IntoParams;

use crate::api::context::Context;
use crate::api::failure::{Failure, InPath, InQuery};

const MAX_ENTRIES: usize = 50_000;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Period {
    /// The earliest close time to include, in milliseconds since 1970. By default the genesis.
    from_ms: Option<u64>,
    /// The earliest close time to leave out. By default none is.
    to_ms: Option<u64>,
}

/// An address's statement, as CSV
///
/// For each asset: the opening balance, a line for each payment with the balance after it, and the closing balance.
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
    let tip = api.served().await?.tip;
    let as_of = tip.sequence;
    let written = api.read_index(tip, move |api, reader| {
        let statement = reader.statement(&owner.0, period_ms, MAX_ENTRIES)?;
        // Read after the statement, so that it has every asset that the statement can name.
        let rulebook = api.handle.view().borrow().rulebook.clone();
        Ok(statement.map(|statement| csv(&statement, &rulebook.assets)))
    });
    let too_long = format!("the period has over {MAX_ENTRIES} payments; ask for a shorter one");
    let text = written
        .await?
        .ok_or_else(|| Failure::new(ErrorCode::TooLarge, too_long))?;
    let mut response = api.download(as_of, "text/csv; charset=utf-8", text.into())?;
    response.headers_mut().insert(
        CONTENT_DISPOSITION,
        HeaderValue::from_static("attachment; filename=statement.csv"),
    );
    Ok(response)
}

fn csv(statement: &Statement, assets: &[AssetRules]) -> String {
    let moved = statement
        .entries
        .iter()
        .flat_map(|entry| entry.movements.keys());
    let involved: BTreeSet<&AssetId> = statement.opening.keys().chain(moved).collect();
    let mut text = String::from("asset,kind,time,ledger,payment,reference,amount,balance\r\n");
    for (id, AssetRules { code, decimals, .. }) in
        (0..).zip(assets).filter(|(id, _)| involved.contains(id))
    {
        let decimal = |amount: i128| decimal(amount, *decimals);
        let mut balance = i128::from(statement.opening.get(&id).copied().unwrap_or(0));
        text += &format!("{code},opening,,,,,,{}\r\n", decimal(balance));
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
            let (amount, balance) = (decimal(amount), decimal(balance));
            text += &format!(
                "{code},{kind},{time},{ledger},{payment},{reference},{amount},{balance}\r\n"
            );
        }
        text += &format!(
            "{code},closing,,,,,,{}\r\n",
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

fn utc(time_ms: u64) -> String {
    let time = i64::try_from(time_ms)
        .ok()
        .and_then(|time_ms| jiff::Timestamp::from_millisecond(time_ms).ok());
    time.map_or_else(|| time_ms.to_string(), |time| format!("{time:.3}"))
}

/// The payer chooses a reference, and a spreadsheet would run one that begins like a formula. So it is shown as text
/// only if it is plain, and otherwise in hexadecimal.
fn reference(bytes: &[u8]) -> String {
    let is_plain = |text: &&str| {
        text.chars().next().is_none_or(char::is_alphanumeric)
            && text
                .chars()
                .all(|letter| letter.is_alphanumeric() || " #-./:_".contains(letter))
    };
    str::from_utf8(bytes)
        .ok()
        .filter(is_plain)
        .map_or_else(|| format!("0x{}", hex::encode(bytes)), Into::into)
}
