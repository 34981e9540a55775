//! How long a file can be. Its whole layout must fit in one log entry, so it has at most [`MAX_SPANS`] spans.

use tidewater_protocol::{MAX_SPANS, No};

use super::upload::FULL_BLOCK_BYTES;
use crate::{Client, Result};

/// For each data block of the cluster's code. The spans could hold a tenth more, which leaves room for
/// the shorter ones that are written while too many machines are down for that code.
const MAX_BYTES_PER_DATA_BLOCK: u64 = 250_000_000_000;
const _: () = assert!(MAX_BYTES_PER_DATA_BLOCK < MAX_SPANS as u64 * FULL_BLOCK_BYTES as u64);

impl Client {
    /// Refuses a length that no file can be written with, with [`No::TooLarge`], and sends nothing.
    /// The limit is 2.5 TB at 10+4, 1 TB at 4+2, and 250 GB in a cluster that can only keep copies.
    pub fn check_file_len(&self, len: u64) -> Result<()> {
        let fits = len <= MAX_BYTES_PER_DATA_BLOCK || len <= self.max_file_bytes();
        if fits { Ok(()) } else { Err(No::TooLarge.into()) }
    }

    fn max_file_bytes(&self) -> u64 {
        let (map, mut known) = (self.map(), self.shared.contents.code.lock());
        known.take_if(|&mut (version, _)| version != map.version);
        let &mut (_, code) = known.get_or_insert_with(|| (map.version, map.code()));
        MAX_BYTES_PER_DATA_BLOCK * code.data() as u64
    }
}
