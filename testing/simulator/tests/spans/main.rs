//! Spans on simulated storage nodes. Time is simulated too, so bounds on waits are exact.

mod rack;

use std::time::Duration;

use rack::{Fault, Rack, VOLUME};
use tidewater_blocks::{Block, CodedSpan};
use tidewater_client::contents::BlockError;
use tidewater_protocol::block::{
    BlockServiceError, EnforceEpoch, EraseBlocks, ListBlocks, ReadBlock, ReplaceBlock,
    ReportDamage, SpanId, WriteBlock,
};
use tidewater_protocol::volume::{Epoch, Geometry};
use tidewater_protocol::{DiskId, Method, NodeId, RegionId, Role, RpcError, User};
use tidewater_simulator::sim::{Death, Harm, Route, Trouble};
use tokio::time::{Instant, sleep, timeout};

/// Reads a span whole and in parts, after those blocks have met those faults.
fn check_readable(seed: u64, geometry: Geometry, faults: &[(usize, Fault)]) {
    Rack::run(seed, geometry, async |rack| {
        let (_neighbour, (span, bytes)) = (rack.stored_span().await, rack.stored_span().await);
        faults.iter().for_each(|&(index, fault)| rack.inflict(fault, &span, index));
        let (len, block_len) = (bytes.len(), span.id().block_bytes());
        let edges = faults.iter().map(|(index, _)| index % geometry.data() * block_len);
        let across = edges.map(|edge| edge.saturating_sub(10)..edge + 5000);
        let start = rack.world.draw(0..len);
        for range in across.chain([0..len, start..rack.world.draw(start..=len)]) {
            let began = Instant::now();
            let read = rack.read(&span, range.clone()).await;
            assert!(
                read.as_deref() == Ok(&bytes[range]),
                "{geometry} {faults:?}: {:?}",
                read.err()
            );
            // Each silent node can cost one more hedge. The shortest timeout is two seconds.
            let bound = Duration::from_millis(300) * faults.len() as u32;
            assert!(began.elapsed() < bound, "{geometry} {faults:?}: {:?}", began.elapsed());
        }
    });
}

#[test]
fn any_two_blocks_can_meet_any_fault() {
    for geometry in Geometry::ALL {
        let pairs =
            (0..geometry.width()).flat_map(|second| (0..second).map(move |first| (first, second)));
        for (seed, (first, second)) in pairs.enumerate() {
            for (fault, other) in Fault::all().zip(Fault::all().cycle().skip(seed + 1)) {
                check_readable(seed as u64, geometry, &[(first, fault), (second, fault)]);
                check_readable(seed as u64, geometry, &[(first, fault), (second, other)]);
            }
        }
    }
}

#[test]
fn the_wide_code_survives_four() {
    for seed in 0..100 {
        let indexes = (0..4).map(|n| (seed + n * [1, 3, 5][seed % 3]) % 14);
        let faults: Vec<_> =
            indexes.zip(Fault::all().cycle().skip(seed).step_by(1 + seed % 4)).collect();
        check_readable(seed as u64, Geometry::Wide, &faults);
    }
}

#[test]
fn more_faults_than_parity_are_an_error_and_never_wrong_bytes() {
    for (geometry, fault) in
        Geometry::ALL.into_iter().flat_map(|g| Fault::all().map(move |f| (g, f)))
    {
        for first in 0..geometry.width() {
            Rack::run(first as u64, geometry, async |rack| {
                let (_neighbour, (span, bytes)) =
                    (rack.stored_span().await, rack.stored_span().await);
                for index in first..=first + geometry.parity() {
                    rack.inflict(fault, &span, index % geometry.width());
                }
                assert!(rack.read(&span, 0..bytes.len()).await.is_err(), "{geometry} {fault:?}");
                for start in (0..bytes.len() - 100).step_by(7000) {
                    let read = rack.read(&span, start..start + 100).await;
                    assert!(read.is_err() || read.unwrap() == bytes[start..start + 100]);
                }
            });
        }
    }
}

#[test]
fn a_healthy_read_asks_only_the_disks_that_hold_its_bytes() {
    for geometry in Geometry::ALL {
        Rack::run(0, geometry, async |rack| {
            let (span, bytes) = rack.stored_span().await;
            let edge = span.id().block_bytes();
            let across = geometry.data().min(2);
            for (range, calls) in
                [(0..1, 1), (edge - 1..edge + 1, across), (0..bytes.len(), geometry.data())]
            {
                let before = rack.io.requests();
                rack.read(&span, range).await.unwrap();
                assert_eq!(rack.io.requests() - before, calls as u64);
            }
        });
    }
}

#[test]
fn when_every_disk_is_slow_a_whole_read_does_not_add_to_the_load() {
    Rack::run(0, Geometry::Narrow, async |rack| {
        let (span, bytes) = rack.stored_span().await;
        rack.shelves.iter().for_each(|shelf| shelf.machine.set_disk_latency(900..=901));
        let before = rack.io.requests();
        for _ in 0..10 {
            assert_eq!(rack.read(&span, 0..bytes.len()).await.unwrap(), bytes);
        }
        // Only the first can be tempted, when its last blocks are about to arrive.
        assert!(rack.io.requests() - before <= 42);
    });
}

#[test]
fn whole_reads_spare_a_busy_node_unless_they_need_it() {
    for geometry in [Geometry::Narrow, Geometry::Wide] {
        Rack::run(0, geometry, async |rack| {
            let (span, bytes) = rack.stored_span().await;
            let time_reads = async || {
                let (began, before) = (Instant::now(), rack.io.requests());
                for _ in 0..20 {
                    assert_eq!(rack.read(&span, 0..bytes.len()).await.unwrap(), bytes);
                }
                (began.elapsed() / 20, (rack.io.requests() - before) / 20)
            };
            time_reads().await;
            rack.shelves[1].machine.set_disk_latency(60..=60);
            time_reads().await;
            let (took, requests) = time_reads().await;
            assert!(took < Duration::from_millis(10), "{took:?}");
            assert_eq!(requests, geometry.data() as u64);

            for parity in geometry.data()..geometry.width() {
                rack.inflict(Fault::Dead(Death::Kill), &span, parity);
            }
            time_reads().await;
        });
    }
}

#[test]
fn damage_is_reported_and_a_false_report_is_ignored() {
    for harm in Harm::ALL {
        Rack::run(0, Geometry::Narrow, async |rack| {
            let ((sound, _), (span, bytes)) = (rack.stored_span().await, rack.stored_span().await);
            let (disk, liar) = (rack.site.disks[0].disk, rack.first_node_as(Role::Host));
            assert!(liar.notify(&ReportDamage { disk, block: sound.id().block(0) }));
            sleep(Duration::from_secs(1)).await;
            rack.inflict(Fault::Harmed(harm), &span, 0);
            rack.read(&span, 0..bytes.len()).await.unwrap();
            let report = timeout(Duration::from_secs(1), rack.shelves[0].storage.next_damaged());
            assert_eq!(report.await, Ok((disk, span.id().block(0))));
        });
    }
}

#[test]
fn a_span_that_was_acknowledged_survives_a_power_cut_everywhere() {
    for (seed, geometry) in (0..60).zip(Geometry::ALL.into_iter().cycle()) {
        Rack::run(seed, geometry, async |mut rack| {
            let (span, _) = rack.stored_span().await;
            rack.shelves.iter().for_each(|shelf| shelf.machine.stop(Death::PowerCut));
            for index in 0..geometry.width() {
                rack.reboot(index).await;
            }
            for (&at, block) in rack.site.disks.iter().zip(span.blocks()) {
                let read = async || {
                    rack.io.read_block(&rack.map, at, block.id()).await.map_err(|e| e.to_string())
                };
                assert_eq!(&rack.world.until(Duration::from_secs(5), read).await.unwrap(), block);
            }
        });
    }
}

#[test]
fn a_writer_soon_learns_which_disk_stands_in_its_way() {
    let check = |within_ms, expected: BlockError, harm: &dyn Fn(&Rack)| {
        Rack::run(0, Geometry::Narrow, async |rack| {
            rack.stored_span().await;
            harm(&rack);
            let began = Instant::now();
            let unwritten = rack.write(&rack.new_span().0).await.unwrap_err();
            assert_eq!(unwritten.at, rack.site.disks[2]);
            let is_same = matches!(
                (&unwritten.error, &expected),
                (BlockError::Failed(_), BlockError::Failed(_))
            );
            assert!(is_same || unwritten.error == expected, "{unwritten}");
            assert!(
                began.elapsed().as_millis() <= within_ms,
                "{unwritten} took {:?}",
                began.elapsed()
            );
        });
    };
    let inflict = |fault| move |rack: &Rack| rack.inflict(fault, &rack.new_span().0, 2);
    check(20, RpcError::Unreachable.into(), &inflict(Fault::Dead(Death::Kill)));
    check(1100, RpcError::Lost.into(), &inflict(Fault::Dead(Death::PowerCut)));
    check(1100, RpcError::Lost.into(), &inflict(Fault::Paused));
    check(20, BlockServiceError::Broken.into(), &inflict(Fault::DiskFails));
    check(3100, BlockServiceError::Broken.into(), &inflict(Fault::DiskHangs));
    check(20, BlockServiceError::Full.into(), &|rack| rack.shelves[2].files.set_device_bytes(0));
}

#[test]
fn only_nodes_can_overwrite_erase_list_or_raise_an_epoch() {
    Rack::run(0, Geometry::Copies, async |rack| {
        let ((span, _), (new, _)) = (rack.stored_span().await, rack.new_span());
        let (disk, block) = (rack.site.disks[0].disk, &span.blocks()[0]);
        let write = WriteBlock {
            disk,
            epoch: Epoch(1),
            block: block.id(),
            sums: block.sums().clone(),
            proof: rack::proof(&span),
        };
        let erase = EraseBlocks { disk, blocks: vec![block.id()] };
        let enforce = EnforceEpoch { disk, volume: VOLUME, epoch: Epoch(2) };
        let list = ListBlocks { disk, volume: VOLUME, after: None };
        let read = ReadBlock { disk, block: block.id(), pages: block.id().span.pages() };
        for role in [Role::ReadOnly(User::ROOT), Role::User(User::ROOT), Role::Host, Role::Admin] {
            let (may_write, peer) = (role != Role::ReadOnly(User::ROOT), rack.first_node_as(role));
            let replace = peer.call_with(&ReplaceBlock(write.clone()), block.data().clone());
            assert_eq!(replace.await, Err(RpcError::Forbidden));
            assert_eq!(peer.call(&erase).await, Err(RpcError::Forbidden));
            assert_eq!(peer.call(&enforce).await, Err(RpcError::Forbidden));
            assert_eq!(peer.call(&list).await, Err(RpcError::Forbidden));
            let overwrite = peer.call_with(&write, new.blocks()[0].data().clone()).await;
            let expected = if may_write {
                Ok(Err(BlockServiceError::Damaged))
            } else {
                Err(RpcError::Forbidden)
            };
            assert_eq!(overwrite.map(|(reply, _)| reply), expected);
            assert_eq!(peer.call_with(&read, Default::default()).await.unwrap().1, block.data());
        }

        let node = rack.first_node_as(Role::Storage(NodeId(99), RegionId::FIRST));
        assert_eq!(node.call(&enforce).await, Ok(Ok(Epoch(2))));
        assert_eq!(rack.write(&new).await.unwrap_err().error, BlockServiceError::StaleEpoch.into());
        assert_eq!(node.call(&list).await.unwrap().unwrap().blocks, [block.id()]);
        assert_eq!(node.call(&erase).await, Ok(Ok(())));
        assert_eq!(node.call(&read).await, Ok(Err(BlockServiceError::Missing)));
    });
}

#[test]
fn to_know_a_file_is_not_enough_to_write_a_block_of_it() {
    Rack::run(0, Geometry::Copies, async |rack| {
        let (span, _) = rack.new_span();
        let forged = rack.io.write_span(&rack.map, &rack.site, &span).await;
        assert_eq!(forged.unwrap_err().error, RpcError::Forbidden.into());
        assert!(rack.shelves.iter().all(|shelf| shelf.files.blocks().is_empty()));
        rack.write(&span).await.unwrap();
    });
}

#[test]
fn a_writer_cannot_store_other_bytes_under_the_id_of_her_own_span() {
    for geometry in Geometry::ALL {
        Rack::run(0, geometry, async |rack| {
            let ((span, _), peer) = (rack.new_span(), rack.first_node_as(Role::Host));
            for id in span.blocks().iter().map(|block| block.id()) {
                let other = Block::seal(id, vec![7; id.span.block_bytes()].into());
                let write = WriteBlock {
                    disk: rack.site.disks[0].disk,
                    epoch: Epoch(1),
                    block: id,
                    sums: other.sums().clone(),
                    proof: rack::proof(&span),
                };
                let (reply, _) = peer.call_with(&write, other.data().clone()).await.unwrap();
                assert_eq!(reply, Err(BlockServiceError::Damaged));
            }
        });
    }
}

#[test]
fn nonsense_is_refused() {
    Rack::run(0, Geometry::Narrow, async |rack| {
        let (span, _) = rack.stored_span().await;
        let (id, peer) = (span.id(), rack.first_node_as(Role::Host));
        let disk = rack.site.disks[0].disk;
        for block in
            [id.block(6), SpanId { len: 0, ..id }.block(0), SpanId { len: u32::MAX, ..id }.block(0)]
        {
            let write = WriteBlock {
                disk,
                epoch: Epoch(1),
                block,
                sums: Default::default(),
                proof: rack::proof(&span),
            };
            assert_eq!(peer.call(&write).await, Ok(Err(BlockServiceError::Invalid)));
            assert_eq!(
                peer.call(&ReadBlock { disk, block, pages: 0..1 }).await,
                Ok(Err(BlockServiceError::Invalid))
            );
        }
        let read = |disk, pages| peer.call(&ReadBlock { disk, block: id.block(0), pages });
        assert_eq!(read(disk, 1..u32::MAX).await, Ok(Err(BlockServiceError::Invalid)));
        assert_eq!(read(DiskId(0), 0..1).await, Ok(Err(BlockServiceError::NoSuchDisk)));
    });
}

#[test]
fn a_read_that_is_never_answered_is_given_up_though_others_come_now_and_then() {
    Rack::run(0, Geometry::Copies, async |rack| {
        let ((span, _), io) = (rack.stored_span().await, rack.io.clone().unhurried());
        let read = || io.read_block(&rack.map, rack.site.disks[0], span.id().block(0));
        let loss = rack.world.afflict(Route::everywhere(), Trouble::Censorship(Method::ReadBlock));
        let others = async {
            sleep(Duration::from_secs(1)).await;
            rack.world.mend(loss);
            for _ in 0..6 {
                read().await.unwrap();
                sleep(Duration::from_secs(15)).await;
            }
        };
        tokio::select! {
            biased;
            lost = read() => assert_eq!(lost, Err(BlockError::Failed(RpcError::Lost))),
            () = others => panic!("it still waits after a minute and a half"),
        }
    });
}

/// Has a storage node replace the first block, and any copy of it, by other bytes with the same CRC.
async fn forge(rack: &Rack, span: &CodedSpan) {
    /// The polynomial of CRC32C, so adding it to any bytes leaves their checksum as it was.
    const UNSEEN: [u8; 5] = [0xf1, 0x76, 0xec, 0x05, 0x01];
    let forger = rack.io_as(Role::Storage(NodeId(1), RegionId::FIRST));
    let forged = if rack.geometry == Geometry::Copies { 3 } else { 1 };
    for (block, &at) in span.blocks().iter().zip(&rack.site.disks).take(forged) {
        let mut bytes = block.data().to_vec();
        bytes.iter_mut().zip(UNSEEN).for_each(|(byte, bits)| *byte ^= bits);
        let block = Block::seal(block.id(), bytes.into());
        forger.replace_block(&rack.map, at, Epoch::ANY, &block).await.unwrap();
    }
}

fn check_forged_read(geometry: Geometry, bytes_left_out: usize) {
    Rack::run(0, geometry, async |rack| {
        let (span, bytes) = rack.stored_span().await;
        forge(&rack, &span).await;
        let range = 0..bytes.len() - bytes_left_out;
        let read = rack.read(&span, range.clone()).await;
        assert!(read.is_err() || read.unwrap() == bytes[range], "the reader got a forgery");
    });
}

#[test]
fn a_forgery_with_the_right_crc_does_not_reach_a_reader_of_the_whole_span() {
    Geometry::ALL.into_iter().for_each(|geometry| check_forged_read(geometry, 0));
}

#[test]
fn a_forgery_with_the_right_crc_does_not_reach_a_reader_of_part_of_the_span() {
    Geometry::ALL.into_iter().for_each(|geometry| check_forged_read(geometry, 1));
}
