//! A caller's end: sealing calls under a ticket, and opening the replies.

use std::net::SocketAddr;
use std::sync::Arc;

use bytes::BufMut;
use tidewater_protocol::Serial;
use tokio::time::Instant;

use super::packet::*;
use super::replay_window::ReplayWindow;
use super::tickets::Grant;
use crate::{Env, Origin, Revocations};

/// How many trains can be arriving at once. A server sends each in one burst, so they seldom mix.
const MAX_TRAINS: usize = 4;

/// A server's leave to send it datagrams, in the role that was proven to it. There is no way to copy
/// one, since two [`Session`]s with one key would use the same nonces.
pub struct Ticket {
    /// Where the datagrams go.
    pub server: SocketAddr,
    /// When to ask for the next ticket. This one lasts at least a third as long again.
    pub renew_at: Instant,
    grant: Grant,
    server_serial: Serial,
}

impl Ticket {
    pub(crate) fn new(env: &Env, grant: Grant, server: Origin) -> Ticket {
        // At random, so that a crowd that began together does not renew together.
        let use_for = grant.lifetime.min(super::tickets::LIFETIME) / 1024;
        let renew_at = Instant::now() + use_for * (512 + env.random() as u32 % 256);
        let address = SocketAddr::new(server.address.ip(), grant.port);
        Ticket { server: address, renew_at, grant, server_serial: server.serial }
    }
}

/// Where the first call of a packet begins.
const FIRST_CALL: usize = HEADER_BYTES + UID_BYTES;

/// The calls that will go in one packet.
pub struct CallPacket {
    /// The user whom all of them are for.
    pub uid: u32,
    bytes: [u8; PACKET_BYTES],
    len: usize,
}

impl Default for CallPacket {
    fn default() -> CallPacket {
        CallPacket::of_user(0)
    }
}

impl CallPacket {
    /// The longest message that fits in an empty packet.
    pub const MAX_MESSAGE_BYTES: usize = PACKET_BYTES - FIRST_CALL - RECORD_HEAD_BYTES - TAG_BYTES;

    /// An empty packet.
    pub fn of_user(uid: u32) -> CallPacket {
        CallPacket { uid, bytes: [0; PACKET_BYTES], len: FIRST_CALL }
    }

    /// Adds a call, if it fits.
    pub fn push(&mut self, CallRef { id, method, epoch, message }: CallRef<'_>) -> bool {
        let end = self.len + RECORD_HEAD_BYTES + message.len();
        let fits = end + TAG_BYTES <= PACKET_BYTES;
        if fits {
            let mut room = &mut self.bytes[std::mem::replace(&mut self.len, end)..end];
            room.put_slice(&Record::head(epoch.join(id), RecordKind::Call, method, message.len()));
            room.put_slice(message);
        }
        fits
    }

    /// Whether it holds no call.
    pub fn is_empty(&self) -> bool {
        self.len == FIRST_CALL
    }
}

/// What a packet from a server has turned out to be.
#[derive(Debug, PartialEq, Eq)]
pub enum Opened {
    /// Garbled, forged, a replay, or meant for another session.
    Ignored,
    /// The ticket is of no more use. A refusal cannot be sealed, so whoever sees the caller's packets can forge one, as
    /// they could reset its connection. Never do more about one than use the connection and ask for a new ticket.
    Refused,
    /// Authentic and new.
    Heard(News),
}

/// The use of one ticket.
pub struct Session {
    ticket: u64,
    sent: u64,
    replies: ReplayWindow,
    trains: Vec<Train>,
    server_serial: Serial,
    revocations: Arc<Revocations>,
    key: Key,
}

/// A train that has begun to arrive.
struct Train {
    /// The number of its first packet, and how many it has.
    place: (u64, u8),
    missing: u8,
    bytes: Vec<u8>,
}

impl Session {
    /// Begins to use a ticket.
    pub fn new(env: &Env, Ticket { grant, server_serial, .. }: Ticket) -> Session {
        Session {
            ticket: grant.id,
            sent: 0,
            replies: ReplayWindow::default(),
            trains: Vec::new(),
            server_serial,
            revocations: env.revocations().clone(),
            key: Key::new(&grant.secret),
        }
    }

    /// The id of its ticket.
    pub fn ticket(&self) -> u64 {
        self.ticket
    }

    /// Returns the bytes to send, and leaves `packet` empty for its next use.
    pub fn seal<'a>(&mut self, packet: &'a mut CallPacket) -> &'a [u8] {
        let len = std::mem::replace(&mut packet.len, FIRST_CALL) + TAG_BYTES;
        self.sent += 1;
        let bytes = &mut packet.bytes[..len];
        bytes[HEADER_BYTES..FIRST_CALL].copy_from_slice(&packet.uid.to_le_bytes());
        self.key.seal(Header::single(PacketKind::Call, self.ticket, self.sent), bytes);
        bytes
    }

    /// Decrypts a packet where it lies, and gives `take` each answer that it completes.
    pub fn open(&mut self, packet: &mut [u8], mut take: impl FnMut(Answer<'_>)) -> Opened {
        let Some(header) = Header::read(packet).filter(|it| it.ticket == self.ticket) else {
            return Opened::Ignored;
        };
        let body = match header.kind {
            _ if self.revocations.contains(self.server_serial) => return Opened::Refused,
            PacketKind::Refusal if (1..=self.sent).contains(&header.number) => {
                return Opened::Refused;
            }
            PacketKind::Reply => self.key.open(header, packet),
            PacketKind::Call | PacketKind::Refusal => None,
        };
        let body = body.filter(|_| self.replies.is_new(header.number));
        let Some((news, piece)) = body.and_then(News::split) else { return Opened::Ignored };
        let mut take_all = |mut records: &[u8]| {
            while let Some(record) = Record::take(&mut records) {
                take(record.answer());
            }
        };
        if header.count == 1 {
            take_all(piece);
        } else if let Some(whole) = self.assemble(header, piece) {
            take_all(&whole);
        }
        Opened::Heard(news)
    }

    /// The whole train, if `piece` was the last that it lacked. The replay window lets no piece come twice.
    fn assemble(&mut self, header: Header, piece: &[u8]) -> Option<Vec<u8>> {
        let Header { index, count, number, .. } = header;
        let place = (number.checked_sub(index.into())?, count);
        let at = self.trains.iter().position(|train| train.place == place).unwrap_or_else(|| {
            if self.trains.len() == MAX_TRAINS {
                self.trains.remove(0);
            }
            let bytes = vec![0; usize::from(count) * PIECE_BYTES];
            self.trains.push(Train { place, missing: count, bytes });
            self.trains.len() - 1
        });
        let (train, start) = (&mut self.trains[at], usize::from(index) * PIECE_BYTES);
        train.bytes.get_mut(start..start + piece.len())?.copy_from_slice(piece);
        if index == count - 1 {
            train.bytes.truncate(start + piece.len());
        }
        train.missing -= 1;
        (train.missing == 0).then(|| self.trains.remove(at).bytes)
    }
}
