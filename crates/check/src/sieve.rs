//! Finding the files that are worth a closer look, in a few bytes for each.
//!
//! Each row that mentions a file leaves a short note. Once the notes are sorted, those of one file lie
//! together, and must add up.

use std::collections::BTreeMap;

use tidewater_blocks::crc32c;
use tidewater_protocol::inspect::Row;
use tidewater_protocol::{
    Contents, Entry, FileId, HashSet, Layout, MAX_REPEATED_SPANS, Time, codec,
};

/// The notes are in this many piles, which are sorted one at a time.
const PILES: u64 = 256;

/// A pile grows by this many notes. One that doubled would take up to twice the room that it needs.
const SHEAF_NOTES: usize = 768;

/// A checksum of what an entry and a record must agree on. It is bytes, so that a note has no padding.
type Digest = [u8; 4];

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Note {
    /// An entry of the instant that needs no record.
    Whole,
    /// An entry of the instant whose bytes do not match their checksum.
    Garbled,
    /// An entry of the instant that needs a record.
    Stored(Digest),
    Record(Digest),
    /// Something that may own a record, at another time.
    Owner,
}

pub type Suspects = HashSet<FileId>;

pub struct SuspectFilter {
    time: Time,
    piles: BTreeMap<u64, Vec<Vec<(FileId, Note)>>>,
}

impl SuspectFilter {
    pub fn at(time: Time) -> SuspectFilter {
        SuspectFilter { time, piles: BTreeMap::new() }
    }

    pub fn add(&mut self, row: &Row) {
        match row {
            Row::Entry { found, until, .. } => {
                let Entry::File(file) = &found.entry else { return };
                if (found.since..*until).contains(&self.time) {
                    self.note(file.id, Note::of(&file.contents));
                } else if matches!(file.contents, Contents::Stored(_)) {
                    self.note(file.id, Note::Owner);
                }
            }
            // The entry of so young a file may be on a shard that was read before it was saved.
            Row::Record { file, .. } if file.born() > self.time => {}
            Row::Record { file, layout, .. } => {
                let repeated = Some(layout).filter(|it| it.spans.len() <= MAX_REPEATED_SPANS);
                self.note(*file, Note::Record(digest(layout.size(), repeated)));
            }
            Row::Unrelayed(file) => self.note(*file, Note::Owner),
            Row::Extent { extent, .. } => {
                if let Some((id, stored)) = extent.record().filter(|it| it.0.born() <= self.time) {
                    self.note(id, Note::Stored(digest(stored.size, stored.layout.as_ref())));
                }
            }
            Row::Dir { .. } | Row::Link { .. } => {}
        }
    }

    fn note(&mut self, file: FileId, note: Note) {
        let pile = self.piles.entry(file.random() % PILES).or_default();
        if pile.last().is_none_or(|sheaf| sheaf.len() == SHEAF_NOTES) {
            pile.push(Vec::with_capacity(SHEAF_NOTES));
        }
        let last = pile.len() - 1;
        pile[last].push((file, note));
    }

    /// The files whose notes do not add up.
    pub fn suspects(self) -> Suspects {
        let mut suspects = HashSet::default();
        for mut pile in self.piles.into_values().map(|sheaves| sheaves.concat()) {
            pile.sort_unstable();
            let files = pile.chunk_by(|a, b| a.0 == b.0);
            suspects.extend(files.filter(|notes| !add_up(notes)).map(|notes| notes[0].0));
        }
        suspects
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
        [(_, Note::Stored(wanted)), (_, Note::Record(recorded))] => wanted == recorded,
        [(_, Note::Record(_))] => owners > 0,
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
