//! What is kept on the disks, and under which keys.
//!
//! In the store, `0, group` holds a [`Checkpoint`], and `1, group, generation` is the prefix of a
//! state. A snapshot is written under a new generation, and becomes the state when a checkpoint
//! names it. The data directory's format version covers all of this.

use std::ops::Range;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidewater_protocol::{GroupId, Time, codec};
use tidewater_store::{Fault, Store};

use crate::members::Members;
use crate::message::Position;
use crate::{Mark, Placement};

const CHECKPOINTS: u8 = 0;
const STATES: u8 = 1;

/// The header of the log.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Header {
    /// Names the write that it came with.
    pub mark: Mark,
    /// The nonce of the last process that could not be sure of this log. A proof lasts for one
    /// lineage, so starting a new one makes every replica unproven.
    pub lineage: u64,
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
    pub proof: Option<Proof>,
}

/// Says that a replica may vote and be counted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    pub lineage: u64,
    /// It may have forgotten entries up to here, so it helps to elect no log that ends earlier.
    pub floor: Position,
}

/// How far a state has come. The default is that of a blank replica, which has no state.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Applied {
    pub position: Position,
    pub time: Time,
    pub members: Members,
}

impl Applied {
    /// Founders start after an entry that no log holds, so anyone else needs a snapshot, and learns
    /// the members from it.
    pub fn founding(placement: Placement) -> Applied {
        let position = Position { term: 1, index: 1 };
        Applied { position, time: Time::ZERO, members: Members { index: 1, placement } }
    }
}

/// A group's record in the store.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Checkpoint {
    pub applied: Applied,
    pub generation: u32,
}

pub fn checkpoint_key(group: GroupId) -> Bytes {
    [&[CHECKPOINTS][..], &group_bytes(group)].concat().into()
}

pub fn state_prefix(group: GroupId, generation: u32) -> Bytes {
    [&[STATES][..], &group_bytes(group), &generation.to_be_bytes()].concat().into()
}

pub fn state_keys(group: GroupId, generation: u32) -> Range<Bytes> {
    state_prefix(group, generation)..state_prefix(group, generation + 1)
}

fn group_bytes(group: GroupId) -> [u8; 2] {
    u16::try_from(group.number()).expect("there are at most a few thousand groups").to_be_bytes()
}

fn group_in(key: &[u8]) -> Option<GroupId> {
    GroupId::from_number(u16::from_be_bytes(key.get(1..3)?.try_into().ok()?).into())
}

fn generation_in(key: &[u8]) -> Option<u32> {
    Some(u32::from_be_bytes(key.get(3..7)?.try_into().ok()?))
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Fault> {
    codec::decode(bytes).map_err(|error| Fault(error.to_string()))
}

fn strange(key: &[u8]) -> Fault {
    Fault(format!("the key {key:?} belongs to no group"))
}

/// Every group's checkpoint.
pub fn checkpoints(store: &dyn Store) -> Result<Vec<(GroupId, Checkpoint)>, Fault> {
    let pairs = store.scan(&[CHECKPOINTS], &[STATES]);
    let read = |(key, value): (Bytes, Bytes)| {
        Ok((group_in(&key).ok_or_else(|| strange(&key))?, decode(&value)?))
    };
    pairs.map(|pair| read(pair?)).collect()
}

/// Every generation that has any keys.
pub fn generations(store: &dyn Store) -> Result<Vec<(GroupId, u32)>, Fault> {
    let (mut found, mut from) = (Vec::new(), Bytes::from_static(&[STATES]));
    while let Some((key, _)) = store.scan(&from, &[STATES + 1]).next().transpose()? {
        let named = group_in(&key).zip(generation_in(&key));
        let (group, generation) = named.ok_or_else(|| strange(&key))?;
        found.push((group, generation));
        from = state_keys(group, generation).end;
    }
    Ok(found)
}
