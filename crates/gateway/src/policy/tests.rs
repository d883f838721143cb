use trellis_books::records::Policy;
use trellis_ledger::Hash;

use super::file::{File, Standing};
use super::numbering::Numbering;
use crate::config::{Config, Scope, Token};
use crate::keys::Keys;
use crate::money::Assets;

fn file(revision: u64, modified_ms: u64, tokens: &[&str]) -> Config {
    let (nodes, listen) = (vec!["http://localhost".into()], ([127, 0, 0, 1], 1).into());
    Config {
        revision,
        modified_ms,
        tokens: Vec::from_iter(tokens.iter().map(|it| Token::new(it, it, &[Scope::Pay]))),
        ..Config::new(Hash::default(), "north", nodes, listen)
    }
}

/// Each file is recorded in turn, with the revision that it is given.
fn log(starts: &[(Config, u64)]) -> Policy {
    let (keys, assets) = (&Keys::from_seed(&[1; 32]), Assets::new(Vec::new()));
    let record = |last: Option<Policy>, (config, revision): &(Config, u64)| {
        File { config, keys }
            .policy(*revision, last.as_ref(), &assets)
            .ok()
    };
    starts.iter().fold(None, record).unwrap()
}

fn standing(config: &Config, recorded: &Policy) -> Standing {
    let keys = &Keys::from_seed(&[1; 32]);
    File { config, keys }.standing(Some(recorded), &Assets::new(Vec::new()))
}

#[test]
fn deleting_the_newest_token_is_an_edit_but_the_file_from_before_it_is_older() {
    let log = log(&[(file(0, 10, &["a"]), 1), (file(1, 20, &["a", "b"]), 2)]);
    assert_eq!(standing(&file(2, 30, &["a"]), &log), Standing::Edited);
    assert_eq!(standing(&file(1, 15, &["a"]), &log), Standing::Older);
    assert_eq!(standing(&file(0, 10, &["a"]), &log), Standing::Older);
}

#[test]
fn a_newly_written_file_that_only_takes_tokens_away_is_an_edit_whatever_its_revision() {
    let log = log(&[(file(0, 10, &["a"]), 1), (file(1, 20, &["a", "b"]), 2)]);
    assert_eq!(standing(&file(0, 30, &["a"]), &log), Standing::Edited);
    assert_eq!(standing(&file(0, 30, &["b"]), &log), Standing::Edited);
}

#[test]
fn a_twins_file_with_the_same_edit_is_in_force_and_an_edit_of_an_older_file_is_refused() {
    let log = log(&[(file(0, 10, &["a"]), 1), (file(1, 20, &["a", "b"]), 2)]);
    assert_eq!(standing(&file(1, 5, &["b", "a"]), &log), Standing::InForce);
    assert_eq!(standing(&file(1, 30, &["a", "c"]), &log), Standing::Unclear);
}

#[test]
fn a_file_that_cannot_be_numbered_revokes_a_token_but_never_brings_one_back() {
    let added = [(file(0, 10, &["a"]), 0), (file(0, 20, &["a", "b"]), 0)];
    assert_eq!(
        standing(&file(0, 10, &["a"]), &log(&added)),
        Standing::Older
    );
    assert_eq!(
        standing(&file(0, 30, &["a"]), &log(&added)),
        Standing::Edited
    );
    let revoked = log(&[&added[..], &[(file(0, 30, &["a"]), 0)]].concat());
    assert_eq!(
        standing(&file(0, 20, &["a", "b"]), &revoked),
        Standing::Older
    );
    assert_eq!(
        standing(&file(0, 40, &["a", "b"]), &revoked),
        Standing::Unclear
    );
    assert_eq!(
        standing(&file(1, 40, &["a", "b"]), &revoked),
        Standing::Edited
    );
}

#[test]
fn numbering_a_file_keeps_the_rest_of_its_text() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("gateway.toml");
    let rest = toml::to_string(&file(0, 0, &["a"]))
        .unwrap()
        .replace("revision = 0\n", "");
    for (before, after) in [
        (
            "# revision = 1\nrevision = 9 # Ours\n",
            "# revision = 1\nrevision = 10 # Ours\n",
        ),
        ("\u{feff}", "\u{feff}revision = 10\n"),
    ] {
        std::fs::write(&path, format!("{before}{rest}")).unwrap();
        let config = &Config::load(&path).unwrap();
        let mut numbering = Numbering::of(config);
        assert!(numbering.note_edit([7; 8]));
        assert_eq!(Config::load(&path).unwrap().recording, [[7; 8]]);
        assert!(numbering.write_revision(10));
        assert_eq!(
            std::fs::read_to_string(&path).unwrap(),
            format!("{after}{rest}")
        );
    }
}
