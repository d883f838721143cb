//! A disk in memory that keeps no more than the store's [`Disk`] contract promises.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use trellis_store::{Disk, File};

use super::fault::Damage;
use super::pages::{PAGE_BYTES, Pages};
use super::rng::SeededRng;

const ROTTEN_BITS: usize = 20;
/// How Linux reports a bad sector, or a failed sync.
const EIO: i32 = 5;

#[derive(Clone, Default)]
pub struct SimDisk(Arc<Mutex<Platter>>);

/// Files are known by their place in `files`.
#[derive(Clone, Default)]
struct Platter {
    files: Vec<Content>,
    /// The files that have been opened, each with the one handle that all its users share.
    handles: BTreeMap<usize, Weak<SimFile>>,
    names: BTreeMap<String, usize>,
    durable_names: BTreeMap<String, usize>,
    unsynced_names: Vec<NameChange>,
    /// How many more changes and syncs succeed. From then on the process is as good as dead, and none does.
    fuse: Option<u64>,
    blown: bool,
    /// How many more bytes fit.
    room: Option<u64>,
    was_full: bool,
    /// How many more syncs of files succeed before one fails.
    sound_syncs: Option<u64>,
    has_failed_a_sync: bool,
    syncs: u64,
    /// Syncs of the files whose names begin with this do nothing.
    ignored: Option<&'static str>,
}

#[derive(Clone, Default)]
struct Content {
    current: Pages,
    durable: Pages,
    unsynced: Vec<(usize, Vec<u8>)>,
    /// The pages that a sync failed to write, and that no later one writes unless they change again.
    only_cached: BTreeSet<usize>,
    unreadable: BTreeSet<usize>,
}

#[derive(Clone)]
struct NameChange {
    file: usize,
    from: Option<String>,
    to: Option<String>,
}

struct SimFile {
    disk: SimDisk,
    file: usize,
}

impl NameChange {
    fn apply(&self, names: &mut BTreeMap<String, usize>) {
        if let Some(from) = self
            .from
            .as_ref()
            .filter(|from| names.get(*from) == Some(&self.file))
        {
            names.remove(from);
        }
        names.extend(self.to.clone().map(|to| (to, self.file)));
    }
}

fn pages_of(offset: usize, length: usize) -> std::ops::Range<usize> {
    offset / PAGE_BYTES..(offset + length).div_ceil(PAGE_BYTES)
}

impl Content {
    fn drop_from_cache(&mut self) {
        for page in std::mem::take(&mut self.only_cached) {
            self.current.share(&self.durable, page * PAGE_BYTES, 1);
        }
    }

    /// Each unsynced write lands whole, in part or not at all, and may leave the file longer either way.
    fn tear(&mut self, rng: &mut SeededRng) {
        for (offset, bytes) in std::mem::take(&mut self.unsynced) {
            match rng.within(0..=4) {
                0 => {}
                1 => self.durable.write(offset, &bytes),
                2 => self
                    .durable
                    .write(offset, &bytes[..rng.count(0..=bytes.len())]),
                3 => self.durable.write(offset + bytes.len(), &[]),
                _ => {
                    let sector = rng.one_of([16, 512]);
                    for (index, piece) in
                        bytes.chunks(sector).enumerate().filter(|_| rng.percent(70))
                    {
                        self.durable.write(offset + index * sector, piece);
                    }
                }
            }
        }
    }
}

impl Platter {
    fn burn(&mut self) -> io::Result<()> {
        self.blown |= self.fuse == Some(0);
        self.fuse = self.fuse.map(|left| left.saturating_sub(1));
        if self.blown {
            Err(io::Error::other("the machine has crashed"))
        } else {
            Ok(())
        }
    }

    /// A file that has lost its name for good, and that nobody has open, can never be read again.
    fn free_removed_files(&mut self) {
        let mut is_named = vec![false; self.files.len()];
        self.names.values().for_each(|file| is_named[*file] = true);
        self.handles.retain(|file, handle| {
            let is_kept = is_named[*file] || handle.strong_count() > 0;
            if !is_kept {
                self.files[*file] = Content::default();
            }
            is_kept
        });
    }

    fn change_name(&mut self, file: usize, from: Option<&str>, to: Option<&str>) {
        let change = NameChange {
            file,
            from: from.map(Into::into),
            to: to.map(Into::into),
        };
        change.apply(&mut self.names);
        self.unsynced_names.push(change);
    }
}

impl SimDisk {
    /// A disk of its own with the same content, as a snapshot of the volume would be.
    pub fn copy(&self) -> SimDisk {
        SimDisk(Arc::new(Mutex::new(Platter {
            fuse: None,
            blown: false,
            room: None,
            sound_syncs: None,
            ignored: None,
            handles: BTreeMap::new(),
            ..self.0.lock().clone()
        })))
    }

    /// Makes the file `name` what it is on `other`, where it may be missing.
    pub fn take_file_from(&self, other: &SimDisk, name: &str) {
        let (platter, other) = (&mut *self.0.lock(), other.0.lock());
        let is_its = |it: &NameChange| it.to.as_deref() == Some(name);
        platter.unsynced_names.retain(|it| !is_its(it));
        platter.names.remove(name);
        platter.durable_names.remove(name);
        if let Some(file) = other.names.get(name) {
            platter.names.insert(name.into(), platter.files.len());
            (platter.durable_names).insert(name.into(), platter.files.len());
            platter.files.push(other.files[*file].clone());
        }
    }

    /// The process dies in the middle of a change or sync, after `writes` more of them.
    pub fn set_fuse(&self, writes: Option<u64>) {
        self.0.lock().fuse = writes;
    }

    /// Readies the disk for a new process, which knows nothing of what befell the last.
    pub fn reattach(&self) {
        let mut platter = self.0.lock();
        (platter.fuse, platter.blown, platter.was_full) = (None, false, false);
        platter.has_failed_a_sync = false;
    }

    pub fn fail_sync_after(&self, syncs: Option<u64>) {
        self.0.lock().sound_syncs = syncs;
    }

    pub fn ignore_syncs(&self, prefix: &'static str) {
        self.0.lock().ignored = Some(prefix);
    }

    pub fn has_failed_a_sync(&self) -> bool {
        self.0.lock().has_failed_a_sync
    }

    /// Whether it has refused this process anything for lack of room.
    pub fn was_full(&self) -> bool {
        self.0.lock().was_full
    }

    pub fn has_blown(&self) -> bool {
        self.0.lock().blown
    }

    pub fn room(&self) -> Option<u64> {
        self.0.lock().room
    }

    pub fn set_room(&self, bytes: Option<u64>) {
        self.0.lock().room = bytes;
    }

    /// How many syncs there were since the last call.
    pub fn take_syncs(&self) -> u64 {
        std::mem::take(&mut self.0.lock().syncs)
    }

    /// Loses all that was not synced or, if `torn`, any part of it.
    pub fn cut_power(&self, rng: &mut SeededRng, torn: bool) {
        let platter = &mut *self.0.lock();
        for change in std::mem::take(&mut platter.unsynced_names)
            .iter()
            .filter(|_| torn && rng.percent(50))
        {
            change.apply(&mut platter.durable_names);
        }
        platter.names = platter.durable_names.clone();
        platter.files.iter_mut().for_each(Content::drop_from_cache);
        for content in platter
            .files
            .iter_mut()
            .filter(|content| !content.unsynced.is_empty())
        {
            if torn {
                content.tear(rng);
            }
            content.unsynced.clear();
            content.current = content.durable.clone();
        }
    }

    /// Flips a bit in every copy of `bytes` on the disk, and tells how many there were.
    pub fn damage_copies_of(&self, bytes: &[u8]) -> usize {
        let mut copies = 0;
        for file in &mut self.0.lock().files {
            let durable = file.durable.to_vec();
            let windows = durable.windows(bytes.len()).enumerate();
            let starts = windows.filter(|(_, window)| *window == bytes);
            for start in Vec::from_iter(starts.map(|(start, _)| start)) {
                file.durable.flip(start, 1);
                file.current.flip(start, 1);
                copies += 1;
            }
        }
        copies
    }

    /// Strikes the used part of some file, as often as not near its end, and tells where.
    pub fn damage(&self, rng: &mut SeededRng, damage: Damage) -> Option<(String, usize)> {
        match damage {
            Damage::RottenLog => self.rot_log(rng, ROTTEN_BITS),
            _ => self.damage_one(rng, damage, ""),
        }
    }

    /// Flips `bits` bits of the log, and leaves the other files alone. Returns the first place that it hit.
    pub fn rot_log(&self, rng: &mut SeededRng, bits: usize) -> Option<(String, usize)> {
        (0..bits)
            .filter_map(|_| self.damage_one(rng, Damage::FlippedBit, "log-"))
            .min()
    }

    /// Damages one of the files whose names start with `prefix`.
    fn damage_one(
        &self,
        rng: &mut SeededRng,
        damage: Damage,
        prefix: &str,
    ) -> Option<(String, usize)> {
        let platter = &mut *self.0.lock();
        let files = platter
            .names
            .clone()
            .into_iter()
            .filter(|(name, _)| name.starts_with(prefix));
        let (name, file) = rng.some_of(files, 1).pop()?;
        let Content {
            durable,
            current,
            unreadable,
            ..
        } = &mut platter.files[file];
        let last = durable.to_vec().iter().rposition(|byte| *byte != 0)?;
        let first = if rng.percent(50) {
            0
        } else {
            last.saturating_sub(400)
        };
        let (at, bit, length) = (
            rng.count(first..=last),
            1 << rng.within(0..=7),
            rng.spread(2..=20_000) as usize,
        );
        for bytes in [durable, current] {
            match damage {
                Damage::FlippedBit | Damage::RottenLog => bytes.flip(at, bit),
                Damage::BlankStretch => {
                    bytes.write(at.saturating_sub(length), &vec![0; at.min(length) + 1])
                }
                Damage::BadSector => {
                    let start = at / PAGE_BYTES * PAGE_BYTES;
                    bytes.write(start, &vec![0; PAGE_BYTES.min(bytes.len() - start)]);
                    unreadable.insert(at / PAGE_BYTES);
                }
                Damage::LostFile => {
                    _ = (
                        platter.names.remove(&name),
                        platter.durable_names.remove(&name),
                    )
                }
            }
        }
        Some((name, at))
    }

    fn handle(&self, platter: &mut Platter, file: usize) -> Arc<dyn File> {
        let known = platter.handles.entry(file).or_default();
        known.upgrade().unwrap_or_else(|| {
            let disk = self.clone();
            let handle = Arc::new(SimFile { disk, file });
            *known = Arc::downgrade(&handle);
            handle
        })
    }
}

impl Disk for SimDisk {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let mut platter = self.0.lock();
        platter.burn()?;
        assert!(
            !platter.names.contains_key(name),
            "the store asked for {name}, which is taken"
        );
        if platter.room == Some(0) {
            platter.was_full = true;
            return Err(ErrorKind::StorageFull.into());
        }
        let file = platter.files.len();
        platter.files.push(Content::default());
        platter.change_name(file, None, Some(name));
        Ok(self.handle(&mut platter, file))
    }

    fn open(&self, name: &str) -> io::Result<Option<Arc<dyn File>>> {
        let mut platter = self.0.lock();
        let file = platter.names.get(name).copied();
        Ok(file.map(|file| self.handle(&mut platter, file)))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().names.keys().rev().cloned().collect())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut platter = self.0.lock();
        platter.burn()?;
        let file = *platter.names.get(from).ok_or(ErrorKind::NotFound)?;
        platter.change_name(file, Some(from), Some(to));
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut platter = self.0.lock();
        platter.burn()?;
        if let Some(&file) = platter.names.get(name) {
            platter.change_name(file, Some(name), None);
        }
        Ok(())
    }

    fn sync_names(&self) -> io::Result<()> {
        let mut platter = self.0.lock();
        platter.burn()?;
        platter.syncs += 1;
        platter.unsynced_names.clear();
        platter.durable_names = platter.names.clone();
        platter.free_removed_files();
        Ok(())
    }
}

impl File for SimFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.disk.0.lock().files[self.file].current.len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let platter = self.disk.0.lock();
        let content = &platter.files[self.file];
        let mut pages = pages_of(offset as usize, buffer.len());
        match content.current.read(offset as usize, buffer) {
            true if pages.any(|page| content.unreadable.contains(&page)) => {
                Err(io::Error::from_raw_os_error(EIO))
            }
            true => Ok(()),
            false => Err(ErrorKind::UnexpectedEof.into()),
        }
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let platter = &mut *self.disk.0.lock();
        let (was_dead, mut outcome) = (platter.blown, platter.burn());
        let content = &mut platter.files[self.file];
        // The write that the crash interrupts gets half way.
        let mut length = if outcome.is_ok() {
            bytes.len()
        } else {
            usize::from(!was_dead) * bytes.len() / 2
        };
        if let Some(room) = &mut platter.room {
            let growth = (offset + length as u64).saturating_sub(content.current.len() as u64);
            if growth > *room {
                platter.was_full = true;
                length = length.saturating_sub((growth - *room) as usize);
                outcome = outcome.and(Err(ErrorKind::StorageFull.into()));
            }
            *room = room.saturating_sub(growth);
        }
        if length > 0 {
            for page in pages_of(offset as usize, length) {
                content.only_cached.remove(&page);
                content.unreadable.remove(&page);
            }
            content.current.write(offset as usize, &bytes[..length]);
            content
                .unsynced
                .push((offset as usize, bytes[..length].to_vec()));
        }
        outcome
    }

    fn sync(&self) -> io::Result<()> {
        let mut platter = self.disk.0.lock();
        platter.burn()?;
        platter.syncs += 1;
        if let Some(prefix) = platter.ignored
            && (platter.names.iter()).any(|(name, it)| *it == self.file && name.starts_with(prefix))
        {
            return Ok(());
        }
        let fails = platter.sound_syncs == Some(0);
        platter.sound_syncs = platter.sound_syncs.and_then(|left| left.checked_sub(1));
        platter.has_failed_a_sync |= fails;
        let content = &mut platter.files[self.file];
        for (offset, bytes) in content.unsynced.drain(..) {
            if fails {
                content.durable.write(offset + bytes.len(), &[]);
                content.only_cached.extend(pages_of(offset, bytes.len()));
            } else {
                content.durable.share(&content.current, offset, bytes.len());
            }
        }
        match fails {
            true => Err(io::Error::from_raw_os_error(EIO)),
            false => Ok(()),
        }
    }

    fn drop_from_cache(&self) {
        self.disk.0.lock().files[self.file].drop_from_cache();
    }
}
