//! Naming an open file within the lookup that finds it, so that an open takes one request.
//!
//! A client has one *slot* at each replica set, which holds the file that it has opened there last. A [`Note`] empties the
//! slot, and may have it take the file that its lookup finds. The node tells its peers, and replies once most of the set
//! know. A file that stays in a slot is kept like one in a [`NameOpenFiles`](crate::read::NameOpenFiles).

use serde::{Deserialize, Serialize};

use crate::by_path::{ByPath, Walked};
use crate::format::Level;
use crate::read::{Answer, Found, Lookup};
use crate::{Call, ClientId, Entry, FileId, Method, call};

/// Every node of a cluster at this level takes notes.
pub const LEVEL: Level = Level(3);

/// Empties a slot. As a call of its own, it goes to any node of the slot's set.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    /// An id that its client uses for nothing else.
    pub slot: ClientId,
    /// It rises with each note, and so voids the earlier ones.
    pub serial: u64,
}
call!(Note => ());

/// A lookup with a note.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Noted<L> {
    /// The note.
    pub note: Note,
    /// Whether an earlier note may have left a file in the slot. The whole set is then told of this one.
    pub was_filled: bool,
    /// The slot takes the file that is found, if that has at least so many bytes.
    pub min_size: Option<u64>,
    /// The lookup.
    pub lookup: L,
}

/// The reply to [`Noted`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Named<R> {
    /// Whether most of the set have the file in the slot. If not, some still may.
    pub is_named: bool,
    /// The reply to the lookup.
    pub reply: R,
}

/// A call that finds one entry.
pub trait Finding: Call + Clone {
    /// Its method when it has a note.
    const NOTED: Method;

    /// The answer in its reply, if there is one.
    fn answer(reply: &Self::Reply) -> Option<&Answer<Found>>;

    /// The file that a slot takes for `reply`. Bytes that are in the entry need no keeping.
    fn file_to_name(reply: &Self::Reply, min_size: Option<u64>) -> Option<FileId> {
        let Entry::File(file) = &Self::answer(reply)?.value.as_ref().ok()?.entry else {
            return None;
        };
        (file.size() >= min_size? && file.records().next().is_some()).then_some(file.id)
    }
}

impl Finding for Lookup {
    const NOTED: Method = Method::NotedLookup;
    fn answer(reply: &Answer<Found>) -> Option<&Answer<Found>> {
        Some(reply)
    }
}

impl Finding for ByPath<Lookup> {
    const NOTED: Method = Method::NotedLookupByPath;
    fn answer(reply: &Walked<Found>) -> Option<&Answer<Found>> {
        reply.answer.as_ref()
    }
}

impl<L: Finding> Call for Noted<L> {
    const METHOD: Method = L::NOTED;
    type Reply = Named<L::Reply>;
}
crate::pin_call!(Noted<Lookup>);
crate::pin_call!(Noted<ByPath<Lookup>>);

impl<L> Noted<L> {
    /// Parts the lookup from the rest.
    pub fn into_parts(self) -> (Noted<()>, L) {
        let Noted { note, was_filled, min_size, lookup } = self;
        (Noted { note, was_filled, min_size, lookup: () }, lookup)
    }
}

impl From<Note> for Noted<()> {
    fn from(note: Note) -> Noted<()> {
        Noted { note, was_filled: true, min_size: None, lookup: () }
    }
}

impl Noted<()> {
    /// Takes the encoding of a [`Noted`] apart. The second half is a message of its own, the lookup's.
    pub fn split(message: &[u8]) -> Option<(Noted<()>, &[u8])> {
        postcard::take_from_bytes(message).ok()
    }
}

#[test]
fn the_lookup_of_a_noted_call_is_a_message_of_its_own() {
    use crate::codec::encode_message;

    let lookup = Lookup { is_of_walk: true, ..tidewater_formats::example() };
    let (note, min_size) = (Note { slot: ClientId(u64::MAX), serial: 7 }, Some(1 << 20));
    let message =
        encode_message(&Noted { note, was_filled: true, min_size, lookup: lookup.clone() });
    let head = Noted { note, was_filled: true, min_size, lookup: () };
    assert_eq!(Noted::split(&message), Some((head, &encode_message(&lookup)[..])));
}
