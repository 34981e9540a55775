//! The numbers by which the kernel refers to what is open.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use crate::error::{Error, Result};

pub type Handle = u64;

pub struct Handles<T> {
    next: AtomicU64,
    open: Mutex<HashMap<Handle, Arc<T>>>,
}

impl<T> Handles<T> {
    pub fn new() -> Handles<T> {
        Handles { next: AtomicU64::new(1), open: Mutex::default() }
    }

    pub fn insert(&self, value: T) -> Handle {
        let handle = self.next.fetch_add(1, Ordering::Relaxed);
        self.open.lock().insert(handle, Arc::new(value));
        handle
    }

    pub fn get(&self, handle: Handle) -> Result<Arc<T>> {
        self.open.lock().get(&handle).cloned().ok_or(Error(libc::EBADF))
    }

    pub fn remove(&self, handle: Handle) -> Option<Arc<T>> {
        self.open.lock().remove(&handle)
    }

    pub fn numbered(&self) -> Vec<(Handle, Arc<T>)> {
        self.open.lock().iter().map(|(handle, it)| (*handle, it.clone())).collect()
    }

    pub fn all(&self) -> Vec<Arc<T>> {
        self.open.lock().values().cloned().collect()
    }
}
