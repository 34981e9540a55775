//! What a file holds that is [joined](crate::Writer::join) from others.

use tidewater_protocol::read::{Found, GetExtents};
use tidewater_protocol::slice::SliceKey;
use tidewater_protocol::write::NewContents;
use tidewater_protocol::{Entry, Extent, FsError, ShardId, Timed};

use crate::{Client, Error, Result};

/// The bytes of `files` as the contents of another, and the home of those that are stored. It adds to the `sources`.
pub(crate) async fn contents(
    client: &Client,
    files: &[Timed<Found>],
    sources: &mut Vec<SliceKey>,
) -> Result<(Option<ShardId>, NewContents)> {
    let (mut extents, mut home) = (Vec::new(), None);
    for found in files {
        let own = extents_of(client, found, usize::MAX).await?;
        sources.extend(own.iter().find_map(|(_, key)| *key));
        extents.extend(own.into_iter().map(|(extent, _)| extent));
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

/// The extents of a file, in order, and the key of each that is a slice. It stops early once there are `enough`.
pub(crate) async fn extents_of(
    client: &Client,
    found: &Timed<Found>,
    enough: usize,
) -> Result<Vec<(Extent, Option<SliceKey>)>> {
    let (seen, no) = (found.time, |no| Error::FsError(no, found.time));
    let Entry::File(file) = &found.value.entry else { return Err(no(FsError::IsDirectory)) };
    if file.id == file.id.veiled() {
        return Err(no(FsError::AccessDenied));
    }
    let body = Extent::new(file.id, file.contents.clone()).ok_or(no(FsError::Invalid))?;
    let mut extents = vec![(body, None)];
    let mut next = Some(0);
    while let Some((tail, offset)) = file.tail.zip(next).filter(|_| extents.len() < enough) {
        let page =
            client.call_replica(tail.id.home().into(), &GetExtents { tail, offset, seen }).await?;
        let page = page.map_err(|why| no(why).after_lookup())?;
        next = tail.goes_on_at(&page);
        for (end, extent) in page {
            let key = SliceKey { tail, offset: end - extent.size(), seen };
            let key = matches!(extent, Extent::Slice { .. }).then_some(key);
            extents.push((extent, key));
        }
    }
    Ok(extents)
}
