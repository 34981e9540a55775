//! The client, and the views that share its identity, connections and caches.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tidewater_net::{Env, Peers};
use tidewater_protocol::node::{CatchUp, Instant};
use tidewater_protocol::read::When;
use tidewater_protocol::{ClientId, ClusterMap, GroupId, RegionId, Time, User};

use crate::Result;
use crate::attempt::Attempts;
use crate::cache::PathCache;
use crate::clock::Clock;
use crate::contents::Contents;
use crate::routing::Routing;
use crate::snapshots::SnapshotCache;

/// A connection to one region of a cluster. Clones and views are cheap, and are the same client:
/// each sees what the others have done. An idle client sends nothing.
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<Shared>,
    pub(crate) user: Arc<User>,
    /// The time that this view reads at, unless it reads the latest.
    pub(crate) past: Option<Time>,
    /// Whether the caller asked for that time, and not just for one instant.
    pub(crate) is_past_named: bool,
    pub(crate) timeout: Duration,
    pub(crate) fails_fast: bool,
    pub(crate) reads_by_quorum: bool,
}

pub(crate) struct Shared {
    pub env: Env,
    pub peers: Peers,
    pub id: ClientId,
    pub sequence: AtomicU64,
    pub requests: AtomicU64,
    pub clock: Clock,
    pub routing: Routing,
    pub attempts: Arc<Attempts>,
    pub paths: PathCache,
    pub snapshots: SnapshotCache,
    pub contents: Contents,
}

impl Client {
    /// A view that acts for `user`, if the credential speaks for them.
    pub fn as_user(&self, user: User) -> Client {
        Client { shared: self.shared.clone(), user: Arc::new(user), ..*self }
    }

    /// A view of the tree as it was at `time`. It cannot write.
    pub fn at(&self, time: Time) -> Client {
        Client { past: Some(time), is_past_named: true, ..self.clone() }
    }

    /// A view whose calls give up after `timeout`.
    pub fn with_timeout(&self, timeout: Duration) -> Client {
        Client { timeout, ..self.clone() }
    }

    /// A view for a caller whose calls keep coming however long they take, such as a server's. Once an
    /// overload would keep one waiting for a second, they end at once, with a
    /// [`Failure::Overloaded`](tidewater_protocol::Failure::Overloaded) that says when to try again.
    /// Those of other views wait their turn until their timeout.
    pub fn failing_fast(&self) -> Client {
        Client { fails_fast: true, ..self.clone() }
    }

    /// A view whose reads in the primary take one round trip and not two, since it asks a majority of the
    /// voters itself. They are as linearizable as any, and cost the servers more: see journal/quorum-reads.md.
    pub fn reading_by_quorum(&self) -> Client {
        Client { reads_by_quorum: true, ..self.clone() }
    }

    /// A view of the whole tree at one instant: now, or the time that this view is already at.
    pub async fn at_present(&self) -> Result<Client> {
        if self.past.is_some() {
            return Ok(self.clone());
        }
        let time = self.call_replica(GroupId::Coordinator, &Instant { seen: self.seen() }).await?;
        self.shared.clock.saw(time);
        Ok(self.staying_at(time))
    }

    /// A view that stays at `time`, which was that of this view or of one of its answers. Unlike with
    /// [`Client::at`], a read that comes too late for that time says to retry, since a later one would do.
    pub fn staying_at(&self, time: Time) -> Client {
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

    /// How many requests the client has sent, repeats included.
    pub fn requests(&self) -> u64 {
        self.metadata_requests() + self.block_requests()
    }

    /// How many of those went to metadata nodes.
    pub fn metadata_requests(&self) -> u64 {
        self.shared.requests.load(Ordering::Relaxed)
    }

    /// How many of those went to storage nodes.
    pub fn block_requests(&self) -> u64 {
        self.shared.contents.io.requests()
    }

    pub(crate) fn count_request(&self) {
        self.shared.requests.fetch_add(1, Ordering::Relaxed);
    }

    /// How many bytes of files storage nodes have sent it.
    pub fn fetched_bytes(&self) -> u64 {
        self.shared.contents.io.fetched_bytes()
    }

    pub(crate) fn when(&self) -> When {
        self.past.map_or_else(|| When::Latest { seen: self.seen() }, When::At)
    }
}
