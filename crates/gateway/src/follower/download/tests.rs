use std::sync::atomic::{AtomicUsize, Ordering};

use axum::body::{Body, Bytes};
use axum::extract::{Path, Query};
use axum::routing::get;
use borsh::BorshDeserialize;
use trellis_client::api::LedgerInfo;
use trellis_ledger::{
    Batch, BatchRef, Ledger, Output, PaymentBuilder, Proposal, Results, SecretKey, SlotId,
};

use trellis_ledger::Hash;

use super::*;

const MIB: usize = 1 << 20;

impl Download {
    pub fn empty(header: Header) -> Download {
        let share = Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap();
        let body = Vec::new();
        Download {
            header,
            began: Instant::now(),
            took: Duration::ZERO,
            body,
            share,
        }
    }
}

/// A made-up ledger of about that many mebibytes, whose body matches its header.
fn ledger_of(mebibytes: usize) -> Ledger {
    let (key, network) = (SecretKey::from_seed([1; 32]), Hash::default());
    let output = Output {
        owner: key.public(),
        asset: 0,
        amount: 1,
    };
    let draft = PaymentBuilder {
        inputs: vec![0],
        outputs: vec![output; 245],
        ..Default::default()
    };
    let payments = draft
        .sign(&network, &[&key])
        .unwrap()
        .view()
        .bytes()
        .repeat(25);
    let batch = Batch::sign(&network, &key, 0, Vec::new(), payments).unwrap();
    let count = 4 * mebibytes;
    let manifest = vec![
        BatchRef {
            lane: 0,
            number: 0,
            hash: batch.hash()
        };
        count
    ];
    let slot = SlotId {
        network,
        trust_map: network,
        sequence: 0,
    };
    let proposal = Proposal::sign(&key, slot, 0, manifest);
    let results = Results {
        taken: vec![255; count],
        applied: vec![255; 4 * count],
    };
    let blank: Header = BorshDeserialize::deserialize(&mut &[0; 1_024][..]).unwrap();
    let header = Header {
        value: proposal.value.hash(),
        results: results.hash(),
        confirmed_count: 1,
        ..blank
    };
    Ledger {
        header,
        proposal,
        batches: vec![batch; count],
        results,
    }
}

#[derive(serde::Deserialize)]
struct Start {
    from: u64,
}

/// Downloads from a node that shows ledgers of these sizes in turn. The counter is how many bytes it was asked for.
async fn follow(
    sizes: &[usize],
) -> (
    mpsc::Receiver<Result<Download, FollowError>>,
    Arc<AtomicUsize>,
) {
    let ledgers = Vec::from_iter(sizes.iter().map(|size| ledger_of(*size)));
    let ledger = Arc::new(move |sequence: u64| {
        let mut ledger = ledgers[sequence as usize % ledgers.len()].clone();
        ledger.header.sequence = sequence;
        ledger
    });
    let asked = Arc::new(AtomicUsize::new(0));
    let (shown, counter) = (ledger.clone(), asked.clone());
    let headers = async move |Query(Start { from })| {
        let lines = (from..from + 100).map(|sequence| {
            let header = shown(sequence).header;
            let info = LedgerInfo {
                as_of: sequence,
                hash: header.hash(),
                header,
            };
            format!("{}\n", serde_json::json!(info))
        });
        String::from_iter(lines)
    };
    let raw = async move |Path(sequence)| {
        let bytes = Bytes::from(trellis_ledger::encode(&ledger(sequence)));
        counter.fetch_add(bytes.len(), Ordering::Relaxed);
        Body::from(bytes)
    };
    let router = axum::Router::new()
        .route("/v1/ledgers/stream", get(headers))
        .route("/v1/ledgers/{sequence}/raw", get(raw));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let node = Client::new(&listener.local_addr().unwrap().to_string()).unwrap();
    tokio::spawn(axum::serve(listener, router).into_future());
    let (sender, downloaded) = mpsc::channel(32);
    tokio::spawn(async move {
        let Err(error) = download(&node, 0, &Window::wide(), &sender).await;
        let _ = sender.send(Err(error)).await;
    });
    (downloaded, asked)
}

#[tokio::test(flavor = "multi_thread")]
async fn ledgers_that_no_seals_prove_take_no_more_than_the_budget() {
    for mebibytes in [7, 40] {
        let (mut downloaded, asked) = follow(&[mebibytes]).await;
        let mut unproven = Vec::new();
        while unproven.len() * mebibytes < 128 {
            unproven.push(downloaded.recv().await.unwrap().unwrap());
        }
        while let Ok(found) = timeout(Duration::from_secs(1), downloaded.recv()).await {
            unproven.push(found.unwrap().unwrap());
            assert!(
                unproven.len() * mebibytes <= 192,
                "{} of {mebibytes} MiB",
                unproven.len()
            );
        }
        assert!(mebibytes > 8 || asked.load(Ordering::Relaxed) <= 192 * MIB);
        // Once those have been posted, there is room for more.
        drop(unproven);
        downloaded.recv().await.unwrap().unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn large_ledgers_among_small_ones_all_arrive_in_order() {
    let sizes = [1, 1, 9, 32, 1];
    let (mut downloaded, _) = follow(&sizes).await;
    for (sequence, mebibytes) in (0..8).zip(sizes.into_iter().cycle()) {
        let download = downloaded.recv().await.unwrap().unwrap();
        let ledger = download.open().unwrap();
        assert_eq!(
            (ledger.header.sequence, ledger.applied().count()),
            (sequence, 100 * mebibytes)
        );
    }
}
