use std::fs;

use crate::faults::old_disk::copy_at_one_instant;

#[test]
fn the_copy_is_the_folder_as_it_was_when_the_node_froze() {
    let root = tempfile::tempdir().unwrap();
    let (data, copy) = (root.path().join("data"), root.path().join("copy"));
    let store = data.join("store");
    fs::create_dir_all(&store).unwrap();
    for name in ["log", "gone", "still"] {
        fs::write(store.join(name), "early").unwrap();
    }
    let node = |frozen: bool| {
        if frozen {
            fs::remove_file(store.join("gone"))?;
            fs::write(store.join("new"), "frozen")?;
        }
        fs::write(store.join("log"), if frozen { "frozen" } else { "later" })
    };
    copy_at_one_instant(&data, &copy, node).unwrap();

    let copied = ["log", "new", "gone", "still"]
        .map(|name| fs::read_to_string(copy.join("store").join(name)).ok());
    assert_eq!(
        copied.each_ref().map(Option::as_deref),
        [Some("frozen"), Some("frozen"), None, Some("early")]
    );
}
