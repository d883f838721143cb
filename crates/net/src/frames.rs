//! Following the frames that an HTTP/2 client sends (RFC 9113, section 4.1), before the HTTP library decodes them.
//!
//! This tells bodies, which are cheap to read, from the rest. It also finds trailers, as a HEADERS frame that opens no
//! new stream. No route takes trailers, but the library has no setting to refuse them, and would keep them, expanded,
//! for as long as their request is open.

const FRAME_HEADER_BYTES: usize = 9;
const DATA_FRAME: u8 = 0;
const HEADERS_FRAME: u8 = 1;
const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

#[derive(Default)]
pub struct FrameScanner {
    /// What has arrived of the next frame's header.
    header: Vec<u8>,
    /// Bytes to pass over before that header.
    skip: u64,
    is_skipping_cheap_bytes: bool,
    is_past_preface: bool,
    last_stream: u32,
}

impl FrameScanner {
    /// How many of the next bytes are sure not to be compressed headers.
    pub fn cheap_bytes_ahead(&self) -> u64 {
        if self.is_skipping_cheap_bytes {
            self.skip
        } else {
            0
        }
    }

    /// Takes a connection's bytes in order, in pieces of any size.
    pub fn finds_trailers_in(&mut self, mut bytes: &[u8]) -> bool {
        while !bytes.is_empty() {
            let skipped = self.skip.min(bytes.len() as u64);
            self.skip -= skipped;
            bytes = &bytes[skipped as usize..];
            let (part, rest) =
                bytes.split_at(bytes.len().min(FRAME_HEADER_BYTES - self.header.len()));
            self.header.extend(part);
            bytes = rest;
            if let Ok(header) = self.header[..].try_into() {
                self.header.clear();
                if self.begins_trailers(header) {
                    return true;
                }
            }
        }
        false
    }

    fn begins_trailers(&mut self, header: [u8; FRAME_HEADER_BYTES]) -> bool {
        if !std::mem::replace(&mut self.is_past_preface, true) {
            // Without the preface it is HTTP/1, which has no frames.
            let rest_of_preface = PREFACE.strip_prefix(&header);
            self.skip = rest_of_preface.map_or(u64::MAX, |rest| rest.len() as u64);
            self.is_skipping_cheap_bytes = rest_of_preface.is_none();
            return false;
        }
        let [high, middle, low, kind, _flags, stream @ ..] = header;
        self.skip = u32::from_be_bytes([0, high, middle, low]).into();
        self.is_skipping_cheap_bytes = kind == DATA_FRAME;
        let stream = u32::from_be_bytes(stream) & (u32::MAX >> 1);
        kind == HEADERS_FRAME && std::mem::replace(&mut self.last_stream, stream) >= stream
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frame(kind: u8, stream: u8, payload: &[u8]) -> Vec<u8> {
        [
            &[0, 0, payload.len() as u8, kind, 0, 0, 0, 0, stream],
            payload,
        ]
        .concat()
    }

    #[test]
    fn only_a_second_headers_frame_on_a_stream_counts_however_the_bytes_are_split() {
        let trailers = frame(HEADERS_FRAME, 1, b"x");
        let requests = [
            PREFACE.to_vec(),
            frame(HEADERS_FRAME, 1, b"abc"),
            frame(HEADERS_FRAME, 3, b""),
            frame(DATA_FRAME, 1, &trailers),
        ]
        .concat();
        let http_1 = [&b"POST / HTTP/1.1\r\n\r\n"[..], &requests, &trailers].concat();
        for size in 1..=http_1.len() {
            let finds = |bytes: &[u8]| {
                let mut scanner = FrameScanner::default();
                bytes
                    .chunks(size)
                    .any(|piece| scanner.finds_trailers_in(piece))
            };
            assert!(!finds(&requests) && !finds(&http_1));
            assert!(finds(&[&requests[..], &trailers].concat()));
        }
    }
}
