//! A checkpoint's file is a sequence of compressed parts. Each is followed by a tag under the first seed, which covers that part and
//! the tag before it. So nobody without the seed can change, drop or reorder one, and a file that lacks its end shows it.

use std::fs::{self, File, OpenOptions};
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_books::rows::Head;
use trellis_ledger::{Hash, encode};

use crate::books::checksum::Sum;
use crate::keys::Keys;

const MAGIC: &[u8] = b"trellis checkpoint 1\n";

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Part {
    Beginning {
        head: Box<Head>,
        checksum: Sum,
        rows: u64,
    },
    Rows {
        table: String,
        json: String,
    },
    End,
}

struct Tags<'a> {
    keys: &'a Keys,
    last: Hash,
}

impl Tags<'_> {
    fn next(&mut self, bytes: &[u8]) -> Hash {
        self.last = self.keys.tag("checkpoint", &encode(&(self.last, bytes)));
        self.last
    }
}

/// Its file is deleted unless it is [finished](Writer::finish).
pub struct Writer<'a> {
    draft: PathBuf,
    file: BufWriter<File>,
    tags: Tags<'a>,
    network: Hash,
}

impl<'a> Writer<'a> {
    pub fn create(folder: &Path, keys: &'a Keys, network: Hash) -> io::Result<Writer<'a>> {
        fs::create_dir_all(folder)?;
        let draft = folder.join(format!(".unfinished-{:016x}", rand::random::<u64>()));
        let file = (OpenOptions::new().write(true).create_new(true).mode(0o600)).open(&draft)?;
        let mut writer = Writer {
            draft,
            file: BufWriter::new(file),
            tags: Tags {
                keys,
                last: network,
            },
            network,
        };
        writer.file.write_all(MAGIC)?;
        Ok(writer)
    }

    pub fn write(&mut self, part: &Part) -> io::Result<()> {
        let bytes = lz4_flex::block::compress_prepend_size(&encode(part));
        let tag = self.tags.next(&bytes);
        (bytes, tag).serialize(&mut self.file)
    }

    /// Gives the file its name, once all of it has been read again.
    pub fn finish(mut self, path: &Path) -> io::Result<()> {
        self.write(&Part::End)?;
        self.file.flush()?;
        self.file.get_ref().sync_all()?;
        let mut reader = Reader::open(&self.draft, self.tags.keys, self.network)?;
        while !matches!(reader.read()?, Part::End) {}
        fs::rename(&self.draft, path)?;
        File::open(path.parent().expect("it is in a folder"))?.sync_all()
    }
}

impl Drop for Writer<'_> {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.draft);
    }
}

pub struct Reader<'a> {
    file: BufReader<File>,
    tags: Tags<'a>,
}

impl<'a> Reader<'a> {
    pub fn open(path: &Path, keys: &'a Keys, network: Hash) -> io::Result<Reader<'a>> {
        let (mut file, mut magic) = (BufReader::new(File::open(path)?), Vec::new());
        (file.by_ref().take(MAGIC.len() as u64)).read_to_end(&mut magic)?;
        if magic != MAGIC {
            return Err(io::Error::other(
                "it is no checkpoint that this version can read",
            ));
        }
        let tags = Tags {
            keys,
            last: network,
        };
        Ok(Reader { file, tags })
    }

    pub fn read(&mut self) -> io::Result<Part> {
        let (bytes, tag) = <(Vec<u8>, Hash)>::deserialize_reader(&mut self.file)
            .map_err(|error| io::Error::other(format!("it is cut short or damaged: {error}")))?;
        if tag != self.tags.next(&bytes) {
            return Err(io::Error::other("it is damaged, or is of other books"));
        }
        let part = lz4_flex::block::decompress_size_prepended(&bytes).map_err(io::Error::other)?;
        borsh::from_slice(&part)
    }
}

#[cfg(test)]
mod tests {
    use trellis_books::rows::Link;
    use trellis_ledger::PublicKey;

    use super::*;

    const NETWORK: Hash = Hash([1; 32]);
    /// As release 0.3.0 wrote [`parts`]. It is never written anew.
    const PINNED: &[u8] = include_bytes!("pinned.bin");

    fn parts() -> [Part; 3] {
        let (sequence, hash) = (9, Hash([3; 32]));
        let (value, since_ms) = (4, 5);
        let beginning = Part::Beginning {
            head: Head::new(PublicKey([2; 32]), Link { sequence, hash }).into(),
            checksum: Sum { value, since_ms },
            rows: 1,
        };
        let (table, json) = ("posted_days".into(), r#"[{"day":7}]"#.into());
        [beginning, Part::Rows { table, json }, Part::End]
    }

    /// The parts up to the end, encoded.
    fn read(bytes: &[u8], seed: u8, network: Hash) -> io::Result<Vec<Vec<u8>>> {
        let (file, keys) = (
            tempfile::NamedTempFile::new()?,
            Keys::from_seed(&[seed; 32]),
        );
        fs::write(&file, bytes)?;
        let (mut reader, mut parts) = (Reader::open(file.path(), &keys, network)?, Vec::new());
        while parts.last() != Some(&encode(&Part::End)) {
            parts.push(encode(&reader.read()?));
        }
        Ok(parts)
    }

    #[test]
    fn a_checkpoints_file_is_pinned() {
        assert_eq!(
            read(PINNED, 7, NETWORK).unwrap(),
            parts().map(|it| encode(&it))
        );
    }

    #[test]
    fn none_is_read_that_is_changed_anywhere_or_cut_short_or_of_other_books() {
        for place in 0..PINNED.len() {
            assert!(read(&PINNED[..place], 7, NETWORK).is_err(), "{place}");
            for bits in [1, 0x80] {
                let mut changed = PINNED.to_vec();
                changed[place] ^= bits;
                assert!(read(&changed, 7, NETWORK).is_err(), "{place}");
            }
        }
        assert!(read(PINNED, 8, NETWORK).is_err());
        assert!(read(PINNED, 7, Hash([0; 32])).is_err());
    }
}
