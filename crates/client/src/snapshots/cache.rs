//! What a client has fetched of snapshots. None of it can change, so it stays for as long as there is room.

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use tidewater_protocol::read::Found;
use tidewater_protocol::snapshot::manifest::{Position, Stretch};
use tidewater_protocol::snapshot::{Ancestors, Snapshot, Totals};
use tidewater_protocol::{Date, DirId, HashMap, Name, SnapshotId, Time};
use tokio::time::Instant;

/// About 300,000 entries. Memory is taken only as it is needed. A guess.
const CAPACITY_BYTES: usize = 128 << 20;

/// A name never leads to another snapshot, so it is asked for again only to notice a deletion, or a restore from a
/// backup. A guess, which is less than any restore takes.
const NAME_KEPT_FOR: Duration = Duration::from_secs(1);

/// With more names than this, the client starts again with none. A guess.
const MAX_NAMES: usize = 4096;

/// How many pages a client fetches at once. A guess.
const PARALLEL_FETCHES: usize = 16;

#[derive(Default)]
pub(crate) struct SnapshotCache {
    names: Mutex<Names>,
    /// Held while a name is asked for, so that a busy client asks once.
    pub finding: tokio::sync::Mutex<()>,
    /// Each snapshot by the first of its directories' ids. A caller may keep such an id, so none is dropped.
    dirs: RwLock<BTreeMap<DirId, (SnapshotId, Totals, Ancestors)>>,
    stretches: Mutex<Generations>,
    fetching: [tokio::sync::Mutex<()>; PARALLEL_FETCHES],
}

#[derive(Default)]
struct Names {
    /// Each with when it was asked for.
    found: HashMap<Name, (Arc<Snapshot>, Instant)>,
    /// The last change of the catalog, and when that was asked for.
    change: Option<((Time, Date), Instant)>,
    /// What was asked for by then is not kept.
    forgotten: Option<Instant>,
    /// A time at which no live entry had the name `/.snapshots`. None can get it later.
    free_since: Option<Time>,
}

/// A stretch is found by a range of keys, which the usual caches cannot do. So there are two
/// generations: what is used joins the young, and when that is full the old is dropped.
#[derive(Default)]
struct Generations {
    young: Generation,
    young_bytes: usize,
    old: Generation,
}

/// Stretches by where they start, each with about the memory that it takes.
type Generation = BTreeMap<(DirId, Position), (Arc<Stretch>, usize)>;

impl SnapshotCache {
    /// The snapshot that `dir` is in, if it is in one that this client has found.
    pub fn snapshot_of(&self, dir: DirId) -> Option<(SnapshotId, Totals)> {
        let (_, &(id, totals, _)) = self.dirs.read().range(..=dir).next_back()?;
        (dir < id.dir(totals.directories)).then_some((id, totals))
    }

    /// The directories that were above the source of a snapshot, if `dir` is its top.
    pub fn ancestors_of(&self, dir: DirId) -> Option<Ancestors> {
        self.dirs.read().get(&dir).map(|(.., ancestors)| ancestors.clone())
    }

    /// Whether `dir` is `/.snapshots`, or below that. For nearly all live directories this is one comparison.
    pub fn has_dir(&self, dir: DirId) -> bool {
        dir.is_reserved() && (dir == DirId::SNAPSHOTS || self.snapshot_of(dir).is_some())
    }

    /// The snapshot of that name, unless it is time to ask again.
    pub fn named(&self, name: &Name) -> Option<Arc<Snapshot>> {
        let (snapshot, asked) = self.names.lock().found.get(name)?.clone();
        (asked.elapsed() < NAME_KEPT_FOR).then_some(snapshot)
    }

    /// Takes in a snapshot from the answer to a request that was sent at the time `asked`.
    pub fn add(&self, snapshot: &Arc<Snapshot>, asked: Instant) {
        let known = || (snapshot.id, snapshot.totals, snapshot.ancestors.clone());
        self.dirs.write().entry(snapshot.top()).or_insert_with(known);
        let mut names = self.names.lock();
        if names.found.len() == MAX_NAMES {
            names.found.clear();
        }
        if Some(asked) > names.forgotten {
            names.found.insert(snapshot.name.clone(), (snapshot.clone(), asked));
        }
    }

    /// The last change of the catalog, unless it is time to ask again.
    pub fn last_change(&self) -> Option<(Time, Date)> {
        let (change, asked) = self.names.lock().change?;
        (asked.elapsed() < NAME_KEPT_FOR).then_some(change)
    }

    /// Takes that in from the answer to a request that was sent at the time `asked`.
    pub fn note_change(&self, change: (Time, Date), asked: Instant) {
        let mut names = self.names.lock();
        if Some(asked) > names.forgotten {
            names.change = Some((change, asked));
        }
    }

    /// Whether no live entry is known to have had the name `/.snapshots` at `time`.
    pub fn is_name_free_at(&self, time: Time) -> bool {
        self.names.lock().free_since.is_some_and(|since| since <= time)
    }

    pub fn note_name_free_at(&self, time: Time) {
        self.names.lock().free_since = Some(time);
    }

    /// For when a snapshot has been deleted, or writes may have been lost.
    pub fn forget_names(&self) {
        *self.names.lock() = Names { forgotten: Some(Instant::now()), ..Names::default() };
    }

    /// The stretch of `dir` that covers `position`.
    pub fn stretch(&self, dir: DirId, position: &Position) -> Option<Arc<Stretch>> {
        let find = |generation: &Generation| {
            let (_, last) = generation.range(..=(dir, position.clone())).next_back()?;
            last.0.covers(dir, position).then(|| last.clone())
        };
        let mut stretches = self.stretches.lock();
        find(&stretches.young).map(|(stretch, _)| stretch).or_else(|| {
            let (stretch, bytes) = find(&stretches.old)?;
            stretches.add(stretch.clone(), bytes);
            Some(stretch)
        })
    }

    /// Keeps the stretches of a page that was `page_bytes` long.
    pub fn add_page(&self, page: &[Arc<Stretch>], page_bytes: usize) {
        let rows = |stretch: &Stretch| 1 + stretch.entries.len();
        let all_rows: usize = page.iter().map(|stretch| rows(stretch)).sum();
        let mut stretches = self.stretches.lock();
        for stretch in page {
            let row_bytes = size_of::<(Name, Found)>() + page_bytes / all_rows;
            stretches.add(stretch.clone(), rows(stretch) * row_bytes);
        }
    }

    /// To be held while a page of `dir` is fetched, so that those who need the same page wait for it.
    /// As many directories with consecutive numbers take turns as an average page has.
    pub fn turn_to_fetch(&self, dir: DirId, totals: Totals) -> &tokio::sync::Mutex<()> {
        let neighbours = 1 + totals.directories / u64::from(totals.pages.max(1));
        &self.fetching[(dir.0 / neighbours) as usize % PARALLEL_FETCHES]
    }
}

impl Generations {
    fn add(&mut self, stretch: Arc<Stretch>, bytes: usize) {
        if self.young_bytes >= CAPACITY_BYTES / 2 {
            (self.old, self.young_bytes) = (take(&mut self.young), 0);
        }
        self.young_bytes += bytes;
        self.young.insert((stretch.dir, stretch.start.clone()), (stretch, bytes));
    }
}

#[test]
fn a_live_directory_whose_id_looks_like_a_snapshots_stays_live() {
    let (cache, id) = (SnapshotCache::default(), SnapshotId::new(1000));
    cache.dirs.write().insert(
        id.dir(0),
        (id, Totals { directories: 3, ..Totals::default() }, Ancestors::default()),
    );
    let dirs = [DirId(id.0 - 1), id.dir(0), id.dir(2), id.dir(3)];
    assert!(dirs.iter().all(|dir| dir.is_reserved()));
    assert_eq!(dirs.map(|dir| cache.has_dir(dir)), [false, true, true, false]);
}
