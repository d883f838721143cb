use std::collections::BTreeMap;

use axum::body::Bytes;
use axum::extract::State;
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use parking_lot::Mutex;

use super::*;

fn assert_gives_back(archive: &dyn Archive) {
    archive.put("log-1", (0..100).collect()).unwrap();
    assert_eq!(
        archive.read("log-1", 40, 3).unwrap(),
        Some(vec![40, 41, 42])
    );
    assert_eq!(archive.read("log-2", 0, 3).unwrap(), None);
}

#[test]
fn a_folder_does() {
    let folder = tempfile::tempdir().unwrap();
    let mut config = ArchiveConfig {
        location: Some(".".into()),
        ..ArchiveConfig::default()
    };
    config.start_from(folder.path());
    assert_gives_back(&*config.open().unwrap().unwrap().archive);
    assert!(folder.path().join("log-1").exists());
}

type Bucket = Arc<Mutex<BTreeMap<String, Bytes>>>;

/// As much of S3 as an archive uses: signed puts, and gets of a range.
async fn s3(
    State(bucket): State<Bucket>,
    method: Method,
    uri: Uri,
    headers: HeaderMap,
    body: Bytes,
) -> Response {
    assert!(
        headers["authorization"]
            .to_str()
            .unwrap()
            .starts_with("AWS4-HMAC-SHA256")
    );
    if method == Method::PUT {
        bucket.lock().insert(uri.path().into(), body);
        return [("etag", "1")].into_response();
    }
    let Some(object) = bucket.lock().get(uri.path()).cloned() else {
        return StatusCode::NOT_FOUND.into_response();
    };
    let (first, last) = headers["range"]
        .to_str()
        .unwrap()
        .trim_start_matches("bytes=")
        .split_once('-')
        .unwrap();
    let range = [(
        "content-range",
        format!("bytes {first}-{last}/{}", object.len()),
    )];
    (
        StatusCode::PARTIAL_CONTENT,
        range,
        object.slice(first.parse::<usize>().unwrap()..=last.parse().unwrap()),
    )
        .into_response()
}

#[test]
fn a_bucket_does() {
    let (runtime, bucket) = (tokio::runtime::Runtime::new().unwrap(), Bucket::default());
    let listener = runtime
        .block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))
        .unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    runtime.spawn(
        axum::serve(
            listener,
            axum::Router::new().fallback(s3).with_state(bucket.clone()),
        )
        .into_future(),
    );
    let builder = AmazonS3Builder::new()
        .with_endpoint(endpoint)
        .with_allow_http(true);
    let store = connect(
        "s3://history/firm/node",
        builder
            .with_access_key_id("id")
            .with_secret_access_key("secret"),
    );
    assert_gives_back(&Objects::new(store.unwrap()).unwrap());
    assert_eq!(
        bucket.lock().keys().collect::<Vec<_>>(),
        ["/history/firm/node/log-1"]
    );
}
