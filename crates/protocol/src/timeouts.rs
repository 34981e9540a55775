//! How long each part of the system waits for another. These times depend on each other, so they are all
//! here, and the build fails if they are in the wrong order. docs/design/timeouts.md explains them.

use std::time::Duration;

/// The most that nodes which die may cost a call (docs/promises.md).
const LONGEST_WAIT: Duration = Duration::from_millis(1500);

/// The timeouts of a cluster.
#[derive(Debug, Clone, Copy)]
pub struct Timeouts {
    /// The wait in a node's queue that overload is held to. CoDel's *target*, from RFC 8289.
    pub queue_target: Duration,
    /// A queue that stays above its target for this long is no burst. CoDel's *interval*.
    pub queue_interval: Duration,
    /// The longest that a node tells a client to stay away. An overload is forgotten soon after.
    pub max_retry_after: Duration,
    /// A client probes a node that has owed an answer for this long, and suspects it once the probe has
    /// been out for as long. Slow round trips stretch it, up to `max_probe_after`. The two together
    /// outlast TCP's first retransmission, at 200 ms.
    pub probe_after: Duration,
    /// The most that `probe_after` is stretched to. A guess.
    pub max_probe_after: Duration,
    /// How often a client probes a suspected node that it can do without. That is also the time over
    /// which a crowd goes back to a node that has returned. A guess.
    pub recheck_suspect: Duration,
    /// Voters replace a leader that has been silent for this long.
    pub election: Duration,
    /// A node gives up a call to another node that has been silent for this long.
    pub node_silence: Duration,
    /// A writer takes a span to another volume once a storage node has been silent for this long. It may
    /// meet two dead nodes, one after the other.
    pub write_silence: Duration,
    /// The longest that a node holds a read for a leader or an intent, or holds a long poll.
    pub hold: Duration,
    /// A client repeats a request that a live node has not answered in this time. It doubles for each repeat.
    pub repeat_after: Duration,
    /// A region refuses writes once it has heard of no leader in the primary for this long.
    pub primary_silence: Duration,
    /// A connection is closed once its server has been silent for this long.
    pub hang_up: Duration,
    /// The same for a client's connection to a metadata node. A crowd that hung up on a congested node
    /// would all come back with a handshake.
    pub client_hang_up: Duration,
}

/// The timeouts of every cluster.
pub const TIMEOUTS: Timeouts = Timeouts {
    queue_target: Duration::from_millis(5),
    queue_interval: Duration::from_millis(100),
    max_retry_after: Duration::from_secs(2),
    probe_after: Duration::from_millis(150),
    max_probe_after: Duration::from_secs(1),
    recheck_suspect: Duration::from_secs(3),
    election: Duration::from_millis(400),
    node_silence: Duration::from_millis(500),
    write_silence: Duration::from_millis(600),
    hold: Duration::from_secs(1),
    repeat_after: Duration::from_millis(1250),
    primary_silence: Duration::from_millis(1500),
    hang_up: Duration::from_secs(2),
    client_hang_up: Duration::from_secs(6),
}
.checked();

impl Timeouts {
    /// The least silence for which a client suspects a node.
    pub const fn suspect_after(&self) -> Duration {
        self.probe_after.saturating_mul(2)
    }

    const fn checked(self) -> Timeouts {
        const fn before(one: Duration, other: Duration, why: &str) {
            assert!(one.as_nanos() < other.as_nanos(), "{}", why);
        }
        let two_elections = self.election.saturating_mul(2);
        let slowest_suspicion = self.max_probe_after.saturating_mul(2);
        before(self.queue_target, self.queue_interval, "a burst may exceed the target");
        before(self.queue_interval, self.probe_after, "a busy node says so before it is doubted");
        before(self.probe_after, self.max_probe_after, "slow round trips only stretch it");
        before(self.suspect_after(), self.election, "clients leave a leader before it is replaced");
        before(self.election, self.node_silence, "a node gives up a leader once there is another");
        before(two_elections, self.hold, "a read outlasts an election with a split vote");
        before(two_elections, self.primary_silence, "an election is not taken for a cut");
        before(self.suspect_after(), self.write_silence, "a write wastes more than a hedged read");
        before(self.write_silence.saturating_mul(2), LONGEST_WAIT, "a span outlives two nodes");
        before(two_elections, LONGEST_WAIT, "a call outlives a leader");
        before(self.hold, self.repeat_after, "a request that is being held is not repeated");
        before(self.node_silence, self.hang_up, "calls leave a node before its connection closes");
        before(slowest_suspicion, self.client_hang_up, "and so do a client's");
        self
    }
}
