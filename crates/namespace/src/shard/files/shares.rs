//! Records whose bytes other files share.
//!
//! A record has one *owner*, whose purge may be relayed from another shard any number of times. It can also have
//! *shares*: extents in the tails of joined files. Those are rows of this same shard, so each is counted in the
//! very step that writes or drops it, and the count is exact even after the shard has gone back to a backup.
//! A record is purged once its owner has let go and it has no share.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_protocol::codec::{self, Since};
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::reconcile::{ListedJoin, MAX_LONG_JOIN_BYTES, Piece};
use tidewater_protocol::txn::{Fact, Lock};
use tidewater_protocol::{
    Extent, FileId, FsError, MAX_REPEATED_SPANS, MAX_SPANS, Stored, Tail, Time,
};

use super::{Files, RECORDS, tails};
use crate::locks::Locks;
use crate::table::Table;

/// Only records that have a share have a row.
const SHARES: Table<FileId, Shares> = Table::new(b'g');

#[derive(Default, Serialize, Deserialize)]
struct Shares {
    count: u64,
    /// Whether the owner has let go.
    is_purge_due: bool,
}

impl Files {
    /// Says no unless all `records` are here with those sizes, and else gives their layouts. A joined file has no more
    /// spans than any other, which also bounds this work.
    pub(crate) fn can_share(
        &self,
        state: &dyn State,
        records: &[(FileId, u64)],
    ) -> Result<Option<Fact>, KvError> {
        let (mut spans, mut bytes, mut layouts) = (0, 0, Vec::new());
        let no = |why| Ok(Some(Fact::FsError(why)));
        for &(id, size) in records {
            let Some(layout) = self.layout(state, id)? else { return no(FsError::Fenced) };
            spans += layout.spans.len();
            if layout.size() != size {
                return no(FsError::Invalid);
            } else if spans > MAX_SPANS {
                return no(FsError::TooLarge);
            }
            bytes += codec::size(&(id, &layout));
            layouts.extend((bytes <= MAX_LONG_JOIN_BYTES).then_some((id, layout)));
        }
        Ok(Since::new(crate::level::of(state)?, layouts).ok().map(Fact::Layouts))
    }

    /// Writes the whole `tail` of `file`. The intent has kept its records since [`Files::can_share`] found them.
    pub(crate) fn join(
        &self,
        state: &mut dyn State,
        file: FileId,
        tail: Tail,
        extents: Vec<Extent>,
    ) -> Result<(), KvError> {
        tails::begin(state, file, tail, None);
        let mut counts = BTreeMap::<FileId, u64>::new();
        for (id, _) in extents.iter().filter_map(Extent::record) {
            *counts.entry(id).or_default() += 1;
        }
        let mut repeated = BTreeMap::new();
        for (id, count) in counts {
            let layout =
                self.layout(state, id)?.expect("a record that is being shared is not purged");
            repeated.extend((layout.spans.len() <= MAX_REPEATED_SPANS).then_some((id, layout)));
            let shares = SHARES.get(state, &id)?.unwrap_or_default();
            // A patched file's own record has only shares, and no owner.
            let is_purge_due = shares.is_purge_due || id == file;
            SHARES.put(state, &id, &Shares { count: shares.count + count, is_purge_due });
        }
        let mut len = 0;
        for mut extent in extents {
            if let Some((id, stored)) = extent.record_mut() {
                stored.layout = repeated.get(&id).cloned();
            }
            len += extent.size();
            tails::extend_shared(state, Tail { len, ..tail }, extent);
        }
        assert_eq!(len, tail.len, "a tail is its extents");
        Ok(())
    }

    /// The extents of the [`LongJoin`](tidewater_protocol::reconcile::LongJoin) of `tail`, if that was joined here.
    pub(crate) fn joined_from(
        &self,
        state: &dyn State,
        tail: FileId,
    ) -> Result<Option<Vec<Extent>>, KvError> {
        let (mut extents, mut seen) = (tails::joined(state, tail)?, BTreeSet::new());
        for (id, stored) in extents.iter_mut().filter_map(Extent::record_mut) {
            stored.layout = if seen.insert(id) { self.layout(state, id)? } else { None };
        }
        Ok((!extents.is_empty() && codec::size(&extents) <= MAX_LONG_JOIN_BYTES).then_some(extents))
    }

    /// Makes the join of a listed file again, if this shard has lost that and has all its records, or their layouts.
    pub(crate) fn keep_joined(
        &mut self,
        state: &mut dyn State,
        now: Time,
        (file, (id, pieces)): ListedJoin,
        locks: &Locks,
    ) -> Result<(), KvError> {
        // An intent may be about to make it.
        let is_on_its_way = |id| locks.on(&Lock::Record(id)).is_some();
        if file.home() != self.shard || is_on_its_way(file) || tails::file_of(state, id)?.is_some()
        {
            return Ok(());
        }
        let extents = pieces.into_iter().map(|piece| extent_of(state, id, piece));
        let Some(extents) = extents.collect::<Result<Option<Vec<_>>, _>>()? else { return Ok(()) };
        let mut lost = BTreeMap::new();
        for (record, stored) in extents.iter().filter_map(Extent::record) {
            match &stored.layout {
                _ if lost.contains_key(&record) || RECORDS.get(state, &record)?.is_some() => {}
                Some(layout) if !is_on_its_way(record) && !self.is_spent(state, record)? => {
                    lost.insert(record, layout.clone());
                }
                _ => return Ok(()),
            }
        }
        for (record, layout) in lost {
            // Its owner was lost with it, unless the pass has met one. If it meets one later, it keeps the record for good.
            let is_purge_due = !self.broken.contains(&record);
            self.record(state, now, record, layout, None)?;
            SHARES.put(state, &record, &Shares { count: 0, is_purge_due });
        }
        self.join(state, file, Tail::joined(id, extents.iter().map(Extent::size).sum()), extents)
    }
}

/// The extent that a `piece` of `tail` stands for, if it holds that or its record is here. Records are in the order of their birth.
fn extent_of(state: &dyn State, tail: FileId, piece: Piece) -> Result<Option<Extent>, KvError> {
    if let Some(extent) = piece.extent {
        return Ok(Some(extent.into_inner()));
    }
    for row in RECORDS.scan(state, &(), &FileId::new(tail.home(), piece.born, 0)) {
        let (id, record) = row?;
        if id.born() > piece.born {
            break;
        } else if Piece::check(tail, id) == piece.check {
            let stored = Stored::of_size(record.layout.size());
            return Ok(Some(match piece.start {
                Some(start) => Extent::Slice { id, stored, start, len: piece.len },
                None => Extent::Stored(id, stored),
            }));
        }
    }
    Ok(None)
}

/// Returns whether `id` has shares, and will be purged with the last.
pub fn put_off_purge(state: &mut dyn State, id: FileId) -> Result<bool, KvError> {
    let Some(shares) = SHARES.get(state, &id)? else { return Ok(false) };
    SHARES.put(state, &id, &Shares { is_purge_due: true, ..shares });
    Ok(!planted::is(Bug::PurgeSharedRecord))
}

pub fn is_shared(state: &dyn State, id: FileId) -> Result<bool, KvError> {
    Ok(SHARES.get(state, &id)?.is_some())
}

/// Whether `id` has two shares, or a share and an owner.
pub fn has_several_holders(state: &dyn State, id: FileId) -> Result<bool, KvError> {
    Ok(SHARES.get(state, &id)?.is_some_and(|it| it.count > 1 || !it.is_purge_due))
}

/// Whether `id` will be purged with its last share.
pub fn is_purge_due(state: &dyn State, id: FileId) -> Result<bool, KvError> {
    Ok(SHARES.get(state, &id)?.is_some_and(|shares| shares.is_purge_due))
}

/// Ends one share of `id`, and returns whether the record is now to be purged.
pub fn give_up(state: &mut dyn State, id: FileId) -> Result<bool, KvError> {
    let shares = SHARES.get(state, &id)?.expect("every shared extent is counted");
    match shares.count - 1 {
        0 => SHARES.delete(state, &id),
        count => SHARES.put(state, &id, &Shares { count, ..shares }),
    }
    Ok(shares.count == 1 && shares.is_purge_due)
}

pin_tables!(SHARES);
