//! The back end of a firm that is only a rail: it answers its gateway's questions, and posts the statement.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::Deserialize;
use serde_json::json;
use tokio::time::sleep;

use super::BackEnd;
use super::api::Call;
use super::bodies::Envelope;
use crate::gateways::terms::{Customer, money};

const PAUSE: Duration = Duration::from_millis(100);
const LINES: usize = 5_000;

#[derive(Deserialize)]
struct Question<'a> {
    payee: &'a str,
}

#[derive(Deserialize)]
struct Page<'a> {
    lines: Vec<Line<'a>>,
    next: &'a str,
    has_more: bool,
    through_ms: u64,
}

#[derive(Deserialize)]
struct Line<'a> {
    account: Option<&'a str>,
    asset: &'a str,
    amount: &'a str,
    balance: &'a str,
}

impl BackEnd {
    /// Every account takes every payment.
    pub(super) fn answer_questions(&self, body: &[u8]) -> anyhow::Result<String> {
        let questions: Envelope<Vec<Question>> = serde_json::from_slice(body)?;
        let accounts = self.accounts.context("this firm has no core")?;
        let answer = |it: &Question| match Customer::with_phone(self.firm, it.payee) {
            Some(it) if it.number < accounts => json!({"account": it.id(), "name": it.name()}),
            _ => json!({"reason": "AC01"}),
        };
        Ok(json!({"answers": Vec::from_iter(questions.data.iter().map(answer))}).to_string())
    }

    /// It ends only if the statement makes no sense.
    pub async fn post_statement(self: Arc<Self>) {
        let mut call = Call::get(format!("/v1/statement?limit={LINES}"));
        while let Ok(body) = self.insist(|| self.api.send(&call)).await {
            let posted = serde_json::from_slice(&body).map_err(anyhow::Error::from);
            let page = match posted.and_then(|page| self.post_page(page)) {
                Ok(page) => page,
                Err(error) => return self.note_nonsense(&format!("a statement ({error})"), &body),
            };
            call = Call::get(format!("/v1/statement?limit={LINES}&after={}", page.next));
            if !page.has_more {
                sleep(PAUSE).await;
            }
        }
    }

    fn post_page<'a>(&self, page: Page<'a>) -> anyhow::Result<Page<'a>> {
        let mut posted = self.posted.lock();
        for line in &page.lines {
            let (asset, cents) = signed(line.amount, line.asset).context("an amount")?;
            let account = match line.account {
                Some(id) => Customer::with_id(self.firm, id).context("an account")?,
                None => Customer::pool(self.firm),
            };
            posted.accounts.entry(account).or_default()[asset] += cents;
            posted.mirror[asset] += cents;
            let balance = signed(line.balance, line.asset);
            ensure!(
                balance == Some((asset, posted.mirror[asset])),
                "a running balance"
            );
        }
        posted.through_ms = page.through_ms;
        Ok(page)
    }
}

fn signed(amount: &str, asset: &str) -> Option<(usize, i64)> {
    let (sign, size) = amount.strip_prefix('-').map_or((1, amount), |it| (-1, it));
    let money = money(size, asset)?;
    Some((money.asset.into(), sign * i64::try_from(money.amount).ok()?))
}
