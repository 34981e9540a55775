//! Hostile requests in any order with the steps of transactions, applied to the state machines.
//!
//! A panic or a fault here would stop every replica, at every start. At the end all transactions must
//! finish, and then rows are damaged, which may cause faults but no panic.
#![no_main]

use std::time::Duration;

use bytes::Bytes;
use serde::Deserialize;
use tidewater_fuzz::{Dice, Edit};
use tidewater_kv::{KvError, MemoryState, State, Write};
use tidewater_namespace::coordinator::{self, Driver, Txn};
use tidewater_namespace::registry::{self, DiskLiveness};
use tidewater_namespace::shard::{self, Polled, Query, Reading};
use tidewater_namespace::{Coordinator, Inspection, Registry, Shard, validate};
use tidewater_protocol::read::{List, ListRemoved, Lookup, Resolve, Scope, StatDir, When};
use tidewater_protocol::registry::{Drain, Heartbeat, VolumeChanges};
use tidewater_protocol::txn::Steps;
use tidewater_protocol::upkeep::Task;
use tidewater_protocol::volume::{GetVolumes, OpenVolumes};
use tidewater_protocol::write::{Mutate, Onto, Op};
use tidewater_protocol::{
    ClusterMap, DateOffset, DirId, Entry, File, GroupId, Place, RegionId, Resolved, ShardId, Time,
    User,
};
use tidewater_simulator::cluster::Shape;

const SHARDS: usize = 2;

#[derive(Deserialize)]
enum Event {
    Mutate(Mutate),
    /// The same, and all transactions then finish.
    Complete(Mutate),
    Deliver,
    DeliverAgain(usize),
    Advance,
    Restart,
    Prune(Time),
    /// A save onto the version that its name holds. Drawn versions match none.
    SaveOnto(Mutate, u8),
    /// Releases the held versions whose bits are set.
    Release(usize, u8),
    ExpireChores(usize, Time),
    RetireRegion(usize, RegionId),
    Upkeep(usize, Task),
    Wait(u16),
    Read(Read),
    Registry(registry::Command),
    Hear(Heartbeat),
    Plan(u64),
}

#[derive(Deserialize)]
enum Read {
    Lookup(Lookup),
    StatDir(StatDir),
    List(List),
    ListRemoved(ListRemoved),
    Resolve(Resolve),
    Inspect(Bytes),
    /// The extents of a file's tail, from an offset.
    Extents(Place, u64),
    StorageView(GetVolumes, OpenVolumes, VolumeChanges, Drain),
}

#[derive(Default)]
struct Replica {
    state: MemoryState,
    now: Time,
}

/// Shards and the registry are loaded for each use, so their rows are always read back.
struct Groups {
    map: ClusterMap,
    shards: [Replica; SHARDS],
    coordinator: (Coordinator, Replica),
    registry: MemoryState,
    census: DiskLiveness,
    driver: Driver,
    delivered: Vec<Steps>,
    entries: u64,
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (mut dice, mut groups) = (Dice::new(input), Groups::new());
    let (damage, read) = ((dice.place(), Edit::draw(&mut dice)), dice.draw());
    while dice.has_more() {
        dice.draw().into_iter().for_each(|event| groups.handle(event).unwrap());
    }
    groups.finish().unwrap();
    groups.damage(damage);
    _ = Coordinator::load(groups.map.shards, &groups.coordinator.1.state);
    read.into_iter().for_each(|read| _ = groups.read(read));
});

impl Groups {
    fn new() -> Groups {
        let shape = Shape { regions: 2, voters: 1, learners: 1, ..Shape::default() };
        let map = Shape { shards: SHARDS as u16, storage_nodes: 6, ..shape }.map();
        let (mut coordinator, mut entries) = (Replica::default(), 0);
        let (machine, driver) = take_over(&map, &mut coordinator, &mut entries).unwrap();
        let coordinator = (machine, coordinator);
        let (shards, registry, census, delivered) = Default::default();
        Groups { map, shards, coordinator, registry, census, driver, delivered, entries }
    }

    fn handle(&mut self, event: Event) -> Result<(), KvError> {
        match event {
            Event::Mutate(request) => self.mutate(request)?,
            Event::Complete(request) => self.mutate(request).and_then(|()| self.finish())?,
            Event::Deliver => _ = self.deliver()?,
            Event::DeliverAgain(number) => {
                if let Some(steps) = self.delivered.get(number).cloned() {
                    self.on_shard(steps.shard.0.into(), shard::Command::Steps(steps))?;
                }
            }
            Event::Advance => _ = self.advance()?,
            Event::Restart => {
                (self.coordinator.0, self.driver) =
                    take_over(&self.map, &mut self.coordinator.1, &mut self.entries)?;
            }
            Event::Prune(until) => {
                self.on_coordinator(coordinator::Command::Prune)?;
                (0..SHARDS)
                    .try_for_each(|id| self.on_shard(id, shard::Command::Prune(until)).map(drop))?;
            }
            Event::SaveOnto(mut request, how) => {
                if let Op::Save { at, onto, .. } = &mut request.op
                    && let Some(version) = self.file(at)?.map(|file| file.version())
                {
                    let ways =
                        [Onto::Follow(version), Onto::Extend(version), Onto::Append(Some(version))];
                    *onto = ways[usize::from(how) % ways.len()];
                }
                self.mutate(request)?
            }
            Event::Release(id, bits) => {
                let id = id % SHARDS;
                let held = self.shard(id)?.held(&self.shards[id].state, None)?.into_iter();
                let chosen = held.zip(0..8).filter(|(_, bit)| bits >> bit & 1 == 1);
                self.on_shard(
                    id,
                    shard::Command::Release(chosen.map(|it| it.0.version).collect()),
                )?;
            }
            Event::ExpireChores(id, time) => {
                _ = self.on_shard(id % SHARDS, shard::Command::ExpireChores(time))?
            }
            Event::RetireRegion(id, region) => {
                _ = self.on_shard(id % SHARDS, shard::Command::RetireRegion(region))?
            }
            Event::Upkeep(id, task) => {
                _ = self.on_shard(id % SHARDS, shard::Command::Upkeep(task))?
            }
            Event::Wait(minutes) => {
                let pause = Duration::from_mins(minutes.into());
                let replicas = self.shards.iter_mut().chain([&mut self.coordinator.1]);
                replicas.for_each(|replica| replica.now = replica.now + pause);
            }
            Event::Read(read) => self.read(read)?,
            Event::Registry(command) => {
                self.registry()?.apply(&mut self.registry, self.coordinator.1.now, command);
            }
            Event::Hear(heartbeat) => _ = self.census.hear(&self.map, &heartbeat),
            Event::Plan(random) => {
                let mut registry = self.registry()?;
                registry.tick(&mut self.census);
                let plan = registry::Command::Amend(registry.survey(&self.census).plan(random));
                registry.apply(&mut self.registry, self.coordinator.1.now, plan);
            }
        }
        Ok(())
    }

    fn mutate(&mut self, request: Mutate) -> Result<(), KvError> {
        match request.group(self.map.shards) {
            _ if validate(&request, &self.map).is_err() => Ok(()),
            GroupId::Shard(id) => {
                self.on_shard(id.0.into(), shard::Command::write(request.split().0)).map(drop)
            }
            _ => {
                let (coordinator, Replica { state, now }) = &self.coordinator;
                let txn = Txn::new(request.split().0, DirId(1));
                self.driver.handle_request(coordinator, state, *now, txn)
            }
        }
    }

    /// Takes one batch to its shard, if there is one.
    fn deliver(&mut self) -> Result<bool, KvError> {
        let Some(&shard) = self.driver.ready().first() else { return Ok(false) };
        let steps = self.driver.take_steps(shard, &mut 0);
        let output = self.on_shard(steps.shard.0.into(), shard::Command::Steps(steps.clone()))?;
        let shard::Output::Votes(votes) = output else { panic!("{output:?}") };
        self.delivered.push(steps.clone());
        self.driver.handle_votes(steps, votes);
        Ok(true)
    }

    fn advance(&mut self) -> Result<bool, KvError> {
        let Some(command) = self.driver.poll_command() else { return Ok(false) };
        self.on_coordinator(command).map(|()| true)
    }

    /// A livelock shows as a timeout.
    fn finish(&mut self) -> Result<(), KvError> {
        while self.advance()? | self.deliver_to_each()? {}
        assert_eq!(self.coordinator.0.unsettled(), 0, "a transaction is stuck");
        assert!(self.driver.is_idle(), "a transaction is stuck before its decision");
        (0..SHARDS).try_for_each(|id| self.shard(id).map(|shard| assert_eq!(shard.intents(), 0)))
    }

    fn deliver_to_each(&mut self) -> Result<bool, KvError> {
        (0..SHARDS).try_fold(false, |any, _| Ok(any | self.deliver()?))
    }

    fn read(&self, read: Read) -> Result<(), KvError> {
        let Replica { state, now } = &self.coordinator.1;
        match read {
            Read::Lookup(query) => self.query(query),
            Read::StatDir(query) => self.query(query),
            Read::List(query) => self.query(query),
            Read::ListRemoved(query) => self.query(query),
            Read::Resolve(call) => {
                coordinator::resolve(state, &call.user, &call.names, *now).map(drop)
            }
            Read::Inspect(from) => {
                let page =
                    || Inspection::new(if from.len() == 1 { Bytes::new() } else { from.clone() });
                coordinator::inspect(state, &mut page())?;
                self.shard(0)?.inspect(&self.shards[0].state, RegionId(1), &mut page())
            }
            Read::Extents(at, offset) => {
                let Some(tail) = self.file(&at)?.and_then(|file| file.tail) else { return Ok(()) };
                let id = usize::from(tail.id.home().0) % SHARDS;
                self.shard(id)?.files().extents(&self.shards[id].state, tail, offset).map(drop)
            }
            Read::StorageView(get, open, changes, drain) => {
                let registry = self.registry()?;
                let survey = registry.survey(&self.census);
                _ = (survey.volumes(&get), survey.opening(&open, 1), survey.changes(&changes));
                _ = (
                    survey.health(get.region, open.region, &Default::default()),
                    survey.disks(get.region),
                );
                _ = survey.check_drain(&drain);
                Ok(())
            }
        }
    }

    fn query(&self, query: impl Query) -> Result<(), KvError> {
        let id = usize::from(self.map.shards.of(query.scope().dir.id).0);
        let Replica { state, now } = &self.shards[id];
        Reading::new(query.scope().when).poll(&query, &self.shard(id)?, state, *now).map(drop)
    }

    /// The file at a place, unless an intent is in the way.
    fn file(&self, at: &Place) -> Result<Option<File>, KvError> {
        let id = usize::from(self.map.shards.of(at.dir.id).0);
        let Replica { state, now } = &self.shards[id];
        let (when, dir) = (When::Latest { seen: Time::ZERO }, Resolved::handle(at.dir.id));
        let query = Lookup {
            scope: Scope { user: User::ROOT, when, dir },
            name: at.name.clone(),
            is_of_walk: false,
        };
        Ok(match Reading::new(when).poll(&query, &self.shard(id)?, state, *now)? {
            Polled::Ready(answer) => match answer.value.map(|found| found.entry) {
                Ok(Entry::File(file)) => Some(file),
                _ => None,
            },
            _ => None,
        })
    }

    /// Damages the key or the value of one row in each group.
    fn damage(&mut self, (number, edit): (usize, Edit)) {
        let replicas = self.shards.iter_mut().chain([&mut self.coordinator.1]);
        for state in replicas.map(|replica| &mut replica.state).chain([&mut self.registry]) {
            let rows: Vec<_> = state.scan(&[], &[u8::MAX]).flatten().collect();
            match rows.get(number / 2 % rows.len().max(1)).cloned() {
                Some((key, value)) if number % 2 == 0 => {
                    state.write(&key, Write::Put(&edit.apply(&value)))
                }
                Some((key, value)) => state.write(&edit.apply(&key), Write::Put(&value)),
                None => {}
            }
        }
    }

    fn shard(&self, id: usize) -> Result<Shard, KvError> {
        Shard::load(ShardId(id as u16), &self.map, &self.shards[id].state)
    }

    fn registry(&self) -> Result<Registry, KvError> {
        Registry::load(&self.map, &self.registry)
    }

    fn on_shard(&mut self, id: usize, command: shard::Command) -> Result<shard::Output, KvError> {
        let mut shard = self.shard(id)?;
        let Replica { state, now } = &mut self.shards[id];
        *now = now.next();
        shard.apply(state, now, DateOffset::default(), command)
    }

    fn on_coordinator(&mut self, command: coordinator::Command) -> Result<(), KvError> {
        let (coordinator, Replica { state, now }) = &mut self.coordinator;
        (self.entries, *now) = (self.entries + 1, now.next());
        match coordinator.apply(state, self.entries, now, DateOffset::default(), command)? {
            coordinator::Output::Advanced(verdicts) => {
                self.driver.handle_verdicts(verdicts);
                self.driver.move_up(state)
            }
            _ => Ok(()),
        }
    }
}

fn take_over(
    map: &ClusterMap,
    Replica { state, now }: &mut Replica,
    entries: &mut u64,
) -> Result<(Coordinator, Driver), KvError> {
    let mut coordinator = Coordinator::load(map.shards, state)?;
    (*entries, *now) = (*entries + 1, now.next());
    match coordinator.apply(
        state,
        *entries,
        now,
        DateOffset::default(),
        coordinator::Command::TakeOver { term: 1 },
    )? {
        coordinator::Output::TookOver(driver) => Ok((coordinator, *driver)),
        output => panic!("{output:?}"),
    }
}
