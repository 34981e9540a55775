//! The client, and the views that share its identity, connections and caches.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tidewater_buffers::prefetch;
use tidewater_net::{Env, Peers};
use tidewater_protocol::node::{CatchUp, Instant};
use tidewater_protocol::read::When;
use tidewater_protocol::{ClientId, ClusterMap, GroupId, RegionId, Time, User};

use crate::Result;
use crate::abandoned::Abandoned;
use crate::backoff::Backoff;
use crate::cache::PathCache;
use crate::clock::Clock;
use crate::contents::Contents;
use crate::detector::Detector;
use crate::outlook::Posted;
use crate::pins::{Hold, Pins};
use crate::routing::Routing;
use crate::snapshots::SnapshotCache;
use crate::spread::{BUSY_REQUESTS, Spread};
use crate::steps::Tally;

/// A connection to one region of a cluster. Clones and views are cheap, and are the same client:
/// each sees what the others have done. An idle client sends nothing, except to keep the files that it has had open for long.
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<Shared>,
    pub(crate) user: Arc<User>,
    /// The time that this view reads at, unless it reads the latest.
    pub(crate) past: Option<Time>,
    /// Whether the caller asked for that time, and not just for one instant.
    pub(crate) is_past_named: bool,
    /// Keeps that time from being pruned.
    pub(crate) hold: Option<Arc<Hold>>,
    pub(crate) timeout: Duration,
    /// Whether its reads take the connection, as writes do, and so pass those that queue for a crowded port.
    pub(crate) overtakes_reads: bool,
    pub(crate) tally: Option<Arc<Tally>>,
    /// How many names at the end of a path are not followed if they are links.
    pub(crate) plain_names: usize,
    /// Whether its paths can go through `/.snapshots`.
    pub(crate) shows_snapshots: bool,
}

pub(crate) struct Shared {
    pub env: Env,
    pub peers: Peers,
    pub id: ClientId,
    pub sequence: AtomicU64,
    pub requests: AtomicU64,
    pub eras: crate::rewind::Eras,
    pub skipped: crate::catch_up::Skipped,
    pub clock: Clock,
    pub routing: Routing,
    pub spread: Spread,
    pub detector: Detector,
    pub write_port: crate::write_port::WritePort,
    pub backoff: Backoff,
    pub hedges: crate::hedge::HedgeBudget,
    pub paths: PathCache,
    pub snapshots: SnapshotCache,
    pub abandoned: Abandoned,
    /// When the other replicas of a set, which is known by its first node, last turned out to be cut off too.
    pub all_cut_off: parking_lot::Mutex<Option<(tidewater_protocol::NodeId, tokio::time::Instant)>>,
    pub contents: Contents,
    pub pins: Pins,
    pub rooms: crate::quotas::KnownRooms,
    pub outlook: Arc<Posted>,
}

impl Client {
    /// A view that acts for `user`, if the credential speaks for them.
    pub fn as_user(&self, user: User) -> Client {
        Client { user: Arc::new(user), ..self.clone() }
    }

    /// A view of the tree as it was at `time`. It cannot write.
    pub fn at(&self, time: Time) -> Client {
        Client { past: Some(time), is_past_named: true, hold: None, ..self.clone() }
    }

    /// Whether it reads at the instant of a [`Client::snapshot`] that its user did not name.
    pub(crate) fn is_in_walk(&self) -> bool {
        self.hold.is_some() && !self.is_past_named
    }

    /// A view that follows no link among the last `names` names of a path, and says `NotDirectory` instead.
    /// So work that far below a directory cannot be led out of it.
    pub fn without_links_in_last(&self, names: usize) -> Client {
        Client { plain_names: names, ..self.clone() }
    }

    /// A view whose calls give up after `timeout`.
    pub fn with_timeout(&self, timeout: Duration) -> Client {
        Client { timeout, ..self.clone() }
    }

    /// A view of the whole tree at one instant: now, or the time that this view is already at.
    ///
    /// While it exists, the instant outlasts the retention period: for up to `region_grace`, unless the cluster
    /// is short of room. After that, reads of what has changed since end in [`Error::InstantLost`](crate::Error).
    pub async fn snapshot(&self) -> Result<Client> {
        if let Some(time) = self.past {
            return Ok(self.holding(time));
        }
        let ask =
            async || self.call_replica(GroupId::Coordinator, &Instant { seen: self.seen() }).await;
        let (follows_skip, mut time) = (self.has_skipped_catch_up(), ask().await?);
        if follows_skip && !self.is_in_primary() {
            Box::pin(self.make_up_catch_up(crate::retry::deadline_after(self.timeout))).await?;
            time = ask().await?;
        }
        self.shared.clock.saw(time);
        Ok(self.holding(time))
    }

    /// A view that stays at `time`, which was that of this view or of one of its answers.
    pub(crate) fn staying_at(&self, time: Time) -> Client {
        Client { past: Some(time), ..self.clone() }
    }

    /// Waits until this region shows all that the primary had at the call, and returns that time.
    pub async fn sync(&self) -> Result<Time> {
        let time = self.call_replica(GroupId::Coordinator, &CatchUp).await?;
        self.shared.clock.saw(time);
        Ok(time)
    }

    /// The user that this view acts for.
    pub fn user(&self) -> &User {
        &self.user
    }

    /// How long this view's calls go on trying.
    pub fn timeout(&self) -> Duration {
        self.timeout
    }

    /// The client's region.
    pub fn region(&self) -> RegionId {
        self.shared.routing.region
    }

    /// Whether that is the primary, by the newest map that the client has had. The answer can change.
    pub fn is_in_primary(&self) -> bool {
        self.shared.routing.is_in_primary()
    }

    /// The newest cluster map that the client has had.
    pub fn map(&self) -> Arc<ClusterMap> {
        self.shared.routing.map()
    }

    /// The machine that the client runs on.
    pub fn env(&self) -> &Env {
        &self.shared.env
    }

    /// The client's connections.
    pub fn peers(&self) -> &Peers {
        &self.shared.peers
    }

    /// The highest time in any answer that the client has had.
    pub fn seen(&self) -> Time {
        self.shared.clock.seen()
    }

    /// The cluster's time, as the client reckons it. After an outage that is ahead for a while, so
    /// judge by [`Client::seen`] whether something has expired.
    pub fn now(&self) -> Time {
        self.shared.clock.now()
    }

    /// Like [`Client::now`], but errs late in an outage. It is behind by a trip from the primary at most.
    pub fn now_at_latest(&self) -> Time {
        self.shared.clock.uninterrupted()
    }

    /// How many requests the client has sent, repeats included.
    pub fn requests(&self) -> u64 {
        self.shared.requests.load(Ordering::Relaxed) + self.block_requests()
    }

    /// How many of those went to storage nodes.
    pub fn block_requests(&self) -> u64 {
        self.shared.contents.io.requests()
    }

    /// A hint that a call is coming, for a thread with thousands of clients. It starts to load this one's state into the
    /// processor's cache.
    pub fn prefetch(&self) {
        prefetch(&*self.shared);
        prefetch(&*self.user);
    }

    pub(crate) fn count_request(&self) {
        let requests = self.shared.requests.fetch_add(1, Ordering::Relaxed) + 1;
        if requests.is_multiple_of(BUSY_REQUESTS) {
            self.spread_if_busy();
        }
    }

    pub(crate) fn when(&self) -> When {
        self.past.map_or_else(|| When::Latest { seen: self.seen() }, When::At)
    }
}
