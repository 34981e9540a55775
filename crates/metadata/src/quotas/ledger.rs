//! The one place that says whether a write fits in its quotas.
//!
//! The room of a quota is its limit, less the last sums of the shards, less what is reserved. A reservation ends only when
//! sums have been read that include its write. So old sums never show too much room, and a yes needs no new ones. A no does.
//!
//! None of it is stored. A new leader reads the sums again, and knows nothing of the writes that are under way.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use tidewater_net::{Context, Router};
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::quota::{Amount, PurgeKind};
use tidewater_protocol::{DirId, NodeKind, RpcError, ShardId, Time, call};
use tokio::time::{Instant, sleep};

use super::admission::PostRooms;
use super::sums::{self, Sums};
use super::{LEDGER, purging};
use crate::node::Node;

/// How often the sums are read and the rooms posted, if there are quotas.
const REFRESH_PERIOD: Duration = Duration::from_millis(500);

/// How long a write waits for others to end, for labels to spread or for a purge, and how often it looks. Guesses.
const PATIENCE: Duration = Duration::from_secs(1);
const LOOK_PERIOD: Duration = Duration::from_millis(10);

/// What gives way to its owner's write, in this order, with its least age. One file by one, oldest first, would need an
/// index that each move of a directory rewrites.
const PURGE_ORDER: [(PurgeKind, Duration); 4] = [
    (PurgeKind::Unfinished, Duration::ZERO),
    (PurgeKind::Removed, Duration::from_hours(1)),
    (PurgeKind::Removed, Duration::from_mins(1)),
    (PurgeKind::Removed, Duration::ZERO),
];

/// Asks whether the `amounts` fit, and reserves them under an id if so. The reply also has the least room there was.
#[derive(Serialize, Deserialize)]
pub struct ReserveRoom {
    pub amounts: Vec<(DirId, Amount)>,
    /// The user whose expendable versions may give way.
    pub purges_for: Option<u32>,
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
}

/// Why an amount does not fit in a quota.
enum Obstacle {
    /// Writes that are under way, which may fail or be in the sums already.
    Reservations,
    /// The sums may count directories that have left.
    Labels,
    /// Its history, without which it would fit.
    History(DirId),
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
        let history = Amount { bytes: total.usage.history_bytes, files: 0 };
        Some(match () {
            () if amount.fits_in(limits.less(used)) => Obstacle::Reservations,
            () if !self.sums.is_settled(&self.earlier, quota) => Obstacle::Labels,
            () if total.usage.expendable_versions == 0 => Obstacle::Usage,
            () if amount.fits_in(limits.less(used.less(history))) => Obstacle::History(quota),
            () => Obstacle::Usage,
        })
    }

    /// Grants `call` if it fits. A quota that `fresh` sums lack has been removed.
    fn try_grant(&mut self, call: &ReserveRoom, is_fresh: bool) -> (bool, Amount) {
        let unknown = if is_fresh { Amount::UNLIMITED } else { Amount::default() };
        let room = |quota| self.room(quota).unwrap_or(unknown);
        let least = call.amounts.iter().map(|it| room(it.0)).fold(Amount::UNLIMITED, Amount::least);
        let fits = call.amounts.iter().all(|&(quota, amount)| amount.fits_in(room(quota)));
        if let (true, Some((id, reservation))) = (fits, call.reservation) {
            add(&mut self.reserved, &call.amounts);
            self.reservations.insert(id, (reservation, call.amounts.clone()));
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
    /// Held while the sums are read, so that those who wait share the next reading.
    reader: tokio::sync::Mutex<()>,
    /// The quotas and users for which a purge is running.
    purges: Mutex<BTreeSet<(DirId, u32)>>,
}

impl Ledger {
    pub fn new(node: &Arc<Node>, router: &mut Router) -> Arc<Ledger> {
        let (book, reader, purges) = Default::default();
        let ledger = Arc::new(Ledger { node: node.clone(), book, reader, purges });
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
        let _turn = self.reader.lock().await;
        let reading = {
            let mut book = self.book()?;
            if book.reading > begun {
                return Ok(());
            }
            book.readings += 1;
            book.readings
        };
        let sums = sums::of_quotas(&self.node, Time::ZERO).await?;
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
        let (began, mut purged) = (Instant::now(), BTreeSet::new());
        loop {
            let is_purging = |quota| Some(self.purges.lock().contains(&(quota, call.purges_for?)));
            let was_purging = purged.iter().any(|&quota| is_purging(quota) == Some(true));
            self.refresh().await?;
            let (answer, obstacles) = {
                let mut book = self.book()?;
                let obstacles = call.amounts.iter().map(|&(quota, it)| book.obstacle(quota, it));
                let (obstacles, is_fresh) = (Vec::from_iter(obstacles.flatten()), book.reading > 0);
                is_fresh
                    .then(|| (book.try_grant(&call, true), obstacles))
                    .ok_or(RpcError::Behind)?
            };
            if answer.0 || obstacles.iter().any(|it| matches!(it, Obstacle::Usage)) {
                return Ok(answer);
            }
            let is_late = began.elapsed() >= PATIENCE;
            for obstacle in obstacles {
                match (obstacle, call.purges_for) {
                    (Obstacle::Reservations, _) => {}
                    (Obstacle::Labels, _) if !is_late => {}
                    (Obstacle::History(quota), Some(uid)) if !purged.contains(&quota) => {
                        let amount = call.amounts.iter().find(|it| it.0 == quota).map(|it| it.1);
                        // A purge for another write stops when that one fits, so this waits for a turn of its own.
                        if self.purges.lock().insert((quota, uid)) {
                            purged.insert(quota);
                            let purge =
                                self.clone().make_room(quota, uid, amount.unwrap_or_default());
                            self.node.env.spawn(purge);
                        }
                    }
                    (Obstacle::History(_), _) if was_purging => {}
                    _ => return Ok(answer),
                }
            }
            if is_late {
                return Err(RpcError::Behind);
            }
            sleep(LOOK_PERIOD).await;
        }
    }

    /// Purges the user's expendable versions until `amount` fits. It may outlast the call that began it.
    async fn make_room(self: Arc<Self>, quota: DirId, uid: u32, amount: Amount) {
        let purge = async || {
            for (kind, age) in PURGE_ORDER {
                let shards = self.book().map(|book| match book.obstacle(quota, amount) {
                    None | Some(Obstacle::Reservations | Obstacle::Usage) => Vec::new(),
                    Some(_) => book.sums.quotas[&quota].expendable_on.clone(),
                })?;
                let ended_by = self.node.now() - age;
                if purging::purge_on(&self.node, shards, (quota, uid), kind, ended_by).await? {
                    self.refresh().await?;
                }
            }
            Ok::<_, RpcError>(())
        };
        // A failure would pass for there being nothing to purge.
        while purge().await.is_err() && self.book().is_ok() {
            sleep(REFRESH_PERIOD).await;
        }
        self.purges.lock().remove(&(quota, uid));
    }
}
