//! Finding the blocks on a simulated disk, and harming them.

use std::iter;
use std::ops::Range;

use rand::RngExt;
use rand::seq::IteratorRandom;
use tidewater_blocks::{name, scrub_times, segment, testimony};

use super::{Contents, Files, State, parent};

/// What a device can do to a block, or a file, that was safely written.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Harm {
    /// One bit changes.
    Flipped,
    /// Its end is cut off, or reads as zeros.
    Torn,
    /// It is gone, as if the write had never happened.
    Lost,
    /// Another's bytes are returned in its place, one of the same length if there is any.
    Misplaced,
}

impl Harm {
    /// Every kind.
    pub const ALL: [Harm; 4] = [Harm::Flipped, Harm::Torn, Harm::Lost, Harm::Misplaced];
}

/// A block, or a file that is not a segment and has any bytes.
struct Stored {
    name: String,
    path: String,
    bytes: Range<usize>,
    /// Only a block in a segment has one.
    slot: Option<Range<usize>>,
}

fn is_segment(path: &str) -> bool {
    parent(path) == "packs"
}

impl Files {
    /// The blocks, in order, each by the path that it has or would have as a file, which holds its id.
    /// Any other file with bytes in it is among them too, but for the times of scrubs and for kept blocks.
    pub fn blocks(&self) -> Vec<String> {
        self.0.lock().stored().into_iter().map(|stored| stored.name).collect()
    }

    /// How many bytes of the segments take room, yet belong to no table and no block. Zeros count as
    /// a hole, except at the end of a file.
    pub fn orphaned_bytes(&self) -> usize {
        let state = self.0.lock();
        let segments = state.names.keys().filter(|path| is_segment(path));
        let orphaned = |mut bytes: Vec<u8>| {
            let blocks = segment::contents(&bytes).map(|(block, spot)| spot.bytes(block));
            let (len, mut end) = (bytes.len(), 0);
            for owned in blocks.chain(iter::once(0..segment::TABLE_BYTES)).collect::<Vec<_>>() {
                end = end.max(owned.end.min(len));
                bytes[owned.start.min(len)..owned.end.min(len)].fill(0);
            }
            len - end + bytes[..end].iter().filter(|&&byte| byte != 0).count()
        };
        segments.map(|path| orphaned(state.bytes_of(path, &(0..usize::MAX)))).sum()
    }

    /// The paths of the segments.
    pub fn segments(&self) -> Vec<String> {
        self.0.lock().names.keys().filter(|path| is_segment(path)).cloned().collect()
    }

    /// Harms one of the [`blocks`](Files::blocks), or a whole one of the [`segments`](Files::segments).
    pub fn harm(&self, name: &str, harm: Harm) {
        let state = &mut *self.0.lock();
        let (path, range, slot) = match state.stored().into_iter().find(|it| it.name == name) {
            Some(Stored { path, bytes, slot, .. }) => (path, bytes, slot),
            None => (name.to_owned(), 0..usize::MAX, None),
        };
        let (file, old) =
            (state.file(&path).expect("there is something to harm"), state.bytes_of(&path, &range));
        if harm == Harm::Lost && slot.is_none() {
            return drop((state.names.remove(&path), state.durable_names.remove(&path)));
        }
        if old.is_empty() {
            return;
        }
        let (mut bytes, mut file) = (state.harmed(&old, harm), file.lock());
        let Some(slot) = slot else { return *file = Contents::durable(bytes) };
        bytes.resize(old.len(), 0);
        file.bytes[range.start..][..old.len()].copy_from_slice(&bytes);
        if harm == Harm::Lost {
            file.bytes[slot].fill(0);
        }
    }
}

impl State {
    fn stored(&self) -> Vec<Stored> {
        let mut stored = Vec::new();
        for (path, file) in self.names.iter().filter_map(|(path, it)| Some((path, it.as_ref()?))) {
            let bytes = &file.lock().bytes;
            if is_segment(path) {
                stored.extend(segment::contents(bytes).map(|(block, spot)| {
                    let (name, slot) = (format!("blocks/{}", name::of(block)), Some(spot.slot()));
                    Stored { name, path: path.clone(), bytes: spot.bytes(block), slot }
                }));
            } else if !bytes.is_empty()
                && !path.starts_with("kept/")
                && ![scrub_times::FILE, scrub_times::UNFINISHED].contains(&&**path)
                && !testimony::FILES.contains(&&**path)
            {
                let (name, path) = (path.clone(), path.clone());
                stored.push(Stored { name, path, bytes: 0..bytes.len(), slot: None });
            }
        }
        stored.sort_by(|a, b| a.name.cmp(&b.name));
        stored
    }

    /// As much of it as its file still has.
    fn bytes_of(&self, path: &str, range: &Range<usize>) -> Vec<u8> {
        let file = self.file(path).expect("there is such a file");
        let bytes = &file.lock().bytes;
        bytes[range.start.min(bytes.len())..range.end.min(bytes.len())].to_vec()
    }

    /// What becomes of `old`, which is not empty.
    fn harmed(&mut self, old: &[u8], harm: Harm) -> Vec<u8> {
        match harm {
            Harm::Flipped => {
                let mut bytes = old.to_vec();
                bytes[self.chance.random_range(0..old.len())] ^=
                    1 << self.chance.random_range(0..8);
                bytes
            }
            Harm::Torn => self.tear(old, 0),
            Harm::Lost => Vec::new(),
            Harm::Misplaced => {
                let mut others = self.stored();
                others.retain(|it| {
                    it.bytes.len() != old.len() || self.bytes_of(&it.path, &it.bytes) != old
                });
                let alike = others.iter().filter(|other| other.bytes.len() == old.len());
                let other = alike
                    .choose(&mut self.chance)
                    .or_else(|| others.iter().choose(&mut self.chance));
                other.map(|it| self.bytes_of(&it.path, &it.bytes)).unwrap_or_default()
            }
        }
    }
}
