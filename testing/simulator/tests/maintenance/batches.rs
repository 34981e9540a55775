//! Short spans, which are copied many at a time.

use std::time::Duration;

use futures::future::try_join_all;
use tidewater_protocol::Method;
use tidewater_simulator::sim::{Death, Harm, Route, Trouble};

use crate::copying::hold_copying;
use crate::shelf::{contents, violation};
use crate::{EAST, Outcome, Shelf, WEST, check, pass_s, shape};

/// Writes 80 short files in the east, all of which the west learns of at once.
async fn add_short_files(shelf: &Shelf<'_>, meanwhile: impl FnOnce()) -> Outcome {
    let hold = hold_copying(shelf).await;
    let put = async |number: u64| {
        let path = format!("/{}/{number}", number % Shelf::DIRS);
        shelf.client(EAST).put(path.as_str(), contents(number)).await.map(|_| (number, path))
    };
    let files = try_join_all((0..120).filter(|number| number % 3 != 2).map(put)).await;
    shelf.files.borrow_mut().extend(files.map_err(violation)?);
    meanwhile();
    shelf.world.mend(hold);
    Ok(())
}

#[test]
fn short_files_are_copied_with_no_call_of_their_own() {
    check(0..2, shape(2, 4), async |shelf| {
        let bans = [Method::CopySpan, Method::ReadBlock, Method::ConfirmBlock]
            .map(|method| shelf.world.afflict(Route::everywhere(), Trouble::Censorship(method)));
        add_short_files(shelf, || {}).await?;
        shelf.until_copied(WEST).await?;
        assert_eq!(shelf.blocks(WEST), shelf.blocks(EAST));
        assert_eq!(shelf.world.block_bytes_sent(EAST, WEST), 40 * (3_000 + 20_000));
        bans.into_iter().for_each(|ban| shelf.world.mend(ban));
        Ok(())
    });
}

#[test]
fn a_batch_passes_on_no_damage_from_its_source() {
    check(0..2, shape(2, 4), async |shelf| {
        let disk = shelf.disk(&shelf.nodes(EAST)[0]);
        let mut sound = disk.copy();
        let harm_all = || {
            sound = disk.copy();
            let harms = disk.blocks().into_iter().zip(Harm::ALL.into_iter().cycle());
            harms.for_each(|(block, harm)| disk.harm(&block, harm));
        };
        add_short_files(shelf, harm_all).await?;
        shelf.until_copied(WEST).await?;
        shelf.nodes(EAST).iter().for_each(|node| node.machine.stop(Death::Kill));
        // Nobody reads most of the harmed blocks, so only a scrub would mend them.
        disk.restore(&sound);
        assert_eq!(shelf.blocks(WEST).len(), 3 * 80);
        shelf.read_all(WEST).await
    });
}

/// The quick disk compares itself with the slow ones before those have the blocks, and so notices nothing.
#[test]
fn a_batch_is_not_done_if_a_disk_lost_its_blocks_while_the_others_were_writing() {
    check(0..3, shape(2, 3), async |shelf| {
        let west = shelf.nodes(WEST);
        let (quick, disk) = (&west[0], shelf.disk(&west[0]));
        let empty = disk.copy();
        west[1..].iter().for_each(|node| node.machine.set_disk_latency(800..=800));
        add_short_files(shelf, || {}).await?;
        while disk.blocks().is_empty() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        let blind =
            shelf.world.afflict(Route::everywhere(), Trouble::Censorship(Method::ListBlocks));
        tokio::time::sleep(Duration::from_millis(50)).await;
        quick.machine.stop(Death::PowerCut);
        disk.restore(&empty);
        quick.start();
        pass_s(3).await;
        let usual = &shelf.cluster.shape.disk_latency_ms;
        west.iter().for_each(|node| node.machine.set_disk_latency(usual.clone()));
        shelf.until_copied(WEST).await?;
        assert_eq!(shelf.blocks(WEST), shelf.blocks(EAST));
        shelf.world.mend(blind);
        Ok(())
    });
}
