//! Whether what was appended to files is all there, and belongs to something.

use serde::{Deserialize, Serialize};
use tidewater_blocks::crc32c;
use tidewater_protocol::{Branch, Extent, FileId, HashMap, Stored, Tail, Time};

use crate::Place;

/// What one row says of a tail.
#[derive(Clone, Serialize, Deserialize)]
pub enum TailNote {
    /// An entry has this version of it, and was listed there at the instant.
    Entry(Tail, Option<Place>),
    /// Its purge is under way.
    Purge,
    /// A branch has an extent that ends there.
    Extent { branch: Branch, end: u64, extent: Extent, is_suspect: bool },
}

/// The tails of one pile of notes.
#[derive(Default)]
pub struct Tails(HashMap<FileId, Seen>);

/// What the rows say of one tail.
#[derive(Default)]
struct Seen {
    /// By their ids.
    branches: HashMap<u64, SeenBranch>,
    /// Whether an entry of any time mentions it, or it is being purged.
    is_owned: bool,
    /// Where it is listed at the instant, and as which version.
    listed: Vec<(Place, Tail)>,
}

struct SeenBranch {
    branch: Branch,
    /// How far its extents reach without a gap or a garbled one. They are read in order.
    sound_len: u64,
    /// Those of its stored extents that are suspects, with their ends.
    suspects: Vec<(u64, FileId, Stored)>,
}

impl Seen {
    /// The branches of `tail` from its last, as far as they are there, each with where `tail` leaves it.
    fn path(&self, tail: Tail) -> impl Iterator<Item = (&SeenBranch, u64)> {
        let last = self.branches.get(&tail.branch.id).map(|it| (it, tail.len));
        std::iter::successors(last, |(SeenBranch { branch, .. }, _)| {
            let parent = self.branches.get(&branch.parent)?;
            (parent.branch.start < branch.start).then_some((parent, branch.start))
        })
    }

    fn is_sound(&self, tail: Tail) -> bool {
        let mut sound = self.path(tail).take_while(|(it, end)| it.sound_len >= *end);
        sound.any(|(it, _)| it.branch.start == 0)
    }
}

impl Tails {
    pub fn add(&mut self, id: FileId, note: TailNote) {
        match note {
            TailNote::Entry(tail, listed_at) => {
                let seen = self.0.entry(id).or_default();
                seen.is_owned = true;
                seen.listed.extend(listed_at.map(|place| (place, tail)));
            }
            TailNote::Purge => self.0.entry(id).or_default().is_owned = true,
            TailNote::Extent { branch, end, extent, is_suspect } => {
                self.add_extent(id, branch, end, extent, is_suspect)
            }
        }
    }

    fn add_extent(
        &mut self,
        tail: FileId,
        branch: Branch,
        end: u64,
        extent: Extent,
        is_suspect: bool,
    ) {
        let empty = SeenBranch { branch, sound_len: branch.start, suspects: Vec::new() };
        let seen = self.0.entry(tail).or_default().branches.entry(branch.id).or_insert(empty);
        let is_garbled = matches!(&extent, Extent::Inline { bytes, crc } if crc32c(bytes) != *crc);
        if !is_garbled && seen.sound_len + extent.size() == end {
            seen.sound_len = end;
        }
        if is_suspect && let Some((id, stored)) = extent.record() {
            seen.suspects.push((end, id, stored.clone()));
        }
    }

    fn listed(&self) -> impl Iterator<Item = (&Seen, &Place, Tail)> {
        self.0.values().flat_map(|seen| seen.listed.iter().map(move |(at, tail)| (seen, at, *tail)))
    }

    /// The suspects among the extents of listed files.
    pub fn suspects(&self) -> impl Iterator<Item = (&Place, FileId, &Stored)> {
        self.listed().flat_map(|(seen, at, tail)| {
            seen.path(tail).flat_map(move |(branch, len)| {
                let own = branch.suspects.iter().filter(move |(end, ..)| *end <= len);
                own.map(move |(_, id, stored)| (at, *id, stored))
            })
        })
    }

    /// Where a file is listed whose tail is not all there.
    pub fn broken(&self) -> impl Iterator<Item = &Place> {
        self.listed().filter(|(seen, _, tail)| !seen.is_sound(*tail)).map(|(_, at, _)| at)
    }

    /// The tails from before the instant `time` that nothing owns.
    pub fn unlisted(&self, time: Time) -> impl Iterator<Item = FileId> {
        let unowned = self.0.iter().filter(|(_, seen)| !seen.is_owned).map(|(&tail, _)| tail);
        unowned.filter(move |tail| tail.born() < time)
    }
}
