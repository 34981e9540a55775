//! The distance between regions: a TCP proxy that delays bytes, and holds them during a cut.
//!
//! A cut is silent. Connections stay open and nothing crosses, not even their closing. What was on
//! its way arrives after the heal, as it does when TCP retransmits.

use std::collections::BTreeSet;
use std::io;
use std::mem::MaybeUninit;
use std::path::Path;
use std::pin::{Pin, pin};
use std::sync::Arc;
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
    /// A connection to this address makes it read the cut regions again.
    pub control: String,
    pub links: Vec<Link>,
}

/// The way from one region to one node of another.
#[derive(Clone, Serialize, Deserialize)]
pub struct Link {
    /// The dialer's region, then the node's.
    pub regions: [String; 2],
    pub listen: String,
    pub target: String,
    /// The delay each way.
    pub delay_us: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct CutFile {
    regions: BTreeSet<String>,
}

/// The regions that are cut off. They are kept in a file, so that a cut outlasts the relay.
pub fn cut_regions(dir: &Path) -> BTreeSet<String> {
    read_toml::<CutFile>(&dir.join(CUT_FILE)).unwrap_or_default().regions
}

pub fn set_cut_regions(dir: &Path, regions: &BTreeSet<String>) -> Result<()> {
    Ok(write_toml(&dir.join(CUT_FILE), &CutFile { regions: regions.clone() })?)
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
    let cut = watch::Sender::new(cut_regions(dir));
    for link in &config.links {
        let wire = Wire { link: Arc::new(link.clone()), cut: cut.subscribe() };
        tokio::spawn(wire.serve(bind(&link.listen).await?));
    }
    let control = bind(&config.control).await?;
    loop {
        let mut asker = accept(&control).await;
        cut.send_replace(cut_regions(dir));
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
    cut: watch::Receiver<BTreeSet<String>>,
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
        let mut taking = pin!(self.take(from_near, sent));
        // A dialer that gives up during a cut leaves no trace on the other side.
        tokio::select! {
            biased;
            () = self.until_joined() => {}
            () = &mut taking => return Ok(()),
        }
        let far = TcpStream::connect(&self.link.target).await?;
        far.set_nodelay(true)?;
        let (from_far, to_far) = far.into_split();
        tokio::join!(
            taking,
            self.deliver(outbound, to_far),
            self.take(from_far, answered),
            self.deliver(inbound, to_near),
        );
        Ok(())
    }

    /// Reads until the stream ends or nobody delivers any more. The window bounds the channel.
    async fn take(&self, mut from: OwnedReadHalf, chunks: mpsc::UnboundedSender<Chunk>) {
        let window = Arc::new(Semaphore::new(WINDOW_BYTES));
        loop {
            let bytes = read_chunk(&mut from).await.unwrap_or_default();
            let (is_last, cost) = (bytes.is_empty(), bytes.len() + size_of::<Chunk>());
            let Ok(_window) = window.clone().acquire_many_owned(cost as u32).await else { return };
            let due = Instant::now() + Duration::from_micros(self.link.delay_us);
            if chunks.send(Chunk { bytes, due, _window }).is_err() || is_last {
                return;
            }
        }
    }

    async fn deliver(&self, mut chunks: mpsc::UnboundedReceiver<Chunk>, mut to: OwnedWriteHalf) {
        while let Some(chunk) = chunks.recv().await {
            // Even a timer that is due may cost a millisecond.
            if chunk.due > Instant::now() {
                sleep_until(chunk.due).await;
            }
            self.until_joined().await;
            if to.write_all(&chunk.bytes).await.is_err() {
                return;
            }
        }
    }

    async fn until_joined(&self) {
        let is_joined = |cut: &BTreeSet<_>| !self.link.regions.iter().any(|end| cut.contains(end));
        if !is_joined(&self.cut.borrow()) {
            drop(self.cut.clone().wait_for(is_joined).await);
        }
    }
}

/// Reads what has arrived, and holds no buffer while it waits.
async fn read_chunk(from: &mut OwnedReadHalf) -> io::Result<Vec<u8>> {
    std::future::poll_fn(|context| {
        let mut space = [MaybeUninit::uninit(); CHUNK_BYTES];
        let mut read = ReadBuf::uninit(&mut space);
        Pin::new(&mut *from).poll_read(context, &mut read).map_ok(|()| read.filled().to_vec())
    })
    .await
}
