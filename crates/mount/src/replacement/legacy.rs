//! Replacing a mount of release 0.3.0, which knows only of mounts that go on top of it, and talks to those over a socket.

use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::time::Duration;

use rustix::io::Errno;
use rustix::mount::{UnmountFlags, unmount};
use serde::Serialize;
use tidewater_client::Client;
use tidewater_protocol::{ClusterId, codec};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::time::timeout;

use super::{attribute, refusal};

/// The attribute of its top that has its address.
pub const ADDRESS_XATTR: &str = "trusted.tidewater.generation-1";

/// Far above any answer.
const MAX_ANSWER_BYTES: u64 = 1 << 20;

/// Far above the microseconds between two walks of one call.
const IDLE_FOR: Duration = Duration::from_millis(1);

#[derive(Serialize)]
enum Request {
    /// Is answered with the addresses of the mounts that it lies on, or with the reason for a refusal.
    Join { cluster: ClusterId, address: String },
}

pub struct Legacy {
    /// The addresses of the mounts that it has gone on top of. Their jobs' absolute paths lead to it.
    elders: Vec<String>,
}

impl Legacy {
    /// Asks the `mount` whether it may be replaced.
    pub async fn join(client: &Client, mount: &OwnedFd) -> io::Result<Legacy> {
        let top = attribute(client, mount, ADDRESS_XATTR).await.map_err(|_| {
            refusal("root has no live mount of release 0.3.0, or of a later one, there")
        })?;
        let mut stream = connect(&String::from_utf8_lossy(&top))
            .await
            .ok_or_else(|| refusal("it is in another network namespace"))?;
        // It forgets a successor at whose address nobody listens.
        let address = format!("\0tidewater-mount-{:016x}", client.env().random());
        let (request, mut answer) =
            (Request::Join { cluster: client.map().cluster, address }, vec![]);
        let exchange = async {
            stream.write_all(&codec::encode(&request)).await?;
            stream.shutdown().await?;
            stream.take(MAX_ANSWER_BYTES).read_to_end(&mut answer).await
        };
        timeout(client.timeout(), exchange).await??;
        let elders: Result<_, String> =
            codec::decode(&answer).map_err(|error| refusal(&error.to_string()))?;
        Ok(Legacy { elders: elders.map_err(|why| refusal(&why))? })
    }

    pub async fn has_living_elder(&self) -> bool {
        let answers = futures::future::join_all(self.elders.iter().map(|it| connect(it))).await;
        answers.iter().any(Option::is_some)
    }
}

/// Nothing if that mount has ended. Anybody can take its address then.
async fn connect(address: &str) -> Option<UnixStream> {
    let stream = UnixStream::connect(address).await.ok()?;
    stream.peer_cred().is_ok_and(|it| it.uid() == 0).then_some(stream)
}

/// Such a mount does not keep itself busy between the two walks of an open, or while it saves a mapping that has ended: see
/// [`Succession`](super::Succession). So Linux is asked to unmount it only if nothing has used it for a moment, and it has
/// answered every request, as it does a release once that is saved.
pub fn unmount_if_idle(directory: &Path, device: &str) -> rustix::io::Result<()> {
    match unmount(directory, UnmountFlags::EXPIRE) {
        Err(Errno::AGAIN) => std::thread::sleep(IDLE_FOR),
        outcome => return outcome,
    }
    match crate::fusectl::has_requests(device) {
        Ok(true) => Err(Errno::BUSY),
        Ok(false) => unmount(directory, UnmountFlags::EXPIRE),
        Err(error) => Err(Errno::from_io_error(&error).unwrap_or(Errno::IO)),
    }
}
