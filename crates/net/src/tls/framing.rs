//! Frames on a stream of bytes.
//!
//! A frame is a header, its message and its payload. The header is, in little-endian order:
//!
//! ```text
//! kind: u8, method: u8, id: 54 bits, epoch: 10 bits, message bytes: u32, payload bytes: u32
//! ```

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use futures::future::BoxFuture;
use tidewater_buffers::BufferPool;
use tidewater_protocol::{PrimaryEpoch, Role};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::error::Elapsed;
use tokio::time::{Instant, timeout, timeout_at};

use crate::link::PING_INTERVAL;
use crate::{Connection, Frame, FrameKind, FrameReceiver, FrameSender};

const HEADER_BYTES: usize = 18;

/// A longer frame is written from where it is, and read into memory of its own. Shorter ones share
/// buffers, so that many go into one write and come out of one read. This is one TLS record.
const SHORT_BYTES: usize = 16 << 10;

/// Fewer bytes of a long frame are no sign of life. If a fault has enlarged a frame's length, the pings or
/// pongs behind it are taken for its rest, and would pass for a slow transfer for days. They need 40 s
/// for this much, which is longer than any link bears silence. A real frame comes in TLS records of four times as much.
const MIN_STRETCH_BYTES: usize = 4 << 10;

/// A sender that stops in the middle of a long frame for this long loses the room it had taken.
const STALL_LIMIT: Duration = Duration::from_secs(10);

/// A connection is closed if the other end takes this long to read this much. A whole block may take longer.
const SLOW_READER_LIMIT: Duration = Duration::from_secs(60);
const SLOW_READER_BYTES: usize = 256 << 10;

/// Carries frames on `stream`. Long frames wait for room in each of `rooms` before they are read.
pub fn connection<S>(
    stream: S,
    role: Role,
    rooms: impl IntoIterator<Item = Arc<Semaphore>>,
    spares: BufferPool,
) -> Connection
where
    S: AsyncRead + AsyncWrite + Send + 'static,
{
    let (reader, writer) = tokio::io::split(stream);
    let rooms = rooms.into_iter().collect();
    let receiver = Receiver { reader, rooms, spares, buffer: BytesMut::new(), long: None };
    Connection {
        role,
        origin: None,
        sender: Box::new(Sender(writer)),
        receiver: Box::new(receiver),
    }
}

struct Header {
    kind: FrameKind,
    method: u8,
    id: u64,
    epoch: PrimaryEpoch,
    message_bytes: usize,
    payload_bytes: usize,
}

impl Header {
    fn write(frame: &Frame, into: &mut Vec<u8>) {
        into.put_u8(frame.kind as u8);
        into.put_u8(frame.method);
        into.put_u64_le(frame.epoch.join(frame.id));
        into.put_u32_le(frame.message.len() as u32);
        into.put_u32_le(frame.payload.len() as u32);
    }

    fn parse(mut bytes: &[u8]) -> io::Result<Option<Header>> {
        use FrameKind::*;
        if bytes.len() < HEADER_BYTES {
            return Ok(None);
        }
        let number = bytes.get_u8();
        let kind = [Call, Reply, Notice, RpcError, Ping, Pong]
            .into_iter()
            .find(|&kind| kind as u8 == number)
            .ok_or_else(|| io::Error::other(format!("a frame of unknown kind {number}")))?;
        let (method, (epoch, id)) = (bytes.get_u8(), PrimaryEpoch::split(bytes.get_u64_le()));
        let (message_bytes, payload_bytes) = (bytes.get_u32_le() as _, bytes.get_u32_le() as _);
        Frame::check_size(message_bytes, payload_bytes).map_err(io::Error::other)?;
        Ok(Some(Header { kind, method, id, epoch, message_bytes, payload_bytes }))
    }

    fn body_bytes(&self) -> usize {
        self.message_bytes + self.payload_bytes
    }

    fn with(&self, message: Bytes, payload: Bytes) -> Frame {
        Frame {
            kind: self.kind,
            method: self.method,
            id: self.id,
            epoch: self.epoch,
            message,
            payload,
        }
    }
}

struct Sender<W>(W);

impl<W: AsyncWrite + Unpin + Send> FrameSender for Sender<W> {
    fn send(&mut self, frames: Vec<Frame>) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async move {
            let sizes = frames.iter().map(|frame| frame.size_bytes().min(SHORT_BYTES));
            let mut buffer = Vec::with_capacity(frames.len() * HEADER_BYTES + sizes.sum::<usize>());
            for frame in frames {
                Header::write(&frame, &mut buffer);
                for part in [&frame.message, &frame.payload] {
                    if part.len() <= SHORT_BYTES {
                        buffer.put_slice(part);
                    } else {
                        self.write(Buf::chain(&buffer[..], &part[..])).await?;
                        buffer.clear();
                    }
                }
            }
            self.write(&buffer[..]).await?;
            within(SLOW_READER_LIMIT, self.0.flush()).await?
        })
    }
}

impl<W: AsyncWrite + Unpin> Sender<W> {
    async fn write(&mut self, mut bytes: impl Buf) -> io::Result<()> {
        while bytes.has_remaining() {
            let mut stretch = (&mut bytes).take(SLOW_READER_BYTES);
            within(SLOW_READER_LIMIT, self.0.write_all_buf(&mut stretch)).await??;
        }
        Ok(())
    }
}

struct Receiver<R> {
    reader: R,
    rooms: Vec<Arc<Semaphore>>,
    spares: BufferPool,
    buffer: BytesMut,
    long: Option<LongFrame>,
}

/// A long frame that has begun to arrive.
struct LongFrame {
    header: Header,
    body: Vec<u8>,
    taken: Vec<OwnedSemaphorePermit>,
}

impl<R: AsyncRead + Unpin + Send> FrameReceiver for Receiver<R> {
    fn receive(&mut self) -> BoxFuture<'_, io::Result<Vec<Frame>>> {
        Box::pin(async move {
            loop {
                if let Some(long) = self.long.take() {
                    // Boxed, so that the future of an idle connection stays small.
                    return Box::pin(self.continue_long(long)).await;
                }
                let frames = self.parse()?;
                if !frames.is_empty() {
                    return Ok(frames);
                }
                if self.long.is_none() {
                    self.fill().await?;
                }
            }
        })
    }
}

impl<R: AsyncRead + Unpin> Receiver<R> {
    /// Reads more into the buffer, holding no spare room while it waits.
    async fn fill(&mut self) -> io::Result<()> {
        std::future::poll_fn(|context| {
            let mut space = [std::mem::MaybeUninit::uninit(); SHORT_BYTES];
            let mut read = tokio::io::ReadBuf::uninit(&mut space);
            std::task::ready!(std::pin::Pin::new(&mut self.reader).poll_read(context, &mut read))?;
            self.buffer.put_slice(read.filled());
            Poll::Ready(check_open(read.filled().len()))
        })
        .await
    }

    /// Takes the whole short frames out of the buffer, and begins a long one if that comes next.
    fn parse(&mut self) -> io::Result<Vec<Frame>> {
        let mut frames = Vec::new();
        while let Some(header) = Header::parse(&self.buffer)? {
            if header.body_bytes() > SHORT_BYTES {
                self.buffer.advance(HEADER_BYTES);
                self.long = Some(LongFrame { header, body: Vec::new(), taken: Vec::new() });
                break;
            }
            if self.buffer.len() < HEADER_BYTES + header.body_bytes() {
                break;
            }
            self.buffer.advance(HEADER_BYTES);
            let message = self.buffer.split_to(header.message_bytes).freeze();
            // A payload may be kept for long, and must not keep the whole buffer with it.
            let payload = Bytes::copy_from_slice(&self.buffer[..header.payload_bytes]);
            self.buffer.advance(header.payload_bytes);
            frames.push(header.with(message, payload));
        }
        if self.buffer.is_empty() {
            self.buffer = BytesMut::new();
        }
        Ok(frames)
    }

    /// Returns the long frame, or nothing if it is time for a sign of life before it is whole.
    async fn continue_long(&mut self, mut long: LongFrame) -> io::Result<Vec<Frame>> {
        let report_at = Instant::now() + PING_INTERVAL;
        let size = long.header.body_bytes();
        while let Some(room) = self.rooms.get(long.taken.len()).cloned()
            && let Ok(Ok(taken)) = timeout_at(report_at, room.acquire_many_owned(size as u32)).await
        {
            long.taken.push(taken);
        }
        if long.taken.len() == self.rooms.len() {
            self.read_body(&mut long.body, size, report_at).await?;
        }
        if long.body.len() < size {
            self.long = Some(long);
            return Ok(Vec::new());
        }
        let mut payload = self.spares.lend(long.body);
        let message = payload.split_to(long.header.message_bytes);
        Ok(vec![long.header.with(message, payload)])
    }

    async fn read_body(
        &mut self,
        body: &mut Vec<u8>,
        size: usize,
        until: Instant,
    ) -> io::Result<()> {
        if body.capacity() == 0 {
            *body = self.spares.take(size);
        }
        let enough_bytes = body.len() + MIN_STRETCH_BYTES;
        body.put_slice(&self.buffer.split_to(self.buffer.len().min(size - body.len())));
        while body.len() < size {
            let missing = size - body.len();
            let mut space = (&mut *body).limit(missing);
            let read = self.reader.read_buf(&mut space);
            let holds_room = !self.rooms.is_empty();
            check_open(if holds_room { within(STALL_LIMIT, read).await? } else { read.await }?)?;
            if body.len() >= enough_bytes && Instant::now() >= until {
                break;
            }
        }
        Ok(())
    }
}

/// Like [`timeout`], but work that need not wait costs no timer.
async fn within<F: Future>(limit: Duration, work: F) -> Result<F::Output, Elapsed> {
    let mut work = pin!(work);
    match std::future::poll_fn(|context| Poll::Ready(work.as_mut().poll(context))).await {
        Poll::Ready(done) => Ok(done),
        Poll::Pending => Box::pin(timeout(limit, work)).await,
    }
}

fn check_open(read_bytes: usize) -> io::Result<()> {
    if read_bytes == 0 { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) }
}

#[cfg(test)]
tidewater_formats::pin!(Wire: |samples| {
    use FrameKind::*;
    for kind in [Call, Reply, Notice, RpcError, Ping, Pong] {
        let (message, payload, mut header) = ("abc".into(), "defg".into(), Vec::new());
        Header::write(&Frame { kind, method: 1, id: 2, epoch: PrimaryEpoch(3), message, payload }, &mut header);
        samples.bytes(&format!("header of {kind:?}"), header);
    }
    samples.after::<Duration>("ping", &[]);
    samples.after::<tidewater_protocol::ClusterMap>("news", &[]);
});

#[tokio::test(start_paused = true)]
async fn a_reader_may_take_minutes_over_a_frame_but_may_not_stop() {
    let (near, mut far) = tokio::io::duplex(SHORT_BYTES);
    let frame = Frame { payload: vec![0; 4 << 20].into(), ..Frame::empty(FrameKind::Reply, 1) };
    let (mut sender, began) = (Sender(near), Instant::now());
    let read_slowly = async {
        while far.read(&mut [0; SHORT_BYTES]).await.is_ok() {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    };
    tokio::select! {
        sent = sender.send(vec![frame.clone()]) => sent.unwrap(),
        () = read_slowly => panic!("the stream broke"),
    }
    assert!(began.elapsed() > 4 * SLOW_READER_LIMIT);
    let began = Instant::now();
    assert_eq!(sender.send(vec![frame]).await.unwrap_err().kind(), io::ErrorKind::TimedOut);
    assert_eq!(began.elapsed(), SLOW_READER_LIMIT);
}
