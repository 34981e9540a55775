//! A round in which every mount and some clients move the same file at once, each to a name of its own.

use std::sync::Arc;

use anyhow::Result;
use futures::future::join_all;
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use tidewater_simulator::history::{Data, Op};

use super::Table;
use super::hand::{Hand, is_done};
use crate::record::{Game, Line, Round};

const FILES: usize = 4;
const CLIENTS: usize = 2;

pub async fn play(table: Arc<Table>, mut dice: SmallRng) -> Result<()> {
    let dir = table.new_dir("claim", &mut dice);
    let round = Mutex::new(Round::new(Game::Claim, dir.clone()));
    let mut hands: Vec<_> = table.clients().sample(&mut dice, CLIENTS).copied().collect();
    hands.extend(table.hands.iter().filter(|hand| hand.mount.is_some()));
    contend(&hands, &round, &dir, &mut dice).await;
    table.recorder.write(&Line::Round(round.into_inner()))?;
    hands[0].clear_away(&dir).await;
    Ok(())
}

async fn contend(hands: &[&Hand], round: &Mutex<Round>, dir: &str, dice: &mut SmallRng) {
    let dirs = ["", "/taken"].map(|path| Op::MakeDir { path: path.into(), mode: 0o755 });
    let save = |file| {
        let data = Data { number: dice.next_u64(), size: Data::MIN_SIZE };
        Op::Save { path: format!("/{file}"), data, mode: 0o644, replace: false }
    };
    let set_up: Vec<_> = dirs.into_iter().chain((0..FILES).map(save)).collect();
    for op in set_up {
        if !is_done(&hands[0].call(round, op.below(dir)).await) {
            return;
        }
    }
    for file in 0..FILES {
        let claim = |hand: &Hand| {
            let (from, to) = (format!("/{file}"), format!("/taken/{file}-{}", hand.number));
            Op::Move { from, to, replace: true }.below(dir)
        };
        join_all(hands.iter().map(|hand| hand.call(round, claim(hand)))).await;
    }
    hands[0].list(round, dir, true).await;
}
