//! The [receipts](tidewater_protocol::receipts) of writes. They are pruned with the history.

use tidewater_kv::{KvError, State};
use tidewater_protocol::codec::Since;
use tidewater_protocol::read::Scope;
use tidewater_protocol::receipts::{AppliedAt, FindReceipt};
use tidewater_protocol::write::Receipt;
use tidewater_protocol::{Access, DirId, FsError, Name, Time};

use super::queries::{Query, View};
use crate::table::{Cell, Table, due_keys};

/// A directory, a user and a receipt.
type Key = (DirId, u32, Receipt);

/// When each was left, and the same keys by that time.
const RECEIPTS: Table<Key, Since<2, Time>> = Table::new(b'A');
const RECEIPTS_BY_TIME: Table<(Time, Key), Since<2, ()>> = Table::new(b'E');

/// When the last one that was pruned had been left. A scan begins there, past the store's tombstones.
const RECEIPTS_PRUNED: Cell<Since<2, Time>> = Table::new(b'I');

pub fn add(
    state: &mut dyn State,
    time: Time,
    dir: DirId,
    receipt: Since<2, (u32, Receipt)>,
) -> Result<(), KvError> {
    let key = (dir, receipt.0, receipt.1);
    if RECEIPTS.get(state, &key)?.is_none() {
        RECEIPTS.put(state, &key, &receipt.map(|_| time));
        RECEIPTS_BY_TIME.put(state, &(time, key), &receipt.map(drop));
    }
    Ok(())
}

pub fn any_left_by(state: &dyn State, time: Time) -> Result<bool, KvError> {
    Ok(left_by(state, time)?.next().transpose()?.is_some())
}

/// Drops a batch of those that were left by `time`.
pub fn prune(state: &mut dyn State, time: Time) -> Result<(), KvError> {
    let batch: Vec<_> = left_by(state, time)?.collect::<Result<_, _>>()?;
    for (time, key) in batch {
        let left = RECEIPTS.get(state, &key)?;
        let left = left.ok_or_else(|| KvError("a receipt is only in its index".into()))?;
        RECEIPTS_PRUNED.put(state, &(), &left);
        RECEIPTS_BY_TIME.delete(state, &(time, key));
        RECEIPTS.delete(state, &key);
    }
    Ok(())
}

fn left_by(
    state: &dyn State,
    time: Time,
) -> Result<impl Iterator<Item = Result<(Time, Key), KvError>>, KvError> {
    let pruned = RECEIPTS_PRUNED.get(state, &())?.map_or(Time::ZERO, Since::into_inner);
    Ok(due_keys(RECEIPTS_BY_TIME.queue(state, &(), &pruned), move |left| left.0 <= time))
}

impl Query for FindReceipt {
    type Value = AppliedAt;
    type Progress = ();
    const NEEDS: u16 = Access::SEARCH;
    const READS_REMOVED: bool = true;

    fn scope(&self) -> &Scope {
        &self.scope
    }

    fn name(&self) -> Option<&Name> {
        self.name.as_ref()
    }

    fn read(
        &self,
        view: &View,
        (): &mut (),
    ) -> Result<Option<Result<AppliedAt, FsError>>, KvError> {
        if !self.scope.user.is_root() && self.scope.user.uid != self.uid {
            return Ok(Some(Err(FsError::NotPermitted)));
        }
        let left = RECEIPTS.get(view.state, &(view.id, self.uid, self.receipt))?;
        Ok(Some(Ok(AppliedAt(left.map(Since::into_inner).filter(|it| *it <= view.time)))))
    }
}

pin_tables!(RECEIPTS, RECEIPTS_BY_TIME, RECEIPTS_PRUNED);
