//! The one place that says whether a write fits in its quotas.
//!
//! The room of a quota is its limit, less the last sums of the shards, less what is reserved. A reservation ends only when
//! sums have been read that include its write. So old sums never show too much room, and a yes needs no new ones. A no does.
//!
//! None of it is stored. A new leader reads the sums again, and knows nothing of the writes that are under way.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use tidewater_namespace::shard::usage::Total;
use tidewater_net::{Context, Router};
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::quota::{Amount, PurgeKind, Usage};
use tidewater_protocol::write::HORIZON;
use tidewater_protocol::{DirId, NodeKind, RpcError, ShardId, Time, call};
use tokio::time::{Instant, sleep, sleep_until};

use super::admission::PostRooms;
use super::sums::{self, Sums};
use super::{LEDGER, purging};
use crate::node::Node;

/// How often the sums are read and the rooms posted, if there are quotas.
const REFRESH_PERIOD: Duration = Duration::from_millis(500);

/// How long a write waits for others to end, for labels to spread or for a purge, and how often it looks. Guesses.
const PATIENCE: Duration = Duration::from_secs(1);
pub const LOOK_PERIOD: Duration = Duration::from_millis(10);

/// How long it takes a node to hear that a file has been closed.
const CLOSE_IS_KNOWN: Duration = Duration::from_millis(400);

/// What gives way to its owner's write, in this order, with its least age. To go strictly by age would need an
/// index that each move of a directory rewrites.
const PURGE_ORDER: [(PurgeKind, Duration); 7] = [
    (PurgeKind::Unfinished, Duration::ZERO),
    (PurgeKind::Removed, Duration::from_hours(1)),
    (PurgeKind::Removed, Duration::from_mins(1)),
    (PurgeKind::Removed, Duration::ZERO),
    (PurgeKind::RemovedOrReplaced, Duration::from_hours(1)),
    (PurgeKind::RemovedOrReplaced, Duration::from_mins(1)),
    (PurgeKind::RemovedOrReplaced, Duration::ZERO),
];

/// Asks whether the `amounts` fit, and reserves them under an id if so. The reply also has the least room there was.
#[derive(Serialize, Deserialize)]
pub struct ReserveRoom {
    pub amounts: Vec<(DirId, Amount)>,
    /// The user whose history may give way. A reservation waits for such a purge but begins none, since the rules may
    /// yet refuse its write for another reason.
    pub purges_for: Option<u32>,
    /// When the client first asked. One purge that has begun since is enough, however often it asks again.
    pub asked: Time,
    pub reservation: Option<(u64, Reservation)>,
}
call!(ReserveRoom => (bool, Amount));

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Reservation {
    /// The shard that will count the write.
    pub shard: ShardId,
    /// The latest time that the write can have.
    pub until: Time,
    /// Whether it moves a directory, which is counted only once its label has spread.
    pub is_subtree: bool,
}

/// The write of this reservation took effect at that time, or did not.
#[derive(Serialize, Deserialize)]
pub struct EndReservation(pub u64, pub Option<Time>);
call!(EndReservation => ());

/// A quota has been set or removed.
#[derive(Serialize, Deserialize)]
pub struct RefreshLedger;
call!(RefreshLedger => ());

/// What the ledger knows in one term.
#[derive(Default)]
struct Book {
    term: u64,
    sums: Sums,
    /// The sums before those.
    earlier: Sums,
    /// How many readings have begun, and which of them `sums` is.
    readings: u64,
    reading: u64,
    reservations: BTreeMap<u64, (Reservation, Vec<(DirId, Amount)>)>,
    reserved: BTreeMap<DirId, Amount>,
    /// The quotas and users for which a purge is running, with what it must still make room for.
    purging: BTreeMap<(DirId, u32), Amount>,
    /// Those for which one has lately ended in vain, with when it began.
    exhausted: BTreeMap<(DirId, u32), Time>,
}

/// Why an amount does not fit in a quota.
enum Obstacle {
    /// Writes that are under way, which may fail or be in the sums already.
    Reservations,
    /// The sums may count directories that have left.
    Labels,
    Usage,
}

impl Book {
    /// The room in `quota`, unless that is newer than the sums.
    fn room(&self, quota: DirId) -> Option<Amount> {
        let total = &self.sums.quotas.get(&quota)?.total;
        let reserved = self.reserved.get(&quota).copied().unwrap_or_default();
        let taken = total.usage.charged().plus(reserved);
        Some(total.limits.map_or(Amount::UNLIMITED, |limits| limits.less(taken)))
    }

    fn obstacle(&self, quota: DirId, amount: Amount) -> Option<Obstacle> {
        self.room(quota).filter(|&room| !amount.fits_in(room))?;
        let total = &self.sums.quotas[&quota].total;
        let (limits, used) = (total.limits?, total.usage.charged());
        Some(match () {
            () if amount.fits_in(limits.less(used)) => Obstacle::Reservations,
            () if !self.sums.is_settled(&self.earlier, quota) => Obstacle::Labels,
            () => Obstacle::Usage,
        })
    }

    /// Whether a purge of the user's versions is worth trying. It is not if `amount` would not fit without any history.
    fn may_make_room(&self, quota: DirId, uid: u32, amount: Amount, asked: Time) -> bool {
        let Total { limits, usage, .. } = self.sums.quotas[&quota].total;
        let rest = Usage { history_bytes: 0, ..usage }.charged();
        let was_in_vain = self.exhausted.get(&(quota, uid)).is_some_and(|&began| began >= asked);
        !was_in_vain && limits.is_some_and(|limits| amount.fits_in(limits.less(rest)))
    }

    /// Grants `call` if it fits. A quota that fresh sums lack has been removed. Old ones say nothing of a quota that is
    /// being counted, since that grows with no reservation.
    fn try_grant(&mut self, call: &ReserveRoom, is_fresh: bool) -> (bool, Amount) {
        let is_counted =
            |quota| !self.sums.is_counting && self.sums.is_settled(&self.earlier, quota);
        let room = |quota| match is_fresh {
            true => self.room(quota).unwrap_or(Amount::UNLIMITED),
            false => self.room(quota).filter(|_| is_counted(quota)).unwrap_or_default(),
        };
        let least = call.amounts.iter().map(|it| room(it.0)).fold(Amount::UNLIMITED, Amount::least);
        let fits = call.amounts.iter().all(|&(quota, amount)| amount.fits_in(room(quota)));
        if let (true, Some((id, reservation))) = (fits, call.reservation) {
            add(&mut self.reserved, &call.amounts);
            self.reservations.insert(id, (reservation, call.amounts.clone()));
        }
        // A purge must not take the write that it has made room for as a reason to go on.
        for &(quota, amount) in call.amounts.iter().filter(|_| fits) {
            if let Some(wanted) =
                call.purges_for.and_then(|uid| self.purging.get_mut(&(quota, uid)))
                && wanted.fits_in(amount)
            {
                *wanted = Amount::default();
            }
        }
        (fits, least)
    }

    fn take_sums(&mut self, reading: u64, sums: Sums) {
        (self.reading, self.earlier) = (reading, std::mem::replace(&mut self.sums, sums));
        let Book { sums, earlier, reservations, reserved, .. } = self;
        reservations.retain(|_, (it, amounts)| {
            let has_it = |sums: &Sums| sums.times.get(&it.shard).is_some_and(|&at| at >= it.until);
            let is_counted = match it.is_subtree {
                true => has_it(earlier) && amounts.iter().all(|it| sums.is_settled(earlier, it.0)),
                false => has_it(sums),
            };
            !is_counted && !planted::is(Bug::DropReservationsEarly)
        });
        reserved.clear();
        reservations.values().for_each(|(_, amounts)| add(reserved, amounts));
    }
}

fn add(reserved: &mut BTreeMap<DirId, Amount>, amounts: &[(DirId, Amount)]) {
    for &(quota, amount) in amounts {
        let sum = reserved.entry(quota).or_default();
        *sum = sum.plus(amount);
    }
}

pub struct Ledger {
    node: Arc<Node>,
    book: Mutex<Book>,
    /// Held while the sums are read, so that those who wait share the next reading. It says when that may begin.
    reader: tokio::sync::Mutex<Option<Instant>>,
}

impl Ledger {
    pub fn new(node: &Arc<Node>, router: &mut Router) -> Arc<Ledger> {
        let (book, reader) = Default::default();
        let ledger = Arc::new(Ledger { node: node.clone(), book, reader });
        router.on(&ledger, Ledger::reserve);
        router.on(&ledger, async |ledger: Arc<Ledger>, _, RefreshLedger| ledger.post().await);
        let own = ledger.clone();
        router.on_notice(move |_, EndReservation(id, time)| {
            if let Some((reservation, _)) = own.book.lock().reservations.get_mut(&id) {
                reservation.until = time.unwrap_or(Time::ZERO);
                reservation.is_subtree &= time.is_some();
            }
        });
        ledger
    }

    /// A cluster without quotas reads the sums once in each term.
    pub async fn run(self: Arc<Self>) {
        loop {
            sleep(REFRESH_PERIOD).await;
            let is_due = self.book().is_ok_and(|it| {
                it.reading == 0 || !it.sums.quotas.is_empty() || self.node.quotas.has_quotas()
            });
            if is_due && let Err(failure) = self.post().await {
                tracing::debug!(%failure, "the usage of quotas was not read");
            }
        }
    }

    /// The book of this term, if this node leads.
    fn book(&self) -> Result<MutexGuard<'_, Book>, RpcError> {
        self.node.require_leader(LEDGER)?;
        let term = self.node.host.seats().borrow().get(&LEDGER).map_or(0, |seat| seat.term);
        let mut book = self.book.lock();
        if book.term != term {
            *book = Book { term, readings: book.readings, ..Book::default() };
        }
        Ok(book)
    }

    /// Returns once the book has sums whose reading began after this call.
    async fn refresh(&self) -> Result<(), RpcError> {
        let (term, begun) = self.book().map(|it| (it.term, it.readings))?;
        let mut turn = self.reader.lock().await;
        if self.book()?.reading > begun {
            return Ok(());
        } else if let Some(rested) = turn.filter(|&it| it > Instant::now()) {
            sleep_until(rested).await;
        }
        let reading = {
            let mut book = self.book()?;
            book.readings += 1;
            book.readings
        };
        let began = Instant::now();
        let sums = sums::of_quotas(&self.node, Time::ZERO).await?;
        // Writers that are refused again and again must not keep a core busy.
        *turn = Some(Instant::now() + (2 * began.elapsed()).min(LOOK_PERIOD));
        let mut book = self.book()?;
        (book.term == term).then(|| book.take_sums(reading, sums)).ok_or(RpcError::Behind)
    }

    async fn post(&self) -> Result<(), RpcError> {
        self.refresh().await?;
        let rooms = self.book().map(|book| {
            let limited = book.sums.quotas.iter().filter(|(_, sum)| sum.total.limits.is_some());
            PostRooms(limited.filter_map(|(&quota, _)| Some((quota, book.room(quota)?))).collect())
        })?;
        let (node, map) = (&self.node, self.node.map());
        let others = map.members().filter(|(id, it)| it.kind == NodeKind::Meta && **id != node.id);
        others.for_each(|(&id, it)| _ = node.peers.node(id, &it.address).notify(&rooms));
        node.quotas.hear(rooms.0);
        Ok(())
    }

    async fn reserve(
        self: Arc<Self>,
        _: Context,
        call: ReserveRoom,
    ) -> Result<(bool, Amount), RpcError> {
        if let granted @ (true, _) = self.book()?.try_grant(&call, false) {
            return Ok(granted);
        }
        self.node.wait_for_clock(call.asked).await?;
        let began = Instant::now();
        loop {
            self.refresh().await?;
            let is_late = began.elapsed() >= PATIENCE;
            match self.decide(&call, is_late)? {
                Some(answer) => return Ok(answer),
                None if is_late => return Err(RpcError::Behind),
                None => sleep(LOOK_PERIOD).await,
            }
        }
    }

    /// Answers `call` by fresh sums, unless room may be on its way.
    fn decide(
        self: &Arc<Self>,
        call: &ReserveRoom,
        is_late: bool,
    ) -> Result<Option<(bool, Amount)>, RpcError> {
        let mut book = self.book()?;
        // In the middle of a purge, a file that a snapshot keeps may be counted neither as that nor as history.
        let is_purging =
            |uid| call.amounts.iter().any(|it| book.purging.contains_key(&(it.0, uid)));
        if book.reading == 0 || (!is_late && call.purges_for.is_some_and(is_purging)) {
            return Ok(None);
        }
        let answer = book.try_grant(call, true);
        if answer.0 {
            return Ok(Some(answer));
        }
        let (mut purges, purges_for) =
            (Vec::new(), call.purges_for.filter(|_| call.reservation.is_none()));
        for &(quota, amount) in &call.amounts {
            match (book.obstacle(quota, amount), purges_for) {
                (None | Some(Obstacle::Reservations), _) => {}
                (Some(Obstacle::Labels), _) if !is_late => {}
                (Some(obstacle), Some(uid))
                    if book.may_make_room(quota, uid, amount, call.asked) =>
                {
                    // While labels spread, a purge would reach directories that have left.
                    purges
                        .extend(matches!(obstacle, Obstacle::Usage).then_some((quota, uid, amount)))
                }
                _ => return Ok(Some(answer)),
            }
        }
        // Room in the innermost quota is room in the others too.
        if let Some((quota, uid, amount)) = purges.pop()
            && !book.purging.contains_key(&(quota, uid))
        {
            book.purging.insert((quota, uid), amount);
            self.node.env.spawn(self.clone().make_room(quota, uid));
        }
        Ok(None)
    }

    /// Purges the user's history until what is wanted fits. It may outlast the call that began it.
    async fn make_room(self: Arc<Self>, quota: DirId, uid: u32) {
        let began = self.node.now();
        let is_exhausted = self.purge_in_order(quota, uid).await == Ok(false);
        let mut book = self.book.lock();
        book.purging.remove(&(quota, uid));
        book.exhausted.retain(|_, earlier| began.since(*earlier) < HORIZON);
        if is_exhausted {
            book.exhausted.insert((quota, uid), began);
        }
    }

    /// Returns whether there may be room now.
    async fn purge_in_order(&self, quota: DirId, uid: u32) -> Result<bool, RpcError> {
        for pause in [Duration::ZERO, CLOSE_IS_KNOWN] {
            sleep(pause).await;
            let mut has_kept = false;
            for (kind, age) in PURGE_ORDER {
                let shards = self.book()?.sums.quotas.get(&quota).map(|it| it.history_on.clone());
                let (node, shards) = (&self.node, shards.unwrap_or_default());
                has_kept |=
                    purging::purge_on(node, shards, (quota, uid), kind, node.now() - age).await?;
                self.refresh().await?;
                let book = self.book()?;
                let wanted = book.purging.get(&(quota, uid)).copied().unwrap_or_default();
                if !matches!(book.obstacle(quota, wanted), Some(Obstacle::Usage)) {
                    return Ok(true);
                }
            }
            if !has_kept {
                break;
            }
        }
        Ok(false)
    }
}
