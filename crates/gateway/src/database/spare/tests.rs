use std::fs;

use super::*;

async fn owned(folder: &tempfile::TempDir) -> Spare {
    let spare = Spare::at(folder.path().join("spare.sqlite"));
    spare.own().await.unwrap();
    spare
}

async fn texts(spare: &Spare) -> Vec<(i64, String)> {
    let all = spare.back_from(i64::MAX as u64, 10_000).await.unwrap();
    spare.texts(&all).await.unwrap()
}

#[tokio::test]
async fn a_full_file_keeps_its_newest_batches() {
    let folder = tempfile::tempdir().unwrap();
    let spare = owned(&folder).await;
    for number in 0..200 {
        spare.append("", format!("{number:10000}")).await.unwrap();
    }
    assert!(!spare.prune(now_ms(), 3_000_000).await.unwrap());
    while spare.prune(now_ms(), 1_000_000).await.unwrap() {}
    let left = texts(&spare).await;
    assert!((30..100).contains(&left.len()));
    assert_eq!(left[0].1.trim(), (200 - left.len()).to_string());
}

/// Bug 1327.
#[tokio::test]
async fn a_full_file_of_a_few_large_batches_keeps_as_many_as_fit() {
    let folder = tempfile::tempdir().unwrap();
    let spare = owned(&folder).await;
    for number in 1..=12 {
        spare.append("", "x".repeat(200_000)).await.unwrap();
        while spare.prune(now_ms(), 1_000_000).await.unwrap() {}
        assert!((number.min(4)..=5).contains(&texts(&spare).await.len()));
    }
}

#[tokio::test]
async fn a_damaged_file_is_begun_anew() {
    let folder = tempfile::tempdir().unwrap();
    let spare = Spare::at(folder.path().join("spare.sqlite"));
    fs::write(&spare.file.path, [7; 8_192]).unwrap();
    assert!(spare.own().await.unwrap_err().may_pass());
    spare.append("", "Ann".into()).await.unwrap();
    assert_eq!(texts(&spare).await[0].1, "Ann");
}

#[tokio::test]
async fn a_file_that_is_deleted_under_a_gateway_is_made_again() {
    let folder = tempfile::tempdir().unwrap();
    let spare = owned(&folder).await;
    spare.append("", "Ann".into()).await.unwrap();
    fs::remove_file(&spare.file.path).unwrap();
    spare.append("", "Bob".into()).await.unwrap();
    let found = texts(&Spare::at(spare.file.path.clone())).await;
    assert_eq!(Vec::from_iter(found.iter().map(|it| &it.1)), ["Bob"]);
}

#[tokio::test]
async fn a_command_leaves_no_details_in_a_folder_where_no_gateway_runs() {
    let folder = tempfile::tempdir().unwrap();
    let spare = Spare::at(folder.path().join("spare.sqlite"));
    spare.append("", "Ann".into()).await.unwrap();
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 0);
}

#[tokio::test]
async fn many_erasures_in_one_batch_push_nothing_out() {
    let folder = tempfile::tempdir().unwrap();
    let spare = owned(&folder).await;
    spare.append("", "x".repeat(100_000)).await.unwrap();
    for length in (99_980..100_000).chain(100_001..100_020) {
        let (place, text) = texts(&spare).await.remove(0);
        (spare.rewrite(place, text.len(), "y".repeat(length)).await).unwrap();
    }
    assert!(!spare.prune(now_ms(), 400_000).await.unwrap());
    assert_eq!(texts(&spare).await[0].1.trim_end(), "y".repeat(100_019));
}

#[test]
fn a_step_takes_few_large_batches_but_never_none() {
    for (bytes, taken) in [(1_000, 9), (BYTES_AT_ONCE / 4, 4), (2 * BYTES_AT_ONCE, 1)] {
        let mut batches = Vec::from_iter((0..9).map(|place| Batch {
            place,
            source: String::new(),
            receipt: String::new(),
            bytes,
        }));
        assert_eq!(
            (fit_in_memory(&mut batches), batches.len()),
            (taken < 9, taken)
        );
    }
}
