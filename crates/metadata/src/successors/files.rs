//! The files that an old version of a file belongs to.

use std::collections::VecDeque;

use tidewater_protocol::permissions::within;
use tidewater_protocol::read::{Found, Locate, Lookup, When, Whereabouts};
use tidewater_protocol::successors::{Descendant, FileSuccessor, Regrouped};
use tidewater_protocol::write::Removed;
use tidewater_protocol::{Access, DirId, Entry, File, RpcError, Time, Timed, User};

use super::as_root;
use crate::node::Node;

/// All that a version belongs to. None is known of one that is held beyond its retention.
pub struct FileEnds {
    pub all: Vec<FileEnd>,
    /// When the file left the version's name, or [`Time::MAX`] if it still has it.
    pub left_name: Option<Time>,
    /// The latest time that was read.
    pub seen: Time,
}

/// A file that has gone on in no other, unless it `is_superseded`.
pub struct FileEnd {
    pub file: Descendant,
    /// Its last version, if it has been removed or replaced.
    pub last: Option<Removed>,
    /// Whether it has an [indirect](tidewater_protocol::successors::Descent::is_indirect) successor. Only the way to it counts then.
    pub is_superseded: bool,
    /// The hard links that led to it, in order.
    pub links: Vec<Link>,
}

/// At that `time` a name ended in the directory `from`, and the file went on as a link in `to`.
#[derive(Clone, Copy)]
pub struct Link {
    pub from: DirId,
    pub to: DirId,
    pub time: Time,
}

/// An entry that has yet to be followed, with what was met on the way to it.
struct Step(FileSuccessor, Vec<Link>, Option<Regrouped>);

impl FileEnds {
    /// Those whose owners and permissions count.
    pub fn in_force(&self) -> impl Iterator<Item = &FileEnd> {
        self.all.iter().filter(|it| !it.is_superseded)
    }

    /// The permissions with which the version comes back, given the `old` ones that it had.
    pub fn restored_access(&self, old: Access) -> Access {
        let present = self.in_force().map(|it| Regrouped::undo(it.file.regrouped, it.file.access));
        within(old, present, false)
    }
}

impl Node {
    /// Follows `file` from when it had the name of `version`. If there is too much to follow, a file that is closed to
    /// all but its owner stands for the rest.
    pub async fn file_ends(
        &self,
        Removed { dir, name, until }: &Removed,
        file: &File,
        seen: Time,
    ) -> Result<FileEnds, RpcError> {
        let start = FileSuccessor::new(*dir, name.clone(), until.previous(), file.inode());
        let mut ahead = VecDeque::from([Step(start, Vec::new(), None)]);
        let (mut ends, mut followed) =
            (FileEnds { all: Vec::new(), left_name: None, seen }, Vec::new());
        while let Some(Step(successor, links, regrouped)) = ahead.pop_front() {
            let end = |name, access| FileEnd {
                file: Descendant {
                    dir: successor.dir,
                    name,
                    inode: successor.inode.number(),
                    access,
                    regrouped,
                },
                last: None,
                is_superseded: false,
                links: links.clone(),
            };
            if followed.contains(&successor) {
                continue;
            } else if followed.len() == FileSuccessor::MAX_FOLLOWED {
                ends.all.push(end(None, Access { mode: 0o700, ..file.access }));
                break;
            }
            let whereabouts = self.whereabouts(&successor, ends.seen).await?;
            ends.seen = ends.seen.max(whereabouts.time);
            let (left_name, successors) = match whereabouts.value {
                Some(Whereabouts::Here(found)) => {
                    ends.all
                        .extend(access_of(&found).map(|it| end(Some(successor.name.clone()), it)));
                    (Some(Time::MAX), Vec::new())
                }
                Some(Whereabouts::Ended(found, until, successors)) => {
                    let mut later = successors.iter().filter(|it| it.time >= until).peekable();
                    let is_superseded = later.peek().is_some();
                    if later.all(|it| it.descent.is_indirect) {
                        let last = Some(Removed {
                            dir: successor.dir,
                            name: successor.name.clone(),
                            until,
                        });
                        let ended = |access| FileEnd { last, is_superseded, ..end(None, access) };
                        ends.all.extend(access_of(&found).map(ended));
                    }
                    (Some(until), successors)
                }
                Some(Whereabouts::Moved(dir, name, time, successors)) => {
                    let moved = FileSuccessor::new(dir, name, time, successor.inode);
                    ahead.push_front(Step(moved, links.clone(), regrouped));
                    (Some(time), successors)
                }
                // That shard has pruned the way on. The one that led here is about to prune the way there.
                None if !followed.is_empty()
                    && self.now().since(successor.time) > self.map().retention =>
                {
                    return Err(RpcError::Behind);
                }
                None => (None, Vec::new()),
            };
            ends.left_name = ends.left_name.or(left_name);
            for FileSuccessor { dir, name, time, inode, descent } in successors {
                let next = FileSuccessor::new(dir, name, time, inode);
                let mut step = Step(next, links.clone(), descent.regrouped.or(regrouped));
                // Links come last, so that what can be reached without one is.
                if inode == successor.inode && !descent.is_indirect {
                    step.1.push(Link { from: successor.dir, to: dir, time });
                    ahead.push_back(step);
                } else {
                    ahead.push_front(step);
                }
            }
            followed.push(successor);
        }
        Ok(ends)
    }

    /// The other names in which a file went on when it lost that of the `query`, at `until`. Only those that `user` could list then.
    pub async fn surviving_names(
        &self,
        user: &User,
        query: &Locate,
        until: Time,
        seen: Time,
    ) -> Result<Vec<FileSuccessor>, RpcError> {
        let last = FileSuccessor::new(
            query.scope.dir.id,
            query.name.clone(),
            until.previous(),
            query.inode,
        );
        let mut names = Vec::new();
        if let Some(Whereabouts::Ended(.., successors)) = self.whereabouts(&last, seen).await?.value
        {
            for successor in
                successors.into_iter().filter(|it| (it.inode, it.time) == (query.inode, until))
            {
                let chain = Box::pin(self.chain_at(successor.dir, until)).await?;
                if chain.is_ok_and(|it| it.allows(user, Access::READ | Access::SEARCH)) {
                    names.push(successor);
                }
            }
        }
        Ok(names)
    }

    async fn whereabouts(
        &self,
        FileSuccessor { dir, name, time, inode, .. }: &FileSuccessor,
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
}

fn access_of(found: &Found) -> Option<Access> {
    if let Entry::File(file) = &found.entry { Some(file.access) } else { None }
}
