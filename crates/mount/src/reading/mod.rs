//! A saved version that is open.
//!
//! A read cannot say "retry later" (see `outages`), so the open fetches the first bytes, and says it instead.
//!
//! The client reads ahead of a run of reads, and `stream` and `pager` take those bytes on into the page cache. A small
//! file is over before it makes a run, so it is fetched whole as soon as that seems likely to pay.

mod pager;
mod stream;

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};

use bytes::Bytes;
use futures::future::join;
pub use pager::Pager;
use parking_lot::Mutex;
use stream::Stream;
use tidewater_client::{Found, Id, Reader, Timed};

use crate::error::{Error, Result};
use crate::fs::Handle;
use crate::inodes::Ino;
use crate::procfs::Pid;

/// An open fetches all of a file that is no larger than this.
const TINY_FILE_BYTES: u64 = 64 << 10;

/// Of any other it fetches what the kernel asks for when a program reads the first page.
const HEAD_BYTES: u64 = 16 << 10;

/// A file up to this size is small: twice the median that we were told of.
const SMALL_FILE_BYTES: u64 = 4 << 20;

/// The kernel asks for four times a program's first read. So this is a program that reads 128 KiB at a time, as `cat` does.
const GREEDY_READ_BYTES: u32 = 512 << 10;

/// What the open files of a mount share.
#[derive(Clone)]
pub struct Lookahead {
    pub pager: Pager,
    /// Whether the last small file that was opened cold was then read to its end. If so, the next will be.
    reads_small_files_whole: Arc<AtomicBool>,
}

impl Lookahead {
    pub fn new(pager: Pager) -> Lookahead {
        Lookahead { pager, reads_small_files_whole: Arc::default() }
    }
}

/// A request of the kernel's.
#[derive(Clone, Copy)]
pub struct Read {
    pub thread: Pid,
    pub ino: Ino,
    pub handle: Handle,
    pub offset: u64,
    pub len: u32,
    pub purpose: Purpose,
}

/// Whom a read is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// A program, by way of the page cache.
    PageCache,
    /// A program that has asked for `O_DIRECT`.
    Direct,
    /// The [`Pager`], which is ahead of a program, and so says nothing of where that is.
    Pager,
}

impl Purpose {
    /// That of a read with this handle and these flags of `open`, and the handle that it is answered from.
    pub fn of(handle: Handle, flags: i32) -> (Purpose, Handle) {
        match Pager::borrowed_from(handle) {
            Some(lender) => (Purpose::Pager, lender),
            None if flags & libc::O_DIRECT != 0 => (Purpose::Direct, handle),
            None => (Purpose::PageCache, handle),
        }
    }
}

pub struct Reading {
    reader: Arc<Reader>,
    lookahead: Lookahead,
    head: Bytes,
    /// Whether the kernel's cached pages of the inode are known to be this version's.
    pub is_cached: bool,
    /// Whether it has been granted a lock on a later version than its own.
    is_outdated: AtomicBool,
    /// How much the kernel has asked for.
    read_bytes: AtomicU64,
    stream: Mutex<Stream>,
}

impl Reading {
    /// A version that `is_cached` is opened without a fetch.
    pub async fn new(
        reader: Reader,
        is_cached: bool,
        lookahead: &Lookahead,
    ) -> tidewater_client::Result<Reading> {
        let (size, mut head) = (reader.stat().size, Bytes::new());
        if !is_cached {
            let len = if size <= TINY_FILE_BYTES { size } else { HEAD_BYTES };
            // The head is asked for first, and so does not wait for the rest.
            let rest = async {
                if is_small(size) && lookahead.reads_small_files_whole.load(Relaxed) {
                    reader.read_ahead();
                }
            };
            head = join(reader.read_at(0, len as usize), rest).await.0?;
        }
        let (is_outdated, read_bytes, stream) = Default::default();
        let (reader, lookahead) = (Arc::new(reader), lookahead.clone());
        Ok(Reading { reader, lookahead, head, is_cached, is_outdated, read_bytes, stream })
    }

    pub fn id(&self) -> Id {
        self.reader.stat().id
    }

    pub fn set_outdated(&self) {
        self.is_outdated.store(true, SeqCst);
    }

    pub fn require_current(&self) -> Result<()> {
        if self.is_outdated.load(SeqCst) { Err(Error::CONFLICT) } else { Ok(()) }
    }

    pub fn size(&self) -> u64 {
        self.reader.stat().size
    }

    pub fn grow(&self, longer: &Timed<Found>) {
        self.reader.grow(longer);
    }

    pub async fn read(&self, read: Read) -> Result<Vec<Bytes>> {
        let (Read { offset, len, .. }, size) = (read, self.size());
        if read.purpose == Purpose::Pager {
            return Ok(self.reader.peek(offset, len as usize).await?);
        }
        let end = offset.saturating_add(len.into()).min(size);
        let read_bytes = self.read_bytes.fetch_add(len.into(), Relaxed);
        if end <= self.head.len() as u64 {
            return Ok(vec![self.head.slice(offset.min(end) as usize..end as usize)]);
        }
        if offset == 0 && len >= GREEDY_READ_BYTES && is_small(size) {
            self.reader.read_ahead();
        }
        let mut stretches = Vec::new();
        self.reader.read_with(offset, len as usize, |stretch| stretches.push(stretch)).await?;
        if read.purpose == Purpose::PageCache && read_bytes >= stream::BEGINS_AFTER_BYTES {
            self.stream.lock().advance(&self.reader, &self.lookahead.pager, read, end);
        }
        Ok(stretches)
    }
}

impl Drop for Reading {
    fn drop(&mut self) {
        if !self.is_cached && is_small(self.size()) {
            let is_whole = *self.read_bytes.get_mut() >= self.size();
            self.lookahead.reads_small_files_whole.store(is_whole, Relaxed);
        }
    }
}

fn is_small(size: u64) -> bool {
    (TINY_FILE_BYTES + 1..=SMALL_FILE_BYTES).contains(&size)
}
