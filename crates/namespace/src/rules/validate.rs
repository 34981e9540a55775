//! What is wrong with an operation whatever the tree holds.

use tidewater_protocol::block::MAX_SPAN_BYTES;
use tidewater_protocol::lease::MAX_RANGES;
use tidewater_protocol::policy::{Expiry, PolicyChange, RegionSet};
use tidewater_protocol::write::{Condition, Detour, Mutate, NewContents, NewFile, Onto, Op};
use tidewater_protocol::{
    ClusterMap, FsError, MAX_DEPTH, MAX_INLINE_BYTES, MAX_SPANS, MAX_SYMLINK_BYTES, Xattrs,
};

/// The most entries that a request's paths may have passed. Each of two paths can have 40 links.
const MAX_PASSED: usize = 128;

/// The most entries and `..` together.
const MAX_DETOURS: usize = 256;

/// The most directories that they may rely on in all. That is far more than a real path takes, and
/// keeps the work of checking them bounded.
const MAX_RELIED_ON: usize = 8 * MAX_DEPTH;

/// Checks a request before it is logged. A repeat gets the same answer, so none need be stored.
pub fn validate(request: &Mutate, map: &ClusterMap) -> Result<(), FsError> {
    if request.dirs().any(|dir| dir.via.len() > MAX_DEPTH)
        || request.detours().count() > MAX_DETOURS
        || request.detours().filter(|it| matches!(it, Detour::Entry(..))).count() > MAX_PASSED
        || request.dirs().map(|dir| dir.via.len()).sum::<usize>() > MAX_RELIED_ON
    {
        return Err(FsError::NameTooLong);
    }
    validate_at_any_depth(request, map)
}

/// The same with no limit on its paths. That is for an expiry, or a file deep enough in a tree would never go.
pub fn validate_at_any_depth(request: &Mutate, map: &ClusterMap) -> Result<(), FsError> {
    let Mutate { op, conditions, .. } = request;
    let held = conditions.iter().filter_map(Condition::lease).map(|it| it.on.clone());
    if held.chain(op.leased()).any(|on| !map.shards.contains(on.shard(map.shards))) {
        return Err(FsError::Invalid);
    }
    super::snapshots::validate(op)?;
    require(super::conditions::are_valid(conditions, op))?;
    request.extras.iter().try_for_each(|it| it.dir_xattrs.validate())?;
    super::restore::validate(request)?;
    match op {
        Op::Save { file, onto, .. } if file.link_of.is_some() && *onto != Onto::Nothing => {
            Err(FsError::Invalid)
        }
        Op::Save { file, onto, .. }
            if file.moves.is_some() && (!onto.appends() || onto.version().is_none()) =>
        {
            Err(FsError::Invalid)
        }
        Op::Save { file, onto, .. }
            if file.joined().is_some() && (onto.appends() || *onto == Onto::Unfinished) =>
        {
            Err(FsError::Invalid)
        }
        Op::Save { at, file, onto: Onto::Unfinished } => {
            let is_at_home = file.id.home() == map.shards.of(at.dir.id);
            require(file.contents.size().is_some() && is_at_home)?;
            validate_file(file, map)
        }
        Op::Save { file, onto, .. } => {
            let is_bytes = file.contents.size().is_some();
            require(is_bytes || onto.is_new_file())?;
            validate_file(file, map)
        }
        Op::SetPolicy { change, .. } if let PolicyChange::Set(policy) = **change => require(
            (policy.regions.is_none() || map.regions.len() <= RegionSet::MAX_REGIONS)
                && policy.lifetime().is_none_or(|it| it >= Expiry::SHORTEST),
        ),
        Op::Lock(request) => require(request.ranges.as_slice().len() <= MAX_RANGES),
        Op::Claim { file, .. } => {
            require(file.contents == NewContents::EMPTY && file.link_of.is_none())
                .and(validate_file(file, map))
        }
        Op::ChangeFileXattr { change, .. } | Op::ChangeDirXattr { change, .. } => change.validate(),
        _ => Ok(()),
    }
}

fn require(is_valid: bool) -> Result<(), FsError> {
    if is_valid { Ok(()) } else { Err(FsError::Invalid) }
}

fn validate_file(file: &NewFile, map: &ClusterMap) -> Result<(), FsError> {
    require(map.shards.contains(file.id.home()))?;
    file.xattrs.iter().try_for_each(Xattrs::validate)?;
    super::join::validate(file)?;
    match &file.contents {
        NewContents::Inline { bytes, .. } if bytes.len() > MAX_INLINE_BYTES => {
            Err(FsError::TooLarge)
        }
        NewContents::Symlink(target) if target.is_empty() => Err(FsError::NotFound),
        NewContents::Symlink(target) if target.len() > MAX_SYMLINK_BYTES => {
            Err(FsError::NameTooLong)
        }
        NewContents::Symlink(target) if target.contains(&0) => Err(FsError::Invalid),
        NewContents::Stored(layout) | NewContents::Patched(layout, _)
            if layout.spans.len() + file.abandoned.len() > MAX_SPANS =>
        {
            Err(FsError::TooLarge)
        }
        NewContents::Stored(layout) | NewContents::Patched(layout, _)
            if layout.spans.is_empty()
                || layout
                    .spans
                    .iter()
                    .any(|span| !(1..=MAX_SPAN_BYTES).contains(&(span.len as usize)))
                || usize::from(layout.origin.0) >= map.regions.len() =>
        {
            Err(FsError::Invalid)
        }
        _ => Ok(()),
    }
}
