//! A reader can understand each module from those below it alone.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use trellis_tidy::module_cycles;

/// Each of the simulator's liars uses the trait in the module that lists them all. Each of the replica's components is one
/// struct, whose methods are spread over the files of its folder.
fn is_by_design(name: &str, cycle: &str) -> bool {
    let folders = BTreeSet::from_iter(cycle.split(" -> ").map(|it| it.split("::").nth(1)));
    folders.len() == 1 && (name == "replica" || name == "sim" && folders.contains(&Some("liars")))
}

#[test]
fn in_any_crate() {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    let mut found = String::new();
    for entry in fs::read_dir(crates).unwrap() {
        let folder = entry.unwrap().path();
        let roots = ["src/lib.rs", "src/main.rs"].map(|root| folder.join(root));
        for root in roots.iter().filter(|root| root.exists()) {
            let name = folder.file_name().unwrap().to_string_lossy();
            for cycle in module_cycles(root)
                .iter()
                .filter(|it| !is_by_design(&name, it))
            {
                found += &format!("{name}: {cycle}\n");
            }
        }
    }
    assert!(found.is_empty(), "modules that use each other:\n{found}");
}

fn cycles_in(source: &str) -> Vec<String> {
    let folder = tempfile::tempdir().unwrap();
    let root = folder.path().join("lib.rs");
    fs::write(&root, source).unwrap();
    module_cycles(&root)
}

#[test]
fn a_cycle_is_found_through_reexports_globs_and_folders() {
    for source in [
        "mod a { use crate::B; pub struct A; } mod b { pub struct B(crate::a::A); } pub use b::B;",
        "mod a { use crate::b::*; pub struct A(B); } mod b { pub struct B; fn f() { super::a::A; } }",
        "mod a { mod x { use crate::b::y::Y; } pub mod z { pub struct Z; } }
         mod b { pub mod y { pub struct Y; } mod w { use crate::a::z::{self, Z as Q}; } }",
    ] {
        assert_eq!(cycles_in(source), ["crate::a -> crate::b -> crate::a"]);
    }
    let with_parent = "struct Root(a::A); mod a { pub struct A(Box<super::Root>); }";
    assert_eq!(cycles_in(with_parent), ["crate -> crate::a -> crate"]);
}

#[test]
fn reexports_and_tests_make_no_cycle() {
    let source =
        "pub struct Shared; pub use a::A; mod a { pub struct A(crate::Shared, crate::b::B); }
                  mod b { pub struct B; #[cfg(test)] mod tests { use crate::A; } }";
    assert!(cycles_in(source).is_empty());
}
