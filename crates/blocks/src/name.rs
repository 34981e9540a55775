//! A block's id as text. It is part of the disk format, twice: it names the block's file, and the
//! block's checksums are bound to it.

use tidewater_protocol::block::{BlockId, SpanId};
use tidewater_protocol::volume::Geometry;
use tidewater_protocol::{FileId, SpanDigest, VolumeId};

/// No name is longer.
const MAX_BYTES: usize = 120;

/// `VOLUME/FILE.SPAN.GEOMETRY.LENGTH.CRC.DIGEST.INDEX`
pub fn of(block: BlockId) -> String {
    // Every check of a block needs its name, and `format!` took as long as the CRCs of 40 KB.
    let SpanId { volume, file, number, geometry, len, crc, digest } = block.span;
    let mut name = Vec::with_capacity(MAX_BYTES);
    push_decimal(&mut name, volume.0, b'/');
    push_hex(&mut name, &file.0, b'.');
    push_decimal(&mut name, number, b'.');
    push_decimal(&mut name, geometry.data() as u32, b'+');
    push_decimal(&mut name, geometry.parity() as u32, b'.');
    push_decimal(&mut name, len, b'.');
    push_hex(&mut name, &crc.to_be_bytes(), b'.');
    push_hex(&mut name, &digest.0, b'.');
    push_decimal(&mut name, block.index.into(), b'.');
    name.pop();
    String::from_utf8(name).expect("it is ASCII")
}

fn push_decimal(name: &mut Vec<u8>, number: u32, then: u8) {
    let start = name.len();
    let tens = std::iter::successors(Some(number), |&it| (it >= 10).then_some(it / 10));
    name.extend(tens.map(|it| b'0' + (it % 10) as u8));
    name[start..].reverse();
    name.push(then);
}

fn push_hex(name: &mut Vec<u8>, bytes: &[u8], then: u8) {
    let digits = |byte: &u8| [byte >> 4, byte & 15].map(|it| b"0123456789abcdef"[usize::from(it)]);
    name.extend(bytes.iter().flat_map(digits));
    name.push(then);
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

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn a_name_is_its_fields_as_they_are_printed(
        (file, digest, crc, index) in proptest::prelude::any::<(u128, u128, u32, u8)>(),
        [volume, number, len] in proptest::array::uniform3(proptest::prop_oneof![0..12u32, 0..=u32::MAX]),
        geometry in proptest::sample::select(&Geometry::ALL[..]),
    ) {
        let (volume, file) = (VolumeId(volume), FileId(file.to_be_bytes()));
        let printed = format!("{volume}/{file}.{number}.{geometry}.{len}.{crc:08x}.{digest:032x}.{index}");
        let span = SpanId { volume, file, number, geometry, len, crc, digest: SpanDigest(digest.to_be_bytes()) };
        assert_eq!(of(BlockId { span, index }), printed);
    }
}
