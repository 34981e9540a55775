//! The files that [noted lookups](tidewater_protocol::noted) have named.
//!
//! Nearly every slot is emptied within a moment, so a name only waits in a queue. One that is still in its slot after
//! [`REST`] becomes a list like any other, which is stored and pinned. Only the node that the client called has its
//! connection. The other nodes learn of the client's end from that node, as they do for an inherited list.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_net::{Context, Line, Router, highest_of_majority};
use tidewater_protocol::noted::{Finding, Named, Note, Noted};
use tidewater_protocol::read::Lookup;
use tidewater_protocol::{FileId, Role, RpcError, call};
use tokio::time::{Instant, timeout};

use super::recent::Recent;
use super::stored::REST;
use super::{Key, OpenFiles, Uid};
use crate::node::Node;

/// How long a handler waits for most of its set. The client then names the file itself, and may try other sets.
/// With 100 ms, those calls fed an overload. A peer that is silent is given up sooner.
const TIMEOUT: Duration = Duration::from_secs(1);

/// A note as one node passes it to another, with the file that the slot has taken.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Filled {
    user: Uid,
    note: Note,
    pub file: Option<FileId>,
}

/// Tells a node of the caller's set what has become of some slots.
#[derive(Serialize, Deserialize)]
pub struct ShareSlots(pub Vec<Filled>);
call!(ShareSlots => ());

#[derive(Default)]
pub(super) struct Slots {
    latest: Recent<Slot>,
    /// Oldest first.
    names: VecDeque<Name>,
}

#[derive(Default)]
struct Slot {
    /// Twice that of the note. The odd number after it stands for the client's hanging up.
    serial: u64,
    /// The client's connection, if the file was named to this node.
    line: Option<Line>,
}

#[derive(Clone, Copy)]
pub(super) struct Name {
    pub key: Key,
    pub serial: u64,
    pub file: FileId,
    pub came: Instant,
}

impl Slots {
    fn fill(&mut self, filled: Filled, line: Option<&Line>, came: Instant) {
        let Filled { user, note: Note { slot, serial }, file } = filled;
        let (key, serial) = ((user, slot), serial.saturating_mul(2));
        let latest = self.latest.entry(key);
        if serial > latest.serial {
            *latest = Slot { serial, line: None };
        }
        // Calls can overtake each other. A repeated lookup may find another file, and the client may take either answer.
        if let Some(file) = file.filter(|_| serial == latest.serial) {
            latest.line = line.cloned().or(latest.line.take());
            self.names.push_back(Name { key, serial, file, came });
        }
    }

    /// Lists with a lower serial are void. So is the last one of a client that has hung up.
    pub fn serial_of(&mut self, key: Key) -> u64 {
        let has_hung_up = |slot: &Slot| slot.line.as_ref().is_some_and(Line::has_hung_up);
        self.latest.get(key).map_or(0, |slot| slot.serial | u64::from(has_hung_up(slot)))
    }

    /// Whether another node's [`Slots::serial_of`] voids the list with `serial`. A client may have hung up on that node
    /// and sent the same note here, so a node whose connection stands takes nobody's word for the client's end.
    pub fn is_voided_by(&mut self, key: Key, serial: u64, theirs: u64) -> bool {
        let line = self.latest.get(key).and_then(|it| it.line.as_ref());
        theirs > serial | u64::from(line.is_some_and(Line::is_open))
    }

    /// The files in the queue that are wanted, unless their names are void.
    pub fn waiting(&mut self, is_wanted: impl Fn(&FileId) -> bool) -> Vec<FileId> {
        let wanted: Vec<_> = self.names.iter().filter(|it| is_wanted(&it.file)).copied().collect();
        wanted.iter().filter(|it| self.serial_of(it.key) <= it.serial).map(|it| it.file).collect()
    }

    /// Takes the names that have rested out of the queue, and returns those that are not void.
    pub fn take_rested(&mut self, now: Instant) -> Vec<Name> {
        let mut rested = Vec::new();
        while let Some(name) = self.names.pop_front_if(|it| now - it.came >= REST) {
            if self.serial_of(name.key) <= name.serial {
                rested.push(name);
            }
        }
        rested
    }
}

impl OpenFiles {
    pub fn take_shared(&self, ShareSlots(shared): &ShareSlots, now: Instant) {
        let mut slots = self.slots.lock();
        shared.iter().for_each(|&filled| slots.fill(filled, None, now));
    }
}

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, |node, context, call| noted(node, context, call, Node::query_by_id::<Lookup>));
    router.on(node, |node, context, call| noted(node, context, call, Node::by_path::<Lookup>));
    router.on(node, async |node: Arc<Node>, context: Context, note: Note| {
        node.share_note(&context.role, &context.line, &note.into(), None).await;
        Ok(())
    });
    router.on(node, async |node: Arc<Node>, _, shared: ShareSlots| {
        node.open_files.take_shared(&shared, Instant::now());
        Ok(())
    });
    let node = node.clone();
    router.on_notice(move |_, shared| node.open_files.take_shared(&shared, Instant::now()));
}

async fn noted<L: Finding, F: Future<Output = Result<L::Reply, RpcError>>>(
    node: Arc<Node>,
    context: Context,
    call: Noted<L>,
    look_up: impl FnOnce(Arc<Node>, Context, L) -> F,
) -> Result<Named<L::Reply>, RpcError> {
    let ((head, lookup), role, line) =
        (call.into_parts(), context.role.clone(), context.line.clone());
    let reply = look_up(node.clone(), context, lookup).await?;
    let file = L::file_to_name(&reply, head.min_size);
    Ok(Named { is_named: node.share_note(&role, &line, &head, file).await, reply })
}

impl Node {
    /// Takes a client's note. The slot takes no file if the client's connection is over, since nothing would then tell
    /// of the client's end.
    pub(super) fn take_note(
        &self,
        (role, line): (&Role, &Line),
        note: Note,
        file: Option<FileId>,
        now: Instant,
    ) -> Filled {
        let file = file.filter(|file| line.is_open() && self.shards.contains(file.home()));
        let filled = Filled { user: role.user().map(|user| user.uid), note, file };
        self.open_files.slots.lock().fill(filled, Some(line), now);
        filled
    }

    /// The same, and tells the set over connections. Says whether most of it have `file`.
    async fn share_note(
        self: Arc<Self>,
        role: &Role,
        line: &Line,
        head: &Noted<()>,
        file: Option<FileId>,
    ) -> bool {
        let filled = self.take_note((role, line.connection()), head.note, file, Instant::now());
        let (call, set) = (ShareSlots(vec![filled]), self.own_set());
        if filled.file.is_none() {
            let others = set.into_iter().filter(|&id| head.was_filled && id != self.id);
            others.flat_map(|id| self.peer(id)).for_each(|peer| _ = peer.notify(&call));
            return false;
        }
        let tell = async |id| match id == self.id {
            true => Ok::<_, RpcError>(()),
            false => self.call_peer(self.peer(id)?, &call).await,
        };
        let shared = highest_of_majority(set.into_iter().map(tell).collect());
        Box::pin(timeout(TIMEOUT, shared)).await == Ok(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::ClientId;

    use super::*;

    /// The files that are left of these notes for one slot, each a serial and what its lookup found.
    fn left_of(notes: &[(u64, Option<u8>)]) -> Vec<u8> {
        let (mut slots, now) = (Slots::default(), Instant::now());
        for &(serial, file) in notes {
            let (note, file) =
                (Note { slot: ClientId(1), serial }, file.map(|it| FileId([it; 16])));
            slots.fill(Filled { user: None, note, file }, None, now);
        }
        assert!(slots.take_rested(now + REST / 2).is_empty());
        let waiting = slots.waiting(|_| true);
        assert!(slots.take_rested(now + REST).iter().map(|it| &it.file).eq(&waiting));
        waiting.iter().map(|it| it.0[0]).collect()
    }

    #[test]
    fn a_slot_keeps_what_any_copy_of_its_latest_note_has_found() {
        assert_eq!(left_of(&[(1, Some(1)), (2, Some(2))]), [2]);
        assert_eq!(left_of(&[(2, Some(2)), (1, None)]), [2]);
        assert_eq!(left_of(&[(2, None), (1, Some(1))]), []);
        assert_eq!(left_of(&[(1, Some(1)), (1, None), (1, Some(2))]), [1, 2]);
    }
}
