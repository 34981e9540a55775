//! All that is known of a draft but for its bytes: its attributes, which version it follows, and what has
//! changed since. From that follows how it is saved.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_client::{
    Change, Client, Date, FileId, FileSecret, FileStat, Id, Kind, ListedInode, Onto, Opened,
    SetTime, Stat, Time, Version, Writer, Xattrs,
};
use tidewater_protocol::permissions::{after_write, changed_access, changed_times};
use tidewater_protocol::{Access, File, ShardId, Times};

use super::body::{Base, MIN_PATCHED_BYTES, may_read};
use crate::caller::Caller;
use crate::error::Result;
use crate::inodes::{Ino, Place};

/// A new file that is saved this soon after its last write keeps that date. A guess, far above the time that a close takes.
const KEEP_DATE_FOR: Duration = Duration::from_secs(1);

/// What the cluster has of a draft's file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// Nothing. The name was free at the open.
    Free,
    /// A claim on the name, which keeps others from creating it.
    Claimed(Version),
    /// The version that was opened, or last saved.
    Saved(Version),
}

/// What has been done to a draft since its last save.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unsaved {
    /// No byte before this offset has changed, but for the zeros of a truncation that `may_yield`.
    from: u64,
    /// Whether every write, if there was any, was made with `O_APPEND`.
    only_appends: bool,
    /// Whether it was opened with `O_TRUNC`, which asks to be rid of whatever the name holds.
    overwrites: bool,
    /// Whether it begins with a log's truncation whose call has not succeeded, and which may therefore be given up.
    may_yield: bool,
}

impl Unsaved {
    pub fn new(from: u64, only_appends: bool) -> Unsaved {
        Unsaved { from, only_appends, overwrites: false, may_yield: false }
    }

    fn yields_despite(self, other: Unsaved) -> bool {
        self.may_yield && self.from <= other.from && !other.overwrites
    }

    pub fn and(self, later: Option<Unsaved>) -> Unsaved {
        later.map_or(self, |later| Unsaved {
            from: self.from.min(later.from),
            only_appends: self.only_appends && later.only_appends,
            overwrites: self.overwrites || later.overwrites,
            may_yield: self.yields_despite(later) || later.yields_despite(self),
        })
    }
}

/// The changes of a draft that the kernel does not know of its views.
#[derive(Default)]
pub struct Unshown {
    pub from: u64,
    pub has_grown: bool,
    pub has_shrunk: bool,
}

pub struct Outline {
    pub stat: Stat,
    pub xattrs: Xattrs,
    /// Where it is saved. Nowhere, once this mount has removed or replaced it.
    pub place: Option<Place>,
    /// A time by which it had that name, if it has changed.
    pub moved_at: Time,
    /// Set if this mount has asked to move or remove its name since its last save, and has not learnt what that did to
    /// its file. These are the other names of those renames.
    pub doubt: Option<Vec<Place>>,
    /// The names that this mount has linked its file to.
    pub linked_to: Vec<Place>,
    /// Whether its name has been seen to hold another file, or none.
    pub is_displaced: bool,
    /// Whether this mount has removed its file after its save had failed for good.
    pub is_discarded: bool,
    pub origin: Origin,
    /// What its name was last seen to hold.
    pub seen: Option<Version>,
    /// What its name held when it was last opened with `O_TRUNC`.
    pub truncated: Option<Version>,
    /// The last version that a lookup has found there, with its [`File::ever_appended`]. And the same as of that open.
    pub counted: Option<(Version, u64)>,
    pub counted_at_truncation: Option<(Version, u64)>,
    /// Whether that lookup found the file [cut short](File::cut_short).
    pub was_cut_short: bool,
    /// Whether all of its bytes have been written through it since that open.
    pub is_overwrite: bool,
    /// Whether it must not replace even what another has overwritten that with, since its writer has closed it already
    /// or may have let go of a lock.
    pub truncates_exactly: bool,
    /// Where the last write that was made at an offset ended, as its writer counts.
    pub own_end: Option<u64>,
    /// Whether others' bytes have come after that, which a log's writer must not write over.
    pub is_overtaken: bool,
    /// A version that others have appended to, if the draft's readers may follow those appends and its writers may not.
    pub longer: Option<Arc<Base>>,
    /// How long the draft was when it was opened, or last saved.
    pub saved_len: u64,
    /// How much of its growth since then was by holes that a rewrite could leave out.
    pub hole_bytes: u64,
    pub unsaved: Option<Unsaved>,
    /// The changes that a save has taken, until its outcome is known.
    pub being_saved: Option<Unsaved>,
    pub unshown: Option<Unshown>,
    /// Whether `stat` has shown the date of its last write. Programs such as git remember that.
    pub is_date_shown: bool,
    /// Whether it has been opened to write since its last save.
    pub is_reopened: bool,
    /// Whether it is a stream that nothing holds, and that waits for the end of an outage.
    pub is_left: bool,
    /// Whether it has ever been opened with `O_APPEND`.
    pub appends: bool,
    /// Whether it was created with `O_EXCL`.
    pub is_exclusive: bool,
    /// Attributes that are set along with the next save.
    pub pending: Change,
    pub has_pending_xattrs: bool,
    /// Whether all those that wait are the gateway's.
    pub has_only_s3_xattrs: bool,
    /// Acts for the user who opened it. Every save is made with that user's rights, and no other's.
    pub client: Client,
    /// The file that its bytes were written for. A save checks any other that it finds against this.
    pub opened: Opened,
    /// When the cluster had the permissions in `stat`. Nothing once a save has gone into a file that was never seen.
    pub access_as_of: Option<Time>,
    /// Whether it began as a draft of a saved file that its opener may not read, and has never followed another. Each
    /// of its opens has then been checked against that file's permissions.
    pub is_write_only: bool,
    /// The kernel inode of a saved version that it takes, since a bind mount leads only there.
    pub lent_inode: Option<Ino>,
    /// Gives a new file its inode number.
    pub secret: FileSecret,
}

impl Outline {
    pub fn of_new_file(caller: &Caller, place: Place, access: Access) -> Outline {
        let (now, secret) = (caller.client().date(), caller.client().new_secret());
        let file = FileStat {
            id: FileId::new(ShardId(0), Time::ZERO, secret.key.id_part()),
            inherited: Some(ListedInode::new(secret.inode(), false)),
            kind: Kind::File,
            size: 0,
            access,
            times: Times { mtime_ns: now.0, atime_ns: None },
            ctime: now,
        };
        let unsaved = Some(Unsaved::new(0, true));
        Outline { unsaved, secret, ..Outline::new(caller, place, Stat::of_file(file, Time::ZERO)) }
    }

    pub fn of_saved_file(caller: &Caller, place: Place, stat: Stat, file: &File) -> Outline {
        let mut outline = Outline::new(caller, place, stat);
        outline.move_to(stat, file);
        Outline { is_write_only: !may_read(caller.user(), file.access), ..outline }
    }

    fn new(caller: &Caller, place: Place, stat: Stat) -> Outline {
        Outline {
            stat,
            xattrs: Xattrs::default(),
            place: Some(place),
            moved_at: Time::ZERO,
            doubt: None,
            linked_to: Vec::new(),
            is_displaced: false,
            origin: Origin::Free,
            seen: None,
            truncated: None,
            counted: None,
            counted_at_truncation: None,
            was_cut_short: false,
            is_overwrite: false,
            truncates_exactly: false,
            own_end: None,
            is_overtaken: false,
            longer: None,
            saved_len: 0,
            hole_bytes: 0,
            unsaved: None,
            being_saved: None,
            unshown: None,
            is_date_shown: false,
            is_reopened: false,
            is_left: false,
            appends: false,
            is_exclusive: false,
            pending: Change::default(),
            has_pending_xattrs: false,
            has_only_s3_xattrs: false,
            client: caller.client().clone(),
            opened: opened(&stat),
            access_as_of: Some(stat.as_of),
            is_write_only: false,
            is_discarded: false,
            lent_inode: None,
            secret: caller.client().new_secret(),
        }
    }

    /// Makes it a draft of `file`, with nothing changed yet.
    pub fn move_to(&mut self, stat: Stat, file: &File) {
        self.note_unshown(0, file.size());
        self.stat = Stat { size: file.size(), ..stat };
        (self.xattrs, self.saved_len, self.unsaved) = (file.xattrs.clone(), file.size(), None);
        (self.pending, self.has_pending_xattrs, self.is_overwrite) = Default::default();
        self.opened.access_changes = None;
        self.follow(Origin::Saved(file.version()));
        self.see(Some(file));
    }

    /// Notes that its name is in doubt, and that its file may have the `other` name.
    pub fn add_doubt(&mut self, other: Option<Place>) {
        let others = self.doubt.get_or_insert_default();
        others.extend(other.filter(|it| !others.contains(it)));
    }

    /// Notes what a lookup has found under its name.
    pub fn see(&mut self, file: Option<&File>) {
        self.seen = file.map(File::version);
        self.counted = file.map(|it| (it.version(), it.ever_appended));
        self.was_cut_short = file.is_some_and(|it| it.cut_short.is_some());
    }

    /// Whether it has a version in view that no lookup has shown.
    pub fn lacks_count(&self) -> bool {
        self.seen.is_some_and(|seen| self.counted.is_none_or(|(counted, _)| counted != seen))
    }

    /// How many of the last bytes of `file` were appended since its truncation, at most. Another truncation may have
    /// kept earlier ones.
    pub fn appended_since_truncation(&self, file: &File) -> u64 {
        let then = self
            .counted_at_truncation
            .filter(|(it, _)| self.truncated == Some(*it) && it.inode == file.inode());
        let since = then.and_then(|(_, count)| file.ever_appended.checked_sub(count));
        since.map_or(file.appended, |since| since.min(file.appended))
    }

    pub fn follow(&mut self, origin: Origin) {
        let file = |it: &Outline| it.version().map(|version| version.inode.number());
        let before = file(self);
        (self.origin, self.longer) = (origin, None);
        if !self.is_dirty() {
            self.hole_bytes = 0;
        }
        self.is_write_only &= file(self) == before;
        self.seen = self.version();
        if let Some(version) = self.version() {
            (self.stat.id, self.stat.inherited) =
                (Id::File(version.id), Some(version.inode.number()));
        }
        if let Origin::Claimed(claim) = origin {
            self.opened.inode = claim.inode.number();
        }
    }

    pub fn version(&self) -> Option<Version> {
        match self.origin {
            Origin::Free => None,
            Origin::Claimed(version) | Origin::Saved(version) => Some(version),
        }
    }

    /// Whether `version` is its own with more bytes on the end, and it has no changes that those would hide.
    pub fn is_extended_by(&self, version: Version) -> bool {
        let extends = |own: Version| own.id == version.id && own.size < version.size;
        !self.is_dirty() && self.version().is_some_and(extends)
    }

    /// What is read in place of the draft, if anything.
    pub fn longer_version(&self) -> Option<&Arc<Base>> {
        self.longer.as_ref().filter(|it| self.is_extended_by(it.version))
    }

    pub fn shown_size(&self) -> u64 {
        self.longer_version().map_or(self.stat.size, |it| it.version.size)
    }

    /// Whether the cluster is known to list its file.
    pub fn is_listed(&self) -> bool {
        matches!(self.origin, Origin::Saved(_))
    }

    /// Whether the cluster may lack any of its changes.
    pub fn is_dirty(&self) -> bool {
        self.unsaved.or(self.being_saved).is_some()
    }

    /// Whether it is ahead of `file`, which was found at `time`. A save can overtake a lookup's answer.
    pub fn is_ahead_of(&self, file: &File, time: Time) -> bool {
        self.is_dirty() || (time < self.stat.as_of && self.version() != Some(file.version()))
    }

    /// Whether it is a draft of that file, or would become one when it is saved.
    pub fn is_of(&self, file: &File) -> bool {
        self.version().is_none_or(|own| own.inode.number() == file.inode().number())
    }

    /// Whether moving to another version would undo something. Having been created does not count.
    pub fn has_unsaved_bytes(&self) -> bool {
        let has_any = |it: Unsaved| it.overwrites || !it.only_appends;
        self.stat.size != self.saved_len || self.unsaved.is_some_and(has_any)
    }

    /// Makes the draft of a new file as empty as it was created.
    pub fn start_over(&mut self) {
        self.stat.size = 0;
        self.append_instead();
    }

    /// Notes an open with `O_TRUNC`.
    pub fn emptied(&mut self, caller: &Caller) {
        self.modified(caller, 0, 0, false);
        self.unsaved = Some(Unsaved { overwrites: true, ..Unsaved::new(0, false) });
        self.truncate_what_is_seen();
        (self.own_end, self.is_overtaken) = (Some(0), false);
    }

    fn truncate_what_is_seen(&mut self) {
        (self.truncated, self.is_overwrite, self.truncates_exactly) = (self.seen, true, false);
        self.counted_at_truncation = self.counted;
    }

    /// Notes that other writers have made the file `size` bytes long.
    pub fn overtaken(&mut self, size: u64) {
        self.is_overtaken |= size != self.stat.size && self.own_end == Some(self.stat.size);
        if size > self.saved_len.min(self.stat.size) {
            // A view that could not be refreshed lacks the draft's own lines too.
            self.note_unshown(self.saved_len, size);
            self.unshown.iter_mut().for_each(|it| it.has_grown = true);
        }
        self.stat.size = size;
    }

    /// Comes before its bytes change `from` an offset on, and it gets that `size`.
    fn note_unshown(&mut self, from: u64, size: u64) {
        let it = self.unshown.get_or_insert(Unshown { from, ..Unshown::default() });
        it.from = it.from.min(from);
        it.has_grown |= size > self.stat.size;
        it.has_shrunk |= size < self.stat.size;
    }

    /// Where a write at `offset` goes. A log's writer that goes on where it had stopped means the end.
    pub fn locate(&self, offset: u64, is_log: bool) -> u64 {
        if is_log && self.resumes_behind(offset) { self.stat.size } else { offset }
    }

    /// Notes that a write of `len` bytes has been made, for which its writer gave that `offset`.
    pub fn note_position(&mut self, offset: u64, len: u64, is_log: bool) {
        (self.is_overtaken, self.own_end) =
            (is_log && self.resumes_behind(offset), Some(offset + len));
    }

    fn resumes_behind(&self, offset: u64) -> bool {
        self.is_overtaken && self.own_end == Some(offset)
    }

    pub fn overwrites(&self) -> bool {
        self.unsaved.is_some_and(|it| it.overwrites)
    }

    /// Notes that nothing holds it, and that it waits for the end of an outage.
    pub fn leave(&mut self) {
        let may_overwrite = self.overwrites() || self.being_saved.is_some_and(|it| it.overwrites);
        (self.is_left, self.truncates_exactly) = (true, may_overwrite);
    }

    /// Whether it is so left, and was never opened to append.
    pub fn is_left_output(&self) -> bool {
        self.is_left && !self.appends
    }

    /// All that the cluster may lack.
    fn changes(&self) -> Option<Unsaved> {
        self.being_saved.map(|it| it.and(self.unsaved)).or(self.unsaved)
    }

    /// Whether all that is unsaved lies beyond what is saved.
    pub fn only_grows(&self) -> bool {
        self.changes()
            .is_none_or(|it| it.only_appends || (!it.overwrites && it.from >= self.saved_len))
    }

    /// Whether a save would send only bytes that no earlier one has.
    pub fn saves_only_new_bytes(&self) -> bool {
        self.only_grows() || self.changes().is_some_and(|it| it.overwrites)
    }

    /// Has what is unsaved go on the end of whatever version there is by then.
    pub fn append_instead(&mut self) {
        (self.unsaved, self.hole_bytes) = (Some(Unsaved::new(self.saved_len, true)), 0);
    }

    /// Whether its unsaved changes begin with a truncation that may be given up.
    pub fn may_yield(&self) -> bool {
        self.changes().is_some_and(|it| it.may_yield)
    }

    /// Notes whether the truncation that has just been made may be given up. The zeros that it has added go with it.
    pub fn let_yield(&mut self, may_yield: bool) {
        if let Some(it) = &mut self.unsaved {
            (it.may_yield, it.from) = (may_yield, if may_yield { self.stat.size } else { it.from });
        }
    }

    /// Gives up such a truncation, so that what was written after it is appended. Returns whether there was one.
    pub fn yield_truncation(&mut self) -> bool {
        let Some(unsaved) = self.unsaved.filter(|it| it.may_yield) else { return false };
        self.saved_len = unsaved.from;
        self.append_instead();
        true
    }

    /// Notes that `caller` may have changed the bytes `from` an offset on, and that there are now `size`.
    pub fn modified(&mut self, caller: &Caller, from: u64, size: u64, is_append: bool) {
        self.note_unshown(from, size);
        let now = self.client.date();
        (self.stat.size, self.stat.ctime, self.stat.times.mtime_ns) = (size, now, now.0);
        let had_one = self.is_dirty() && self.opened.has_unprivileged_write;
        self.opened.has_unprivileged_write = had_one || !caller.is_trusted();
        self.stat.access = self.after_save(self.stat.access);
        (self.pending.mtime, self.is_date_shown) = (None, false);
        self.pending.mode = self.pending.mode.and(Some(self.stat.access.mode));
        let change = Unsaved::new(from, is_append);
        self.unsaved = Some(change.and(self.unsaved));
    }

    /// What a save of its bytes makes of `access`.
    fn after_save(&self, access: Access) -> Access {
        after_write(access, self.client.user(), Some(self.opened))
    }

    /// Notes that `change` has been made through the draft. Set-id bits that it names are meant for the draft's bytes,
    /// whoever wrote those.
    pub fn keep_set_id_of(&mut self, change: &Change) {
        let Access { uid, gid, .. } = self.stat.access;
        let named = change.mode.map(|mode| Access { mode, uid, gid });
        if named.is_some_and(|it| self.after_save(it) != it) {
            self.opened.has_unprivileged_write = false;
        }
    }

    /// Shows a change of attributes that `caller` may make.
    pub fn show(&mut self, caller: &Caller, change: &Change) -> Result<()> {
        self.stat.access = changed_access(self.stat.access, caller.user(), change, false)?;
        let (Access { mode, uid, gid }, pending) = (self.stat.access, &mut self.pending);
        (pending.mode, pending.uid, pending.gid) =
            (pending.mode.and(Some(mode)), pending.uid.and(Some(uid)), pending.gid.and(Some(gid)));
        let meant = &mut self.opened.access;
        *meant = changed_access(*meant, caller.user(), change, false).unwrap_or(*meant);
        self.stat.ctime = self.client.date();
        self.stat.times = changed_times(self.stat.times, change, self.stat.ctime);
        Ok(())
    }

    /// Takes in the permissions that `file` had at `time`, if it is the draft's and they are the newest known.
    pub fn learn_access(&mut self, file: &File, time: Time) {
        let is_newest = time >= self.stat.as_of && Some(time) >= self.access_as_of;
        if !(self.version().is_some() && self.is_of(file) && is_newest) {
            return;
        }
        (self.access_as_of, self.stat.is_linked) = (Some(time), file.link.is_some());
        // Another mount may have changed them, or this one through another name.
        if self.stat.is_linked || self.version() == Some(file.version()) {
            if !self.is_dirty() {
                self.stat.times = file.times;
            }
            if !self.has_pending_xattrs {
                self.xattrs = file.xattrs.clone();
            }
        }
        if !self.pending.touches_access() {
            let written = self.after_save(file.access);
            self.stat.access = if self.is_dirty() { written } else { file.access };
        }
        if self.opened.inode == file.inode().number() {
            self.opened.access = self.stat.access;
        }
    }

    /// Drops what waits for the save and has been set anew in `file`. What waits from now on comes after all that.
    pub fn give_way_to(&mut self, file: &File) {
        let Some(asked_at) = self.opened.access_changes.replace(file.access_changes) else {
            return;
        };
        let (was, left) = (self.pending, asked_at.left_of(self.pending, file.access_changes));
        if left != was {
            let Access { mode, uid, gid } = self.after_save(file.access);
            self.stat.access = Access {
                mode: left.mode.unwrap_or(mode),
                uid: left.uid.unwrap_or(uid),
                gid: left.gid.unwrap_or(gid),
            };
            (self.opened.access, self.pending) = (self.stat.access, left);
        }
    }

    /// Notes that the cluster has let its bytes into the file that it now follows.
    pub fn note_admitted(&mut self) {
        let inode = opened(&self.stat).inode;
        if std::mem::replace(&mut self.opened.inode, inode) != inode {
            (self.access_as_of, self.opened.access_changes) = (None, None);
        }
    }

    /// Whether the cluster may hold bytes of its file that the next save does away with.
    pub fn replaces_saved_bytes(&self) -> bool {
        let replaces = |it: &Unsaved| it.overwrites || it.from < self.saved_len;
        self.is_listed() && self.unsaved.iter().chain(&self.being_saved).any(replaces)
    }

    /// Has the next save make a change that is shown already.
    pub fn defer(&mut self, change: &Change) {
        let Change { mode, uid, gid, mtime, atime } = self.pending;
        self.pending = Change {
            mode: change.touches_access().then_some(self.stat.access.mode).or(mode),
            uid: change.uid.or(uid),
            gid: change.gid.or(gid),
            mtime: change.mtime.or(mtime),
            atime: change.atime.or(atime),
        };
    }

    /// The hole that a change at `offset` makes, if a rewrite could leave that out. A log is never rewritten, since others
    /// append to it. Nor is a file whose writer may not read the bytes that it would keep.
    pub fn hole_before(&self, offset: u64, is_log: bool) -> u64 {
        let must_extend = is_log || (self.is_write_only && self.saved_len > 0);
        if must_extend { 0 } else { offset.saturating_sub(self.stat.size) }
    }

    /// Whether it is saved as a rewrite for the sake of its holes, once it has a further `hole`. An extension stores zeros.
    pub fn is_sparse_with(&self, hole: u64) -> bool {
        self.hole_bytes.saturating_add(hole) >= MIN_PATCHED_BYTES
    }

    /// Comes before a change at `offset`.
    pub fn note_hole(&mut self, offset: u64, is_log: bool) {
        self.hole_bytes = self.hole_bytes.saturating_add(self.hole_before(offset, is_log));
    }

    /// What the next save goes onto, and from which offset on it takes the draft's bytes.
    pub fn plan(&self) -> Option<(Onto, u64)> {
        let (unsaved, saved_len) = (self.unsaved?, self.saved_len);
        Some(match self.origin {
            Origin::Claimed(claim) if unsaved.only_appends => (Onto::Append(Some(claim)), 0),
            Origin::Claimed(claim) => (Onto::Follow(claim), 0),
            Origin::Free if self.is_exclusive => (Onto::Nothing, 0),
            _ if unsaved.overwrites && self.truncates_exactly => {
                (self.truncated.map_or(Onto::Nothing, Onto::Follow), 0)
            }
            _ if unsaved.overwrites => (Onto::Truncate(self.truncated), 0),
            Origin::Free if unsaved.only_appends => (Onto::Append(None), 0),
            Origin::Free => (Onto::Nothing, 0),
            Origin::Saved(last) if unsaved.only_appends => (Onto::Append(Some(last)), saved_len),
            Origin::Saved(last) if unsaved.from >= saved_len && !self.is_sparse_with(0) => {
                (Onto::Extend(last), saved_len)
            }
            Origin::Saved(last) => (Onto::Follow(last), 0),
        })
    }

    /// Whether its claim was made only for the sake of a lock, and it may overwrite whatever has come of that.
    pub fn may_overwrite_claim(&self) -> bool {
        matches!(self.origin, Origin::Claimed(_)) && self.overwrites() && !self.is_exclusive
    }

    /// The claim's file may have been listed and moved, and it keeps the inode number that the old secret gives.
    pub fn give_up_claim(&mut self) {
        (self.origin, self.secret) = (Origin::Free, self.client.new_secret());
    }

    /// Makes it a draft of `file` as that was while still empty. Another has created it, so this need not.
    pub fn adopt(&mut self, file: &File) {
        let has_attributes = self.pending != Change::default() || self.has_pending_xattrs;
        if !self.has_unsaved_bytes() && !has_attributes {
            self.unsaved = None;
        }
        self.stat.access = if self.is_dirty() { self.after_save(file.access) } else { file.access };
        self.follow(Origin::Saved(Version { size: 0, ..file.version() }));
    }

    /// A date that has been shown is kept however long the upload takes, if it is fresh as the save begins.
    pub fn begin_save(&mut self) {
        self.is_date_shown &= self.is_freshly_written();
    }

    fn is_freshly_written(&self) -> bool {
        self.client.date().since(Date(self.stat.times.mtime_ns)) < KEEP_DATE_FOR
    }

    /// Whether a save is dated by the last write. Otherwise it is dated when it becomes visible, so that it is
    /// newer than all that was made of the version before it.
    fn keeps_date(&self, onto: Onto) -> bool {
        // An empty file's claim is listed by an append of nothing.
        let is_whole =
            !matches!(onto, Onto::Append(_)) || (self.stat.size == 0 && self.is_date_shown);
        let is_first = !self.is_listed() && is_whole;
        is_first
            && (self.is_freshly_written() || self.is_date_shown)
            && self.stat.access.is_owned_by(self.client.user())
    }

    /// Has `writer` save the file with the attributes that `fstat` has been showing. Returns whether the time of
    /// modification is among them.
    pub fn describe(&self, writer: &mut Writer, onto: Onto) -> bool {
        let may_date = self.keeps_date(onto);
        let last_write = may_date.then_some(SetTime::To(self.stat.times.mtime_ns));
        let change = Change { mtime: self.pending.mtime.or(last_write), ..self.pending };
        writer.set_onto(onto).set_mode(self.stat.access.mode).set_change(change);
        writer.set_opened(self.opened);
        writer.set_continues_overwrite(self.is_overwrite && !matches!(onto, Onto::Append(_)));
        if self.has_pending_xattrs {
            writer.set_xattrs(self.xattrs.clone());
            if self.has_only_s3_xattrs {
                writer.keep_other_xattrs();
            }
        }
        change.mtime.is_some()
    }
}

pub fn opened(stat: &Stat) -> Opened {
    Opened::new(stat.inode().expect("a file has an inode number"), stat.access)
}
