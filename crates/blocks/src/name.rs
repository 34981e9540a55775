//! A block's id as text. It is part of the disk format, twice: it names the block's file, and the
//! block's checksums are bound to it.

use tidewater_protocol::block::{BlockId, SpanId};
use tidewater_protocol::volume::Geometry;
use tidewater_protocol::{FileId, SpanDigest, VolumeId};

/// `VOLUME/FILE.SPAN.GEOMETRY.LENGTH.CRC.DIGEST.INDEX`
pub fn of(block: BlockId) -> String {
    let SpanId { volume, file, number, geometry, len, crc, digest } = block.span;
    let digest = u128::from_be_bytes(digest.0);
    format!("{volume}/{file}.{number}.{geometry}.{len}.{crc:08x}.{digest:032x}.{}", block.index)
}

/// The block of `volume` whose name ends in `last_part`, if there can be one.
pub(crate) fn parse(volume: VolumeId, last_part: &str) -> Option<BlockId> {
    let mut fields = last_part.split('.');
    let mut next = || fields.next();
    let span = SpanId {
        volume,
        file: FileId(u128::from_str_radix(next()?, 16).ok()?.to_be_bytes()),
        number: next()?.parse().ok()?,
        geometry: next()
            .and_then(|text| Geometry::ALL.into_iter().find(|g| g.to_string() == text))?,
        len: next()?.parse().ok()?,
        crc: u32::from_str_radix(next()?, 16).ok()?,
        digest: SpanDigest(u128::from_str_radix(next()?, 16).ok()?.to_be_bytes()),
    };
    let block = BlockId { span, index: next()?.parse().ok()? };
    let is_canonical = of(block).split_once('/').is_some_and(|(_, name)| name == last_part);
    (is_canonical && block.is_valid()).then_some(block)
}
