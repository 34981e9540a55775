//! What one user's bad files cost everybody else.

use std::time::Duration;

use futures::future::join;
use tidewater_blocks::{CodedSpan, crc32c};
use tidewater_client::Client;
use tidewater_protocol::block::{BlockId, ReportDamage, SpanId, WriteBlock, WriteKey, WriterProof};
use tidewater_protocol::registry::StoragePolicy;
use tidewater_protocol::upkeep::Chores;
use tidewater_protocol::volume::{Epoch, Geometry, GetVolumes};
use tidewater_protocol::write::{Mutate, NewContents, NewFile, Onto, Op, RequestId};
use tidewater_protocol::{
    ClientId, DirId, FileId, FsError, GroupId, Layout, Method, Name, NodeId, NodeKind, Place,
    Resolved, Role, ShardId, Span, SpanDigest, User, VolumeId,
};
use tidewater_simulator::cluster::Shape;
use tidewater_simulator::sim::{Death, Harm, Route, Side, Trouble};
use tokio::time::{Instant, sleep};

use crate::given_up_disks::first_span;
use crate::last_copies::is_without_losses;
use crate::shelf::{Shelf, contents, violation};
use crate::{EAST, Outcome, WEST, check, pass_s, shape};

const MALLORY: User = User { uid: 1002, gid: 200, groups: Vec::new() };

async fn mallory(shelf: &Shelf<'_>) -> Result<Client, tidewater_simulator::check::Violation> {
    Ok(shelf.cluster.caller_as(EAST, Role::User(MALLORY)).await?.client.as_user(MALLORY))
}

/// A host is trusted as root is, so it can still save a layout that has no blocks.
async fn faulty_host(shelf: &Shelf<'_>) -> Result<Client, tidewater_simulator::check::Violation> {
    Ok(shelf.cluster.caller_as(EAST, Role::Host).await?.client.as_user(MALLORY))
}

/// Saves `/bad` with these spans. A refusal is a right answer too.
async fn save(client: &Client, id: FileId, key: WriteKey, spans: Vec<Span>) -> Outcome {
    let contents =
        NewContents::Stored(Layout { origin: client.region(), crc: spans[0].crc, spans });
    save_contents(client, id, key, contents).await
}

async fn save_contents(
    client: &Client,
    id: FileId,
    key: WriteKey,
    contents: NewContents,
) -> Outcome {
    let file = NewFile { key: Some(key), ..NewFile::new(id, contents) };
    let at = Place { dir: Resolved::handle(DirId::ROOT), name: Name::new("bad").unwrap() };
    let sender = ClientId(client.env().random());
    let request = RequestId { first_sent: client.now(), client: sender, sequence: 0 };
    let op = Op::Save { at, file, onto: Onto::Nothing };
    let save = Mutate::new(request, MALLORY, op);
    client.call_leader(id.home().into(), &save).await.map(drop).map_err(violation)
}

/// Stores the first `blocks` blocks of a span of file `id`, as its writer may.
async fn store(client: &Client, id: FileId, key: WriteKey, blocks: usize) -> Span {
    let call = GetVolumes { region: client.region(), around: VolumeId(0) };
    let volumes = client.call_replica(GroupId::Registry, &call).await.unwrap();
    let volume = volumes.iter().max_by_key(|it| it.geometry).unwrap();
    let span = CodedSpan::new(volume.id, volume.geometry, id, 0, &[contents(1)]).unwrap();
    for (at, block) in volume.sites[&client.region()].disks.iter().zip(span.blocks()).take(blocks) {
        let cross_checksum = span.cross_checksum().unwrap().clone();
        let (proof, sums) = (Some(WriterProof { key, cross_checksum }), block.sums().clone());
        let call = WriteBlock { disk: at.disk, epoch: Epoch::ANY, block: block.id(), sums, proof };
        let peer = client.peers().node(at.node, &client.map().nodes[&at.node].address);
        _ = peer.call_with(&call, block.data().clone()).await;
    }
    span.id().span()
}

fn root_home(client: &Client, key: WriteKey) -> FileId {
    FileId::new(client.map().shards.of(DirId::ROOT), client.now(), key.id_part())
}

#[test]
fn a_file_that_was_garbled_on_its_way_is_not_saved() {
    check(0..1, shape(1, 6), async |shelf| {
        let user = mallory(shelf).await?;
        let key = user.new_key();
        let id = root_home(&user, key);
        let span = store(&user, id, key, usize::MAX).await;
        let stored = |crc| NewContents::Stored(Layout { origin: EAST, crc, spans: vec![span] });
        let inline = NewContents::Inline { bytes: "tinY".into(), crc: crc32c(b"tiny") };
        for (client, garbled) in [
            (&user, inline.clone()),
            (&faulty_host(shelf).await?, inline),
            (&user, stored(!span.crc)),
        ] {
            assert!(save_contents(client, id, key, garbled).await.is_err());
            assert!(user.stat("/bad").await.unwrap_err().is(FsError::NotFound));
        }
        save_contents(&user, id, key, stored(span.crc)).await
    });
}

#[test]
fn reports_of_blocks_that_are_sound_or_uncopied_or_made_up_log_no_loss() {
    check(0..2, shape(2, 6), async |shelf| {
        let storage = |region| Side::of(shelf.nodes(region).iter().map(|node| &node.machine));
        let cut = shelf.world.afflict(Route::between(storage(EAST), storage(WEST)), Trouble::Cut);
        shelf.add(EAST, 3).await?;
        for region in [EAST, WEST] {
            let user = shelf.cluster.caller_as(region, Role::User(MALLORY)).await?.client;
            let admin = shelf.cluster.caller_as(region, Role::Admin).await?.client;
            admin.sync().await.map_err(violation)?;
            for path in ["/0/0", "/2/2"] {
                let (real, disks) = first_span(&admin, path).await?;
                let mut spans = vec![
                    SpanId { crc: !real.crc, ..real },
                    SpanId { len: real.len - 1, ..real },
                    SpanId { number: 1, ..real },
                    SpanId { digest: Default::default(), ..real },
                ];
                spans.extend(Geometry::ALL.map(|geometry| SpanId { geometry, ..real }));
                for (index, at) in disks.iter().enumerate() {
                    let peer = user.peers().node(at.node, &user.map().nodes[&at.node].address);
                    for span in &spans {
                        let block = BlockId { span: *span, index: index as u8 };
                        assert!(peer.notify(&ReportDamage { disk: at.disk, block }));
                    }
                }
            }
            for _ in 0..300 {
                let health = admin.space().await.map_err(violation)?;
                assert!(is_without_losses(&health), "{health:?}");
                sleep(Duration::from_millis(100)).await;
            }
        }
        shelf.world.mend(cut);
        Ok(())
    });
}

#[test]
fn a_layout_without_blocks_keeps_nobody_elses_files_from_being_copied() {
    (0..3).for_each(|restarted| copy_beside_a_bad_layout(restarted, VolumeId(1 << 30)));
}

#[test]
fn nor_does_one_in_a_volume_that_exists() {
    copy_beside_a_bad_layout(0, VolumeId(0));
}

fn copy_beside_a_bad_layout(restarted: usize, volume: VolumeId) {
    check(0..1, Shape { retention: Duration::from_secs(1), ..shape(2, 3) }, async |shelf| {
        let client = faulty_host(shelf).await?;
        let (key, digest) = (client.new_key(), SpanDigest::default());
        let span = Span { volume, len: 1, crc: 0, digest };
        save(&client, root_home(&client, key), key, vec![span; 16_384]).await?;

        // One of west's nodes restarts, so the first attempt to copy these files fails.
        let down = &shelf.nodes(WEST)[restarted];
        down.machine.stop(Death::PowerCut);
        let admin = shelf.client(EAST);
        for n in 0..32 {
            admin.make_dir(format!("/d{n}").as_str(), 0o777).await.map_err(violation)?;
            admin.put(format!("/d{n}/f").as_str(), contents(1)).await.map_err(violation)?;
        }
        pass_s(3).await;
        down.start();
        pass_s(600).await;

        let (impatient, mut stuck) = (admin.with_timeout(Duration::from_secs(5)), 0);
        for n in 0..32 {
            stuck +=
                usize::from(impatient.sync_replicated(format!("/d{n}").as_str()).await.is_err());
        }
        assert_eq!(stuck, 0, "other users' files that are in one region only after ten minutes");
        _ = admin.remove("/bad").await;
        Ok(())
    });
}

#[test]
fn a_reply_that_one_layout_fills_does_not_call_other_queues_empty() {
    check(0..1, Shape { retention: Duration::from_secs(1), ..shape(2, 3) }, async |shelf| {
        shelf.nodes(WEST).iter().for_each(|node| node.machine.stop(Death::Kill));
        let client = faulty_host(shelf).await?;
        let (key, digest) = (client.new_key(), SpanDigest::default());
        let (id, span) =
            (root_home(&client, key), Span { volume: VolumeId(0), len: 1, crc: 0, digest });
        save(&client, id, key, vec![span; 16_384]).await?;
        shelf.client(WEST).sync().await.map_err(violation)?;
        let worker = shelf.cluster.caller_as(WEST, Role::Meta(NodeId(99))).await?.client;
        let call = Chores { from: vec![(id.home(), 0); 2], limit: 256 };
        let lists = worker.call_replica(id.home().into(), &call).await.map_err(violation)?;
        assert!(!lists.is_empty() && lists.iter().all(|list| !list.chores.is_empty()));
        shelf.client(EAST).remove("/bad").await.map_err(violation)?;
        pass_s(10).await;
        Ok(())
    });
}

#[test]
fn a_layout_without_blocks_fails_nobody_elses_sync() {
    check(0..2, Shape { retention: Duration::from_secs(1), ..shape(2, 3) }, async |shelf| {
        let client = faulty_host(shelf).await?;
        let (key, digest) = (client.new_key(), SpanDigest::default());
        let span = Span { volume: VolumeId(1 << 30), len: 1, crc: 0, digest };
        save(&client, root_home(&client, key), key, vec![span]).await?;
        pass_s(60).await;
        shelf.client(WEST).sync_contents().await.map_err(violation)?;
        _ = shelf.client(EAST).remove("/bad").await;
        Ok(())
    });
}

#[test]
fn a_file_whose_writer_left_blocks_out_is_no_loss_of_the_clusters() {
    let care = StoragePolicy { scrub_period: Duration::from_secs(20), ..StoragePolicy::DEV };
    check(0..2, Shape { care, retention: Duration::from_secs(1), ..shape(1, 6) }, async |shelf| {
        let client = mallory(shelf).await?;
        let key = client.new_key();
        let id = root_home(&client, key);
        save(&client, id, key, vec![store(&client, id, key, 1).await]).await?;
        pass_s(60).await;
        let health = shelf.client(EAST).space().await.map_err(violation)?;
        assert_eq!(health.lost_spans, 0, "`status` says FAILING, though no disk has failed");
        _ = shelf.client(EAST).remove("/bad").await;
        Ok(())
    });
}

#[test]
fn a_user_can_save_a_span_only_once_all_of_its_blocks_are_stored() {
    for region in [EAST, WEST] {
        check(0..1, Shape { retention: Duration::from_secs(1), ..shape(2, 6) }, async |shelf| {
            let caller = shelf.cluster.caller_as(region, Role::User(MALLORY)).await?;
            let (client, admin) = (caller.client.as_user(MALLORY), shelf.client(EAST));
            // A disk that is still checking itself after its start would rebuild a block that is left out.
            pass_s(10).await;
            for blocks in 0..=6 {
                let key = client.new_key();
                let id = root_home(&client, key);
                let span = store(&client, id, key, blocks).await;
                // No disk has a second span with the same bytes.
                save(&client, id, key, vec![span; 2]).await?;
                save(&client, id, key, vec![span]).await?;
                assert_eq!(admin.lookup("/bad").await.is_ok(), blocks == 6, "{blocks} blocks");
            }
            assert!(admin.get("/bad").await.map_err(violation)? == contents(1));
            admin.remove("/bad").await.map_err(violation)?;
            pass_s(10).await;
            Ok(())
        });
    }
}

#[test]
fn an_honest_user_saves_while_storage_nodes_die_hang_and_are_replaced() {
    check(0..3, shape(2, 9), async |shelf| {
        let region = shelf.world.pick(&[EAST, WEST]);
        let caller = shelf.cluster.caller_as(region, Role::User(MALLORY)).await?;
        let (client, nodes) = (caller.client.as_user(MALLORY), shelf.nodes(region));
        let began = Instant::now();
        let writes = async {
            while began.elapsed() < Duration::from_secs(25) {
                shelf.try_add(&client).await.map_err(violation)?;
                sleep(shelf.world.draw_ms(0..200)).await;
            }
            Ok(())
        };
        let faults = async {
            pass_s(2).await;
            shelf.destroy(&nodes[0]);
            pass_s(2).await;
            nodes[1].machine.set_paused(true);
            pass_s(15).await;
            nodes[1].machine.set_paused(false);
        };
        join(writes, faults).await.0
    });
}

#[test]
fn a_block_that_vanishes_between_a_users_write_and_her_save_is_stored_anew() {
    check(0..2, shape(1, 6), async |shelf| {
        let caller = shelf.cluster.caller_as(EAST, Role::User(MALLORY)).await?;
        let route = Route::around(Side::of([&caller.machine]));
        let delay = shelf.world.afflict(route, Trouble::Censorship(Method::Mutate));
        let vanish = async {
            pass_s(1).await;
            let mut disks = shelf.nodes(EAST).into_iter().map(|node| shelf.disk(&node));
            let disk = disks.find(|disk| !disk.blocks().is_empty()).unwrap();
            disk.harm(&disk.blocks()[0], Harm::Lost);
            shelf.world.mend(delay);
        };
        let (client, long) = (caller.client.as_user(MALLORY), contents(2).repeat(5));
        join(client.put("/long", long.clone()), vanish).await.0.map_err(violation)?;
        assert!(client.get("/long").await.map_err(violation)? == long);
        Ok(())
    });
}

#[test]
fn blocks_whose_id_names_no_shard_are_reaped() {
    let (abandon_after, scrub_period) = (Duration::from_secs(10), Duration::from_secs(20));
    let care = StoragePolicy { abandon_after, scrub_period, ..StoragePolicy::DEV };
    check(0..2, Shape { care, ..shape(1, 3) }, async |shelf| {
        let client = mallory(shelf).await?;
        for home in [ShardId(0), ShardId(u16::MAX)] {
            let key = client.new_key();
            store(&client, FileId::new(home, client.now(), key.id_part()), key, 3).await;
            pass_s(300).await;
            assert_eq!(
                shelf.blocks(EAST).len(),
                0,
                "blocks of {home:?} that nothing will ever erase"
            );
        }
        Ok(())
    });
}

/// The purge of the host's file would erase the other's blocks.
#[test]
fn a_host_cannot_save_under_the_id_of_another_file() {
    check(0..1, shape(1, 3), async |shelf| {
        let client = mallory(shelf).await?;
        shelf.client(EAST).put("/kept", vec![7; 100_000]).await.map_err(violation)?;
        let found = shelf.client(EAST).lookup("/kept").await.map_err(violation)?;
        let tidewater_protocol::Entry::File(kept) = found.value.entry else { unreachable!() };
        let file = NewFile::new(kept.id, NewContents::EMPTY);
        let at = Place { dir: Resolved::handle(DirId::ROOT), name: Name::new("twin").unwrap() };
        let request = RequestId { first_sent: client.now(), client: ClientId(1), sequence: 0 };
        let save = Mutate::new(request, MALLORY, Op::Save { at, file, onto: Onto::Replace });
        let saved = client.call_leader(client.map().shards.of(DirId::ROOT).into(), &save).await;
        assert_eq!(saved, Err(tidewater_client::Error::Forbidden));
        Ok(())
    });
}

/// The old version waits for word from its replacement's home.
#[test]
fn a_short_file_whose_id_names_no_shard_does_not_keep_what_it_replaces_for_ever() {
    check(0..1, Shape { retention: Duration::from_secs(1), ..shape(2, 3) }, async |shelf| {
        let client = mallory(shelf).await?;
        client.put("/bad", contents(1)).await.map_err(violation)?;
        let key = client.new_key();
        let id = FileId::new(ShardId(u16::MAX), client.now(), key.id_part());
        let file = NewFile { key: Some(key), ..NewFile::new(id, NewContents::EMPTY) };
        let at = Place { dir: Resolved::handle(DirId::ROOT), name: Name::new("bad").unwrap() };
        let request = RequestId { first_sent: client.now(), client: ClientId(1), sequence: 0 };
        let op = Op::Save { at, file, onto: Onto::Replace };
        let save = Mutate::new(request, MALLORY, op);
        let shard = client.map().shards.of(DirId::ROOT);
        client.call_leader(shard.into(), &save).await.map_err(violation)?;
        client.remove("/bad").await.map_err(violation)?;
        pass_s(60).await;
        assert_eq!(shelf.blocks(EAST).len(), 0, "blocks that nothing will ever erase");
        Ok(())
    });
}

/// Each node is cut off in its turn, so that is the client's own once, and the leader of each shard.
#[test]
fn hosts_and_users_save_while_one_metadata_node_has_no_route_to_the_storage_nodes() {
    for (region, role) in
        [EAST, WEST].into_iter().flat_map(|it| [(it, Role::Host), (it, Role::User(MALLORY))])
    {
        check(0..1, Shape { learners: 3, ..shape(2, 6) }, async |shelf| {
            let client =
                shelf.cluster.caller_as(region, role.clone()).await?.client.as_user(MALLORY);
            let storage = shelf.nodes(region);
            for node in shelf.cluster.nodes(region, NodeKind::Meta) {
                let storage = Side::of(storage.iter().map(|it| &it.machine));
                let route = Route::between(Side::of([&node.machine]), storage);
                let cut = shelf.world.afflict(route, Trouble::Cut);
                // By then the client has to ask for volumes anew.
                pass_s(31).await;
                for _ in 0..Shelf::DIRS {
                    shelf.try_add(&client).await.map_err(violation)?;
                }
                shelf.world.mend(cut);
                pass_s(10).await;
            }
            Ok(())
        });
    }
}
