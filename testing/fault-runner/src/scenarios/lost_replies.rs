//! Some requests lose their reply, and are retried into a new leader.
//!
//! Left to chance, nearly every retry would reach the node that had answered before. So a write that
//! has lost its reply goes on losing that node's replies, until another node has answered it.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::json;
use tidewater_client::{Client, ClusterFile, Env, Settings};
use tidewater_dev::Shape;
use tidewater_net::{Connection, Frame, FrameKind, FrameReceiver, FrameSender, Listener, Platform};
use tidewater_protocol::write::{Mutate, RequestId};
use tidewater_protocol::{Date, Method, RpcError, codec};
use tokio::time::Instant;

use super::tokens::{Life, Tokens};
use super::{CALL_TIMEOUT, Cues, Figures, Setting, kill_leaders};

const CLIENTS: usize = 8;

/// If no other node has come to lead within this long, the old one's reply gets through.
const MAX_HOLD: Duration = Duration::from_secs(20);

/// There are enough tokens for this long of calls, besides those whose replies are held.
const TOKENS_FOR_S: f64 = 2.0;

/// Longer than a client pauses between retries, so that each finds the new leader.
const DEAD_FOR: Duration = Duration::from_millis(2500);

/// Lose the replies to some requests while leaders move, and show that nothing applies twice
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater-fault-runner lost-replies --percent 1 --rate 3000")]
pub struct LostReplies {
    /// How many in a hundred requests lose their reply
    #[arg(long, default_value_t = 1, value_parser = 0..=50)]
    percent: i64,
    /// How many leaders of a dev cluster are killed
    #[arg(long, default_value_t = 20)]
    kills: u16,
    /// Calls a second
    #[arg(long, default_value_t = 3000)]
    rate: u32,
    #[command(flatten)]
    setting: Setting,
}

#[derive(Default, Serialize)]
struct Losses {
    replies: u64,
    lost: u64,
    lost_for_writes: u64,
    writes_answered_by_a_new_leader: u64,
    writes_answered_by_the_same_leader: u64,
    /// The writes that have lost a reply: from which address, and when.
    #[serde(skip)]
    held: BTreeMap<RequestId, (String, Instant)>,
}

/// A real machine that loses replies.
#[derive(Clone)]
struct Lossy {
    real: Env,
    share: f64,
    losses: Arc<Mutex<Losses>>,
}

/// One half of a connection.
struct Half<T> {
    real: T,
    lossy: Lossy,
    address: String,
    /// The writes that await an answer, by the ids of their frames.
    writes: Arc<Mutex<BTreeMap<u64, RequestId>>>,
}

impl LostReplies {
    pub async fn run(self) -> Result<bool> {
        let shape = Shape { regions: 1, ..Shape::default() };
        let load = async |file: &ClusterFile, cues: &Cues| self.load(file, cues).await;
        self.setting
            .perform(shape, load, async |stage| kill_leaders(stage, self.kills, DEAD_FOR).await)
            .await
    }

    async fn load(&self, file: &ClusterFile, cues: &Cues) -> Result<Figures> {
        let (share, rate) = (self.percent as f64 / 100.0, f64::from(self.rate.max(1)));
        let lossy = Lossy { real: Env::real(file)?, share, losses: Arc::default() };
        let (env, settings) =
            (Env::new(Arc::new(lossy.clone())), Settings::new(file, None, CALL_TIMEOUT)?);
        let clients = (0..CLIENTS).map(|_| Client::connect(env.clone(), settings.clone()));
        let count = rate * (TOKENS_FOR_S + share * MAX_HOLD.as_secs_f64());
        let tokens =
            Tokens::set_up(try_join_all(clients).await?, Life::Whole, count as usize).await?;
        let (calls, problems) = tokens.pass(rate, cues).await?;
        Ok(Figures::new(json!({"calls": calls, "losses": &*lossy.losses.lock()}), problems))
    }
}

impl Half<Box<dyn FrameReceiver>> {
    /// What the client gets in place of `frame`.
    fn sift(&self, frame: Frame) -> Option<Frame> {
        let is_answer = matches!(frame.kind, FrameKind::Reply | FrameKind::RpcError);
        let write = is_answer.then(|| self.writes.lock().remove(&frame.id)).flatten();
        if frame.kind != FrameKind::Reply {
            return Some(frame);
        }
        let mut losses = self.lossy.losses.lock();
        if let Some((write, (address, since))) = write.and_then(|it| losses.held.remove_entry(&it))
        {
            if address != self.address {
                losses.writes_answered_by_a_new_leader += 1;
            } else if since.elapsed() > MAX_HOLD {
                losses.writes_answered_by_the_same_leader += 1;
            } else {
                // Silence again would have the client wait ever longer, and miss the new leader.
                losses.held.insert(write, (address, since));
                let message = codec::encode(&RpcError::Lost).into();
                return Some(Frame { kind: FrameKind::RpcError, message, ..frame });
            }
            return Some(frame);
        }
        losses.replies += 1;
        if !rand::random_bool(self.lossy.share) {
            return Some(frame);
        }
        losses.lost += 1;
        losses.lost_for_writes += u64::from(write.is_some());
        losses.held.extend(write.map(|write| (write, (self.address.clone(), Instant::now()))));
        None
    }
}

impl FrameReceiver for Half<Box<dyn FrameReceiver>> {
    fn receive(&mut self) -> BoxFuture<'_, io::Result<Vec<Frame>>> {
        Box::pin(async {
            let frames = self.real.receive().await?;
            Ok(frames.into_iter().filter_map(|frame| self.sift(frame)).collect())
        })
    }
}

impl FrameSender for Half<Box<dyn FrameSender>> {
    fn send(&mut self, frames: Vec<Frame>) -> BoxFuture<'_, io::Result<()>> {
        let writes = frames.iter().filter(|frame| frame.method == Method::Mutate as u8);
        let ids =
            |frame: &Frame| Some((frame.id, codec::decode::<Mutate>(&frame.message).ok()?.id));
        self.writes.lock().extend(writes.filter_map(ids));
        self.real.send(frames)
    }
}

impl Lossy {
    fn wrap(&self, address: &str, real: Connection) -> Connection {
        let Connection { role, origin, sender, receiver } = real;
        let (lossy, address) = (self.clone(), address.to_owned());
        let sender = Half { real: sender, lossy, address, writes: Arc::default() };
        let (lossy, address, writes) =
            (self.clone(), sender.address.clone(), sender.writes.clone());
        let receiver = Half { real: receiver, lossy, address, writes };
        Connection { role, origin, sender: Box::new(sender), receiver: Box::new(receiver) }
    }
}

impl Platform for Lossy {
    fn spawn(&self, pool: tidewater_net::Pool, task: BoxFuture<'static, ()>) {
        self.real.platform().spawn(pool, task);
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        self.real.platform().spawn_blocking(work);
    }

    fn wall_time(&self) -> Date {
        self.real.wall_time()
    }

    fn random(&self) -> u64 {
        self.real.random()
    }

    fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        self.real.platform().listen(address)
    }

    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, Result<Connection, RpcError>> {
        self.real.platform().connect(address).map(|real| Ok(self.wrap(address, real?))).boxed()
    }
}
