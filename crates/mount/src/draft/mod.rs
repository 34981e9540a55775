//! A file between its creation and its last close, while it is on this machine only.

mod outline;
mod spool;
mod table;
mod upload;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
pub use outline::Outline;
use parking_lot::Mutex;
pub use spool::Room;
use spool::Spool;
use table::Drafts;
use tidewater_client::{Change, Client, No, Stat};
use tokio::sync::{Notify, RwLock};
use upload::{Turns, Upload};

use crate::attributes::Attributes;
use crate::caller::Caller;
use crate::close::{Census, Holders, Verdict, require_seen};
use crate::error::{Error, Result};
use crate::inodes::{Ino, Inodes, Place, number_of};
use crate::process::Pid;

/// How long a writer's close waits for children to let go of the file, or to write to it.
const CHILD_PATIENCE: Duration = Duration::from_millis(500);

/// What all drafts of a mount share.
pub struct Desk {
    pub drafts: Mutex<Drafts>,
    inodes: Arc<Mutex<Inodes>>,
    room: Arc<Room>,
    census: Census,
    turns: Turns,
    /// Shared by the saves that are under way.
    saving: RwLock<()>,
}

impl Desk {
    pub fn new(inodes: Arc<Mutex<Inodes>>, room: Room) -> Desk {
        let (drafts, census, saving) = Default::default();
        Desk { drafts, inodes, room: room.into(), census, turns: Turns::new(), saving }
    }

    pub async fn finish_saves(&self) {
        drop(self.saving.write().await);
    }
}

pub struct Draft {
    pub ino: Ino,
    desk: Arc<Desk>,
    /// Anyone may read it at any time. It changes only while `work` is held.
    outline: Mutex<Outline>,
    /// Held through each write, flush, rename and save, so that they happen one after another.
    work: tokio::sync::Mutex<Work>,
    holders: Arc<Mutex<Holders>>,
    ending: Notify,
}

struct Work {
    /// How many opens for writing have not been released.
    opens: usize,
    spool: Spool,
    upload: Upload,
    /// Whether it was saved, once that is settled. Every later close gets this answer.
    fate: Option<Result<()>>,
}

impl Work {
    fn require_unsettled(&self) -> Result<()> {
        self.fate.map_or(Ok(()), |fate| fate.and(Err(Error::IMMUTABLE)))
    }
}

impl Draft {
    pub fn new(desk: &Arc<Desk>, outline: Outline) -> Arc<Draft> {
        let (ino, spool) = (number_of(outline.stat.id), Spool::new(desk.room.clone()));
        Arc::new(Draft {
            ino,
            desk: desk.clone(),
            outline: Mutex::new(outline),
            work: Work { opens: 0, spool, upload: Upload::InOrder(0, None), fate: None }.into(),
            holders: Arc::new(Mutex::new(Holders::new(ino, desk.census.now()))),
            ending: Notify::new(),
        })
    }

    pub fn attributes(&self) -> Attributes {
        let outline = self.outline.lock();
        Attributes { has_name: outline.place.is_some(), ..Attributes::new(self.ino, outline.stat) }
    }

    pub fn size(&self) -> u64 {
        self.outline.lock().stat.size
    }

    pub fn place(&self) -> Option<Place> {
        self.outline.lock().place.clone()
    }

    pub fn replaces(&self) -> bool {
        self.outline.lock().replace
    }

    fn client(&self) -> Client {
        self.outline.lock().client.clone()
    }

    /// Whether the thread's process has it open for writing.
    pub async fn is_held_by(&self, thread: Pid) -> bool {
        self.with_holders(move |holders| holders.include(thread)).await
    }

    /// The same, or whether a process that started the thread's has.
    pub async fn is_held_by_kin_of(&self, thread: Pid) -> bool {
        self.with_holders(move |holders| holders.include_kin_of(thread)).await
    }

    async fn with_holders<T: Send + 'static>(
        &self,
        look: impl FnOnce(&mut Holders) -> T + Send + 'static,
    ) -> T {
        let holders = self.holders.clone();
        self.client().env().blocking(move || look(&mut holders.lock())).await
    }

    /// Opens it for writing. The first open gives it its name on this mount.
    pub async fn open(self: &Arc<Draft>, thread: Pid) -> Result<()> {
        let mut work = self.work.lock().await;
        if work.fate.is_some() {
            return Err(Error::WALK_AGAIN);
        }
        work.opens += 1;
        self.holders.lock().opened_by(thread);
        if let (1, Some(place)) = (work.opens, self.place()) {
            self.desk.drafts.lock().insert(place, self.clone());
        }
        Ok(())
    }

    pub async fn read(&self, offset: u64, len: u32) -> Result<Bytes> {
        // The kernel lets a read run beside a truncation.
        let work = self.work.lock().await;
        work.fate.unwrap_or(Ok(()))?;
        let len = self.size().saturating_sub(offset).min(len.into());
        Ok(work.spool.read(offset, len as usize).await?)
    }

    pub async fn write(&self, thread: Pid, offset: u64, bytes: Bytes) -> Result<()> {
        let (mut work, len) = (self.work.lock().await, bytes.len() as u64);
        work.require_unsettled()?;
        if !self.holders.lock().wrote_last(thread) {
            self.with_holders(move |holders| holders.written_by(thread)).await;
        }
        let written = match require_seen(thread) {
            Ok(()) => work.spool.write(offset, bytes).await.map_err(Error::from),
            refused => refused,
        };
        if written.is_err() {
            // Not every program checks its writes, and none wants a file with a piece missing.
            return self.settle(&mut work, written).await;
        }
        let size = self.size().max(offset + len);
        self.outline.lock().modified(size);
        let Work { upload, spool, .. } = &mut *work;
        upload.follow(self, spool, offset, len).await;
        Ok(())
    }

    /// Gives it the size that `new_size` makes of the present one.
    pub async fn resize(&self, new_size: impl FnOnce(u64) -> u64) -> Result<()> {
        let mut work = self.work.lock().await;
        work.require_unsettled()?;
        let size = new_size(self.size());
        work.spool.resize(size).await?;
        work.upload.touch(size);
        self.outline.lock().modified(size);
        Ok(())
    }

    /// Says whether it is already certain that the draft cannot be saved.
    pub async fn check(&self) -> Result<()> {
        self.work.lock().await.fate.unwrap_or(Ok(()))
    }

    /// Changes its attributes. False if it has been saved meanwhile.
    pub async fn change(&self, caller: &Caller, change: &Change) -> Result<bool> {
        let work = self.work.lock().await;
        if work.fate == Some(Ok(())) && self.place().is_some() {
            return Ok(false);
        }
        self.outline.lock().change(caller, change).map(|()| true)
    }

    /// Gives it another name. False if it has been saved or given up meanwhile.
    pub async fn rename(
        self: &Arc<Draft>,
        caller: &Caller,
        to: &Place,
        replace: bool,
    ) -> Result<bool> {
        let work = self.work.lock().await;
        let mut outline = self.outline.lock();
        let Some(from) = outline.place.clone().filter(|_| work.fate.is_none()) else {
            return Ok(false);
        };
        // It will be saved with its owner's rights, so nobody else may say where.
        if !outline.stat.access.is_owned_by(caller.user()) {
            return Err(No::NotPermitted.into());
        }
        outline.changed_by(caller);
        (outline.place, outline.replace) = (Some(to.clone()), replace);
        let mut drafts = self.desk.drafts.lock();
        drafts.remove(&from, self);
        drafts.insert(to.clone(), self.clone());
        Ok(true)
    }

    /// Takes its name, so that it is never saved. False if it has been saved or given up meanwhile.
    pub async fn unlink(&self) -> bool {
        let mut work = self.work.lock().await;
        if work.fate.is_some() || self.place().is_none() {
            return false;
        }
        work.upload = Upload::AtClose;
        self.lose_name();
        true
    }

    /// One descriptor has been closed. This is the answer to that close.
    pub async fn flush(&self, thread: Pid) -> Result<()> {
        let mut work = self.work.lock().await;
        if let Some(fate) = work.fate {
            return fate;
        }
        let verdict = self.with_holders(move |holders| holders.flushed_by(thread)).await;
        tracing::debug!(ino = self.ino, thread, ?verdict, "flushed");
        if verdict != Verdict::LastButForChildren {
            return self.act_on(verdict, &mut work).await;
        }
        let ending = self.ending.notified();
        drop(work);
        // The last of those children saves the file with its own flush.
        drop(tokio::time::timeout(CHILD_PATIENCE, ending).await);
        let mut work = self.work.lock().await;
        if let Some(fate) = work.fate {
            return fate;
        }
        let verdict = self.with_holders(move |holders| holders.outwaited_by(thread)).await;
        self.act_on(verdict, &mut work).await
    }

    /// The kernel has let go of one open for writing.
    pub async fn release(&self) {
        let mut work = self.work.lock().await;
        work.opens -= 1;
        if work.opens == 0 && work.fate.is_none() {
            let verdict = self.holders.lock().released();
            tracing::debug!(ino = self.ino, ?verdict, "released");
            // Nobody is left to tell, and a failure has been logged.
            let _ = self.act_on(verdict, &mut work).await;
        }
    }

    async fn act_on(&self, verdict: Verdict, work: &mut Work) -> Result<()> {
        let fate = match (verdict, self.place()) {
            (Verdict::NotLast | Verdict::LastButForChildren, _) | (_, None) => return Ok(()),
            (Verdict::WriterKilled, _) => Err(Error::WRITER_KILLED),
            (Verdict::Last, Some(place)) => self.save(work, place).await,
        };
        self.settle(work, fate).await
    }

    async fn save(&self, work: &mut Work, place: Place) -> Result<()> {
        self.ending.notify_waiters();
        let _saving = self.desk.saving.read().await;
        let time = work.upload.save(self, &work.spool, &place).await?;
        let ctime = self.outline.lock().client.date_of(time);
        let stat = Stat { ctime, as_of: time, ..self.attributes().stat };
        let mut inodes = self.desk.inodes.lock();
        inodes.removed(&place, time, ctime);
        inodes.saved(self.ino, place.clone(), stat);
        drop(inodes);
        self.desk.drafts.lock().remove(&place, self);
        Ok(())
    }

    async fn settle(&self, work: &mut Work, fate: Result<()>) -> Result<()> {
        if let Err(error) = fate
            && let Some(Place { dir, name }) = self.lose_name()
        {
            tracing::warn!(%dir, %name, %error, "a file was not saved");
            // The kernel may remember the inode for long, and the spool should not stay full.
            drop(work.spool.resize(0).await);
        }
        (work.fate, work.upload) = (Some(fate), Upload::AtClose);
        self.ending.notify_waiters();
        fate
    }

    fn lose_name(&self) -> Option<Place> {
        let place = self.outline.lock().place.take()?;
        self.desk.drafts.lock().remove(&place, self);
        Some(place)
    }
}
