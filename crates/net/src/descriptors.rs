//! Sharing a server's file descriptors between its callers and its own files and dials.
//!
//! A node that cannot open a file of its log must stop, so no crowd may take the last descriptor.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;

use rustix::process::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpStream};

/// However many descriptors there are.
pub const MAX_CLIENTS: usize = 18_000;

const MAX_DIALERS: usize = 1024;

/// No accepted connection gets one of the last so many, or of the last three eighths if that is fewer. A metadata node's
/// log and its store each keep to an eighth.
const KEPT_FOR_FILES: usize = 1024;

fn for_connections() -> usize {
    let limit = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |it| it as usize);
    limit - KEPT_FOR_FILES.min(limit / 8 * 3)
}

/// How many connections may be shaking hands, beside those that the clients leave unused.
pub fn for_dialers() -> usize {
    MAX_DIALERS.min(for_connections().div_ceil(16))
}

/// How many clients a server takes. It leaves some descriptors to other nodes, and to the files that were opened first.
pub fn for_clients() -> usize {
    let for_others = KEPT_FOR_FILES.min(for_connections() / 5 * 2);
    MAX_CLIENTS.min(for_connections() - for_dialers() - for_others)
}

/// The next connection that this process can spare a descriptor for. The others are closed.
pub async fn accept_sparingly(listener: &TcpListener) -> io::Result<(TcpStream, SocketAddr)> {
    loop {
        let (stream, from) = listener.accept().await?;
        // The kernel gives out the lowest free number.
        if (stream.as_raw_fd() as usize) < for_connections() {
            return Ok((stream, from));
        }
        tracing::debug!(%from, "no descriptor to spare for a connection");
    }
}
