//! The directory of a storage node's disk, in memory, and what can befall it.
//!
//! It promises no more than POSIX does. After a power cut, each name that was not synced is either
//! as it was or as it is, whatever became of the others, each sector that was overwritten is either
//! old or new, and the end of a file that was not synced is torn.

mod harm;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tidewater_blocks::{FileSystem, OpenFile, Wait, WrittenFile};

pub use self::harm::Harm;

/// What a device writes whole or not at all.
const SECTOR_BYTES: usize = 512;

/// A simulated [`FileSystem`]. Clones are the same one.
#[derive(Clone)]
pub struct Files(Arc<Mutex<State>>);

struct State {
    chance: Xoshiro256PlusPlus,
    names: BTreeMap<String, Node>,
    durable_names: BTreeMap<String, Node>,
    device_bytes: u64,
    is_failing: bool,
    /// What happens once so many more operations have been done.
    interruption: Option<(usize, Box<dyn FnOnce() + Send>)>,
}

/// A file, or without contents a directory.
type Node = Option<Arc<Mutex<Contents>>>;

#[derive(Clone, Default)]
struct Contents {
    bytes: Vec<u8>,
    synced_len: usize,
    /// The synced bytes of each sector that has been overwritten since, by where it begins.
    overwritten: BTreeMap<usize, Vec<u8>>,
}

impl Contents {
    fn durable(bytes: Vec<u8>) -> Contents {
        Contents { synced_len: bytes.len(), bytes, overwritten: BTreeMap::new() }
    }

    fn write_at(&mut self, offset: usize, bytes: &[u8]) {
        let end = offset + bytes.len();
        for start in
            (offset - offset % SECTOR_BYTES..end.min(self.synced_len)).step_by(SECTOR_BYTES)
        {
            let sector = &self.bytes[start..self.synced_len.min(start + SECTOR_BYTES)];
            self.overwritten.entry(start).or_insert_with(|| sector.to_vec());
        }
        self.bytes.resize(self.bytes.len().max(end), 0);
        self.bytes[offset..end].copy_from_slice(bytes);
    }

    fn sync(&mut self) {
        *self = Contents::durable(std::mem::take(&mut self.bytes));
    }
}

fn parent(path: &str) -> &str {
    path.rsplit_once('/').map_or(".", |(parent, _)| parent)
}

fn children<'a>(
    names: &'a BTreeMap<String, Node>,
    dir: &'a str,
) -> impl Iterator<Item = &'a String> {
    let from = if dir == "." { "" } else { dir };
    let below = names.range(from.to_owned()..).map(|(path, _)| path);
    below.take_while(move |path| path.starts_with(from)).filter(move |path| parent(path) == dir)
}

impl State {
    fn require_dir(&self, path: &str) -> io::Result<()> {
        let exists = path == "." || matches!(self.names.get(path), Some(None));
        if exists { Ok(()) } else { Err(ErrorKind::NotFound.into()) }
    }

    fn file(&self, path: &str) -> io::Result<Arc<Mutex<Contents>>> {
        self.names.get(path).cloned().flatten().ok_or(ErrorKind::NotFound.into())
    }

    fn available_bytes(&self) -> u64 {
        if self.device_bytes == u64::MAX {
            return u64::MAX;
        }
        let used = self.names.values().flatten().map(|file| file.lock().bytes.len() as u64);
        self.device_bytes.saturating_sub(used.sum())
    }

    /// Keeps the first `intact` bytes, and some of the others.
    fn tear(&mut self, bytes: &[u8], intact: usize) -> Vec<u8> {
        let mut torn = bytes[..self.chance.random_range(intact..bytes.len())].to_vec();
        if self.chance.random() {
            torn.resize(bytes.len(), 0);
        }
        torn
    }
}

impl Files {
    /// An empty directory on a device without a limit.
    pub fn new(seed: u64) -> Files {
        Files(Arc::new(Mutex::new(State {
            chance: Xoshiro256PlusPlus::seed_from_u64(seed),
            names: BTreeMap::new(),
            durable_names: BTreeMap::new(),
            device_bytes: u64::MAX,
            is_failing: false,
            interruption: None,
        })))
    }

    /// A separate directory that holds what this one does now, all of it durable.
    pub fn copy(&self) -> Files {
        let mut state = self.0.lock();
        let copy = Files::new(state.chance.random());
        let copy_of = |file: &Arc<Mutex<Contents>>| {
            Arc::new(Mutex::new(Contents::durable(file.lock().bytes.clone())))
        };
        let names =
            state.names.iter().map(|(path, node)| (path.clone(), node.as_ref().map(copy_of)));
        let names: BTreeMap<_, _> = names.collect();
        copy.0.lock().durable_names = names.clone();
        copy.0.lock().names = names;
        copy
    }

    /// Replaces all that it holds by what `image` does.
    pub fn restore(&self, image: &Files) {
        let names = std::mem::take(&mut image.copy().0.lock().names);
        let mut state = self.0.lock();
        (state.durable_names, state.names) = (names.clone(), names);
    }

    /// Loses some of what was not synced.
    pub fn cut_power(&self) {
        let state = &mut *self.0.lock();
        let (new, old) =
            (std::mem::take(&mut state.names), std::mem::take(&mut state.durable_names));
        for path in new.keys().chain(old.keys()).collect::<BTreeSet<_>>() {
            let node = if state.chance.random() { new.get(path) } else { old.get(path) };
            let Some(node) = node.filter(|_| state.require_dir(parent(path)).is_ok()) else {
                continue;
            };
            if let Some(mut file) = node.as_ref().map(|file| file.lock()) {
                for (start, sector) in std::mem::take(&mut file.overwritten) {
                    if state.chance.random() {
                        file.bytes[start..][..sector.len()].copy_from_slice(&sector);
                    }
                }
                if file.synced_len < file.bytes.len() {
                    file.bytes = state.tear(&file.bytes, file.synced_len);
                }
                file.sync();
            }
            state.names.insert(path.clone(), node.clone());
        }
        state.durable_names = state.names.clone();
    }

    /// Makes every operation fail and do nothing, or work again.
    pub fn set_failing(&self, is_failing: bool) {
        self.0.lock().is_failing = is_failing;
    }

    /// Sets the size of the device, whatever the cap of the disk on it. [`u64::MAX`] is no limit.
    pub fn set_device_bytes(&self, bytes: u64) {
        self.0.lock().device_bytes = bytes;
    }

    /// Lets that many more operations be done, and runs `event` before the next.
    pub fn interrupt(&self, operations: usize, event: impl FnOnce() + Send + 'static) {
        self.0.lock().interruption = Some((operations, Box::new(event)));
    }

    /// Takes back [`Files::interrupt`], and says whether it had yet to happen.
    pub fn spare(&self) -> bool {
        self.0.lock().interruption.take().is_some()
    }

    /// Begins an operation.
    fn operate(&self) -> io::Result<MutexGuard<'_, State>> {
        let due = self.0.lock().interruption.take_if(|(left, _)| *left == 0);
        if let Some((_, event)) = due {
            event();
        }
        let mut state = self.0.lock();
        if let Some((left, _)) = &mut state.interruption {
            *left = left.saturating_sub(1);
        }
        if state.is_failing { Err(io::Error::other("the device fails")) } else { Ok(state) }
    }
}

impl FileSystem for Files {
    fn create(&self, path: &str) -> io::Result<Box<dyn WrittenFile>> {
        let (mut state, file) = (self.operate()?, Arc::<Mutex<Contents>>::default());
        state.require_dir(parent(path))?;
        state.names.insert(path.to_owned(), Some(file.clone()));
        Ok(Box::new(Handle(self.clone(), file)))
    }

    fn edit(&self, path: &str) -> io::Result<Box<dyn WrittenFile>> {
        Ok(Box::new(Handle(self.clone(), self.operate()?.file(path)?)))
    }

    /// Nothing is ever cached, so every read meets whatever ails the device.
    fn open(&self, path: &str, wait: Wait) -> io::Result<Box<dyn OpenFile>> {
        if wait == Wait::Never {
            return Err(ErrorKind::WouldBlock.into());
        }
        Ok(Box::new(Handle(self.clone(), self.operate()?.file(path)?)))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.operate()?;
        let node = state.names.remove(from).ok_or(ErrorKind::NotFound)?;
        state.names.insert(to.to_owned(), node);
        Ok(())
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.operate()?;
        let file = state.require_dir(parent(to)).and(state.file(from))?;
        if state.names.contains_key(to) {
            return Err(ErrorKind::AlreadyExists.into());
        }
        state.names.insert(to.to_owned(), Some(file));
        Ok(())
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.operate()?.names.remove(path).map(drop).ok_or(ErrorKind::NotFound.into())
    }

    fn make_dir(&self, path: &str) -> io::Result<()> {
        let mut state = self.operate()?;
        state.require_dir(parent(path))?;
        if state.names.contains_key(path) {
            return Err(ErrorKind::AlreadyExists.into());
        }
        state.names.insert(path.to_owned(), None);
        Ok(())
    }

    fn remove_dir(&self, path: &str) -> io::Result<()> {
        match self.list(path)?[..] {
            [] => self.remove(path),
            _ => Err(ErrorKind::DirectoryNotEmpty.into()),
        }
    }

    fn list(&self, path: &str) -> io::Result<Vec<String>> {
        let state = self.operate()?;
        state.require_dir(path)?;
        let name = |child: &String| child.rsplit('/').next().map(str::to_owned);
        Ok(children(&state.names, path).filter_map(name).collect())
    }

    fn sync_dir(&self, path: &str) -> io::Result<()> {
        let state = &mut *self.operate()?;
        state.require_dir(path)?;
        for child in children(&state.durable_names, path).cloned().collect::<Vec<_>>() {
            state.durable_names.remove(&child);
        }
        let current =
            children(&state.names, path).map(|child| (child.clone(), state.names[child].clone()));
        state.durable_names.extend(current);
        Ok(())
    }

    fn available_bytes(&self) -> io::Result<u64> {
        Ok(self.operate()?.available_bytes())
    }
}

struct Handle(Files, Arc<Mutex<Contents>>);

impl WrittenFile for Handle {
    fn write_at(&mut self, offset: usize, stretches: &[&[u8]]) -> io::Result<()> {
        let (available, bytes) = (self.0.operate()?.available_bytes(), stretches.concat());
        let mut file = self.1.lock();
        let limit = file.bytes.len().saturating_add(available as usize);
        let fitting = bytes.len().min(limit.saturating_sub(offset));
        if fitting > 0 {
            file.write_at(offset, &bytes[..fitting]);
        }
        if fitting < bytes.len() { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn punch(&mut self, range: Range<usize>) -> io::Result<()> {
        drop(self.0.operate()?);
        let mut file = self.1.lock();
        let len = range.end.min(file.bytes.len()).saturating_sub(range.start);
        if len > 0 {
            file.write_at(range.start, &vec![0; len]);
        }
        Ok(())
    }

    /// What is cut off is gone at once, which is the worst that can happen to it.
    fn truncate(&mut self, len: usize) -> io::Result<()> {
        drop(self.0.operate()?);
        let file = &mut *self.1.lock();
        file.bytes.truncate(len);
        file.synced_len = file.synced_len.min(len);
        file.overwritten.retain(|&start, _| start < len);
        file.overwritten.iter_mut().for_each(|(start, sector)| sector.truncate(len - start));
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        drop(self.0.operate()?);
        self.1.lock().sync();
        Ok(())
    }
}

impl OpenFile for Handle {
    fn read(&self, range: Range<usize>) -> io::Result<Bytes> {
        drop(self.0.operate()?);
        let bytes = self.1.lock().bytes.get(range).map(Bytes::copy_from_slice);
        bytes.ok_or(ErrorKind::UnexpectedEof.into())
    }

    fn size_bytes(&self) -> io::Result<usize> {
        Ok(self.1.lock().bytes.len())
    }
}
