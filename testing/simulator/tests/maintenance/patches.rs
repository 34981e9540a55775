//! Versions that share bytes with the ones before, and spans that are written again before the save.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use tidewater_client::{Client, Excerpt, FsError, Onto, Part, Writer};
use tidewater_protocol::block::{BlockServiceError, ReadBlock, SpanId};
use tidewater_protocol::read::{GetExtents, GetLayout};
use tidewater_protocol::slice::{GetSlice, PageSource, ReadSlice, SliceKey};
use tidewater_protocol::volume::GetVolume;
use tidewater_protocol::write::{Mutate, NewContents, Op};
use tidewater_protocol::{Entry, Extent, File, GroupId, RegionId, Role, Tail, User};
use tidewater_simulator::cluster::Shape;
use tidewater_simulator::sim::Death;

use crate::shelf::violation;
use crate::{EAST, Shelf, WEST, check, pass_s, shape};

const SIZE: u64 = 700_000;

/// The length of the first 60 spans of a file that is to be patched.
const SPAN: u64 = 500;

fn short_retention() -> Shape {
    Shape { retention: Duration::from_secs(2), ..shape(2, 8) }
}

fn text(len: u64) -> Vec<u8> {
    (0..len).map(|at| (at % 251) as u8).collect()
}

/// Saves `whole` as `/f`, in 60 short spans and a long one.
async fn put(client: &Client, whole: &[u8]) {
    let mut writer = client.create("/f").await.unwrap();
    let (short, long) = whole.split_at(60 * SPAN as usize);
    for span in short.chunks(SPAN as usize).chain([long]) {
        writer.write(span.to_vec()).await.and(writer.flush().await).unwrap();
    }
    writer.close().await.unwrap();
}

async fn file_at(client: &Client, path: &str) -> File {
    client.sync().await.unwrap();
    let Entry::File(file) = client.lookup(path).await.unwrap().value.entry else { unreachable!() };
    file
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
        assert!(end - start < 12_000, "unchanged spans are stored again");
        writer.write(whole[start as usize..end as usize].to_vec()).await.unwrap();
    }
    writer
}

#[test]
fn a_patched_file_outlives_its_earlier_versions_and_two_disks_and_leaves_nothing_behind() {
    check(0..3, short_retention(), async |shelf| {
        let (east, mut whole, mut path) = (shelf.client(EAST), text(SIZE), String::from("/f"));
        put(east, &whole).await;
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
fn the_reader_of_a_version_can_get_no_span_that_was_overwritten_even_if_she_guesses_its_bytes() {
    check(0..2, shape(1, 6), async |shelf| {
        let (east, mut whole) = (shelf.client(EAST), text(SIZE));
        put(east, &whole).await;
        let (record, seen) = (file_at(east, "/f").await.id, east.seen());
        let home = GroupId::from(record.home());
        let old = east.call_replica(home, &GetLayout::new(record, seen)).await.unwrap().unwrap();
        whole[SPAN as usize + 5] ^= 1;
        patch(shelf, (EAST, "/f"), &whole, SPAN + 5..SPAN + 6).await.close().await.unwrap();

        let user = User { uid: 1000, gid: 1000, groups: Vec::new() };
        let mallory =
            shelf.cluster.caller_as(EAST, Role::User(user.clone())).await?.client.as_user(user);
        let (tail, seen) = (file_at(&mallory, "/f").await.tail.unwrap(), mallory.seen());
        assert!(mallory.get("/f").await.unwrap() == whole);
        let key = SliceKey { tail, offset: 0, seen };
        let extents = mallory
            .call_replica(home, &GetExtents { tail, offset: 0, seen })
            .await
            .unwrap()
            .unwrap();
        let slice = mallory.call_replica(home, &GetSlice(key)).await.unwrap().unwrap();
        let told = format!("{extents:?} {slice:?}");
        assert!(
            !told.contains(&record.to_string()) && !told.contains(&format!("{:?}", old.spans[1]))
        );
        let layout = mallory.call_replica(home, &GetLayout::new(slice.record, seen)).await;
        assert_eq!(layout, Ok(Err(FsError::NotFound)));

        let forged = SliceKey { tail: Tail { key: tail.key ^ 1, ..tail }, ..key };
        for (key, number, opens) in [(key, 0, true), (key, 1, false), (forged, 0, false)] {
            let call = GetVolume { region: EAST, id: old.spans[number].volume };
            let volume = mallory.call_replica(GroupId::Registry, &call).await.unwrap().unwrap();
            let span = SpanId::new(slice.record, number, old.spans[number], volume.geometry);
            let (at, block, pages) = (volume.sites[&EAST].disks[0], span.block(0), span.pages());
            let node = mallory.peers().node(at.node, &mallory.map().nodes[&at.node].address);
            let plain = node.call(&ReadBlock { disk: at.disk, block, pages: pages.clone() }).await;
            assert_eq!(plain, Ok(Err(BlockServiceError::Missing)));
            let read =
                node.call(&ReadSlice { key, block, pages, source: PageSource::Disk(at.disk) });
            assert_eq!(read.await.unwrap().is_ok(), opens);
        }

        // Nor can she save a file with a longer slice than she was shown, though she can share what she was.
        let found = [Excerpt::whole(mallory.lookup("/f").await.unwrap())];
        let mut writer = mallory.create("/0/longer").await.unwrap();
        writer.join(&found).await.unwrap();
        let recorded = std::cell::Cell::new(None::<Mutate>);
        let record = |request| std::future::ready(recorded.replace(Some(request)).is_some());
        assert!(writer.save_recorded(record).await.is_err());
        let mut request = recorded.take().unwrap();
        if let Op::Save { file, .. } = &mut request.op
            && let NewContents::Joined(extents) = &mut file.contents
            && let Extent::Slice { len, .. } = &mut extents[0]
        {
            *len += 1;
        }
        let leader = shelf.cluster.leader(request.group(mallory.map().shards)).await?.id;
        let leader = mallory.peers().node(leader, &mallory.map().nodes[&leader].address);
        assert_eq!(leader.call(&request).await.unwrap().value, Err(FsError::Fenced));
        let mut writer = mallory.create("/0/copy").await.unwrap();
        writer.join(&found).await.unwrap();
        writer.close().await.unwrap();
        assert!(mallory.get("/0/copy").await.unwrap() == whole);
        mallory.remove("/0/copy").await.map(drop).map_err(violation)
    });
}

#[test]
fn a_patched_file_is_not_replicated_until_its_slices_are() {
    check(0..2, shape(2, 6), async |shelf| {
        let (east, whole) = (shelf.client(EAST), text(SIZE));
        put(east, &whole).await;
        east.sync_replicated("/f").await.map_err(violation)?;
        shelf.nodes(WEST).iter().for_each(|node| node.machine.stop(Death::Kill));
        patch(shelf, (EAST, "/f"), &whole, 10..2000).await.close().await.unwrap();
        assert!(east.sync_replicated("/f").await.is_err());
        shelf.nodes(WEST).iter().for_each(|node| node.start());
        shelf.until_copied(WEST).await?;
        east.sync_replicated("/f").await.map(drop).map_err(violation)
    });
}

#[test]
fn a_patch_of_a_version_that_has_been_purged_is_refused() {
    check(0..2, short_retention(), async |shelf| {
        let (east, whole) = (shelf.client(EAST), text(SIZE));
        put(east, &whole).await;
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
