//! Two shards and a coordinator. Each machine is loaded afresh from its keys for every command and read,
//! so whatever passes here also passes across a restart or a snapshot at any point.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_kv::{KvError, MemoryState, Scan, State, ValueRef, Write};
use tidewater_namespace::coordinator::{self, Driver, Reply, Txn};
use tidewater_namespace::shard::{self, Polled, Query, Reading};
use tidewater_namespace::{Coordinator, Shard};
use tidewater_protocol::codec::Since;
use tidewater_protocol::read::{Answer, List, Lookup, Scope, When};
use tidewater_protocol::registry::StoragePolicy;
use tidewater_protocol::txn::{Steps, Vote};
use tidewater_protocol::write::{
    Condition, Mutate, NewContents, NewFile, Onto, Op, Outcome, RequestId,
};
use tidewater_protocol::{
    ClientId, ClusterId, ClusterMap, DateOffset, DirId, FileId, FsError, Layout, Name, Place,
    Region, RegionId, Resolved, RpcError, ShardId, Span, Time, User, VolumeId,
};

pub const LATEST: When = When::Latest { seen: Time::ZERO };

/// Directories that [`World::new`] makes: `/a` on shard 0 with the root, and `/b` on shard 1.
pub const A: DirId = DirId(10);
pub const B: DirId = DirId(11);

#[derive(Default)]
pub struct Replica {
    pub state: CountingState,
    pub now: Time,
}

/// Counts the rows that are read from it. The start of a scan counts as one too.
#[derive(Default, Clone)]
pub struct CountingState {
    rows: MemoryState,
    read: Cell<usize>,
    /// The keys that have been read, or scanned from, and those that have been written.
    touched: RefCell<BTreeSet<Vec<u8>>>,
    /// Whether a read must be of one of those, since a rehearsal has promised so.
    is_rehearsed: bool,
    /// Whether it gives copies to read, as a store with tombstones does. Their rows are not counted.
    pub detaches: bool,
}

impl CountingState {
    fn note_read(&self, key: &[u8]) {
        self.read.update(|read| read + 1);
        let is_new = self.touched.borrow_mut().insert(key.to_vec());
        assert!(!(is_new && self.is_rehearsed), "no rehearsal has read {}", key.escape_ascii());
    }

    fn rehearse(&mut self, rehearse: impl FnOnce(&dyn State) -> Result<bool, KvError>) {
        self.touched.take();
        self.is_rehearsed = rehearse(self).unwrap();
        self.read.take();
    }
}

impl State for CountingState {
    fn get(&self, key: &[u8]) -> Result<Option<ValueRef<'_>>, KvError> {
        self.note_read(key);
        self.rows.get(key)
    }

    fn get_in_memory(&self, _: &[u8]) -> Option<Option<ValueRef<'_>>> {
        None
    }

    fn scan(&self, from: &[u8], to: &[u8]) -> Scan<'_> {
        // Only an assertion of debug builds scans for a directory.
        self.touched.borrow_mut().extend(from.starts_with(b"d").then(|| from.to_vec()));
        self.note_read(from);
        Box::new(self.rows.scan(from, to).inspect(|_| self.read.update(|read| read + 1)))
    }

    fn write(&mut self, key: &[u8], write: Write) {
        self.touched.get_mut().insert(key.to_vec());
        self.rows.write(key, write);
    }

    fn note_absent(&mut self, key: &[u8]) {
        self.rows.note_absent(key);
    }

    fn detach(&self, _: &[u8]) -> Option<Box<dyn State + Send>> {
        self.detaches.then(|| Box::new(self.rows.clone()) as _)
    }
}

/// How many rows the shards have read: in all, and at most for one command or one step of a read.
#[derive(Clone, Copy, Default)]
pub struct RowsRead {
    pub total: usize,
    pub most: usize,
}

pub struct World {
    pub map: ClusterMap,
    pub shards: [Replica; 2],
    pub coordinator: Replica,
    pub leader: Leader,
    entries: u64,
    term_jumps: u64,
    rows_read: Cell<RowsRead>,
}

/// A driver, and the batches of which it has yet to hear the votes.
#[derive(Default)]
pub struct Leader {
    driver: Option<Driver>,
    pub under_way: Vec<Steps>,
}

impl Leader {
    pub fn driver(&mut self) -> &mut Driver {
        self.driver.as_mut().expect("it has taken over")
    }
}

impl World {
    pub fn new() -> World {
        let region = |name: &str| Region::new(name, Vec::new());
        let map = ClusterMap {
            cluster: ClusterId(1),
            version: 1,
            shards: 2.try_into().unwrap(),
            retention: Duration::ZERO,
            care: StoragePolicy::DEV,
            regions: vec![region("east"), region("west")],
            nodes: BTreeMap::new(),
            revoked: Default::default(),
            primary: Default::default(),
            epoch: Default::default(),
            level: Default::default(),
            upgraded_at: None,
        };
        let (shards, coordinator, leader, entries, term_jumps, rows_read) = Default::default();
        let mut world = World { map, shards, coordinator, leader, entries, term_jumps, rows_read };
        world.take_over();
        world.make_dir(DirId::ROOT, "a", A);
        world.make_dir(DirId::ROOT, "b", B);
        world
    }

    pub fn shard(&self, id: usize) -> Shard {
        Shard::load(ShardId(id as u16), &self.map, &self.shards[id].state).unwrap()
    }

    fn load_coordinator(&self) -> Coordinator {
        Coordinator::load(self.map.shards, &self.coordinator.state).unwrap()
    }

    pub fn on_shard(&mut self, id: usize, command: shard::Command) -> shard::Output {
        let followed = self.follow(id, &command);
        let mut shard = self.shard(id);
        let Replica { state, now } = &mut self.shards[id];
        *now = now.next();
        state.rehearse(|state| shard.rehearse(state, *now, &command, shard::Audience::Proposer));
        let output = shard.apply(state, now, DateOffset::default(), command).unwrap();
        state.is_rehearsed = false;
        assert!(followed.is_none_or(|it| it.0 == state.rows && it.1 == *now), "a follower differs");
        self.count_rows(id);
        output
    }

    /// What a replica that gathers no votes makes of steps, if the shard is small enough to copy.
    fn follow(&self, id: usize, command: &shard::Command) -> Option<(MemoryState, Time)> {
        let Replica { state, now } = &self.shards[id];
        if !matches!(command, shard::Command::Steps(_))
            || state.rows.scan(&[], &[u8::MAX]).nth(100).is_some()
        {
            return None;
        }
        let (mut state, mut now) = (state.clone(), now.next());
        let mut shard = Shard::load(ShardId(id as u16), &self.map, &state).unwrap();
        let nobody = shard::Audience::Nobody;
        state.rehearse(|state| shard.rehearse(state, now, command, nobody));
        shard
            .apply_for(nobody, &mut state, &mut now, DateOffset::default(), command.clone())
            .unwrap();
        Some((state.rows, now))
    }

    fn count_rows(&self, id: usize) {
        let (read, RowsRead { total, most }) =
            (self.shards[id].state.read.take(), self.rows_read());
        self.rows_read.set(RowsRead { total: total + read, most: most.max(read) });
    }

    /// What has been read since the last call.
    pub fn rows_read(&self) -> RowsRead {
        self.rows_read.take()
    }

    pub fn on_coordinator(&mut self, command: coordinator::Command) -> coordinator::Output {
        let mut coordinator = self.load_coordinator();
        self.entries += 1;
        let Replica { state, now } = &mut self.coordinator;
        *now = now.next();
        state.rehearse(|state| coordinator.rehearse(state, *now, &command));
        let output = coordinator.apply(state, self.entries, now, DateOffset::default(), command);
        state.is_rehearsed = false;
        output.unwrap()
    }

    pub fn request(&mut self, op: Op) -> Mutate {
        self.entries += 1;
        let first_sent = self.shards.iter().map(|shard| shard.now).max().unwrap();
        let id = RequestId { first_sent, client: ClientId(1), sequence: self.entries };
        Mutate::new(id, User::ROOT, op)
    }

    /// Gives the coordinator a new leader, and returns the old.
    pub fn take_over(&mut self) -> Leader {
        self.take_over_in(1)
    }

    /// Puts the coordinator back to its founding, as from a backup.
    pub fn roll_back_coordinator(&mut self) {
        (self.coordinator.state, self.entries) = Default::default();
    }

    pub fn take_over_in(&mut self, term: u64) -> Leader {
        let output = self.on_coordinator(coordinator::Command::TakeOver { term });
        let coordinator::Output::TookOver(driver) = output else { panic!("{output:?}") };
        std::mem::replace(&mut self.leader, Leader { driver: Some(*driver), under_way: Vec::new() })
    }

    /// Tells a shard that its term has jumped.
    pub fn jump_shards_term(&mut self, id: usize) {
        let mut shard = self.shard(id);
        let Replica { state, now } = &mut self.shards[id];
        shard.handle_term_jump(state, *now);
    }

    /// Begins the leadership that follows a restore, and sees its sweeps through.
    pub fn jump_term(&mut self) {
        self.on_coordinator(coordinator::Command::BreakAllPaths);
        self.term_jumps += 1;
        self.take_over_in(self.term_jumps << 40);
        self.finish();
    }

    /// Returns the answer, if there is one at once.
    pub fn begin(&mut self, request: &Mutate) -> Option<Reply> {
        self.begin_with(request, A)
    }

    pub fn begin_with(&mut self, request: &Mutate, new_dir: DirId) -> Option<Reply> {
        let (coordinator, driver) = (self.load_coordinator(), self.leader.driver());
        while driver.poll_answer().is_some() {}
        let (Replica { state, now }, request) = (&self.coordinator, request.clone().split().0);
        driver.handle_request(&coordinator, state, *now, Txn::new(request, new_dir)).unwrap();
        driver.poll_answer().map(|(_, reply)| reply)
    }

    /// Sends what the leader has for the shards, and returns all that is under way.
    pub fn steps(&mut self) -> Vec<Steps> {
        for shard in self.leader.driver().ready() {
            let steps = self.leader.driver().take_steps(shard, &mut 0);
            self.leader.under_way.push(steps);
        }
        self.leader.under_way.clone()
    }

    pub fn deliver(&mut self, steps: &Steps) -> Vec<Vote> {
        match self.on_shard(steps.shard.0.into(), shard::Command::Steps(steps.clone())) {
            shard::Output::Votes(votes) => votes,
            other => panic!("{other:?}"),
        }
    }

    /// Takes every open transaction one step further: decides it, or settles and finishes it.
    pub fn advance(&mut self) {
        self.steps();
        self.gather_votes();
        if let Some(command) = self.leader.driver().poll_command() {
            let output = self.on_coordinator(command);
            let verdicts = match output {
                coordinator::Output::Advanced(verdicts) => verdicts,
                // It has found that writes were lost.
                coordinator::Output::Deposed => return drop(self.take_over()),
                output => panic!("{output:?}"),
            };
            self.leader.driver().handle_verdicts(verdicts);
            self.leader.driver().move_up(&self.coordinator.state).unwrap();
        }
    }

    pub fn gather_votes(&mut self) {
        for steps in std::mem::take(&mut self.leader.under_way) {
            let votes = self.deliver(&steps);
            self.leader.driver().handle_votes(steps, votes);
        }
    }

    pub fn finish(&mut self) {
        (0..16).for_each(|_| self.advance());
        assert_eq!(self.load_coordinator().unsettled(), 0);
        assert!(self.leader.driver().is_idle() && self.leader.under_way.is_empty());
        assert_eq!([self.shard(0).intents(), self.shard(1).intents()], [0, 0]);
    }

    /// Sends `request` where it belongs, and sees it through.
    pub fn send(&mut self, request: &Mutate) -> Result<Outcome, RpcError> {
        if let tidewater_protocol::GroupId::Shard(id) = request.group(self.map.shards) {
            let (id, request) = (usize::from(id.0), request.clone().split().0);
            let mut output = self.on_shard(id, shard::Command::write(request.clone()));
            // As the shard's leader does.
            if output == shard::Output::MetIntent
                && self.shard(id).is_among_intents(&self.shards[id].state, &request).unwrap()
            {
                self.shards[id].now = self.shards[id].now.max(self.coordinator.now);
                let mutation = Since::in_base(Box::new(request));
                output =
                    self.on_shard(id, shard::Command::Write { mutation, is_after_decisions: true });
            }
            let shard::Output::Outcome(reply) = output else { panic!("{output:?}") };
            return reply;
        }
        self.begin(request);
        self.finish();
        self.begin(request).expect("it has been decided")
    }

    pub fn run(&mut self, op: Op) -> Result<Time, FsError> {
        self.run_if(op, [])
    }

    pub fn run_if(
        &mut self,
        op: Op,
        conditions: impl Into<Vec<Condition>>,
    ) -> Result<Time, FsError> {
        let request = Mutate { conditions: conditions.into(), ..self.request(op) };
        let outcome = self.send(&request).unwrap();
        outcome.value.map(|_| outcome.time)
    }

    pub fn make_dir(&mut self, parent: DirId, name: &str, new_dir: DirId) {
        let request = self.request(Op::MakeDir { at: at(parent, name), mode: 0o755 });
        self.begin_with(&request, new_dir);
        self.finish();
    }

    /// Takes a read through all of its steps, unless it has to wait.
    pub fn poll<Q: Query>(&self, reading: &mut Reading<Q>, query: &Q) -> Option<Answer<Q::Value>> {
        loop {
            match self.step(reading, query) {
                Polled::Ready(answer) => return Some(answer),
                Polled::Blocked => return None,
                _ => {}
            }
        }
    }

    /// Reads, and runs `meanwhile` at each pause.
    pub fn read_with_pauses<Q: Query>(
        &mut self,
        query: &Q,
        mut meanwhile: impl FnMut(&mut World),
    ) -> Q::Value {
        let mut reading = Reading::new(query.scope().when);
        loop {
            match self.step(&mut reading, query) {
                Polled::Ready(answer) => return answer.value.unwrap(),
                Polled::Blocked => panic!("an intent is in the way"),
                _ => meanwhile(self),
            }
        }
    }

    fn step<Q: Query>(&self, reading: &mut Reading<Q>, query: &Q) -> Polled<Answer<Q::Value>> {
        let id = usize::from(self.map.shards.of(query.scope().dir.id).0);
        let (shard, Replica { state, now }) = (self.shard(id), &self.shards[id]);
        state.read.take();
        let polled = reading.poll(query, &shard, state, *now).unwrap();
        self.count_rows(id);
        match polled {
            Polled::Detached(copy) => reading.step_detached(query, copy).unwrap(),
            polled => polled,
        }
    }

    /// The answer to a read that starts now, or `None` if it has to wait.
    pub fn read<Q: Query>(&self, query: &Q) -> Option<Result<Q::Value, FsError>> {
        self.poll(&mut Reading::new(query.scope().when), query).map(|answer| answer.value)
    }

    /// The names in `dir`, read two to a page.
    pub fn names(&self, dir: DirId, when: When) -> Option<Result<String, FsError>> {
        let mut list = List { scope: scope(Resolved::handle(dir), when), after: None, limit: 2 };
        let mut names = Vec::new();
        loop {
            let page = match self.read(&list)? {
                Ok(page) => page,
                Err(no) => return Some(Err(no)),
            };
            list.after = page.entries.last().map(|(name, _)| name.clone());
            names.extend(page.entries.iter().map(|(name, _)| name.to_string()));
            if !page.more {
                return Some(Ok(names.join(" ")));
            }
        }
    }

    pub fn ls(&self, dir: DirId) -> String {
        self.names(dir, LATEST).expect("no intent is in the way").unwrap()
    }
}

pub fn name(name: &str) -> Name {
    Name::new(name).unwrap()
}

pub fn at(dir: DirId, entry: &str) -> Place {
    Place { dir: Resolved::handle(dir), name: name(entry) }
}

pub fn scope(dir: Resolved, when: When) -> Scope {
    Scope { user: User::ROOT, when, dir }
}

pub fn lookup(place: Place, when: When) -> Lookup {
    Lookup { scope: scope(place.dir, when), name: place.name, is_of_walk: false }
}

/// A file with blocks, whose home is shard 0.
pub fn file(number: u64) -> FileId {
    FileId::new(ShardId(0), Time::ZERO, number)
}

pub fn save(at: Place, id: FileId) -> Op {
    let spans = vec![Span { volume: VolumeId(1), len: 5000, crc: 0, digest: Default::default() }];
    let contents = NewContents::Stored(Layout { origin: RegionId::FIRST, crc: 0, spans });
    Op::Save { at, file: NewFile::new(id, contents), onto: Onto::Replace }
}

pub fn mv(from: Place, to: Place) -> Op {
    Op::Move { from, to, replace: true, maybe_directory: true }
}
