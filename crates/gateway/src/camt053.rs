//! A customer's statement as an ISO 20022 message, camt.053.001.08, which accounting programs import.
//!
//! The Rust libraries for ISO 20022 keep amounts in floating point, which cannot hold all of the books' amounts. So the
//! message is written with the pages' template library, which escapes text and closes every element.

use maud::{Markup, PreEscaped, html};
use sha2::{Digest, Sha256};

use crate::books::{Line, Statement};
use crate::clock::timestamp;
use crate::error::{ApiError, ErrorCode};
use crate::model::Day;
use crate::money::Assets;

const NAMESPACE: &str = "urn:iso:std:iso:20022:tech:xsd:camt.053.001.08";
/// ISO 4217's code for "no currency", which stands for an asset whose own code is not three letters.
const NO_CURRENCY: &str = "XXX";
/// In a name, and in each line of a note.
const MAX_TEXT_CHARS: usize = 140;

type Reply = Result<Markup, ApiError>;

struct Writer<'a> {
    firm: &'a str,
    assets: &'a Assets,
    statement: &'a Statement,
}

pub fn write(
    firm: &str,
    assets: &Assets,
    statement: &Statement,
    now_ms: u64,
) -> Result<String, ApiError> {
    let writer = Writer {
        firm,
        assets,
        statement,
    };
    let Statement {
        period,
        opening,
        lines,
        ..
    } = statement;
    let closing = opening + lines.iter().map(|line| line.units).sum::<i128>();
    // Closing booked, or interim booked.
    let closing_type = if statement.is_final { "CLBD" } else { "ITBD" };
    let subject = format!(
        "{} {} {} {}",
        statement.customer.id, period.asset, period.first_day, period.last_day
    );
    // An importer skips an id that it has seen, so the id changes if and only if the content does.
    let id = digest(&format!(
        "{firm} {subject} {closing_type} {opening} {closing} {}",
        lines.len()
    ));
    let document = html! {
        (PreEscaped(r#"<?xml version="1.0" encoding="UTF-8"?>"#))
        Document xmlns=(NAMESPACE) { BkToCstmrStmt {
            GrpHdr { MsgId { (id) } CreDtTm { (timestamp(now_ms)) } }
            Stmt {
                Id { (id) }
                FrToDt {
                    FrDtTm { (period.first_day) "T00:00:00Z" }
                    ToDtTm { (period.last_day) "T23:59:59.999Z" }
                }
                (writer.account())
                (writer.balance("OPBD", *opening, period.first_day)?)
                (writer.balance(closing_type, closing, period.last_day.min(Day::of(now_ms)).max(period.first_day))?)
                @for line in lines { (writer.entry(line)?) }
                @if let Some(name) = statement.customer.name.as_deref().and_then(overflow) { AddtlStmtInf { (pieces(&name).concat()) } }
            }
        } }
    };
    Ok(document.into_string())
}

impl Writer<'_> {
    fn currency(&self) -> &str {
        let code = &self.statement.period.asset;
        let fits = code.len() == 3 && code.bytes().all(|byte| byte.is_ascii_uppercase());
        if fits { code } else { NO_CURRENCY }
    }

    fn account(&self) -> Markup {
        let customer = &self.statement.customer;
        html! {
            Acct {
                (account_id(&customer.id))
                Ccy { (self.currency()) }
                Nm { (self.statement.period.asset) }
                Ownr { Nm { (fitted(customer.name.as_ref().unwrap_or(&customer.id))) } }
                Svcr { FinInstnId { Nm { (self.firm) } } }
            }
        }
    }

    fn balance(&self, code: &str, units: i128, day: Day) -> Reply {
        Ok(
            html! { Bal { Tp { CdOrPrtry { Cd { (code) } } } (self.amount(units)?) Dt { Dt { (day) } } } },
        )
    }

    fn entry(
        &self,
        Line {
            entry,
            units,
            requested,
        }: &Line,
    ) -> Reply {
        let (is_credit, day) = (*units >= 0, Day::of(entry.close_time_ms));
        let name = entry.ivms101.as_ref().and_then(|record| {
            let persons = if is_credit {
                &record.originator.as_ref()?.originator_person
            } else {
                &record.beneficiary.as_ref()?.beneficiary_person
            };
            persons.first()?.legal_name()
        });
        let party = name.as_ref().or(entry.counterparty.as_ref());
        let long_name = party.and_then(|name| overflow(name));
        let party = party.map(|name| html! { Pty { Nm { (fitted(name)) } } });
        let agent = entry
            .firm
            .as_ref()
            .map(|firm| html! { FinInstnId { Nm { (firm) } } });
        // A remittance's reference is random bytes.
        let reference = Some(&entry.reference)
            .filter(|_| entry.firm.is_none())
            .or(requested.as_ref());
        let reference = reference.and_then(|it| String::from_utf8(hex::decode(it).ok()?).ok());
        let told = ["reference", "purpose"].map(|it| entry.details.get(it));
        let mut texts = Vec::from_iter(reference.iter().chain(told.into_iter().flatten()));
        texts.dedup();
        let notes = Vec::from_iter(
            texts
                .into_iter()
                .chain(&long_name)
                .flat_map(|text| pieces(text)),
        );
        // A core finds its account by the first, and matches a remittance with the other firm's statement by the second.
        let account = (entry.account.as_ref()).map(|id| html! { (account_id(id)) Nm { (id) } });
        let end_to_end =
            Some(&entry.reference).filter(|_| account.is_some() && entry.firm.is_some());
        let payment = entry
            .payment
            .as_ref()
            .map(|id| id.trim_start_matches("pay_"));
        // Both sides of a transfer have one cursor, and an importer drops an entry whose reference it has seen.
        let unique = digest(&format!(
            "{} {} {} {}",
            self.firm, entry.customer, entry.cursor, entry.ledger_payment
        ));
        Ok(html! {
            Ntry {
                NtryRef { (entry.cursor) }
                (self.amount(*units)?)
                Sts { Cd { "BOOK" } }
                BookgDt { DtTm { (timestamp(entry.close_time_ms)) } }
                ValDt { Dt { (day) } }
                AcctSvcrRef { (unique) }
                BkTxCd {
                    // Payments: a credit transfer that was received or issued.
                    Domn { Cd { "PMNT" } Fmly {
                        Cd { @if is_credit { "RCDT" } @else { "ICDT" } }
                        SubFmlyCd { "OTHR" }
                    } }
                    Prtry { Cd { (serde_json::json!(entry.kind).as_str().unwrap_or_default()) } }
                }
                NtryDtls { TxDtls {
                    // Importers label a line with `AddtlTxInf` if it has one. An id has room for 35 characters.
                    @if end_to_end.is_some() || payment.is_some() { Refs {
                        @if let Some(reference) = end_to_end { EndToEndId { (reference) } }
                        @if let Some(payment) = payment { TxId { (payment) } }
                    } }
                    @if party.is_some() || account.is_some() { RltdPties {
                        @if is_credit {
                            @if let Some(party) = party { Dbtr { (party) } }
                            @if let Some(account) = account { CdtrAcct { (account) } }
                        } @else {
                            @if let Some(account) = account { DbtrAcct { (account) } }
                            @if let Some(party) = party { Cdtr { (party) } }
                        }
                    } }
                    @if let Some(agent) = agent { RltdAgts { @if is_credit { DbtrAgt { (agent) } } @else { CdtrAgt { (agent) } } } }
                    @if !notes.is_empty() { RmtInf { @for note in notes { Ustrd { (note) } } } }
                } }
                AddtlNtryInf { (entry.ledger_payment) }
            }
        })
    }

    /// The message allows fewer digits than the ledger does, and an amount is never rounded.
    fn amount(&self, units: i128) -> Reply {
        let text = self.assets.format(self.statement.asset, units.abs());
        let (whole, fraction) = text.split_once('.').unwrap_or((&text, ""));
        let decimals = fraction.trim_end_matches('0').len();
        if decimals > 5 || whole.len() + decimals > 18 {
            return Err(ErrorCode::BadRequest.because(format!(
                "camt.053 allows 18 digits, of which 5 may be decimals, so it cannot state {text}; use the history"
            )));
        }
        let shown = fraction.len().min(5).min(18 - whole.len());
        Ok(html! {
            Amt Ccy=(self.currency()) { (whole) @if shown > 0 { "." (&fraction[..shown]) } }
            CdtDbtInd { @if units < 0 { "DBIT" } @else { "CRDT" } }
        })
    }
}

fn account_id(id: &str) -> Markup {
    html! { Id { Othr { Id { @if id.len() <= 34 { (id) } @else { (digest(id)) } } } } }
}

/// The text in as many elements as it needs, with U+FFFD for each character that XML cannot hold.
fn pieces(text: &str) -> Vec<String> {
    let is_forbidden =
        |letter: char| letter.is_control() || matches!(letter, '\u{fffe}' | '\u{ffff}');
    let letters = Vec::from_iter(text.replace(is_forbidden, "\u{fffd}").chars());
    letters
        .chunks(MAX_TEXT_CHARS)
        .map(String::from_iter)
        .collect()
}

/// A name has only one element. One that does not fit ends in an ellipsis there, and is whole in its [`overflow`].
fn fitted(name: &str) -> String {
    match &pieces(name)[..] {
        [] => "?".into(),
        [whole] => whole.clone(),
        [start, ..] => start
            .chars()
            .take(MAX_TEXT_CHARS - 1)
            .chain(['…'])
            .collect(),
    }
}

fn overflow(name: &str) -> Option<String> {
    (name.chars().count() > MAX_TEXT_CHARS).then(|| format!("Full name: {name}"))
}

/// 32 characters, which fit wherever the message has an identifier.
fn digest(text: &str) -> String {
    hex::encode(&Sha256::digest(text)[..16])
}
