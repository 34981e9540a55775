//! A file that is joined from the bytes of others.
//!
//! Blocks are named by their file's id, so a new file cannot take over another's spans. But an extent of a tail has
//! an id and a record of its own. So a joined file is an empty one with a tail, whose extents are records that are
//! there already. Reading, copying and repair know no difference. `shard/files/shares.rs` keeps those records.
//!
//! A *patched* file is joined from slices of its last version's records, and of one new record with the spans that changed.

use tidewater_protocol::codec::Since;
use tidewater_protocol::reconcile::Piece;
use tidewater_protocol::txn::{Effect, Fact};
use tidewater_protocol::write::{NewContents, NewFile};
use tidewater_protocol::{
    Extent, File, FileId, FsError, Layout, MAX_INLINE_BYTES, MAX_REPEATED_SPANS, Place, Tail,
};

use super::OpContext;

/// It keeps the request far below the limit of a log entry.
const MAX_ALL_INLINE_BYTES: u64 = 256 << 10;

/// Holes cost nothing to make, but are read like any bytes. This is the longest file at 4+2.
const MAX_ALL_HOLE_BYTES: u64 = 1 << 40;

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
        || holes.map(Extent::size).fold(0, u64::saturating_add) > MAX_ALL_HOLE_BYTES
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
        let is_short = extents.len() <= MAX_REPEATED_EXTENTS
            && inline_bytes(extents) <= MAX_INLINE_BYTES as u64;
        let piece = |it| Since::new(self.level, self.with_layout(it, new)).ok().map(Piece::of);
        let pieces = is_short.then(|| extents.iter().map(piece).collect()).flatten();
        let pieces = pieces.and_then(|it| Since::new(self.level, it).ok());
        File { tail: Some(tail), pieces, ..file }
    }

    /// An extent of `new`, with the layout of its record if that is short.
    fn with_layout(&self, extent: &Extent, new: &NewFile) -> Extent {
        let own = new.layout().filter(|it| it.spans.len() <= MAX_REPEATED_SPANS);
        let shared = self.facts.iter().flat_map(|fact| match fact {
            Fact::Layouts(layouts) => &layouts[..],
            _ => &[],
        });
        let mut known = shared.map(|(id, it)| (*id, it)).chain(own.map(|it| (new.id, it)));
        let mut extent = extent.clone();
        if let Some((record, stored)) = extent.record_mut() {
            stored.layout = known.find(|(id, _)| *id == record).map(|(_, it)| it.clone());
        }
        extent
    }
}
