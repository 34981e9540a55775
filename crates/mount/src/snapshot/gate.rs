//! Checking the directories above a mounted snapshot's source, where the permissions of its top cannot stand for them.
//!
//! The kernel then keeps no name in the top, nor its attributes. It asks for those before it checks any right there, and
//! passes a refusal on. So each path comes by here, and so do `access`, `chdir` and inotify. It checks all the rest by itself.

use std::sync::Arc;

use fuser::Request;
use tidewater_client::{DirId, FsError, Snapshot, User};

use crate::error::{Error, Result};
use crate::procfs::{Processes, Procfs};

pub struct Gate {
    snapshot: Arc<Snapshot>,
    procfs: Procfs,
}

impl Gate {
    pub fn new(snapshot: Arc<Snapshot>) -> Gate {
        Gate { snapshot, procfs: Procfs::default() }
    }

    pub fn top(&self) -> DirId {
        self.snapshot.top()
    }

    /// Fails unless the caller could reach the source.
    pub fn admit(&self, request: &Request) -> Result<()> {
        let (uid, gid) = request.uid().zip(request.gid()).ok_or(FsError::AccessDenied)?;
        // A group may also be shut out, so a caller whose groups cannot be seen is.
        let groups = || self.procfs.groups(request.pid()).map_err(|_| Error(libc::ENFILE));
        let admits = |groups| self.snapshot.ancestors.admit(&User { uid, gid, groups });
        let is_admitted = uid == 0 || groups()?.is_some_and(admits);
        if is_admitted { Ok(()) } else { Err(FsError::AccessDenied.into()) }
    }
}
