//! The open listings of `/.snapshots`.
//!
//! An offset in a listing counts names. Within a snapshot those never change, but snapshots come and go. So each open of
//! `/.snapshots` keeps the whole list that it began with.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use tidewater_client::{Client, DirId, Listing};
use tidewater_protocol::HashMap;

use crate::error::{Error, Result};
use crate::fs::Handle;

pub type Pages = Arc<[Arc<Listing>]>;

#[derive(Default)]
pub struct Rosters {
    last_handle: AtomicU64,
    begun: Mutex<HashMap<Handle, Pages>>,
}

impl Rosters {
    pub fn open(&self) -> Handle {
        self.last_handle.fetch_add(1, Ordering::Relaxed) + 1
    }

    pub fn release(&self, handle: Handle) {
        self.begun.lock().remove(&handle);
    }

    /// The list to which `offset` refers. An offset of 0 begins a new one, and one from another open is refused.
    pub async fn pages(&self, client: &Client, handle: Handle, offset: u64) -> Result<Pages> {
        if offset > 0 {
            return self.begun.lock().get(&handle).cloned().ok_or(Error(libc::ESTALE));
        }
        let (mut pages, mut after) = (Vec::new(), None);
        loop {
            let page = client.list_page(DirId::SNAPSHOTS, after).await?;
            after = page.entries.last().filter(|_| page.more).map(|it| it.0.clone());
            pages.push(Arc::new(page));
            if after.is_none() {
                let pages = Pages::from(pages);
                self.begun.lock().insert(handle, pages.clone());
                return Ok(pages);
            }
        }
    }
}
