//! The outcome of each kind of request, as the kernel is given it.

use std::ffi::OsStr;
use std::time::Duration;

use bytes::Bytes;
use fuser::{
    FileAttr, FileHandle, FopenFlags, Generation, LockType, ReplyAttr, ReplyCopyFileRange,
    ReplyCreate, ReplyData, ReplyDirectory, ReplyDirectoryPlus, ReplyEmpty, ReplyEntry, ReplyLock,
    ReplyOpen, ReplyStatfs, ReplyWrite, ReplyXattr,
};
use tidewater_protocol::MAX_NAME_BYTES;
use tidewater_protocol::volume::RegionHealth;

use crate::attributes::{Attributes, Lifetimes};
use crate::error::Result;
use crate::locks::Lock;

/// The unit in which `df` is told about space.
const BLOCK_BYTES: u32 = 4096;

pub trait Reply: Send + 'static {
    type Value;

    fn send(self, outcome: Result<Self::Value>);
}

macro_rules! replies {
    ($($type:ty: |$reply:ident, $value:tt: $value_type:ty| $send:expr,)*) => {$(
        impl Reply for $type {
            type Value = $value_type;

            fn send(self, outcome: Result<$value_type>) {
                match (self, outcome) {
                    ($reply, Ok($value)) => $send,
                    (reply, Err(error)) => reply.error(error.into()),
                }
            }
        }
    )*};
}

replies! {
    ReplyEmpty: |reply, (): ()| reply.ok(),
    ReplyDirectory: |reply, (): ()| reply.ok(),
    ReplyDirectoryPlus: |reply, (): ()| reply.ok(),
    ReplyData: |reply, bytes: Bytes| reply.data(&bytes),
    ReplyWrite: |reply, len: u32| reply.written(len),
    ReplyCopyFileRange: |reply, len: u32| reply.copied(len.into()),
    ReplyAttr: |reply, found: Attributes| reply.attr(&found.lifetimes.attributes, &found.shown()),
    ReplyEntry: |reply, found: Attributes| {
        let Lifetimes { name, attributes } = found.lifetimes;
        reply.entry_with_ttls(&attributes, &name, &found.into(), Generation(0))
    },
    ReplyOpen: |reply, (handle, flags): (FileHandle, FopenFlags)| reply.opened(handle, flags),
    ReplyCreate: |reply, (made, (handle, flags)): (Attributes, (FileHandle, FopenFlags))| {
        reply.created(&Duration::ZERO, &made.into(), Generation(0), handle, flags)
    },
    ReplyLock: |reply, held: Option<Lock>| match held {
        Some(Lock { first, last, is_exclusive, process, .. }) => {
            reply.locked(first, last, if is_exclusive { LockType::Write } else { LockType::Read }, process);
        }
        None => reply.locked(0, 0, LockType::Unlock, 0),
    },
    // The caller has room for so many bytes. With none, it asks only for the length.
    ReplyXattr: |reply, (bytes, room): (Bytes, u32)| match bytes.len() as u32 {
        len if room == 0 => reply.size(len),
        len if len > room => reply.error(fuser::Errno::ERANGE),
        _ => reply.data(&bytes),
    },
    ReplyStatfs: |reply, space: RegionHealth| send_space(reply, space),
}

/// Adds a row with its inode to a listing, which goes on at `next`. Returns whether there was room.
pub fn add_row(reply: &mut ReplyDirectoryPlus, next: u64, name: &OsStr, given: Attributes) -> bool {
    let (Lifetimes { name: entry, attributes }, shown) = (given.lifetimes, FileAttr::from(given));
    !reply.add_with_ttls(next, name, &attributes, &entry, &shown, Generation(0))
}

fn send_space(reply: ReplyStatfs, space: RegionHealth) {
    let free_bytes = space.capacity_bytes.saturating_sub(space.used_bytes);
    let [all, free, available] = [space.capacity_bytes, free_bytes, space.available_bytes]
        .map(|bytes| bytes / u64::from(BLOCK_BYTES));
    reply.statfs(all, free, available, 0, 0, BLOCK_BYTES, MAX_NAME_BYTES as u32, BLOCK_BYTES);
}
