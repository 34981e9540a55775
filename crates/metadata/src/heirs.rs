//! Following an old version to the files, or the directory, that it belongs to now. See [`tidewater_protocol::heirs`].
//!
//! This alone decides that. [`hindsight`](crate::hindsight) asks it who may read the version, and a restore which
//! permissions the version comes back with.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_net::{Context, Router};
use tidewater_protocol::codec::{Added, Since};
use tidewater_protocol::format::Level;
use tidewater_protocol::heirs::{Descendant, GetPresentAccess, Heir, Original, Restoring};
use tidewater_protocol::permissions::within;
use tidewater_protocol::read::{Found, Locate, Lookup, Scope, StatDir, When, Whereabouts};
use tidewater_protocol::write::{Mutate, Op, Removed};
use tidewater_protocol::{
    Access, Call, DirId, Entry, File, Resolved, RpcError, Time, Timed, User, call,
};

use crate::ancestry::checked_user;
use crate::node::Node;

/// Asks a replica of a directory's shard what is left of it, if it was removed by `time`.
#[derive(Serialize, Deserialize)]
pub struct GetRemovedDir {
    pub dir: DirId,
    pub time: Time,
}
call!(GetRemovedDir => Option<RemovedDir>);

/// A directory as it last was.
#[derive(Serialize, Deserialize)]
pub struct RemovedDir {
    pub parent: DirId,
    pub access: Access,
    #[serde(default, with = "Added::<5504>")]
    pub heir: Option<DirId>,
}

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, |node, _, GetRemovedDir { dir, time }| async move {
        let shard = node.shards.of(dir);
        node.bring_to(shard, time).await?;
        node.read_until(shard, node.patience(shard, When::At(time)), |it, state, now| {
            if now < time || it.may_yet_change(dir, time) {
                return Ok(None);
            }
            let (last, heir) = (it.last_position(state, dir)?, it.heir_of_dir(state, dir, time)?);
            Ok(Some(last.map(|(parent, access)| RemovedDir { parent, access, heir })))
        })
        .await
    });
    router.on(node, get_present_access);
}

async fn get_present_access(
    node: Arc<Node>,
    context: Context,
    GetPresentAccess { original, seen }: GetPresentAccess,
) -> Result<Option<Access>, RpcError> {
    match checked_user(&context) {
        Some(user) if !node.has_way_to(user, &original, seen).await? => Ok(None),
        _ => node.present_access(&original, seen).await,
    }
}

impl Node {
    /// The files that `file` has gone on in since it had the name of `version`. None is known of a version that is held
    /// beyond its retention. If there are too many to follow, a file that is closed to all but its owner stands for the rest.
    pub async fn descendants(
        &self,
        Removed { dir, name, until }: &Removed,
        file: &File,
        mut seen: Time,
    ) -> Result<Timed<Vec<Descendant>>, RpcError> {
        let (dir, inode) = (*dir, file.inode());
        let mut ahead = vec![Heir { dir, name: name.clone(), time: until.previous(), inode }];
        let (mut all, mut followed) = (Vec::new(), Vec::new());
        while let Some(heir) = ahead.pop() {
            if followed.contains(&heir) {
                continue;
            } else if followed.len() == Heir::MAX_FOLLOWED {
                let access = Access { mode: 0o700, ..file.access };
                all.push(Descendant { dir, name: None, inode: inode.number(), access });
                break;
            }
            let whereabouts = self.whereabouts(&heir, seen).await?;
            seen = seen.max(whereabouts.time);
            let is_listed = matches!(whereabouts.value, Some(Whereabouts::Here(_)));
            let last = match whereabouts.value {
                Some(Whereabouts::Here(last)) => Some(last),
                Some(Whereabouts::Ended(last, until, heirs)) => {
                    let has_gone_on = heirs.iter().any(|it| it.time >= until);
                    ahead.extend(heirs);
                    (!has_gone_on).then_some(last)
                }
                Some(Whereabouts::Moved(dir, name, time, heirs)) => {
                    ahead.extend(heirs);
                    ahead.push(Heir { dir, name, time, inode: heir.inode });
                    None
                }
                // That shard has pruned the way on. The one that led here is about to prune the way there.
                None if !followed.is_empty()
                    && self.now().since(heir.time) > self.map().retention =>
                {
                    return Err(RpcError::Behind);
                }
                None => None,
            };
            if let Some(Found { entry: Entry::File(File { access, .. }), .. }) = last {
                all.push(Descendant {
                    dir: heir.dir,
                    name: is_listed.then(|| heir.name.clone()),
                    inode: heir.inode.number(),
                    access,
                });
            }
            followed.push(heir);
        }
        Ok(Timed { time: seen, value: all })
    }

    async fn whereabouts(
        &self,
        Heir { dir, name, time, inode }: &Heir,
        seen: Time,
    ) -> Result<Timed<Option<Whereabouts>>, RpcError> {
        let scope = as_root(*dir, When::Latest { seen: seen.max(*time) });
        let call =
            Locate { scope, name: name.clone(), since: time.next(), inode: *inode, only: None };
        let Timed { time, value } = self.ask_shard_of(*dir, &call).await?;
        Ok(Timed { time, value: value.ok() })
    }

    /// The file that had the name of `version` just before its time, unless that can no longer be read.
    pub async fn file_of(&self, version: &Removed) -> Result<Option<File>, RpcError> {
        let scope = as_root(version.dir, When::At(version.until.previous()));
        let lookup = Lookup { scope, name: version.name.clone(), is_of_walk: false };
        Ok(match self.ask_shard_of(version.dir, &lookup).await?.value {
            Ok(Found { entry: Entry::File(file), .. }) => Some(file),
            _ => None,
        })
    }

    /// See [`GetPresentAccess`].
    pub async fn present_access(
        &self,
        original: &Original,
        seen: Time,
    ) -> Result<Option<Access>, RpcError> {
        let version = match original {
            Original::File(version) => version,
            Original::Directory(dir) => return self.present_access_of_dir(*dir, seen).await,
        };
        let Some(file) = self.file_of(version).await? else { return Ok(None) };
        let all = self.descendants(version, &file, seen).await?.value;
        Ok(Some(within(file.access, all.iter().map(|it| it.access), false)))
    }

    async fn present_access_of_dir(
        &self,
        mut dir: DirId,
        seen: Time,
    ) -> Result<Option<Access>, RpcError> {
        let mut last = None;
        for _ in 0..Heir::MAX_FOLLOWED {
            let stat = StatDir { scope: as_root(dir, When::Latest { seen }) };
            let Timed { time, value } = self.ask_shard_of(dir, &stat).await?;
            if let Ok(live) = value {
                return Ok(Some(live.access));
            }
            match self.ask_shard_of(dir, &GetRemovedDir { dir, time }).await? {
                Some(RemovedDir { access, heir: Some(heir), .. }) => {
                    (dir, last) = (heir, Some(access))
                }
                removed => return Ok(removed.map(|it| it.access).or(last)),
            }
        }
        Ok(last.map(|it| Access { mode: 0o700, ..it }))
    }

    /// On the leader that is about to log `request`, adds what the rules of a restore need from the history.
    pub async fn complete_restore(&self, request: &mut Mutate) -> Result<(), RpcError> {
        let version = match (&request.op, request.original()) {
            (Op::Restore { from, .. }, _) | (_, Some(Original::File(from))) => from.clone(),
            _ => return Ok(()),
        };
        Box::pin(self.complete_restore_of(version, request)).await
    }

    async fn complete_restore_of(
        &self,
        version: Removed,
        request: &mut Mutate,
    ) -> Result<(), RpcError> {
        // A read of a time that has not come would wait for it.
        let has_come = version.until.previous() <= self.now().max(request.seen);
        let file = if has_come { self.file_of(&version).await? } else { None };
        let restoring = match (&mut request.op, file) {
            (Op::Restore { .. }, None) => Restoring::Within(Vec::new()),
            (Op::Restore { from, last_as_of, .. }, Some(file)) => {
                let all = self.descendants(&version, &file, request.seen).await?.value;
                let narrows =
                    within(file.access, all.iter().map(|it| it.access), false) != file.access;
                // Replicas of the first level would give the old permissions back. The client saves a copy instead.
                if narrows && self.map().level == Level::FIRST {
                    (from.dir, *last_as_of) = (from.dir.nonexistent_twin(), None);
                }
                Restoring::Within(all)
            }
            // The file's last version under that name gets the heir, since all earlier ones lead there.
            (_, Some(file)) => {
                let Removed { dir, name, until } = version;
                let start = Heir { dir, name, time: until.previous(), inode: file.inode() };
                let until = match self.whereabouts(&start, request.seen).await?.value {
                    Some(Whereabouts::Ended(_, end, _) | Whereabouts::Moved(_, _, end, _)) => end,
                    Some(Whereabouts::Here(_)) => Time::MAX,
                    None => until,
                };
                Restoring::CopyOf(Original::File(Removed { dir, name: start.name, until }))
            }
            (_, None) => return Ok(()),
        };
        request.restoring = match request.restoring.take() {
            // The client may know of a level that this node has yet to hear of.
            Some(given) => Some(given.map(|_| Box::new(restoring))),
            None => Since::new(self.map().level, Box::new(restoring)).ok(),
        };
        Ok(())
    }

    pub async fn ask_shard_of<C: Call>(&self, dir: DirId, call: &C) -> Result<C::Reply, RpcError> {
        self.call_any(self.map().replicas(self.shards.of(dir).into(), self.region), call).await
    }
}

fn as_root(dir: DirId, when: When) -> Scope {
    Scope { user: User::ROOT, when, dir: Resolved::handle(dir) }
}
