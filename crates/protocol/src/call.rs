//! Every call there is, and who may make it. Each also needs its place among the [bounds](crate::Bound).

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Role;

/// A request that a node answers.
pub trait Call: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Its number on the wire, and who may send it.
    const METHOD: Method;
    /// The answer, unless the call ends in a [`RpcError`](crate::RpcError).
    type Reply: Serialize + DeserializeOwned + Send + 'static;
}

/// As the payload of a write, this asks a voter that does not lead the write's group to forward it to the leader,
/// as other regions always do. A client sends it if it cannot reach the leader itself.
pub const FORWARD: &[u8] = b"forward";

/// `call!(Lookup => Reply)` makes `Lookup` the [`Call`] for the [`Method`] of the same name.
#[macro_export]
macro_rules! call {
    ($request:ident => $reply:ty) => {
        impl $crate::Call for $request {
            const METHOD: $crate::Method = $crate::Method::$request;
            type Reply = $reply;
        }
        $crate::pin_call!($request);
    };
}

/// Puts a [`Call`] and its reply among the samples of the wire's format.
#[macro_export]
macro_rules! pin_call {
    ($call:ty) => {
        #[cfg(test)]
        tidewater_formats::pin!(Wire: |samples| {
            let method = <$call as $crate::Call>::METHOD;
            samples.after::<$call>(&format!("{method:?}"), &[method as u8]);
            samples.after::<<$call as $crate::Call>::Reply>(&format!("{method:?} reply"), &[method as u8]);
        });
    };
}

/// The least credential that a call needs. Each may do all that those before it may. A storage node
/// has no rank, and may make only the calls that name it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Reader,
    Writer,
    Admin,
    Meta,
}

macro_rules! methods {
    ($($number:literal $name:ident: $rank:ident $(| $also:ident)?,)*) => {
        /// The kind of a call. A number is never given a new meaning.
        #[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[repr(u8)]
        #[allow(missing_docs, reason = "each is described at the call of the same name")]
        pub enum Method {
            $($name = $number,)*
        }

        impl Method {
            /// Every method.
            pub const ALL: &[Method] = &[$(Method::$name,)*];

            /// The method with that number on the wire.
            pub fn from_number(number: u8) -> Option<Method> {
                match number {
                    $($number => Some(Method::$name),)*
                    _ => None,
                }
            }

            fn rank(self) -> Rank {
                match self {
                    $(Method::$name => Rank::$rank,)*
                }
            }

            fn names(self, role: &Role) -> bool {
                match (self, role) {
                    $($((Method::$name, Role::$also(..)) => true,)?)*
                    _ => false,
                }
            }
        }
    };
}

methods! {
    // Any metadata node. Storage nodes answer the last two as well.
    1 Hello: Reader | Storage,
    2 Status: Reader | Storage,
    3 Instant: Reader,
    4 CatchUp: Reader,
    5 Vouch: Admin,
    6 FoundEmpty: Admin,
    7 AskPast: Meta,
    8 TakeNumber: Reader | Storage,
    9 Vitals: Admin | Storage,

    // Who makes the most calls.
    250 GetBusiest: Admin,
    251 GetAncestors: Admin,

    // Upgrades, at a node of either kind.
    252 GetRelease: Reader,
    253 MarkLevel: Admin,

    // Leave to send datagrams, from any metadata node.
    106 GetTicket: Reader,

    // Who succeeds a leader, from any voter.
    107 AwaitLeader: Reader,

    // Where a new client starts, from any learner.
    108 GetSetMark: Reader | Storage,

    // The tree.
    10 Resolve: Reader,
    11 Lookup: Reader,
    12 StatDir: Reader,
    13 List: Reader,
    14 ListRemoved: Reader,
    15 GetLayout: Reader,
    16 Mutate: Reader,
    109 AwaitTurn: Writer,
    17 LookupByPath: Reader,
    18 ListByPath: Reader,
    19 Trace: Meta,
    26 GetExtents: Reader,
    100 Locate: Reader,
    247 GetPresentAccess: Reader,
    115 GetTailAt: Reader,
    116 Pin: Reader,
    170 ListUnfinished: Reader,
    171 FindReceipt: Reader,
    192 NameOpenFiles: Reader,
    193 NotedLookup: Reader,
    194 NotedLookupByPath: Reader,
    195 Note: Reader,
    218 GetOutlook: Reader,
    176 AwaitChange: Reader,
    248 ListChanges: Reader,
    249 AwaitDirChange: Reader,
    202 LastKnownLock: Reader,
    139 CountLinks: Reader,

    // Between metadata nodes.
    20 Steps: Meta,
    21 LogTime: Meta,
    22 WantSeals: Meta,
    23 Tide: Meta,
    24 RegionMark: Meta,
    173 GetMark: Meta,
    25 PassSteps: Meta,
    199 PassOn: Meta,
    27 GetChain: Meta,
    150 GetRemovedDir: Meta,
    29 Wave: Meta,
    39 ConfirmMap: Meta,
    254 ExchangeTokenKeys: Meta,
    147 FindBlocks: Meta,
    191 ReportLeap: Meta,
    227 WantPass: Meta,
    228 Reconcile: Meta,
    229 ListSuspects: Meta,
    165 GetBookmark: Admin,
    166 FindPurged: Meta,
    167 GetLongJoin: Meta,
    215 HoldHistory: Meta,
    124 FindListSerials: Meta,
    196 ShareSlots: Meta,
    216 ShortOfRoom: Meta,
    149 GetStrain: Meta,

    // Quotas.
    205 GetRoom: Reader,
    206 ListQuotas: Reader,
    207 ListOwners: Reader,
    208 PurgeHistory: Writer,
    209 ReserveRoom: Meta,
    210 EndReservation: Meta,
    211 RefreshLedger: Meta,
    212 PostRooms: Meta,
    213 GetFacts: Meta,
    214 SendLabels: Meta,
    219 SumQuotas: Meta,
    220 SumOwners: Meta,
    221 SumAccounts: Meta,
    222 ListSubdirectories: Meta,
    223 FindOpen: Meta,
    225 GetLabel: Meta,
    226 FindOpenAt: Meta,
    151 ListHistory: Meta,
    152 GetLineage: Meta,
    153 GetWhereabouts: Meta,
    154 LogUsage: Meta,
    155 SettleWrite: Meta,
    156 ListReservations: Meta,

    // Directory policies.
    162 GetPolicies: Reader,
    163 ListPolicies: Reader,
    164 FindCopies: Reader,
    168 FindForeign: Meta | Storage,
    169 CopyOut: Admin,
    172 GetOwnPolicies: Meta,
    174 SendPolicyLabels: Meta,
    175 WidenFiles: Meta,
    177 WidenDirectory: Reader,
    188 UsesPolicies: Meta,
    190 MendLabels: Meta,

    // Snapshots: 230 to 245.
    230 FindSnapshot: Reader,
    231 ListSnapshots: Reader,
    232 ReadSnapshot: Reader,
    233 AwaitSnapshot: Writer,
    234 CopyDir: Meta,
    235 SnapshotStep: Meta,
    236 ReadManifest: Meta,
    237 GetSnapshot: Meta,
    238 GetStandings: Meta,
    239 ListParts: Meta,
    240 UpdateCatalog: Meta,
    241 AreIdsUnused: Meta,
    242 FindUnheld: Admin,
    243 GetCatalogChange: Reader,
    197 RecountUsage: Admin,

    // The time, from any metadata node.
    28 ReadClock: Reader | Storage,

    // Consensus: 30 to 38.
    30 Envelope: Meta,
    31 Ask: Meta,
    32 Bootstrap: Admin,
    36 BriefWitness: Meta,
    37 AskWitness: Meta,
    38 TellWitness: Meta,
    160 SetTrust: Admin,
    161 AskCommitted: Meta,

    // Changing the primary region.
    180 GetStanding: Admin,
    181 PauseWrites: Admin,
    182 Fence: Admin,
    183 Propose: Admin,
    184 Conclude: Admin,
    185 RenewPrimaryLease: Meta,
    186 GoAlone: Admin,
    179 HasSuccessor: Meta,

    // Background work: 40 to 59.
    40 Chores: Meta | Storage,
    41 Upkeep: Meta | Storage,
    101 GiveUp: Writer,
    42 Fates: Admin | Storage,
    157 ListHeld: Meta | Storage,
    158 FindFenced: Meta | Storage,
    43 Inspect: Admin,
    47 ErasuresDropped: Meta | Storage,
    48 AreReplicated: Reader,
    49 ListRecords: Meta | Storage,
    50 CopySpan: Meta | Storage,
    55 ChangedSites: Writer | Storage,
    56 ConfirmDisks: Admin,
    57 ListDoubts: Reader,
    59 PassEpoch: Meta | Storage,
    117 FindTails: Meta,
    118 AreKept: Meta,

    // The registry: 60 to 79.
    60 SetMap: Admin,
    61 GetVolumes: Reader | Storage,
    62 OpenVolumes: Writer,
    63 Health: Reader,
    64 Heartbeat: Meta | Storage,
    65 VolumeChanges: Admin | Storage,
    66 ListDisks: Admin | Storage,
    67 Drain: Admin,
    178 GetDrainTicket: Admin,
    68 Succeed: Meta | Storage,
    70 ListRevoked: Admin | Storage,
    217 Revoke: Admin | Storage,
    71 ListGenerations: Admin | Storage,
    73 ProbedHealth: Reader,
    74 ConfirmSite: Meta | Storage,
    75 AcceptDisks: Admin,
    76 ListLosses: Admin | Storage,
    77 ReportLosses: Meta | Storage,
    78 GetCalendar: Reader,
    79 Summons: Meta,
    203 GetVolume: Reader | Storage,
    204 NameRack: Meta | Storage,

    // Storage nodes: 80 and up.
    80 WriteBlock: Writer | Storage,
    81 ReadBlock: Reader | Storage,
    82 FetchBlock: Reader | Storage,
    83 ReportDamage: Reader | Storage,
    84 ReplaceBlock: Meta | Storage,
    85 EnforceEpoch: Meta | Storage,
    86 ListBlocks: Meta | Storage,
    189 ListVolumes: Meta,
    87 EraseBlocks: Meta | Storage,
    90 ConfirmBlock: Writer | Storage,
    91 TryReadBlock: Reader | Storage,
    92 BorrowBlock: Reader | Storage,
    140 FindMetadata: Reader | Storage,
    93 IsRolledBack: Meta | Storage,
    94 IsChecked: Meta | Storage,
    95 FillBlock: Meta | Storage,
    96 GetCopyRate: Reader,
    97 AreNamed: Meta | Storage,
    98 VerifyBlock: Admin | Storage,
    99 SiftRecords: Meta | Storage,
    187 LookForLost: Reader,
    123 LastCopied: Reader,
    129 ConfirmBlocks: Meta | Storage,
    130 ReadBlocks: Meta | Storage,
    131 WriteBlocks: Meta | Storage,
    132 ReadBehindUsers: Meta | Storage,
    137 RelayCopies: Writer,
    138 RelayRead: Reader,

    // Backups. Storage nodes answer the last two.
    141 ScanDirs: Admin,
    142 ScanEntries: Admin,
    143 ScanTails: Admin,
    144 ScanRecords: Admin,
    145 ReadKeptBlock: Admin,
    146 FindKeptBlocks: Admin,

    // Slices of records. Storage nodes answer the last two.
    133 GetSlice: Reader | Storage,
    134 IsSliceReplicated: Reader,
    135 ReadSlice: Reader,
    136 ReportSliceDamage: Reader,
}

impl Method {
    /// The calls that find one entry.
    pub const LOOKUPS: [Method; 4] =
        [Method::Lookup, Method::LookupByPath, Method::NotedLookup, Method::NotedLookupByPath];

    /// Whether this call may be sent as a datagram. It may run twice, and it is answered promptly.
    pub fn may_go_by_datagram(self) -> bool {
        use Method::*;
        Method::LOOKUPS.contains(&self)
            || matches!(self, Resolve | StatDir | List | GetLayout | ListByPath | Ask | Note)
    }

    /// Whether a holder of `role` may make this call.
    pub fn allows(self, role: &Role) -> bool {
        let held = match role {
            Role::ReadOnly(_) => Rank::Reader,
            Role::User(_) | Role::Host => Rank::Writer,
            Role::Admin => Rank::Admin,
            Role::Meta(_) => Rank::Meta,
            Role::Storage(..) => return self.names(role),
        };
        held >= self.rank()
    }
}
