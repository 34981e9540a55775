//! A new file whose open has returned before the primary has confirmed it.
//!
//! Outside the primary, the lookups of an open may be behind: its path may lead elsewhere by now, and its name may be
//! taken. To ask costs a round trip, for which Linux keeps the directory locked. So the open only sends the question.
//!
//! Only calls whose outcome cannot depend on the answer go ahead of it: writes at the end, and the length of a truncated
//! file. So does a save. It takes the path along, and the primary applies it only if that still leads to the directory,
//! and if it replaces nothing. If the answer is no, the mount walks the path again. The draft then goes where that leads
//! and becomes one of the file that is there, or it ends with the open's error.
//!
//! A shell ignores a failed close, so a redirection must meet no conflict and no late error. It waits for the answer when
//! the shell closes its spare descriptor, which is before the command starts and with no directory locked.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{self, BoxFuture, Shared};
use tidewater_client::{Client, Error as ClientError, Found, FsError, Hop, Onto, Timed};
use tidewater_protocol::{Access, Entry, File};

use super::body::{PIECE_BYTES, may_read};
use super::{Base, Desk, Draft, Work};
use crate::error::{Error, Result};
use crate::fs::permissions_for;
use crate::inodes::Place;
use crate::route::Route;

/// How often the question is asked again in an outage. A guess.
const ASK_EVERY: Duration = Duration::from_millis(500);

pub struct Creation {
    pub route: Route,
    /// What the route's directories were in this region.
    hops: Arc<[Hop]>,
    /// Whether the primary has said that they still are, that the name is free, and that the directory is occupied.
    is_right: Shared<BoxFuture<'static, bool>>,
}

impl Creation {
    /// For an open by the user of `client` that has come to `place` by `hops`.
    pub fn new(
        client: &Client,
        (hops, place): (Arc<[Hop]>, &Place),
        flags: i32,
        is_occupied: impl Future<Output = bool> + Send + 'static,
    ) -> Creation {
        let start = hops.first().map_or(place.dir, |it| it.dir);
        let names = hops.iter().map(|it| &it.name).chain([&place.name]).cloned().collect();
        let (client, place) = (client.after_hops(hops.clone()), place.clone());
        let is_free = async move {
            client.check_path(place.dir).await.is_ok()
                && client.lookup(&place).await.is_err_and(|error| error.is(FsError::NotFound))
        };
        let is_right = future::join(is_free, is_occupied).map(|both| both == (true, true));
        Creation { route: Route { start, names, flags }, hops, is_right: is_right.boxed().shared() }
    }

    /// For a stream that an earlier mount has left.
    pub(super) fn taken_up(route: Route) -> Creation {
        let is_right = async { false }.boxed().shared();
        assert!(is_right.clone().now_or_never().is_some(), "no save goes ahead without its hops");
        Creation { route, hops: Arc::default(), is_right }
    }

    fn truncates(&self) -> bool {
        self.route.flags & libc::O_TRUNC != 0
    }

    fn appends(&self) -> bool {
        self.route.flags & libc::O_APPEND != 0
    }
}

impl Desk {
    /// Waits for the answers to the opens whose paths have `place` in them, so that a later call comes after them.
    pub async fn confirm_creations_through(&self, place: &Place) -> Result<()> {
        let is_here = |hop: &Hop| (hop.dir, &hop.name) == (place.dir, &place.name);
        let drafts = self.drafts.lock().all();
        for draft in drafts {
            if let Some(creation) = draft.creation()
                && (draft.place().as_ref() == Some(place) || creation.hops.iter().any(is_here))
            {
                let before = draft.place();
                draft.until_confirmed().await?;
                if before.as_ref() == Some(place) && draft.place().is_some_and(|it| it != *place) {
                    return Err(Error::WALK_AGAIN);
                }
            }
        }
        Ok(())
    }
}

impl Draft {
    /// Sends the question of its open, and repeats that until there is an answer.
    pub fn confirm_later(self: &Arc<Draft>, creation: Creation) {
        let draft = self.clone();
        *self.creation.lock() = Some(creation.into());
        self.desk.runtime.spawn(async move {
            while draft.until_confirmed().await.is_err() || draft.creation().is_some() {
                tokio::time::sleep(ASK_EVERY).await;
                while draft.creation().is_some() && draft.desk.client.suspects_outage().await {
                    tokio::time::sleep(ASK_EVERY).await;
                }
            }
        });
    }

    pub(super) fn creation(&self) -> Option<Arc<Creation>> {
        self.creation.lock().clone()
    }

    /// Comes before a call that depends on the bytes which the name may turn out to hold.
    pub async fn until_bytes_are_known(&self) -> Result<()> {
        match self.creation() {
            Some(creation) if !creation.truncates() => self.until_confirmed().await,
            _ => Ok(()),
        }
    }

    /// Comes before a change of attributes that a file which turns out to have the name must get. In an outage the
    /// change waits for the save.
    pub(super) async fn until_file_is_known(&self) {
        if let Some(place) = self.place().filter(|_| self.creation().is_some()) {
            self.desk.unless_out_of_reach(place.dir, Box::pin(self.until_confirmed())).await;
        }
    }

    async fn until_confirmed(&self) -> Result<()> {
        let Some(creation) = self.creation() else { return Ok(()) };
        // Writes and saves go on meanwhile.
        creation.is_right.clone().await;
        let mut work = self.work.lock().await;
        self.confirm(&mut work).await?;
        if work.failure.is_some() {
            self.keep_pending(&mut work).await;
            self.finish_if_left(&mut work).await;
        }
        Ok(())
    }

    /// Waits for the answer to a redirection's open, which thereby comes after the file that it has met, if any.
    /// Without an answer a truncation is refused, as its open would be now: it could never tell what to take away.
    pub(super) async fn finish_redirection(&self, work: &mut Work) {
        if let Some((creation, place)) = self.creation().zip(self.place())
            && (creation.truncates() || creation.appends())
        {
            tokio::select! {
                biased;
                _ = Box::pin(self.confirm(work)) => {}
                _ = self.desk.until_outage(place.dir) => {}
            }
            if creation.truncates() && self.creation.lock().take().is_some() {
                self.fail(work, Error(libc::EROFS));
            }
        }
        if let Some(met) = work.met_by_open.take() {
            self.outline.lock().truncate_found(&met.value, met.time, true);
            self.open_anew();
        }
    }

    /// If a save is to go ahead of the answer, the hops that it relies on.
    pub(super) fn unconfirmed_hops(&self) -> Option<Arc<[Hop]>> {
        self.creation().filter(|it| it.is_right.peek().is_none()).map(|it| it.hops.clone())
    }

    /// Takes in the answer, which may end the draft. An error means that there is none yet. While a save is in doubt
    /// the draft stays as it is, since that save may have listed it.
    pub(super) async fn confirm(&self, work: &mut Work) -> Result<()> {
        let creation = self.creation().filter(|_| work.unsettled.is_none());
        let Some(creation) = creation else { return Ok(()) };
        if !creation.is_right.clone().await && work.failure.is_none() && self.place().is_some() {
            match Box::pin(self.open_again(work, &creation)).await {
                Ok(()) => {}
                Err(Error(libc::EROFS) | Error::OUT_OF_REACH) => return Err(Error(libc::EROFS)),
                Err(error) => {
                    tracing::warn!(path = self.path(), %error, "a file could not be created");
                    self.desk.stats.count_failed_save(error);
                    self.fail(work, error);
                }
            }
        }
        *self.creation.lock() = None;
        Ok(())
    }

    async fn open_again(&self, work: &mut Work, creation: &Creation) -> Result<()> {
        let client = &self.outline.lock().client.clone();
        let look_up = |place| client.lookup(place);
        let (place, found, _occupancy) = loop {
            client.catch_up().await?;
            let (place, found) = creation.route.follow(client.user().uid, look_up).await?;
            let occupancy = self.desk.occupy(client, place.dir);
            if self.desk.is_occupied(place.dir, occupancy.clone()).await {
                break (place, found, occupancy);
            }
        };
        self.move_to(&place);
        let require = |access: Access, wanted| {
            access.allows(client.user(), wanted).then_some(()).ok_or(Error(libc::EACCES))
        };
        let Some(found @ Timed { value: Found { entry: Entry::File(file), .. }, .. }) = &found
        else {
            let dir = client.stat(place.dir).await.map_err(ClientError::before_write)?;
            return require(dir.access, Access::WRITE);
        };
        require(file.access, permissions_for(creation.route.flags))?;
        let has_shown_nothing = !creation.truncates() && self.size() == 0;
        if creation.truncates() {
            self.outline.lock().truncate_found(file, found.time, false);
            work.met_by_open = Some(Box::new(Timed { time: found.time, value: file.clone() }));
        } else if creation.appends() && self.size() > 0 {
            self.outline.lock().adopt(file);
        } else {
            self.lay_over(work, (place, found), file).await?;
        }
        // Otherwise its bytes may be meant only for those whom a new file would have let in.
        if has_shown_nothing {
            self.open_anew();
        }
        Ok(())
    }

    /// Makes it a draft of `file`, whose first bytes have been written over with its own.
    async fn lay_over(
        &self,
        work: &mut Work,
        (place, found): (Place, &Timed<Found>),
        file: &File,
    ) -> Result<()> {
        let (written, version) = (self.size(), file.version());
        let client = self.outline.lock().client.clone();
        if written == 0 {
            work.body.reset(Some(Base::found(version, place, found.clone())));
            work.upload.restart(version.size);
        } else if written < version.size {
            if !may_read(client.user(), file.access) {
                return Err(FsError::AccessDenied.into());
            }
            let copy = async {
                let reader = client.open_found(found.clone()).await?;
                for offset in (written..version.size).step_by(PIECE_BYTES as usize) {
                    let piece = reader.read_at(offset, PIECE_BYTES as usize).await?;
                    work.body.write(offset, piece).await?;
                }
                Ok::<_, Error>(())
            };
            copy.await.map_err(|_| Error::CONFLICT)?;
        }
        let mut outline = self.outline.lock();
        outline.take_over(file, found.time);
        outline.stat.size = version.size.max(written);
        if written == 0 {
            outline.append_instead();
        }
        Ok(())
    }
}

/// What a save that goes ahead of the answer goes onto. It replaces nothing, since no open has been checked for that.
pub(super) fn without_replacing(onto: Onto) -> Onto {
    if onto.appends() { onto } else { Onto::Nothing }
}
