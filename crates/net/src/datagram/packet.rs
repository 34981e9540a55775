//! The format of packets. Numbers are little-endian, and `sealed` is AES-128-GCM, which covers the header too.
//!
//! ```text
//! header    kind: u8, index: u8, count: u8, packet bytes: u16, ticket: u64, number: u64
//! calls     header, sealed(uid: u32, record...)
//! reply     header, sealed(news, a piece of a train)
//! refusal   header, with the ticket and the number of the packet that is refused
//!
//! news      map version: u64, term jump: u64, is crowded: u8
//! record    id: 54 bits, epoch: 10 bits, kind: u8, method or class: u8, message bytes: u16, message
//! ```
//!
//! A *train* is some answers' records, cut into `count` packets with consecutive numbers. Each is sealed by itself, so a
//! forged one spoils nothing. Each end numbers its own packets, and the nonce is the kind and the number.

use std::time::Duration;

use bytes::{Buf, BufMut};
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use tidewater_protocol::PrimaryEpoch;

/// The size that QUIC takes every path to carry, so nobody has to discover a path's MTU.
pub const PACKET_BYTES: usize = 1200;

pub const HEADER_BYTES: usize = 21;
pub const TAG_BYTES: usize = 16;
pub const UID_BYTES: usize = 4;
pub const NEWS_BYTES: usize = 17;
pub const RECORD_HEAD_BYTES: usize = 12;

/// How much of a train one packet holds.
pub const PIECE_BYTES: usize = PACKET_BYTES - HEADER_BYTES - NEWS_BYTES - TAG_BYTES;

/// A train leaves as one burst, and is lost if any of its packets is. This is some 550 entries of a listing. A guess.
pub const MAX_TRAIN_PACKETS: usize = 32;

pub type Secret = [u8; 16];

/// What a packet is for. The numbers are those on the wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PacketKind {
    /// From a caller.
    Call = 1,
    /// From a server: answers, or a piece of them.
    Reply = 2,
    /// From a server: the ticket is no longer good.
    Refusal = 3,
}

/// What a packet claims to be, and under which ticket. This proves nothing, and only says who should open it.
pub fn peek(packet: &[u8]) -> Option<(PacketKind, u64)> {
    Header::read(packet).map(|header| (header.kind, header.ticket))
}

/// The length of the first of some packets that the kernel has joined. Nonsense is taken for one packet.
pub(crate) fn first_packet_bytes(joined: &[u8]) -> usize {
    let stated = joined.get(3..5).map(|mut bytes| usize::from(bytes.get_u16_le()));
    stated.filter(|bytes| (HEADER_BYTES..=joined.len()).contains(bytes)).unwrap_or(joined.len())
}

#[derive(Clone, Copy)]
pub struct Header {
    pub kind: PacketKind,
    pub index: u8,
    pub count: u8,
    pub ticket: u64,
    pub number: u64,
}

impl Header {
    pub fn single(kind: PacketKind, ticket: u64, number: u64) -> Header {
        Header { kind, index: 0, count: 1, ticket, number }
    }

    pub fn read(packet: &[u8]) -> Option<Header> {
        use PacketKind::*;
        let mut bytes = packet.get(..HEADER_BYTES)?;
        let kind = *[Call, Reply, Refusal].get(usize::from(bytes.get_u8()).checked_sub(1)?)?;
        let (index, count, len) = (bytes.get_u8(), bytes.get_u8(), usize::from(bytes.get_u16_le()));
        let (ticket, number) = (bytes.get_u64_le(), bytes.get_u64_le());
        let fits = len == packet.len() && len <= PACKET_BYTES;
        (fits && index < count && usize::from(count) <= MAX_TRAIN_PACKETS).then_some(Header {
            kind,
            index,
            count,
            ticket,
            number,
        })
    }

    pub fn write(&self, mut packet: &mut [u8]) {
        let len = packet.len() as u16;
        packet.put_slice(&[self.kind as u8, self.index, self.count]);
        packet.put_u16_le(len);
        packet.put_u64_le(self.ticket);
        packet.put_u64_le(self.number);
    }

    fn nonce(&self) -> Nonce {
        let mut nonce = [0; NONCE_LEN];
        nonce[0] = self.kind as u8;
        nonce[4..].copy_from_slice(&self.number.to_le_bytes());
        Nonce::assume_unique_for_key(nonce)
    }
}

/// The key of one ticket.
pub struct Key(LessSafeKey);

impl Key {
    pub fn new(secret: &Secret) -> Key {
        let key = UnboundKey::new(&AES_128_GCM, secret).expect("a secret has the right length");
        Key(LessSafeKey::new(key))
    }

    /// Fills in the header and the tag, for which `packet` has room. No kind and number may be used twice.
    pub fn seal(&self, header: Header, packet: &mut [u8]) {
        header.write(packet);
        let (head, rest) = packet.split_at_mut(HEADER_BYTES);
        let (body, room) = rest.split_at_mut(rest.len() - TAG_BYTES);
        let tag = self.0.seal_in_place_separate_tag(header.nonce(), Aad::from(head), body);
        room.copy_from_slice(tag.expect("a packet is far too short to fail").as_ref());
    }

    pub fn open<'a>(&self, header: Header, packet: &'a mut [u8]) -> Option<&'a [u8]> {
        let (head, sealed) = packet.split_at_mut(HEADER_BYTES);
        self.0.open_in_place(header.nonce(), Aad::from(head), sealed).ok().map(|body| &*body)
    }
}

/// Each client draws one of so many lots. See [`News::shed_lots`].
pub const LOTS: u8 = 16;

/// What a server says of itself in every reply, so that its callers need not ask.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct News {
    /// The version of its cluster map.
    pub map_version: u64,
    /// As in its [`Welcome`](tidewater_protocol::node::Welcome).
    pub term_jump: u64,
    /// Whether these calls waited in a queue, so that their user should keep only one packet under way.
    pub is_crowded: bool,
    /// Whether so many clients write through it that an occasional write is best sent as a datagram.
    pub gathers_writes: bool,
    /// Clients whose lot is below this should read from another node, since this one is much slower. It is under [`LOTS`].
    pub shed_lots: u8,
}

impl News {
    pub(super) fn write(&self, bytes: &mut Vec<u8>) {
        bytes.put_u64_le(self.map_version);
        bytes.put_u64_le(self.term_jump);
        let flags = u8::from(self.is_crowded) | u8::from(self.gathers_writes) << 1;
        bytes.put_u8(flags | self.shed_lots << 4);
    }

    pub(super) fn split(body: &[u8]) -> Option<(News, &[u8])> {
        let (mut news, rest) = body.split_at_checked(NEWS_BYTES)?;
        let (map_version, term_jump) = (news.get_u64_le(), news.get_u64_le());
        let flags = news.get_u8();
        let (is_crowded, gathers_writes, shed_lots) = (flags & 1 != 0, flags & 2 != 0, flags >> 4);
        Some((News { map_version, term_jump, is_crowded, gathers_writes, shed_lots }, rest))
    }
}

#[derive(Clone, Copy)]
pub enum RecordKind {
    Call = 1,
    Reply = 2,
    Failure = 3,
    Declined = 4,
    /// Its message is a `u16` of milliseconds.
    Deferred = 5,
    /// Likewise. Only a caller who [takes receipts](super::GetTicket::takes_receipts) is sent one.
    Queued = 6,
}

pub struct Record<'a> {
    id: u64,
    kind: u8,
    method: u8,
    message: &'a [u8],
}

impl<'a> Record<'a> {
    pub fn head(id: u64, kind: RecordKind, method: u8, len: usize) -> [u8; RECORD_HEAD_BYTES] {
        let mut head = [0; RECORD_HEAD_BYTES];
        let mut room = &mut head[..];
        room.put_u64_le(id);
        room.put_slice(&[kind as u8, method]);
        room.put_u16_le(len.try_into().expect("a longer message goes over the connection"));
        head
    }

    /// Takes the first record off `bytes`, if that is whole.
    pub fn take(bytes: &mut &'a [u8]) -> Option<Record<'a>> {
        let (mut head, rest) = bytes.split_at_checked(RECORD_HEAD_BYTES)?;
        let (id, kind, method) = (head.get_u64_le(), head.get_u8(), head.get_u8());
        let message;
        (message, *bytes) = rest.split_at_checked(head.get_u16_le().into())?;
        Some(Record { id, kind, method, message })
    }

    /// A kind that only a later release knows sends the caller to its connection.
    pub fn answer(self) -> Answer<'a> {
        let Record { id, kind, method: class, message } = self;
        let time = |low, high| Duration::from_millis(u16::from_le_bytes([low, high]).into());
        let outcome = match *message {
            [low, high] if kind == RecordKind::Deferred as u8 => Outcome::Deferred(time(low, high)),
            [low, high] if kind == RecordKind::Queued as u8 => Outcome::Queued(time(low, high)),
            _ if kind == RecordKind::Reply as u8 => Outcome::Reply(message),
            _ if kind == RecordKind::Failure as u8 => Outcome::Failure { class, message },
            _ => Outcome::Declined,
        };
        Answer { id, outcome }
    }
}

/// One call in a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CallRef<'a> {
    /// Pairs an answer with its call. A repeat of a call has the same id, and no other call has.
    pub id: u64,
    /// The method's number. Nothing has checked that the caller may use it.
    pub method: u8,
    /// The epoch that the caller goes by.
    pub epoch: PrimaryEpoch,
    /// The encoded call.
    pub message: &'a [u8],
}

/// The calls in one packet.
#[derive(Clone)]
pub struct Calls<'a> {
    /// The user whom the caller says that they are for. It decides only whose turn they take.
    pub uid: u32,
    pub(crate) records: &'a [u8],
}

impl<'a> Calls<'a> {
    pub(super) fn read(body: &'a [u8]) -> Option<Calls<'a>> {
        let (uid, records) = body.split_first_chunk()?;
        Some(Calls { uid: u32::from_le_bytes(*uid), records })
    }
}

impl<'a> Iterator for Calls<'a> {
    type Item = CallRef<'a>;

    fn next(&mut self) -> Option<CallRef<'a>> {
        let Record { id, method, message, .. } = Record::take(&mut self.records)?;
        let (epoch, id) = PrimaryEpoch::split(id);
        Some(CallRef { id, method, epoch, message })
    }
}

/// What has become of one call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Answer<'a> {
    /// That of the call.
    pub id: u64,
    /// The answer itself.
    pub outcome: Outcome<'a>,
}

/// The ways in which a call is answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome<'a> {
    /// The encoded reply.
    Reply(&'a [u8]),
    /// The call has failed.
    Failure {
        /// The error's [class](tidewater_protocol::RpcError::class).
        class: u8,
        /// The encoded error.
        message: &'a [u8],
    },
    /// The call must go over the connection.
    Declined,
    /// The server has had no time for the call. Its user is to send nothing for this long, and then repeat it.
    Deferred(Duration),
    /// A *receipt*: the call waits in the server's queue, and should be answered within this time. Until then its user is to
    /// send nothing.
    Queued(Duration),
}
