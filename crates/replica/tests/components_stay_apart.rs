//! The rules of the crate's structure that the compiler cannot enforce.

use std::fs;
use std::path::Path;

/// Each is a folder of `src`, with the struct that holds its state. The chain is apart, since all may read it.
const COMPONENTS: [(&str, &str); 8] = [
    ("availability", "Availability"),
    ("clock_monitor", "ClockMonitor"),
    ("consensus", "Consensus"),
    ("governance", "Governance"),
    ("liveness", "Liveness"),
    ("mempool", "Mempool"),
    ("recovery", "Recovery"),
    ("seals", "Seals"),
];

struct Source {
    /// From `src`.
    path: String,
    /// Without its comments.
    code: String,
}

impl Source {
    fn is_in(&self, folder: &str) -> bool {
        self.path.starts_with(&format!("{folder}/"))
    }

    fn has_word(&self, word: &str) -> bool {
        self.code
            .split(|it: char| !it.is_alphanumeric() && it != '_')
            .any(|it| it == word)
    }
}

fn sources() -> Vec<Source> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let (mut folders, mut sources) = (vec![root.clone()], Vec::new());
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(folder).unwrap() {
            let path = entry.unwrap().path();
            // It stands in for the router in components' tests, and is compiled for nothing else.
            if path.ends_with("test_node") {
                continue;
            }
            if path.is_dir() {
                folders.push(path);
                continue;
            }
            let text = fs::read_to_string(&path).unwrap();
            let lines: Vec<&str> = text
                .lines()
                .filter(|line| !line.trim_start().starts_with("//"))
                .collect();
            let path = path.strip_prefix(&root).unwrap().display().to_string();
            sources.push(Source {
                path,
                code: lines.join("\n"),
            });
        }
    }
    sources
}

fn paths_where(test: impl Fn(&Source) -> bool) -> Vec<String> {
    let mut paths: Vec<String> = sources()
        .into_iter()
        .filter(test)
        .map(|source| source.path)
        .collect();
    paths.sort();
    paths
}

#[test]
fn the_router_is_six_files_and_no_other_knows_the_replica() {
    let router = [
        "replica/admission.rs",
        "replica/answering.rs",
        "replica/dispatch.rs",
        "replica/mod.rs",
        "replica/release.rs",
        "replica/turn.rs",
    ];
    assert_eq!(paths_where(|it| it.is_in("replica")), router);
    assert_eq!(
        paths_where(|it| it.path != "lib.rs" && it.has_word("Replica")),
        router
    );
}

#[test]
fn the_replica_and_its_components_have_only_private_fields() {
    let sources = sources();
    for (folder, name) in COMPONENTS
        .into_iter()
        .chain([("chain", "Chain"), ("replica", "Replica")])
    {
        let home = sources
            .iter()
            .find(|it| it.path == format!("{folder}/mod.rs"))
            .unwrap();
        let (_, rest) = home.code.split_once(&format!("struct {name} {{")).unwrap();
        let (fields, _) = rest.split_once("\n}").unwrap();
        let open: Vec<&str> = fields
            .lines()
            .filter(|line| line.trim_start().starts_with("pub"))
            .collect();
        assert!(open.is_empty(), "{name} shows {open:?}");
    }
}

#[test]
fn only_the_router_uses_a_component() {
    for (folder, _) in COMPONENTS {
        let uses_it = |source: &Source| {
            let module_paths = [
                format!("crate::{folder}"),
                format!("super::{folder}"),
                format!("{folder}::"),
            ];
            let names_module = |path: &String| {
                let mut after = source
                    .code
                    .match_indices(path.as_str())
                    .map(|(at, _)| &source.code[at + path.len()..]);
                after.any(|rest| !rest.starts_with('_'))
            };
            module_paths.iter().any(names_module)
        };
        let outsiders = paths_where(|it| {
            uses_it(it) && !it.is_in(folder) && !it.is_in("replica") && it.path != "lib.rs"
        });
        assert!(outsiders.is_empty(), "{outsiders:?} use {folder}");
    }
}

#[test]
fn only_the_router_syncs_the_disk_and_lets_effects_out() {
    let holders = paths_where(|it| it.has_word("Shared"));
    assert_eq!(
        holders,
        ["context/mod.rs", "context/shared.rs", "replica/mod.rs"]
    );
    for call in [
        ".end_turn(",
        ".storage.write(",
        ".writes.release(",
        ".take_effects(",
    ] {
        let callers = paths_where(|it| {
            let routers = ["context/shared.rs", "replica/turn.rs", "replica/release.rs"];
            it.code.contains(call) && !routers.contains(&it.path.as_str())
        });
        assert!(callers.is_empty(), "{callers:?} call {call}");
    }
}
