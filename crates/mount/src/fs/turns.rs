//! Paths that go down into a directory and up again by `..`, on a mount with `--cache`.
//!
//! The kernel takes both steps of `d/../f` by itself if it keeps the name `d`, and no inode shows that it has. Had `d` been
//! moved or removed, a write would go to its old parent. So such a write walks again, and then looks every name up.

use futures::future::try_join_all;
use tidewater_client::{DirId, Passed};
use tidewater_protocol::Contents;

use super::FileSystem;
use crate::cache::{Cache, Unseen};
use crate::caller::Caller;
use crate::error::{Error, Result};
use crate::inodes::Place;
use crate::procfs::Window;
use crate::steps::Step;

pub(super) struct Turns<'a> {
    pub fs: &'a FileSystem,
    pub cache: &'a Cache,
    pub caller: &'a Caller,
}

/// What to do about a call whose path the mount cannot read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum IfUnseen {
    /// Look up each directory that it can have turned in.
    Check,
    /// Nothing. It only lists, or may go by a descriptor, for which the kernel would not try again.
    Trust,
}

impl Turns<'_> {
    /// Has a call walk again if it may have turned in a directory by an outdated name.
    pub async fn require_none_stale(&self, if_unseen: IfUnseen) -> Result<()> {
        let Turns { fs, cache, caller } = *self;
        let unseen = Unseen::of_write(&cache.returns, caller.thread);
        if !unseen.is_first_try_before(cache.leases.directory_names_until()) {
            return Ok(());
        }
        if let Some(asleep) = caller.window().map(Window::once_asleep) {
            asleep.await;
        }
        let writing = fs.scout.writing_call_of(caller).await;
        let paths = match &writing {
            Some(call) => call.paths.clone(),
            None => fs.scout.call_of(caller).await.map(|it| it.paths.clone()).unwrap_or_default(),
        };
        let is_seen_to_turn = paths.iter().any(|it| turns(it))
            || caller.walked.steps.iter().any(|it| self.is_link_that_turns(it));
        if !is_seen_to_turn {
            let checks = paths.is_empty() && if_unseen == IfUnseen::Check;
            return if checks { self.require_lent_names().await } else { Ok(()) };
        }
        match writing.map(|it| it.action) {
            Some(it) if !it.may_only_read() => fs.client.catch_up().await?,
            Some(_) if !self.catches_up().await => return Ok(()),
            _ => {}
        }
        Err(Error::WALK_AGAIN)
    }

    fn is_link_that_turns(&self, Step { hop, .. }: &Step) -> bool {
        matches!(hop.to, Passed::Link(_)) && {
            let place = Place { dir: hop.dir, name: hop.name.clone() };
            let link = self.fs.desk.inodes.lock().at(&place).and_then(|it| it.file.clone());
            link.is_some_and(|it| matches!(&it.contents, Contents::Symlink(to) if turns(to)))
        }
    }

    /// Checks the directories whose names the kernel has had during the call.
    async fn require_lent_names(&self) -> Result<()> {
        let Turns { fs, cache, caller } = *self;
        let (unseen, mut added) = (Unseen::of_read(&cache.returns, caller.thread), Vec::new());
        let mut steps = Vec::new();
        for dir in cache.leases.lent_directories() {
            added.clear();
            steps.extend(unseen.path_to(dir, &mut added, &mut fs.desk.inodes.lock()).pop());
        }
        if steps.is_empty() || !self.catches_up().await {
            return Ok(());
        }
        let found = try_join_all(steps.iter().map(|it| it.is_found_by(&fs.client))).await?;
        if found.contains(&false) { Err(Error::WALK_AGAIN) } else { Ok(()) }
    }

    /// False in an outage, when a read must go on and a write is refused anyway.
    async fn catches_up(&self) -> bool {
        let (desk, client) = (&self.fs.desk, &self.fs.client);
        matches!(desk.unless_out_of_reach(DirId::ROOT, client.catch_up()).await, Some(Ok(())))
    }
}

fn turns(path: &[u8]) -> bool {
    let names = path.split(|&byte| byte == b'/');
    names.skip_while(|it| matches!(*it, b"" | b"." | b"..")).any(|it| it == b"..")
}
