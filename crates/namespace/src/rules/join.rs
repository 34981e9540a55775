//! A file that is joined from the bytes of others.
//!
//! Blocks are named by their file's id, so a new file cannot take over another's spans. But an extent of a tail has
//! an id and a record of its own. So a joined file is an empty one with a tail, whose extents are records that are
//! there already. Reading, copying and repair know no difference. `shard/files/shares.rs` keeps those records.
//!
//! A *patched* file is joined from slices of its last version's records, and of one new record with the spans that changed.

use std::collections::BTreeMap;

use tidewater_protocol::codec::{self, Since};
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::reconcile::{MAX_LONG_JOIN_BYTES, Piece};
use tidewater_protocol::txn::{Effect, Fact, Lock, Question};
use tidewater_protocol::write::{NewContents, NewFile, Op};
use tidewater_protocol::{
    Entry, Extent, File, FileId, FsError, Layout, MAX_INLINE_BYTES, MAX_REPEATED_SPANS, Place,
    ShardCount, Tail,
};

use super::OpContext;

/// It keeps the request far below the limit of a log entry.
const MAX_ALL_INLINE_BYTES: u64 = 256 << 10;

/// An entry repeats as many extents as spans.
const MAX_REPEATED_EXTENTS: usize = MAX_REPEATED_SPANS;

fn inline_bytes(extents: &[Extent]) -> u64 {
    extents.iter().filter(|it| matches!(it, Extent::Inline { .. })).map(Extent::size).sum()
}

pub(super) fn validate(file: &NewFile) -> Result<(), FsError> {
    let Some(extents) = file.joined() else { return Ok(()) };
    let is_valid = |extent: &Extent| match extent {
        Extent::Inline { bytes, .. } => (1..=MAX_INLINE_BYTES).contains(&bytes.len()),
        Extent::Stored(..) => true,
        Extent::Slice { stored, start, len, .. } => {
            (1..=stored.size.saturating_sub(*start)).contains(len)
        }
        Extent::Hole(len) => *len > 0,
    };
    let records = || extents.iter().filter_map(Extent::record);
    let are_at_home = records().all(|(id, it)| id.home() == file.id.home() && it.layout.is_none());
    // Its own record is purged with the last extent that names it, so there must be one.
    let uses_own = file.layout().map(Layout::size).is_none_or(|size| {
        let mut own = records().filter(|(id, _)| *id == file.id).peekable();
        own.peek().is_some() && own.all(|(_, stored)| stored.size == size)
    });
    let holes = extents.iter().filter(|it| matches!(it, Extent::Hole(_)));
    if extents.is_empty() || !extents.iter().all(is_valid) || !are_at_home || !uses_own {
        Err(FsError::Invalid)
    } else if extents.len() > NewContents::MAX_EXTENTS
        || inline_bytes(extents) > MAX_ALL_INLINE_BYTES
        || holes.map(Extent::size).fold(0, u64::saturating_add)
            > tidewater_protocol::MAX_ALL_HOLE_BYTES
    {
        Err(FsError::TooLarge)
    } else {
        Ok(())
    }
}

impl OpContext<'_> {
    /// Gives `file` its tail, if `new` is joined. The home has found each record, with the size that is claimed.
    pub(super) fn with_joined(
        &self,
        at: &Place,
        file: File,
        new: &NewFile,
        effects: &mut Vec<Effect>,
    ) -> File {
        let Some(extents) = new.joined() else { return file };
        // As for an append, only those who may read the file know its id, so nobody else can work out the key.
        let id = FileId::derived(new.id.home(), self.now, &(new.id, at.dir.id, &at.name));
        let tail = Tail::joined(id, extents.iter().map(Extent::size).sum());
        effects.push(Effect::Join(new.id, tail, extents.to_vec()));
        let Ok(level) = Since::new(self.level, ()) else {
            return File { tail: Some(tail), ..file };
        };
        let layouts = self.layouts(new);
        let is_short = extents.len() <= MAX_REPEATED_EXTENTS
            && inline_bytes(extents) <= MAX_INLINE_BYTES as u64;
        let short = is_short.then(|| with_layouts(extents, &layouts, MAX_REPEATED_SPANS));
        let all = with_layouts(extents, &layouts, usize::MAX);
        let is_long = short.as_ref() != Some(&all)
            && codec::size(&all) <= MAX_LONG_JOIN_BYTES
            && !planted::is(Bug::NoRoomForLongJoin);
        effects.extend(is_long.then(|| Effect::KeepLongJoin(at.dir.id, level.map(|()| (id, all)))));
        let piece = |extent| Piece::of(level.map(|()| extent));
        let pieces = short.map(|it| level.map(|()| it.into_iter().map(piece).collect()));
        File { tail: Some(tail), pieces, is_long_join: is_long.then_some(level), ..file }
    }

    /// Those of the records of `new`, as far as the home has sent them.
    fn layouts<'a>(&'a self, new: &'a NewFile) -> BTreeMap<FileId, &'a Layout> {
        let shared = self.facts.iter().flat_map(|fact| match fact {
            Fact::Layouts(layouts) => &layouts[..],
            _ => &[],
        });
        shared.map(|(id, it)| (*id, it)).chain(new.layout().map(|it| (new.id, it))).collect()
    }
}

/// The first of the `extents` of each record gets its layout, while there is room for so many `spans`.
fn with_layouts(
    extents: &[Extent],
    layouts: &BTreeMap<FileId, &Layout>,
    mut spans: usize,
) -> Vec<Extent> {
    let (mut extents, mut layouts) = (extents.to_vec(), layouts.clone());
    for (record, stored) in extents.iter_mut().filter_map(Extent::record_mut) {
        stored.layout = layouts.remove(&record).filter(|it| it.spans.len() <= spans).cloned();
        spans -= stored.layout.as_ref().map_or(0, |it| it.spans.len());
    }
    extents
}

/// Asks for the [`LongJoin`](tidewater_protocol::reconcile::LongJoin) of the file that `op` moves or restores, if it has one.
pub(super) fn ask_for_long_join(op: &Op, facts: &[Fact]) -> Option<Lock> {
    let (dir, file) = facts.iter().find_map(|fact| match (op, fact) {
        (Op::Move { from, .. }, Fact::Entry(dir, name, Entry::File(file))) => {
            ((from.dir.id, &from.name) == (*dir, name)).then_some((*dir, file))
        }
        (Op::Restore { from, .. }, Fact::Restorable(file)) => Some((from.dir, file)),
        _ => None,
    })?;
    let (tail, level) = file.long_join().zip(file.is_long_join)?;
    Some(Lock::Ask(Question::LongJoin(dir, level.map(|()| tail))))
}

/// Has that go with its file. No shard keeps one of which it is the home.
pub(super) fn carry_long_join(
    op: &Op,
    facts: &[Fact],
    shards: ShardCount,
    effects: &mut Vec<Effect>,
) {
    if let Op::Move { to, .. } | Op::Restore { to, .. } = op
        && !effects.is_empty()
    {
        effects.extend(facts.iter().find_map(|fact| match fact {
            Fact::LongJoin(join) => Some(Effect::KeepLongJoin(to.dir.id, join.clone())),
            _ => None,
        }));
    }
    effects.retain(
        |it| !matches!(it, Effect::KeepLongJoin(dir, join) if shards.of(*dir) == join.0.home()),
    );
}
