//! Keeps the kernel from saying no to a write by what a lagging region shows.
//!
//! A write that reaches the mount is judged by the primary. But the kernel sends none if a lookup has found that
//! the name is missing, is taken, or is of the wrong kind. A lookup does not say which call it is for, so the mount
//! looks at its thread. If that is in a write which the answer may end, the region catches up with the primary, and
//! the name is looked up again. Reads, and writes that go through, wait for nothing.

use tidewater_client::{Kind, Name, No};
use tidewater_protocol::Access;

use super::FileSystem;
use super::detours::are_alike;
use crate::attributes::Attributes;
use crate::caller::Caller;
use crate::error::{Error, Result};
use crate::inodes::{Ino, Place};
use crate::procfs::{Action, Finding, WritingCall};
use crate::steps::{Step, trace};
use crate::walks::Round;

/// The errors of a lookup that say what the tree is like.
const DEFINITE: [i32; 2] = [libc::ENOENT, libc::EACCES];

impl FileSystem {
    /// The answer to a lookup that has `found` this at `place` in the region.
    pub(super) async fn confirm_refusal(
        &self,
        caller: &Caller,
        (parent, place): (Ino, &Place),
        found: Result<Attributes>,
    ) -> Result<Attributes> {
        let Some(call) = self.failing_call(caller, place, &found).await else { return found };
        let round = self.walks.note_possible_end(caller.thread);
        if round == Round::Second {
            return found;
        }
        let caught_up = match goes_on_in_outage(call.action, &found) {
            true => match self.desk.unless_out_of_reach(place.dir, self.client.catch_up()).await {
                Some(Ok(())) => Ok(()),
                _ => return found,
            },
            false => self.client.catch_up().await,
        };
        if let Ok(found) = found {
            self.desk.inodes.lock().forget(found.ino, 1);
        }
        self.scout.take(caller.thread);
        caught_up?;
        if round == Round::Unknown || self.path_holds(caller, &call, (parent, place)).await? {
            return self.find(caller, None, parent, place.clone()).await;
        }
        match call.action {
            // The kernel would not walk again for this lookup. It does when the primary refuses the write.
            Action::Make if call.is_end(place.name.as_bytes()) => return Err(No::NotFound.into()),
            Action::Open(flags) if !call.action.is_exclusive() => {
                self.open_again(caller, flags, Error::WALK_AGAIN);
            }
            _ => {}
        }
        let last_name = call.last_name().and_then(|name| Name::new(name).ok());
        self.walks.refuse(caller.thread, last_name.unwrap_or_else(|| place.name.clone()));
        Err(Error::WALK_AGAIN)
    }

    /// The caller's system call, if that is a write which may fail for what was `found`.
    async fn failing_call(
        &self,
        caller: &Caller,
        place: &Place,
        found: &Result<Attributes>,
    ) -> Option<WritingCall> {
        if !self.writes_from_afar || found.is_err_and(|error| !DEFINITE.contains(&error.0)) {
            return None;
        }
        let call = self.scout.writing_call_of(caller).await?;
        let is_second_walk = |(meant, _)| {
            !call.action.is_exclusive()
                && matches!(call.action, Action::Open(flags) if are_alike(meant, flags))
        };
        if found.is_ok() && self.detours.of(caller.thread).is_some_and(is_second_walk) {
            return None;
        }
        let finding = found.ok().map(|Attributes { stat, .. }| Finding {
            kind: stat.kind,
            is_writable: stat.access.allows(caller.user(), Access::WRITE),
        });
        let source = self.walks.source(caller.thread).and_then(|it| Some((it.place, it.seen?)));
        let source = source.as_ref().map(|(at, seen)| (at.name.as_bytes(), seen.is_directory));
        let may_fail = matches!(found, Err(Error(libc::EACCES)))
            || call.may_fail_at(place.name.as_bytes(), finding, source);
        may_fail.then_some(call)
    }

    /// Whether the lookups of `call` that have led to `place`, or to a rename's source, still find the same.
    async fn path_holds(
        &self,
        caller: &Caller,
        call: &WritingCall,
        (parent, place): (Ino, &Place),
    ) -> Result<bool> {
        let steps = self.walks.so_far(caller.thread).steps;
        let source = self.walks.source(caller.thread).map(|it| (it.parent, it.place.dir));
        let source = source.filter(|_| matches!(call.action, Action::Rename { .. }));
        let is_here = |it: &Step| (it.hop.dir, &it.hop.name) == (place.dir, &place.name);
        for end in source.into_iter().chain([(parent, place.dir)]) {
            // The first may be left from an earlier call, and a second walk would not replace them.
            let own = trace(&steps, end).0.into_iter().filter(|it| !is_here(it));
            let name = place.name.as_bytes();
            for step in own.skip_while(|it| !call.may_pass(it.hop.name.as_bytes(), name)) {
                if !step.is_found_by(caller.client()).await? {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }
}

/// Whether what was `found` is the answer if the primary is out of reach. Otherwise the write is refused.
///
/// A link may lead to another file system. And an error makes the kernel drop the name: if that is a directory's,
/// `getcwd` would fail in it, and what is mounted below it would be detached.
fn goes_on_in_outage(action: Action, found: &Result<Attributes>) -> bool {
    let follows = matches!(action, Action::Open(_) | Action::Truncate) && !action.is_exclusive();
    let kind = found.ok().map(|it| it.stat.kind);
    action.may_only_read()
        || kind == Some(Kind::Directory)
        || (follows && kind == Some(Kind::Symlink))
}
