//! One directory's answers, encoded, in one block of memory.
//!
//! ```text
//! cells     a hash table with linear probing. Each is a u32: 8 bits of a name's hash, and where its entry begins, or zero
//! entries   each is its name's length: u8, its guard: u8, its value's length: u16, its name, its value
//! the rest  the values for a missing name, for the directory's own attributes and for its first page
//! ```

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use foldhash::fast::FixedState;
use serde::Serialize;
use tidewater_buffers::prefetch;
use tidewater_namespace::shard::WholeDirectory;
use tidewater_protocol::read::{Found, List, Listed, Lookup, Page, StatDir};
use tidewater_protocol::{
    Access, Entry, FsError, Kind, Name, Role, Time, User, codec, is_closed_to,
};

use crate::hindsight::PastRead;

/// A larger directory would hold its shard's lock for over a millisecond while it is read.
pub const MAX_ENTRIES: u64 = 4096;

/// A longer value, which has a file's contents or many attributes, is left to the rules. So no offset needs over 24 bits.
const MAX_VALUE_BYTES: usize = 2048;

const CELL_BYTES: usize = 4;
const ENTRY_HEAD_BYTES: usize = 4;
const USUAL_ENTRY_BYTES: usize = 128;
const OFFSET_MASK: u32 = (1 << 24) - 1;

/// What a directory takes beside its block: its fields, and its place in the table.
const OVERHEAD_BYTES: usize = size_of::<FlatDirectory>() + 64;

/// A guard says to which users a value may go as it is: to all, to none, or to those who may open a file with the permissions
/// at that place in [`FlatDirectory::guards`]. For any other user the rules redact it.
const OPEN: u8 = u8::MAX;
const CLOSED: u8 = u8::MAX - 1;

/// A listing checks each guard, so a directory keeps only this many. A guess.
const MAX_GUARDS: usize = 16;

pub struct FlatDirectory {
    bytes: Box<[u8]>,
    /// See [`WholeDirectory::since`].
    since: Time,
    access: Access,
    /// One less than the number of cells, which is a power of two.
    mask: u32,
    /// Where each of the last three values begins.
    missing: u32,
    own: u32,
    page: u32,
    is_used: AtomicBool,
    /// Whether `guards` has the permissions of every file that some user may not open.
    has_all_guards: bool,
    guards: Vec<Access>,
    /// The bytes of all of the node's directories.
    total_bytes: Arc<AtomicUsize>,
}

/// A read that a [`FlatDirectory`] may have the answer to.
pub trait Indexed: PastRead<Value: Serialize> {
    /// Where its value is, unless that would have to be redacted for the holder of the credential.
    fn find(&self, directory: &FlatDirectory, holder: Option<&User>) -> Option<Range<usize>>;
}

impl Indexed for Lookup {
    fn find(&self, it: &FlatDirectory, holder: Option<&User>) -> Option<Range<usize>> {
        let Some((guard, value)) = it.entry(&self.name) else {
            return Some(it.missing as usize..it.own as usize);
        };
        let is_open =
            |user| guard == OPEN || it.guards.get(usize::from(guard)).is_some_and(opens(user));
        (!value.is_empty() && holder.is_none_or(is_open)).then_some(value)
    }
}

impl Indexed for StatDir {
    fn find(&self, it: &FlatDirectory, holder: Option<&User>) -> Option<Range<usize>> {
        let is_open = holder.is_none_or(|user| it.access.allows(user, Access::READ));
        is_open.then_some(it.own as usize..it.page as usize)
    }
}

impl Indexed for List {
    fn find(&self, it: &FlatDirectory, holder: Option<&User>) -> Option<Range<usize>> {
        let is_open =
            holder.is_none_or(|user| it.has_all_guards && it.guards.iter().all(opens(user)));
        let is_first = self.after.is_none() && self.limit >= List::MAX_LIMIT;
        (is_first && is_open).then_some(it.page as usize..it.bytes.len())
    }
}

fn opens(user: &User) -> impl Fn(&Access) -> bool {
    |&access| !is_closed_to(user, Kind::File, access)
}

impl FlatDirectory {
    /// It counts in `total_bytes` until it is dropped.
    pub fn new(
        whole: &WholeDirectory,
        upgraded_at: Option<Time>,
        total_bytes: Arc<AtomicUsize>,
    ) -> FlatDirectory {
        let WholeDirectory { directory, entries, since } = whole;
        assert!(entries.len() as u64 <= MAX_ENTRIES, "offsets would overflow");
        let cells = (entries.len() * 3 / 2 + 1).next_power_of_two();
        let (mut bytes, mask) = (vec![0; CELL_BYTES * cells], cells as u32 - 1);
        let (mut guards, mut has_all_guards) = (Vec::new(), true);
        for (name, found) in entries {
            let guard = guard_of(found, &mut guards);
            has_all_guards &= guard != CLOSED;
            let has_pieces = matches!(&found.entry, Entry::File(file) if file.pieces.is_some());
            let differs = has_pieces || crate::tokens::has_old_id(found, upgraded_at);
            add_entry(&mut bytes, mask, name, if differs { CLOSED } else { guard }, found);
        }
        let first = entries.iter().take(List::MAX_LIMIT as usize);
        let first = Vec::from_iter(first.map(|(name, found)| (name.clone(), Listed::from(found))));
        let page = Page { more: first.len() < entries.len(), entries: first.into() };
        let missing = add_value(&mut bytes, Err::<(), _>(FsError::NotFound));
        let (own, page) = (add_value(&mut bytes, Ok(directory)), add_value(&mut bytes, Ok(page)));
        total_bytes.fetch_add(OVERHEAD_BYTES + bytes.len(), Relaxed);
        FlatDirectory {
            bytes: bytes[..].into(),
            since: *since,
            access: directory.access,
            mask,
            missing,
            own,
            page,
            is_used: true.into(),
            has_all_guards,
            guards,
            total_bytes,
        }
    }

    /// Where the value is that `query` finds in the state at `read_at`. Every refusal is left to the rules.
    pub fn answer<Q: Indexed>(
        &self,
        query: &Q,
        role: &Role,
        read_at: Time,
    ) -> Option<Range<usize>> {
        if !self.is_used.load(Relaxed) {
            self.is_used.store(true, Relaxed);
        }
        let holds = self.since <= read_at && self.access.allows(&query.scope().user, Q::NEEDS);
        holds.then(|| query.find(self, role.user()))?
    }

    pub fn bytes(&self, range: Range<usize>) -> &[u8] {
        &self.bytes[range]
    }

    pub fn size_bytes(&self) -> usize {
        OVERHEAD_BYTES + self.bytes.len()
    }

    /// Whether it has been read since this was last asked.
    pub fn take_use(&self) -> bool {
        self.is_used.swap(false, Relaxed)
    }

    /// Returns the first cell that `name` could have.
    pub fn prefetch_cell(&self, name: &Name) -> usize {
        let cell = probe(name, self.mask).1.next().unwrap_or(0);
        prefetch(&self.bytes[cell]);
        cell
    }

    pub fn prefetch_entry(&self, cell: usize) {
        match (cell_at(&self.bytes, cell) & OFFSET_MASK) as usize {
            0 => prefetch(&self.bytes[self.missing as usize]),
            at => prefetch(&self.bytes[at..self.bytes.len().min(at + USUAL_ENTRY_BYTES)]),
        }
    }

    /// The processor itself sees that the rest will follow.
    pub fn prefetch_page(&self) {
        let page = &self.bytes[self.page as usize..];
        prefetch(&page[..page.len().min(4 * USUAL_ENTRY_BYTES)]);
    }

    /// The guard of `name`, and where its value is. That is empty if it was too long.
    fn entry(&self, name: &Name) -> Option<(u8, Range<usize>)> {
        let (tag, places) = probe(name, self.mask);
        let cells = places.map(|at| cell_at(&self.bytes, at)).take_while(|&cell| cell != 0);
        cells.filter(|cell| cell & !OFFSET_MASK == tag).find_map(|cell| {
            let at = (cell & OFFSET_MASK) as usize;
            let (&[name_len, guard, low, high], rest) = self.bytes[at..].split_first_chunk()?;
            let value = at + ENTRY_HEAD_BYTES + usize::from(name_len);
            let value = value..value + usize::from(u16::from_le_bytes([low, high]));
            (rest[..name_len.into()] == *name.as_bytes()).then_some((guard, value))
        })
    }
}

impl Drop for FlatDirectory {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.size_bytes(), Relaxed);
    }
}

/// The bits of a cell that tell `name` from most others, and the cells to try for it. Some are always empty.
fn probe(name: &Name, mask: u32) -> (u32, impl Iterator<Item = usize> + use<>) {
    let hash = FixedState::default().hash_one(name.as_bytes());
    let places = (0..=mask).map(move |step| ((hash >> 32) as u32).wrapping_add(step) & mask);
    (hash as u32 & !OFFSET_MASK, places.map(|cell| CELL_BYTES * cell as usize))
}

fn cell_at(bytes: &[u8], at: usize) -> u32 {
    u32::from_le_bytes(*bytes[at..].first_chunk().expect("it is among the cells"))
}

fn guard_of(found: &Found, guards: &mut Vec<Access>) -> u8 {
    let Entry::File(file) = &found.entry else { return OPEN };
    if file.access.allows_all(Access::READ) {
        return OPEN;
    }
    if !guards.contains(&file.access) && guards.len() < MAX_GUARDS {
        guards.push(file.access);
    }
    guards.iter().position(|&it| it == file.access).map_or(CLOSED, |at| at as u8)
}

fn add_entry(bytes: &mut Vec<u8>, mask: u32, name: &Name, guard: u8, found: &Found) {
    let (start, (tag, mut places)) = (bytes.len(), probe(name, mask));
    let cell = places.find(|&at| cell_at(bytes, at) == 0).expect("there are more cells than names");
    bytes[cell..][..CELL_BYTES].copy_from_slice(&(tag | start as u32).to_le_bytes());
    bytes.extend([name.as_bytes().len() as u8, guard, 0, 0]);
    bytes.extend_from_slice(name.as_bytes());
    let value = add_value(bytes, Ok(found)) as usize;
    match bytes.len() - value {
        len @ ..=MAX_VALUE_BYTES => {
            bytes[start + 2..][..2].copy_from_slice(&(len as u16).to_le_bytes())
        }
        _ => bytes.truncate(value),
    }
}

/// Returns where it begins.
fn add_value(bytes: &mut Vec<u8>, value: Result<impl Serialize, FsError>) -> u32 {
    let start = bytes.len() as u32;
    codec::encode_message_into(&value, bytes);
    start
}
