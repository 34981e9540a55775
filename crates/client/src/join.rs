//! What a file holds that is [joined](crate::Writer::join) from others.

use tidewater_protocol::read::{Found, GetExtents};
use tidewater_protocol::write::NewContents;
use tidewater_protocol::{Entry, Extent, FsError, ShardId, Timed};

use crate::{Client, Error, Result};

/// The bytes of `files` as the contents of another, and the home of those that are stored.
pub(crate) async fn contents(
    client: &Client,
    files: &[Timed<Found>],
) -> Result<(Option<ShardId>, NewContents)> {
    let (mut extents, mut home) = (Vec::new(), None);
    for found in files {
        append_extents(client, found, &mut extents, usize::MAX).await?;
    }
    extents.retain(|extent| extent.size() > 0);
    for extent in &mut extents {
        if let Some((id, stored)) = extent.record_mut() {
            (home, stored.layout) = (Some(id.home()), None);
        }
    }
    let contents = match &extents[..] {
        [] => NewContents::EMPTY,
        [Extent::Inline { bytes, crc }] => NewContents::Inline { bytes: bytes.clone(), crc: *crc },
        _ => NewContents::Joined(extents),
    };
    Ok((home, contents))
}

/// Adds the extents of a file, in order. It stops early once there are `enough`.
pub(crate) async fn append_extents(
    client: &Client,
    found: &Timed<Found>,
    extents: &mut Vec<Extent>,
    enough: usize,
) -> Result<()> {
    let (seen, no) = (found.time, |no| Error::FsError(no, found.time));
    let Entry::File(file) = &found.value.entry else { return Err(no(FsError::IsDirectory)) };
    if file.id == file.id.veiled() {
        return Err(no(FsError::AccessDenied));
    }
    extents.push(Extent::new(file.id, file.contents.clone()).ok_or(no(FsError::Invalid))?);
    let mut next = Some(0);
    while let Some((tail, offset)) = file.tail.zip(next).filter(|_| extents.len() < enough) {
        let page =
            client.call_replica(tail.id.home().into(), &GetExtents { tail, offset, seen }).await?;
        let page = page.map_err(|why| no(why).after_lookup())?;
        next = tail.goes_on_at(&page);
        extents.extend(page.into_iter().map(|(_, extent)| extent));
    }
    Ok(())
}
