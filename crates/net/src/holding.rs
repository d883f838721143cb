//! A reply takes memory until its client has read it, so whatever bounds replies must be held for that long.

use axum::body::Body;
use axum::response::Response;
use bytes::Bytes;
use http_body_util::BodyExt;

/// The same reply, which keeps `guard` until its last byte has left.
pub fn holding_until_sent(response: Response, guard: impl Clone + Send + 'static) -> Response {
    response.map(|body| {
        Body::new(body.map_frame(move |frame| frame.map_data(|data| holding(data, guard.clone()))))
    })
}

/// The same bytes, which keep `guard` for as long as any of them is in memory.
pub fn holding(bytes: Bytes, guard: impl Send + 'static) -> Bytes {
    struct Held<G> {
        bytes: Bytes,
        _guard: G,
    }
    impl<G> AsRef<[u8]> for Held<G> {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }
    Bytes::from_owner(Held {
        bytes,
        _guard: guard,
    })
}
