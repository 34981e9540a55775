//! Which handler answers which method.

use std::sync::Arc;

use bytes::Bytes;
use futures::TryFutureExt;
use futures::future::BoxFuture;
use tidewater_protocol::busiest::{CallCounts, GetBusiest};
use tidewater_protocol::{Bound, Call, Method, PrimaryEpoch, Role, RpcError, codec};
use tokio::sync::watch;
use tokio::time::Instant;

use super::budget::{Budget, Charge};
use super::shares::{SERVER_BYTES, Shares};
use super::{CallerCounts, cause};
use crate::{Env, Frame, Line, Traffic, WriteRounds};

/// The longest call from a user: twice the save of a file with the most spans. A decoded call can take
/// twenty times the memory of its bytes.
const MAX_USER_MESSAGE_BYTES: usize = 2 << 20;

/// What a handler gets besides the call itself.
#[derive(Clone)]
pub struct Context {
    /// What the caller has proven itself to be. The method allows it.
    pub role: Arc<Role>,
    /// The raw bytes that came beside the call, if any.
    pub payload: Bytes,
    /// The epoch that the caller went by when it sent the call.
    pub epoch: PrimaryEpoch,
    /// The connection that it came on.
    pub line: Line,
    budget: Arc<Budget>,
}

impl Context {
    /// Counts memory that the handler takes beyond the call against the caller's share, until the result is dropped.
    pub fn charge(&self, bytes: usize) -> Result<Charge, RpcError> {
        self.budget.has_room(bytes).then(|| self.budget.charge(0, bytes)).ok_or(RpcError::Busy)
    }
}

/// An encoded reply and its payload.
pub(crate) type Handled = Result<(Bytes, Bytes), RpcError>;

/// A running handler.
pub(crate) type Handling = BoxFuture<'static, Handled>;

type Handler<T> = Box<dyn Fn(Context, &[u8]) -> Result<T, RpcError> + Send + Sync>;

/// Sees every call and notice before its handler does.
pub trait Gate: Send + Sync {
    /// Turns it away, or says what its reply is to carry as its payload.
    fn admit(&self, method: Method, context: &Context) -> Result<Option<Stamp>, RpcError>;
}

/// Makes a reply's payload, once the handler has ended.
pub type Stamp = Arc<dyn Fn() -> Bytes + Send + Sync>;

/// The handlers of one server.
///
/// Each handler gets a clone of the `state` that it was added with, so a method such as
/// `async fn stat(self: Arc<Self>, _: Context, call: Stat) -> Result<Attributes, RpcError>` is added
/// by `router.on(&node, Node::stat)`.
///
/// A handler runs on its connection's task, so it must neither block nor compute for long. It runs to
/// its end even if the caller goes away, so it must bound its own waits.
#[derive(Default)]
pub struct Router {
    calls: Table<Handling>,
    notices: Table<()>,
    gate: Option<Arc<dyn Gate>>,
    payloads: Option<Arc<CallerCounts>>,
    pub(crate) news: Option<watch::Receiver<Bytes>>,
    pub(crate) poster: Option<(Method, watch::Receiver<Bytes>)>,
    pub(crate) traffic: Arc<Traffic>,
    pub(super) shares: Shares,
    pub(super) write_rounds: Option<Arc<dyn WriteRounds>>,
}

impl Router {
    /// A router with no handlers.
    pub fn new() -> Router {
        Router::default()
    }

    /// Answers calls of type `C`.
    pub fn on<C, S, F>(
        &mut self,
        state: &S,
        handler: impl Fn(S, Context, C) -> F + Send + Sync + 'static,
    ) -> &mut Router
    where
        C: Call,
        S: Clone + Send + Sync + 'static,
        F: Future<Output = Result<C::Reply, RpcError>> + Send + 'static,
    {
        self.on_with(state, move |state, context, call| {
            handler(state, context, call).map_ok(|reply| (reply, Bytes::new()))
        })
    }

    /// Answers calls of type `C` with raw bytes beside the reply.
    ///
    /// A server that holds too many unsent bytes turns such a reply into [`RpcError::Busy`], so only
    /// calls that change nothing should return a payload.
    pub fn on_with<C, S, F>(
        &mut self,
        state: &S,
        handler: impl Fn(S, Context, C) -> F + Send + Sync + 'static,
    ) -> &mut Router
    where
        C: Call,
        S: Clone + Send + Sync + 'static,
        F: Future<Output = Result<(C::Reply, Bytes), RpcError>> + Send + 'static,
    {
        let state = state.clone();
        self.calls.insert(size_of::<F>(), move |context, call: C| -> Handling {
            let handling = handler(state.clone(), context, call);
            Box::pin(handling.map_ok(|(reply, payload)| (codec::encode_message(&reply), payload)))
        });
        self
    }

    /// Takes notices of type `C`, in the order in which each connection carried them.
    pub fn on_notice<C: Call>(
        &mut self,
        handler: impl Fn(Context, C) + Send + Sync + 'static,
    ) -> &mut Router {
        self.notices.insert(0, handler);
        self
    }

    /// Puts a gate before all handlers.
    pub fn guard(&mut self, gate: impl Gate + 'static) -> &mut Router {
        self.gate = Some(Arc::new(gate));
        self
    }

    /// Has the open calls of all clients take no more than about `bytes` of memory, and those that nodes pass on for them as much again.
    pub fn hold_at_most(&mut self, env: &Env, bytes: usize) -> &mut Router {
        self.shares = Shares::new(env, bytes.min(SERVER_BYTES));
        self
    }

    /// Counts the payloads that clients send and get, and answers [`GetBusiest`] with those.
    pub fn count_payloads(&mut self) -> &mut Router {
        let counts = self.payloads.insert(Arc::default()).clone();
        self.on(&counts, async |counts, _, GetBusiest| Ok(counts.busiest()))
    }

    /// Has the port take writes too, and start them in these `rounds`.
    pub fn gather_writes(&mut self, rounds: impl WriteRounds) -> &mut Router {
        self.write_rounds = Some(Arc::new(rounds));
        self
    }

    /// Sends each new value of `news` to every client that is connected at that time. Nodes get none.
    pub fn announce(&mut self, news: watch::Receiver<Bytes>) -> &mut Router {
        self.news = Some(news);
        self
    }

    /// Like [`Router::announce`], but a client that connects later is sent the latest value too, unless that is empty.
    /// The frames have `method`.
    pub fn post(&mut self, method: Method, poster: watch::Receiver<Bytes>) -> &mut Router {
        self.poster = Some((method, poster));
        self
    }

    /// The counts of the calls that it will answer.
    pub fn traffic(&self) -> Arc<Traffic> {
        self.traffic.clone()
    }

    /// The memory that an open call of `method` takes, beside its message.
    pub(crate) fn handler_bytes(&self, method: u8) -> usize {
        self.calls.0[usize::from(method)].as_ref().map_or(0, |it| it.bytes)
    }

    /// Starts a handler, for a call that has been charged to its caller's `budget`. One that a node has passed on is charged here.
    pub(crate) fn call(
        &self,
        env: &Env,
        role: &Arc<Role>,
        line: &Line,
        budget: &Arc<Budget>,
        mut frame: Frame,
    ) -> Result<Handling, RpcError> {
        let method = Method::from_number(frame.method);
        let is_costly = method.is_some_and(Method::is_costly);
        if let Some(user) = role.user() {
            let (handling, line) = (self.start(role, line, budget, frame)?, line.clone());
            return Ok(Box::pin(cause::on_behalf_of(user.uid, async move {
                // This is first polled in its turn, which a process that has been killed must not go on taking.
                if is_costly && line.has_hung_up() { Err(RpcError::Busy) } else { handling.await }
            })));
        }
        let is_from_peer = matches!(**role, Role::Meta(_));
        let uid = is_from_peer.then(|| cause::take(&mut frame.payload)).flatten();
        let is_write = method.is_some_and(|it| it.bound() == Bound::Write);
        if uid.is_none() && !(is_from_peer && is_write) {
            return self.start(role, line, budget, frame);
        }
        let (share, turns) = self.shares.passed_on(env, uid);
        let charge = share.admit(frame.size_bytes() + self.handler_bytes(frame.method))?;
        let mut handling = self.start(role, line, &share, frame)?;
        if let Some(uid) = uid {
            handling = Box::pin(cause::on_behalf_of(uid, handling));
        }
        Ok(Box::pin(async move {
            let _charge = charge;
            match turns.filter(|_| is_costly) {
                Some(turns) => turns.pace(handling).await,
                None => handling.await,
            }
        }))
    }

    fn start(
        &self,
        role: &Arc<Role>,
        line: &Line,
        budget: &Arc<Budget>,
        frame: Frame,
    ) -> Result<Handling, RpcError> {
        let written_bytes = frame.payload.len() as u64;
        let (mut handling, stamp) =
            self.calls.dispatch(self.gate.as_deref(), role, line, budget, frame)?;
        if let Some(counts) = self.payloads.as_ref().filter(|_| role.node().is_none()).cloned() {
            let caller = (role.user().map(|user| user.uid), line.machine());
            handling = Box::pin(handling.inspect_ok(move |(_, payload)| {
                let read_bytes = payload.len() as u64;
                let moved = CallCounts { read_bytes, written_bytes, ..CallCounts::default() };
                if moved.weight() > 0 {
                    counts.count(Instant::now(), moved, caller, std::iter::empty());
                }
            }));
        }
        Ok(match stamp {
            Some(stamp) => Box::pin(handling.map_ok(move |(reply, _)| (reply, stamp()))),
            None => handling,
        })
    }

    pub(crate) fn notice(
        &self,
        role: &Arc<Role>,
        line: &Line,
        budget: &Arc<Budget>,
        frame: Frame,
    ) -> Result<(), RpcError> {
        self.notices.dispatch(self.gate.as_deref(), role, line, budget, frame).map(drop)
    }
}

/// Decodes a call, or gives the failure that its caller is to get.
pub fn decode_call<C: Call>(message: &[u8]) -> Result<C, RpcError> {
    codec::decode_message(message)
        .map_err(|error| RpcError::Malformed(format!("{:?}: {error}", C::METHOD)))
}

/// Handlers by their method's number.
struct Table<T>(Vec<Option<Route<T>>>);

struct Route<T> {
    method: Method,
    handler: Handler<T>,
    /// What a running handler takes.
    bytes: usize,
}

impl<T> Default for Table<T> {
    fn default() -> Self {
        Table((0..=u8::MAX).map(|_| None).collect())
    }
}

impl<T> Table<T> {
    fn insert<C: Call>(
        &mut self,
        state_bytes: usize,
        handler: impl Fn(Context, C) -> T + Send + Sync + 'static,
    ) {
        let handler: Handler<T> =
            Box::new(move |context, message| Ok(handler(context, decode_call(message)?)));
        let bytes = state_bytes + C::METHOD.bound().held_bytes();
        let replaced =
            self.0[C::METHOD as usize].replace(Route { method: C::METHOD, handler, bytes });
        assert!(replaced.is_none(), "two handlers for {:?}", C::METHOD);
    }

    fn dispatch(
        &self,
        gate: Option<&dyn Gate>,
        role: &Arc<Role>,
        line: &Line,
        budget: &Arc<Budget>,
        frame: Frame,
    ) -> Result<(T, Option<Stamp>), RpcError> {
        let Some(Route { method, handler, .. }) = &self.0[usize::from(frame.method)] else {
            return Err(RpcError::Malformed(format!(
                "this node has no method {}; it may be of an earlier release",
                frame.method
            )));
        };
        // This comes first, so that a client's bytes never reach the decoders meant for nodes.
        if !method.allows(role) {
            return Err(RpcError::Forbidden);
        }
        let is_user = role.node().is_none() && **role != Role::Admin;
        if is_user && frame.message.len() > MAX_USER_MESSAGE_BYTES {
            return Err(RpcError::Malformed(format!("{method:?}: it is too long")));
        }
        let (role, line, budget) = (role.clone(), line.clone(), budget.clone());
        let context = Context { role, payload: frame.payload, epoch: frame.epoch, line, budget };
        let stamp = gate.map_or(Ok(None), |gate| gate.admit(*method, &context))?;
        Ok((handler(context, &frame.message)?, stamp))
    }
}
