//! Having the lookup of an open name its file, in one of this client's [slots](tidewater_protocol::noted) at that replica set.
//!
//! The file stays there until it is closed, or has got into the list of lasting files. The next lookup at that set then
//! empties the slot on its way. If none comes, a call of its own does. An open that finds every slot taken, or a cluster that
//! has none, names its file as in [`crate::open_files`].

use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use smallvec::SmallVec;
use tidewater_protocol::noted::{self, Finding, Named, Note, Noted};
use tidewater_protocol::{ClientId, FileId, GroupId, NodeId};
use tokio::time::{Instant, sleep};

use crate::open_files::LONGEST_PAUSE;
use crate::pins::Pins;
use crate::retry::Purpose;
use crate::walk::Walk;
use crate::{Client, Result};

/// A client has so many at each set. Further opens share a list, which is cheap for so busy a client. A guess.
const MAX_SLOTS: usize = 8;

#[derive(Default)]
pub(crate) struct Slots(Mutex<SmallVec<[Slot; 1]>>);

struct Slot {
    /// The first node of its set, and a group of that set.
    set: NodeId,
    group: GroupId,
    last_note: Note,
    /// The open that needs it, and when that had its file.
    tenant: Weak<OnceLock<Instant>>,
    /// Whether some node may have a file in it.
    is_filled: bool,
    /// Whether a call of its own is on its way to empty it.
    is_emptying: bool,
}

/// Keeps a file in its slot.
pub(crate) struct Tenant {
    file: FileId,
    opened: Arc<OnceLock<Instant>>,
}

impl Tenant {
    /// Notes that `file` was `opened` then. Nothing if the slot has another.
    pub fn settle(self, file: FileId, opened: Instant) -> Option<Tenant> {
        (self.file == file && self.opened.set(opened).is_ok()).then_some(self)
    }
}

impl Slot {
    fn is_free(&self, pins: &Pins) -> bool {
        self.tenant.upgrade().is_none_or(|it| it.get().is_some_and(|&it| pins.is_listed(it)))
    }

    fn next_note(&mut self) -> Note {
        self.last_note.serial += 1;
        self.last_note
    }
}

impl Slots {
    pub fn are_empty(&self) -> bool {
        self.0.lock().iter().all(|it| !it.is_filled)
    }

    /// A note has been answered, and has put no file in its slot.
    fn handle_emptied(&self, note: Note) {
        let mut slots = self.0.lock();
        slots.iter_mut().filter(|it| it.last_note == note).for_each(|it| it.is_filled = false);
    }
}

/// Sees to it that a slot is emptied in the end, even if the open that fills it fails or is dropped.
struct Filling<'a>(&'a Client);

impl Drop for Filling<'_> {
    fn drop(&mut self) {
        if !self.0.shared.pins.slots.are_empty() {
            self.0.mind_slots();
        }
    }
}

impl Client {
    /// The note for a lookup in `group` if it needs one, and whether the slot was filled. With a `tenant` it may fill the slot.
    fn note_for(
        &self,
        group: GroupId,
        tenant: Option<&Arc<OnceLock<Instant>>>,
    ) -> Option<(Note, bool)> {
        let pins = &self.shared.pins;
        if tenant.is_none() && pins.slots.are_empty() {
            return None;
        }
        let map = Some(self.map()).filter(|map| map.level >= noted::LEVEL)?;
        let set = map.replicas(group, self.region())[0];
        let mut slots = pins.slots.0.lock();
        let of_set = || slots.iter().enumerate().filter(|(_, it)| it.set == set);
        let free = of_set().filter(|(_, it)| it.is_free(pins)).max_by_key(|(_, it)| it.is_filled);
        let index = match free {
            Some((index, _)) => index,
            None if tenant.is_none() || of_set().count() == MAX_SLOTS => return None,
            None => {
                let last_note = Note { slot: ClientId(self.env().random()), serial: 0 };
                let (tenant, is_filled, is_emptying) = Default::default();
                slots.push(Slot { set, group, last_note, tenant, is_filled, is_emptying });
                slots.len() - 1
            }
        };
        let slot = &mut slots[index];
        let was_filled = slot.is_filled;
        if let Some(tenant) = tenant {
            (slot.group, slot.tenant, slot.is_filled) = (group, Arc::downgrade(tenant), true);
        }
        slot.is_filled.then(|| (slot.next_note(), was_filled))
    }

    /// Empties the slots that nobody needs, in the background. What fails is tried again after a pause.
    pub(crate) fn empty_slots(&self) {
        let pins = &self.shared.pins;
        let mut slots = pins.slots.0.lock();
        for (index, slot) in slots.iter_mut().enumerate() {
            if slot.is_filled && !slot.is_emptying && slot.is_free(pins) {
                slot.is_emptying = true;
                let (client, group, note) = (self.clone(), slot.group, slot.next_note());
                self.env().spawn(async move {
                    let slots = &client.shared.pins.slots;
                    match client.call_replica(group, &note).await {
                        Ok(()) => slots.handle_emptied(note),
                        Err(_) => sleep(LONGEST_PAUSE).await,
                    }
                    slots.0.lock()[index].is_emptying = false;
                });
            }
        }
    }
}

impl Walk<'_> {
    /// Like [`Walk::send`], but the lookup takes a note along if there is one.
    pub async fn send_lookup<L: Finding>(&self, group: GroupId, lookup: &L) -> Result<L::Reply> {
        let (client, min_size) = (self.client, self.names_from);
        *self.tenant.lock() = None;
        let opened = min_size.map(|_| Arc::default());
        let note = (self.purpose == Purpose::Read).then(|| client.note_for(group, opened.as_ref()));
        let Some((note, was_filled)) = note.flatten() else {
            return self.send(group, lookup).await;
        };
        let _filling = min_size.map(|_| Filling(client));
        let call = Noted { note, was_filled, min_size, lookup: lookup.clone() };
        let Named { is_named, reply } = self.send(group, &call).await?;
        match L::file_to_name(&reply, min_size) {
            Some(file) if is_named => {
                *self.tenant.lock() = opened.map(|it| Tenant { file, opened: it })
            }
            Some(_) => {}
            None => client.shared.pins.slots.handle_emptied(note),
        }
        Ok(reply)
    }
}
