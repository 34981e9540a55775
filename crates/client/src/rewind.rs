//! Outliving writes that the cluster has lost, in a restore from a backup or with a region that was given up.
//!
//! Paths, the terms of leases and versions that were learnt from those writes mean nothing in the history that goes on,
//! and their times do not show that. So each is good only in the [`Era`] in which it was learnt. Every reply tells of
//! the node's last term jump, and every write says which term jump its client knew, so no answer or effect comes before the news.
//!
//! A write must also come after all that its client has seen, and a client's word never moves the cluster's
//! clock. So a client that has seen a time which the cluster has lost could not write until that time
//! came round again. It *rewinds* to the primary's newest time instead. That is after all that has been answered
//! and still stands, so nothing is reordered if the client was wrong to suspect a loss.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use tidewater_protocol::node::{CatchUp, ClockReading};
use tidewater_protocol::read::Lookup;
use tidewater_protocol::write::{Onto, Op, RequestId};
use tidewater_protocol::{Entry, FsError, GroupId, Place, Time, Timed, Version};
use tokio::time::Instant;

use crate::path::Path;
use crate::read::LastLink;
use crate::walk::Walk;
use crate::{Client, Error, Result};

/// A clock that is less far behind soon catches up. A guess, above the delays between regions.
const FAR_BEHIND: Duration = Duration::from_secs(2);

/// How long a save that has succeeded waits to learn its fork. A guess, above a failover.
const FORK_TIMEOUT: Duration = Duration::from_secs(2);

/// A stretch of a client's life in which it has heard of no loss of writes. Later ones are greater.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Era {
    /// The highest term jump that any node has told of.
    pub term_jump: u64,
    pub rewinds: u64,
}

#[derive(Default)]
pub(crate) struct Eras {
    first: Era,
    term_jump: AtomicU64,
    rewinds: AtomicU64,
    rewound_at_sequence: AtomicU64,
    has_inherited: AtomicBool,
    on_rewind: OnceLock<Box<dyn Fn(Time) + Send + Sync>>,
}

impl Eras {
    pub fn new(term_jump: u64) -> Eras {
        Eras {
            first: Era { term_jump, rewinds: 0 },
            term_jump: term_jump.into(),
            ..Eras::default()
        }
    }
}

impl Client {
    pub(crate) fn era(&self) -> Era {
        let Eras { term_jump, rewinds, .. } = &self.shared.eras;
        Era { term_jump: term_jump.load(SeqCst), rewinds: rewinds.load(SeqCst) }
    }

    /// A number that rises when the client hears that the cluster has lost writes.
    pub fn term_jump(&self) -> u64 {
        self.era().term_jump
    }

    /// Has `follow` told the cluster's time whenever that has gone back, before any answer is dated by it. Later times
    /// that the client gave out until then belong to writes that were given up. A client keeps only the first such hook.
    pub fn on_rewind(&self, follow: impl Fn(Time) + Send + Sync + 'static) {
        _ = self.shared.eras.on_rewind.set(Box::new(follow));
    }

    /// Says that this client's saves may follow versions which an earlier process has learnt, perhaps from lost writes.
    pub fn inherit_versions(&self) {
        self.shared.eras.has_inherited.store(true, SeqCst);
    }

    /// Gives the version that a save has `made` at `path` its fork, which the answer to a repeated request lacks.
    pub(crate) async fn find_fork(&self, path: &Path, made: &mut Timed<Version>) {
        let then = self.with_timeout(FORK_TIMEOUT.min(self.timeout)).at(made.time);
        if let Ok(Entry::File(file)) =
            then.find(path, LastLink::Keep).await.map(|it| it.value.entry)
            && file.version() == made.value
        {
            made.value.fork = file.version().fork;
        }
    }

    /// Whether a request was made before the last rewind.
    pub(crate) fn is_from_lost_time(&self, request: RequestId) -> bool {
        request.sequence < self.shared.eras.rewound_at_sequence.load(SeqCst)
    }

    /// Asks the primary for its time, while the caller goes on, if a node's `clock` is far behind.
    pub(crate) fn doubt_time(&self, clock: ClockReading, asked: Instant) {
        if self.seen().since(clock.time + clock.stopped_for + asked.elapsed()) > FAR_BEHIND {
            self.env().spawn(self.clone().rewind_if_ahead());
        }
    }

    /// Takes in a node's term jump, and says whether that begins an era.
    pub(crate) fn hear_of_term_jump(&self, term_jump: u64) -> bool {
        let known = &self.shared.eras.term_jump;
        let is_news =
            known.load(SeqCst) < term_jump && known.fetch_max(term_jump, SeqCst) < term_jump;
        if is_news {
            self.shared.snapshots.forget_names();
        }
        is_news
    }

    async fn rewind_if_ahead(self) {
        let (shared, seen) = (&self.shared, self.seen());
        let Some(recount) = shared.clock.recount() else { return };
        let Ok(newest) = self.call_replica(GroupId::Coordinator, &CatchUp).await else { return };
        if seen.since(newest) > FAR_BEHIND {
            tracing::warn!(by = ?seen.since(newest), "the cluster's time has gone back");
            shared.snapshots.forget_names();
            shared.eras.on_rewind.get().inspect(|follow| follow(newest));
            recount.finish(newest);
            shared.eras.rewound_at_sequence.store(shared.sequence.load(SeqCst), SeqCst);
            shared.eras.rewinds.fetch_add(1, SeqCst);
        }
    }
}

impl Walk<'_> {
    /// Keeps a save from following a version whose appends were lost. No log holds a version's fork, so the shard would
    /// take any of the same length. A version that is found to be of this era stays so, and the request is good in no other.
    pub(crate) async fn rule_out_lost_appends(&self, op: &mut Op) -> Result<()> {
        let Op::Save { at, file, onto, .. } = op else { return Ok(()) };
        let outdated = || Err(Error::FsError(FsError::Outdated, self.client.seen()));
        if let Some(source) = &file.link_of
            && self.has_lost(&source.at, source.version).await?
        {
            return outdated();
        }
        match *onto {
            Onto::Truncate(Some(seen)) if self.has_lost(at, seen).await? => {
                *onto = Onto::Truncate(None)
            }
            Onto::Follow(version) | Onto::Extend(version) | Onto::Carry(version, _)
                if self.has_lost(at, version).await? =>
            {
                return outdated();
            }
            _ => {}
        }
        Ok(())
    }

    /// Whether this client can have learnt anything from writes that were lost.
    pub(crate) fn has_outlived_an_era(&self) -> bool {
        let eras = &self.client.shared.eras;
        self.era != eras.first || (self.era.term_jump > 0 && eras.has_inherited.load(SeqCst))
    }

    /// Whether the file `at` a name lacks appends that `version` has, and could be taken for it now or once it has grown.
    async fn has_lost(&self, at: &Place, version: Version) -> Result<bool> {
        let call =
            Lookup { scope: self.scope(at.dir.clone()), name: at.name.clone(), is_of_walk: false };
        match self.ask(&call.scope, &call).await.map(|found| found.value.entry) {
            Ok(Entry::File(file)) => {
                let now = file.version();
                // A version that has no fork, as in a spool of release 0.2.0, cannot be shown to be the same.
                let is_in_doubt =
                    version.fork.is_none() && now.fork.is_some() && file.ever_appended > 0;
                Ok(now.id == version.id
                    && now.size <= version.size
                    && (now != version || is_in_doubt))
            }
            Ok(Entry::Directory(_)) | Err(Error::FsError(FsError::NotFound, _)) => Ok(false),
            Err(error) => Err(error),
        }
    }
}
