//! Versions that share bytes with the ones before, and spans that are written again before the save.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use tidewater_client::{FsError, Onto, Part, Writer};
use tidewater_protocol::{Entry, RegionId};
use tidewater_simulator::cluster::Shape;

use crate::shelf::violation;
use crate::{EAST, Shelf, WEST, check, pass_s, shape};

const SIZE: u64 = 700_000;

fn short_retention() -> Shape {
    Shape { retention: Duration::from_secs(2), ..shape(2, 8) }
}

fn text(len: u64) -> Vec<u8> {
    (0..len).map(|at| (at % 251) as u8).collect()
}

/// A writer that has yet to save `whole` as the next version of `path`, from which it differs only in `changed`.
async fn patch(
    shelf: &Shelf<'_>,
    (region, path): (RegionId, &str),
    whole: &[u8],
    changed: Range<u64>,
) -> Writer {
    let client = shelf.client(region);
    client.sync().await.unwrap();
    let found = client.lookup(path).await.unwrap();
    let Entry::File(file) = &found.value.entry else { unreachable!() };
    let mut writer = client.writer(path, Onto::Overwrite).await.unwrap();
    writer.set_home(file.id.home()).unwrap();
    let (before, after) = (0..changed.start, changed.end..whole.len() as u64);
    let parts = [(before, Part::Kept), (changed.clone(), Part::New), (after, Part::Kept)];
    for Range { start, end } in writer.patch(Some(&found), &parts).await.unwrap() {
        assert!(end - start < 10_000, "unchanged bytes are stored again");
        writer.write(whole[start as usize..end as usize].to_vec()).await.unwrap();
    }
    writer
}

#[test]
fn a_patched_file_outlives_its_earlier_versions_and_two_disks_and_leaves_nothing_behind() {
    check(0..3, short_retention(), async |shelf| {
        let (east, mut whole, mut path) = (shelf.client(EAST), text(SIZE), String::from("/f"));
        east.put(&path, whole.clone()).await.map_err(violation)?;
        for number in 0..8 {
            east.make_dir(format!("/d{number}"), 0o777).await.map_err(violation)?;
            let old = std::mem::replace(&mut path, format!("/d{number}/f"));
            east.rename(old, &path).await.map_err(violation)?;
            // Some are short enough to be inline.
            let changed = number * 3000..number * 3700 + 1;
            whole[changed.start as usize..changed.end as usize].fill(number as u8 + 1);
            let writer = patch(shelf, ([EAST, WEST][number as usize % 2], &path), &whole, changed);
            writer.await.close().await.map_err(violation)?;
        }
        crate::appending::append(shelf, WEST, &path, &text(5000)).await;
        whole.extend(text(5000));
        pass_s(20).await;
        shelf.nodes(EAST)[..2].iter().for_each(|node| shelf.destroy(node));
        shelf.until_repaired(EAST).await?;
        shelf.verify().await?;
        for region in [EAST, WEST] {
            assert!(shelf.client(region).get(&path).await.map_err(violation)? == whole);
        }
        east.remove(&path).await.map_err(violation)?;
        for region in [EAST, WEST] {
            shelf.until("no block is left", || shelf.blocks(region).is_empty()).await?;
        }
        Ok(())
    });
}

#[test]
fn a_patch_of_a_version_that_has_been_purged_is_refused() {
    check(0..2, short_retention(), async |shelf| {
        let (east, whole) = (shelf.client(EAST), text(SIZE));
        east.put("/f", whole.clone()).await.map_err(violation)?;
        let writer = patch(shelf, (EAST, "/f"), &whole, 10..20).await;
        east.remove("/f").await.map_err(violation)?;
        shelf.until("no block is left", || shelf.blocks(EAST).is_empty()).await?;
        assert!(writer.close().await.unwrap_err().is(FsError::Fenced));
        Ok(())
    });
}

#[test]
fn a_span_that_is_written_again_is_saved_as_it_last_was_and_its_earlier_texts_are_erased() {
    check(0..8, shape(1, 6), async |shelf| {
        let (east, first) = (shelf.client(EAST), Bytes::from(text(SIZE)));
        let (mut writer, other) =
            (east.create("/f").await.unwrap(), Bytes::from(vec![7; first.len()]));
        for _ in 0..2 {
            writer.write(first.clone()).await.and(writer.flush().await).map_err(violation)?;
        }
        assert_eq!(writer.span_at(SIZE + 5).await, Ok(SIZE..2 * SIZE));
        assert!(
            writer.rewrite_span(1, vec![other.clone()]).await.unwrap_err().is(FsError::Invalid)
        );
        // The first span gets its old text back, and so perhaps the very blocks that are reported as left over.
        for (start, bytes) in [(0, &other), (SIZE, &other), (0, &first)] {
            writer.rewrite_span(start, vec![bytes.clone()]).await.map_err(violation)?;
        }
        writer.flush().await.map_err(violation)?;
        let (whole, mut unsaved) = ([first, other].concat(), Vec::new());
        writer.spans().read(east, 0..2 * SIZE, |it| unsaved.extend(it)).await.map_err(violation)?;
        writer.close().await.map_err(violation)?;
        shelf.until("two spans are left", || shelf.blocks(EAST).len() == 12).await?;
        pass_s(10).await;
        assert!(unsaved == whole && east.get("/f").await.map_err(violation)? == whole);
        Ok(())
    });
}
