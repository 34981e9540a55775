//! Checksums of what a spool has written to its file, taken before the bytes go there.
//!
//! Linux reports a failed write-back only to `fsync`, and then drops the pages as if they were clean. So a spool's file
//! can give zeros, or old bytes, with no error.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest, crc32_iscsi};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidewater_protocol::codec::{self, Added};

use super::postscript::{Encoded, Postscript};

/// No piece crosses a multiple of this. A short read checks its whole piece, and a TiB takes 4 million pieces. A guess.
const MAX_PIECE_BYTES: u64 = 256 << 10;

/// By where they begin. No two overlap.
#[derive(Default, Clone, PartialEq, Serialize, Deserialize)]
pub struct Sums(BTreeMap<u64, (u32, Sum)>);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Sum {
    Crc(u32),
    /// An earlier release has spooled it, or it was to change after its note was written.
    Unknown,
    Damaged,
}

/// A part of the file that has one checksum.
pub struct Piece {
    pub range: Range<u64>,
    sum: Sum,
}

/// The checksum of the bytes that have `crc`, with more `bytes` after them.
pub fn continue_crc(crc: u32, bytes: &[u8]) -> u32 {
    let mut digest = Digest::new_with_init_state(CrcAlgorithm::Crc32Iscsi, (!crc).into());
    digest.update(bytes);
    digest.finalize() as u32
}

impl Piece {
    pub fn len(&self) -> usize {
        (self.range.end - self.range.start) as usize
    }

    /// Gives `EIO` unless the file has the bytes that were written.
    pub fn read(&self, file: &File) -> io::Result<Bytes> {
        let mut bytes = vec![0; self.len()];
        file.read_exact_at(&mut bytes, self.range.start)?;
        match [Sum::Unknown, Sum::Crc(crc32_iscsi(&bytes))].contains(&self.sum) {
            true => Ok(bytes.into()),
            false => Err(io::Error::from_raw_os_error(libc::EIO)),
        }
    }

    pub fn split(&self, file: &File, offset: u64) -> [Piece; 2] {
        let (Range { start, end }, bytes) = (self.range.clone(), self.read(file));
        [start..offset, offset..end].map(|range| {
            let crc = |it: &Bytes| Sum::Crc(crc32_iscsi(&it[super::held::within(start, &range)]));
            Piece { sum: bytes.as_ref().map_or(Sum::Damaged, crc), range }
        })
    }
}

impl Sums {
    /// For a file of that length that has none.
    pub fn unknown(len: u64) -> Sums {
        let piece = |at: u64| (at, ((len - at).min(MAX_PIECE_BYTES) as u32, Sum::Unknown));
        Sums((0..len).step_by(MAX_PIECE_BYTES as usize).map(piece).collect())
    }

    /// Those that overlap `range`, in order. If that is empty, the one that has bytes on both sides of it.
    pub fn pieces(&self, range: Range<u64>) -> impl Iterator<Item = Piece> {
        let first = self.0.range(..range.start).next_back().map_or(range.start, |(&at, _)| at);
        let all = self.0.range(first..range.end);
        all.map(|(&at, &(len, sum))| Piece { range: at..at + u64::from(len), sum })
            .filter(move |it| it.range.end > range.start)
    }

    pub fn insert(&mut self, piece: Piece) {
        self.0.insert(piece.range.start, (piece.len() as u32, piece.sum));
    }

    /// Takes in bytes that no piece overlaps.
    pub fn add(&mut self, mut offset: u64, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let before = offset % MAX_PIECE_BYTES;
            let (part, rest) = bytes.split_at(bytes.len().min((MAX_PIECE_BYTES - before) as usize));
            match self.0.range_mut(offset - before..offset).next_back() {
                Some((at, (len, Sum::Crc(crc)))) if at + u64::from(*len) == offset => {
                    (*len, *crc) = (*len + part.len() as u32, continue_crc(*crc, part));
                }
                _ => _ = self.0.insert(offset, (part.len() as u32, Sum::Crc(crc32_iscsi(part)))),
            }
            (offset, bytes) = (offset + part.len() as u64, rest);
        }
    }

    /// Gives up the checksums that a change of `range` would break. Returns whether there were any.
    pub fn waive(&mut self, range: Range<u64>) -> bool {
        let known: Vec<_> = self.pieces(range).filter(|it| it.sum != Sum::Unknown).collect();
        known
            .iter()
            .for_each(|it| self.insert(Piece { range: it.range.clone(), sum: Sum::Unknown }));
        !known.is_empty()
    }

    pub fn merge(&mut self, other: Sums) {
        self.0.extend(other.0);
    }

    /// Drops those within `range`. No piece may cross its ends.
    pub fn remove(&mut self, range: Range<u64>) {
        self.0.extract_if(range, |_, _| true).for_each(drop);
    }
}

/// A note with its own checksum, and those of its spool. Without them it is encoded as the note alone.
#[derive(Serialize, Deserialize)]
struct Sealed<T> {
    note: T,
    #[serde(default, with = "Added::<5200>")]
    seal: Option<(u32, Sums)>,
    /// It changes after the note is written, so the seal leaves it out.
    #[serde(default, with = "Added::<920>")]
    postscript: Encoded,
}

fn checksum(note: &impl Serialize, sums: &Sums) -> u32 {
    crc32_iscsi(&codec::encode(&(note, sums)))
}

/// A note is encoded as a message is, so that its versions keep their forks.
pub fn seal(note: &impl Serialize, sums: &Sums) -> Vec<u8> {
    seal_with(note, sums, Encoded::default())
}

pub fn seal_with(note: &impl Serialize, sums: &Sums, postscript: Encoded) -> Vec<u8> {
    codec::as_message(|| {
        codec::encode(&Sealed {
            note,
            seal: Some((checksum(note, sums), sums.clone())),
            postscript,
        })
    })
}

/// Nothing if the note is damaged. That of an earlier release has no checksums.
pub fn unseal<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<(T, Option<Sums>)> {
    unseal_with(bytes).map(|(note, sums, _)| (note, sums))
}

pub fn unseal_with<T: Serialize + DeserializeOwned>(
    bytes: &[u8],
) -> Option<(T, Option<Sums>, Postscript)> {
    codec::as_message(|| {
        let Sealed { note, seal, postscript } = codec::decode(bytes).ok()?;
        let is_sound = seal.as_ref().is_none_or(|(crc, sums)| *crc == checksum(&note, sums));
        is_sound.then(|| (note, seal.map(|(_, sums)| sums), Postscript::decode(postscript)))
    })
}

#[test]
fn a_version_in_a_note_keeps_its_fork() {
    use tidewater_protocol::{FileId, Fork, Version};
    let version = Version { fork: Some(Fork(7)), ..Version::first(FileId([0; 16]), None, 1) };
    assert_eq!(unseal::<Version>(&seal(&version, &Sums::default())).unwrap().0.fork, version.fork);
}

#[test]
fn a_note_opens_with_its_sums_or_without_any_but_not_if_it_is_damaged() {
    let (note, mut sums) = ((3u32, "note".to_owned()), Sums::default());
    sums.add(7, b"bytes");
    let mut sealed = seal(&note, &sums);
    assert!(unseal(&sealed) == Some((note.clone(), Some(sums))));
    assert!(unseal(&codec::encode(&note)) == Some((note.clone(), None)));
    sealed[3] ^= 1;
    assert!(unseal::<(u32, String)>(&sealed).is_none());
}

#[test]
fn a_piece_and_its_halves_give_the_bytes_that_were_written_or_an_error() {
    let (file, mut sums) = (tempfile::tempfile().unwrap(), Sums::default());
    let bytes: Vec<_> = (0..MAX_PIECE_BYTES + 9000).map(|it| (it % 251) as u8).collect();
    file.write_all_at(&bytes, 0).unwrap();
    bytes.chunks(5000).zip((0..).step_by(5000)).for_each(|(part, at)| sums.add(at, part));
    let [first, second] = &sums.pieces(0..u64::MAX).collect::<Vec<_>>()[..] else { panic!() };
    let [left, right] = first.split(&file, 100);
    assert_eq!([&left, &right, second].map(|it| it.read(&file).unwrap()).concat(), bytes);
    file.write_all_at(&[0], 1).unwrap();
    assert!(left.read(&file).is_err() && right.read(&file).is_ok());
    assert!(first.split(&file, 100).iter().all(|it| it.read(&file).is_err()));
}
