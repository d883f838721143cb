//! The text of a new `gateway.toml`.

use anyhow::Result;
use trellis_gateway::config::Config;

const HEAD: &str = "\
# A firm's gateway. docs/gateway/setup.md has all its settings. Paths start at this folder.
# To deal with other firms, it needs the tables in docs/gateway/remittances.md.
# To tell your back end of events, it needs the one in docs/gateway/webhooks.md.
";

fn explanation(setting: &str) -> Option<&'static str> {
    Some(match setting {
        "revision" => "The gateway raises this whenever it records an edit of this file.",
        "network" => "The hash of the genesis.",
        "nodes" => "Three are best, the nearest first. They may be any firm's.",
        "seed_file" => "Back it up. Whoever has it has the customers' money.",
        "database" => "An SQLite file, or the URL of a PostgreSQL database.",
        "audit_mark_file" => "Keep it across restarts, and never restore it from a backup.",
        "listen" => "Where your back end and your staff reach it. Beyond loopback it needs TLS.",
        _ => return None,
    })
}

/// With a comment above each setting that is in no table.
pub fn explained(config: &Config) -> Result<String> {
    let (mut text, mut is_in_a_table) = (String::from(HEAD), false);
    for line in toml::to_string(config)?.split_inclusive('\n') {
        is_in_a_table |= line.starts_with('[');
        let setting = line.split(" = ").next().filter(|_| !is_in_a_table);
        if let Some(words) = setting.and_then(explanation) {
            text += &format!("\n# {words}\n");
        }
        text += line;
    }
    Ok(text)
}
