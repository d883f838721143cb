//! Consecutive headers in less room, for a thin link. Each gives only what does not follow from the one before.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_ledger::{Hash, Header};

/// The most headers in one reply, and so the most that a node holds unproven.
pub(crate) const MAX_HEADERS: usize = 2048;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeaderRun {
    first: Header,
    #[borsh(deserialize_with = "read_steps")]
    later: Vec<HeaderStep>,
}

/// A field is `None` if it is as in the header before.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct HeaderStep {
    value: Hash,
    close_time_ms: u64,
    results: Option<Hash>,
    confirmed_count: Option<u32>,
    confirmed: Option<Hash>,
    created: Option<Hash>,
    output_count: Option<u64>,
    state: Option<Hash>,
    trust_map: Option<Hash>,
    rulebook: Option<Hash>,
}

/// A step takes several times as much room in memory as on the wire.
fn read_steps<R: io::Read>(reader: &mut R) -> io::Result<Vec<HeaderStep>> {
    let count = u32::deserialize_reader(reader)? as usize;
    if count >= MAX_HEADERS {
        return Err(io::Error::other("too many headers"));
    }
    let steps = (0..count).map(|_| HeaderStep::deserialize_reader(reader));
    steps.collect()
}

fn changed<T: PartialEq>(before: T, now: T) -> Option<T> {
    (before != now).then_some(now)
}

impl HeaderRun {
    /// `None` if there are no `headers`. Each must be the parent of the next.
    pub fn of(headers: &[Header]) -> Option<HeaderRun> {
        let step = |(parent, it): (&Header, &Header)| HeaderStep {
            value: it.value,
            close_time_ms: it.close_time_ms,
            results: changed(parent.results, it.results),
            confirmed_count: changed(parent.confirmed_count, it.confirmed_count),
            confirmed: changed(parent.confirmed, it.confirmed),
            created: changed(parent.created, it.created),
            output_count: changed(parent.output_count, it.output_count),
            state: changed(parent.state, it.state),
            trust_map: changed(parent.trust_map, it.trust_map),
            rulebook: changed(parent.rulebook, it.rulebook),
        };
        let (first, later) = headers.split_first()?;
        Some(HeaderRun {
            first: first.clone(),
            later: headers.iter().zip(later).map(step).collect(),
        })
    }

    /// They prove as little as any that a peer sends.
    pub fn headers(self) -> Vec<Header> {
        let mut headers = vec![self.first];
        for step in self.later {
            let parent = &headers[headers.len() - 1];
            headers.push(Header {
                sequence: parent.sequence.wrapping_add(1),
                parent: parent.hash(),
                value: step.value,
                close_time_ms: step.close_time_ms,
                results: step.results.unwrap_or(parent.results),
                confirmed_count: step.confirmed_count.unwrap_or(parent.confirmed_count),
                confirmed: step.confirmed.unwrap_or(parent.confirmed),
                created: step.created.unwrap_or(parent.created),
                output_count: step.output_count.unwrap_or(parent.output_count),
                state: step.state.unwrap_or(parent.state),
                trust_map: step.trust_map.unwrap_or(parent.trust_map),
                rulebook: step.rulebook.unwrap_or(parent.rulebook),
            });
        }
        headers
    }
}

#[cfg(test)]
mod tests {
    use trellis_ledger::encode;

    use super::*;

    /// Each but the first differs from its parent in one more field than its sequence and its parent.
    fn linked_headers() -> Vec<Header> {
        let mut headers = vec![Header::deserialize(&mut &[0; 284][..]).unwrap()];
        for byte in 40..284 {
            let parent = headers.last().unwrap();
            let mut bytes = encode(parent);
            bytes[byte] ^= 1;
            headers.push(Header {
                sequence: parent.sequence + 1,
                parent: parent.hash(),
                ..borsh::from_slice(&bytes).unwrap()
            });
        }
        headers
    }

    #[test]
    fn headers_come_back_as_they_were_from_a_third_of_their_bytes() {
        let headers = linked_headers();
        let bytes = encode(&HeaderRun::of(&headers).unwrap());
        assert!(3 * bytes.len() < encode(&headers).len());
        let run: HeaderRun = borsh::from_slice(&bytes).unwrap();
        assert_eq!(run.headers(), headers);
    }

    #[test]
    fn a_run_that_is_longer_than_any_honest_one_is_not_decoded() {
        let decodes = |count| {
            let run = HeaderRun::of(&vec![linked_headers().remove(0); count]).unwrap();
            borsh::from_slice::<HeaderRun>(&encode(&run)).is_ok()
        };
        assert!(decodes(MAX_HEADERS) && !decodes(MAX_HEADERS + 1));
    }
}
