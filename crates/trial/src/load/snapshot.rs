//! A round in which a snapshot is made while files move from one directory to another, one after the
//! other. The source is then removed, and clients and mounts of every region read the snapshot.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::{join, join_all};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};
use tidewater_lab::history::{Data, Op};
use tokio::time::sleep;

use super::Table;
use super::hand::{Hand, insist_on_removal, is_done};
use crate::record::{Game, Line, Round, SnapshotRound};

const FILES: usize = 6;
const READERS: usize = 3;

/// Half of the files live in their entries, and half have blocks.
const SIZES: [u64; 2] = [100, 5000];

/// The snapshot is asked for up to this long after the moves begin.
const LONGEST_HEAD_START: Duration = Duration::from_millis(100);

pub async fn play(table: Arc<Table>, mut dice: SmallRng) -> Result<()> {
    let (dir, clients) = (table.new_dir("snapshot", &mut dice), table.clients());
    let mut any = || *clients.choose(&mut dice).expect("each region has clients");
    let (writer, creator) = (any(), any());
    let [writes, reads] = [(); 2].map(|()| Mutex::new(Round::new(Game::Visit, dir.clone())));
    let dirs = ["", "/from", "/to"].map(|path| Op::MakeDir { path: path.into(), mode: 0o755 });
    let save = |file| {
        let data = Data { number: dice.next_u64(), size: SIZES[file % SIZES.len()] };
        Op::Save { path: format!("/from/{file}"), data, mode: 0o644, replace: false }
    };
    let set_up = dirs.into_iter().chain((0..FILES).map(save)).collect();
    if !call_in_turn(writer, &writes, &dir, set_up).await || creator.client.sync().await.is_err() {
        writer.clear_away(&dir).await;
        return Ok(());
    }

    let move_of =
        |n| Op::Move { from: format!("/from/{n}"), to: format!("/to/{n}"), replace: false };
    let moves = call_in_turn(writer, &writes, &dir, (0..FILES).map(move_of).collect());
    let (name, head_start) = (&dir[1..], LONGEST_HEAD_START.mul_f64(dice.random()));
    let create = async {
        sleep(head_start).await;
        let began = creator.origin.elapsed();
        let created = creator.client.create_snapshot(format!("{}{dir}", creator.top), name).await;
        created.map(|_| began..creator.origin.elapsed())
    };
    let (_, created) = join(moves, create).await;
    writer.clear_away(&dir).await;
    if let Ok(created) = created {
        let mut readers: Vec<_> = table.hands.sample(&mut dice, READERS).collect();
        readers.push(creator);
        join_all(readers.into_iter().map(|reader| read_all(reader, creator, &reads, &dir))).await;
        let (writes, reads) = (writes.into_inner(), reads.into_inner());
        table.recorder.write(&Line::Snapshot(SnapshotRound { writes, created, reads }))?;
    }
    insist_on_removal(|| creator.client.delete_snapshot(name)).await;
    Ok(())
}

/// Stops at the first call that is not known to be done, and returns whether all were.
async fn call_in_turn(hand: &Hand, round: &Mutex<Round>, dir: &str, ops: Vec<Op>) -> bool {
    for op in ops {
        if !is_done(&hand.call(round, op.below(dir)).await) {
            return false;
        }
    }
    true
}

async fn read_all(reader: &Hand, creator: &Hand, reads: &Mutex<Round>, dir: &str) {
    if reader.region() != creator.region() && reader.client.sync().await.is_err() {
        return;
    }
    let reader = Hand { top: "/.snapshots".into(), ..reader.clone() };
    for side in ["from", "to"] {
        for path in reader.list(reads, &format!("{dir}/{side}"), false).await.unwrap_or_default() {
            reader.call(reads, Op::Get { path }).await;
        }
    }
}
