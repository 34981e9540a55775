//! How datagrams are authenticated and encrypted, with no socket inside.
//!
//! This is the stateless session ticket of RFC 5077. At the end of a TLS handshake the server makes a
//! session key, and gives the client that key and a *ticket*: the key and the client's credential,
//! sealed under a key that never leaves the server's memory. Each call brings its ticket along.
//! Everything is sealed with AES-128-GCM, and numbers are little-endian:
//!
//! ```text
//! ticket   number: u64, sealed(Holder)
//! call     id: u64, ticket bytes: u16, ticket, sealed(frame)
//! reply    nonce: [u8; 12], sealed(frame)             cut into segments:
//! segment  id: u64, index: u8, count: u8, bytes       a count of 0 refuses the ticket
//! ```
//!
//! A reply is sealed whole, so the segments of two replies to a repeated call cannot mix unnoticed.

use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};
use tidewater_protocol::{Role, Serial, codec};
use tokio::time::Instant;

use super::framing;
use crate::datagram::MAX_CALL_BYTES;
use crate::{Frame, Revocations};

/// The size that QUIC takes every path to carry.
pub const PACKET_BYTES: usize = 1200;

const SEGMENT_HEADER_BYTES: usize = 10;

/// What is left of a packet beside the longest call. A user with many groups gets no ticket.
const MAX_TICKET_BYTES: usize = PACKET_BYTES - MAX_CALL_BYTES - 64;

type Secret = [u8; 16];

/// What a ticket says.
#[derive(Serialize, Deserialize)]
struct Holder {
    secret: Secret,
    role: Role,
    serial: Serial,
    /// It is good from here only, so that nobody can aim replies at another machine.
    origin: IpAddr,
    /// Counted from the issuer's start, since wall clocks jump.
    expires_after: Option<Duration>,
}

/// What a client is given.
#[derive(Serialize, Deserialize)]
pub struct Grant {
    secret: Secret,
    ticket: Bytes,
}

#[cfg(test)]
tidewater_formats::pin!(Wire: |samples| {
    samples.of::<Holder>().of::<Grant>();
    let session = Session::new(Grant { secret: [1; 16], ticket: Bytes::from_static(b"ticket") });
    let frame = Frame::empty(crate::FrameKind::Ping, 2);
    samples.bytes("a call by datagram", session.seal_call(&frame));
    samples.bytes("a reply by datagram", session.key.seal_reply(nonce(1, 3), &frame));
    samples.bytes("a refused ticket", refusal(2));
});

/// A key under which no nonce may be used twice. Nonces are a stream and a number in it: a
/// client's calls are stream 0, and the replies from each of a server's ports have a stream of their own.
pub struct Key(LessSafeKey);

/// A server's side.
pub struct Issuer {
    key: Key,
    issued: AtomicU64,
    started: Instant,
    revocations: Arc<Revocations>,
}

/// A client's side.
pub struct Session {
    key: Key,
    ticket: Bytes,
}

/// The segments of the reply that is arriving. A server sends those of one reply together.
#[derive(Default)]
pub struct Reassembly {
    id: u64,
    segments: Vec<Option<Vec<u8>>>,
}

/// Why a call was not opened.
#[derive(Debug, PartialEq)]
pub enum Rejection {
    /// It makes no sense, or has been tampered with.
    Garbled,
    /// The call with this id has a ticket that is not good, or no longer is.
    BadTicket(u64),
}

pub fn nonce(stream: u32, number: u64) -> [u8; NONCE_LEN] {
    let mut nonce = [0; NONCE_LEN];
    nonce[..4].copy_from_slice(&stream.to_le_bytes());
    nonce[4..].copy_from_slice(&number.to_le_bytes());
    nonce
}

/// All of loopback is one machine.
fn origin(address: IpAddr) -> IpAddr {
    let address = address.to_canonical();
    if address.is_loopback() { Ipv4Addr::LOCALHOST.into() } else { address }
}

impl Key {
    fn new(secret: &Secret) -> Key {
        Key(LessSafeKey::new(
            UnboundKey::new(&AES_128_GCM, secret).expect("it has the right length"),
        ))
    }

    /// Seals what `write` adds to `bytes`.
    fn seal(&self, nonce: [u8; NONCE_LEN], bytes: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
        let (start, nonce) = (bytes.len(), Nonce::assume_unique_for_key(nonce));
        write(bytes);
        let tag = self.0.seal_in_place_separate_tag(nonce, Aad::empty(), &mut bytes[start..]);
        bytes.put_slice(tag.expect("it is far too short to fail").as_ref());
    }

    fn open<'a>(&self, nonce: [u8; NONCE_LEN], sealed: &'a mut [u8]) -> Option<&'a [u8]> {
        let nonce = Nonce::assume_unique_for_key(nonce);
        self.0.open_in_place(nonce, Aad::empty(), sealed).ok().map(|plain| &*plain)
    }

    /// The segments of a reply, one after the other. All but the last have [`PACKET_BYTES`].
    pub fn seal_reply(&self, nonce: [u8; NONCE_LEN], frame: &Frame) -> Vec<u8> {
        let mut whole = Vec::with_capacity(frame.size_bytes() + 64);
        whole.put_slice(&nonce);
        self.seal(nonce, &mut whole, |bytes| framing::write_whole(frame, bytes));
        let chunks = whole.chunks(PACKET_BYTES - SEGMENT_HEADER_BYTES);
        let count = u8::try_from(chunks.len()).expect("a longer reply goes over the connection");
        let mut segments = Vec::with_capacity(whole.len() + chunks.len() * SEGMENT_HEADER_BYTES);
        for (index, chunk) in (0..).zip(chunks) {
            segments.put_u64_le(frame.id);
            segments.put_slice(&[index, count]);
            segments.put_slice(chunk);
        }
        segments
    }
}

/// The answer to [`Rejection::BadTicket`]. It cannot be sealed. A forgery must guess the id, and only
/// sends the client to its connection.
pub fn refusal(id: u64) -> Vec<u8> {
    [&id.to_le_bytes()[..], &[0, 0]].concat()
}

impl Issuer {
    pub fn new(revocations: Arc<Revocations>) -> Issuer {
        let key = Key::new(&rand::random());
        Issuer { key, issued: AtomicU64::new(0), started: Instant::now(), revocations }
    }

    /// For whoever has just shown the credential `serial` from `address`, for as long as that lasts.
    pub fn grant(
        &self,
        (role, serial): (Role, Serial),
        address: IpAddr,
        lifetime: Option<Duration>,
    ) -> Option<Grant> {
        let expires_after = lifetime.map(|lifetime| self.started.elapsed() + lifetime);
        let holder =
            Holder { secret: rand::random(), role, serial, origin: origin(address), expires_after };
        let number = self.issued.fetch_add(1, Ordering::Relaxed);
        let mut ticket = number.to_le_bytes().to_vec();
        self.key.seal(nonce(0, number), &mut ticket, |bytes| codec::encode_into(&holder, bytes));
        (ticket.len() <= MAX_TICKET_BYTES)
            .then(|| Grant { secret: holder.secret, ticket: ticket.into() })
    }

    /// The frame in a call, who sent it, and the key for its reply.
    pub fn open_call(
        &self,
        call: &mut [u8],
        from: IpAddr,
        now: Instant,
    ) -> Result<(Frame, Role, Key), Rejection> {
        let (id, ticket, sealed) = split_call(call).ok_or(Rejection::Garbled)?;
        let is_good = |holder: &Holder| {
            holder.origin == origin(from)
                && holder.expires_after.is_none_or(|end| now - self.started < end)
                && !self.revocations.has(holder.serial)
        };
        let holder = self.open_ticket(ticket).filter(is_good).ok_or(Rejection::BadTicket(id))?;
        let key = Key::new(&holder.secret);
        let frame = key.open(nonce(0, id), sealed).and_then(framing::read_whole);
        Ok((frame.ok_or(Rejection::Garbled)?, holder.role, key))
    }

    fn open_ticket(&self, ticket: &mut [u8]) -> Option<Holder> {
        let (number, sealed) = ticket.split_first_chunk_mut()?;
        codec::decode(self.key.open(nonce(0, u64::from_le_bytes(*number)), sealed)?).ok()
    }
}

/// The id, the ticket and the sealed frame.
fn split_call(call: &mut [u8]) -> Option<(u64, &mut [u8], &mut [u8])> {
    let (id, rest) = call.split_first_chunk_mut()?;
    let (ticket_bytes, rest) = rest.split_first_chunk_mut()?;
    let (ticket, sealed) = rest.split_at_mut_checked(u16::from_le_bytes(*ticket_bytes).into())?;
    Some((u64::from_le_bytes(*id), ticket, sealed))
}

impl Session {
    pub fn new(Grant { secret, ticket }: Grant) -> Session {
        Session { key: Key::new(&secret), ticket }
    }

    pub fn seal_call(&self, frame: &Frame) -> Vec<u8> {
        let mut call = Vec::with_capacity(self.ticket.len() + frame.size_bytes() + 64);
        call.put_u64_le(frame.id);
        call.put_u16_le(self.ticket.len() as u16);
        call.put_slice(&self.ticket);
        self.key.seal(nonce(0, frame.id), &mut call, |bytes| framing::write_whole(frame, bytes));
        call
    }

    /// The reply, if this was its last segment. It fails if the ticket of a call that `was_sent` is refused.
    pub fn open_segment(
        &self,
        segment: &mut [u8],
        reassembly: &mut Reassembly,
        was_sent: impl Fn(u64) -> bool,
    ) -> io::Result<Option<Frame>> {
        let Some((header, bytes)) = segment.split_at_mut_checked(SEGMENT_HEADER_BYTES) else {
            return Ok(None);
        };
        let mut header = &*header;
        let (id, index, count) = (header.get_u64_le(), header.get_u8(), header.get_u8());
        Ok(match count {
            _ if !was_sent(id) => None,
            0 => return Err(io::Error::other("the server has refused the ticket")),
            1 => self.open_reply(bytes),
            _ => {
                reassembly.add(id, index, count, bytes).and_then(|mut it| self.open_reply(&mut it))
            }
        })
    }

    fn open_reply(&self, reply: &mut [u8]) -> Option<Frame> {
        let (nonce, sealed) = reply.split_first_chunk_mut()?;
        // Stream 0 would be one of this client's own calls, sent back.
        let is_servers = nonce[..4] != [0; 4];
        framing::read_whole(self.key.open(*nonce, sealed).filter(|_| is_servers)?)
    }
}

impl Reassembly {
    /// The whole reply, once it is there.
    fn add(&mut self, id: u64, index: u8, count: u8, bytes: &[u8]) -> Option<Vec<u8>> {
        if (self.id, self.segments.len()) != (id, count.into()) {
            *self = Reassembly { id, segments: vec![None; count.into()] };
        }
        *self.segments.get_mut(usize::from(index))? = Some(bytes.to_vec());
        let is_whole = self.segments.iter().all(Option::is_some);
        is_whole.then(|| {
            Vec::from_iter(std::mem::take(&mut self.segments).into_iter().flatten()).concat()
        })
    }
}

#[cfg(test)]
mod tests;
