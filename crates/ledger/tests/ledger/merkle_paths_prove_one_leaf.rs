use trellis_ledger::{Hash, merkle};

pub fn leaves(count: usize) -> Vec<Hash> {
    (1..=count).map(|number| Hash([number as u8; 32])).collect()
}

#[test]
fn a_path_leads_to_the_root_from_its_own_leaf_and_place_only() {
    for count in 1..=33 {
        let leaves = leaves(count);
        let root = Some(merkle::root(leaves.clone()));
        for (index, leaf) in leaves.iter().enumerate() {
            let path = merkle::path(leaves.clone(), index);
            for place in 0..=count {
                assert_eq!(
                    merkle::follow(*leaf, place, count, &path) == root,
                    place == index
                );
            }
            assert_ne!(merkle::follow(Hash::default(), index, count, &path), root);
        }
    }
}

#[test]
fn a_path_of_the_wrong_length_leads_nowhere() {
    let (leaf, path) = (leaves(5)[2], merkle::path(leaves(5), 2));
    assert_eq!(merkle::follow(leaf, 2, 5, &path[1..]), None);
    assert_eq!(
        merkle::follow(leaf, 2, 5, &[&path[..], &[leaf]].concat()),
        None
    );
}

#[test]
fn an_empty_tree_proves_nothing() {
    assert_eq!(merkle::follow(merkle::root(Vec::new()), 0, 0, &[]), None);
}
