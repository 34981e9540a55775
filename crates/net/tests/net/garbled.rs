//! When a frame's length is garbled where TLS cannot notice: before it is encrypted, or after it is decrypted.

use std::io;

use futures::future::{BoxFuture, pending};
use tidewater_buffers::BufferPool;
use tidewater_net::{Connection, Listener, Platform, frames_over};
use tidewater_protocol::Date;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, duplex, split};
use tokio::time::{Instant, sleep, timeout};

use super::*;

const RECORD_BYTES: usize = 16 << 10;

/// Where the header of a frame has the third byte of its payload's length.
const LENGTH_AT: usize = 16;

/// One way of a connection.
#[derive(Clone, Copy, Default)]
struct Way {
    /// Whether a flipped bit adds 8 MiB to the length of the first frame.
    is_garbled: bool,
    time_per_byte: Duration,
}

impl Way {
    async fn carry(
        mut self,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let mut record = vec![0; RECORD_BYTES];
        while let count @ 1.. = from.read(&mut record).await? {
            if std::mem::take(&mut self.is_garbled) {
                record[LENGTH_AT] ^= 0x80;
            }
            sleep(self.time_per_byte * count as u32).await;
            to.write_all(&record[..count]).await?;
        }
        Ok(())
    }
}

/// One end of a single connection, in memory, so that tests can run in virtual time.
#[derive(Clone)]
struct End(Arc<parking_lot::Mutex<Option<Connection>>>);

impl Listener for End {
    fn address(&self) -> String {
        String::new()
    }

    fn accept(&mut self) -> BoxFuture<'_, Connection> {
        match self.0.lock().take() {
            Some(connection) => Box::pin(async { connection }),
            None => Box::pin(pending()),
        }
    }
}

impl Platform for End {
    fn spawn(&self, _: tidewater_net::Pool, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        work();
    }

    fn wall_time(&self) -> Date {
        Date::default()
    }

    fn random(&self) -> u64 {
        0
    }

    fn listen(&self, _: &str) -> io::Result<Box<dyn Listener>> {
        Ok(Box::new(self.clone()))
    }

    fn connect<'a>(&'a self, _: &'a str) -> BoxFuture<'a, Result<Connection, RpcError>> {
        Box::pin(async { self.0.lock().take().ok_or(RpcError::Unreachable) })
    }
}

/// Has a server echo a payload, and gives the outcome and how long it took.
async fn echo_over(up: Way, down: Way, payload: Bytes) -> (Result<Bytes, RpcError>, Duration) {
    let [(caller, callers_end), (server, servers_end)] = [(); 2].map(|()| {
        let (near, far) = duplex(RECORD_BYTES);
        let connection = frames_over(near, OTHER_NODE, [], BufferPool::new(0));
        (Env::new(Arc::new(End(Arc::new(Some(connection).into())))), split(far))
    });
    tokio::spawn(up.carry(callers_end.0, servers_end.1));
    tokio::spawn(down.carry(servers_end.0, callers_end.1));
    let _server = Arc::<Service>::default().serve(&server, "").unwrap();
    let (call, began) =
        (Peers::new(caller).at("").call_with(&Echo("".into()), payload), Instant::now());
    let answer = timeout(Duration::from_secs(600), call).await.expect("the call never ends");
    (answer.map(|(_, payload)| payload), began.elapsed())
}

/// Bug 1160.
#[tokio::test(start_paused = true)]
async fn pings_and_pongs_do_not_pass_for_the_rest_of_an_enlarged_frame() {
    let (sound, garbled) = (Way::default(), Way { is_garbled: true, ..Way::default() });
    for (up, down) in [(garbled, sound), (sound, garbled)] {
        for bytes in [100, 5000, 60_000] {
            let (answer, took) = echo_over(up, down, vec![7; bytes].into()).await;
            assert_eq!(answer, Err(RpcError::Lost));
            assert!(took < Duration::from_secs(3), "it took {took:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_frame_may_take_minutes_at_twenty_kilobytes_a_second() {
    let slow = Way { time_per_byte: Duration::from_micros(50), ..Way::default() };
    let payload = Bytes::from(vec![7; 2 << 20]);
    let (answer, took) = echo_over(slow, slow, payload.clone()).await;
    assert!(answer.unwrap() == payload && took > Duration::from_secs(200));
}
