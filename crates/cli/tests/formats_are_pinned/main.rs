//! What others keep or build on must go on working. If one of these fails, see `docs/formats.md`.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::Value;

fn pinned(name: &str) -> PathBuf {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/formats_are_pinned");
    folder.join(name)
}

/// Version 0.1 wrote these files. They are never written anew.
#[test]
fn old_key_files_still_open() {
    let folder = tempfile::tempdir().unwrap();
    for line in fs::read_to_string(pinned("keys/public.txt"))
        .unwrap()
        .lines()
    {
        let (name, public) = line.split_once(' ').unwrap();
        let copy = folder.path().join(name);
        fs::copy(pinned("keys").join(name), &copy).unwrap();
        fs::set_permissions(&copy, PermissionsExt::from_mode(0o600)).unwrap();
        let mut show = Command::new(env!("CARGO_BIN_EXE_trellis"));
        show.args(["key", "show"]).arg(copy);
        let shown = show.env("TRELLIS_PASSPHRASE", "pinned").output().unwrap();
        assert_eq!(shown.stdout.trim_ascii(), public.as_bytes(), "{shown:?}");
    }
}

#[test]
fn the_nodes_api_has_only_grown() {
    let document = serde_json::to_value(trellis_node::api::openapi());
    assert_has_only_grown(document.unwrap(), "node-api.txt");
}

#[test]
fn the_gateways_api_has_only_grown() {
    let document = serde_json::to_value(trellis_gateway::openapi());
    assert_has_only_grown(document.unwrap(), "gateway-api.txt");
}

/// The file has a line for each route and each schema of the OpenAPI document.
fn assert_has_only_grown(mut document: Value, file: &str) {
    remove_prose(&mut document);
    let parts = [&document["paths"], &document["components"]["schemas"]];
    let parts =
        serde_json::Map::from_iter(parts.iter().flat_map(|it| it.as_object().unwrap().clone()));
    if std::env::var_os("WRITE_VECTORS").is_some() {
        let lines = parts.iter().map(|(name, part)| format!("{name} {part}\n"));
        fs::write(pinned(file), String::from_iter(lines)).unwrap();
    }
    for line in fs::read_to_string(pinned(file)).unwrap().lines() {
        let (name, old) = line.split_once(' ').unwrap();
        let new = parts.get(name).unwrap_or(&Value::Null);
        let has_grown = contains(new, &serde_json::from_str(old).unwrap());
        assert!(has_grown, "{name} was\n{old}\nand is now\n{new}");
    }
}

fn remove_prose(value: &mut Value) {
    match value {
        Value::Object(fields) => {
            let is_prose = |name: &str| ["description", "summary", "example"].contains(&name);
            fields.retain(|name, value| !(is_prose(name) && value.is_string()));
            fields.values_mut().for_each(remove_prose);
        }
        Value::Array(items) => items.iter_mut().for_each(remove_prose),
        _ => {}
    }
}

fn contains(new: &Value, old: &Value) -> bool {
    match (new, old) {
        (Value::Object(new), Value::Object(old)) => {
            (old.iter()).all(|(name, old)| new.get(name).is_some_and(|new| contains(new, old)))
        }
        (Value::Array(new), Value::Array(old)) => {
            (old.iter()).all(|old| new.iter().any(|new| contains(new, old)))
        }
        _ => new == old,
    }
}
