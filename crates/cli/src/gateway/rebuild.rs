//! `trellis gateway rebuild`.

use anyhow::Result;
use serde_json::json;
use trellis_gateway::Lost;
use trellis_gateway::config::Config;

pub async fn run(config: &Config) -> Result<()> {
    let print = |Lost { answers, customers }| {
        for it in &answers {
            println!(
                "{}",
                json!({ "ledger": it.changed, "payment": format!("pay_{}", it.id), "answer": it.answer })
            );
        }
        for it in &customers {
            println!(
                "{}",
                json!({ "ledger": it.changed, "customer": it.profile, "controls": it.controls })
            );
        }
        eprintln!(
            "The books are rebuilt. {} answers and {} customers are no longer as they were.",
            answers.len(),
            customers.len()
        );
    };
    Ok(trellis_gateway::rebuild(config, print).await?)
}
