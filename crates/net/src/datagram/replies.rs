//! A server's answers to one caller, packed and sealed.

use std::time::Duration;

use bytes::BufMut;
use tidewater_protocol::{RpcError, codec};

use super::Caller;
use super::packet::*;

/// A longer reply is declined.
pub const MAX_REPLY_BYTES: usize = MAX_TRAIN_PACKETS * PIECE_BYTES - RECORD_HEAD_BYTES;

/// Answers share a train only up to this size, since one lost packet loses all of them. A guess.
const SHARED_TRAIN_BYTES: usize = 8 * PIECE_BYTES;

/// Gathers answers until they are sealed. It keeps its memory, so one that is used again allocates nothing.
#[derive(Default)]
pub struct Replies {
    records: Vec<u8>,
    packets: Vec<u8>,
}

impl Replies {
    /// Adds the encoded reply that `write` appends.
    pub fn reply(&mut self, id: u64, write: impl FnOnce(&mut Vec<u8>)) {
        self.add(id, RecordKind::Reply, 0, write);
    }

    /// Adds a failure.
    pub fn fail(&mut self, id: u64, failure: &RpcError) {
        let message = codec::encode_message(failure);
        self.add(id, RecordKind::Failure, failure.class(), |bytes| bytes.put_slice(&message));
    }

    /// Tells the caller to send that call over its connection.
    pub fn decline(&mut self, id: u64) {
        self.records.put_slice(&Record::head(id, RecordKind::Declined, 0, 0));
    }

    /// Tells the caller to send that call again after `pause`.
    pub fn defer(&mut self, id: u64, pause: Duration) {
        self.add_time(id, RecordKind::Deferred, pause);
    }

    /// Tells the caller that the call is queued, and should be answered `within` that time.
    pub fn acknowledge(&mut self, id: u64, within: Duration) {
        self.add_time(id, RecordKind::Queued, within);
    }

    fn add_time(&mut self, id: u64, kind: RecordKind, time: Duration) {
        let time_ms = time.as_millis().try_into().unwrap_or(u16::MAX);
        self.add(id, kind, 0, |bytes| bytes.put_u16_le(time_ms));
    }

    fn add(&mut self, id: u64, kind: RecordKind, class: u8, write: impl FnOnce(&mut Vec<u8>)) {
        let head = self.records.len()..self.records.len() + RECORD_HEAD_BYTES;
        self.records.resize(head.end, 0);
        write(&mut self.records);
        let len = self.records.len() - head.end;
        if len > MAX_REPLY_BYTES {
            self.records.truncate(head.start);
            return self.decline(id);
        }
        self.records[head].copy_from_slice(&Record::head(id, kind, class, len));
    }

    /// Seals all that has been added, and gives `send` the packets of each train.
    pub fn seal(&mut self, caller: &Caller, news: News, mut send: impl FnMut(&[u8])) {
        let mut rest = &self.records[..];
        while !rest.is_empty() {
            let pieces = take_train(&mut rest).chunks(PIECE_BYTES);
            let count = pieces.len() as u8;
            let (kind, ticket, first) = (PacketKind::Reply, caller.ticket(), caller.reserve(count));
            self.packets.clear();
            for (index, piece) in (0..).zip(pieces) {
                let start = self.packets.len();
                self.packets.put_slice(&[0; HEADER_BYTES]);
                news.write(&mut self.packets);
                self.packets.put_slice(piece);
                self.packets.put_slice(&[0; TAG_BYTES]);
                let number = first + u64::from(index);
                let header = Header { kind, index, count, ticket, number };
                caller.key().seal(header, &mut self.packets[start..]);
            }
            send(&self.packets);
        }
        self.records.clear();
    }
}

/// Takes the first record, and as many more as may share its train.
fn take_train<'a>(records: &mut &'a [u8]) -> &'a [u8] {
    let all = *records;
    Record::take(records).expect("only whole records are added");
    let mut ahead = *records;
    while Record::take(&mut ahead).is_some() && all.len() - ahead.len() <= SHARED_TRAIN_BYTES {
        *records = ahead;
    }
    &all[..all.len() - records.len()]
}
