//! A noted lookup at the read port. Its reply is drafted like any lookup's, and held back until most of the set have the name.

use std::time::Duration;

use tidewater_net::{Progress, Reply};
use tidewater_protocol::by_path::ByPath;
use tidewater_protocol::noted::{Finding, Named, Noted};
use tidewater_protocol::read::Lookup;
use tidewater_protocol::{FileId, Method, Role, RpcError, codec};

use super::sharing::{Batch, Sharing};

/// Most replies to a lookup are shorter.
const REPLY_BYTES: usize = 512;

pub struct NotedCall {
    head: Noted<()>,
    file_in: fn(&[u8], Option<u64>) -> Option<FileId>,
    is_of_crowd: bool,
    /// The lookup's encoded reply, the work that it took, and how long the call had waited by then.
    pub reply: Vec<u8>,
    pub work: usize,
    pub drafted_after: Duration,
    batch: Option<Batch>,
}

fn file_in<L: Finding>(reply: &[u8], min_size: Option<u64>) -> Option<FileId> {
    min_size.and_then(|_| L::file_to_name(&codec::decode_message(reply).ok()?, min_size))
}

impl NotedCall {
    /// Also returns the method and the message of the lookup.
    pub fn of_lookup(
        method: Method,
        message: &[u8],
        is_of_crowd: bool,
    ) -> Result<(NotedCall, Method, &[u8]), RpcError> {
        let (head, message) =
            Noted::split(message).ok_or_else(|| RpcError::Malformed("a garbled note".into()))?;
        let (method, file_in): (_, fn(&[u8], _) -> _) = match method {
            Method::NotedLookup => (Method::Lookup, file_in::<Lookup>),
            _ => (Method::LookupByPath, file_in::<ByPath<Lookup>>),
        };
        let reply = Vec::with_capacity(REPLY_BYTES);
        Ok((
            NotedCall {
                head,
                file_in,
                is_of_crowd,
                reply,
                work: 0,
                drafted_after: Duration::ZERO,
                batch: None,
            },
            method,
            message,
        ))
    }

    /// For after the lookup's reply has been drafted. Nothing while too few have the name.
    pub fn poll(&mut self, sharing: &mut Sharing, role: &Role, reply: Reply) -> Option<Progress> {
        if self.batch.is_none() {
            let file = (self.file_in)(&self.reply, self.head.min_size);
            self.batch = sharing.take_note((role, reply.line), &self.head, file, self.is_of_crowd);
        }
        self.batch.is_none_or(|batch| sharing.has_majority(batch)).then(|| {
            reply.send_with_tail(&Named { is_named: self.batch.is_some(), reply: () }, &self.reply);
            Progress::Answered(self.work)
        })
    }
}
