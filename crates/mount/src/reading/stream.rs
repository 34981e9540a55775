//! Keeps the page cache filled ahead of a program that reads a file from start to end.
//!
//! The mount does not hear of reads that the page cache answers. So the first page of each window is left out, and the
//! request for that page says where the program has got to.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use tidewater_client::Reader;
use tidewater_net::Task;

use super::Read;
use super::pager::{Pager, Target};
use crate::inodes::number_of;

/// A program that has read this much is taken to go on. A guess.
pub const BEGINS_AFTER_BYTES: u64 = 4 << 20;

/// The program waits for one request in each window. The client has to take those for a run of reads.
const WINDOW_BYTES: u64 = Reader::MAX_GAP_IN_A_RUN;

/// One for each of the pager's threads, and one that is ready.
const WINDOWS_AHEAD: usize = 4;

#[derive(Default)]
pub struct Stream {
    target: Option<Arc<Target>>,
    /// Where the latest windows begin. Each has a task, which hands it to the pager once its bytes have arrived.
    windows: VecDeque<(u64, Task)>,
}

impl Stream {
    /// Begins the windows after `position` that the client is fetching anyway.
    pub fn advance(
        &mut self,
        reader: &Arc<Reader>,
        pager: &Pager,
        Read { thread, ino, handle, .. }: Read,
        position: u64,
    ) {
        let (stat, fetching_until) = (reader.stat(), reader.fetching_until(position));
        let first = position.next_multiple_of(WINDOW_BYTES);
        for start in (first..stat.size).step_by(WINDOW_BYTES as usize).take(WINDOWS_AHEAD) {
            let end = stat.size.min(start + WINDOW_BYTES);
            if end > fetching_until || self.windows.iter().any(|(begun, _)| *begun == start) {
                continue;
            }
            let target = self.target.get_or_insert_with(|| {
                let numbers = [ino, number_of(&stat)];
                Arc::new(Target { thread, ino, numbers, handle, descriptor: OnceLock::new() })
            });
            let (source, pager, target) = (reader.clone(), pager.clone(), target.clone());
            let task = reader.client().env().spawn_owned(async move {
                if source.peek(start, (end - start) as usize).await.is_ok() {
                    pager.page_in(target, start + rustix::param::page_size() as u64..end);
                }
            });
            self.windows.push_back((start, task));
            if self.windows.len() > 2 * WINDOWS_AHEAD {
                self.windows.pop_front();
            }
        }
    }
}
