//! The three state machines, as the one type that the host replicates.

use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewater_kv::{KvError, State};
use tidewater_namespace::shard::Audience;
use tidewater_namespace::{Coordinator, Registry, Shard, coordinator, registry, shard};
use tidewater_protocol::format::Level;
use tidewater_protocol::{ClusterMap, GroupId, Time, codec};

use crate::feed::Feeds;
use crate::levels::{GroupLevel, Levels, Logged};
use crate::reads::ShardIndex;

pub struct Machine {
    pub kind: Kind,
    level: Arc<GroupLevel>,
    /// Only a shard's is used.
    pub index: ShardIndex,
    feeds: Arc<Feeds>,
}

#[allow(clippy::large_enum_variant, reason = "nearly all are shards")]
pub enum Kind {
    Shard(Shard),
    Coordinator(Coordinator),
    Registry(Registry),
}

pub enum Command {
    Shard(Logged<shard::Command>, Audience),
    Coordinator(Logged<coordinator::Command>),
    Registry(Box<Logged<registry::Command>>),
}

pub enum Output {
    Shard(shard::Output),
    Coordinator(coordinator::Output),
    Registry(registry::Output),
}

impl Machine {
    pub fn load(
        group: GroupId,
        map: &ClusterMap,
        levels: &Levels,
        feeds: Arc<Feeds>,
        state: &dyn State,
    ) -> Result<Machine, KvError> {
        let level = levels.of(group);
        level.load(state)?;
        let kind = match group {
            GroupId::Shard(id) => Shard::load(id, map, state).map(Kind::Shard),
            GroupId::Coordinator => Coordinator::load(map.shards, state).map(Kind::Coordinator),
            GroupId::Registry => Registry::load(map, state).map(Kind::Registry),
        };
        feeds.end_calls(|dir| group == map.shards.of(dir).into());
        Ok(Machine { kind: kind?, level, index: ShardIndex::default(), feeds })
    }
}

impl tidewater_consensus::Machine for Machine {
    type Output = Output;
    type Command = Command;

    fn decode(group: GroupId, command: &[u8]) -> Result<Command, KvError> {
        match group {
            GroupId::Shard(_) => decode(command).map(|it| Command::Shard(it, Audience::Proposer)),
            GroupId::Coordinator => decode(command).map(Command::Coordinator),
            GroupId::Registry => decode(command).map(Box::new).map(Command::Registry),
        }
    }

    fn forgo_output(command: &mut Command) {
        if let Command::Shard(_, audience) = command {
            *audience = Audience::Nobody;
        }
    }

    fn is_brief(command: &Command) -> bool {
        match command {
            Command::Shard(logged, _) => logged.command.is_brief(),
            Command::Coordinator(logged) => logged.command.is_brief(),
            Command::Registry(_) => true,
        }
    }

    /// The registry has all of its state in memory.
    fn rehearse(&self, state: &dyn State, now: Time, command: &Command) -> Result<bool, KvError> {
        match (&self.kind, command) {
            (Kind::Shard(it), Command::Shard(logged, audience)) => {
                it.rehearse(state, now, &logged.command, *audience)
            }
            (Kind::Coordinator(it), Command::Coordinator(logged)) => {
                it.rehearse(state, now, &logged.command)
            }
            _ => Ok(true),
        }
    }

    fn apply(
        &mut self,
        state: &mut dyn State,
        index: u64,
        now: &mut Time,
        command: Command,
    ) -> Result<Output, KvError> {
        let level = &self.level;
        match (&mut self.kind, command) {
            (Kind::Shard(it), Command::Shard(Logged { offset, command, raise_to }, audience)) => {
                // A rise to level 1 is in logs that an earlier release has applied, and must do only what it did there.
                let leaves_first = raise_to > Level(1) && level.get() == Level::FIRST;
                level.apply(&mut self.index.watch(state, &self.feeds), raise_to, |state| {
                    if leaves_first {
                        it.begin_counting_links(state, *now)?;
                    }
                    it.apply_for(audience, state, now, offset, command).map(Output::Shard)
                })
            }
            (Kind::Coordinator(it), Command::Coordinator(Logged { offset, command, raise_to })) => {
                level.apply(state, raise_to, |state| {
                    it.apply(state, index, now, offset, command).map(Output::Coordinator)
                })
            }
            (Kind::Registry(it), Command::Registry(logged)) => {
                let Logged { command, raise_to, .. } = *logged;
                level.apply(state, raise_to, |state| {
                    Ok(Output::Registry(it.apply(state, *now, command)))
                })
            }
            _ => unreachable!("both go by the group's id"),
        }
    }

    fn handle_term_jump(&mut self, state: &mut dyn State, time: Time) {
        if let Kind::Shard(it) = &mut self.kind {
            it.handle_term_jump(&mut self.index.watch(state, &self.feeds), time);
        }
    }

    fn safe_time_limit(&self) -> Time {
        if let Kind::Shard(it) = &self.kind { it.safe_time(Time::MAX) } else { Time::MAX }
    }
}

fn decode<C: DeserializeOwned>(command: &[u8]) -> Result<Logged<C>, KvError> {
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

/// A shard together with its index, for a reader.
#[derive(Clone, Copy)]
pub struct WholeMachine(pub tidewater_protocol::ShardId);

impl Group for WholeMachine {
    type Machine = Machine;
    type Command = shard::Command;
    type Output = Output;

    fn id(self) -> GroupId {
        self.0.into()
    }

    fn machine(machine: &Machine) -> &Machine {
        machine
    }

    fn output(output: Output) -> Output {
        output
    }
}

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
                let Kind::$variant(it) = &machine.kind else {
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
