//! A TCP stream with the options that calls want.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::pools;
use crate::Pool;

/// Idle connections are not pinged, so it is left to the kernel to notice a machine that is gone.
const KEEPALIVE: Duration = Duration::from_secs(120);

/// Linux holds an acknowledgement back for 40 ms at most, so after a shorter lull it has not given up.
const LULL: Duration = Duration::from_millis(30);

pub struct Socket {
    /// Nothing only if a move to another pool has failed.
    tcp: Option<TcpStream>,
    watched_by: Pool,
    last_write: Instant,
}

impl Socket {
    pub fn new(tcp: TcpStream) -> io::Result<Socket> {
        tcp.set_nodelay(true)?;
        SockRef::from(&tcp).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE))?;
        Ok(Socket { tcp: Some(tcp), watched_by: pools::current(), last_write: Instant::now() })
    }

    /// A socket moves to the runtime of the pool that uses it. Otherwise each of its packets would wake two threads, and
    /// the events of a consensus link would wait for the threads that serve clients.
    fn tcp(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        if std::mem::replace(&mut self.watched_by, pools::current()) != self.watched_by
            && let Some(tcp) = self.tcp.take()
        {
            self.tcp = Some(TcpStream::from_std(tcp.into_std()?)?);
        }
        self.tcp.as_mut().map(Pin::new).ok_or_else(|| io::ErrorKind::NotConnected.into())
    }

    /// Once Linux has waited in vain for data to put an acknowledgement on, it sends the next at once,
    /// in a packet of its own. A quiet caller would do that for most replies, so it is told to go on waiting.
    fn for_writing(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        let now = Instant::now();
        if now - std::mem::replace(&mut self.last_write, now) >= LULL {
            // It only saves packets, and a broken socket will fail the write.
            _ = self.tcp()?.set_quickack(false);
        }
        self.tcp()
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.tcp()?.poll_read(context, into)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.for_writing()?.poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.tcp()?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.tcp()?.poll_shutdown(context)
    }
}
