//! A reader can understand each module from those below it alone.

use std::fs;
use std::path::Path;

use trellis_tidy::module_cycles;

/// The others still have cycles. Add each once it has none.
const CRATES: &[&str] = &[
    "quorum", "client", "store", "net", "node", "gateway", "tidy",
];

#[test]
fn in_these_crates() {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    let mut found = String::new();
    for name in CRATES {
        for cycle in module_cycles(&crates.join(name).join("src/lib.rs")) {
            found += &format!("{name}: {cycle}\n");
        }
    }
    assert!(found.is_empty(), "modules that use each other:\n{found}");
}

/// Each liar uses the trait in the module that lists them all.
#[test]
fn in_the_simulator_apart_from_among_its_liars() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../sim/src/lib.rs");
    let mut cycles = module_cycles(&root);
    cycles.retain(|cycle| {
        !cycle
            .split(" -> ")
            .all(|module| module.starts_with("crate::liars"))
    });
    assert!(
        cycles.is_empty(),
        "modules that use each other: {cycles:#?}"
    );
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
