//! What a client has fetched of snapshots. None of it can change, so it stays for as long as there is room.

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_protocol::read::Found;
use tidewater_protocol::snapshot::Snapshot;
use tidewater_protocol::snapshot::manifest::{Position, Stretch};
use tidewater_protocol::{DirId, HashMap, Name};

/// About 300,000 entries. Memory is taken only as it is needed. A guess.
const CAPACITY_BYTES: usize = 128 << 20;

/// With more names than this, the client starts again with none. A guess.
const MAX_NAMES: usize = 4096;

/// How many pages a client fetches at once, and how many directories with consecutive numbers take
/// turns, since they are likely to be on one page. Guesses.
const PARALLEL_FETCHES: usize = 16;
const NEIGHBOURS: u64 = 256;

#[derive(Default)]
pub(crate) struct SnapshotCache {
    names: Mutex<HashMap<Name, Arc<Snapshot>>>,
    stretches: Mutex<Generations>,
    fetching: [tokio::sync::Mutex<()>; PARALLEL_FETCHES],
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
    pub fn named(&self, name: &Name) -> Option<Arc<Snapshot>> {
        self.names.lock().get(name).cloned()
    }

    pub fn add_name(&self, snapshot: Arc<Snapshot>) {
        let mut names = self.names.lock();
        if names.len() == MAX_NAMES {
            names.clear();
        }
        names.insert(snapshot.name.clone(), snapshot);
    }

    /// Drops the name of a snapshot that is known to have been deleted.
    pub fn forget(&self, is_deleted: impl Fn(&Snapshot) -> bool) {
        self.names.lock().retain(|_, snapshot| !is_deleted(snapshot));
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
    pub fn turn_to_fetch(&self, dir: DirId) -> &tokio::sync::Mutex<()> {
        &self.fetching[(dir.0 / NEIGHBOURS) as usize % PARALLEL_FETCHES]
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
