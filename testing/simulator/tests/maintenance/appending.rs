//! What is appended to a file is copied, kept and purged with it.

use std::time::Duration;

use tidewater_client::{FsError, Onto};
use tidewater_protocol::RegionId;
use tidewater_protocol::registry::StoragePolicy;
use tidewater_simulator::cluster::Shape;

use crate::shelf::{contents, violation};
use crate::{EAST, Shelf, WEST, check, pass_s, shape};

pub async fn append(shelf: &Shelf<'_>, region: RegionId, path: &str, bytes: &[u8]) {
    let client = shelf.client(region);
    client.sync().await.unwrap();
    let version = match client.lookup(path).await.map(|found| found.value.entry) {
        Ok(tidewater_protocol::Entry::File(file)) => Some(file.version()),
        _ => None,
    };
    let mut writer = client.writer(path, Onto::Append(version)).await.unwrap();
    writer.write(bytes.to_vec()).await.unwrap();
    writer.save().await.unwrap();
}

#[test]
fn a_tail_outlives_its_earlier_versions_and_goes_with_its_last() {
    // An open file outlasts its retention by no more than the grace.
    let care = StoragePolicy { region_grace: Duration::from_secs(20), ..Shape::default().care };
    check(0..3, Shape { retention: Duration::from_secs(2), care, ..shape(2, 6) }, async |shelf| {
        let (east, mut whole) = (shelf.client(EAST), Vec::new());
        for dir in ["/x", "/y", "/z"] {
            east.make_dir(dir, 0o777).await.map_err(violation)?;
        }
        let mut path = "/x/log";
        // More extents than are pruned at once, both inline and stored.
        for number in 0..1100 {
            let bytes = contents(number);
            let bytes = if number % 100 == 0 { &bytes[..] } else { &bytes[..10] };
            append(shelf, if number % 200 == 0 { WEST } else { EAST }, path, bytes).await;
            whole.extend_from_slice(bytes);
            if number == 500 {
                east.rename(std::mem::replace(&mut path, "/y/log"), path)
                    .await
                    .map_err(violation)?;
            }
        }
        east.rename(path, "/z/log").await.map_err(violation)?;
        pass_s(10).await;
        shelf.verify().await?;
        for region in [EAST, WEST] {
            assert!(shelf.client(region).get("/z/log").await.map_err(violation)? == whole);
        }

        let reader = east.open("/z/log").await.map_err(violation)?;
        east.remove("/z/log").await.map_err(violation)?;
        for region in [EAST, WEST] {
            shelf.until("no block is left", || shelf.blocks(region).is_empty()).await?;
        }
        for offset in [0, whole.len() as u64 - 1] {
            assert!(reader.read_at(offset, 1).await.unwrap_err().is(FsError::NotFound));
        }
        Ok(())
    });
}

#[test]
fn a_read_that_is_under_way_while_its_file_grows_is_not_told_that_the_file_is_gone() {
    check(0..8, Shape { sets: 2, ..shape(1, 3) }, async |shelf| {
        let (client, mut failed) = (shelf.client(EAST), Vec::new());
        let mut path = String::from("/log");
        client.put("/log", contents(1)).await.map_err(violation)?;
        append(shelf, EAST, "/log", b"line\n").await;
        // Some voters have slow disks, and so are a little behind.
        let voters = shelf.cluster.nodes(EAST, tidewater_protocol::NodeKind::Meta);
        voters.iter().step_by(3).for_each(|it| it.machine.set_disk_latency(200..=200));
        for round in 0..100 {
            // The tail stays on its shard.
            let old = std::mem::replace(&mut path, format!("/{}/log", round % Shelf::DIRS));
            client.rename(old.as_str(), path.as_str()).await.map_err(violation)?;
            pass_s(1).await;
            let reader = client.open(path.as_str()).await.map_err(violation)?;
            let mut read = std::pin::pin!(reader.read_at(0, 1 << 20));
            assert!(futures::FutureExt::now_or_never(&mut read).is_none());
            append(shelf, EAST, &path, b"line\n").await;
            reader.grow(&client.lookup(path.as_str()).await.map_err(violation)?);
            failed.extend(read.await.err());
        }
        voters.iter().for_each(|it| it.machine.set_disk_latency(1..=3));
        assert!(failed.is_empty(), "{} of 100 reads failed: {:?}", failed.len(), failed[0]);
        client.remove(path.as_str()).await.map(drop).map_err(violation)
    });
}
