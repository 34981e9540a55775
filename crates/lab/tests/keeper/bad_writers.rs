//! A user's file that never could be read is no loss of the cluster's.

use std::time::Duration;

use bytes::Bytes;
use tidewater_blocks::{Block, CodedSpan};
use tidewater_client::Client;
use tidewater_client::contents::BlockIo;
use tidewater_lab::check::Violation;
use tidewater_lab::cluster::Shape;
use tidewater_protocol::block::{Refusal, SpanId, WriteBlock, WriteKey, WriterProof};
use tidewater_protocol::receipt::Receipt;
use tidewater_protocol::registry::Care;
use tidewater_protocol::volume::{DiskAt, Epoch, GetVolumes, Site, Volume};
use tidewater_protocol::write::{Mutate, NewContents, NewFile, Onto, Op, RequestId};
use tidewater_protocol::{
    ClientId, DirId, FileId, GroupId, Layout, Name, Place, Resolved, Role, Time, User, VolumeId,
};

use crate::last_copies::{forgetful, is_without_losses, until_health};
use crate::returning_disks::{reboot, watch};
use crate::shelf::{Shelf, contents, violation};
use crate::{EAST, Outcome, WEST, check, shape};

/// A file that is written call by call.
pub struct Handmade {
    pub client: Client,
    pub io: BlockIo,
    key: WriteKey,
    id: FileId,
    pub layout: Layout,
}

impl Handmade {
    pub async fn new(shelf: &Shelf<'_>, role: Role) -> Result<Handmade, Violation> {
        let client = shelf.cluster.caller_as(EAST, role).await?.client;
        let key = client.new_key();
        let id = FileId::new(client.map().shards.of(DirId::ROOT), client.now(), key.id_part());
        let io = BlockIo::new(client.env().clone(), client.peers().clone()).with_key(key);
        Ok(Handmade { client, io, key, id, layout: Layout::empty(EAST) })
    }

    pub async fn volumes(&self) -> Result<Vec<Volume>, Violation> {
        let call = GetVolumes { region: EAST, around: VolumeId(0) };
        self.client.call_replica(GroupId::Registry, &call).await.map_err(violation)
    }

    /// Codes the next span.
    pub fn code(&self, volume: &Volume, text: Bytes) -> CodedSpan {
        let number = self.layout.spans.len() as u32;
        CodedSpan::new(volume.id, volume.geometry, self.id, number, &[text]).unwrap()
    }

    pub async fn store(&mut self, site: &Site, span: &CodedSpan) -> Outcome {
        let receipt =
            self.io.write_span(&self.client.map(), site, span).await.map_err(violation)?;
        self.layout.receipt = self.layout.receipt ^ receipt;
        Ok(())
    }

    /// Stores one block of `span` under the span id `claimed`, and keeps its receipt.
    async fn store_block(
        &mut self,
        at: DiskAt,
        (span, claimed): (&CodedSpan, SpanId),
        index: usize,
    ) -> Result<Receipt, Refusal> {
        let block = Block::seal(claimed.block(index), span.blocks()[index].data().clone());
        let cross_checksum = span.cross_checksum().unwrap().clone();
        let call = WriteBlock {
            disk: at.disk,
            epoch: Epoch::default().next(),
            block: block.id(),
            sums: block.sums().clone(),
            proof: Some(WriterProof { key: self.key, cross_checksum }),
        };
        let peer = self.client.peers().node(at.node, &self.client.map().nodes[&at.node].address);
        let (receipt, _) = peer.call_with(&call, block.data().clone()).await.unwrap();
        receipt.inspect(|&receipt| self.layout.receipt = self.layout.receipt ^ receipt)
    }

    pub async fn save(self, name: &str) -> Outcome {
        let Handmade { client, key, id, layout, .. } = self;
        let file = NewFile { key: Some(key), ..NewFile::new(id, NewContents::Stored(layout)) };
        let at = Place { dir: Resolved::handle(DirId::ROOT), name: Name::new(name).unwrap() };
        let save = Mutate {
            id: RequestId { first_sent: client.now(), client: ClientId(id.random()), sequence: 0 },
            seen: Time::ZERO,
            user: User::ROOT,
            op: Op::Save { at, file, onto: Onto::Nothing, lock: None },
        };
        let saved = client.call_leader(id.home().into(), &save).await.map_err(violation)?;
        saved.value.map(drop).map_err(violation)
    }
}

/// What a writer does wrong in every span.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Fault {
    NoBlocks,
    OneBlock,
    AllOnOneDisk,
    WrongCrc,
}

async fn save_with(shelf: &Shelf<'_>, fault: Fault) -> Outcome {
    let mut writer = Handmade::new(shelf, Role::User(User::ROOT)).await?;
    for volume in writer.volumes().await? {
        let (span, disks) =
            (writer.code(&volume, contents(0).slice(..9)), &volume.sites[&EAST].disks);
        let crc = span.id().crc ^ u32::from(fault == Fault::WrongCrc);
        let claimed = SpanId { crc, ..span.id() };
        for (index, &own) in disks.iter().enumerate() {
            let at = match fault {
                Fault::NoBlocks => continue,
                Fault::OneBlock if index > 0 => continue,
                Fault::AllOnOneDisk => disks[0],
                Fault::OneBlock | Fault::WrongCrc => own,
            };
            let stored = writer.store_block(at, (&span, claimed), index).await;
            assert_eq!(stored.is_ok(), at == own, "{stored:?}");
        }
        writer.layout.spans.push(claimed.span());
    }
    writer.save(&format!("{fault:?}")).await
}

#[test]
fn no_scrub_power_cut_repair_or_copy_takes_a_bad_file_for_a_loss() {
    let care = Care { scrub_period: Duration::from_secs(15), ..Care::DEV };
    for fault in [Fault::NoBlocks, Fault::OneBlock, Fault::AllOnOneDisk, Fault::WrongCrc] {
        check(0..1, Shape { care, ..forgetful(shape(2, 7)) }, async |shelf| {
            save_with(shelf, fault).await?;
            shelf.until_copied(WEST).await?;
            reboot(&shelf.nodes(EAST));
            watch(shelf, EAST, 18, is_without_losses).await?;
            shelf.destroy(&shelf.nodes(EAST)[0]);
            shelf.until_repaired(EAST).await?;
            for region in [EAST, WEST] {
                let status = shelf.client(region).status().await.map_err(violation)?;
                assert_eq!(status.lost_files(region), 0, "{fault:?}");
                watch(shelf, region, 1, is_without_losses).await?;
            }
            let path = format!("/{fault:?}");
            shelf.client(EAST).remove(path.as_str()).await.map(drop).map_err(violation)
        });
    }
}

#[test]
fn a_real_loss_is_counted_exactly_beside_a_bad_file() {
    check(0..2, forgetful(shape(1, 6)), async |shelf| {
        save_with(shelf, Fault::NoBlocks).await?;
        shelf.client(EAST).put("/good", contents(0)).await.map_err(violation)?;
        shelf.nodes(EAST).iter().for_each(|node| shelf.destroy(node));
        shelf.nodes(EAST).iter().for_each(|node| node.start());
        shelf.until_repaired(EAST).await?;
        until_health(shelf, EAST, |it| (it.lost_spans, it.suspect_volumes) == (1, 0)).await?;
        for path in ["/good", "/NoBlocks"] {
            shelf.client(EAST).remove(path).await.map_err(violation)?;
        }
        until_health(shelf, EAST, is_without_losses).await
    });
}
