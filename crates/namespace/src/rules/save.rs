//! What a save means: a new file, a rewrite of the file that has the name, or an append to it.

use std::borrow::Cow;
use std::mem::take;
use std::time::Duration;

use bytes::Bytes;
use tidewater_protocol::codec::Since;
use tidewater_protocol::format::Level;
use tidewater_protocol::permissions::{
    after_write, bits_for_group, in_place_of, may_be_planted, of_new_file, widens,
};
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::txn::{Effect, Fact};
use tidewater_protocol::write::{AccessChanges, Change, NewContents, NewFile, Onto, Opened};
use tidewater_protocol::{
    Access, Branch, Contents, Entry, Extent, File, FileId, FsError, Inode, InodeNumber, Kind,
    MAX_EARLIER_BRANCHES, MAX_REPEATED_SPANS, Place, Special, Stored, Tail, Time, Times, Xattrs,
};

use super::{OpContext, OpPlan, put, times_at};

impl OpContext<'_> {
    pub(super) fn save(&self, at: &Place, new: &NewFile, onto: Onto) -> OpPlan {
        if let Onto::Supersede { at_most } = onto {
            return self.supersede(at, new, at_most);
        }
        if onto == Onto::Unfinished {
            return self.keep_unfinished(at, new);
        }
        let old = self.previous_version(at, onto)?;
        let new = &*if old.is_none() { self.successor(at, new, None)? } else { Cow::Borrowed(new) };
        // A claim's file is a previous version that has no entry yet.
        let keeps_entry = old.is_some() && self.entry(at).is_some();
        match old {
            None => self.may_put_file(at, onto == Onto::Replace)?,
            Some(_) if !keeps_entry => self.require(at.dir.id, Access::WRITE)?,
            Some(old) => self.may_write(old)?,
        }
        if keeps_entry && !matches!(onto, Onto::Carry(..)) {
            self.require_unclaimed(at)?;
        }
        let mut effects = self.record(new)?;
        let file = match old {
            None => self.new_file(at, new)?,
            Some(old) if onto.appends() => self.appended(at, old, new, &mut effects)?,
            Some(old) => self.rewritten(old, new)?,
        };
        let file = self.with_joined(at, file, new, &mut effects);
        let is_another = |it: &Opened| old.is_some_and(|old| old.inode().number() != it.inode);
        let mut file = match new.opened.filter(is_another) {
            Some(opened) => self.changed_in_place_of(opened, at, file, new, onto)?,
            None => {
                let asked_at =
                    new.opened.and_then(|it| it.access_changes).filter(|_| old.is_some());
                let left = asked_at.map(|it| it.left_of(new.change, file.access_changes));
                self.changed_file(file, &left.unwrap_or(new.change))?
            }
        };
        let added = if onto.appends() { file.size() - old.map_or(0, File::size) } else { 0 };
        file.ever_appended = file.ever_appended.saturating_add(added);
        if matches!(onto, Onto::Append(_)) {
            file.appended += added;
        } else if old.is_none_or(|old| old.version() != file.version()) {
            (file.appended, file.moved_size) = (onto.carried().min(file.size()), 0);
            file.is_overwrite = onto.overwrites() || new.continues_overwrite;
            file.cut_short.take_if(|_| file.is_overwrite && !onto.appends());
        }
        if new.is_streaming {
            file.cut_short = tidewater_protocol::codec::Since::new(self.level, ()).ok();
        }
        if let Some(xattrs) = &new.xattrs {
            file.xattrs = match new.only_bound_xattrs {
                true => file.xattrs.with_bound_of(xattrs)?,
                false => xattrs.clone(),
            };
        }
        if let Some(old) = old.filter(|_| self.level > Level::FIRST) {
            end_binding(old, new, &mut file)?;
        }
        let (dir, name) = (at.dir.id, at.name.clone());
        effects.extend(match old {
            _ if !keeps_entry => Some(put(at, Entry::File(file))),
            Some(old) if *old == file => None,
            _ if onto.appends() => Some(Effect::Amend(dir, name, Entry::File(file))),
            _ => {
                let shared = old.map_or(0, |old| super::quotas::shared_bytes(old, new, onto));
                Some(Effect::Rewrite(dir, name, Entry::File(file), shared))
            }
        });
        Ok(effects)
    }

    /// The first effects of any save: the record of its blocks, if it has some.
    pub(super) fn record(&self, new: &NewFile) -> OpPlan {
        if self.facts.contains(&Fact::Spent(new.id)) {
            return Err(FsError::Fenced);
        }
        if !new.epochs.is_empty() {
            return Err(FsError::SiteChanged);
        }
        let mut effects = Vec::with_capacity(2);
        effects.extend(new.layout().map(|layout| Effect::Record(new.id, layout.clone())));
        if let Some(layout) = new.layout().filter(|_| !new.abandoned.is_empty()) {
            let abandoned = new.abandoned.iter().copied().filter(|it| !it.is_in(&layout.spans));
            let abandoned = Since::in_base(abandoned.collect());
            effects.push(Effect::EraseAbandoned(new.id, layout.origin, abandoned));
        }
        Ok(effects)
    }

    /// No lock or claim is in its way, since it changes nothing that they guard.
    fn keep_unfinished(&self, at: &Place, new: &NewFile) -> OpPlan {
        let is_writable =
            |it: &&File| it.contents.kind() == Kind::File && self.may_write(it).is_ok();
        let writable = self.file(at).ok().filter(is_writable);
        if writable.is_none() {
            self.require(at.dir.id, Access::WRITE)?;
        }
        let mut effects = self.record(new)?;
        // A restore tells by the inode whether the name still holds the file that the bytes were written for.
        let is_meant = |inode: &Inode| new.opened.is_some_and(|it| it.inode == inode.number());
        let inherited = writable.map(File::inode).filter(is_meant).or(new.salted_inode());
        let mut file = File { inherited, ..self.new_file(at, new)? };
        if let Some(Opened { access, .. }) = new.opened {
            // If it is restored as a new file, nobody must gain a right to the bytes.
            file.access.mode &= bits_for_group(access, file.access.gid);
        }
        file.access.mode |= 0o400;
        effects.push(Effect::KeepUnfinished(at.dir.id, at.name.clone(), file));
        Ok(effects)
    }

    fn supersede(&self, at: &Place, new: &NewFile, at_most: u16) -> OpPlan {
        self.may_put_file(at, true)?;
        let old = match self.entry(at) {
            Some(Entry::File(old)) if old.contents.kind() == Kind::File => old,
            _ => return self.save(at, new, Onto::Replace),
        };
        let kept = after_write(old.access, self.user, new.opened).mode & at_most;
        let narrows = old.access.mode & !at_most != 0;
        let may_keep =
            old.access.is_owned_by(self.user) || (!narrows && self.may_write(old).is_ok());
        let is_private = at_most & Access::READ == 0;
        let (dir, rights) = (self.access(at.dir.id)?, Access::READ | Access::WRITE);
        let is_too_open = new.opened.is_some_and(|it| {
            self.level > Level::FIRST
                && it.inode != old.inode().number()
                && in_place_of(it, old.access, dir, self.user, rights).is_err()
        });
        if may_keep && !is_too_open && !(is_private && may_be_planted(dir, old.access, self.user)) {
            let change = Change { mode: new.change.mode.or(narrows.then_some(kept)), ..new.change };
            return self.save(at, &NewFile { change, ..new.clone() }, Onto::Overwrite);
        }
        let new = NewFile { mode: new.mode & (kept | 0o700), ..new.clone() };
        self.save(at, &*self.successor(at, &new, Some(old.access))?, Onto::Replace)
    }

    /// `new`, for a first version that takes the place of the opened file, or of a `replaced` one. It keeps their group
    /// if that decides who may read and the user is in it. Under any other group it lets in nobody whom they shut out.
    fn successor<'a>(
        &self,
        at: &Place,
        new: &'a NewFile,
        replaced: Option<Access>,
    ) -> Result<Cow<'a, NewFile>, FsError> {
        let own = new.salted_inode().map_or(InodeNumber::of(new.id), |it| it.number());
        let opened = new.opened.filter(|it| it.inode != own).map(|it| it.access);
        let is_regular = new.contents.size().is_some();
        if self.level == Level::FIRST || !is_regular || opened.or(replaced).is_none() {
            return Ok(Cow::Borrowed(new));
        }
        let (dir, user) = (self.access(at.dir.id)?, self.user);
        let former = opened.into_iter().chain(replaced);
        let decides_readers = |it: &Access| (it.mode ^ it.mode >> 3) & Access::READ != 0;
        let may_go_on = |it: &Access| user.is_in(it.gid) && !may_be_planted(dir, *it, user);
        let kept = former.clone().filter(decides_readers).find(may_go_on);
        let change = Change { gid: new.change.gid.or(kept.map(|it| it.gid)), ..new.change };
        let gid = change.gid.unwrap_or(of_new_file(dir, user, new.mode).gid);
        let mode = former.fold(new.mode, |mode, it| mode & bits_for_group(it, gid));
        Ok(Cow::Owned(NewFile { mode, change, ..new.clone() }))
    }

    /// `file` with the save's attributes, where that is not the file that was `opened`.
    fn changed_in_place_of(
        &self,
        opened: Opened,
        at: &Place,
        file: File,
        new: &NewFile,
        onto: Onto,
    ) -> Result<File, FsError> {
        // Those who append to one log need not agree on who else may.
        let rights = if onto.appends() { Access::READ } else { Access::READ | Access::WRITE };
        let access = in_place_of(opened, file.access, self.access(at.dir.id)?, self.user, rights)?;
        let had_bytes = matches!(self.entry(at), Some(Entry::File(old)) if old.size() > 0);
        let keeps_bytes = (onto.appends() && had_bytes) || onto.carried() > 0;
        let mut file = self.changed_file(File { access, ..file }, &new.change)?;
        if keeps_bytes && widens(access, file.access) {
            // The writer's `chmod` or `chown` was not meant for those.
            file.access = Access { mode: access.mode & file.access.mode, ..access };
        }
        Ok(file)
    }

    /// The version that the save comes after, or `None` if it makes a new file.
    fn previous_version(&self, at: &Place, onto: Onto) -> Result<Option<&File>, FsError> {
        let named = onto.version();
        let current = match (self.entry(at), named) {
            _ if onto.is_new_file() => return Ok(None),
            (None, None) => return Ok(None),
            (Some(Entry::Directory(_)), None) => return Err(FsError::IsDirectory),
            (Some(Entry::Directory(_)), Some(_)) => None,
            (Some(Entry::File(file)), _) => Some(file),
            (None, Some(_)) => self.claim_on(at).and_then(|claim| claim.unlisted.as_deref()),
        };
        let is_expected = |file: &&File| match onto {
            _ if file.contents.kind() != Kind::File => false,
            Onto::Append(Some(version)) => file.inode() == version.inode,
            Onto::Truncate(seen) => {
                let is_whole = file.is_overwrite && file.appended == 0;
                seen == Some(file.version()) || is_whole || file.size() == 0
            }
            _ => named.is_none_or(|version| file.version() == version),
        };
        current.filter(is_expected).map(Some).ok_or(FsError::Outdated)
    }

    /// A file's creator may go on writing it whatever its mode, as through an open descriptor. The
    /// shard keeps no descriptors, but an owner could change the mode anyway.
    pub(super) fn may_write(&self, file: &File) -> Result<(), FsError> {
        let Self { user, .. } = self;
        let allowed = file.access.is_owned_by(user) || file.access.allows(user, Access::WRITE);
        if allowed { Ok(()) } else { Err(FsError::AccessDenied) }
    }

    /// The first version of a file.
    pub(super) fn new_file(&self, at: &Place, new: &NewFile) -> Result<File, FsError> {
        Ok(File {
            id: new.id,
            inherited: new.salted_inode(),
            link: None,
            contents: self.contents(new)?,
            access: of_new_file(self.access(at.dir.id)?, self.user, new.mode),
            times: times_at(self.date),
            tail: None,
            may_share_tail: false,
            earlier_branches: Vec::new(),
            pieces: None,
            is_long_join: None,
            appended: 0,
            ever_appended: 0,
            moved_size: 0,
            cut_short: None,
            saved_early: self.saved_early(new),
            regions: self.first_regions(at),
            awaited_by: None,
            unchanged_since: None,
            is_overwrite: false,
            access_changes: AccessChanges::default(),
            xattrs: Xattrs::default(),
        })
    }

    fn rewritten(&self, old: &File, new: &NewFile) -> Result<File, FsError> {
        let (inherited, contents) = (Some(old.inode()), self.contents(new)?);
        let (tail, earlier_branches) = Default::default();
        Ok(File {
            id: new.id,
            inherited,
            contents,
            tail,
            earlier_branches,
            pieces: None,
            is_long_join: None,
            saved_early: self.saved_early(new),
            ..self.written(old, new)
        })
    }

    fn saved_early(&self, new: &NewFile) -> Option<Since<1, Time>> {
        let is_postdated = new.id.born().since(self.now) > Duration::from_secs(1);
        Since::new(self.level, self.now).ok().filter(|_| is_postdated)
    }

    fn appended(
        &self,
        at: &Place,
        old: &File,
        new: &NewFile,
        effects: &mut Vec<Effect>,
    ) -> Result<File, FsError> {
        let extent = Extent::new(new.id, self.contents(new)?).ok_or(FsError::Invalid)?;
        if extent.size() == 0 {
            return Ok(old.clone());
        }
        let home = new.id.home();
        let drawn = Tail::draw(new.id, (old.id, old.tail.map(|tail| tail.key)), self.now, at);
        // Only the extent's home takes part. If the file's is another, the file has been rewritten
        // or replaced since the writer looked.
        if old.id.home() != home {
            return Err(FsError::Outdated);
        }
        old.size()
            .checked_add(extent.size())
            .and_then(|size| i64::try_from(size).ok())
            .ok_or(FsError::TooLarge)?;
        let (key, mut file) = (drawn.random(), self.written(old, new));
        let before = old.tail.unwrap_or_else(|| {
            // The history keeps the entry of every version, so bytes that lived there move to the tail.
            let moved = match &mut file.contents {
                Contents::Inline { bytes, crc } if !bytes.is_empty() => {
                    Some(Extent::Inline { bytes: take(bytes), crc: take(crc) })
                }
                _ => None,
            };
            let len = moved.as_ref().map_or(0, Extent::size);
            let tail = Tail::new(drawn, len, key, Branch::default());
            effects.push(Effect::BeginTail(old.id, tail, moved));
            tail
        });
        let mut tail = Tail { len: before.len + extent.size(), key, ..before };
        if old.may_share_tail {
            let id = FileId::derived(home, self.now, &key).random().max(1);
            tail.branch = Branch { id, parent: before.branch.id, start: before.len };
            // The home may have lost all of the parent, and with it the way back to the trunk.
            if before.branch.start > 0 {
                let empty = Extent::Inline { bytes: Bytes::new(), crc: 0 };
                effects
                    .push(Effect::Extend(Tail { len: before.branch.start, key, ..before }, empty));
                if new.remembers_branch {
                    let branches = &mut file.earlier_branches;
                    branches.push(before.branch);
                    if self.level == Level::FIRST || planted::is(Bug::ForgetBranches) {
                        branches.drain(..branches.len().saturating_sub(MAX_EARLIER_BRANCHES));
                    }
                }
            }
        }
        effects.push(Effect::Extend(tail, extent));
        Ok(File { tail: Some(tail), ..file })
    }

    /// `old`, with what any write does to its attributes.
    fn written(&self, old: &File, new: &NewFile) -> File {
        let times = Times { atime_ns: old.times.atime_ns, ..times_at(self.date) };
        let access = after_write(old.access, self.user, new.opened);
        File { access, times, may_share_tail: false, ..old.clone() }
    }

    fn contents(&self, new: &NewFile) -> Result<Contents, FsError> {
        Ok(match new.contents.clone() {
            NewContents::Inline { bytes, crc } => Contents::Inline { bytes, crc },
            NewContents::Stored(layout) => Contents::Stored(Stored {
                size: layout.size(),
                layout: (layout.spans.len() <= MAX_REPEATED_SPANS).then_some(layout),
                token: Default::default(),
            }),
            NewContents::Joined(_) | NewContents::Patched(..) => {
                Contents::Inline { bytes: Bytes::new(), crc: 0 }
            }
            NewContents::Symlink(target) => Contents::Symlink(target),
            NewContents::Special(Special::CharDevice(_) | Special::BlockDevice(_))
                if !self.user.is_root() =>
            {
                return Err(FsError::NotPermitted);
            }
            NewContents::Special(special) => Contents::Special(special),
        })
    }
}

/// Ends the binding that `file` has taken over from the `old` version: its [bound](Xattrs::binding) attributes describe other bytes.
fn end_binding(old: &File, new: &NewFile, file: &mut File) -> Result<(), FsError> {
    // As by a second `cp -a` of one original, or a restore of the same version.
    let is_same_again =
        new.xattrs.is_some() && (old.times.mtime_ns == file.times.mtime_ns || new.has_own_xattrs);
    if file.xattrs.binding().is_none()
        || file.xattrs.binding() != old.xattrs.binding()
        || is_same_again
        // `tar` sets the binding before it writes. Whoever reads it checks the length and the CRC that it names.
        || old.size() == 0
        || old.version() == file.version()
    {
        return Ok(());
    }
    file.xattrs.end_binding()
}
