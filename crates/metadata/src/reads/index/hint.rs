//! Asking for the memory that a batch's hits will touch. One hit waits for three lines of the cache, one after another.
//! Here a batch takes each of those steps for all of its calls, so the waits overlap.

use std::sync::{Arc, Weak};

use smallvec::SmallVec;
use tidewater_buffers::prefetch_address;
use tidewater_protocol::Name;

use super::Hit;
use super::flat::FlatDirectory;

/// Where a directory was last found in the index. It may have changed since, so nothing is ever answered from this.
#[derive(Default)]
pub struct Hint(Weak<FlatDirectory>);

impl Hint {
    pub fn follow(&mut self, hit: &Hit) {
        if self.0.as_ptr() != Arc::as_ptr(&hit.directory) {
            self.0 = Arc::downgrade(&hit.directory);
        }
    }

    /// The first step. An `Arc`'s counts come just before its value.
    pub fn prefetch(&self) {
        prefetch_address(self.0.as_ptr().cast::<[usize; 2]>().wrapping_sub(1));
        prefetch_address(self.0.as_ptr());
    }

    /// The other steps, for reads of a name or else of the first page.
    pub fn prefetch_values<'a>(reads: impl Iterator<Item = (&'a Hint, Option<Name>)>) {
        let mut lookups = SmallVec::<[_; 32]>::new();
        for (directory, name) in reads.filter_map(|(hint, name)| Some((hint.0.upgrade()?, name))) {
            match name {
                Some(name) => lookups.push((directory.prefetch_cell(&name), directory)),
                None => directory.prefetch_page(),
            }
        }
        lookups.iter().for_each(|(cell, directory)| directory.prefetch_entry(*cell));
    }
}
