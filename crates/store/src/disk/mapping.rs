//! Reading many small records, scattered over several files, with two system calls.
//!
//! A `pread` of one cached record takes over a microsecond, most of it in cache misses that wait for each other. With the
//! files mapped into memory those misses overlap. But a thread that touched a mapped page over a bad sector, or past
//! the end of its file, would be killed. So only the kernel ever reads a mapping: it copies the records into a pipe, and
//! there such a page is an ordinary error.

use std::fs;
use std::io::{self, PipeReader, PipeWriter, Read};
use std::os::fd::AsRawFd;

use memmap2::{Advice, MmapOptions, MmapRaw};

/// Every pipe has room for this much, so a write to an empty one never waits.
const PIPE_BYTES: usize = 4096;

/// The beginning of a file, which may reach past its end.
pub struct Mapping(MmapRaw);

impl Mapping {
    pub(super) fn of(file: &fs::File, length: usize) -> io::Result<Mapping> {
        let map = MmapOptions::new().len(length).map_raw_read_only(file)?;
        // A page that is not cached is then read alone.
        map.advise(Advice::Random)?;
        Ok(Mapping(map))
    }

    fn part(&self, offset: usize, length: usize) -> libc::iovec {
        assert!(offset + length <= self.0.len());
        let start = self.0.as_ptr().wrapping_add(offset);
        prefetch(start);
        prefetch(start.wrapping_add(length - 1));
        libc::iovec {
            iov_base: start.cast_mut().cast(),
            iov_len: length,
        }
    }
}

/// The `N` bytes at each of these offsets. A record that cannot be read is `None`, and so may others near it in the list be.
pub(crate) fn gather<const N: usize>(places: &[(&Mapping, usize)]) -> Vec<Option<[u8; N]>> {
    thread_local! {
        static PIPE: Option<(PipeReader, PipeWriter)> = io::pipe().ok();
    }
    let (mut records, mut bytes) = (Vec::with_capacity(places.len()), [0; PIPE_BYTES]);
    for run in places.chunks(PIPE_BYTES / N) {
        let parts = Vec::from_iter(run.iter().map(|(map, offset)| map.part(*offset, N)));
        let copied = PIPE.with(|pipe| pipe.as_ref().map_or(0, |it| copy(it, &parts, &mut bytes)));
        let whole = bytes[..copied].as_chunks().0;
        records.extend((0..run.len()).map(|index| whole.get(index).copied()));
    }
    records
}

/// Returns how many bytes of `parts` came through the pipe, which it leaves empty.
#[allow(unsafe_code)]
fn copy(
    (reader, writer): &(PipeReader, PipeWriter),
    parts: &[libc::iovec],
    to: &mut [u8],
) -> usize {
    // SAFETY: the kernel only reads the list and what it points to, and refuses any address that it cannot read.
    let written = unsafe { libc::writev(writer.as_raw_fd(), parts.as_ptr(), parts.len() as _) };
    let written = usize::try_from(written).unwrap_or(0);
    (&*reader)
        .read_exact(&mut to[..written])
        .expect("a pipe gives back what it took");
    written
}

#[allow(unsafe_code, unused_variables)]
fn prefetch(address: *const u8) {
    // SAFETY: a prefetch is a hint, which never faults, and every x86-64 processor has it.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(address.cast())
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn a_page_that_cannot_be_read_is_an_error_and_spoils_no_later_read() {
        let mut file = tempfile::tempfile().unwrap();
        let content = Vec::from_iter((0..1 << 16).flat_map(u32::to_le_bytes));
        file.write_all(&content).unwrap();
        let map = Mapping::of(&file, 4 * content.len()).unwrap();
        let sound = Vec::from_iter((0..500).map(|index| (&map, index * 401)));
        let expected = |(_, at): &(_, usize)| content[*at..].first_chunk::<46>().copied();
        for bad in [0, 7, 499] {
            let mut places = sound.clone();
            places[bad].1 = 2 * content.len();
            let records = gather::<46>(&places);
            assert_eq!(records[bad], None);
            let mut found = records.iter().zip(&sound);
            assert!(found.all(|(it, place)| it.is_none() || *it == expected(place)));
            assert_eq!(gather(&sound), Vec::from_iter(sound.iter().map(expected)));
        }
    }
}
