//! Keeps other machines from removing, as empty, a directory in which this mount has new files.
//!
//! The cluster does not list a file until it is saved. So a create first *occupies* its directory, by a lease that
//! serves all of a user's new files there. It is renewed only while there are any, and given up soon after the
//! last. Whoever would remove the directory waits to see which of the two happens.
//!
//! A create goes on without the lease if the primary is out of reach, and the lease is then taken when it is back.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_client::{Claim, Client, DirId, Error as ClientError, FsError};
use tidewater_protocol::lease::LIST_CLAIM_AFTER;
use tokio::sync::{Notify, RwLock, watch};
use tokio::time::timeout;

use super::DraftTable;
use crate::error::Result;

/// How often a mount looks whether it still needs a directory. A guess: files that are created one after another
/// share a lease, and an `rmdir` after the last does not wait long.
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// How long a mount that ends waits for its leases to be given up. They run out otherwise. A guess.
const LEAVE_WITHIN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Occupancies {
    /// By directory and user.
    all: Mutex<HashMap<(DirId, u32), Arc<Occupancy>>>,
    /// Shared by the tasks that keep them.
    kept: Arc<RwLock<()>>,
}

/// The table and its task have one reference each. Any other is a create on its way.
#[derive(Default)]
pub struct Occupancy {
    /// Set once a create need wait no longer: whether the directory was there, for all that is known.
    exists: watch::Sender<Option<bool>>,
    look_now: Notify,
}

impl Occupancies {
    /// Gives up at once what this mount no longer needs of `dir`.
    pub fn look_at(&self, dir: DirId) {
        let all = self.all.lock();
        all.iter().filter(|(key, _)| key.0 == dir).for_each(|(_, it)| it.look_now.notify_one());
    }

    /// For the end of the mount, once no draft is left.
    pub(super) async fn leave_all(&self) {
        self.all.lock().values().for_each(|it| it.look_now.notify_one());
        drop(timeout(LEAVE_WITHIN, self.kept.write()).await);
    }
}

impl DraftTable {
    /// Begins to occupy `dir` for the user of `client`. The result must be kept until the new file has its draft.
    pub fn occupy(self: &Arc<DraftTable>, client: &Client, dir: DirId) -> Option<Arc<Occupancy>> {
        let kept = self.occupancies.kept.clone().try_read_owned().ok();
        let kept = kept.filter(|_| !self.locks.are_local)?;
        let mut all = self.occupancies.all.lock();
        let occupancy = all.entry((dir, client.user().uid)).or_insert_with(|| {
            let (draft_table, client, own) =
                (self.clone(), client.clone(), Arc::<Occupancy>::default());
            let occupancy = own.clone();
            self.runtime.spawn(async move {
                draft_table.keep_occupied(&client, dir, &own).await;
                drop(kept);
            });
            occupancy
        });
        Some(occupancy.clone())
    }

    /// Waits until other machines would find `dir` occupied.
    pub async fn until_occupied(&self, dir: DirId, occupancy: &Occupancy) -> Result<()> {
        let mut exists = occupancy.exists.subscribe();
        let answer = async { exists.wait_for(Option::is_some).await.ok().and_then(|it| *it) };
        match self.unless_out_of_reach(dir, answer).await.flatten() {
            Some(false) => return Err(FsError::NotFound.into()),
            Some(true) => {}
            None => occupancy.exists.send_modify(|it| _ = it.get_or_insert(true)),
        }
        Ok(())
    }

    async fn keep_occupied(&self, client: &Client, dir: DirId, occupancy: &Arc<Occupancy>) {
        let (mut held, mut sent_at) = (None::<Claim>, Instant::now());
        let key = (dir, client.user().uid);
        loop {
            match &held {
                None => {
                    let claim = client.occupy(dir).await;
                    let is_gone = claim.as_ref().is_err_and(|error| error.is(FsError::NotFound));
                    occupancy.exists.send_replace(Some(!is_gone));
                    if let Err(ClientError::FsError(..) | ClientError::Forbidden) = claim {
                        self.occupancies.all.lock().remove(&key);
                        return;
                    }
                    (held, sent_at) = (claim.ok(), Instant::now());
                }
                Some(claim) if sent_at.elapsed() >= LIST_CLAIM_AFTER => {
                    sent_at = Instant::now();
                    if claim.renew().await.is_err_and(|error| error.is(FsError::LeaseLost)) {
                        held = None;
                    }
                }
                Some(_) => {}
            }
            _ = timeout(LOOK_EVERY, occupancy.look_now.notified()).await;
            let mut all = self.occupancies.all.lock();
            // A create has its draft in the table before it lets go of its reference.
            if Arc::strong_count(occupancy) == 2 && !self.drafts.lock().has_unlisted_within(dir) {
                all.remove(&key);
                break;
            }
        }
        if let Some(claim) = held {
            drop(claim.release().await);
        }
    }
}
