//! Blackouts, lost disks and restored backups, handled as an operator would: through the `trellis` program and its files.

#[expect(dead_code, reason = "the tests of membership use the rest")]
#[path = "membership_changes_live/consortium.rs"]
mod consortium;

use std::fs;
use std::path::Path;

use consortium::Consortium;

const NODES: [&str; 4] = ["a/a-1", "b/b-1", "c/c-1", "d/d-1"];

fn applied(it: &Consortium, node: &str) -> u64 {
    it.status(node)["applied"].as_u64().unwrap()
}

fn log_of(it: &Consortium, node: &str) -> String {
    fs::read_to_string(it.path(&format!("{node}/log"))).unwrap()
}

fn copy_folder(from: &Path, to: &Path) {
    fs::create_dir(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        let target = to.join(entry.file_name());
        if entry.path().is_dir() {
            copy_folder(&entry.path(), &target);
        } else {
            fs::copy(entry.path(), target).unwrap();
        }
    }
}

/// Flips 20 bits, evenly spread over what has been written to the log.
fn rot_log(data: &Path) {
    let path = data.join("store/log-00000001");
    let mut bytes = fs::read(&path).unwrap();
    let last = bytes.iter().rposition(|byte| *byte != 0).unwrap();
    (1..=20).for_each(|part| bytes[last * part / 20] ^= 1);
    fs::write(path, bytes).unwrap();
}

#[test]
fn a_needed_node_with_a_rotten_log_catches_up_after_a_blackout() {
    let mut it = Consortium::found();
    it.kill(NODES[3]);
    it.until_in_step(NODES[0]);
    NODES[..3].iter().for_each(|node| it.kill(node));
    rot_log(&it.config(NODES[0]).data);
    NODES[..3].iter().for_each(|node| it.start(node));
    NODES[..3].iter().for_each(|node| it.until_in_step(node));
}

#[test]
fn a_needed_node_with_a_lost_disk_names_the_slot_to_override_and_goes_on_with_it() {
    let mut it = Consortium::found();
    let wiped = NODES[0];
    it.kill(NODES[3]);
    it.until_in_step(wiped);
    NODES[..3].iter().for_each(|node| it.kill(node));
    fs::remove_dir_all(it.config(wiped).data).unwrap();
    NODES[..3].iter().for_each(|node| it.start(node));

    it.until(wiped, "named a slot", |status| {
        status["slot"]["override_amnesia_from"].is_u64()
    });
    let setting = format!(
        "override_amnesia_from = {}",
        it.status(wiped)["slot"]["override_amnesia_from"]
    );
    assert!(
        it.run(&format!("status {}", it.api(wiped)))
            .1
            .contains(&setting)
    );
    it.until(wiped, "logged that slot", |_| {
        log_of(&it, wiped).contains(&setting)
    });

    let path = it.path(&format!("{wiped}/node.toml"));
    fs::write(
        &path,
        format!("{setting}\n{}", fs::read_to_string(&path).unwrap()),
    )
    .unwrap();
    it.kill(wiped);
    it.start(wiped);
    NODES[..3].iter().for_each(|node| it.until_in_step(node));
}

#[test]
fn a_node_that_wakes_beside_a_restored_quorum_stops_and_stays_stopped() {
    let mut it = Consortium::found();
    let (restored, frozen) = (&NODES[..3], NODES[3]);
    let mark_of = |it: &Consortium, node: &str| it.path(&format!("{node}/backup-mark"));
    let backup_of = |it: &Consortium, node: &str| it.path(&format!("{node}/backup"));
    restored.iter().for_each(|node| it.kill(node));
    for node in restored {
        copy_folder(&it.config(node).data, &backup_of(&it, node));
        copy_folder(&it.config(node).vote_mark_folder(), &mark_of(&it, node));
        it.start(node);
    }
    let target = applied(&it, frozen) + 10;
    it.until(frozen, "went past the backup", |status| {
        status["applied"].as_u64() >= Some(target)
    });

    it.signal(frozen, "STOP");
    restored.iter().for_each(|node| it.kill(node));
    for node in restored {
        fs::remove_dir_all(it.config(node).data).unwrap();
        fs::rename(backup_of(&it, node), it.config(node).data).unwrap();
        // As from an image of the whole machine. With the mark that it had, the node would know that its disk is old.
        fs::remove_dir_all(it.config(node).vote_mark_folder()).unwrap();
        fs::rename(mark_of(&it, node), it.config(node).vote_mark_folder()).unwrap();
        it.start(node);
    }
    it.until_in_step(restored[0]);
    it.signal(frozen, "CONT");

    for _ in ["on waking", "at its next start"] {
        it.until(frozen, "stopped", |status| {
            status["serving"].is_null() && log_of(&it, frozen).contains("the ledger has forked")
        });
        it.kill(frozen);
        it.start(frozen);
    }
}
