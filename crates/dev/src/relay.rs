//! The distance between regions: a TCP proxy that delays bytes, and holds them during a cut.
//!
//! It may also cap what each region sends to each other, through one queue that drops nothing.
//!
//! A cut is silent. Connections stay open and nothing crosses, not even their closing. What was on
//! its way arrives after the heal, as it does when TCP retransmits.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::num::NonZeroU64;
use std::path::Path;
use std::pin::{Pin, pin};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tidewater_deploy::write_toml;
use tidewater_net::read_toml;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, ReadBuf};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::plan::REGIONS;

const CUT_FILE: &str = "cut.toml";
const CHUNK_BYTES: usize = 128 << 10;

/// The most that one connection has on its way in one direction. At a round trip of 150 ms that
/// allows 900 MB/s.
const WINDOW_BYTES: usize = 64 << 20;

const CONTROL_TIMEOUT: Duration = Duration::from_secs(30);
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// What a relay is started with.
#[derive(Serialize, Deserialize)]
pub struct RelayConfig {
    /// A connection to this address makes it read the cuts again.
    pub control: String,
    pub links: Vec<Link>,
    /// What one region can send to another in a second, if that is capped.
    pub bytes_per_s: Option<NonZeroU64>,
}

/// The way from one region to one node of another, or between two nodes of one region.
#[derive(Clone, Serialize, Deserialize)]
pub struct Link {
    /// The names of the two regions or nodes, the dialer's first.
    pub ends: [String; 2],
    pub listen: String,
    pub target: String,
    /// The delay each way.
    pub delay_us: u64,
}

/// What does not get through. It is kept in a file, so that a cut outlasts the relay.
#[derive(Default, Serialize, Deserialize)]
pub struct Cuts {
    /// The regions that are cut off.
    pub regions: BTreeSet<String>,
    /// Pairs of nodes of which the second hears nothing from the first.
    pub ways: BTreeSet<(String, String)>,
}

impl Cuts {
    pub fn load(dir: &Path) -> Cuts {
        read_toml(&dir.join(CUT_FILE)).unwrap_or_default()
    }

    pub fn save(&self, dir: &Path) -> Result<()> {
        Ok(write_toml(&dir.join(CUT_FILE), self)?)
    }

    fn let_through(&self, [from, to]: [&String; 2]) -> bool {
        let is_severed = self.ways.iter().any(|way| (&way.0, &way.1) == (from, to));
        !(is_severed || self.regions.contains(from) || self.regions.contains(to))
    }
}

/// Returns once the running relay cuts what the file says.
pub async fn refresh(config: &RelayConfig) -> Result<()> {
    let exchange = async { TcpStream::connect(&config.control).await?.read_u8().await };
    timeout(CONTROL_TIMEOUT, exchange).await?.context("the relay does not answer")?;
    Ok(())
}

/// Relays until the process ends.
pub async fn run(config: &RelayConfig, dir: &Path) -> Result<()> {
    let bind = async |at| TcpListener::bind(at).await.with_context(|| format!("cannot bind {at}"));
    let cut = watch::Sender::new(Cuts::load(dir));
    // Each dialer's links have one thread. Threads that share their tasks wake each other for every packet.
    let mut by_dialer = BTreeMap::<_, Vec<_>>::new();
    let mut caps = BTreeMap::new();
    for link in &config.links {
        let [dialer, other] = &link.ends;
        let rate = config.bytes_per_s.filter(|_| REGIONS.contains(&dialer.as_str()));
        let new = |bytes_per_s| Arc::new(Cap { bytes_per_s, free: Mutex::new(Instant::now()) });
        let caps = [(dialer, other), (other, dialer)]
            .map(|way| caps.entry(way).or_insert_with(|| rate.map(new)).clone());
        let wire = Wire { link: Arc::new(link.clone()), cut: cut.subscribe(), caps };
        by_dialer
            .entry(&link.ends[0])
            .or_default()
            .push((wire, bind(&link.listen).await?.into_std()?));
    }
    for wires in by_dialer.into_values() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let handle = runtime.handle().clone();
        std::thread::spawn(move || runtime.block_on(std::future::pending::<()>()));
        let _on_that_thread = handle.enter();
        for (wire, listener) in wires {
            tokio::spawn(wire.serve(TcpListener::from_std(listener)?));
        }
    }
    let control = bind(&config.control).await?;
    loop {
        let mut asker = accept(&control).await;
        cut.send_replace(Cuts::load(dir));
        drop(asker.write_u8(0).await);
    }
}

async fn accept(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => return stream,
            Err(error) => tracing::warn!(%error, "cannot accept a connection"),
        }
        sleep(ACCEPT_PAUSE).await;
    }
}

#[derive(Clone)]
struct Wire {
    link: Arc<Link>,
    cut: watch::Receiver<Cuts>,
    /// From the dialer, and to it.
    caps: [Option<Arc<Cap>>; 2],
}

/// The queue of all that one region sends to another.
struct Cap {
    bytes_per_s: NonZeroU64,
    /// When all that has been queued will have left.
    free: Mutex<Instant>,
}

impl Cap {
    /// Queues so many bytes, and says when they will have left.
    fn queue(&self, bytes: usize) -> Instant {
        let mut free = self.free.lock().expect("nothing panics under this lock");
        let time = Duration::from_secs_f64(bytes as f64 / self.bytes_per_s.get() as f64);
        *free = Instant::now().max(*free) + time;
        *free
    }
}

/// Bytes on their way. None at all stand for the end of the stream.
struct Chunk {
    bytes: Vec<u8>,
    due: Instant,
    _window: OwnedSemaphorePermit,
}

impl Wire {
    async fn serve(self, listener: TcpListener) {
        loop {
            tokio::spawn(self.clone().carry(accept(&listener).await));
        }
    }

    async fn carry(self, near: TcpStream) -> io::Result<()> {
        near.set_nodelay(true)?;
        let (from_near, to_near) = near.into_split();
        let ((sent, outbound), (answered, inbound)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let [dialer, node] = &self.link.ends;
        let mut taking = pin!(self.take(from_near, &self.caps[0], sent));
        // A dialer that gives up during a cut leaves no trace on the other side.
        tokio::select! {
            biased;
            () = self.until_open([dialer, node]) => {}
            () = &mut taking => return Ok(()),
        }
        let far = TcpStream::connect(&self.link.target).await?;
        far.set_nodelay(true)?;
        let (from_far, to_far) = far.into_split();
        tokio::join!(
            taking,
            self.deliver([dialer, node], outbound, to_far),
            self.take(from_far, &self.caps[1], answered),
            self.deliver([node, dialer], inbound, to_near),
        );
        Ok(())
    }

    /// Reads until the stream ends or nobody delivers any more. The window bounds the channel.
    async fn take(
        &self,
        mut from: OwnedReadHalf,
        cap: &Option<Arc<Cap>>,
        chunks: mpsc::UnboundedSender<Chunk>,
    ) {
        let window = Arc::new(Semaphore::new(WINDOW_BYTES));
        loop {
            let bytes = read_chunk(&mut from).await.unwrap_or_default();
            let (is_last, cost) = (bytes.is_empty(), bytes.len() + size_of::<Chunk>());
            let Ok(_window) = window.clone().acquire_many_owned(cost as u32).await else { return };
            let left = cap.as_ref().map_or_else(Instant::now, |cap| cap.queue(bytes.len()));
            let due = left + Duration::from_micros(self.link.delay_us);
            if chunks.send(Chunk { bytes, due, _window }).is_err() || is_last {
                return;
            }
        }
    }

    async fn deliver(
        &self,
        way: [&String; 2],
        mut chunks: mpsc::UnboundedReceiver<Chunk>,
        mut to: OwnedWriteHalf,
    ) {
        while let Some(chunk) = chunks.recv().await {
            // Even a timer that is due may cost a millisecond.
            if chunk.due > Instant::now() {
                sleep_until(chunk.due).await;
            }
            self.until_open(way).await;
            if to.write_all(&chunk.bytes).await.is_err() {
                return;
            }
        }
    }

    async fn until_open(&self, way: [&String; 2]) {
        if !self.cut.borrow().let_through(way) {
            drop(self.cut.clone().wait_for(|cuts| cuts.let_through(way)).await);
        }
    }
}

/// Reads what has arrived, and holds no buffer while it waits.
async fn read_chunk(from: &mut OwnedReadHalf) -> io::Result<Vec<u8>> {
    // On the stack, each of its pages would be touched at every poll.
    thread_local!(static SPACE: RefCell<Vec<u8>> = RefCell::new(vec![0; CHUNK_BYTES]));
    std::future::poll_fn(|context| {
        SPACE.with_borrow_mut(|space| {
            let mut read = ReadBuf::new(space);
            Pin::new(&mut *from).poll_read(context, &mut read).map_ok(|()| read.filled().to_vec())
        })
    })
    .await
}
