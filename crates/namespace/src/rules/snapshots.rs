//! What snapshots rule out whatever the tree holds.

use tidewater_protocol::FsError;
use tidewater_protocol::snapshot::{MAX_SOURCE_BYTES, SnapshotOp};
use tidewater_protocol::write::Op;

/// Nothing is given the name `/.snapshots`, so a client that has found it free need never ask again.
pub fn validate(op: &Op) -> Result<(), FsError> {
    match op {
        Op::MakeDir { at, .. } if at.is_snapshots() => Err(FsError::Exists),
        Op::Save { file, .. } if file.moves.as_ref().is_some_and(|it| it.to.is_snapshots()) => {
            Err(FsError::ReadOnly)
        }
        // It needs a file that has the name already.
        Op::Save { onto, .. } if onto.version().is_some() => Ok(()),
        Op::Save { at, .. }
        | Op::Claim { at, .. }
        | Op::Move { to: at, .. }
        | Op::Restore { to: at, .. }
            if at.is_snapshots() =>
        {
            Err(FsError::ReadOnly)
        }
        Op::Snapshot(SnapshotOp::Begin { source, .. }) => {
            match source.iter().map(|name| 1 + name.as_bytes().len()).sum() {
                ..=MAX_SOURCE_BYTES => Ok(()),
                _ => Err(FsError::NameTooLong),
            }
        }
        _ => Ok(()),
    }
}
