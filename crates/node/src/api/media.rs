//! The media types of requests and replies.

pub(crate) const JSON: &str = "application/json";
pub(crate) const BYTES: &str = "application/octet-stream";
/// One JSON value on each line.
pub(crate) const LINES: &str = "application/x-ndjson";

/// Adds `item` as one line of JSON.
pub(crate) fn push_line(lines: &mut Vec<u8>, item: &impl serde::Serialize) {
    serde_json::to_writer(&mut *lines, item).expect("the API's types have only strings for keys");
    lines.push(b'\n');
}
