//! The three state machines, as the one type that the host replicates.

use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewater_kv::{KvError, State};
use tidewater_namespace::{Coordinator, Registry, Shard, coordinator, registry, shard};
use tidewater_protocol::{ClusterMap, DateOffset, GroupId, Time, codec};

#[allow(clippy::large_enum_variant, reason = "nearly all are shards")]
pub enum Machine {
    Shard(Shard),
    Coordinator(Coordinator),
    Registry(Registry),
}

pub enum Output {
    Shard(shard::Output),
    Coordinator(coordinator::Output),
    Registry(registry::Output),
}

impl Machine {
    pub fn load(group: GroupId, map: &ClusterMap, state: &dyn State) -> Result<Machine, KvError> {
        match group {
            GroupId::Shard(id) => Shard::load(id, map, state).map(Machine::Shard),
            GroupId::Coordinator => Coordinator::load(map.shards, state).map(Machine::Coordinator),
            GroupId::Registry => Registry::load(map, state).map(Machine::Registry),
        }
    }
}

impl tidewater_consensus::Machine for Machine {
    type Output = Output;

    fn apply(
        &mut self,
        state: &mut dyn State,
        index: u64,
        now: &mut Time,
        command: &[u8],
    ) -> Result<Output, KvError> {
        match self {
            Machine::Shard(it) => {
                let (offset, command) = decode(command)?;
                it.apply(state, now, offset, command).map(Output::Shard)
            }
            Machine::Coordinator(it) => {
                let (offset, command) = decode(command)?;
                it.apply(state, index, now, offset, command).map(Output::Coordinator)
            }
            Machine::Registry(it) => {
                Ok(Output::Registry(it.apply(state, *now, decode(command)?.1)))
            }
        }
    }

    fn handle_leap(&mut self, state: &mut dyn State, time: Time) {
        if let Machine::Shard(it) = self {
            it.handle_leap(state, time);
        }
    }

    fn safe_time_limit(&self) -> Time {
        if let Machine::Shard(it) = self { it.safe_time(Time::MAX) } else { Time::MAX }
    }
}

/// A command is logged with the offset that dates it.
fn decode<C: DeserializeOwned>(command: &[u8]) -> Result<(DateOffset, C), KvError> {
    codec::decode(command).map_err(|error| KvError(format!("a log entry is unreadable: {error}")))
}

/// Names a group together with the type of its machine, so that a command cannot go to the wrong
/// kind.
pub trait Group: Copy {
    type Machine;
    type Command: Serialize;
    type Output;

    fn id(self) -> GroupId;
    fn machine(machine: &Machine) -> &Self::Machine;
    fn output(output: Output) -> Self::Output;
}

#[derive(Clone, Copy)]
pub struct TheCoordinator;

#[derive(Clone, Copy)]
pub struct TheRegistry;

macro_rules! group {
    ($name:ty, $variant:ident, $module:ident, $id:expr) => {
        impl Group for $name {
            type Machine = $variant;
            type Command = $module::Command;
            type Output = $module::Output;

            fn id(self) -> GroupId {
                $id(self)
            }

            fn machine(machine: &Machine) -> &$variant {
                let Machine::$variant(it) = machine else {
                    unreachable!("loaded by its group's id")
                };
                it
            }

            fn output(output: Output) -> Self::Output {
                let Output::$variant(it) = output else { unreachable!("loaded by its group's id") };
                it
            }
        }
    };
}

group!(tidewater_protocol::ShardId, Shard, shard, GroupId::Shard);
group!(TheCoordinator, Coordinator, coordinator, |_| GroupId::Coordinator);
group!(TheRegistry, Registry, registry, |_| GroupId::Registry);
