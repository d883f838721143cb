//! A disk that records every change, so that one run yields the disk that a crash at any moment would have left.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use trellis_store::{Disk, File};

pub type Image = BTreeMap<String, Vec<u8>>;

#[derive(Clone, Default)]
pub struct Tape(Arc<Mutex<Reel>>);

#[derive(Default)]
struct Reel {
    events: Vec<Event>,
    now: Folder,
    /// Writes fail from this event on.
    full_from: Option<usize>,
    bytes_read: usize,
    /// A file, and an offset in it that cannot be read.
    bad_sector: Option<(usize, usize)>,
    /// Whether a write of a part of that sector's page fails too, since the rest would have to be read first.
    needs_whole_page: bool,
    /// A file of which nothing can be read.
    unreadable: Option<usize>,
    /// Writes fail that would make the files larger than this, all together.
    capacity: Option<usize>,
}

#[derive(Clone)]
enum Event {
    Name {
        file: usize,
        from: Option<String>,
        to: Option<String>,
    },
    Write {
        file: usize,
        offset: usize,
        bytes: Vec<u8>,
    },
    Sync(usize),
    SyncNames,
}

#[derive(Default)]
struct Folder {
    names: BTreeMap<String, usize>,
    files: BTreeMap<usize, Vec<u8>>,
}

#[derive(Clone, Copy, Debug)]
pub enum Crash {
    /// All that was written is still there.
    Kill,
    /// Nothing unsynced is.
    PowerCut,
    /// Some pieces of it are, drawn from this seed.
    Torn(u64),
}

impl Folder {
    fn play(&mut self, event: &Event) {
        match event {
            Event::Name { file, from, to } => {
                self.names
                    .retain(|name, held| Some(name) != from.as_ref() || held != file);
                self.names.extend(to.clone().map(|to| (to, *file)));
            }
            Event::Write {
                file,
                offset,
                bytes,
            } => {
                let content = self.files.entry(*file).or_default();
                content.resize(content.len().max(offset + bytes.len()), 0);
                content[*offset..][..bytes.len()].copy_from_slice(bytes);
            }
            Event::Sync(_) | Event::SyncNames => {}
        }
    }

    fn size_of(&self, file: &usize) -> usize {
        self.files.get(file).map_or(0, Vec::len)
    }

    fn bytes(&self) -> usize {
        self.names.values().map(|file| self.size_of(file)).sum()
    }

    fn image(&self) -> Image {
        self.names
            .iter()
            .map(|(name, file)| {
                (
                    name.clone(),
                    self.files.get(file).cloned().unwrap_or_default(),
                )
            })
            .collect()
    }
}

impl Tape {
    pub fn of(image: Image) -> Tape {
        let tape = Tape::default();
        for (name, bytes) in image {
            let file = tape.create(&name).unwrap();
            file.write_at(0, &bytes).and_then(|()| file.sync()).unwrap();
        }
        tape.sync_names().unwrap();
        tape
    }

    pub fn disk(&self) -> Arc<dyn Disk> {
        Arc::new(self.clone())
    }

    pub fn moment(&self) -> usize {
        self.0.lock().events.len()
    }

    pub fn image(&self) -> Image {
        self.0.lock().now.image()
    }

    pub fn bytes_read(&self) -> usize {
        self.0.lock().bytes_read
    }

    pub fn spoil_sector(&self, name: &str, offset: usize) {
        let bad_sector = self.file_of(name).map(|file| (file, offset));
        self.0.lock().bad_sector = bad_sector;
    }

    pub fn spoil_page(&self, name: &str, offset: usize) {
        self.spoil_sector(name, offset);
        self.0.lock().needs_whole_page = true;
    }

    /// Every read of this file fails until the next call.
    pub fn make_unreadable(&self, name: Option<&str>) {
        let file = name.and_then(|name| self.file_of(name));
        self.0.lock().unreadable = file;
    }

    /// From now on the disk has this much room, and what is freed.
    pub fn leave_room(&self, bytes: usize) {
        let mut reel = self.0.lock();
        reel.capacity = Some(reel.now.bytes() + bytes);
    }

    pub fn fill_at(&self, moment: Option<usize>) {
        self.0.lock().full_from = moment;
    }

    /// After a kill, what was unsynced still is.
    pub fn crashed(&self, moment: usize, crash: Crash) -> Tape {
        let events = self.0.lock().events[..moment].to_vec();
        let mut folder = Folder::default();
        let mut rng = ChaCha8Rng::seed_from_u64(if let Crash::Torn(seed) = crash {
            seed
        } else {
            0
        });
        for (at, event) in events.iter().enumerate() {
            let synced = events[at..].iter().any(|later| match (event, later) {
                (Event::Write { file, .. }, Event::Sync(synced)) => file == synced,
                (Event::Name { .. }, later) => matches!(later, Event::SyncNames),
                _ => false,
            });
            match (crash, event) {
                _ if synced => folder.play(event),
                (Crash::Kill, _) => folder.play(event),
                (
                    Crash::Torn(_),
                    Event::Write {
                        file,
                        offset,
                        bytes,
                    },
                ) => {
                    let size = [64, 512, 4096][rng.random_range(0..3)];
                    for (index, piece) in bytes
                        .chunks(size)
                        .enumerate()
                        .filter(|_| rng.random_bool(0.8))
                    {
                        folder.play(&Event::Write {
                            file: *file,
                            offset: offset + index * size,
                            bytes: piece.to_vec(),
                        });
                    }
                }
                (Crash::Torn(_), _) if rng.random_bool(0.5) => folder.play(event),
                _ => {}
            }
        }
        match crash {
            Crash::Kill => Tape(Arc::new(Mutex::new(Reel {
                events,
                now: folder,
                ..Reel::default()
            }))),
            _ => Tape::of(folder.image()),
        }
    }

    fn record(&self, event: Event) -> io::Result<()> {
        let mut reel = self.0.lock();
        if matches!(event, Event::Write { .. })
            && reel.full_from.is_some_and(|from| reel.events.len() >= from)
        {
            return Err(ErrorKind::StorageFull.into());
        }
        if let (
            Event::Write {
                file,
                offset,
                bytes,
            },
            Some(capacity),
        ) = (&event, reel.capacity)
            && reel.now.bytes() + (offset + bytes.len()).saturating_sub(reel.now.size_of(file))
                > capacity
        {
            return Err(ErrorKind::StorageFull.into());
        }
        reel.now.play(&event);
        reel.events.push(event);
        Ok(())
    }

    fn file_of(&self, name: &str) -> Option<usize> {
        self.0.lock().now.names.get(name).copied()
    }
}

impl Disk for Tape {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        assert_eq!(self.file_of(name), None, "{name} is taken");
        let file = self.moment();
        self.record(Event::Name {
            file,
            from: None,
            to: Some(name.into()),
        })?;
        Ok(Arc::new(Track(self.clone(), file)))
    }

    fn open(&self, name: &str) -> io::Result<Option<Arc<dyn File>>> {
        Ok(self
            .file_of(name)
            .map(|file| Arc::new(Track(self.clone(), file)) as _))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().now.names.keys().cloned().collect())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let file = self.file_of(from).ok_or(ErrorKind::NotFound)?;
        self.record(Event::Name {
            file,
            from: Some(from.into()),
            to: Some(to.into()),
        })
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.file_of(name).map_or(Ok(()), |file| {
            self.record(Event::Name {
                file,
                from: Some(name.into()),
                to: None,
            })
        })
    }

    fn sync_names(&self) -> io::Result<()> {
        self.record(Event::SyncNames)
    }
}

struct Track(Tape, usize);

impl File for Track {
    fn size(&self) -> io::Result<u64> {
        Ok(self
            .0
            .0
            .lock()
            .now
            .files
            .get(&self.1)
            .map_or(0, |content| content.len() as u64))
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut reel = self.0.0.lock();
        reel.bytes_read += buffer.len();
        let range = offset as usize..offset as usize + buffer.len();
        if reel
            .bad_sector
            .is_some_and(|(file, at)| file == self.1 && range.contains(&at))
            || reel.unreadable == Some(self.1)
        {
            return Err(io::Error::from_raw_os_error(libc::EIO));
        }
        let content = reel.now.files.get(&self.1).map_or(&[][..], Vec::as_slice);
        let found = content.get(range);
        buffer.copy_from_slice(found.ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        // A disk puts another sector in the place of a bad one that is written to.
        let range = offset as usize..offset as usize + bytes.len();
        let mut reel = self.0.0.lock();
        if let Some((file, at)) = reel.bad_sector
            && file == self.1
            && reel.needs_whole_page
        {
            let covered = range.clone().filter(|it| it / 4096 == at / 4096).count();
            if (1..4096).contains(&covered) {
                return Err(io::Error::from_raw_os_error(libc::EIO));
            }
        }
        (reel.bad_sector).take_if(|(file, at)| *file == self.1 && range.contains(at));
        drop(reel);
        self.0.record(Event::Write {
            file: self.1,
            offset: offset as usize,
            bytes: bytes.to_vec(),
        })
    }

    fn sync(&self) -> io::Result<()> {
        self.0.record(Event::Sync(self.1))
    }
}
