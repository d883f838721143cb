//! Quorum sets as people write them, and as `trust show` prints them: `2 of (m01, m02-1, 1 of (m03, m04))`.

use anyhow::{Context, Result, bail, ensure};
use trellis_ledger::trust::{Member, NamedQuorumSet, TrustMap};

/// Far beyond what a map allows, and far short of the stack's end.
const MAX_PARENTHESES: usize = 1024;

/// A name is a validator's if `map` has a node of that name, and otherwise a firm's.
pub fn parse(text: &str, map: &TrustMap) -> Result<NamedQuorumSet> {
    let spaced = text
        .replace('(', " ( ")
        .replace(')', " ) ")
        .replace(',', " , ");
    let words: Vec<&str> = spaced.split_whitespace().collect();
    let whole = || {
        ensure!(
            text.matches('(').count() <= MAX_PARENTHESES,
            "it has too many groups"
        );
        match member(&words, map)? {
            (Member::Group(set), []) => Ok(set),
            (Member::Group(_), [extra, ..]) => bail!("{extra:?} comes after its end"),
            _ => bail!("it does not begin with a threshold"),
        }
    };
    whole().with_context(|| format!("{text:?} is not of the form \"2 of (m01, m02, m03)\""))
}

/// The first member, and the words after it.
fn member<'a>(words: &'a [&'a str], map: &TrustMap) -> Result<(Member, &'a [&'a str])> {
    match words {
        [need, "of", "(", inside @ ..] => {
            let need = need
                .parse()
                .with_context(|| format!("{need:?} is not a number"))?;
            let (mut members, mut rest) = (Vec::new(), inside);
            loop {
                let (next, after) = member(rest, map)?;
                members.push(next);
                match after {
                    [",", more @ ..] => rest = more,
                    [")", after @ ..] => {
                        return Ok((Member::Group(NamedQuorumSet { need, members }), after));
                    }
                    _ => bail!("a comma or a closing parenthesis is missing"),
                }
            }
        }
        [] | ["(" | ")" | ",", ..] => bail!("a name is missing"),
        [name, rest @ ..] => {
            let is_node = map
                .firms
                .iter()
                .flat_map(|firm| &firm.nodes)
                .any(|node| node.name == *name);
            Ok((
                if is_node {
                    Member::Validator(name.to_string())
                } else {
                    Member::Firm(name.to_string())
                },
                rest,
            ))
        }
    }
}
