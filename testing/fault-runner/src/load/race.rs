//! A round in which clients of all regions fight over a handful of names.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt, SeedableRng};
use tidewater_simulator::history::{Data, Op, Outcome};
use tidewater_simulator::workload::{Mix, Verb, Workload};
use tokio::time::{Instant, sleep};

use super::Table;
use super::hand::{Hand, is_done};
use crate::record::{Game, Line, Round};

const RACERS: usize = 6;
const LENGTH: Duration = Duration::from_secs(3);
const MAX_PAUSE_MS: u64 = 60;

/// A third of the files live in their entries, and the rest on storage nodes.
const MAX_FILE_BYTES: u64 = 3000;

pub async fn play(table: Arc<Table>, mut dice: SmallRng) -> Result<()> {
    let dir = table.new_dir("race", &mut dice);
    let round = Mutex::new(Round::new(Game::Race, dir.clone()));
    let racers: Vec<_> = table.clients().sample(&mut dice, RACERS).copied().collect();
    if is_done(&racers[0].call(&round, Op::MakeDir { path: dir.clone(), mode: 0o755 }).await) {
        let mut mix = Mix { sizes: Data::MIN_SIZE..=MAX_FILE_BYTES, ..Mix::default() };
        // What can be restored depends on the retention, which the model does not know.
        mix.weights.retain(|&(verb, _)| verb != Verb::Restore);
        let workload = Mutex::new(Workload::new(mix, dice.next_u64()));
        let race = |hand| race(hand, (&round, &dir), &workload, SmallRng::from_rng(&mut dice));
        join_all(racers.iter().copied().map(race)).await;
    }
    table.recorder.write(&Line::Round(round.into_inner()))?;
    racers[0].clear_away(&dir).await;
    Ok(())
}

async fn race(
    hand: &Hand,
    (round, dir): (&Mutex<Round>, &str),
    workload: &Mutex<Workload>,
    mut dice: SmallRng,
) {
    let end = Instant::now() + LENGTH;
    while Instant::now() < end {
        let (user, op) = workload.lock().draw();
        match hand.call(round, op.clone().below(dir)).await {
            Outcome::Answered(_, Ok(_)) if op.is_write() => workload.lock().applied(&user, &op),
            _ => {}
        }
        sleep(Duration::from_millis(dice.random_range(0..MAX_PAUSE_MS))).await;
    }
}
