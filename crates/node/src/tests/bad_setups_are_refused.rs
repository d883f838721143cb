use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use trellis_ledger::Hash;
use trellis_store::OpenError;

use super::{found_network, key};
use crate::key_file::{self, KeyFileError};
use crate::{ConfigError, DataFolder, FolderProblem, Hooks, NodeConfig, NodeError, run};

const OURS: Hash = Hash([1; 32]);

fn problem(path: &Path, network: Hash) -> Option<FolderProblem> {
    DataFolder::open(path, network)
        .err()
        .map(|error| error.problem)
}

#[test]
fn a_data_folder_serves_one_process_of_one_network_and_one_format() {
    let root = tempfile::tempdir().unwrap();
    let data = root.path().join("data");
    let first = DataFolder::open(&data, OURS).unwrap();
    assert!(matches!(problem(&data, OURS), Some(FolderProblem::InUse)));
    drop(first);
    assert!(matches!(
        problem(&data, Hash([2; 32])),
        Some(FolderProblem::Network { found: OURS, .. })
    ));
    assert!(problem(&data, OURS).is_none());

    fs::write(
        data.join("label"),
        format!("format = 99\nnetwork = \"{OURS}\""),
    )
    .unwrap();
    assert!(matches!(
        problem(&data, OURS),
        Some(FolderProblem::Format(99))
    ));
}

#[test]
fn a_node_is_founded_once_and_only_from_its_own_genesis() {
    let root = tempfile::tempdir().unwrap();
    let [genesis, founded, joined] =
        ["genesis", "founded", "joined"].map(|name| root.path().join(name));
    let network = found_network(&genesis, include_str!("../../../../networks/small.toml"));
    let init = |data, network| {
        DataFolder::init(data, network, key("m01-1").public(), &genesis)
            .map_err(|error| error.problem)
    };

    assert!(matches!(
        init(&founded, OURS),
        Err(FolderProblem::Genesis(..))
    ));
    init(&founded, network).unwrap();
    assert!(matches!(init(&founded, network), Err(FolderProblem::Used)));
    drop(DataFolder::open(&joined, network).unwrap());
    assert!(matches!(init(&joined, network), Err(FolderProblem::Used)));
}

#[test]
fn a_node_refuses_a_siblings_data_folder_even_without_its_label() {
    let root = tempfile::tempdir().unwrap();
    let genesis = root.path().join("genesis");
    let network = found_network(&genesis, include_str!("../../../../networks/small.toml"));
    let mut config = NodeConfig::new(network);
    (config.key_file, config.data) = (root.path().join("node.key"), root.path().join("data"));
    key_file::write(&config.key_file, &key("m01-1")).unwrap();
    DataFolder::init(&config.data, network, key("m01-2").public(), &genesis).unwrap();
    for _ in ["with its label", "without"] {
        assert!(matches!(
            run(config.clone(), Hooks::default()),
            Err(NodeError::Open(OpenError::OtherNode { .. }))
        ));
        fs::remove_file(config.data.join("label")).unwrap();
    }
}

#[test]
fn a_key_file_is_private_and_never_overwritten() {
    let root = tempfile::tempdir().unwrap();
    let (path, key) = (root.path().join("node.key"), key_file::generate());
    key_file::write(&path, &key).unwrap();
    assert!(matches!(
        key_file::write(&path, &key_file::generate()),
        Err(KeyFileError::Exists(_))
    ));
    assert_eq!(key_file::read(&path).unwrap().public(), key.public());

    fs::write(&path, "not a key").unwrap();
    assert!(matches!(
        key_file::read(&path),
        Err(KeyFileError::Malformed(_))
    ));
    fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
    assert!(matches!(
        key_file::read(&path),
        Err(KeyFileError::Exposed(_))
    ));
}

#[test]
fn a_written_configuration_reads_back_and_a_misspelt_one_does_not() {
    let root = tempfile::tempdir().unwrap();
    let path = root.path().join("node.toml");
    let mut config = NodeConfig::new(OURS);
    config.links.seeds = vec!["seed.example:7400".into()];
    config.save(&path).unwrap();
    (config.key_file, config.data) = (root.path().join("node.key"), root.path().join("data"));
    config.file = Some(path.clone());
    assert_eq!(NodeConfig::load(&path).unwrap(), config);

    let text = fs::read_to_string(&path).unwrap();
    let edited = |from, to| {
        fs::write(&path, text.replace(from, to)).unwrap();
        NodeConfig::load(&path)
    };
    assert!(
        edited("# listen = \"0.0.0.0", "listen = \"0.0.0.0")
            .unwrap()
            .links
            .listen
            .is_some()
    );
    assert!(matches!(
        edited("seeds =", "seed ="),
        Err(ConfigError::Syntax(..))
    ));
    assert!(matches!(
        edited("example:7400", "example"),
        Err(ConfigError::Seed(_))
    ));
}
