//! What a thread of the read port does with a call. It steps the same `rules` as a handler, and chooses only which
//! obstacles are short enough to wait out between its rounds.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use tidewater_consensus::{Ask, BatchConfirmer, Confirmation, Confirming};
use tidewater_net::datagram::News;
use tidewater_net::{FastPath, Peer, PeerCall, Progress, Reply, decode_call};
use tidewater_protocol::by_path::{ByPath, PathRead, Walked};
use tidewater_protocol::read::{Answer, GetLayout, List, Lookup, Scope, StatDir};
use tidewater_protocol::{FsError, Method, NodeId, Role, RpcError, Time, Timed, codec};
use tokio::time::Instant;

use super::index::Indexed;
use super::rules::{Obstacle, Present, Read, Step, Waits};
use crate::hindsight::PastRead;
use crate::machine::Machine;
use crate::node::Node;
use crate::paths::{NoWay, Way};

/// How long a call may wait here for voters, or for an entry that is committed. Its handler then outlasts an election.
const CONFIRMING_TIMEOUT: Duration = Duration::from_millis(50);

/// How long it may wait here for an intent to be settled, or for its replica to reach the mark. A guess.
const BLOCKED_TIMEOUT: Duration = Duration::from_millis(3);

/// Nothing tells the thread that a replica has applied more, so it looks again this often while a call waits for that.
const POLL_PERIOD: Duration = Duration::from_micros(100);

pub struct PortReads {
    node: Arc<Node>,
    confirmer: BatchConfirmer<Machine>,
    /// Both as of the last batch's arrival, or later. The mark also covers each answer to a poll.
    now: Instant,
    present: Present,
    /// When a call that waits for anything but an answer from a voter is worth another look.
    next_look: Option<Instant>,
    /// Those whom a poll of the tide mark asks, as of that version of the map.
    own_set: BTreeSet<NodeId>,
    map_version: Option<u64>,
}

#[allow(clippy::large_enum_variant, reason = "a box would be an allocation for each call")]
pub enum PortCall {
    Lookup(DirectoryRead<Lookup>),
    List(DirectoryRead<List>),
    StatDir(DirectoryRead<StatDir>),
    /// A read by a path that ends early, or leads to a shard that is not here. The caller goes on from there.
    DeadEnd(Way),
    /// A read by a path that has to be traced, while the coordinator is locked. It begins anew from its message.
    Untraced(Method, Vec<u8>),
    Layout(GetLayout),
    Ask(Ask),
    GetMark,
}

pub struct DirectoryRead<Q: PastRead> {
    query: Q,
    read: Read<Q>,
    /// How the directory was found, unless the call named it by its id.
    way: Option<Way>,
    /// While that is the obstacle.
    confirmation: Option<Confirmation>,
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
            map_version: None,
        }
    }

    fn begin_read<Q: PastRead>(
        &self,
        role: &Role,
        query: Q,
        way: Option<Way>,
    ) -> Result<Option<DirectoryRead<Q>>, RpcError> {
        let read = Read::begin(&self.node, role, self.present, &query, Waits::Never)?;
        self.node.host.prefetch(read.shard.into());
        Ok(Some(DirectoryRead { query, read, way, confirmation: None }))
    }

    fn begin_by_path<R: PathRead + PastRead<Value = R::Found>>(
        &self,
        role: &Role,
        message: &[u8],
        call: fn(DirectoryRead<R>) -> PortCall,
    ) -> Result<Option<PortCall>, RpcError> {
        let ByPath::<R> { names, mut read } = decode_call(message)?;
        let way = match self.node.way_at_hand(role, self.present, &names, read.scope())? {
            Ok(way) => way,
            Err(NoWay::Locked) => {
                return Ok(Some(PortCall::Untraced(R::BY_PATH, message.to_vec())));
            }
            Err(NoWay::NotInMemory) => return Ok(None),
        };
        let Some(dir) = way.end(&self.node, names.len()) else {
            return Ok(Some(PortCall::DeadEnd(way)));
        };
        read.scope_mut().dir = dir;
        Ok(self.begin_read(role, read, Some(way))?.map(call))
    }

    fn poll_read<Q: Indexed>(
        &mut self,
        role: &Role,
        DirectoryRead { query, read, way, confirmation }: &mut DirectoryRead<Q>,
        waited: Duration,
        reply: Reply<'_>,
    ) -> Result<Progress, RpcError> {
        let (group, is_repeat, machine) = (read.shard.into(), reply.is_repeat, reply.machine);
        let progress = loop {
            if let Some(pending) = confirmation {
                let confirming = match self.present {
                    Present::Confirmed => self.confirmer.poll(group, pending)?,
                    Present::AtMark(_) => self.confirmer.poll_majority(&self.own_set, pending),
                };
                match confirming {
                    Confirming::Done => read.handle_prepared(self.present)?,
                    Confirming::Asking if waited < CONFIRMING_TIMEOUT => {
                        return Ok(Progress::Waiting);
                    }
                    Confirming::Applying => {
                        return Ok(self.look_again(waited < CONFIRMING_TIMEOUT));
                    }
                    Confirming::Asking | Confirming::OutOfReach => {
                        return Ok(Progress::LeftToHandler);
                    }
                }
                *confirmation = None;
            }
            if let Some(Timed { time, value }) = read.step_by_index(&self.node, role, query)? {
                break self.send_hit(
                    role,
                    query.scope(),
                    way.take(),
                    time,
                    value.bytes(),
                    reply,
                )?;
            }
            match read.step(&self.node, role, query)? {
                Step::Ready(answer) => {
                    break self.send(role, query.scope(), way.take(), answer, reply)?;
                }
                Step::NotYet(Obstacle::Unconfirmed) => {
                    *confirmation = Some(Confirmation::default())
                }
                Step::NotYet(Obstacle::Blocked(_)) => {
                    return Ok(self.look_again(waited < BLOCKED_TIMEOUT));
                }
                Step::NotYet(Obstacle::Locked) => {
                    return Ok(self.look_again(waited < CONFIRMING_TIMEOUT));
                }
                Step::NotYet(_) => return Ok(Progress::LeftToHandler),
            }
        };
        // Only now, since a handler counts the reads that are left to it.
        if !is_repeat && progress != Progress::LeftToHandler {
            self.node.reads.count(read.shard);
            self.node.callers.count_read(self.now, Some(machine), query.scope());
        }
        Ok(progress)
    }

    fn send<T: Serialize>(
        &self,
        role: &Role,
        scope: &Scope,
        way: Option<Way>,
        answer: Answer<T>,
        reply: Reply<'_>,
    ) -> Result<Progress, RpcError> {
        Ok(match way {
            Some(way) if way.is_outdated_by(&answer) => Progress::LeftToHandler,
            Some(way) => reply.send(&Walked { dirs: way.dirs, answer: Some(answer) }),
            None if self.node.user_in_doubt(role, scope.dir.id, &answer)?.is_some() => {
                Progress::LeftToHandler
            }
            None => reply.send(&answer),
        })
    }

    /// The same for an answer whose `value` is encoded already. That is the last field of either kind of reply.
    fn send_hit(
        &self,
        role: &Role,
        scope: &Scope,
        way: Option<Way>,
        time: Time,
        value: &[u8],
        reply: Reply<'_>,
    ) -> Result<Progress, RpcError> {
        let is_in_doubt =
            || self.node.user_in_doubt(role, scope.dir.id, &Timed { time, value: Ok(()) });
        Ok(match way {
            Some(way) => reply.send_with_tail(&(way.dirs, Some(time)), value),
            None if is_in_doubt()?.is_some() => Progress::LeftToHandler,
            None => reply.send_with_tail(&time, value),
        })
    }

    /// A layout never changes, so only its absence needs the replica to be up to date.
    fn poll_layout(
        &mut self,
        &GetLayout { file, .. }: &GetLayout,
        waited: Duration,
        reply: Reply<'_>,
    ) -> Progress {
        match self.node.try_read(file.home(), |it, state, _| it.files().layout(state, file)) {
            Ok(Some(Ok(Some(layout)))) => reply.send(&Ok::<_, FsError>(layout)),
            Ok(None) => self.look_again(waited < CONFIRMING_TIMEOUT),
            _ => Progress::LeftToHandler,
        }
    }

    fn look_again(&mut self, has_time: bool) -> Progress {
        self.next_look.get_or_insert(self.now + POLL_PERIOD);
        if has_time { Progress::Waiting } else { Progress::LeftToHandler }
    }
}

impl FastPath for PortReads {
    type Call = PortCall;

    fn handle_time(&mut self, now: Instant) -> News {
        (self.now, self.present) = (now, Present::of(&self.node));
        self.next_look.take_if(|due| *due <= now);
        self.confirmer.handle_time(now);
        let news = crate::writes::news(&self.node);
        if self.map_version.replace(news.map_version) != Some(news.map_version) {
            self.own_set = self.node.own_set().into_iter().collect();
        }
        news
    }

    fn begin(
        &mut self,
        role: &Role,
        method: Method,
        message: &[u8],
    ) -> Result<Option<PortCall>, RpcError> {
        use PortCall::*;
        Ok(match method {
            Method::LookupByPath => self.begin_by_path(role, message, Lookup)?,
            Method::ListByPath => self.begin_by_path(role, message, List)?,
            Method::Lookup => self.begin_read(role, decode_call(message)?, None)?.map(Lookup),
            Method::List => self.begin_read(role, decode_call(message)?, None)?.map(List),
            Method::StatDir => self.begin_read(role, decode_call(message)?, None)?.map(StatDir),
            Method::GetLayout => Some(Layout(decode_call(message)?)),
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
            PortCall::Layout(call) => Ok(self.poll_layout(call, waited, reply)),
            PortCall::Untraced(method, message) => match self.begin(role, *method, message)? {
                Some(PortCall::Untraced(..)) => Ok(self.look_again(waited < CONFIRMING_TIMEOUT)),
                Some(begun) => {
                    *call = begun;
                    self.poll(role, call, waited, reply)
                }
                None => Ok(Progress::LeftToHandler),
            },
            PortCall::Ask(ask) => Ok(reply.send(&self.node.host.answer_ask(*ask))),
            PortCall::GetMark => Ok(reply.send(&self.node.mark_for_peer(role)?)),
        }
    }

    fn deadline(&self) -> Instant {
        // A timer may have run out in the middle of a round, after some calls had been polled.
        let timers = self.next_look.into_iter().chain(self.confirmer.deadline());
        timers.min().unwrap_or(self.now + POLL_PERIOD)
    }

    fn poll_peer_call(&mut self) -> Option<PeerCall> {
        let (to, id, ask) = self.confirmer.poll_ask()?;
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
