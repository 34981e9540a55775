//! A round in which every mount and some clients append to, lock, update and claim the same files.

use std::fs::{self, File};
use std::io::{self, Read, Seek, Write};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::{join, join_all};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rustix::io::Errno;
use tidewater_client::{Client, Env, Settings};
use tidewater_protocol::MAX_INLINE_BYTES;
use tidewater_protocol::lease::TERM;
use tidewater_simulator::sharing::{self, Ending, Line, Step, Way};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use super::hand::Hand;
use super::{CALL_TIMEOUT, Table};
use crate::record::{self, Round};

const CLIENTS: usize = 3;
const STEPS: u32 = 10;

/// The share of the rounds in which a lock's holder is frozen for longer than its lease lasts.
const SLEEPER_SHARE: f64 = 0.25;
const SLEEP: Duration = TERM.saturating_add(Duration::from_secs(5));
const SLEEPER: u32 = 999;

type Held = Option<Range<Instant>>;

pub async fn play(table: Arc<Table>, mut dice: SmallRng) -> Result<()> {
    let name = table.new_dir("sharing", &mut dice);
    let mut hands: Vec<_> = table.clients().sample(&mut dice, CLIENTS).copied().collect();
    hands.extend(table.hands.iter().filter(|hand| hand.mount.is_some()));
    let dir = &format!("{}{name}", hands[0].top);
    if sharing::set_up(&hands[0].client, dir, dice.random()).await.is_ok() {
        let has_sleeper = dice.random_bool(SLEEPER_SHARE);
        let sleeper =
            async { if has_sleeper { oversleep(&table, hands[0], dir).await } else { None } };
        let players = hands.iter().map(|hand| take_steps(hand, dir, SmallRng::from_rng(&mut dice)));
        let (sleeper, steps) = join(sleeper, join_all(players)).await;
        let mut steps: Vec<_> = steps.into_iter().flatten().chain(sleeper).collect();
        for hand in &hands {
            if hand.client.sync().await.is_ok() {
                steps.extend(join_all(Way::ALL.map(|way| read(hand, dir, way))).await);
            }
        }
        table.recorder.write(&record::Line::Sharing { dir: name.clone(), steps })?;
    }
    hands[0].clear_away(&name).await;
    Ok(())
}

async fn take_steps(hand: &Hand, dir: &str, mut dice: SmallRng) -> Vec<Step> {
    let mut steps = Vec::new();
    if hand.client.sync().await.is_err() {
        return steps;
    }
    for number in hand.number * STEPS..(hand.number + 1) * STEPS {
        let way = Way::ALL[dice.random_range(0..Way::ALL.len())];
        let line = Line { number, padding: dice.random_range(0..2 * MAX_INLINE_BYTES) };
        let began = Instant::now();
        steps.push(match &hand.mount {
            _ if dice.random_bool(0.4) => read(hand, dir, way).await,
            None => {
                step(hand, way, began, sharing::add(&hand.client, dir, way, line, async {}).await)
            }
            Some(mount) => {
                let path = way.path(&format!("{}{dir}", mount.display()));
                let ended = spawn_blocking(move || add_on_mount(&path, way, line)).await;
                step(hand, way, began, ended.expect("it does not panic"))
            }
        });
        sleep(Duration::from_millis(dice.random_range(0..100))).await;
    }
    steps
}

/// Locks the file, and then stops the only thread of its client, as if its process were paused.
async fn oversleep(table: &Table, beside: &Hand, dir: &str) -> Option<Step> {
    let (file, dir, began) = (table.file.clone(), dir.to_owned(), Instant::now());
    let region = beside.client.map().region_name(beside.region()).to_owned();
    let hold = async move {
        let settings = Settings::new(&file, Some(&region), CALL_TIMEOUT).ok()?;
        let client = Client::connect(Env::real(&file).ok()?, settings).await.ok()?;
        let line = Line { number: SLEEPER * STEPS, padding: 0 };
        Some(
            sharing::add(&client, &dir, Way::Lock, line, async { std::thread::sleep(SLEEP) }).await,
        )
    };
    let run =
        || tokio::runtime::Builder::new_current_thread().enable_all().build().ok()?.block_on(hold);
    let ended = spawn_blocking(run).await.expect("it does not panic")?;
    Some(Step { client: SLEEPER, ..step(beside, Way::Lock, began, ended) })
}

async fn read(hand: &Hand, dir: &str, way: Way) -> Step {
    let began = Instant::now();
    let ending = match &hand.mount {
        None => sharing::read(&hand.client, dir, way).await,
        Some(mount) => {
            let path = way.path(&format!("{}{dir}", mount.display()));
            match spawn_blocking(|| fs::read(path)).await.expect("it does not panic") {
                Ok(bytes) => Ending::of_read(&bytes),
                Err(error) => match Errno::from_io_error(&error) {
                    Some(Errno::AGAIN) => Ending::Failed,
                    Some(Round::GONE) => Ending::Gone,
                    Some(Errno::NOENT) if way == Way::Claim => Ending::Missing,
                    _ => Ending::Wrong(error.to_string()),
                },
            }
        }
    };
    step(hand, way, began, (ending, None))
}

fn step(hand: &Hand, way: Way, began: Instant, (ending, held): (Ending, Held)) -> Step {
    let held = held.map(|held| held.start - hand.origin..held.end - hand.origin);
    let during = began - hand.origin..hand.origin.elapsed();
    Step { client: hand.number, region: hand.region(), way, during, held, ending }
}

fn add_on_mount(path: &str, way: Way, line: Line) -> (Ending, Held) {
    let (mut held, mut is_reading, mut is_written) = (None, false, false);
    let mut add = || -> io::Result<()> {
        let mut file = match way {
            Way::Append => File::options().append(true).open(path)?,
            Way::Lock | Way::Follow => File::options().read(true).write(true).open(path)?,
            Way::Claim => File::create_new(path)?,
        };
        if way == Way::Lock {
            file.lock()?;
        }
        let (since, mut text) = (Instant::now(), Vec::new());
        if matches!(way, Way::Lock | Way::Follow) {
            is_reading = true;
            file.read_to_end(&mut text)?;
            file.rewind()?;
        }
        text.extend(line.text().bytes());
        is_written = true;
        file.write_all(&text)?;
        held = matches!(way, Way::Lock | Way::Claim).then(|| since..Instant::now());
        // Dropping the file would hide whether it was saved.
        Ok(nix::unistd::close(file)?)
    };
    let ending = match add().map_err(|error| (Errno::from_io_error(&error), error)) {
        Ok(()) => Ending::Saved(line),
        Err((Some(Errno::TIMEDOUT), _)) if is_written => Ending::Unknown(line),
        Err((Some(Round::GONE), _)) if is_reading && !is_written => Ending::Gone,
        Err((Some(Errno::EXIST), _)) if way == Way::Claim => Ending::Exists,
        Err((Some(Errno::STALE), _)) if way != Way::Append => Ending::Failed,
        Err((Some(Errno::ROFS | Errno::NOSPC | Errno::AGAIN | Errno::TIMEDOUT), _)) => {
            Ending::Failed
        }
        Err((_, error)) => Ending::Wrong(error.to_string()),
    };
    (ending, held)
}
