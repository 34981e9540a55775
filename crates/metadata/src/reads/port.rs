//! What a thread of the read port does with a call. It steps the same `rules` as a handler, and chooses only which
//! obstacles are short enough to wait out between its rounds.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use smallvec::SmallVec;
use tidewater_buffers::prefetch;
use tidewater_consensus::{Ask, BatchConfirmer, Confirmation, Confirming};
use tidewater_kv::Miss;
use tidewater_net::datagram::{CallRef, News};
use tidewater_net::{FastPath, Peer, PeerCall, Progress, Reply, decode_call};
use tidewater_protocol::by_path::{ByPath, PathRead, Walked};
use tidewater_protocol::noted::{Note, Noted};
use tidewater_protocol::read::{Answer, GetLayout, List, Lookup, Scope, StatDir, When};
use tidewater_protocol::{FsError, GroupId, Method, NodeId, Role, RpcError, Time, Timed, codec};
use tokio::time::Instant;

use super::cold::{ColdRows, Fetches};
use super::index::{Hint, Indexed};
use super::recent_paths::{PathHash, RecentPaths, WirePath};
use super::rules::{Obstacle, Present, Read, Step, Waits};
use crate::hindsight::PastRead;
use crate::machine::Machine;
use crate::node::Node;
use crate::open_files::{NotedCall, Sharing};
use crate::paths::{NoWay, Way, latest_for_paths};

/// How long a call may wait here for voters, or for an entry that is committed. Its handler then outlasts an election.
const CONFIRMING_TIMEOUT: Duration = Duration::from_millis(50);

/// How long it may wait here for an intent to be settled, or for its replica to reach the mark. A guess.
const BLOCKED_TIMEOUT: Duration = Duration::from_millis(3);

/// Nothing tells the thread that a replica has applied more, so it looks again this often while a call waits for that.
/// The period grows with the wait, up to the time between a crowd's rounds, since each look is a wake-up.
const POLL_PERIOD: Duration = Duration::from_micros(100);
const MAX_POLL_PERIOD: Duration = Duration::from_millis(1);

/// A thread's recent paths take this fraction of the index's budget, on top of it.
const INDEX_BYTES_PER_PATH_BYTE: usize = 16;

pub struct PortReads {
    node: Arc<Node>,
    confirmer: BatchConfirmer<Machine>,
    /// Both as of the last batch's arrival, or later. The mark also covers each answer to a poll.
    now: Instant,
    present: Present,
    /// When a call that waits for anything but an answer from a voter is worth another look.
    next_look: Option<Instant>,
    /// Those whom a batch or a poll of the tide mark asks, and paths to shards that are here. Both go by that version of the map.
    own_set: BTreeSet<NodeId>,
    paths: RecentPaths,
    map_version: Option<u64>,
    cold: ColdRows,
    sharing: Sharing,
}

#[allow(clippy::large_enum_variant, reason = "a box would be an allocation for each call")]
pub enum PortCall {
    Lookup(DirectoryRead<Lookup>),
    List(DirectoryRead<List>),
    StatDir(DirectoryRead<StatDir>),
    /// A read by a path that ends early, or leads to a shard that is not here. The caller goes on from there.
    DeadEnd(Way),
    Untraced(Untraced),
    /// A read by a path that only a handler can trace. The shard that it probably leads to is confirmed first, which is cheap here.
    Unknown(GroupId, Confirmation),
    Layout(GetLayout, Fetches),
    /// A note, and the lookup that it came with until that has been answered.
    Noted(Box<(NotedCall, Option<PortCall>)>),
    Note(Note),
    /// Its work was done as it began.
    Done,
    Ask(Ask),
    GetMark,
}

pub struct DirectoryRead<Q: PastRead> {
    query: Q,
    read: Read<Q>,
    /// How the directory was found, unless the call named it by its id.
    path: Option<Followed>,
    /// While that is the obstacle.
    confirmation: Option<Confirmation>,
    /// How long it had waited when that was over, or its last wait for the disk. Its next wait is timed from then.
    timed_from: Duration,
    fetches: Fetches,
}

/// A read by a path that has to be traced, while the coordinator is locked or its rows are cold. It begins anew from its message.
pub struct Untraced {
    method: Method,
    message: Vec<u8>,
    batch: Option<HeldBatch>,
    /// What the last try lacked, until that is being fetched.
    miss: Option<Miss>,
    /// How long it had waited at its last wait for the disk.
    timed_from: Duration,
    fetches: Fetches,
}

/// The path of a call. Its directories are in the read's scope.
#[derive(Clone, Copy)]
struct Followed {
    hash: Option<PathHash>,
    /// Both as in a [`Way`].
    is_remembered: bool,
    since: Time,
}

/// Calls that wait for most of this node's replica set, who are the voters of every shard here unless the sets are changing.
/// Each read still draws its own conclusion from their answers, and has others asked if it needs them.
pub struct HeldBatch {
    confirmation: Confirmation,
    is_ready: bool,
}

impl HeldBatch {
    fn share(&self) -> HeldBatch {
        HeldBatch { confirmation: self.confirmation.share(), is_ready: self.is_ready }
    }
}

impl PortReads {
    pub fn new(node: &Arc<Node>) -> PortReads {
        PortReads {
            node: node.clone(),
            confirmer: BatchConfirmer::new(node.host.clone(), node.id),
            now: Instant::now(),
            present: Present::of(node),
            next_look: None,
            own_set: BTreeSet::new(),
            paths: RecentPaths::new(node.index_filler.budget_bytes() / INDEX_BYTES_PER_PATH_BYTE),
            map_version: None,
            sharing: Sharing::new(node.clone()),
            cold: ColdRows::new(node.fetcher.clone()),
        }
    }

    fn begin_read<Q: PastRead>(
        &self,
        role: &Role,
        query: Q,
        path: Option<Followed>,
        batch: Option<&HeldBatch>,
    ) -> Result<DirectoryRead<Q>, RpcError> {
        let read = Read::begin(&self.node, role, self.present, &query, Waits::Never)?;
        // The batch's ask left before the path was found.
        let may_share = matches!(read.when, When::Latest { .. })
            && path.is_none_or(|it| self.node.is_path_older_than_replica(it.since, read.shard));
        let batch = batch.filter(|_| may_share);
        let confirmation = batch.map(|it| it.confirmation.share());
        Ok(DirectoryRead {
            query,
            read,
            path,
            confirmation,
            timed_from: Duration::ZERO,
            fetches: Fetches::default(),
        })
    }

    fn begin_by_path<R: PathRead + PastRead<Value = R::Found>>(
        &mut self,
        role: &Role,
        message: &[u8],
        batch: Option<&HeldBatch>,
        call: impl Fn(DirectoryRead<R>) -> PortCall,
    ) -> Result<Option<PortCall>, RpcError> {
        let wire = WirePath::split(message);
        let hash = wire.as_ref().map(|it| it.hash);
        if let Some((path, rest)) = wire.and_then(|it| Some((self.paths.get(&it)?, it.rest)))
            && let Ok(mut read) = codec::decode_message::<R>(rest)
            && let Ok(latest) = latest_for_paths(self.present, read.scope().when)
            && let Some(dir) = path.resolve(&read.scope().user, latest)
        {
            read.scope_mut().dir = dir;
            let path = Followed { hash, is_remembered: true, since: path.since };
            return Ok(Some(call(self.begin_read(role, read, Some(path), batch)?)));
        }
        let ByPath::<R> { names, mut read } = decode_call(message)?;
        let untraced = |miss| {
            let (method, message, batch) =
                (R::BY_PATH, message.to_vec(), batch.map(HeldBatch::share));
            PortCall::Untraced(Untraced {
                method,
                message,
                batch,
                miss,
                timed_from: Duration::ZERO,
                fetches: Fetches::default(),
            })
        };
        let way = match self.node.way_at_hand(role, self.present, &names, read.scope())? {
            Ok(way) => way,
            Err(NoWay::Locked) => return Ok(Some(untraced(None))),
            Err(NoWay::Cold(miss)) => return Ok(Some(untraced(Some(miss)))),
            Err(NoWay::NotHere) => {
                let shard = self.node.expected_shard(&names);
                let confirmation = batch.map(|it| it.confirmation.share()).unwrap_or_default();
                let needs_it =
                    matches!(read.scope().when, When::Latest { .. }) && self.node.holds(shard);
                return Ok(needs_it.then_some(PortCall::Unknown(shard.into(), confirmation)));
            }
        };
        let Some(dir) = way.end(&self.node, names.len()) else {
            return Ok(Some(PortCall::DeadEnd(way)));
        };
        // A path that was not known may well be of the long tail, and never come again.
        let chain = way.is_remembered.then(|| self.node.paths.chain(&names)).flatten();
        if let Some(chain) = chain.filter(|it| it.value.last().is_some_and(|it| it.id == dir.id)) {
            self.paths.insert(&names, &chain.value, chain.time);
        }
        read.scope_mut().dir = dir;
        let path = Followed { hash, is_remembered: way.is_remembered, since: way.since };
        Ok(Some(call(self.begin_read(role, read, Some(path), batch)?)))
    }

    /// Nothing once the confirmation is complete.
    fn confirm(
        &mut self,
        group: GroupId,
        confirmation: &mut Confirmation,
        waited: Duration,
    ) -> Result<Option<Progress>, RpcError> {
        let confirming = match self.present {
            Present::Confirmed => self.confirmer.poll(group, confirmation)?,
            Present::AtMark(_) => self.confirmer.poll_majority(&self.own_set, confirmation),
        };
        Ok(match confirming {
            Confirming::Done => None,
            Confirming::Asking if waited < CONFIRMING_TIMEOUT => Some(Progress::Waiting),
            Confirming::Applying => Some(self.look_again(waited, CONFIRMING_TIMEOUT)),
            Confirming::Asking | Confirming::OutOfReach => Some(Progress::LeftToHandler),
        })
    }

    fn poll_read<Q: Indexed>(
        &mut self,
        role: &Role,
        DirectoryRead { query, read, path, confirmation, timed_from, fetches }: &mut DirectoryRead<
            Q,
        >,
        waited: Duration,
        reply: Reply<'_>,
    ) -> Result<Progress, RpcError> {
        let (group, is_repeat, machine) = (read.shard.into(), reply.is_repeat, reply.machine);
        let progress = loop {
            if let Some(pending) = confirmation {
                let asked_for = waited.saturating_sub(*timed_from);
                if let Some(progress) = self.confirm(group, pending, asked_for)? {
                    return Ok(progress);
                }
                read.handle_prepared(self.present)?;
                (*confirmation, *timed_from) = (None, waited);
            }
            if self.is_fetching(fetches, waited)? {
                *timed_from = waited;
                break Progress::Waiting;
            }
            // A wait counts for less once its caller is crowded, and so can fall.
            *timed_from = waited.min(*timed_from);
            // The index would take a second miss for a second reader.
            if !fetches.has_begun()
                && let Some(Timed { time, value: hit }) =
                    read.step_by_index(&self.node, role, query)?
            {
                path.and_then(|it| it.hash).inspect(|&hash| self.paths.handle_hit(hash, &hit));
                let answer = Timed { time, value: hit.bytes() };
                break self.send_hit(role, query.scope(), *path, answer, reply)?;
            }
            match read.step(&self.node, role, query)? {
                Step::Ready(answer) => {
                    break match self.send(role, query.scope(), *path, answer, reply)? {
                        Progress::Answered(bytes) => {
                            Progress::Answered(bytes + fetches.work_bytes())
                        }
                        left => left,
                    };
                }
                Step::NotYet(Obstacle::Unconfirmed) => {
                    *confirmation = Some(Confirmation::default())
                }
                Step::NotYet(Obstacle::Blocked(_)) => {
                    break self.look_again(waited - *timed_from, BLOCKED_TIMEOUT);
                }
                Step::NotYet(Obstacle::Locked) => {
                    break self.look_again(waited - *timed_from, CONFIRMING_TIMEOUT);
                }
                Step::NotYet(Obstacle::Cold(miss)) => {
                    if !fetches.begin(miss, self.now) {
                        break Progress::LeftToHandler;
                    }
                }
                Step::NotYet(_) => break Progress::LeftToHandler,
            }
        };
        let is_confirmed = read.is_prepared && matches!(query.scope().when, When::Latest { .. });
        match progress {
            Progress::LeftToHandler if is_confirmed => return Ok(Progress::LeftConfirmed(group)),
            // Only now, since a handler counts the reads that are left to it.
            Progress::Answered(_) if !is_repeat => {
                self.node.reads.count(read.shard);
                self.node.callers.count_read(self.now, Some(machine), query.scope());
            }
            _ => {}
        }
        Ok(progress)
    }

    /// Nothing once the call has become another.
    fn poll_untraced(
        &mut self,
        role: &Role,
        call: &mut PortCall,
        waited: Duration,
    ) -> Result<Option<Progress>, RpcError> {
        let PortCall::Untraced(untraced) = call else { return Ok(None) };
        loop {
            if untraced.miss.take().is_some_and(|miss| !untraced.fetches.begin(miss, self.now)) {
                return Ok(Some(Progress::LeftToHandler));
            }
            if self.is_fetching(&mut untraced.fetches, waited)? {
                untraced.timed_from = waited;
                return Ok(Some(Progress::Waiting));
            }
            match self.begin(role, untraced.method, &untraced.message, untraced.batch.as_ref())? {
                Some(PortCall::Untraced(Untraced { miss: None, .. })) => {
                    let locked_for = waited.saturating_sub(untraced.timed_from);
                    return Ok(Some(self.look_again(locked_for, CONFIRMING_TIMEOUT)));
                }
                Some(PortCall::Untraced(again)) => untraced.miss = again.miss,
                Some(mut begun) => {
                    if let PortCall::Lookup(DirectoryRead { timed_from, .. })
                    | PortCall::List(DirectoryRead { timed_from, .. }) = &mut begun
                    {
                        *timed_from = untraced.timed_from;
                    }
                    *call = begun;
                    return Ok(None);
                }
                None => return Ok(Some(Progress::LeftToHandler)),
            }
        }
    }

    fn send<T: Serialize>(
        &mut self,
        role: &Role,
        Scope { dir, .. }: &Scope,
        path: Option<Followed>,
        answer: Answer<T>,
        reply: Reply<'_>,
    ) -> Result<Progress, RpcError> {
        Ok(match path {
            // The handler traces it anew.
            Some(Followed { hash, is_remembered: true, .. })
                if matches!(answer.value, Err(FsError::StalePath)) =>
            {
                hash.inspect(|&hash| self.paths.remove(hash));
                Progress::LeftToHandler
            }
            Some(_) => {
                let dirs = Timed { time: dir.at, value: dir.via.clone() };
                reply.send(&Walked { dirs, answer: Some(answer) })
            }
            None if self.node.user_in_doubt(role, dir.id, &answer)?.is_some() => {
                Progress::LeftToHandler
            }
            None => reply.send(&answer),
        })
    }

    /// The same for an answer whose `value` is encoded already. That is the last field of either kind of reply.
    fn send_hit(
        &self,
        role: &Role,
        Scope { dir, .. }: &Scope,
        path: Option<Followed>,
        Timed { time, value }: Timed<&[u8]>,
        reply: Reply<'_>,
    ) -> Result<Progress, RpcError> {
        let in_doubt = || self.node.user_in_doubt(role, dir.id, &Timed { time, value: Ok(()) });
        Ok(match path {
            Some(_) => reply.send_with_tail(&(dir.at, &dir.via, Some(time)), value),
            None if in_doubt()?.is_some() => Progress::LeftToHandler,
            None => reply.send_with_tail(&time, value),
        })
    }

    /// A layout never changes, so only its absence needs the replica to be up to date.
    fn poll_layout(
        &mut self,
        role: &Role,
        &GetLayout { file, token, .. }: &GetLayout,
        fetches: &mut Fetches,
        waited: Duration,
        reply: Reply<'_>,
    ) -> Result<Progress, RpcError> {
        while !self.is_fetching(fetches, waited)? {
            if crate::tokens::check(&self.node, role, file, token) != Ok(Ok(())) {
                return Ok(Progress::LeftToHandler);
            }
            let layout =
                self.node.try_read(file.home(), |it, state, _| it.files().layout(state, file));
            return Ok(match layout {
                Ok(Some(Ok(Some(layout)))) => reply.send(&Ok::<_, FsError>(layout)),
                Ok(Some(Err(miss))) => match fetches.begin(miss, self.now) {
                    true => continue,
                    false => Progress::LeftToHandler,
                },
                Ok(None) => self.look_again(waited, CONFIRMING_TIMEOUT),
                _ => Progress::LeftToHandler,
            });
        }
        Ok(Progress::Waiting)
    }

    /// See [`ColdRows::is_fetching`]. However long that takes, the call stays here.
    fn is_fetching(&mut self, fetches: &mut Fetches, waited: Duration) -> Result<bool, RpcError> {
        let is_fetching = self.cold.is_fetching(fetches, self.now)?;
        if is_fetching {
            self.look_again(waited, Duration::MAX);
        }
        Ok(is_fetching)
    }

    fn poll_noted(
        &mut self,
        role: &Role,
        (noted, lookup): &mut (NotedCall, Option<PortCall>),
        waited: Duration,
        reply: Reply<'_>,
    ) -> Result<Progress, RpcError> {
        if let Some(call) = lookup {
            match self.poll(role, call, waited, reply.draft(&mut noted.reply))? {
                Progress::Answered(work) => (noted.work, noted.drafted_after) = (work, waited),
                other => return Ok(other),
            }
            *lookup = None;
        }
        // A wait counts for less once its caller is crowded, and so can fall.
        noted.drafted_after = waited.min(noted.drafted_after);
        Ok(match noted.poll(&mut self.sharing, role, reply) {
            Some(answered) => answered,
            None if waited >= noted.drafted_after + CONFIRMING_TIMEOUT => Progress::LeftToHandler,
            None => {
                let due = self.sharing.next_look();
                self.next_look = Some(self.next_look.map_or(due, |it| it.min(due)));
                Progress::Waiting
            }
        })
    }

    fn look_again(&mut self, waited: Duration, timeout: Duration) -> Progress {
        let due = self.now + (waited / 4).clamp(POLL_PERIOD, MAX_POLL_PERIOD);
        self.next_look = Some(self.next_look.map_or(due, |it| it.min(due)));
        if waited < timeout { Progress::Waiting } else { Progress::LeftToHandler }
    }
}

impl FastPath for PortReads {
    type Call = PortCall;
    type Batch = HeldBatch;

    fn handle_time(&mut self, now: Instant) -> News {
        (self.now, self.present) = (now, Present::of(&self.node));
        self.next_look.take_if(|due| *due <= now);
        self.confirmer.handle_time(now);
        self.sharing.handle_time(now);
        let news = crate::writes::news(&self.node);
        if self.map_version.replace(news.map_version) != Some(news.map_version) {
            self.own_set = self.node.own_set().into_iter().collect();
            self.sharing.set_members(self.node.own_set());
            self.paths.clear();
        }
        news
    }

    /// The first read of a round is never held. So a lone caller's is decoded while nothing else is to be done, and reads of the
    /// past, which need no confirmation, wait for none unless they come among others.
    fn holds(&self, method: Method) -> bool {
        use Method::*;
        (Method::LOOKUPS.contains(&method) || matches!(method, ListByPath | List | StatDir))
            && self.confirmer.is_about_to_ask()
    }

    fn begin_batch(&mut self) -> HeldBatch {
        let mut batch = HeldBatch { confirmation: Confirmation::default(), is_ready: false };
        self.poll_batch(&mut batch, Duration::ZERO);
        batch
    }

    fn poll_batch(&mut self, batch: &mut HeldBatch, waited: Duration) -> bool {
        batch.is_ready = batch.is_ready
            || waited >= CONFIRMING_TIMEOUT
            || self.confirmer.poll_majority(&self.own_set, &mut batch.confirmation)
                != Confirming::Asking;
        batch.is_ready
    }

    /// Each step asks for the memory that the next one reads.
    fn prefetch(&self, calls: &[CallRef]) {
        let [lookup, noted, list] =
            [Method::LookupByPath, Method::NotedLookupByPath, Method::ListByPath]
                .map(|it| it as u8);
        let (mut paths, mut found) = (SmallVec::<[_; 32]>::new(), SmallVec::<[_; 32]>::new());
        for call in calls {
            let message = match call.method {
                method if method == noted => Noted::split(call.message).map(|it| it.1),
                method => (method == lookup || method == list).then_some(call.message),
            };
            let path = message.and_then(WirePath::split).inspect(|it| self.paths.prefetch(it.hash));
            paths.extend(path.map(|it| (it.hash, (call.method != list).then_some(it.rest))));
        }
        for &(hash, lookup) in &paths {
            found.extend(self.paths.guess(hash).inspect(|&it| prefetch(it)).map(|it| (it, lookup)));
        }
        found.iter().for_each(|(path, _)| path.hint.prefetch());
        let name_in = |message| Some(codec::decode_message::<Lookup>(message).ok()?.name);
        Hint::prefetch_values(found.iter().map(|&(path, lookup)| {
            self.node.host.prefetch(self.node.shards.of(path.dir()).into());
            (&path.hint, lookup.and_then(name_in))
        }));
    }

    fn begin(
        &mut self,
        role: &Role,
        method: Method,
        message: &[u8],
        batch: Option<&HeldBatch>,
    ) -> Result<Option<PortCall>, RpcError> {
        use PortCall::*;
        Ok(match method {
            Method::LookupByPath => self.begin_by_path(role, message, batch, Lookup)?,
            Method::ListByPath => self.begin_by_path(role, message, batch, List)?,
            Method::Lookup => {
                Some(Lookup(self.begin_read(role, decode_call(message)?, None, batch)?))
            }
            Method::List => {
                Some(List(self.begin_read(role, decode_call(message)?, None, batch)?))
            }
            Method::StatDir => {
                Some(StatDir(self.begin_read(role, decode_call(message)?, None, batch)?))
            }
            Method::GetLayout => Some(Layout(decode_call(message)?, Fetches::default())),
            Method::NotedLookup | Method::NotedLookupByPath => {
                let (noted, method, message) =
                    NotedCall::of_lookup(method, message, batch.is_some())?;
                let lookup = self.begin(role, method, message, batch)?;
                lookup.map(|it| PortCall::Noted(Box::new((noted, Some(it)))))
            }
            Method::Note => Some(PortCall::Note(decode_call(message)?)),
            Method::ShareSlots => {
                self.node.open_files.take_shared(&decode_call(message)?, self.now);
                Some(Done)
            }
            Method::Ask => Some(Ask(decode_call(message)?)),
            Method::GetMark => Some(GetMark),
            _ => None,
        })
    }

    fn poll(
        &mut self,
        role: &Role,
        call: &mut PortCall,
        waited: Duration,
        reply: Reply<'_>,
    ) -> Result<Progress, RpcError> {
        match call {
            PortCall::Lookup(read) => self.poll_read(role, read, waited, reply),
            PortCall::List(read) => self.poll_read(role, read, waited, reply),
            PortCall::StatDir(read) => self.poll_read(role, read, waited, reply),
            PortCall::DeadEnd(way) => {
                Ok(reply.send(&Walked::<()> { dirs: way.dirs.clone(), answer: None }))
            }
            PortCall::Layout(call, fetches) => self.poll_layout(role, call, fetches, waited, reply),
            PortCall::Untraced(_) => match self.poll_untraced(role, call, waited)? {
                Some(progress) => Ok(progress),
                None => self.poll(role, call, waited, reply),
            },
            PortCall::Unknown(group, confirmation) => {
                Ok(match self.confirm(*group, confirmation, waited) {
                    Ok(None) => Progress::LeftConfirmed(*group),
                    Ok(Some(progress)) => progress,
                    // The path may lead elsewhere.
                    Err(_) => Progress::LeftToHandler,
                })
            }
            PortCall::Noted(noted) => self.poll_noted(role, noted, waited, reply),
            PortCall::Note(note) => {
                self.sharing.take_note((role, reply.line), &(*note).into(), None, false);
                Ok(reply.send(&()))
            }
            PortCall::Done => Ok(reply.send(&())),
            PortCall::Ask(ask) => Ok(reply.send(&self.node.host.answer_ask(*ask))),
            PortCall::GetMark => Ok(reply.send(&self.node.mark_for_peer(role)?)),
        }
    }

    fn end_round(&mut self) {
        self.cold.submit();
    }

    fn deadline(&self) -> Instant {
        // A timer may have run out in the middle of a round, after some calls had been polled.
        let timers = self.next_look.into_iter().chain(self.confirmer.deadline());
        timers.min().unwrap_or(self.now + POLL_PERIOD)
    }

    fn poll_peer_call(&mut self) -> Option<PeerCall> {
        let Some((to, id, ask)) = self.confirmer.poll_ask() else {
            return self.sharing.poll_call();
        };
        self.sharing.handle_ask();
        Some(match self.present {
            Present::Confirmed => {
                PeerCall { to, id, method: Method::Ask, message: codec::encode_message(&ask) }
            }
            Present::AtMark(_) => {
                PeerCall { to, id, method: Method::GetMark, message: Default::default() }
            }
        })
    }

    fn peer(&self, node: NodeId) -> Option<Peer> {
        self.node.peer(node).ok()
    }

    fn handle_peer_reply(&mut self, from: NodeId, id: u64, message: &[u8]) {
        if self.sharing.handle_reply(from, id) {
            return;
        }
        if self.node.is_primary() {
            return match codec::decode_message(message) {
                Ok(answer) => self.confirmer.handle_answer(from, id, Some(answer)),
                Err(_) => self.handle_peer_failure(from),
            };
        }
        match codec::decode_message(message) {
            // A node that has rebooted has no mark for a while, and cannot speak for what it has covered.
            Ok(Time::ZERO) | Err(_) => self.handle_peer_failure(from),
            Ok(mark) => {
                self.node.handle_polled_mark(mark);
                self.present = Present::of(&self.node);
                self.confirmer.handle_answer(from, id, None);
            }
        }
    }

    fn handle_peer_failure(&mut self, at: NodeId) {
        self.confirmer.handle_failure(at);
        self.next_look.get_or_insert(self.now + POLL_PERIOD);
    }
}
