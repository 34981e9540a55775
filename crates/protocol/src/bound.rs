//! What keeps the calls of each method from taking a server's time or memory without limit.
//!
//! Every call is charged for its message, its handler's state and what that handler [holds](Bound::held_bytes) besides. The charge is
//! against its caller's share of the server, and a call that does not fit is refused as busy. A call that a node makes for a user
//! counts against that user's share of the next node too. A [`Bound`] says what else a call must pass.

use crate::Method;

/// The kinds of call, by what they cost.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Bound {
    /// The node answers from its own state or disks, with work in proportion to the call and its reply.
    Plain,
    /// The node may ask a few others first.
    Relay,
    /// Its reply can be a thousand times as long as the call, so a user's take turns with all other work.
    Listing,
    /// A listing for which the node asks every shard, or about many files at once.
    Survey,
    /// It waits for a question that its node asks once for all callers.
    Question,
    /// It passes the write gate of its first node, and that of its leader. Both go by the user whom it names.
    Write,
    /// Only nodes make it, each a few at a time, and the cluster stops without it. No user's calls can take its room.
    Control,
}

impl Bound {
    /// What a handler of this kind holds on the heap while it waits, beyond its own state: timers, and the calls that it has
    /// open. Estimates, rounded up. One of those calls takes about 1 KiB, and a survey has one for each of 256 shards.
    pub const fn held_bytes(self) -> usize {
        match self {
            Bound::Plain | Bound::Listing | Bound::Question | Bound::Control => 256,
            Bound::Relay | Bound::Write => 2 << 10,
            Bound::Survey => 256 << 10,
        }
    }
}

macro_rules! bounds {
    ($($bound:ident: $($method:ident)*;)*) => {
        impl Method {
            /// What bounds its calls. There is no default, so a method does not compile until it is listed.
            pub const fn bound(self) -> Bound {
                match self {
                    $($(Method::$method)|* => Bound::$bound,)*
                }
            }
        }
    };
}

bounds! {
    Plain:
        Vouch FoundEmpty TakeNumber Vitals GetBusiest GetRelease MarkLevel GetTicket AwaitLeader GetSetMark
        GetOutlook AwaitChange AwaitDirChange GetBookmark UsesPolicies FindPurged GetLongJoin
        FindListSerials GetFacts FindOpen GetLabel GetLineage GetWhereabouts FindForeign GetSnapshot
        ListParts AreIdsUnused GetCatalogChange ReadClock Bootstrap SetTrust GetStanding PauseWrites Fence
        Propose Conclude GoAlone Fates ListHeld FindFenced Inspect ErasuresDropped ListRecords CopySpan
        FindTails AreKept VolumeChanges ListDisks ListRevoked Revoke ListGenerations ListLosses GetVolume
        WriteBlock ReadBlock ReportDamage ReplaceBlock ListBlocks ListVolumes EraseBlocks ConfirmBlock
        TryReadBlock IsRolledBack IsChecked FillBlock GetCopyRate AreNamed VerifyBlock SiftRecords
        LastCopied ConfirmBlocks ReadBlocks WriteBlocks ReadBehindUsers ScanDirs ScanEntries ScanTails
        ScanRecords ReadKeptBlock FindKeptBlocks ReadSlice ReportSliceDamage ShareSlots;
    Relay:
        GetAncestors Resolve Lookup StatDir LookupByPath Trace Locate GetPresentAccess FindReceipt
        NameOpenFiles GetRoom LastKnownLock CountLinks GetChain GetRemovedDir FindBlocks ReserveRoom
        FindOpenAt LogUsage CopyOut WidenDirectory FindSnapshot AwaitSnapshot Upkeep GiveUp ConfirmDisks
        PassEpoch SetMap Drain GetDrainTicket Succeed ConfirmSite AcceptDisks ReportLosses NameRack
        FetchBlock BorrowBlock RelayCopies RelayRead NotedLookup NotedLookupByPath Note;
    Listing:
        Hello Status List ListRemoved GetLayout ListByPath GetExtents GetTailAt Pin ListUnfinished
        ListChanges SumQuotas SumOwners SumAccounts ListSubdirectories ListHistory GetPolicies
        GetOwnPolicies ListSnapshots ReadSnapshot ReadManifest ChangedSites ListDoubts GetVolumes
        OpenVolumes Health ProbedHealth GetCalendar FindMetadata LookForLost GetSlice;
    Survey:
        ListQuotas ListOwners PurgeHistory ListPolicies FindCopies FindUnheld RecountUsage AreReplicated
        IsSliceReplicated;
    Question:
        Instant CatchUp;
    Write:
        Mutate AwaitTurn;
    Control:
        AskPast Steps LogTime WantSeals Tide RegionMark GetMark PassSteps PassOn Wave ConfirmMap
        ExchangeTokenKeys ReportLeap WantPass Reconcile ListSuspects HoldHistory ShortOfRoom GetStrain
        EndReservation RefreshLedger PostRooms SendLabels SettleWrite ListReservations SendPolicyLabels
        WidenFiles MendLabels CopyDir SnapshotStep GetStandings UpdateCatalog Envelope Ask BriefWitness
        AskWitness TellWitness AskCommitted RenewPrimaryLease HasSuccessor Chores Heartbeat Summons
        EnforceEpoch;
}

impl Method {
    /// Whether a user's calls of this method take turns.
    pub fn is_costly(self) -> bool {
        matches!(self.bound(), Bound::Listing | Bound::Survey)
    }
}

#[test]
fn every_method_has_a_bound_that_suits_its_callers() {
    use crate::Role;

    for &method in Method::ALL {
        let bound = method.bound();
        assert!(
            bound != Bound::Control || !method.allows(&Role::Admin),
            "a client can make {method:?}"
        );
        // The port keeps 2,048 calls with their handlers, which must fit into one user's share.
        assert!(!method.may_go_by_datagram() || bound.held_bytes() <= 4 << 10, "{method:?}");
    }
}
