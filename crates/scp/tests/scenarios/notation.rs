//! Statements as short text. A value is a letter, a ballot is a counter and a letter, and what is left out is null.
//!
//! `NOMINATE xy/x + PREPARE 2x p=2x p'=1y c=1 h=2`, `CONFIRM 2x p=2 c=1 h=2`, `EXTERNALIZE 1x h=∞`, `ROUND 2`

use trellis_scp::{Ballot, BallotStatement, INFINITY, Nomination, Statement, Value};

pub fn value(letter: char) -> Value {
    Value([letter as u8; 32])
}

pub fn values(letters: &str) -> Vec<Value> {
    letters.chars().map(value).collect()
}

pub fn ballot(text: &str) -> Ballot {
    let (digits, letter) = text.split_at(text.len() - 1);
    Ballot {
        counter: counter(digits),
        value: values(letter)[0],
    }
}

fn counter(text: &str) -> u32 {
    if text == "∞" {
        INFINITY
    } else {
        text.parse().unwrap()
    }
}

pub fn statement(text: &str) -> Statement {
    let mut statement = Statement::default();
    for stream in text.split(" + ") {
        let words: Vec<&str> = stream.split(' ').collect();
        if words[0] == "NOMINATE" {
            let (voted, accepted) = words[1].split_once('/').unwrap_or((words[1], ""));
            statement.nomination = Some(Nomination {
                voted: values(voted),
                accepted: values(accepted),
            });
        } else if words[0] == "ROUND" {
            statement.round = counter(words[1]);
        } else {
            statement.ballot = Some(ballot_statement(&words));
        }
    }
    statement
}

fn ballot_statement(words: &[&str]) -> BallotStatement {
    let field = |name: &str| words.iter().find_map(|word| word.strip_prefix(name));
    let [commit_counter, high_counter] = ["c=", "h="].map(|name| field(name).map_or(0, counter));
    match words[0] {
        "PREPARE" => {
            let [prepared, prepared_prime] = ["p=", "p'="].map(|name| field(name).map(ballot));
            BallotStatement::Prepare {
                ballot: ballot(words[1]),
                prepared,
                prepared_prime,
                commit_counter,
                high_counter,
            }
        }
        "CONFIRM" => {
            let prepared_counter = field("p=").map_or(0, counter);
            BallotStatement::Confirm {
                ballot: ballot(words[1]),
                prepared_counter,
                commit_counter,
                high_counter,
            }
        }
        "EXTERNALIZE" => BallotStatement::Externalize {
            commit: ballot(words[1]),
            high_counter,
        },
        other => panic!("{other} is no kind of statement"),
    }
}
