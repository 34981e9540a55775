//! Hard links. A link is the save of a file that is joined from its source, and names the version that it has the bytes of.

use futures::TryFutureExt;
use futures::future::ready;
use tidewater_protocol::link::{CountLinks, LinkId, LinkSource};
use tidewater_protocol::read::Found;
use tidewater_protocol::write::{NewContents, NewFile};
use tidewater_protocol::{
    Contents, Date, Entry, File, FsError, Kind, Place, RpcError, Time, Timed, Version,
};
use tokio::time::Instant;

use crate::error::IsNo;
use crate::path::Path;
use crate::read::{LastLink, Reached};
use crate::retry::deadline_after;
use crate::stream_wait::StreamWait;
use crate::walk::Walk;
use crate::{AsPath, Client, Error, Excerpt, Pause, Result, Writing};

/// Says whether a file may be taken for the source of a link.
type Wanted<'a> = &'a (dyn Fn(&File) -> bool + Sync);

impl Client {
    /// Atomically gives the file or symbolic link at `from` the further name `to`, which must be free. Only its owner may.
    /// While it has several names, a change of its bytes ends in [`FsError::Linked`].
    pub async fn link(&self, from: impl AsPath, to: impl AsPath) -> Result<Time> {
        self.link_file(from, &|_| true, to).await
    }

    /// Like [`Client::link`]. It says [`FsError::NotFound`] if the name holds a file that is not `only`.
    pub async fn link_file(
        &self,
        from: impl AsPath,
        only: Wanted<'_>,
        to: impl AsPath,
    ) -> Result<Time> {
        self.plain().link_file(from, only, to).await
    }

    /// How many names a linked file has, and when that last changed. Nothing once only one is left, or none.
    pub async fn count_links(&self, link: LinkId) -> Result<Option<(u32, Date)>> {
        self.call_replica(link.home().into(), &CountLinks { link, seen: self.seen() }).await
    }
}

#[allow(missing_docs, reason = "as in Client")]
impl Writing<'_> {
    pub async fn link_file(
        &self,
        from: impl AsPath,
        only: Wanted<'_>,
        to: impl AsPath,
    ) -> Result<Time> {
        let mut pause = None;
        let linked = self.link_pausing(from, only, to, &mut pause).await;
        if let Some(pause) = pause {
            Box::pin(pause.release()).await;
        }
        linked
    }

    async fn link_pausing(
        &self,
        from: impl AsPath,
        only: Wanted<'_>,
        to: impl AsPath,
        pause: &mut Option<Pause>,
    ) -> Result<Time> {
        let (named, from, deadline) =
            (&from, Path::new(&from)?, deadline_after(self.client.timeout));
        let (mut source, mut wait) = (find_source(self, &from, only).await?, StreamWait::default());
        loop {
            let (file, mut writer) = (source.file()?, self.create(&to).await?);
            writer.set_link_of(from.clone(), file.version());
            // It puts a whole file under the name.
            writer.set_continues_overwrite(true);
            let joined = match &file.contents {
                Contents::Symlink(target) => {
                    writer.set_contents(NewContents::Symlink(target.clone()));
                    Ok(())
                }
                _ => writer.join(std::slice::from_ref(&source)).await,
            };
            let linked = ready(joined).and_then(|()| writer.close()).await.map(|saved| saved.time);
            if wait.tries_again(&linked).await {
                source = find_source(self, &from, only).await?;
                continue;
            }
            let is_purged =
                linked.is_no(FsError::Fenced) || linked == Err(Error::Refused(RpcError::Purged));
            if !linked.is_no(FsError::Outdated) && !is_purged {
                return linked;
            }
            // A file that changes more often than once a round trip would overtake every try.
            if pause.is_none() && !is_purged {
                *pause = self.pause_for_link(named).await.ok();
            }
            let tried = std::mem::replace(&mut source, find_source(self, &from, only).await?);
            if tried.found.value == source.found.value {
                return linked;
            } else if Instant::now() >= deadline {
                return Err(Error::Refused(RpcError::Busy));
            }
        }
    }
}

async fn find_source(writing: &Writing<'_>, path: &Path, only: Wanted<'_>) -> Result<Excerpt> {
    let mut walk = writing.walk_to_write(path)?;
    loop {
        let found = walk.reach(LastLink::Keep).await.and_then(|reached| match reached {
            Reached::Entry(_, found) => require_linkable(writing.client, found, only),
            Reached::Directory(_) => Err(FsError::NotPermitted.into()),
        });
        if walk.stands(&found).await? {
            // The names have one lock anyway.
            return Ok(Excerpt { shows_id: true, ..Excerpt::whole(found?) });
        }
    }
}

fn require_linkable(
    client: &Client,
    found: Timed<Found>,
    only: Wanted<'_>,
) -> Result<Timed<Found>> {
    let no = match &found.value.entry {
        Entry::File(file) if !only(file) => FsError::NotFound,
        Entry::File(file)
            if file.access.is_owned_by(client.user())
                && !matches!(file.contents.kind(), Kind::Special(_)) =>
        {
            return Ok(found);
        }
        _ => FsError::NotPermitted,
    };
    Err(Error::FsError(no, found.time))
}

/// The way to the source of a link, which its save relies on too.
pub(crate) struct SourceWalk<'a> {
    walk: Walk<'a>,
    version: Version,
}

impl<'a> SourceWalk<'a> {
    pub fn new(
        client: &'a Client,
        path: &'a Path,
        version: Version,
    ) -> Result<Box<SourceWalk<'a>>> {
        Ok(Box::new(SourceWalk { walk: client.walk_to_write(path)?, version }))
    }

    /// Tells `file` where its source is, and returns the place of `target`. It starts over whenever that has.
    pub async fn with_target(
        &mut self,
        target: &mut Walk<'_>,
        file: &mut NewFile,
    ) -> Result<Place> {
        if target.stale_tries > 0 {
            self.walk.note_if_missing().await?;
            self.walk.start_over()?;
        }
        let at = self.walk.file_place(FsError::NotPermitted).await;
        target.detours.append(&mut self.walk.detours);
        file.link_of = Some(Box::new(LinkSource { at: at?, version: self.version }));
        target.file_place(FsError::Exists).await
    }
}
