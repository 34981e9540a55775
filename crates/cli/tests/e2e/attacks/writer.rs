//! A writer who codes her own spans, and wants different readers to get different bytes.

use bytes::Bytes;
use tidewater_blocks::{Block, CodedSpan, crc32c};
use tidewater_protocol::block::{BlockServiceError, WriteBlock, WriterProof};
use tidewater_protocol::volume::{Epoch, Geometry};
use tidewater_protocol::write::{NewContents, NewFile, Onto};
use tidewater_protocol::{FileId, Layout, RegionId, VolumeId};

use super::*;
use crate::harness::noise;

/// The polynomial of CRC32C. Adding it to a text, at any place, leaves the CRC as it was.
const POLYNOMIAL: [u8; 5] = [0xf1, 0x76, 0xec, 0x05, 0x01];

#[test]
fn two_texts_with_one_crc_cannot_be_put_in_two_regions() {
    let cluster = Cluster::up(TWO_REGIONS);
    let credential = issue(&cluster, "user:1002:200");
    let mallory = client_for(&cluster, &credential, "east");
    let (shown, mut hidden) = (noise(1, 5000), noise(1, 5000));
    hidden.iter_mut().zip(POLYNOMIAL).for_each(|(byte, bits)| *byte ^= bits);
    assert_eq!(crc32c(&shown), crc32c(&hidden));

    let (key, volume) = (mallory.new_key(), VolumeId(0));
    let id = FileId::new(mallory.map().shards.of(DirId::ROOT), mallory.now(), key.id_part());
    let code = |text: &[u8]| {
        CodedSpan::new(volume, Geometry::Copies, id, 0, &[Bytes::copy_from_slice(text)]).unwrap()
    };
    let span = code(&shown);
    // She stores `text` as every block of the span, and shows the cross-checksum of `claimed`.
    let store = |region, text: &[u8], claimed: &CodedSpan| {
        let call = GetVolumes { region, around: volume };
        let volumes = cluster.block_on(mallory.call_replica(GroupId::Registry, &call)).unwrap();
        let write = |(index, at): (usize, &DiskAt)| {
            let block = Block::seal(span.id().block(index), Bytes::copy_from_slice(text));
            let cross_checksum = claimed.cross_checksum().unwrap().clone();
            let call = WriteBlock {
                disk: at.disk,
                epoch: Epoch::ANY,
                block: block.id(),
                sums: block.sums().clone(),
                proof: Some(WriterProof { key, cross_checksum }),
            };
            let holder = connect(&cluster, &credential, &mallory.map().nodes[&at.node].name);
            cluster.block_on(holder.call_with(&call, block.data().clone())).unwrap().0
        };
        volumes[0].sites[&region].disks.iter().enumerate().map(write).collect::<Vec<_>>()
    };
    for claimed in [&span, &code(&hidden)] {
        assert_eq!(store(RegionId(1), &hidden, claimed), [Err(BlockServiceError::Damaged); 3]);
    }
    assert_eq!(store(RegionId::FIRST, &shown, &span), [Ok(()); 3]);

    let (origin, spans) = (RegionId::FIRST, vec![span.id().span()]);
    let contents = NewContents::Stored(Layout { origin, crc: crc32c(&shown), spans });
    let file = NewFile { key: Some(key), ..NewFile::new(id, contents) };
    let op = Op::Save { at: place(DirId::ROOT, "f"), file, onto: Onto::Nothing };
    let save = request(mallory.now(), mallory.user().clone(), op);
    cluster.block_on(mallory.call_leader(id.home().into(), &save)).unwrap().value.unwrap();
    cluster.ok("--region west sync --contents");
    assert_eq!([cluster.get("/f"), cluster.get("--region west /f")], [&shown[..]; 2]);
    cluster.ok("check --contents");
}
