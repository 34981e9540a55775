//! Setting and listing quotas, asking what they leave, and getting room back.

use std::cmp::Reverse;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidewater_protocol::quota::{
    Amount, Frees, GetRoom, ListOwners, ListQuotas, OwnerPage, PurgeCursor, PurgeHistory,
    PurgeKind, PurgeScope, Quota, QuotaChange, Room, UnsavedAmount,
};
use tidewater_protocol::write::Op;
use tidewater_protocol::{DirId, FsError, GroupId, HashMap, Name, ShardId, Time};
use tokio::time::Instant;

use crate::error::IsNo;
use crate::path::{Ending, Path};
use crate::retry::{Purpose, deadline_after};
use crate::walk::Target;
use crate::{AsPath, Client, Result};

/// For how long an answer about room stands. One that has come from the primary stands longer, since it is slow to get.
pub const ROOM_ANSWER_LIFE: Duration = Duration::from_millis(250);
const FAR_ANSWER_LIFE: Duration = Duration::from_secs(2);

/// How long a writer waits for that answer before it goes on without, and how long if the last question got none. The
/// first outlasts a failover, and the ledger's own wait for history that may yet give way. The second is a guess.
const TIMEOUT: Duration = Duration::from_secs(10);
const TIMEOUT_IN_SILENCE: Duration = Duration::from_secs(2);

/// How many answers are kept, and how many shards purge at once. Guesses.
const MAX_ANSWERS: usize = 4096;
const PARALLEL_PURGES: usize = 64;

/// What a client has lately been told about room.
#[derive(Default)]
pub(crate) struct KnownRooms {
    answers: Mutex<HashMap<(DirId, Audience), KnownRoom>>,
    /// Whether the last question got no answer.
    is_silent: AtomicBool,
    /// Whether it has saved a file, and no quota has refused one since.
    pub has_had_room: AtomicBool,
    /// What all its saves may have added.
    saved: Mutex<Amount>,
}

impl KnownRooms {
    pub fn note_save<T>(&self, bytes: u64, outcome: &Result<T>) {
        if outcome.is_ok() {
            let mut saved = self.saved.lock();
            *saved = saved.plus(Amount { bytes, files: 1 });
        }
        if outcome.is_ok() || outcome.is_no(FsError::QuotaExceeded) {
            self.has_had_room.store(outcome.is_ok(), Relaxed);
        }
    }
}

/// The writes in a directory that an answer holds for.
#[derive(PartialEq, Eq, Hash)]
enum Audience {
    /// It is about no one file.
    All,
    /// What a write sets free depends on the user and the file.
    One { uid: u32, name: Option<Name>, is_beside_others: bool },
}

#[derive(Clone, Copy)]
struct KnownRoom {
    left: Amount,
    freed_bytes: Option<u64>,
    /// The sum of the other files that it leaves room for.
    others: Amount,
    expires: Instant,
    /// What the client had saved by then.
    saved: Amount,
    /// How many writes it had sent, if room is tight and a question is cheap. Any further one may have taken the room.
    writes: Option<u64>,
}

/// The quotas of a cluster, as one client sees them.
#[derive(Clone, Copy)]
pub struct Quotas<'a>(&'a Client);

impl<'a> Quotas<'a> {
    /// For the user of `client`.
    pub fn of(client: &'a Client) -> Quotas<'a> {
        Quotas(client)
    }

    /// Whether a node has said that any directory has one.
    pub fn are_in_use(self) -> bool {
        self.0.shared.outlook.has_quotas()
    }

    /// Changes the quota of a directory, which only root may, with an admin's credential, and returns that directory. What it holds already is counted
    /// in the background: see [`Quota::is_counting`].
    pub async fn change(self, path: impl AsPath, change: QuotaChange) -> Result<DirId> {
        let path = Path::new(path)?;
        let mut walk = self.0.walk_to_write(&path)?;
        loop {
            let changed = match walk.target(Ending::Name).await {
                Ok(Target::Directory(dir)) => {
                    let (id, change) = (dir.id, change.clone());
                    walk.mutate(Op::SetQuota { dir, change }).await.map(|_| id)
                }
                Ok(Target::Entry(_)) => unreachable!("the path is walked to its end"),
                Err(error) => Err(error),
            };
            if walk.stands(&changed).await? {
                return changed;
            }
        }
    }

    /// Those whose directories the user could find, by path.
    pub async fn list(self) -> Result<Vec<Quota>> {
        let call = ListQuotas { user: self.0.user().clone(), seen: self.0.seen() };
        self.0.call_replica(GroupId::Coordinator, &call).await
    }

    /// What each user owns in the whole tree. Only root is told of others.
    pub async fn owners(self) -> Result<OwnerPage> {
        let mut all = OwnerPage { next: Some(0), ..OwnerPage::default() };
        while let Some(from) = all.next {
            let call = ListOwners { user: self.0.user().clone(), seen: self.0.seen(), from };
            let page = self.0.call_replica(GroupId::Coordinator, &call).await?;
            all.owners.extend(page.owners);
            (all.next, all.is_counting) = (page.next, all.is_counting || page.is_counting);
        }
        Ok(all)
    }

    /// The quotas that `dir` is under, and about what they leave.
    pub async fn room(self, dir: DirId) -> Result<Room> {
        self.ask(&GetRoom::of(dir)).await
    }

    pub(crate) async fn ask(self, call: &GetRoom) -> Result<Room> {
        self.0.call_replica(self.0.shared.routing.shards.of(call.dir).into(), call).await
    }

    /// Says [`FsError::QuotaExceeded`] if `wanted` is known not to fit in `dir`. In a cluster without quotas it asks nobody.
    /// Before format level 3, the history that would give way to a save that `may_purge` counts as room.
    pub async fn require_room(self, dir: DirId, wanted: Amount, may_purge: bool) -> Result<()> {
        self.require_room_for(dir, None, wanted, may_purge).await
    }

    /// The same for the file `name`. If the save `may_purge`, it is taken to replace that file.
    pub async fn require_room_for(
        self,
        dir: DirId,
        name: Option<Name>,
        wanted: Amount,
        may_purge: bool,
    ) -> Result<()> {
        self.ask_for_room(self.question(dir, name, wanted, may_purge), Amount::default(), Vec::new)
            .await
            .map(drop)
    }

    /// The same for a file that must fit beside the user's other unsaved files. `list` names those, and is called only if
    /// their sum, `others`, may be in its way. Returns whether any limit is known to apply to `dir`.
    pub async fn require_room_beside(
        self,
        place: (DirId, Name),
        wanted: Amount,
        others: Amount,
        list: impl FnOnce() -> Vec<UnsavedAmount>,
    ) -> Result<bool> {
        self.require_room_in_place(place, (wanted, 0), others, list).await
    }

    /// The same, if so many of the `wanted` bytes take the place of the file's own.
    pub async fn require_room_in_place(
        self,
        (dir, name): (DirId, Name),
        (wanted, replaced_bytes): (Amount, u64),
        others: Amount,
        list: impl FnOnce() -> Vec<UnsavedAmount>,
    ) -> Result<bool> {
        let frees = Frees::AtMost(replaced_bytes);
        let call = GetRoom { frees, ..self.question(dir, Some(name), wanted, true) };
        let others = others.competing_with(wanted);
        let left = self.ask_for_room(call.clone(), Amount::default(), Vec::new).await?;
        if !wanted.plus(others).fits_in(left) {
            Box::pin(self.ask_for_room(call, others, list)).await?;
        }
        Ok(left != Amount::UNLIMITED)
    }

    pub(crate) fn question(
        self,
        dir: DirId,
        name: Option<Name>,
        wanted: Amount,
        may_purge: bool,
    ) -> GetRoom {
        let purges_for = may_purge.then(|| self.0.user().clone());
        let asked = self.0.now().max(self.0.seen());
        let frees = if may_purge { Frees::AtMost(wanted.bytes) } else { Frees::Nothing };
        GetRoom { wanted, purges_for, asked, name, frees, ..GetRoom::of(dir) }
    }

    /// What is left beside `others`, if that is enough for the `call`. An earlier answer can say yes, but never no.
    async fn ask_for_room(
        self,
        mut call: GetRoom,
        others: Amount,
        list: impl FnOnce() -> Vec<UnsavedAmount>,
    ) -> Result<Amount> {
        let (shared, dir, wanted) = (&self.0.shared, call.dir, call.wanted);
        if !self.are_in_use() {
            return Ok(Amount::UNLIMITED);
        }
        let (writes, saved) = (shared.sequence.load(Relaxed), *shared.rooms.saved.lock());
        let recall = |key| {
            let it = *shared.rooms.answers.lock().get(key)?;
            let left = match it.left {
                Amount::UNLIMITED => it.left,
                left => left.less(saved.less(it.saved)).less(others.less(it.others)),
            };
            let stands = Instant::now() < it.expires && it.writes.is_none_or(|then| then == writes);
            (stands && call.needs(it.freed_bytes).fits_in(left)).then_some(left)
        };
        let (uid, is_beside_others) = (self.0.user().uid, others != Amount::default());
        let common = (dir, Audience::All);
        let own = (dir, Audience::One { uid, name: call.name.clone(), is_beside_others });
        if let Some(left) = recall(&common).or_else(|| recall(&own)) {
            return Ok(left);
        }
        call.beside = list();
        call.beside.sort_by_key(|it| Reverse(it.amount.bytes));
        call.beside.truncate(GetRoom::MAX_BESIDE);
        let is_silent = shared.rooms.is_silent.load(Relaxed);
        let timeout = if is_silent { TIMEOUT_IN_SILENCE } else { TIMEOUT };
        let hasty = self.0.with_timeout(timeout.min(self.0.timeout));
        let answer =
            Box::pin(hasty.call_replica(shared.routing.shards.of(dir).into(), &call)).await;
        shared.rooms.is_silent.store(answer.is_err(), Relaxed);
        // With no answer nothing is known, and the save decides.
        let left = answer.as_ref().map_or(Amount::UNLIMITED, |room| room.left);
        let freed_bytes = answer.as_ref().ok().and_then(|room| room.freed_bytes);
        let is_tight = !wanted.is_ample(left);
        let was_slow = answer.is_err() || (is_tight && !self.0.is_in_primary());
        let expires = Instant::now() + if was_slow { FAR_ANSWER_LIFE } else { ROOM_ANSWER_LIFE };
        let mut answers = shared.rooms.answers.lock();
        if answers.len() == MAX_ANSWERS {
            answers.clear();
        }
        let is_common = call.purges_for.is_none() || left == Amount::UNLIMITED;
        let writes = (is_tight && !was_slow).then_some(writes);
        let known = KnownRoom { left, freed_bytes, others, expires, saved, writes };
        answers.insert(if is_common { common } else { own }, known);
        if call.needs(freed_bytes).fits_in(left) {
            Ok(left)
        } else {
            Err(FsError::QuotaExceeded.into())
        }
    }

    /// Whether the user could save `wanted` in place of `name`, `beside` other files. Unlike
    /// [`Quotas::require_room_beside`], it takes neither an old answer nor the lack of one for a yes.
    pub async fn would_fit(
        self,
        dir: DirId,
        name: Name,
        wanted: Amount,
        beside: Vec<UnsavedAmount>,
    ) -> Result<bool> {
        self.fits(GetRoom { beside, ..self.question(dir, Some(name), wanted, true) }).await
    }

    pub(crate) async fn fits(self, call: GetRoom) -> Result<bool> {
        let room = self.ask(&call).await?;
        Ok(call.needs(room.freed_bytes).fits_in(room.left))
    }

    /// Purges for good the history of the files of `owner`, or of everybody, that had ended by that time. Returns how many
    /// versions had to stay for now. Only an admin may purge what others own, and a host nothing.
    pub async fn purge(self, scope: PurgeScope, owner: Option<u32>, ended_by: Time) -> Result<u64> {
        let (client, shards) = (self.0, self.0.shared.routing.shards);
        let on = |shard: ShardId| async move {
            let mut kept = 0;
            for kind in [PurgeKind::Unfinished, PurgeKind::RemovedOrReplaced] {
                let mut next = Some(PurgeCursor::default());
                while let Some(from) = next {
                    let (user, deadline) = (client.user().clone(), deadline_after(client.timeout));
                    let call = PurgeHistory { shard, user, owner, scope, kind, ended_by, from };
                    let done = client.call(Purpose::Write, shard.into(), &call, deadline).await??;
                    (kept, next) = (kept + done.kept, done.next);
                }
            }
            Result::<_>::Ok(kept)
        };
        let shards: Vec<_> = match scope {
            PurgeScope::Directory(dir) => vec![shards.of(dir)],
            PurgeScope::Quota(_) | PurgeScope::Everywhere => shards.all().collect(),
        };
        let kept = stream::iter(shards).map(on).buffer_unordered(PARALLEL_PURGES);
        let kept: Vec<u64> = kept.try_collect().await?;
        client.sync().await?;
        Ok(kept.into_iter().sum())
    }
}
