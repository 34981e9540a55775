//! From a path to the directory that it leads to.
//!
//! What comes from the cache or from the coordinator may be out of date. It is only ever handed to
//! a shard, which checks it in the same step as the operation. If it was stale, the whole operation
//! starts over and trusts less.
//!
//! So each operation is the same loop: it makes a try with its [`Walk`], and asks [`Walk::stands`]
//! whether the result is the answer. Positions such as `end` and `reached` are byte offsets in the
//! [`Path`].

use std::borrow::Cow;
use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_protocol::by_path::Walked;
use tidewater_protocol::permissions::may_be_planted;
use tidewater_protocol::read::{Answer, Found, Lookup, Resolve, Scope, StatDir};
use tidewater_protocol::write::{Detour, Mutate};
use tidewater_protocol::{
    Access, Call, Contents, DirId, Directory, Entry, File, FsError, GroupId, Place, Resolved,
    RpcError, Time, Timed,
};
use tokio::time::Instant;

use crate::error::{IsNo, answered};
use crate::options::{NO_OPTIONS, WriteOptions};
use crate::path::{Ending, Path};
use crate::retry::{Purpose, deadline_after};
use crate::rewind::Era;
use crate::slots::Tenant;
use crate::{Client, Error, Result, out_of_line};

/// The most symbolic links on one path, as in Linux.
const MAX_LINKS: u8 = 40;

/// After this many stale tries, which used the cache and then a replica of the coordinator that may
/// lag, only the shards are asked.
pub(crate) const TRIES_WITH_SHORTCUTS: u32 = 2;

/// A path that is in use is dated anew this often, so that shards need not remember old moves.
const REDATE_AFTER: Duration = Duration::from_secs(1);

/// One operation's way along one path.
pub(crate) struct Walk<'a> {
    pub client: &'a Client,
    pub deadline: Instant,
    /// Those of its write, if it makes one.
    pub options: &'a WriteOptions,
    pub purpose: Purpose,
    given: &'a Path,
    /// The given path, with the links and `..` that have been passed taken out.
    pub path: Cow<'a, Path>,
    links: u8,
    pub stale_tries: u32,
    /// How far a read by path got, and to which directory. The walk goes on from there, without
    /// looking in the cache or asking the coordinator again.
    pub head_start: Option<(usize, Resolved)>,
    /// Whether a read by path does without the cache, since that has seldom had the directory of late.
    pub bypasses_cache: bool,
    /// The reply to a lookup by path that was made before the walk began, and was not the end of it.
    pub first_reply: Option<Box<Result<Walked<Found>>>>,
    /// Whether the coordinator is asked even for a single name.
    pub prefers_coordinator: bool,
    /// The request that was sent last, if its outcome is unknown.
    pub in_doubt: Option<Box<Mutate>>,
    /// What it has relied on that the shard at its end cannot check. A write takes these along.
    pub detours: Vec<Detour>,
    /// Whether a write has done so, and its outcome is therefore that of the whole path.
    pub has_written: bool,
    /// How long its write has [waited](crate::turn) before the walk began.
    pub waited_for_turn: std::time::Duration,
    /// Whether it has waited for what the primary had done when it began.
    has_caught_up: bool,
    began_in_primary: bool,
    /// Whether the client had [skipped a catch-up](crate::catch_up) when this try began.
    follows_skip: bool,
    /// The era in which this try began. Its paths are good in no other.
    pub era: Era,
    /// The directory that it stepped into last, once it has done without shortcuts.
    entered: Mutex<Option<DirId>>,
    /// One that was found not to exist, in an earlier try.
    missing: Option<DirId>,
    /// Its lookups put a file of at least this size in a [slot](crate::slots), and the last of them has put this one.
    pub names_from: Option<u64>,
    pub tenant: Mutex<Option<Tenant>>,
}

/// What a path means.
pub(crate) enum Target {
    /// A name in a directory. There may be no such entry.
    Entry(Place),
    /// A directory itself.
    Directory(Resolved),
}

impl<'a> Walk<'a> {
    pub fn new(client: &'a Client, given: &'a Path, purpose: Purpose) -> Walk<'a> {
        Walk {
            client,
            deadline: deadline_after(client.timeout),
            options: &NO_OPTIONS,
            purpose,
            given,
            path: Cow::Borrowed(given),
            links: 0,
            stale_tries: 0,
            head_start: None,
            bypasses_cache: purpose == Purpose::Read && client.shared.paths.should_bypass(),
            first_reply: None,
            prefers_coordinator: false,
            in_doubt: None,
            detours: Vec::new(),
            has_written: false,
            waited_for_turn: Default::default(),
            has_caught_up: false,
            began_in_primary: purpose == Purpose::Write && client.is_in_primary(),
            follows_skip: client.has_skipped_catch_up(),
            era: client.era(),
            entered: Mutex::default(),
            missing: None,
            names_from: None,
            tenant: Mutex::default(),
        }
    }

    /// For one of several operations that all rely on the way so far. It has a timeout of its own.
    pub fn for_next_step(&self) -> Walk<'a> {
        Walk {
            detours: self.detours.clone(),
            era: self.era,
            options: self.options,
            ..Walk::new(self.client, self.given, self.purpose)
        }
    }

    /// Walks as far as the last name, and gives that as an entry. But if the path's ending is
    /// `whole_from`, or one that comes after that in [`Ending`], it walks into the last name too,
    /// and gives a directory.
    pub async fn target(&mut self, whole_from: Ending) -> Result<Target> {
        loop {
            let (dot_dot, end) = (self.path.first_dot_dot(), self.path.end());
            let last = (self.path.ending < whole_from).then(|| self.path.before(end)..end);
            let stop = dot_dot.as_ref().or(last.as_ref()).map_or(end, |next| next.start);
            let Some(dir) = self.directory(stop).await? else { continue };
            match (dot_dot, last) {
                (Some(dot_dot), _) => self.climb(dir, dot_dot).await?,
                (None, None) => return Ok(Target::Directory(dir)),
                (None, Some(last)) => {
                    return Ok(Target::Entry(Place { dir, name: self.path.name(&last)? }));
                }
            }
        }
    }

    /// The directory that the path leads to as far as `end`. None if a link changed the path.
    async fn directory(&mut self, end: usize) -> Result<Option<Resolved>> {
        let (mut reached, mut dir) = match self.head_start.take() {
            Some(head_start) => head_start,
            None => self.shortcut(end).await?,
        };
        while reached < end {
            let next = self.path.components(reached..end).next().expect("it is not at the end");
            let place = Place { dir, name: self.path.name(&next)? };
            let (place, found) = self.lookup(place, next.start).await?;
            let Entry::Directory(id) = found.value.entry else {
                self.follow(next, place, &found).await?;
                return Ok(None);
            };
            (reached, dir) = (next.end, self.descend(place.dir, id, next.end, found.time));
        }
        Ok(Some(dir))
    }

    /// As far toward `end` as the cache and the coordinator know the way.
    pub async fn shortcut(&self, end: usize) -> Result<(usize, Resolved)> {
        let known = self.longest_cached(end);
        // A single name costs one request either way, and only its shard has the last word.
        let enough = if self.prefers_coordinator { end } else { self.path.before(end) };
        if known.0 < enough && self.path.base == DirId::ROOT && self.may_shortcut() {
            return self.resolve(end, known).await;
        }
        Ok(known)
    }

    /// A view of the past takes no shortcut: what is cached was mostly resolved later than its
    /// time. Nor does a path into a snapshot, whose steps ask nobody.
    fn may_shortcut(&self) -> bool {
        self.client.past.is_none()
            && self.stale_tries < TRIES_WITH_SHORTCUTS
            && !self.path.begins_with_snapshots()
    }

    pub fn cached(&self, end: usize) -> Option<Resolved> {
        let paths = self.may_shortcut().then_some(&self.client.shared.paths)?;
        paths.get(self.era, &self.client.user, &self.path, end)
    }

    pub fn longest_cached(&self, mut end: usize) -> (usize, Resolved) {
        while end > 0 {
            if let Some(dir) = self.cached(end) {
                return (end, dir);
            }
            end = self.path.before(end);
        }
        (0, Resolved::handle(self.path.base))
    }

    /// Asks the coordinator, and returns how far that got if it is further than what is `known`.
    async fn resolve(&self, end: usize, known: (usize, Resolved)) -> Result<(usize, Resolved)> {
        let (user, when) = (self.client.user().clone(), self.client.when());
        let call = Resolve { user, when, names: self.path.names(end)? };
        let Timed { time, value: ids } = self.send(GroupId::Coordinator, &call).await?;
        self.client.shared.clock.saw(time);
        let (mut reached, mut dir) = (0, Resolved::handle(DirId::ROOT));
        for (component, id) in self.path.components(0..end).zip(ids) {
            (reached, dir) = (component.end, self.descend(dir, id, component.end, time));
        }
        Ok(if reached > known.0 { (reached, dir) } else { known })
    }

    /// Steps from `parent` into `id`, where the path as far as `end` led at time `at`.
    pub fn descend(&self, parent: Resolved, id: DirId, end: usize, at: Time) -> Resolved {
        // A name outlives its directory only if writes were lost. By a path the answer would be "stale" for ever.
        if self.client.past.is_some() || self.missing == Some(id) || self.snapshots().has_dir(id) {
            return Resolved::handle(id);
        }
        if self.stale_tries >= TRIES_WITH_SHORTCUTS {
            *self.entered.lock() = Some(id);
        }
        let mut via = parent.via;
        // The root is always relied on. Another base may be closed to searching too.
        if via.is_empty() && parent.id != DirId::ROOT {
            via.push(parent.id);
        }
        via.push(id);
        let dir = Resolved { id, via, at };
        self.client.shared.paths.insert(self.era, &self.client.user, &self.path, end, dir.clone());
        dir
    }

    /// Goes on by the link that was found at `component`. Any other file is in the way.
    pub async fn follow(
        &mut self,
        component: Range<usize>,
        at: Place,
        found: &Timed<Found>,
    ) -> Result<()> {
        let no = |no| Error::FsError(no, found.time);
        let Entry::File(File { contents: Contents::Symlink(target), access, .. }) =
            &found.value.entry
        else {
            return Err(no(FsError::NotDirectory));
        };
        if self.path.components(component.end..self.path.end()).count() < self.client.plain_names {
            return Err(no(FsError::NotDirectory));
        }
        if self.purpose == Purpose::Write && component.end == self.path.end() {
            // As under Linux's `fs.protected_symlinks`.
            let dir = Box::pin(self.stat_dir(at.dir.clone())).await?.value.access;
            if dir.mode & Access::WRITE != 0 && may_be_planted(dir, *access, self.client.user()) {
                return Err(no(FsError::AccessDenied));
            }
        }
        self.note(Detour::Entry(at, found.value.since));
        self.links += 1;
        if self.links > MAX_LINKS {
            return Err(no(FsError::SymlinkLoop));
        }
        self.path.to_mut().follow(component, target).map_err(no)
    }

    async fn climb(&mut self, from: Resolved, dot_dot: Range<usize>) -> Result<()> {
        let Timed { time, value } = self.stat_dir(from.clone()).await?;
        self.note(Detour::Climb(from));
        if !value.access.allows(self.client.user(), Access::SEARCH) {
            return Err(Error::FsError(FsError::AccessDenied, time));
        }
        self.path.to_mut().climb(dot_dot).map_err(|no| Error::FsError(no, time))
    }

    pub fn note(&mut self, detour: Detour) {
        let can_change = self.client.past.is_none() && !self.snapshots().has_dir(detour.dir().id);
        if can_change && !self.detours.contains(&detour) {
            self.detours.push(detour);
        }
    }

    /// Reads the entry at `place`, whose directory is the path as far as `end`.
    pub async fn lookup(&self, place: Place, end: usize) -> Result<(Place, Timed<Found>)> {
        if self.snapshots().has_place(&place) {
            let found = Box::pin(self.snapshots().lookup(&place)).await?;
            return Ok((place, found));
        }
        let call = Lookup {
            scope: self.scope(place.dir),
            name: place.name,
            is_of_walk: self.client.is_in_walk(),
        };
        let answer = self.send_lookup(self.shard_for(&call.scope)?, &call).await?;
        let found = self.take_in_for(&call.scope, answer)?;
        self.redate(&call.scope.dir, end, found.time);
        Ok((Place { dir: call.scope.dir, name: call.name }, found))
    }

    /// Since when the entry at a place off the path has been as it is.
    pub async fn since_of(&self, Place { dir, name }: Place) -> Result<Time> {
        let call = Lookup { scope: self.scope(dir), name, is_of_walk: self.client.is_in_walk() };
        Ok(self.ask(&call.scope, &call).await?.value.since)
    }

    pub async fn stat_dir(&self, dir: Resolved) -> Result<Timed<Directory>> {
        if self.snapshots().has_dir(dir.id) {
            return Box::pin(self.snapshots().stat_dir(dir.id)).await;
        }
        let call = StatDir { scope: self.scope(dir) };
        self.ask(&call.scope, &call).await
    }

    pub fn scope(&self, dir: Resolved) -> Scope {
        Scope { user: self.client.user().clone(), when: self.client.when(), dir }
    }

    /// Sends a read to the shard of the directory in `scope`.
    pub async fn ask<T, C>(&self, scope: &Scope, call: &C) -> Result<Timed<T>>
    where
        C: Call<Reply = Answer<T>>,
    {
        self.take_in_for(scope, self.send(self.shard_for(scope)?, call).await?)
    }

    fn shard_for(&self, scope: &Scope) -> Result<GroupId> {
        // No shard has such a directory. What is asked of it here is its history, or is in order to empty it.
        if self.snapshots().has_dir(scope.dir.id) {
            return Err(Error::FsError(FsError::ReadOnly, self.client.seen()));
        }
        Ok(self.client.shared.routing.shards.of(scope.dir.id).into())
    }

    fn take_in_for<T>(&self, scope: &Scope, answer: Answer<T>) -> Result<Timed<T>> {
        let answer = self.take_in(answer);
        let is_void = !scope.dir.via.is_empty() && self.era != self.client.era();
        if is_void { Err(FsError::StalePath.into()) } else { answer }
    }

    /// Notes the time of an answer as seen, and makes an error of a no.
    pub fn take_in<T>(&self, answer: Answer<T>) -> Result<Timed<T>> {
        // The time of an invalid read may be one that the caller made up.
        if !matches!(answer.value, Err(FsError::Invalid)) {
            self.client.shared.clock.saw(answer.time);
        }
        match answer.value {
            Err(FsError::Pruned) if !self.client.is_past_named => match &self.client.hold {
                Some(hold) if hold.taken.elapsed() >= self.client.map().retention => {
                    Err(Error::InstantLost)
                }
                // The instant was old when it was taken, since this region lags. The caller can try again.
                _ => Err(self.for_purpose(Error::RetryLater(RpcError::Behind))),
            },
            // The file is gone from the present, which this region or this walk has yet to reach.
            Err(FsError::Purged) if !self.client.is_past_named => {
                Err(self.for_purpose(Error::RetryLater(RpcError::Purged)))
            }
            _ => answered(answer),
        }
    }

    pub async fn send<C: Call>(&self, group: GroupId, call: &C) -> Result<C::Reply> {
        let (client, rewinds) = (self.client, self.client.era().rewinds);
        let reply = match self.purpose {
            Purpose::Read => client.call(Purpose::Read, group, call, self.deadline).await,
            Purpose::Write => {
                out_of_line(|| client.read_for_write(group, call, self.deadline)).await
            }
        };
        let is_outdated = client.era().rewinds != rewinds && client.past.is_none();
        reply.map_err(|error| match error {
            Error::RetryLater(_) if is_outdated => FsError::StalePath.into(),
            error => self.for_purpose(error),
        })
    }

    pub fn for_purpose(&self, error: Error) -> Error {
        if self.purpose == Purpose::Write { error.before_write() } else { error }
    }

    /// Notes that a read found the path as far as `end` still leading to `dir` at time `at`.
    pub fn redate(&self, dir: &Resolved, end: usize, at: Time) {
        if !dir.via.is_empty() && at.since(dir.at) >= REDATE_AFTER {
            let dir = Resolved { at, ..dir.clone() };
            self.client.shared.paths.insert(self.era, &self.client.user, &self.path, end, dir);
        }
    }

    /// Drops the directory at the path's end from the cache.
    pub fn forget(&self) {
        self.client.shared.paths.remove(&self.client.user, &self.path, self.path.end());
    }

    /// Whether `result` is the operation's answer. If not, the walk is ready to start over.
    pub async fn stands<T: Sync>(&mut self, result: &Result<T>) -> Result<bool> {
        let stands = match result {
            _ if result.is_no(FsError::StalePath) => false,
            _ if self.has_written => true,
            Ok(_) | Err(Error::FsError(..)) if self.may_have_read_too_soon() => {
                let caught_up = Box::pin(self.client.make_up_catch_up(self.deadline)).await;
                caught_up.map(|()| false).map_err(|error| self.for_purpose(error))?
            }
            // Only the primary can say no to a write. A caller that gives its hops has walked by itself.
            Err(Error::FsError(_, time))
                if self.purpose == Purpose::Write
                    && !self.has_caught_up
                    && !self.client.is_in_primary()
                    && self.options.hops.is_none()
                    && *time != Time::ZERO =>
            {
                Box::pin(self.catch_up()).await.map(|()| false)?
            }
            Ok(_) | Err(Error::FsError(..)) if !self.detours.is_empty() => {
                Box::pin(self.detours_are_unchanged()).await?
            }
            _ => true,
        };
        if !stands {
            self.note_if_missing().await?;
            self.start_over()?;
        }
        Ok(stands)
    }

    /// Whether this try began before a skipped catch-up was made up for.
    pub fn may_have_read_too_soon(&self) -> bool {
        self.follows_skip && self.client.past.is_none() && !self.client.is_in_primary()
    }

    /// Notes that the primary has refused one of its requests. If the primary has moved since the walk began, this region
    /// shows that outcome, and a call that has waited out the move is spared another round trip.
    pub fn note_no_from_primary(&mut self) {
        self.has_caught_up |= self.began_in_primary;
    }

    /// Does [`Client::catch_up`], once.
    pub async fn catch_up(&mut self) -> Result<()> {
        if !self.has_caught_up {
            self.client.catch_up_by(self.deadline).await?;
            (self.has_caught_up, self.follows_skip) = (true, self.client.has_skipped_catch_up());
        }
        Ok(())
    }

    /// After a stale try that took no shortcut, finds out whether the directory that it ended in exists.
    pub async fn note_if_missing(&mut self) -> Result<()> {
        if let Some(id) = self.entered.get_mut().take()
            && Box::pin(self.is_missing(id)).await?
        {
            self.missing = Some(id);
        }
        Ok(())
    }

    pub async fn is_missing(&self, id: DirId) -> Result<bool> {
        match self.stat_dir(Resolved::handle(id)).await {
            Ok(_) => Ok(false),
            Err(Error::FsError(no, _)) => Ok(no == FsError::NotFound),
            Err(error) => Err(error),
        }
    }

    /// Looks at each detour again. What was the same before and after the answer was so at its
    /// time, too.
    async fn detours_are_unchanged(&mut self) -> Result<bool> {
        for detour in std::mem::take(&mut self.detours) {
            let unchanged = match detour {
                Detour::Climb(dir) => self.stat_dir(dir).await.map(|_| true),
                Detour::Entry(at, since) => self.since_of(at).await.map(|it| it == since),
            };
            match unchanged {
                Ok(true) => {}
                Ok(false) | Err(Error::FsError(..)) => return Ok(false),
                Err(error) => return Err(error),
            }
        }
        Ok(true)
    }

    /// Forgets the way so far, and every directory on it: any of them may be the one that moved.
    pub fn start_over(&mut self) -> Result<()> {
        for component in self.path.components(0..self.path.end()) {
            self.client.shared.paths.remove(&self.client.user, &self.path, component.end);
        }
        if Instant::now() >= self.deadline {
            return Err(self.for_purpose(Error::RetryLater(RpcError::Behind)));
        }
        self.path = Cow::Borrowed(self.given);
        (self.links, self.era) = (0, self.client.era());
        self.stale_tries += 1;
        self.follows_skip = self.client.has_skipped_catch_up();
        self.detours.clear();
        self.has_written = false;
        Ok(())
    }
}
