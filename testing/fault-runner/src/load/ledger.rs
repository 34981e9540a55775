//! A round in which one client publishes files, and readers in every region chase them.
//!
//! Every write has reason to succeed once and only once. Each file begins under the same name, so a
//! rename that was applied again would take the next file with it. A finished ledger lies on a shelf
//! while faults come and go, and is read back in full before it is removed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, RngExt, SeedableRng};
use tidewater_simulator::history::{Data, Op, Outcome};
use tokio::sync::{OnceCell, RwLock};
use tokio::time::{Instant, sleep};

use super::Table;
use super::hand::{Hand, is_done};
use crate::record::{AUDITOR, Game, Line, Round};

const FILES: usize = 8;

/// Sizes are spread evenly over the powers of two between these.
const SIZE_BITS: std::ops::Range<f64> = 6.0..20.5;

/// A writer whose writes are refused gives up after this long.
const MAX_LENGTH: Duration = Duration::from_secs(20);
const WRITE_PAUSE: Duration = Duration::from_millis(50);
const REFUSAL_PAUSE: Duration = Duration::from_millis(500);
const CHASE_PAUSE: Duration = Duration::from_millis(100);

const SHELF_LEDGERS: usize = 100;
const MAX_CALLS_PER_LEDGER: usize = 2000;

/// A file that cannot be read back for this long counts as lost.
const AUDIT_TIMEOUT: Duration = Duration::from_secs(300);
const AUDIT_PAUSE: Duration = Duration::from_secs(1);
const PARALLEL_AUDITS: usize = 16;

const DIRECTORIES: [&str; 3] = ["own", "a", "b"];
const FILE_SUFFIX: &str = ".file";

#[derive(Default)]
pub struct Shelf {
    /// The finished ledgers, oldest first.
    ledgers: Mutex<Vec<Arc<Ledger>>>,
    /// The ledgers of other processes, when they were last listed.
    foreign: Mutex<Vec<String>>,
}

struct Ledger {
    dir: String,
    round: Mutex<Round>,
    writer: Hand,
    /// Readers share this, and the audit waits for them.
    open: RwLock<()>,
}

pub async fn play(table: Arc<Table>, mut dice: SmallRng) -> Result<()> {
    let dir = table.new_dir("ledger", &mut dice);
    let writer = table.hands.choose(&mut dice).expect("there are hands").clone();
    let round = Mutex::new(Round::new(Game::Ledger, dir.clone()));
    let ledger = Arc::new(Ledger { dir, round, writer, open: RwLock::default() });

    // To the writer's own process, its mount also shows the file that is still open.
    let mut others: Vec<_> =
        table.hands.iter().filter(|hand| hand.number != ledger.writer.number).collect();
    others.shuffle(&mut dice);
    let chasers: BTreeMap<_, _> = others.into_iter().map(|hand| (hand.region(), hand)).collect();
    let (script, written) = (script(&mut dice), OnceCell::new());
    let chase = |hand| ledger.chase(hand, &written, SmallRng::from_rng(&mut dice));
    let chasing = join_all(chasers.into_values().map(chase));
    tokio::join!(written.get_or_init(|| ledger.write(script)), chasing);

    match table.shelf.exchange(ledger, &mut dice) {
        Some(evicted) => evicted.close(&table).await,
        None => Ok(()),
    }
}

/// Has any client read from a ledger on the shelf.
pub async fn reread(table: Arc<Table>, mut dice: SmallRng) -> Result<()> {
    let Some(ledger) = table.shelf.ledgers.lock().choose(&mut dice).cloned() else { return Ok(()) };
    let _open = ledger.open.read().await;
    let is_shelved = table.shelf.ledgers.lock().iter().any(|it| Arc::ptr_eq(it, &ledger));
    if is_shelved && ledger.round.lock().calls.len() < MAX_CALLS_PER_LEDGER {
        let hand = table.hands.choose(&mut dice).expect("there are hands");
        look(hand, &ledger.round, &mut BTreeSet::new(), &mut dice).await;
    }
    Ok(())
}

/// Chases the newest ledger of another process.
pub async fn visit(table: Arc<Table>, mut dice: SmallRng) -> Result<()> {
    let hand = *table.clients().choose(&mut dice).expect("there are clients");
    let Ok(top) = hand.client.list(&hand.top).await else { return Ok(()) };
    let dirs = top.entries.iter().map(|(name, _)| format!("/{name}"));
    let dirs = dirs.filter(|dir| dir.starts_with("/ledger") && !dir.contains(&table.tag));
    let Some(dir) = table.shelf.unvisited(dirs.collect()) else { return Ok(()) };
    let (round, mut read) = (Mutex::new(Round::new(Game::Visit, dir)), BTreeSet::new());
    for _ in 0..2 * FILES {
        look(hand, &round, &mut read, &mut dice).await;
        sleep(CHASE_PAUSE).await;
    }
    table.recorder.write(&Line::Round(round.into_inner()))
}

pub async fn close_all(table: &Table) -> Result<()> {
    let ledgers = std::mem::take(&mut *table.shelf.ledgers.lock());
    let closings = stream::iter(ledgers).map(async |ledger| ledger.close(table).await);
    closings.buffer_unordered(PARALLEL_AUDITS).try_collect().await
}

/// The writes of a ledger, as if it were the root.
fn script(dice: &mut SmallRng) -> Vec<Op> {
    let make_dir = |name| Op::MakeDir { path: format!("/{name}"), mode: 0o755 };
    let mut ops: Vec<_> = [""].into_iter().chain(DIRECTORIES).map(make_dir).collect();
    for number in 0..FILES {
        let size = dice.random_range(SIZE_BITS).exp2() as u64;
        let (data, draft) =
            (Data { number: dice.next_u64(), size }, format!("/own/draft{FILE_SUFFIX}"));
        let [a, b] = ["a", "b"].map(|dir| format!("/{dir}/{number}{FILE_SUFFIX}"));
        ops.push(Op::Save { path: draft.clone(), data, mode: 0o644, replace: false });
        ops.push(Op::Move { from: draft, to: a.clone(), replace: false });
        match dice.random_range(0..6) {
            0 => ops.push(Op::Remove { path: a }),
            1 | 2 => ops.push(Op::Move { from: a, to: b, replace: false }),
            3 => {
                ops.push(Op::Move { from: a, to: format!("/b/latest{FILE_SUFFIX}"), replace: true })
            }
            _ => {}
        }
    }
    ops
}

/// Lists some of a ledger, and reads one file that has not been `read` yet.
async fn look(hand: &Hand, round: &Mutex<Round>, read: &mut BTreeSet<String>, dice: &mut SmallRng) {
    let dir = round.lock().dir.clone();
    let listed = if hand.mount.is_none() && dice.random() {
        hand.list(round, &dir, true).await
    } else {
        hand.list(round, &format!("{dir}/{}", DIRECTORIES[dice.random_range(0..3)]), false).await
    };
    let mut unread = listed.unwrap_or_default();
    unread.retain(|path| path.ends_with(FILE_SUFFIX) && !read.contains(path));
    if let Some(path) = unread.choose(dice)
        && is_done(&hand.call(round, Op::Get { path: path.clone() }).await)
    {
        read.insert(path.clone());
    }
}

impl Shelf {
    /// Takes a ledger in, and if that is one too many, gives one out. It is seldom an old one.
    fn exchange(&self, ledger: Arc<Ledger>, dice: &mut SmallRng) -> Option<Arc<Ledger>> {
        let mut ledgers = self.ledgers.lock();
        ledgers.push(ledger);
        let place = dice.random_range(0..SHELF_LEDGERS).max(dice.random_range(0..SHELF_LEDGERS));
        (ledgers.len() > SHELF_LEDGERS).then(|| ledgers.remove(place))
    }

    /// One of `dirs` that was not there at the last look.
    fn unvisited(&self, dirs: Vec<String>) -> Option<String> {
        let mut known = self.foreign.lock();
        let new = dirs.iter().find(|dir| !known.contains(dir)).cloned();
        *known = dirs;
        new
    }
}

impl Ledger {
    /// Stops at the first write that may or may not have been applied, so there is at most one.
    async fn write(&self, script: Vec<Op>) {
        let end = Instant::now() + MAX_LENGTH;
        for op in script {
            loop {
                match self.writer.call(&self.round, op.clone().below(&self.dir)).await {
                    Outcome::Refused if Instant::now() < end => sleep(REFUSAL_PAUSE).await,
                    outcome if is_done(&outcome) => break,
                    _ => return,
                }
            }
            sleep(WRITE_PAUSE).await;
        }
    }

    async fn chase(&self, hand: &Hand, written: &OnceCell<()>, mut dice: SmallRng) {
        let mut read = BTreeSet::new();
        while !written.initialized() {
            look(hand, &self.round, &mut read, &mut dice).await;
            sleep(CHASE_PAUSE).await;
        }
    }

    /// Audits it in the region that wrote it, records it, and removes it.
    async fn close(&self, table: &Table) -> Result<()> {
        let _closed = self.open.write().await;
        let auditor = Hand { number: AUDITOR, mount: None, ..self.writer.clone() };
        let end = Instant::now() + AUDIT_TIMEOUT;
        while !self.audit(&auditor).await && Instant::now() < end {
            sleep(AUDIT_PAUSE).await;
        }
        // It leaves in one recorded step, since another process may be visiting it.
        let bin = self.dir.replace("/ledger", "/bin");
        let leave = Op::Move { from: self.dir.clone(), to: bin.clone(), replace: false };
        let is_made = self.round.lock().calls.iter().any(|call| call.is_applied());
        let is_sure = self.round.lock().calls.iter().all(|call| call.outcome != Outcome::Unknown);
        if is_made && is_sure {
            let mover = Hand { number: AUDITOR + 1, ..auditor.clone() };
            while mover.call(&self.round, leave.clone()).await == Outcome::Refused
                && Instant::now() < end
            {
                sleep(AUDIT_PAUSE).await;
            }
        }
        let round = self.round.lock().clone();
        table.recorder.write(&Line::Round(round))?;
        auditor.clear_away(&bin).await;
        Ok(())
    }

    /// Returns whether every call was answered.
    async fn audit(&self, auditor: &Hand) -> bool {
        let before = self.round.lock().calls.len();
        let listed = auditor.list(&self.round, &self.dir, true).await.unwrap_or_default();
        let files = listed.into_iter().filter(|path| path.ends_with(FILE_SUFFIX));
        join_all(files.map(|path| auditor.call(&self.round, Op::Get { path }))).await;
        self.round.lock().calls[before..].iter().all(|call| call.result().is_some())
    }
}
