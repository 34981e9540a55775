//! Whom a reader asks where a volume is.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use tidewater_lab::sim::Death;
use tidewater_protocol::{Method, NodeKind};

use crate::shelf::violation;
use crate::{EAST, Outcome, Shelf, check, pass_s, shape};

const FILE: [u8; 5000] = [7; 5000];
const READERS: usize = 8;

async fn read_with_new_clients(shelf: &Shelf<'_>) -> Outcome {
    for _ in 0..READERS {
        let reader = shelf.cluster.caller(EAST).await?.client;
        let file = reader.open("/file").await.map_err(violation)?;
        assert!(file.read_at(0, FILE.len()).await.map_err(violation)? == FILE[..]);
    }
    Ok(())
}

#[test]
fn a_reader_does_not_ask_the_registry() {
    check(0..2, shape(1, 8), async |shelf| {
        shelf.client(EAST).put("/file", &FILE[..]).await.map_err(violation)?;
        pass_s(1).await;
        let asked = Arc::<AtomicBool>::default();
        for node in shelf.cluster.nodes(EAST, NodeKind::Meta) {
            let (asked, methods) = (asked.clone(), [Method::GetVolume, Method::GetVolumes]);
            node.machine.tamper(move |frame| {
                asked.fetch_or(methods.iter().any(|&it| it as u8 == frame.method), Relaxed);
            });
        }
        read_with_new_clients(shelf).await?;
        assert!(!asked.load(Relaxed));
        Ok(())
    });
}

#[test]
fn storage_nodes_that_are_dead_or_paused_do_not_keep_a_reader_from_the_one_that_has_its_file() {
    check(0..2, shape(1, 8), async |shelf| {
        shelf.client(EAST).put("/file", &FILE[..]).await.map_err(violation)?;
        let mut others = shelf.nodes(EAST);
        others.retain(|node| shelf.disk(node).blocks().is_empty());
        let (dead, paused) = others.split_at(2);
        dead.iter().for_each(|node| node.machine.stop(Death::Kill));
        paused.iter().for_each(|node| node.machine.set_paused(true));
        read_with_new_clients(shelf).await?;
        paused.iter().for_each(|node| node.machine.set_paused(false));
        dead.iter().for_each(|node| node.start());
        Ok(())
    });
}
