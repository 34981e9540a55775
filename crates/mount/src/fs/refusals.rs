//! Keeps the kernel from saying no to a write by what a lagging region shows.
//!
//! A write that reaches the mount is judged by the primary. But the kernel sends none if a lookup has found that
//! the name is missing, is taken, or is of the wrong kind. A lookup does not say which call it is for, so the mount
//! looks at its thread. If that is in a write which the answer may end, the region catches up with the primary, and
//! the name is looked up again. Reads, and writes that go through, wait for nothing.
//!
//! If the call or its paths cannot be seen, any answer may end a write. The region then catches up before its walk.

use tidewater_client::{DirId, FsError, Kind, Name, Passed};
use tidewater_protocol::Access;

use super::FileSystem;
use super::detours::are_alike;
use crate::attributes::Attributes;
use crate::caller::Caller;
use crate::error::{Error, Result};
use crate::inodes::{Ino, Place, number_of};
use crate::procfs::{Action, Finding, WritingCall};
use crate::scout::Trail;
use crate::steps::{Step, is_found_by, trace};
use crate::walks::Round;

/// The errors of a lookup that say what the tree is like.
const DEFINITE: [i32; 2] = [libc::ENOENT, libc::EACCES];

impl FileSystem {
    /// Finds what is at `place`, as recently as the caller's system call needs.
    pub(super) async fn find_for_call(
        &self,
        caller: &Caller,
        trail: Option<Trail>,
        (parent, place): (Ino, &Place),
    ) -> Result<Attributes> {
        if !self.writes_from_afar() {
            return self.find(caller, trail, parent, place.clone()).await;
        }
        let call = self.scout.writing_call_of(caller).await;
        if call.is_none() && caller.may_be_writing().await {
            return Box::pin(self.find_for_unseen(caller, (parent, place))).await;
        }
        let has_caught_up = trail.as_ref().is_some_and(|it| it.has_caught_up);
        let known = self.draft_table.inodes.lock().number_at(place);
        let found =
            self.find(caller, trail.filter(|_| !has_caught_up), parent, place.clone()).await;
        let Some(call) = call else { return found };
        if has_caught_up {
            self.walks.note_caught_up(caller.thread);
        } else if let Some(found) = found.ok().filter(|it| Some(it.ino) == known) {
            Box::pin(self.prepare_create(caller, &call, found)).await;
        }
        let call = self.half_of_link(caller, &call, (parent, place)).unwrap_or(call);
        let confirming =
            self.confirm_refusal(caller, (&call, has_caught_up), (parent, place), found);
        let found = Box::pin(confirming).await;
        // The kernel takes no notice of an error for a name that it had, and asks again.
        let is_heard = known.is_none() || self.walks.is_doubled(caller.thread);
        match &self.draft_table.patience {
            Some(patience) if matches!(found, Err(Error::REFUSED)) && is_heard => {
                let is_second =
                    patience.take(caller.thread) || self.detours.of(caller.thread).is_some();
                let is_made_here =
                    call.action == Action::Make && call.is_end(place.name.as_bytes());
                if !is_second && is_made_here {
                    // Its request is sent back.
                    Err(FsError::NotFound.into())
                } else if !is_second && self.draft_table.send_back(caller.thread, &[parent]) {
                    Err(self.refuse_walk(caller, &call, place))
                } else {
                    found
                }
            }
            _ => found,
        }
    }

    /// The call may as well be a read, so in an outage it goes on with what the region has.
    async fn find_for_unseen(
        &self,
        caller: &Caller,
        (parent, place): (Ino, &Place),
    ) -> Result<Attributes> {
        let is_second_walk = self.detours.of(caller.thread).is_some();
        let has_caught_up = self.walks.goes_on_caught_up(caller.thread, parent)
            || (!is_second_walk
                && matches!(
                    self.draft_table.unless_out_of_reach(place.dir, self.client.catch_up()).await,
                    Some(Ok(()))
                ));
        let found = self.find(caller, None, parent, place.clone()).await;
        if has_caught_up {
            self.walks.note_caught_up(caller.thread);
        }
        found
    }

    /// If `call` is a link, the one of its walks that has come to `place`, unless that is in doubt.
    fn half_of_link(
        &self,
        caller: &Caller,
        call: &WritingCall,
        at: (Ino, &Place),
    ) -> Option<WritingCall> {
        let (name, halves) = (at.1.name.as_bytes(), call.halves()?);
        let fits = |half: &WritingCall| match call.keeps_name(name) {
            true => self.is_surely_end(caller, half, at),
            false => half.has_name(name),
        };
        let mut fitting = halves.into_iter().filter(fits);
        fitting.next().filter(|_| fitting.next().is_none())
    }

    /// The answer to a lookup of `call` that has `found` this at `place` in the region, which may have caught up for it.
    async fn confirm_refusal(
        &self,
        caller: &Caller,
        (call, has_caught_up): (&WritingCall, bool),
        (parent, place): (Ino, &Place),
        found: Result<Attributes>,
    ) -> Result<Attributes> {
        let may_fail = self.may_fail(caller, call, (parent, place), &found);
        // The kernel says yes by itself to a rename of an entry onto itself.
        let is_onto_itself = found.is_ok()
            && call.keeps_name(place.name.as_bytes())
            && self.walks.is_doubled(caller.thread);
        if !may_fail && !is_onto_itself {
            return found;
        }
        let round = self.walks.note_possible_end(caller.thread);
        if round == Round::Second {
            return found;
        }
        let caught_up = match goes_on_in_outage(call.action, &found) {
            _ if has_caught_up => Ok(()),
            true => {
                match self.draft_table.unless_out_of_reach(place.dir, self.client.catch_up()).await
                {
                    Some(Ok(())) => Ok(()),
                    _ => return found,
                }
            }
            false => self.client.catch_up().await,
        };
        // That yes is right whatever the name holds by now. Another kind of entry would make it a no.
        if !may_fail
            && caught_up.is_ok()
            && self.is_still_taken(caller, call, (parent, place)).await
        {
            return found;
        }
        if let Ok(found) = found {
            self.draft_table.inodes.lock().forget(found.ino, 1);
        }
        self.scout.take(caller.thread);
        caught_up?;
        if round == Round::Unknown || self.path_holds(caller, call, (parent, place)).await? {
            let found = self.find(caller, None, parent, place.clone()).await;
            self.walks.note_caught_up(caller.thread);
            return found;
        }
        Err(self.refuse_walk(caller, call, place))
    }

    /// The error for a lookup at `place` that has `call` walk again.
    fn refuse_walk(&self, caller: &Caller, call: &WritingCall, place: &Place) -> Error {
        match call.action {
            // The kernel would not walk again for this lookup. It does when the primary refuses the write.
            Action::Make if call.is_end(place.name.as_bytes()) => return FsError::NotFound.into(),
            Action::Open(flags) if !call.action.is_exclusive() => {
                self.open_again(caller, flags, Error::WALK_AGAIN);
            }
            _ => {}
        }
        let last_name = call.last_name().and_then(|name| Name::new(name).ok());
        self.walks.refuse(caller.thread, last_name.unwrap_or_else(|| place.name.clone()));
        Error::WALK_AGAIN
    }

    async fn is_still_taken(&self, caller: &Caller, call: &WritingCall, at: (Ino, &Place)) -> bool {
        self.path_holds(caller, call, at).await == Ok(true)
            && caller.client().lookup(at.1).await.is_ok()
    }

    /// Whether `call` may fail for what was `found`.
    fn may_fail(
        &self,
        caller: &Caller,
        call: &WritingCall,
        (parent, place): (Ino, &Place),
        found: &Result<Attributes>,
    ) -> bool {
        if found.is_err_and(|error| !DEFINITE.contains(&error.0)) {
            return false;
        }
        let is_second_walk = |(meant, _)| {
            !call.action.is_exclusive()
                && matches!(call.action, Action::Open(flags) if are_alike(meant, flags))
        };
        if found.is_ok() && self.detours.of(caller.thread).is_some_and(is_second_walk) {
            return false;
        }
        let finding = found.ok().map(|Attributes { stat, .. }| Finding {
            kind: stat.kind,
            is_writable: stat.access.allows(caller.user(), Access::WRITE),
        });
        let source = self.walks.source(caller.thread).and_then(|it| Some((it.place, it.seen?)));
        let source = source.as_ref().map(|(at, seen)| (at.name.as_bytes(), seen.is_directory));
        // The file of `model/model` is not on the way to itself.
        let name = place.name.as_bytes();
        let is_file = finding.is_some_and(|it| it.kind == Kind::File);
        let is_twice = matches!(&call.paths[..], [path] if !path.ends_with(b"/") && !path.ends_with(b"/."))
            && !call.is_end(name);
        let alone = (is_file && is_twice && self.is_surely_end(caller, call, (parent, place)))
            .then(|| WritingCall { action: call.action, paths: vec![name.to_vec()] });
        matches!(found, Err(Error(libc::EACCES)))
            || alone.as_ref().unwrap_or(call).may_fail_at(name, finding, source)
            || (found.is_err() && !self.is_surely_end(caller, call, (parent, place)))
    }

    /// Whether the lookups up to `place` spell out the call's path. Otherwise a link, which may be outside the mount,
    /// can have put the path's last name in the middle of the walk.
    fn is_surely_end(
        &self,
        caller: &Caller,
        call: &WritingCall,
        (parent, place): (Ino, &Place),
    ) -> bool {
        let (steps, starts) = trace(&self.walks.so_far(caller.thread).steps, (parent, place.dir));
        let names = steps.iter().map(|it| &it.hop.name).chain([&place.name]);
        let has_link = steps.iter().any(|it| matches!(it.hop.to, Passed::Link(_)));
        let before = call.before(&names.map(Name::as_bytes).collect::<Vec<_>>());
        let Some(before) = before.filter(|_| !has_link) else { return false };
        starts.into_iter().all(|(ino, dir)| match before {
            _ if before.as_os_str().is_empty() && dir != DirId::ROOT => true,
            _ if before == self.directory => dir == DirId::ROOT,
            _ => self.inode(ino).is_ok_and(|it| {
                self.draft_table.processes.finds(caller.thread, before, [ino, number_of(&it.stat)])
            }),
        })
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
                if !is_found_by(&step.hop, caller.client()).await? {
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
