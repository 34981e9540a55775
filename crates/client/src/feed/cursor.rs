//! A watcher's place in a directory's history, and its form as text.

use tidewater_protocol::block::hash;
use tidewater_protocol::changes::NameChange;
use tidewater_protocol::read::Listed;
use tidewater_protocol::{ClusterId, DirId, Name, Time, codec};

/// A directory at one time.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Default)]
pub struct Position {
    pub time: Time,
    /// See [`Changes::branch`](tidewater_protocol::changes::Changes::branch).
    pub branch: u64,
    /// The sum of the hashes of its entries. Where writes may have been lost, it shows whether any of these were.
    pub digest: u64,
}

impl Position {
    /// Where `changes` lead.
    pub fn after(self, changes: &[NameChange], time: Time) -> Position {
        let digest = changes.iter().fold(self.digest, |sum, NameChange { name, before, after }| {
            sum.wrapping_sub(digest_of(name, before)).wrapping_add(digest_of(name, after))
        });
        Position { time, digest, ..self }
    }
}

/// A file's id is left out, since it is redacted in several ways. Every change of a file moves its ctime.
fn digest_of(name: &Name, listed: &Option<Listed>) -> u64 {
    match listed {
        None => 0,
        Some(Listed::Directory(dir)) => hash(&codec::encode(&(name, dir))),
        Some(Listed::File(file)) => hash(&codec::encode(&(name, file.size, file.ctime))),
    }
}

/// A place to go on from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Cursor {
    pub at: Position,
    /// If only some of the changes that led there have been taken: where those began, unless from nothing, and how many.
    pub partway: Option<(Option<Position>, usize)>,
}

/// The directory that a cursor belongs to.
pub type Subject = (ClusterId, DirId);

impl Cursor {
    /// Numbers in hexadecimal. The last is a hash of the others and of the directory.
    pub fn to_text(self, subject: Subject) -> String {
        let numbers = |it: Position| [it.time.0, it.branch, it.digest];
        let mut all = Vec::from(numbers(self.at));
        if let Some((from, taken)) = self.partway {
            all.extend(from.into_iter().flat_map(numbers).chain([taken as u64]));
        }
        all.push(hash(&codec::encode(&(subject, &all))));
        Vec::from_iter(all.iter().map(|it| format!("{it:x}"))).join("-")
    }

    /// Nothing if `text` is no cursor, is damaged, or is of another directory.
    pub fn parse(text: &str, subject: Subject) -> Option<Cursor> {
        let numbers = text.trim().split('-').map(|it| u64::from_str_radix(it, 16).ok());
        let numbers: Vec<_> = numbers.collect::<Option<_>>()?;
        let position = |it: &[u64]| Position { time: Time(it[0]), branch: it[1], digest: it[2] };
        let partway = match numbers.len() {
            4 => None,
            5 => Some((None, numbers[3] as usize)),
            8 => Some((Some(position(&numbers[3..])), numbers[6] as usize)),
            _ => return None,
        };
        Some(Cursor { at: position(&numbers), partway })
            .filter(|it| it.to_text(subject) == text.trim())
    }
}

#[test]
fn a_cursor_is_good_only_whole_and_for_its_directory() {
    let (subject, at) =
        ((ClusterId(1), DirId(9)), Position { time: Time(5), branch: 6, digest: 7 });
    for partway in [None, Some((None, 2)), Some((Some(Position::default()), 3))] {
        let (cursor, text) = (Cursor { at, partway }, Cursor { at, partway }.to_text(subject));
        assert_eq!(Cursor::parse(&format!("{text}\r\n"), subject), Some(cursor));
        assert_eq!(Cursor::parse(&text, (subject.0, DirId::ROOT)), None);
        for damaged in [&text[1..], &text[..text.len() - 1], &text.replacen('5', "4", 1), ""] {
            assert_eq!(Cursor::parse(damaged, subject), None);
        }
    }
}
