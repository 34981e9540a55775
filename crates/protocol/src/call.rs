//! Every call there is, and who may make it.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Role;

/// A request that a node answers.
pub trait Call: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Its number on the wire, and who may send it.
    const METHOD: Method;
    /// The answer, unless the call ends in a [`Failure`](crate::Failure).
    type Reply: Serialize + DeserializeOwned + Send + 'static;
}

/// `call!(Lookup => Reply)` makes `Lookup` the [`Call`] for the [`Method`] of the same name.
#[macro_export]
macro_rules! call {
    ($request:ident => $reply:ty) => {
        impl $crate::Call for $request {
            const METHOD: $crate::Method = $crate::Method::$request;
            type Reply = $reply;
        }
    };
}

/// The least credential that a call needs. Each may do all that those before it may.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Reader,
    Writer,
    Admin,
    Node,
}

macro_rules! methods {
    ($($number:literal $name:ident: $rank:ident,)*) => {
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
        }
    };
}

methods! {
    // Any metadata node. Storage nodes answer the last two as well.
    1 Hello: Reader,
    2 Status: Reader,
    3 Instant: Reader,
    4 CatchUp: Reader,
    5 Vouch: Admin,
    6 FoundEmpty: Admin,
    7 AskPast: Node,
    9 Vitals: Admin,

    // The tree.
    10 Resolve: Reader,
    11 Lookup: Reader,
    12 StatDir: Reader,
    13 List: Reader,
    14 ListRemoved: Reader,
    15 GetLayout: Reader,
    16 Mutate: Writer,
    17 LookupByPath: Reader,
    18 ListByPath: Reader,
    19 Trace: Node,

    // Between metadata nodes.
    20 Steps: Node,
    21 LogTime: Node,
    22 WantSeals: Node,
    23 Tide: Node,
    24 RegionMark: Node,
    25 PassSteps: Node,
    29 Wave: Node,

    // Consensus: 30 to 39.
    30 Envelope: Node,
    31 Ask: Node,

    // Background work: 40 to 59.
    40 Chores: Node,
    41 Upkeep: Node,
    42 Fates: Admin,
    43 Inspect: Admin,
    50 CopySpan: Node,

    // The registry: 60 to 79.
    60 SetMap: Admin,
    61 GetVolumes: Reader,
    62 OpenVolumes: Writer,
    63 Health: Reader,
    64 Heartbeat: Node,
    65 VolumeChanges: Admin,
    66 ListDisks: Admin,
    67 Drain: Admin,
    68 Succeed: Node,
    69 Release: Node,
    70 ListRevoked: Admin,
    79 Summons: Node,

    // Storage nodes: 80 and up.
    80 WriteBlock: Writer,
    81 ReadBlock: Reader,
    82 FetchBlock: Reader,
    83 ReportDamage: Reader,
    84 ReplaceBlock: Node,
    85 EnforceEpoch: Node,
    86 ListBlocks: Node,
    87 EraseBlocks: Node,
    88 ReportLeftover: Writer,
    90 ConfirmBlock: Node,
    91 TryReadBlock: Reader,
    92 BorrowBlock: Reader,
}

impl Method {
    /// Whether a holder of `role` may make this call.
    pub fn allows(self, role: &Role) -> bool {
        let held = match role {
            Role::ReadOnly(_) => Rank::Reader,
            Role::User(_) | Role::Host => Rank::Writer,
            Role::Admin => Rank::Admin,
            Role::Node(_) => Rank::Node,
        };
        held >= self.rank()
    }
}
