//! Finding the files that are worth a closer look, in a few bytes of disk for each.
//!
//! Each row that mentions a file leaves a short note. Once the notes are sorted, those of one file lie
//! together, and must add up.

use std::io;

use serde::{Deserialize, Serialize};
use tidewater_blocks::crc32c;
use tidewater_protocol::inspect::Row;
use tidewater_protocol::{
    Contents, Entry, FileId, HashSet, Layout, MAX_REPEATED_SPANS, Time, codec,
};

use crate::MAX_SUSPECTS;
use crate::piles::{Piles, Spill};

/// A checksum of what an entry and a record must agree on. It is bytes, so that a note has no padding.
type Digest = [u8; 4];

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Note {
    /// An entry of the instant that needs no record.
    Whole,
    /// An entry of the instant whose bytes do not match their checksum.
    Garbled,
    /// An entry of the instant that needs a record.
    Stored(Digest),
    /// An extent that needs a record. Any number may share one.
    Extent(Digest),
    /// A record, and whether its owner has let go.
    Record(Digest, bool),
    /// Something that may own a record, at another time.
    Owner,
}

pub type Suspects = HashSet<FileId>;

#[derive(Default, Serialize, Deserialize)]
pub struct SuspectFilter(Piles<(FileId, Note)>);

impl SuspectFilter {
    /// Takes a row for the tree of the instant `time`.
    pub fn add(&mut self, spill: &mut Spill, time: Time, row: &Row) -> io::Result<()> {
        note_of(row, time).map_or(Ok(()), |note| self.0.add(spill, note.0.random(), note))
    }

    pub fn flush(&mut self, spill: &mut Spill) -> io::Result<()> {
        self.0.flush(spill)
    }

    /// The files whose notes do not add up, or [`MAX_SUSPECTS`] of them.
    pub async fn suspects(&self, spill: &Spill) -> io::Result<Suspects> {
        let (mut suspects, mut notes) = (HashSet::default(), Vec::new());
        for pile in self.0.all() {
            notes.clear();
            pile.read(spill, |note| notes.push(note)).await?;
            notes.sort_unstable();
            notes.dedup_by(|a, b| a == b && matches!(a.1, Note::Extent(_)));
            let odd = notes.chunk_by(|a, b| a.0 == b.0).filter(|notes| !add_up(notes));
            suspects.extend(odd.map(|notes| notes[0].0).take(MAX_SUSPECTS - suspects.len()));
        }
        Ok(suspects)
    }
}

fn note_of(row: &Row, time: Time) -> Option<(FileId, Note)> {
    match row {
        Row::Entry { found, until, .. } => {
            let Entry::File(file) = &found.entry else { return None };
            match (found.since..*until).contains(&time) {
                true => Some((file.id, Note::of(&file.contents))),
                false => Some((file.whole_record()?, Note::Owner)),
            }
        }
        // The entry of so young a file may be on a shard that was read before it was saved.
        Row::Record { file, .. } if file.born() > time => None,
        Row::Record { file, layout, is_let_go, .. } => {
            let repeated = Some(layout).filter(|it| it.spans.len() <= MAX_REPEATED_SPANS);
            Some((*file, Note::Record(digest(layout.size(), repeated), *is_let_go)))
        }
        Row::Unrelayed(file) => Some((*file, Note::Owner)),
        Row::Extent { extent, .. } => {
            let (id, stored) = extent.record().filter(|(id, _)| id.born() <= time)?;
            Some((id, Note::Extent(digest(stored.size, stored.layout.as_ref()))))
        }
        Row::Dir { .. } | Row::Link { .. } | Row::HardLinks { .. } => None,
    }
}

impl Note {
    fn of(contents: &Contents) -> Note {
        match contents {
            Contents::Stored(stored) => Note::Stored(digest(stored.size, stored.layout.as_ref())),
            Contents::Inline { bytes, crc } if crc32c(bytes) != *crc => Note::Garbled,
            _ => Note::Whole,
        }
    }
}

fn add_up(notes: &[(FileId, Note)]) -> bool {
    let owners = notes.iter().filter(|(_, note)| *note == Note::Owner).count();
    match notes[..notes.len() - owners] {
        [] | [(_, Note::Whole)] => true,
        // A patched file's entry has the id of its own record.
        [(_, Note::Stored(wanted) | Note::Extent(wanted)), (_, Note::Record(recorded, _))]
        | [(_, Note::Whole), (_, Note::Extent(wanted)), (_, Note::Record(recorded, _))] => {
            wanted == recorded
        }
        [(_, Note::Stored(own)), (_, Note::Extent(shared)), (_, Note::Record(recorded, false))] => {
            [own, shared] == [recorded; 2]
        }
        [(_, Note::Record(..))] => owners > 0,
        _ => false,
    }
}

fn digest(size: u64, layout: Option<&Layout>) -> Digest {
    let mut bytes = size.to_le_bytes().to_vec();
    if let Some(layout) = layout {
        codec::encode_into(layout, &mut bytes);
    }
    crc32c(&bytes).to_le_bytes()
}
