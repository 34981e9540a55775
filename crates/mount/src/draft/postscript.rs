//! The end of a stream's note, which says how far the spool's file has grown since the note was written.
//!
//! A note is replaced as a whole, which takes room and several system calls. A postscript has a fixed length and is written
//! over in place, so it can follow each write, in a full spool too. It has the checksum of the bytes that it adds. If a power
//! cut has lost any of those, the note still holds without them.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::spool::open_own;
use super::sums::{Sums, continue_crc};

/// A marker by which it is found in the encoded note, where the bytes end, their checksum, and whether all were appended.
pub type Encoded = [u8; 21];

pub type Marker = [u8; 8];

const PIECE_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Postscript {
    marker: Marker,
    /// In the spool's file.
    pub end: u64,
    crc: u32,
    /// Whether every write was made with `O_APPEND`.
    pub only_appends: bool,
}

impl Postscript {
    /// One that adds nothing to a spool of that length.
    pub fn blank(marker: Marker, len: u64) -> Postscript {
        Postscript { marker, end: len, crc: 0, only_appends: true }
    }

    pub fn and(self, bytes: &[u8], is_append: bool) -> Postscript {
        let (end, crc) = (self.end + bytes.len() as u64, continue_crc(self.crc, bytes));
        Postscript { end, crc, only_appends: self.only_appends && is_append, ..self }
    }

    pub fn encode(self) -> Encoded {
        let Postscript { marker, end, crc, only_appends } = self;
        let parts = [&marker[..], &end.to_le_bytes(), &crc.to_le_bytes(), &[only_appends.into()]];
        parts.concat().try_into().expect("the parts have fixed lengths")
    }

    pub fn decode(bytes: Encoded) -> Postscript {
        let [marker @ .., e0, e1, e2, e3, e4, e5, e6, e7, c0, c1, c2, c3, only_appends] = bytes;
        let end = u64::from_le_bytes([e0, e1, e2, e3, e4, e5, e6, e7]);
        Postscript {
            marker,
            end,
            crc: u32::from_le_bytes([c0, c1, c2, c3]),
            only_appends: only_appends != 0,
        }
    }

    /// How far from the end of the encoded `note` it begins.
    pub fn position_in(self, note: &[u8]) -> Option<u64> {
        let at = note.windows(self.marker.len()).position(|it| it == self.marker)?;
        Some((note.len() - at) as u64)
    }

    /// Writes it over the `last` one, at that `position` of the note at `path`.
    pub fn write(self, path: &Path, position: u64, last: Postscript) -> io::Result<()> {
        let (note, mut found) =
            (open_own(path).ok_or(io::ErrorKind::NotFound)?, Encoded::default());
        let offset = note.metadata()?.len().saturating_sub(position);
        note.read_exact_at(&mut found, offset)?;
        // An attempt to replace the note may have failed only in its last step.
        if found != last.encode() {
            return Err(io::ErrorKind::NotFound.into());
        }
        note.write_all_at(&self.encode(), offset)
    }

    /// The checksums of what it adds to the `noted` bytes of `file`. Nothing if that is nothing, or is not all there.
    pub fn verify(self, file: &File, noted: u64) -> Option<Sums> {
        let (added, mut sums, mut crc): (Range<u64>, _, _) = (noted..self.end, Sums::default(), 0);
        for start in added.clone().step_by(PIECE_BYTES as usize) {
            let mut bytes = vec![0; PIECE_BYTES.min(self.end - start) as usize];
            file.read_exact_at(&mut bytes, start).ok()?;
            sums.add(start, &bytes);
            crc = continue_crc(crc, &bytes);
        }
        (!added.is_empty() && crc == self.crc).then_some(sums)
    }
}

#[test]
fn it_adds_only_bytes_that_are_all_there() {
    let file = tempfile::tempfile().unwrap();
    let postscript = Postscript::blank(*b"a marker", 4).and(b"one", true).and(b"two", false);
    assert_eq!(Postscript::decode(postscript.encode()), postscript);
    for (bytes, is_whole) in
        [("noteone", false), ("noteone\0\0\0", false), ("noteonetwo and more", true)]
    {
        file.write_all_at(bytes.as_bytes(), 0).unwrap();
        assert_eq!(postscript.verify(&file, 4).is_some(), is_whole);
    }
}
