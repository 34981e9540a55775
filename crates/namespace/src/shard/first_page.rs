//! A directory's first page, kept encoded beside its cached entries. The store drops it when any of those changes.

use bytes::Buf;
use tidewater_kv::State;
use tidewater_protocol::read::Page;
use tidewater_protocol::{DirId, Entries, Time};

use super::dirs::ENTRIES;

/// Keeps the first page of the live entries. None of those that it was made from is newer than `newest`.
pub fn keep(state: &dyn State, dir: DirId, page: &Page, newest: Time) {
    ENTRIES.keep_note(state, &dir, &|| {
        [&newest.0.to_be_bytes()[..], &[page.more.into()], &page.entries.pack()].concat().into()
    });
}

/// The kept page, if all its entries were there at `time`. The caller must know that none has left since.
pub fn at(state: &dyn State, dir: DirId, time: Time) -> Option<Page> {
    let mut note = ENTRIES.note(state, &dir)?;
    let (newest, more) = (Time(note.get_u64()), note.get_u8() != 0);
    (newest <= time).then(|| Page { entries: Entries::unpack(note), more })
}
