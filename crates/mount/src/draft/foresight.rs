//! Failing a write whose bytes are known not to be savable. DuckDB, C++ streams and shells ignore the error of a close.
//!
//! The client's [`Forecast`](tidewater_client::Forecast) knows without asking, for as long as all is well.

use std::time::Duration;

use bytes::Bytes;
use tidewater_client::{FsError, Quotas};
use tidewater_protocol::MAX_ALL_HOLE_BYTES;
use tidewater_protocol::quota::{Amount, UnsavedAmount};
use tokio::time::{sleep, timeout};

use super::demands::Demand;
use super::fate::{LINKED, RefusedWrite};
use super::{Draft, Work};
use crate::caller::Caller;
use crate::error::{Error, Result};
use crate::fs::Handle;
use crate::inodes::Place;
use crate::procfs::Pid;

/// How often a write that waits looks for the primary, and for a signal to its caller. A guess.
const LOOK_PERIOD: Duration = Duration::from_millis(250);

/// Has [`Draft::write`] wait for the primary. No caller is told this.
const CUT_OFF: Error = Error(libc::ENETDOWN);

impl Draft {
    /// Writes at `offset`, or at the end if there is none. A private file first waits for the end of a known cut. It holds
    /// no lock meanwhile, since every child of its writer flushes the file.
    pub async fn write(
        &self,
        caller: &Caller,
        handle: Handle,
        offset: Option<u64>,
        bytes: Bytes,
    ) -> Result<()> {
        match self.write_now(caller, handle, offset, bytes.clone(), true).await {
            Err(CUT_OFF) => {
                let table = &self.draft_table;
                let may_be_back = match table.waiter(caller.thread).zip(self.place()) {
                    Some((waiter, place)) => Box::pin(waiter.until_primary(place.dir)).await,
                    None => true,
                };
                if may_be_back {
                    drop(timeout(table.client.timeout(), self.until_joined(caller.thread)).await);
                }
                self.write_now(caller, handle, offset, bytes, false).await
            }
            outcome => outcome,
        }
    }

    /// Returns once the primary is in reach, or nobody waits for that any more.
    async fn until_joined(&self, thread: Pid) {
        let draft_table = &self.draft_table;
        while let Some(place) = self.place()
            && !draft_table.outages.is_cut_off()
            && !draft_table.processes.is_doomed(thread)
            && draft_table.forecast.require_primary(place.dir).await.is_err()
        {
            sleep(LOOK_PERIOD).await;
        }
    }

    /// Comes before each write of `len` bytes at `offset`. An error means that nothing is written.
    pub(super) async fn foresee(
        &self,
        work: &mut Work,
        offset: u64,
        len: u64,
        may_wait: bool,
    ) -> Result<()> {
        // A file without a name is never saved.
        let Some(place) = self.place() else { return Ok(()) };
        let (is_stream, earlier) =
            (self.writers.lock().rules.has_streamed(), work.fate.refused_write());
        let (room_bytes, charge) = self.needs(work, offset, len);
        let in_quotas = (charge, self.replaced_bytes(work, offset, len));
        let forecast = &self.draft_table.forecast;
        let mut outcome = match is_stream || forecast.require_primary(place.dir).await.is_ok() {
            true => self.require_room(&mut work.demand, room_bytes, in_quotas).await,
            // A file that has waited in vain does not wait again.
            false if may_wait && earlier.is_none_or(|it| it.error != Error(libc::EROFS)) => {
                return Err(CUT_OFF);
            }
            false => Err(Error(libc::EROFS)),
        };
        if let Err(error) = outcome
            && work.unsettled.is_none()
            && self.follows_away(error).await == Ok(true)
        {
            outcome = self.require_room(&mut work.demand, room_bytes, in_quotas).await;
        }
        self.note_forecast(work, outcome, room_bytes, charge)
    }

    /// Comes before a save stores any byte, and fails if the trouble that refused the last one still holds. A stream that
    /// waits is saved every two seconds, and in a cut no upload can be given up, so its copies would fill the region.
    pub(super) async fn foresee_save(&self, work: &Work) -> Result<()> {
        let (table, client) = (&self.draft_table, self.client());
        let Some(Place { dir, name }) = self.place().filter(|_| self.is_dirty()) else {
            return Ok(());
        };
        let (size, saved_len) = (self.size(), self.outline.lock().saved_len);
        match work.fate.last_failure() {
            Some(Error(libc::EROFS | libc::EAGAIN | libc::ETIMEDOUT)) => {
                return Ok(table.client.require_writes(dir).await?);
            }
            Some(LINKED) if !self.has_lost_its_name().await => self.require_unlinked().await?,
            // A save that shortens a file may be taken where there is no room.
            Some(Error(libc::ENOSPC)) if size > saved_len => {
                table.forecast.require_room(self.bytes_to_store(work, size, 0)).await?
            }
            Some(Error(libc::EDQUOT)) if size > saved_len => {
                let charge = (self.charge(work, size, 0), self.replaced_bytes(work, size, 0));
                Quotas::of(&client)
                    .require_room_in_place((dir, name), charge, Amount::default(), Vec::new)
                    .await?;
            }
            _ => {}
        }
        Ok(table.forecast.require_primary(dir).await?)
    }

    /// The same as [`Draft::foresee`], before it grows to `size` by a hole.
    pub(super) async fn foresee_growth(&self, work: &mut Work, size: u64) -> Result<()> {
        if self.place().is_none() {
            return Ok(());
        }
        let (room_bytes, charge) = self.needs(work, size, 0);
        let in_quotas = (charge, self.replaced_bytes(work, size, 0));
        let outcome = match size - self.size() > MAX_ALL_HOLE_BYTES {
            true => Err(FsError::TooLarge.into()),
            false => self.require_room(&mut work.demand, room_bytes, in_quotas).await,
        };
        let is_growth = work.fate.refused_write().is_none_or(|it| it.is_growth);
        let refused =
            |error| RefusedWrite { error, room_bytes, quota_bytes: charge.bytes, is_growth };
        outcome.map_err(|error| self.note_refused(work, refused(error)))?;
        if is_growth {
            work.fate.note_whole();
        }
        Ok(())
    }

    /// The room and the quota that a write needs, which are no less than those of a refused one before it.
    fn needs(&self, work: &Work, offset: u64, len: u64) -> (u64, Amount) {
        let earlier = work.fate.refused_write();
        let room_bytes =
            self.bytes_to_store(work, offset, len).max(earlier.map_or(0, |it| it.room_bytes));
        let mut charge = self.charge(work, offset, len);
        charge.bytes = charge.bytes.max(earlier.map_or(0, |it| it.quota_bytes));
        (room_bytes, charge)
    }

    /// The same before it becomes a copy of `size` shared bytes. Those take no room, but count against quotas.
    pub(super) async fn foresee_copy(&self, work: &mut Work, size: u64) -> Result<()> {
        let charge = Amount { bytes: size, files: (!self.is_listed()).into() };
        let replaced_bytes = size.min(self.outline.lock().saved_len);
        let outcome = self.require_room(&mut work.demand, 0, (charge, replaced_bytes)).await;
        self.note_forecast(work, outcome, 0, charge)
    }

    fn note_forecast(
        &self,
        work: &mut Work,
        outcome: Result<()>,
        room_bytes: u64,
        charge: Amount,
    ) -> Result<()> {
        let refused =
            |error| RefusedWrite { error, room_bytes, quota_bytes: charge.bytes, is_growth: false };
        outcome.map_err(|error| self.note_refused(work, refused(error)))?;
        work.fate.note_whole();
        Ok(())
    }

    /// Makes that its `demand`, if there is room for it beside those of the other drafts.
    async fn require_room(
        &self,
        demand: &mut Demand,
        room_bytes: u64,
        in_quotas @ (amount, replaced_bytes): (Amount, u64),
    ) -> Result<()> {
        let mut unsaved = None;
        if Quotas::of(&self.draft_table.client).are_in_use()
            && let Some(Place { dir, name }) = self.place()
        {
            let (client, onto) = {
                let outline = self.outline.lock();
                (outline.client.clone(), outline.seen.map(|it| it.id))
            };
            let (quotas, others) = (Quotas::of(&client), demand.others_charge());
            let is_limited = quotas
                .require_room_in_place((dir, name), in_quotas, others, || demand.others())
                .await?;
            unsaved = is_limited.then_some(UnsavedAmount { dir, onto, amount, replaced_bytes });
        }
        let others = if room_bytes > 0 { demand.others_region_bytes() } else { 0 };
        self.draft_table.forecast.require_room(room_bytes.saturating_add(others)).await?;
        demand.set(room_bytes, unsaved);
        Ok(())
    }

    /// What the next save adds to quotas at the least, once that write is made.
    fn charge(&self, work: &Work, offset: u64, len: u64) -> Amount {
        let outline = self.outline.lock();
        let size = outline.stat.size.max(offset.saturating_add(len));
        let bytes = match outline.plan().map_or(outline.saved_len, |(_, from)| from) {
            kept @ 1.. if offset >= kept => size - kept,
            _ if work.body.is_patched(size) && work.body.needs_base() => {
                size.saturating_sub(outline.saved_len).max(len)
            }
            _ => size,
        };
        Amount { bytes, files: (!outline.is_listed()).into() }
    }

    /// How many bytes of that charge take the place of saved ones, which then become history.
    fn replaced_bytes(&self, work: &Work, offset: u64, len: u64) -> u64 {
        let (charge, outline) = (self.charge(work, offset, len), self.outline.lock());
        let size = outline.stat.size.max(offset.saturating_add(len));
        charge.bytes.saturating_sub(size.saturating_sub(outline.saved_len))
    }

    /// How much the next save has yet to send, once that write is made.
    fn bytes_to_store(&self, work: &Work, offset: u64, len: u64) -> u64 {
        let (is_log, outline) = (self.is_log(), self.outline.lock());
        let kept = outline.plan().map_or(outline.saved_len, |(_, from)| from);
        let stored = work.upload.sent().unwrap_or(kept);
        let write = offset..offset.saturating_add(len);
        let size = outline.stat.size.max(write.end);
        let unsent = size.saturating_sub(if offset < stored { 0 } else { stored });
        // The rewrite of a large file stores neither its holes nor its unchanged spans.
        let extends = outline.is_listed()
            && outline.plan().is_none_or(|(onto, _)| onto.appends())
            && offset >= kept
            && !outline.is_sparse_with(outline.hole_before(offset, is_log));
        let is_patch = !extends && work.body.is_patched(size);
        if is_patch { unsent.min(work.demand.written_with(&write)) } else { unsent }
    }
}
