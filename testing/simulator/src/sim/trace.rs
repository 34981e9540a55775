//! The readable record of a run.

use std::fmt::{self, Display, Write};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_net::{Frame, FrameKind};
use tidewater_protocol::by_path::ByPath;
use tidewater_protocol::read::{List, Lookup, Resolve, StatDir};
use tidewater_protocol::txn::{Steps, Wave};
use tidewater_protocol::write::Mutate;
use tidewater_protocol::{Call, Method, RpcError, codec};
use tokio::time::Instant;
use tracing::field::Field;
use tracing::subscriber::DefaultGuard;
use tracing::{Event, Metadata, Subscriber};
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};

use super::machine::Machine;

/// How much a trace tells. It does not change what happens.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Detail {
    /// Faults, and the calls of clients.
    Calls,
    /// Also what the servers log.
    Logs,
    /// Also every call and answer on the network.
    Frames,
}

impl Detail {
    /// What `TIDEWATER_DETAIL` says, for tests, which have no command line of their own.
    pub fn from_environment() -> Detail {
        let named = |name: String| clap::ValueEnum::from_str(&name, true).ok();
        std::env::var("TIDEWATER_DETAIL").ok().and_then(named).unwrap_or(Detail::Calls)
    }
}

pub struct Trace {
    detail: Detail,
    start: Instant,
    written: Mutex<(Vec<String>, DefaultHasher)>,
    /// The machine whose task is being polled, which is the one that logs.
    running: Mutex<Arc<str>>,
}

impl Trace {
    pub fn new(detail: Detail) -> Trace {
        let (written, running) = Default::default();
        Trace { detail, start: Instant::now(), written, running }
    }

    pub fn note(&self, event: impl Display) {
        let line = format!("{:9.3} {event}", self.start.elapsed().as_secs_f64());
        let (lines, digest) = &mut *self.written.lock();
        line.hash(digest);
        lines.push(line);
    }

    pub fn frame(&self, from: &Machine, to: &Machine, frame: &Frame) {
        let sent = (self.start.elapsed(), from.index(), to.index(), frame.id, &frame.message);
        sent.hash(&mut self.written.lock().1);
        let is_call_or_answer =
            matches!(frame.kind, FrameKind::Call | FrameKind::Reply | FrameKind::RpcError);
        if self.detail >= Detail::Frames && is_call_or_answer {
            self.note(format_args!("    {from} -> {to} #{} {}", frame.id, describe(frame)));
        }
    }

    pub fn datagram(&self, from: &Machine, to: &Machine, packet: &[u8]) {
        (self.start.elapsed(), from.index(), to.index(), packet).hash(&mut self.written.lock().1);
        if self.detail >= Detail::Frames {
            self.note(format_args!("    {from} -> {to} a datagram of {} bytes", packet.len()));
        }
    }

    pub fn switch_to(&self, name: &Arc<str>) {
        if self.detail >= Detail::Logs {
            *self.running.lock() = name.clone();
        }
    }

    /// Sends what is logged on this thread to the trace, for as long as the guard is held.
    pub fn capture_logs(self: &Arc<Self>) -> Option<DefaultGuard> {
        let subscriber = || tracing_subscriber::registry().with(Logs(self.clone()));
        (self.detail >= Detail::Logs).then(|| tracing::subscriber::set_default(subscriber()))
    }

    pub fn take(&self) -> (Vec<String>, u64) {
        let (lines, digest) = std::mem::take(&mut *self.written.lock());
        (lines, digest.finish())
    }
}

fn describe(frame: &Frame) -> String {
    fn show<C: Call<Reply: fmt::Debug> + fmt::Debug>(frame: &Frame) -> Option<String> {
        match frame.kind {
            FrameKind::Call => {
                Some(format!("{:?}", codec::decode_message::<C>(&frame.message).ok()?))
            }
            _ => Some(format!("{:?}", codec::decode_message::<C::Reply>(&frame.message).ok()?)),
        }
    }
    let method = Method::from_number(frame.method);
    let shown = match method {
        _ if frame.kind == FrameKind::RpcError => {
            codec::decode::<RpcError>(&frame.message).ok().map(|failure| format!("{failure:?}"))
        }
        Some(Method::Resolve) => show::<Resolve>(frame),
        Some(Method::LookupByPath) => show::<ByPath<Lookup>>(frame),
        Some(Method::ListByPath) => show::<ByPath<List>>(frame),
        Some(Method::Lookup) => show::<Lookup>(frame),
        Some(Method::StatDir) => show::<StatDir>(frame),
        Some(Method::List) => show::<List>(frame),
        Some(Method::Mutate) => show::<Mutate>(frame),
        Some(Method::Steps) => show::<Steps>(frame),
        Some(Method::Wave) => show::<Wave>(frame),
        _ => None,
    };
    shown.or(method.map(|method| format!("{:?} {method:?}", frame.kind))).unwrap_or_default()
}

struct Logs(Arc<Trace>);

impl<S: Subscriber> Layer<S> for Logs {
    fn enabled(&self, metadata: &Metadata<'_>, _: Context<'_, S>) -> bool {
        // The lowest level has only the calls, which the frames show better.
        metadata.target().starts_with("tidewater") && *metadata.level() != tracing::Level::TRACE
    }

    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let mut line = format!("  {}:", self.0.running.lock());
        event.record(&mut |field: &Field, value: &dyn fmt::Debug| {
            let _ = match field.name() {
                "message" => write!(line, " {value:?}"),
                name => write!(line, " {name}={value:?}"),
            };
        });
        self.0.note(line);
    }
}
