//! What is kept on the disks, and under which keys.
//!
//! In the store, `0, group` holds a [`Checkpoint`], and `1, group, generation` is the prefix of a
//! state. A snapshot is written under a new generation, and becomes the state when a checkpoint
//! names it. The data directory's format version covers all of this.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, Store};
use tidewater_protocol::codec::Added;
use tidewater_protocol::{GroupId, NodeId, Time, codec};

use crate::history::Landmarks;
use crate::members::Members;
use crate::message::{MAX_NUMBER, Position};
use crate::node::StoredSerials;
use crate::{Placement, WalWriteId};

/// The host leaves this key in the store, and all that start with it, to the server that uses it.
pub const SERVER_KEY: &[u8] = &[2];

/// Where the log of a founder starts.
pub const FOUNDING: Position = Position { term: 1, index: 1 };

const CHECKPOINTS: u8 = 0;
const STATES: u8 = 1;

pub const CHECKPOINT_KEYS: Range<Bytes> =
    Bytes::from_static(&[CHECKPOINTS])..Bytes::from_static(&[STATES]);

/// Each snapshot takes one generation, so no replica comes near this, and those below have successors.
const MAX_GENERATION: u32 = 1 << 31;

/// The header of the log.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Header {
    /// Names the write that it came with.
    pub mark: WalWriteId,
    /// The volatile high-water mark that the writing process found at its start.
    pub found_mark: Option<WalWriteId>,
    /// The nonce of the last process that could not be sure of this log. A proof lasts for one
    /// lineage, so starting a new one makes every replica unproven.
    pub lineage: u64,
    /// A nonce that changes whenever a process learns that this log has lost writes, or zero.
    pub loss: u64,
    /// The node's clock, which is past every time that it has helped to seal.
    pub clock: Time,
    /// The latest seals of the groups in which it is a learner.
    pub seals: Vec<(GroupId, Seal)>,
    /// How far this log has come, and those of the other voters (see `node/serials.rs`).
    pub serials: StoredSerials,
    /// Written by format 13, for its suspension of dead voters. It is never read.
    pub unused_silences: Vec<(NodeId, Duration)>,
    /// The peers that had a diverged replica when they were last heard.
    pub diverged: Vec<NodeId>,
    /// Whether its write began before the one before had synced its high-water mark.
    #[serde(default, with = "Added::<2200>")]
    pub overlaps: bool,
    /// How many epochs had ended, as far as its process knew.
    #[serde(default, with = "Added::<3200>")]
    pub endings: u16,
}

/// A group's record in the log.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Record {
    pub term: u64,
    pub vote: u64,
    pub commit: u64,
    /// The last entry that was cut, then the first entry of each later term.
    pub terms: Vec<Position>,
    pub last_index: u64,
    /// Nothing while the replica is unproven (see `replica/proof.rs`).
    pub proof: Option<Proof>,
    /// The header's `loss` when this was written. If the header's is another by now, the log has
    /// lost writes since.
    pub loss: u64,
    /// Whether the replica had yet to get back what was lost, then or earlier.
    pub has_lost: bool,
    /// Whether it has committed entries that its group has given up (see `replica/divergence.rs`).
    pub has_diverged: bool,
}

impl Record {
    /// Decodes a record, and checks that it describes a log.
    pub fn decode(bytes: &[u8]) -> Result<Record, KvError> {
        let record: Record = decode(bytes)?;
        let end = Position { term: MAX_NUMBER, index: record.last_index };
        let runs = record.terms.iter().chain(std::iter::once(&end));
        let is_sound = record.term.max(record.last_index) < MAX_NUMBER
            && runs.is_sorted_by(|a, b| a.term < b.term && a.index <= b.index);
        if is_sound { Ok(record) } else { Err(KvError(format!("{record:?} makes no sense"))) }
    }
}

/// Says that a replica may vote and be counted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    /// It is valid only while the header has the same.
    pub lineage: u64,
    /// It may have forgotten entries up to here, so it helps to elect no log that ends earlier.
    pub floor: Position,
}

/// Says that each entry after `index`, which is committed, is later than `time`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    pub index: u64,
    pub time: Time,
}

/// How far a state has come. The default is that of a blank replica, which has no state.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Applied {
    pub position: Position,
    pub time: Time,
    pub members: Members,
    pub landmarks: Landmarks,
}

impl Applied {
    /// Founders start after an entry that no log holds, so anyone else needs a snapshot, and learns
    /// the members from it.
    pub fn founding(placement: Placement) -> Applied {
        let members = Members { term: FOUNDING.term, index: FOUNDING.index, placement };
        Applied { position: FOUNDING, time: Time::ZERO, members, landmarks: Landmarks::default() }
    }
}

/// A group's record in the store.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Checkpoint {
    pub applied: Applied,
    pub generation: u32,
}

impl Checkpoint {
    /// Decodes a checkpoint, and checks that a replica can start from it.
    pub fn decode(bytes: &[u8]) -> Result<Checkpoint, KvError> {
        let checkpoint: Checkpoint = decode(bytes)?;
        let Applied { position: Position { term, index }, members, .. } = &checkpoint.applied;
        let is_sound = *term.max(index) < MAX_NUMBER
            && (*term == 0) == (*index == 0)
            && (members.placement.is_valid() || members.placement.nodes().next().is_none())
            && checkpoint.generation < MAX_GENERATION;
        if is_sound {
            Ok(checkpoint)
        } else {
            Err(KvError(format!("{checkpoint:?} makes no sense")))
        }
    }
}

pub fn checkpoint_key(group: GroupId) -> Bytes {
    [&[CHECKPOINTS][..], &group_bytes(group)].concat().into()
}

pub fn state_prefix(group: GroupId, generation: u32) -> Bytes {
    [&[STATES][..], &group_bytes(group), &generation.to_be_bytes()].concat().into()
}

/// Where a group's state is kept until its replica first installs a snapshot.
pub fn first_state_prefix(group: GroupId) -> Bytes {
    state_prefix(group, Checkpoint::default().generation)
}

pub fn state_keys(group: GroupId, generation: u32) -> Range<Bytes> {
    state_prefix(group, generation)..state_prefix(group, generation + 1)
}

fn group_bytes(group: GroupId) -> [u8; 2] {
    u16::try_from(group.number()).expect("there are at most a few thousand groups").to_be_bytes()
}

pub fn group_in(key: &[u8]) -> Option<GroupId> {
    GroupId::from_number(u16::from_be_bytes(key.get(1..3)?.try_into().ok()?).into())
}

fn generation_in(key: &[u8]) -> Option<u32> {
    Some(u32::from_be_bytes(key.get(3..7)?.try_into().ok()?))
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, KvError> {
    codec::decode(bytes).map_err(|error| KvError(error.to_string()))
}

fn strange(key: &[u8]) -> KvError {
    KvError(format!("the key {key:?} belongs to no group"))
}

/// Every group's checkpoint.
pub fn checkpoints(store: &dyn Store) -> Result<Vec<(GroupId, Checkpoint)>, KvError> {
    let pairs = store.scan(&[CHECKPOINTS], &[STATES]);
    let read = |(key, value): (Bytes, Bytes)| {
        Ok((group_in(&key).ok_or_else(|| strange(&key))?, Checkpoint::decode(&value)?))
    };
    pairs.map(|pair| read(pair?)).collect()
}

/// Every generation that has any keys.
pub fn generations(store: &dyn Store) -> Result<Vec<(GroupId, u32)>, KvError> {
    let (mut found, mut from) = (Vec::new(), Bytes::from_static(&[STATES]));
    while let Some((key, _)) = store.scan(&from, &[STATES + 1]).next().transpose()? {
        let named = group_in(&key).zip(generation_in(&key).filter(|&it| it < MAX_GENERATION));
        let (group, generation) = named.ok_or_else(|| strange(&key))?;
        found.push((group, generation));
        from = state_keys(group, generation).end;
    }
    Ok(found)
}

#[cfg(test)]
tidewater_formats::pin!(Metadata: |samples| {
    samples.of::<Header>().of::<Record>();
    for group in [GroupId::Coordinator, GroupId::Registry, tidewater_formats::example()] {
        samples.after::<Checkpoint>(&format!("checkpoint of {group}"), &checkpoint_key(group));
        samples.bytes(&format!("state of {group}"), state_prefix(group, 7));
    }
});

#[test]
fn what_decodes_but_makes_no_sense_is_a_fault() {
    let at = |term, index| Position { term, index };
    let record = |terms: &[Position], last_index| {
        let record = Record { terms: terms.to_vec(), last_index, ..Record::default() };
        Record::decode(&codec::encode(&record)).is_ok()
    };
    assert!(record(&[], 0) && record(&[at(1, 1), at(3, 2)], 2));
    assert!(!record(&[at(1, 5)], 4) && !record(&[at(3, 1), at(1, 2)], 2) && !record(&[], u64::MAX));

    let checkpoint = |voter, generation| {
        let voters = [tidewater_protocol::NodeId(voter)].into();
        let applied = Applied::founding(Placement { voters, ..Placement::default() });
        Checkpoint::decode(&codec::encode(&Checkpoint { applied, generation })).is_ok()
    };
    assert!(checkpoint(1, 0) && !checkpoint(0, 0) && !checkpoint(1, u32::MAX));
}
