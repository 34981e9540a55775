//! What the entries of a group's log hold.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_protocol::{NodeId, Time, codec};

use crate::Placement;

/// What an entry holds. The entry that opens a term holds nothing at all.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Payload {
    /// Changes the part of one node. Format 13 also logged some that change none. It must stay the first variant: [`Payload::changes_members`]
    /// goes by its tag.
    Members(Placement),
    /// Proves the replica of the process that drew `boot`.
    Proof { node: NodeId, boot: u64 },
    /// For the machine, with the leader's clock when it was logged.
    Command(Time, Bytes),
}

impl Payload {
    /// Tells from an entry's data, without decoding it.
    pub fn changes_members(data: &[u8]) -> bool {
        data.first() == Some(&0)
    }

    /// Likewise.
    pub fn is_command(data: &[u8]) -> bool {
        data.first() == Some(&2)
    }

    /// The parts of a [`Payload::Command`], without a copy.
    pub fn command(data: &[u8]) -> Option<(Time, &[u8])> {
        Payload::is_command(data).then(|| codec::decode_borrowed(&data[1..]))?
    }

    /// The time in an entry's data, if it has one.
    pub fn stamp(data: &[u8]) -> Option<Time> {
        Payload::command(data).map(|(stamp, _)| stamp)
    }
}

#[cfg(test)]
tidewater_formats::pin!(Wire, Metadata: |samples| _ = samples.of::<Payload>());
