use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::Duration;

use super::stories::stories;
use super::{compare, open, save, steps_saved};

const FOLDER: &str = "BOOK_STORE_TO_KILL";

/// It starts itself again, as the process that saves and is killed.
#[test]
fn and_no_save_that_returned_is_lost() {
    let steps = stories().remove(0).steps;
    if let Some(folder) = std::env::var_os(FOLDER) {
        let store = open(folder.as_ref());
        for step in steps_saved(&store, &steps)..steps.len() {
            save(&store, &steps[step..=step]);
            println!("\nsaved {}", step + 1);
        }
        return;
    }
    let (folder, mut saved, mut kills) = (tempfile::tempdir().unwrap(), 0, 0);
    while saved < steps.len() {
        let mut child = Command::new(std::env::current_exe().unwrap())
            .args(["--nocapture", "and_no_save_that_returned_is_lost"])
            .env(FOLDER, folder.path())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        let mut told =
            lines.filter_map(|it| it.ok()?.strip_prefix("saved ")?.parse::<usize>().ok());
        let first = told.next().unwrap();
        // So that kills fall in each phase of a save.
        std::thread::sleep(Duration::from_micros(kills * 397 % 3_000));
        child.kill().unwrap();
        child.wait().unwrap();
        let store = open(folder.path());
        (saved, kills) = (steps_saved(&store, &steps), kills + 1);
        assert!(saved >= told.last().unwrap_or(first));
        compare(&store, &steps).unwrap();
        store.scrub().unwrap();
    }
}
