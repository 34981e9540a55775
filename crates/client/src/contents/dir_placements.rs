//! Which [`Placement`] a new file gets. It is its directory's, which is asked only where there is a choice.

use std::time::Duration;

use parking_lot::Mutex;
use tidewater_protocol::placement::Placement;
use tidewater_protocol::read::{Scope, StatDir};
use tidewater_protocol::{DirId, HashMap, Resolved};
use tokio::time::Instant;

use crate::retry::{Purpose, deadline_after};
use crate::{Client, Error, Result};

/// For how long another client's change of a directory's placement may go unnoticed. A guess.
const LIFE: Duration = Duration::from_secs(5);

/// Beyond this many directories, all are forgotten. Few clients write to as many in that time.
const CAPACITY: usize = 1024;

#[derive(Default)]
pub(crate) struct DirPlacements(Mutex<HashMap<DirId, (Placement, Instant)>>);

impl DirPlacements {
    pub fn forget(&self) {
        self.0.lock().clear();
    }

    fn insert(&self, dir: DirId, placement: Placement) {
        let mut known = self.0.lock();
        if known.len() >= CAPACITY {
            known.clear();
        }
        known.insert(dir, (placement, Instant::now()));
    }

    fn get(&self, dir: DirId) -> Option<Placement> {
        let &(placement, asked) = self.0.lock().get(&dir)?;
        (asked.elapsed() < LIFE).then_some(placement)
    }
}

impl Client {
    pub(super) async fn placement_in(&self, dir: DirId) -> Result<Placement> {
        let (known, deadline) = (&self.shared.contents.placements, deadline_after(self.timeout));
        if !self.has_flash_tier(deadline).await.map_err(Error::before_write)? {
            return Ok(Placement::Auto);
        }
        if let Some(placement) = known.get(dir) {
            return Ok(placement);
        }
        let (shard, handle) = (self.shared.routing.shards.of(dir), Resolved::handle(dir));
        let scope = Scope { user: self.user().clone(), when: self.when(), dir: handle };
        let answer = self.call(Purpose::Read, shard.into(), &StatDir { scope }, deadline).await;
        // If it is gone or closed, the save will say so.
        let found = answer.map_err(Error::before_write)?.value;
        let placement = found.map_or(Placement::Auto, |it| Placement::of(&it.xattrs));
        known.insert(dir, placement);
        Ok(placement)
    }
}
