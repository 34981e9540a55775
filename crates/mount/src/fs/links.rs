//! Hard links, and copies that share bytes.
//!
//! Each name of a linked file has a kernel inode of its own, and all show one number. See [`tidewater_protocol::link`].

use std::cmp::Reverse;
use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_client::{Date, Found, FsError, Id, Kind, Time, Timed};
use tidewater_protocol::{Entry, File};

use super::versions::as_found;
use super::{FileSystem, Handle};
use crate::attributes::Attributes;
use crate::caller::Caller;
use crate::draft::Draft;
use crate::error::{Error, Result};
use crate::inodes::{Ino, Inode, Place};
use crate::snapshot::is_in_snapshots;

/// If the cluster does not answer in this time, `fstat` shows that the file is linked, and not how often.
const COUNT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct Linking<'a>(pub &'a FileSystem);

impl Linking<'_> {
    /// Gives the file `ino` the further name `to`. That publishes it as a rename does, so the caller's own drafts and any
    /// log are saved first, and a part of a file is refused.
    pub async fn link(self, caller: &Caller, ino: Ino, to: Place) -> Result<Attributes> {
        let Linking(fs) = self;
        if is_in_snapshots(ino) {
            return Err(Error(libc::EXDEV));
        }
        let from = name_of(&fs.inode(ino)?).ok_or(FsError::NotFound)?;
        fs.mappings().collect_pages_at(&from, caller.thread).await;
        fs.draft_table.require_none_failed(&from, caller.thread).await?;
        let _naming = fs.naming.change(vec![&from, &to]).await;
        let mut drafts = fs.draft_table.drafts.lock().at(&from);
        let mut drafts = Draft::freeze(&mut drafts).await;
        if !fs.draft_table.failed_at(&from, caller.thread).is_empty() {
            return Err(Error::WALK_AGAIN);
        }
        drafts.retain(|it| it.is_at(&from));
        drafts.sort_by_cached_key(|it| Reverse(it.draft.generations_to(caller.thread)));
        for it in &mut drafts {
            it.settle().await?;
            let is_owned = it.draft.attributes().stat.access.is_owned_by(caller.user());
            match is_owned && (it.draft.is_kin(caller.thread) || it.draft.is_stream()) {
                true => it.sync(caller.thread).await?,
                false => it.save_if_pending().await?,
            }
        }
        fs.draft_table.require_whole(&from).await?;
        fs.draft_table.endings.finish(&from).await;
        let own_stream = drafts.iter().find_map(|it| it.own_stream());
        let linker = caller.on_path().with_own_stream(own_stream);
        let own = fs.inode(ino)?.attributes(ino).stat;
        // A call that names the file is for whatever has that name. The kernel would look only once more, and could be
        // overtaken again. It does insist on the kind that it has found.
        let by_name =
            fs.scout.call_of(caller).await.is_some_and(|it| it.starts_at(from.name.as_bytes()));
        let taken = Mutex::new(None);
        let is_wanted = |it: &File| {
            *taken.lock() = Some(it.inode().number());
            Some(it.inode().number()) == own.inode()
                || (by_name && (own.kind, it.contents.kind()) == (Kind::File, Kind::File))
        };
        let time = match linker.link_file(&from, &is_wanted, &to).await {
            // The name may hold another file by now.
            Err(error) if error.is(FsError::NotFound) => return Err(Error::WALK_AGAIN),
            linked => linked?,
        };
        fs.draft_table.note_change(&from);
        let number = taken.into_inner();
        fs.draft_table.inodes.lock().get(ino)?.stat.is_linked |= number == own.inode();
        drafts.iter_mut().for_each(|it| it.note_link(number, &to, time));
        fs.find_made(caller, to, Timed { time, value: () }).await
    }

    /// Whether the rename at `time` has left the name `from`, as one between two names of a file does. If drafts depend
    /// on that, it does not go by the lookups before the rename, which may not have shown a link.
    pub(super) async fn has_stayed(self, from: &Place, time: Time, has_drafts: bool) -> bool {
        let is_linked =
            self.0.draft_table.inodes.lock().at(from).is_some_and(|it| it.stat.is_linked);
        (is_linked || has_drafts) && self.0.client.at(time).lookup(from).await.is_ok()
    }

    /// Adds the number of a linked file's names to its attributes. A call `by_path` waits for that.
    pub(super) async fn count(self, mut found: Attributes, by_path: bool) -> Result<Attributes> {
        let mut counting = std::pin::pin!(self.ask_for_count(found));
        let counted = match tokio::time::timeout(COUNT_TIMEOUT, &mut counting).await {
            Ok(counted) => counted?,
            // In an outage an open file shows what was last known, as it does of its length.
            Err(_) => match self.0.inode(found.ino)?.links {
                Some(last) if !by_path && self.0.open_inodes().contains(&found.ino) => Some(last),
                _ => counting.await?,
            },
        };
        // If it has lost this name, it had another then.
        let (links, ctime) = counted.unwrap_or((1, Date::default()));
        self.0.draft_table.inodes.lock().get(found.ino)?.links = Some((links, ctime));
        found.stat.ctime = found.stat.ctime.max(ctime);
        Ok(Attributes { links: Some(links), ..found })
    }

    async fn ask_for_count(self, found: Attributes) -> Result<Option<(u32, Date)>> {
        let (client, inode) = (&self.0.client, self.0.inode(found.ino)?);
        let mut link = inode.file.as_ref().and_then(|file| file.link);
        if let Some(place) = name_of(&inode).filter(|_| link.is_none()) {
            link = match client.lookup(place).await.map(|it| it.value.entry) {
                Ok(Entry::File(file)) if Some(file.inode().number()) == found.stat.inode() => {
                    file.link
                }
                Ok(_) | Err(tidewater_client::Error::FsError(..)) => None,
                Err(error) => return Err(error.into()),
            };
        }
        let Some(link) = link else { return Ok(None) };
        Ok(client.count_links(link).await?)
    }

    /// The saved version that is open as `handle`, and where it was found.
    pub async fn original(self, caller: &Caller, handle: Handle) -> Result<(Place, Timed<Found>)> {
        let open = self.0.files.get(handle)?;
        let reading = open.reading().ok_or(Error::COPY_BY_HAND)?;
        let file = self.0.saved_file(caller, open.ino).await.map_err(|_| Error::COPY_BY_HAND)?;
        let Inode { place, stat, .. } = self.0.inode(open.ino)?;
        let place = place.filter(|_| reading.id() == Id::File(file.id));
        Ok((place.ok_or(Error::COPY_BY_HAND)?, as_found(&stat, &file)))
    }

    /// Gives the file that is open as `handle` a `range` of the `original`, at the same offsets. Returns how much that is.
    pub async fn copy(
        self,
        caller: &Caller,
        original: (Place, Timed<Found>),
        handle: Handle,
        range: Range<u64>,
    ) -> Result<u32> {
        let draft = self.0.written(handle, Some(caller.thread)).await?;
        let copied = draft.share(caller, handle, original, range).await?;
        self.0.show_change(&draft).await;
        if self.0.files.get(handle)?.is_synchronous {
            draft.sync_change(caller.thread).await?;
        }
        Ok(copied)
    }
}

fn name_of(inode: &Inode) -> Option<Place> {
    match &inode.draft {
        Some(draft) => draft.place(),
        None => inode.place.clone().filter(|_| inode.has_name),
    }
}
