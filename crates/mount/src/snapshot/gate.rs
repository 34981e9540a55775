//! Checking the directories above a mounted snapshot's source, where the permissions of its top cannot stand for them.
//!
//! The kernel then keeps no name in the top, so each path comes by here once. It checks all the rest by itself.

use std::sync::Arc;

use fuser::Request;
use tidewater_client::{DirId, FsError, Snapshot, User};

use crate::error::Result;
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
        let is_admitted = request.uid().zip(request.gid()).is_some_and(|(uid, gid)| {
            let groups =
                || self.procfs.thread(request.pid()).map(|it| it.groups).unwrap_or_default();
            uid == 0 || self.snapshot.ancestors.admit(&User { uid, gid, groups: groups() })
        });
        if is_admitted { Ok(()) } else { Err(FsError::AccessDenied.into()) }
    }
}
