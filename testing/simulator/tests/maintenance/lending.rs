//! Many readers of one file.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::try_join_all;
use tidewater_protocol::Method;
use tidewater_simulator::cluster::Node;
use tidewater_simulator::sim::Death;

use crate::shelf::violation;
use crate::{EAST, Outcome, Shelf, check, pass_s, shape};

const READERS: usize = 40;

/// Short enough to be kept as three copies.
const FILE_BYTES: usize = 200_000;

/// Enough to crowd each copy several times over.
const READS_EACH: usize = 60;

async fn crowd(shelf: &Shelf<'_>) -> Outcome {
    let bytes: Vec<_> = (0..FILE_BYTES).map(|at| (at % 251) as u8).collect();
    shelf.client(EAST).put("/hot", bytes.clone()).await.map_err(violation)?;
    let file = shelf.client(EAST).open("/hot").await.map_err(violation)?;
    let read = async |_| {
        for _ in 0..READS_EACH {
            assert!(file.read_at(0, FILE_BYTES).await.map_err(violation)? == bytes);
        }
        Outcome::Ok(())
    };
    try_join_all((0..READERS).map(read)).await.map(drop)
}

fn count_borrowings(node: &Node) -> Arc<AtomicUsize> {
    let count = Arc::<AtomicUsize>::default();
    let same = count.clone();
    node.machine.tamper(move |frame| {
        same.fetch_add((frame.method == Method::BorrowBlock as u8).into(), Relaxed);
    });
    count
}

#[test]
fn a_crowded_block_is_served_by_nodes_that_do_not_hold_it() {
    check(0..1, shape(1, 8), async |shelf| {
        let nodes = shelf.nodes(EAST);
        let borrowed: Vec<_> = nodes.iter().map(count_borrowings).collect();
        crowd(shelf).await?;
        let others =
            nodes.iter().zip(borrowed).filter(|(it, _)| shelf.disk(it).blocks().is_empty());
        let lent: Vec<_> = others.map(|(_, count)| count.load(Relaxed)).collect();
        assert!(
            lent.len() == 5 && lent.iter().sum::<usize>() > READERS * READS_EACH / 4,
            "{lent:?}"
        );
        Ok(())
    });
}

#[test]
fn lenders_that_die_or_pause_cost_only_time() {
    check(0..1, shape(1, 8), async |shelf| {
        let nodes = shelf.nodes(EAST);
        nodes[..2].iter().for_each(|node| node.machine.stop(Death::Kill));
        nodes[2].machine.set_paused(true);
        pass_s(3).await;
        crowd(shelf).await?;
        nodes[2].machine.set_paused(false);
        Ok(())
    });
}
