//! The credentials that a process refuses, and the closing of connections that were made with them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tidewater_protocol::node::{ListRevoked, Revocation, Revoke};
use tidewater_protocol::{ClusterMap, RpcError, Serial};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::{oneshot, watch};
use tokio::time::{Sleep, sleep};

use crate::Router;
use crate::tls::Notary;

/// All the revocations that a process has heard of. They only ever grow, so news may come in any order.
#[derive(Default)]
pub struct Revocations {
    serials: watch::Sender<BTreeSet<Serial>>,
    /// The signed records of those that came by themselves, and not in a map.
    records: Mutex<BTreeMap<Serial, Revocation>>,
    /// Those that the process has written down.
    stored: watch::Sender<BTreeSet<Serial>>,
    /// Without one, no record is accepted.
    notary: Option<Notary>,
    /// Who is at the other end of each connection. Dropping the sender closes it.
    connections: Mutex<Vec<(Serial, oneshot::Sender<()>)>>,
}

impl Revocations {
    pub(crate) fn checked_by(notary: Notary) -> Revocations {
        Revocations { notary: Some(notary), ..Revocations::default() }
    }

    /// Answers the calls by which a node is told of revocations, and asked for them.
    pub fn routes(self: &Arc<Self>, router: &mut Router) {
        router.on(self, async |known, _, ListRevoked| Ok(known.list()));
        router.on(self, async |known, _, Revoke(records)| {
            if records.len() > Revoke::MAX_RECORDS {
                return Err(RpcError::Malformed("too many revocations in one call".into()));
            }
            let given = BTreeSet::from_iter(records.iter().map(|record| record.serial));
            known.accept(records);
            let refused = &given & &*known.serials.borrow();
            drop(known.stored.subscribe().wait_for(|stored| stored.is_superset(&refused)).await);
            Ok(refused)
        });
    }

    /// Takes in those of `records` that an admin has signed whose own credential is still good.
    pub fn accept(&self, records: impl IntoIterator<Item = Revocation>) {
        for record in records.into_iter().filter(|record| !self.contains(record.serial)) {
            let signer = self.notary.as_ref().and_then(|notary| notary.signer_of(&record));
            if signer.is_some_and(|signer| !self.contains(signer))
                && self.serials.borrow().len() < ClusterMap::MAX_REVOKED
            {
                let serial = record.serial;
                self.records.lock().insert(serial, record);
                self.add(&[serial].into());
            }
        }
    }

    /// The signed records that it has, but for those of the serials in `known`.
    pub fn records_beyond(&self, known: &BTreeSet<Serial>) -> Vec<Revocation> {
        self.records.lock().values().filter(|it| !known.contains(&it.serial)).cloned().collect()
    }

    /// Notes that the process has written these down, as far as it can.
    pub fn note_stored(&self, serials: &BTreeSet<Serial>) {
        self.stored.send_modify(|stored| stored.extend(serials));
    }

    /// Refuses these too from now on, as callers and as servers, and closes their connections.
    pub fn add(&self, serials: &BTreeSet<Serial>) {
        if !serials.is_subset(&self.serials.borrow()) {
            let mut connections = self.connections.lock();
            connections.retain(|(serial, _)| !serials.contains(serial));
            self.serials.send_modify(|known| known.extend(serials));
        }
    }

    /// The credentials that are refused.
    pub fn list(&self) -> BTreeSet<Serial> {
        self.serials.borrow().clone()
    }

    pub(crate) fn contains(&self, serial: Serial) -> bool {
        self.serials.borrow().contains(&serial)
    }

    /// Follows the list as it grows.
    pub fn subscribe(&self) -> watch::Receiver<BTreeSet<Serial>> {
        self.serials.subscribe()
    }

    /// Ties `stream` to the credential at its other end, or gives it back if that is revoked.
    pub(crate) fn admit<S>(&self, serial: Serial, stream: S) -> Result<Revocable<S>, S> {
        let mut connections = self.connections.lock();
        if self.contains(serial) {
            return Err(stream);
        }
        if connections.len() == connections.capacity() {
            connections.retain(|(_, closer)| !closer.is_closed());
            let open = connections.len();
            connections.reserve(open);
        }
        let (closer, revoked) = oneshot::channel();
        connections.push((serial, closer));
        Ok(Revocable { stream, revoked: Some(revoked), expiry: None })
    }
}

/// A stream that fails once the other end's credential is revoked or expires. Looking costs no shared memory.
pub struct Revocable<S> {
    stream: S,
    revoked: Option<oneshot::Receiver<()>>,
    expiry: Option<Pin<Box<Sleep>>>,
}

impl<S: Unpin> Revocable<S> {
    pub fn expire_after(&mut self, lifetime: Duration) {
        self.expiry = Some(Box::pin(sleep(lifetime)));
    }

    fn checked(&mut self, context: &mut Context<'_>) -> io::Result<Pin<&mut S>> {
        if self.expiry.as_mut().is_some_and(|expiry| expiry.poll_unpin(context).is_ready()) {
            return Err(io::Error::other("its credential has expired"));
        }
        self.revoked.take_if(|revoked| revoked.poll_unpin(context).is_ready());
        match self.revoked {
            Some(_) => Ok(Pin::new(&mut self.stream)),
            None => Err(io::Error::other("its credential has been revoked")),
        }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Revocable<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.get_mut().checked(context)?.poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Revocable<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.get_mut().checked(context)?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.get_mut().checked(context)?.poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_mut().checked(context)?.poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.get_mut().stream).poll_shutdown(context)
    }
}
