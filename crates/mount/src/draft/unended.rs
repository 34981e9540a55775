//! Keeping other machines from publishing the start of a stream whose rest this mount cannot save, and cannot mark.
//!
//! A save that more may follow takes a lease on the name, which the mount renews while no save has failed. The shard moves the
//! file only just after a renewal. So a cut, an outage or the mount's death closes the way by itself. The lease ends once
//! all is saved and the stream is closed. A log takes none, since it must always be possible to rotate that.

use tidewater_client::{Onto, Unended, Writer};
use tidewater_protocol::format::Level;
use tidewater_protocol::lease::VOUCHED_FOR;
use tokio::time::{Instant, sleep_until};

use super::{Draft, Work};
use crate::fs::Handle;
use crate::inodes::Place;
use crate::procfs::Pid;

#[derive(Default)]
pub struct Output {
    pub lease: Option<Unended>,
    /// Set during a close that is seen to be the stream's last.
    pub is_closing: bool,
    /// Whether an earlier mount has ended while the job had it open.
    pub is_broken_off: bool,
    /// When the last renewal before a failure stops counting.
    vouched_until: Option<Instant>,
}

impl Output {
    /// Follows each attempt to save, and any other failure.
    pub fn note(&mut self, is_sound: bool) {
        let Some(lease) = &mut self.lease else { return };
        if is_sound {
            lease.vouch();
        } else if lease.fall_silent() {
            self.vouched_until = Some(Instant::now() + VOUCHED_FOR);
        }
    }

    /// A save `onto` that has succeeded, and may have ended the lease.
    pub fn note_saved(&mut self, writer: &Writer, onto: Onto) {
        self.lease.take_if(|_| writer.unended().is_none() && !matches!(onto, Onto::Append(_)));
    }
}

impl Draft {
    fn is_open_output(&self) -> bool {
        !self.is_log() && self.writers.lock().rules.has_open_stream()
    }

    /// Whether more of the stream may follow what it has now.
    pub(super) fn may_go_on(&self, work: &Work) -> bool {
        self.is_open_output() && !work.output.is_closing
    }

    /// Comes before the save of a close. One that is not seen to be the last leaves the lease to the release.
    pub(super) fn note_closing(&self, work: &mut Work, thread: Pid, handle: Handle) {
        let is_concerned =
            self.is_open_output() && (self.is_dirty() || work.output.lease.is_some());
        work.output.is_closing = is_concerned && self.writers.lock().is_last_close(thread, handle);
    }

    /// Has `writer` take the lease on `place`, if more may follow its bytes.
    pub(super) fn lease_if_unended(&self, work: &mut Work, writer: &mut Writer, place: &Place) {
        if work.output.is_broken_off {
            return writer.set_cut_short();
        } else if !self.may_go_on(work) || self.desk.client.map().level == Level::FIRST {
            return;
        }
        // A lease on an earlier name ends with that name's next file.
        work.output.lease.take_if(|it| !it.is_at(place.dir, &place.name));
        let new = || self.client().unended(place.dir, place.name.clone(), None);
        writer.set_unended(work.output.lease.get_or_insert_with(new));
    }

    /// Follows a close. Whatever comes after that on any machine finds the file whole, or cannot move it.
    pub(super) async fn after_close(&self, work: &mut Work) {
        if std::mem::take(&mut work.output.is_closing) {
            self.end_lease(work).await;
        }
        if let Some(until) = work.output.vouched_until.take() {
            sleep_until(until).await;
        }
    }

    /// Gives up the lease if nothing is unsaved and no stream is left that needs it.
    pub(super) async fn end_lease_if_unneeded(&self, work: &mut Work) {
        if work.output.lease.is_some() && !self.is_open_output() {
            self.end_lease(work).await;
        }
    }

    /// The draft is over. If that is because the mount ends, a job that still runs has left only a start.
    pub(super) async fn finish_output(&self, work: &mut Work) {
        if work.output.lease.is_some()
            && (work.holds == 0 || !self.writers.lock().may_have_it_open())
        {
            self.end_lease(work).await;
        }
        work.output.lease = None;
    }

    async fn end_lease(&self, work: &mut Work) {
        let is_whole = !self.is_dirty() && !work.fate.has_ended() && !work.output.is_broken_off;
        if let Some(lease) = work.output.lease.take_if(|_| is_whole || self.is_log()) {
            self.desk.end_lease(lease).await;
        }
    }
}
