//! Whether what was appended to files is all there, and belongs to something.

use tidewater_blocks::crc32c;
use tidewater_protocol::{Extent, FileId, HashMap, Stored, Tail, Time};

use crate::{Place, Problem};

#[derive(Default)]
pub struct Tails(HashMap<FileId, Seen>);

/// What the rows say of one tail.
#[derive(Default)]
struct Seen {
    has_extents: bool,
    /// How far its extents reach without a gap or a garbled one. They are read in order.
    sound_len: u64,
    /// Whether an entry of any time mentions it, or it is being purged.
    is_owned: bool,
    /// Where it is listed at the instant, and how long it is then.
    listed: Option<(Place, u64)>,
    /// Those of its stored extents that are suspects.
    suspects: Vec<(FileId, Stored)>,
}

impl Tails {
    pub fn add_entry(&mut self, tail: Tail, listed_at: Option<&Place>) {
        let seen = self.0.entry(tail.id).or_default();
        seen.is_owned = true;
        if let Some(place) = listed_at {
            seen.listed = Some((place.clone(), tail.len));
        }
    }

    pub fn add_purge(&mut self, id: FileId) {
        self.0.entry(id).or_default().is_owned = true;
    }

    pub fn add_extent(&mut self, tail: FileId, end: u64, extent: Extent, is_suspect: bool) {
        let seen = self.0.entry(tail).or_default();
        seen.has_extents = true;
        let is_garbled = matches!(&extent, Extent::Inline { bytes, crc } if crc32c(bytes) != *crc);
        if !is_garbled && seen.sound_len + extent.size() == end {
            seen.sound_len = end;
        }
        if is_suspect && let Extent::Stored(id, stored) = extent {
            seen.suspects.push((id, stored));
        }
    }

    /// The suspects among the extents of listed files.
    pub fn suspects(&self) -> impl Iterator<Item = (&Place, FileId, &Stored)> {
        let listed = self.0.values().filter_map(|it| Some((&it.listed.as_ref()?.0, &it.suspects)));
        listed.flat_map(|(place, all)| all.iter().map(move |(id, stored)| (place, *id, stored)))
    }

    /// What is wrong with the tails of the instant `time`.
    pub fn problems(
        &self,
        time: Time,
        path_to: impl Fn(&Place) -> String,
    ) -> impl Iterator<Item = Problem> {
        self.0.iter().filter_map(move |(&tail, seen)| match &seen.listed {
            Some((at, len)) if seen.sound_len < *len => {
                Some(Problem::BrokenTail { path: path_to(at) })
            }
            None if seen.has_extents && !seen.is_owned && tail.born() < time => {
                Some(Problem::UnlistedTail { tail })
            }
            _ => None,
        })
    }
}
