//! A TCP stream that reads ahead.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

const MIN_READ_BYTES: usize = 4 << 10;
const MAX_READ_BYTES: usize = 256 << 10;

/// Idle connections are not pinged, so it is left to the kernel to notice a machine that is gone.
const KEEPALIVE: Duration = Duration::from_secs(120);

/// Linux holds an acknowledgement back for 40 ms at most, so after a shorter lull it has not given up.
const LULL: Duration = Duration::from_millis(30);

/// rustls asks for 4 KiB at a time, which would be a system call each. This reads as much as the
/// traffic warrants, and holds no buffer while there is none.
pub struct Socket {
    tcp: TcpStream,
    buffer: Vec<u8>,
    consumed: usize,
    next_read_bytes: usize,
    last_write: Instant,
}

impl Socket {
    pub fn new(tcp: TcpStream) -> io::Result<Socket> {
        tcp.set_nodelay(true)?;
        SockRef::from(&tcp).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE))?;
        let (buffer, last_write) = (Vec::new(), Instant::now());
        Ok(Socket { tcp, buffer, consumed: 0, next_read_bytes: MIN_READ_BYTES, last_write })
    }

    /// Once Linux has waited in vain for data to put an acknowledgement on, it sends the next at once,
    /// in a packet of its own. A quiet caller would do that for most replies, so it is told to go on waiting.
    fn for_writing(&mut self) -> Pin<&mut TcpStream> {
        let now = Instant::now();
        if now - std::mem::replace(&mut self.last_write, now) >= LULL {
            // It only saves packets, and a broken socket will fail the write.
            _ = self.tcp.set_quickack(false);
        }
        Pin::new(&mut self.tcp)
    }

    fn poll_refill(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.consumed = 0;
        let mut buffer = std::mem::take(&mut self.buffer);
        ready!(self.tcp.poll_read_ready(context))?;
        buffer.clear();
        buffer.reserve(self.next_read_bytes);
        let tcp = Pin::new(&mut self.tcp);
        let read_bytes = ready!(tokio_util::io::poll_read_buf(tcp, context, &mut buffer))?;
        self.next_read_bytes = bytes_to_expect(read_bytes);
        self.buffer = buffer;
        Poll::Ready(Ok(()))
    }

    /// Light traffic needs no buffer.
    fn poll_read_through(
        &mut self,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        (self.buffer, self.consumed) = (Vec::new(), 0);
        let room_bytes = into.remaining();
        ready!(Pin::new(&mut self.tcp).poll_read(context, into))?;
        self.next_read_bytes = bytes_to_expect(room_bytes - into.remaining());
        Poll::Ready(Ok(()))
    }
}

fn bytes_to_expect(last_read_bytes: usize) -> usize {
    (4 * last_read_bytes).clamp(MIN_READ_BYTES, MAX_READ_BYTES)
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.consumed == self.buffer.len() {
            if self.next_read_bytes <= into.remaining() {
                return self.poll_read_through(context, into);
            }
            ready!(self.poll_refill(context))?;
        }
        let bytes = into.remaining().min(self.buffer.len() - self.consumed);
        into.put_slice(&self.buffer[self.consumed..][..bytes]);
        self.consumed += bytes;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.for_writing().poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.for_writing().poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_shutdown(context)
    }
}
