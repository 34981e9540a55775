//! Bugs that can be switched on to prove that the simulator finds them.
//!
//! Without the `planted` feature, which only the simulator's own tests turn on, [`is`] is a constant
//! and the bugs are not compiled.

/// A mistake that a system like this could really make.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Bug {
    /// A log entry is acknowledged before it is on the disk.
    AnswerBeforeFsync,
    /// Consensus and handshakes wait for the threads that serve calls.
    ConsensusBehindCalls,
    /// A node that may have an old disk votes at once.
    VoteWhileUnproven,
    /// A sound mark is taken for proof after a reboot, though the operator has not said to trust marks.
    TrustMarkUnasked,
    /// With trusted marks, a log that ends before its mark is taken for whole.
    TrustOldLog,
    /// A replica answers a read without confirming that it is up to date.
    ReadWithoutConfirming,
    /// The read port confirms a call by an ask that left before the call came.
    JoinEarlierBatch,
    /// The write port runs a call once for each packet that brings it, so one copy may be refused and another applied.
    RunWriteFromEachPacket,
    /// A client takes a write whose datagram is not answered for one that has not run.
    TakeSilenceForRefusal,
    /// The calls of a held batch go by the ask before that of their batch.
    ShareEarlierAsk,
    /// A read counts a confirmation from before its path was found, though the path is newer than its replica.
    ConfirmBeforeNewPath,
    /// A directory stays in the flat index although one of its rows is written.
    KeepChangedDirectory,
    /// A write that fails keeps its place at the gate.
    KeepPassOfFailedWrite,
    /// A client goes on giving up an upload, whatever it is answered.
    GiveUpWithoutEnd,
    /// A courier that has its turn waits for a second one.
    TakeTurnWithinTurn,
    /// A repeated request is run again.
    ForgetOutcomes,
    /// A read does not wait for the intent on its name.
    ReadPastIntent,
    /// A read of the latest state takes a postdated intent for one that came after the read.
    ReadPastPostdatedIntent,
    /// A prepare that arrives after its settle is accepted.
    AcceptLatePrepare,
    /// A new leader of the coordinator drops the intents of transactions that were decided.
    ForgetDecisions,
    /// A shard keeps the intents that an earlier leader of the coordinator left undecided.
    SkipSweep,
    /// A cached path is trusted after a directory on it has moved.
    TrustStalePath,
    /// A directory's move is not told to the shards of the directories below it.
    MissSubdirectories,
    /// Nor to the shard of one that got there while the move was being prepared.
    MissGrownSubtree,
    /// Safe time runs past a pending intent.
    MarkPastIntent,
    /// A save is accepted from a holder whose lock has been given to another.
    SaveWithLostLock,
    /// History is pruned while a snapshot is being built from it.
    PruneUnderSnapshot,
    /// A file is purged although a snapshot holds it.
    PurgeHeldFile,
    /// The pass that follows a restore leaves snapshots as they are.
    SkipSnapshotsInPass,
    /// A promotion keeps each log up to its own end, and not all up to one time.
    CutWhereLogsEnd,
    /// A promotion goes by the region that was named, though another has shown more.
    IgnoreRegionAhead,
    /// Calls between voters carry no clock, so an entry can be dated before its cause.
    CallWithoutClock,
    /// A learner counts entries and seals toward the tide mark that its log has not synced.
    CountUnsyncedEntries,
    /// A learner stores what its region's tide mark has not passed.
    FlushPastMark,
    /// The tide mark waits for the shards alone.
    MarkPastCoordinator,
    /// A node that was fenced goes on following the old primary.
    FollowWhileFenced,
    /// A node takes calls from an earlier epoch.
    AdmitOldEpoch,
    /// A command that is run again ignores what its first run had nodes accept.
    ForgetAcceptedEpoch,
    /// A record is purged although a link or a copy shares it.
    PurgeSharedRecord,
    /// A pass overlooks that the owner of a shared record has let go, and no later pass makes up for it, as in release 0.2.
    OverlookShares,
    /// A user who knows the id of a file from before the upgrade needs no token.
    TrustOldIds,
    /// An entry remembers only its last few branches, as in release 0.2.
    ForgetBranches,
    /// A long list of pieces is not repeated, as if it took more than a log entry has room for.
    NoRoomForLongJoin,
    /// A link is made with the bytes of a version that its source no longer has.
    LinkOutdatedVersion,
    /// A quota's label is spread with no regard to the directories that are being made.
    SpreadBeforeIntents,
    /// Room that is reserved is freed before its write has been counted.
    DropReservationsEarly,
    /// A region for which no copy is queued is taken to hold a file, though its policy leaves that region out.
    TakeNoChoreForACopy,
    /// An append from another region does not bring the file's earlier bytes there.
    LeaveOlderRecordsNarrow,
    /// The files of a directory whose label gains regions stay where they are.
    SkipPolicySweep,
    /// No label of a policy is passed on. That may delay work, and must change no answer.
    StopSpreading,
    /// A version that was in two regions is released for a replacement that a policy keeps in one.
    ReleaseForOneCopy,
    /// An expiry takes effect although its directory has been moved, or its policy changed, since it was decided.
    ExpireWithoutPath,
    /// A file that is old expires as soon as it comes under a policy.
    ExpireByFileAgeAlone,
}

#[cfg(feature = "planted")]
thread_local! {
    static PLANTED: std::cell::Cell<Option<Bug>> = const { std::cell::Cell::new(None) };
}

/// Plants `bug`, or none, in everything that runs on this thread.
#[cfg(feature = "planted")]
pub fn plant(bug: Option<Bug>) {
    PLANTED.set(bug);
}

/// Whether `bug` is planted.
#[cfg(feature = "planted")]
pub fn is(bug: Bug) -> bool {
    PLANTED.get() == Some(bug)
}

/// Whether `bug` is planted.
#[cfg(not(feature = "planted"))]
pub const fn is(_: Bug) -> bool {
    false
}
