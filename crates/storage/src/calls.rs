//! What each call does. The router has already checked that its sender may make it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tidewater_blocks::{Block, Disk, cross_checksum};
use tidewater_net::{Context, Router};
use tidewater_protocol::block::{
    BlockServiceError, ConfirmBlock, EnforceEpoch, EraseBlocks, ListBlocks, ListVolumes, Listing,
    PAGE_BYTES, ReadBehindUsers, ReadBlock, ReplaceBlock, ReportDamage, TryReadBlock, VerifyBlock,
    WriteBlock,
};
use tidewater_protocol::node::{AskPast, Past};
use tidewater_protocol::volume::{Epoch, Geometry};
use tidewater_protocol::{RpcError, VolumeId};
use tokio::time::{Instant, timeout};

use crate::node::DISK_TIMEOUT;
use crate::readers::Reader;
use crate::{Storage, Urgency};

/// A read of no more pages than this is done where it arrives, if they are in memory. Copying them takes
/// less time than encrypting them will, and often less than waking another thread.
const MAX_PROMPT_PAGES: usize = 256;

/// A block no longer than this is checked where it arrives, which takes up to 0.2 ms.
const MAX_PROMPT_CHECK_BYTES: usize = 256 << 10;

/// A read that has waited this long behind users is told to come back, before its caller takes it for lost.
const ARM_TIMEOUT: Duration = Duration::from_secs(20);

/// What becomes of a block that is there already.
#[derive(PartialEq, Eq)]
enum Existing {
    Stays,
    IsReplaced,
}

pub(crate) type Answer<T> = Result<Result<T, BlockServiceError>, RpcError>;

/// Whatever another node asks for is background work.
pub(crate) fn urgency(context: &Context, of_a_user: Urgency) -> Urgency {
    if context.role.node().is_some() { Urgency::Background } else { of_a_user }
}

impl Storage {
    /// A router that answers the calls about blocks. The maintenance worker adds its own to it.
    pub fn router(self: &Arc<Self>) -> Router {
        let (mut router, for_damage) = (Router::new(), self.clone());
        router
            .count_payloads()
            .on(self, Storage::write)
            .on(self, |storage, context, ReplaceBlock(call)| {
                storage.store(context, call, Existing::IsReplaced)
            })
            .on_with(self, Storage::read)
            .on_with(self, Storage::try_read)
            .on_with(self, Storage::read_behind_users)
            .on(self, Storage::confirm)
            .on(self, Storage::verify)
            .on(self, Storage::confirm_all)
            .on_with(self, Storage::read_all)
            .on(self, Storage::store_all)
            .on(self, Storage::enforce)
            .on(self, Storage::list)
            .on(self, Storage::list_volumes)
            .on(self, Storage::erase)
            .on_with(self, crate::kept::read)
            .on(self, crate::kept::find)
            .on(self, Storage::past)
            .on(self, Storage::ask_witness)
            .on(self, Storage::tell_witness)
            .on(self, Storage::brief_witness)
            .on_notice(move |_, report| for_damage.take_report(report));
        router
    }

    /// A disk that fails is left out. Others have blocks of the same volumes.
    async fn list_volumes(
        self: Arc<Self>,
        _: Context,
        ListVolumes(from): ListVolumes,
    ) -> Result<Vec<(VolumeId, Geometry)>, RpcError> {
        let list = move |disk: &Disk| {
            let (earlier, volumes): (Vec<_>, _) =
                disk.volumes()?.into_iter().partition(|&it| it < from);
            let earlier = earlier.into_iter().take(ListVolumes::MAX_PER_DISK);
            let mut found = Vec::from_iter(earlier.map(|it| (it, Geometry::of(it))));
            for volume in volumes.into_iter().take(ListVolumes::MAX_PER_DISK) {
                found.extend(
                    disk.list(volume, None)?.blocks.last().map(|it| (volume, it.span.geometry)),
                );
            }
            Ok(found)
        };
        let lists =
            self.disks().into_iter().map(|disk| self.on_disk(disk, Urgency::Background, list));
        Ok(join_all(lists).await.into_iter().flatten().flatten().collect())
    }

    async fn past(self: Arc<Self>, _: Context, _: AskPast) -> Result<Past, RpcError> {
        for disk in self.disks() {
            let volumes = self.on_disk(disk, Urgency::Background, Disk::volumes).await;
            if !volumes.map_err(|_| RpcError::Busy)?.is_empty() {
                return Ok(Past::Used);
            }
        }
        Ok(Past::UnusedHere)
    }

    /// Answers [`WriteBlock`].
    pub async fn write(self: Arc<Self>, context: Context, call: WriteBlock) -> Answer<()> {
        self.store(context, call, Existing::Stays).await
    }

    async fn store(
        self: Arc<Self>,
        context: Context,
        WriteBlock { disk, epoch, block, sums, proof }: WriteBlock,
        existing: Existing,
    ) -> Answer<()> {
        // A node that passes on a writer's block lends it none of its own rights.
        if proof.as_ref().is_some_and(|proof| !proof.key.fits(block.span.file)) {
            return Err(RpcError::Forbidden);
        }
        if existing == Existing::IsReplaced || proof.is_none() {
            self.require_maintenance_worker(&context)?;
        }
        let urgency = if proof.is_some() { Urgency::Write } else { Urgency::Background };
        let data = context.payload;
        let check = move || match proof {
            Some(proof) => cross_checksum::verify(block, sums, data, &proof.cross_checksum),
            None => Block::check(block, sums, data),
        };
        let drive = match self.drive(disk, urgency) {
            Ok(drive) => drive,
            Err(refusal) => return Ok(Err(refusal)),
        };
        let stored = if existing == Existing::Stays && drive.disk.would_pack(block) {
            let _user = (urgency == Urgency::Write).then(|| drive.arm.wanted());
            let is_prompt = block.span.block_bytes() <= MAX_PROMPT_CHECK_BYTES;
            match if is_prompt { check() } else { self.env.blocking(check).await } {
                Ok(checked) => drive.batches.write(urgency, vec![(checked, epoch)]).await[0],
                Err(refusal) => Err(refusal),
            }
        } else {
            let how = if existing == Existing::Stays { Disk::write } else { Disk::replace };
            self.on_disk(disk, urgency, move |disk| how(disk, &check()?, epoch)).await
        };
        self.note_stored(disk, block);
        if urgency == Urgency::Write && stored.is_ok() {
            self.unsaved().add(disk, block);
        }
        Ok(stored)
    }

    /// Only the nodes of its own region may change what a disk holds, so that one machine in the wrong
    /// hands cannot destroy every copy.
    pub(crate) fn require_maintenance_worker(&self, context: &Context) -> Result<(), RpcError> {
        if context.role.keeps(self.region) { Ok(()) } else { Err(RpcError::Forbidden) }
    }

    /// Takes a [`ReportDamage`].
    pub fn take_report(&self, ReportDamage { disk, block }: ReportDamage) {
        self.suspects.add(disk, block);
    }

    /// Answers [`TryReadBlock`].
    pub async fn try_read(
        self: Arc<Self>,
        context: Context,
        TryReadBlock(call): TryReadBlock,
    ) -> Result<(Result<Bytes, BlockServiceError>, Bytes), RpcError> {
        let bytes = call.block.span.block_bytes().min(call.pages.len() * PAGE_BYTES);
        if let Some(lenders) = self.crowds.lock().count(call.block, bytes, Instant::now()) {
            return Ok((Err(BlockServiceError::Crowded(lenders)), Bytes::new()));
        }
        // A node sends this only for a user.
        self.read_as(Reader::of(&context), Urgency::Read, call).await
    }

    async fn read_behind_users(
        self: Arc<Self>,
        context: Context,
        ReadBehindUsers(call): ReadBehindUsers,
    ) -> Result<(Result<Bytes, BlockServiceError>, Bytes), RpcError> {
        if call.block.is_valid() {
            let turn = self.yield_to_users(call.disk, call.block.span.block_bytes());
            timeout(ARM_TIMEOUT, turn).await.map_err(|_| RpcError::Busy)?;
        }
        self.read(context, call).await
    }

    /// Answers [`ReadBlock`].
    pub async fn read(
        self: Arc<Self>,
        context: Context,
        call: ReadBlock,
    ) -> Result<(Result<Bytes, BlockServiceError>, Bytes), RpcError> {
        self.read_as(Reader::of(&context), urgency(&context, Urgency::Read), call).await
    }

    async fn read_as(
        &self,
        reader: Reader,
        urgency: Urgency,
        ReadBlock { disk, block, pages }: ReadBlock,
    ) -> Result<(Result<Bytes, BlockServiceError>, Bytes), RpcError> {
        let drive = self.drive(disk, urgency).ok().filter(|_| pages.len() <= MAX_PROMPT_PAGES);
        let read = match drive.and_then(|drive| drive.disk.read_cached(block, &pages)) {
            Some(cached) => Ok(cached),
            // Another region reads a block in pieces, which should not each cost a seek.
            None if urgency == Urgency::Background => {
                self.on_disk(disk, urgency, move |disk| disk.read_ahead(block, pages)).await
            }
            None => {
                let read = self.on_disk(disk, urgency, move |disk| disk.read(block, pages));
                let in_turn =
                    self.readers.in_turn((disk, reader), Urgency::TURNS[urgency as usize], read);
                timeout(DISK_TIMEOUT, in_turn).await.unwrap_or(Err(BlockServiceError::Broken))
            }
        };
        Ok(match read {
            Ok((sums, data)) => (Ok(sums), data),
            Err(refusal) => (Err(refusal), Bytes::new()),
        })
    }

    async fn confirm(self: Arc<Self>, context: Context, call: ConfirmBlock) -> Answer<()> {
        Ok(self.confirm_as(urgency(&context, Urgency::Write), call).await)
    }

    /// Answers a [`ConfirmBlock`].
    pub async fn confirm_as(
        &self,
        urgency: Urgency,
        call: ConfirmBlock,
    ) -> Result<(), BlockServiceError> {
        if let Ok(drive) = self.drive(call.disk, urgency)
            && let Some(answer) = drive.disk.confirm_from_index(call.block, call.epoch)
        {
            return answer;
        }
        let work = move |disk: &Disk| disk.confirm(call.block, call.epoch);
        // Boxed, since a batch has hundreds of these futures, and few get this far.
        Box::pin(self.on_disk(call.disk, urgency, work)).await
    }

    async fn verify(self: Arc<Self>, _: Context, call: VerifyBlock) -> Answer<Option<u32>> {
        let work = move |disk: &Disk| {
            let read = disk.read_from_device(call.block)?;
            Ok(read.authenticate().ok().and_then(|block| block.crc32c_of_text()))
        };
        Ok(self.on_disk(call.disk, Urgency::Read, work).await)
    }

    async fn enforce(self: Arc<Self>, context: Context, call: EnforceEpoch) -> Answer<Epoch> {
        self.require_maintenance_worker(&context)?;
        let work = move |disk: &Disk| disk.enforce(call.volume, call.epoch);
        Ok(self.on_disk(call.disk, Urgency::Background, work).await)
    }

    async fn list(self: Arc<Self>, _: Context, call: ListBlocks) -> Answer<Listing> {
        let work = move |disk: &Disk| disk.list(call.volume, call.after);
        Ok(self.on_disk(call.disk, Urgency::Background, work).await)
    }

    async fn erase(self: Arc<Self>, context: Context, call: EraseBlocks) -> Answer<()> {
        self.require_maintenance_worker(&context)?;
        if call.blocks.len() > Listing::MAX_BLOCKS {
            return Err(RpcError::Malformed("too many blocks to erase at once".into()));
        }
        call.blocks.iter().for_each(|&block| self.leftovers.lock().handle_done(block));
        Ok(self.on_disk(call.disk, Urgency::Background, move |disk| disk.erase(&call.blocks)).await)
    }
}
