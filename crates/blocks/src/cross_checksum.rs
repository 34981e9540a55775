//! Makes sure that a span has only one text, even if its writer is hostile.
//!
//! A writer codes its own spans and computes its own CRCs. Unchecked, it could give each region, each
//! copy, or the data and the parity of one span different bytes, and readers would see one or the other.
//! So a span's id holds the digest of a *fingerprinted cross-checksum* (Hendricks, Ganger and Reiter,
//! "Verifying Distributed Erasure-Coded Data", 2007), and a storage node checks each block that a writer
//! sends against it:
//!
//! * The cross-checksum has a hash of every block, so a block's id allows only one text.
//! * It has a *fingerprint* of every data block: a short, random, linear function of its bytes. The code
//!   is linear too, so a parity block's fingerprint must be the parity of those fingerprints. The function
//!   is drawn from the hashes, and so the writer learns it only after it has chosen every block.
//!
//! All blocks that nodes accept under one span id therefore decode to the same bytes.
//! journal/one-text-for-a-span.md has the alternatives and the cost.
//!
//! A storage node may be hostile too. So a block's hash is the root of a tree over its pages, and a disk keeps
//! that tree with a *summary* of the cross-checksum, which lead a reader from any page to the digest.

use bytes::Bytes;
use tidewater_protocol::block::{BlockId, BlockServiceError, CrossChecksum};
use tidewater_protocol::volume::Geometry;
use tidewater_protocol::{SpanDigest, codec};

use crate::fingerprint::{FINGERPRINT_BYTES, Fingerprinter};
use crate::hash_tree::{self, root};
use crate::scan::Scan;
use crate::{Block, Pages, code, side_by_side};

/// How many hashes of blocks a cross-checksum has. Copies have one between them.
pub(crate) fn hash_count(geometry: Geometry) -> usize {
    if geometry == Geometry::Copies { 1 } else { geometry.width() }
}

/// The cross-checksum of all the blocks of a span, given the scan of each that has a hash.
pub(crate) fn compute(geometry: Geometry, blocks: &[Bytes], scans: &[Scan]) -> CrossChecksum {
    assert_eq!(scans.len(), hash_count(geometry));
    let hashes: Vec<_> = scans.iter().map(|scan| root(&scan.groups())).collect();
    let mut fingerprints = Vec::new();
    if geometry != Geometry::Copies {
        let function = Fingerprinter::new(hashes.as_flattened(), blocks[0].len());
        let (data, bytes) = (&blocks[..geometry.data()], geometry.data() * blocks[0].len());
        fingerprints = side_by_side::map(bytes, data.iter(), |it| function.of(it, |_| {}));
    }
    CrossChecksum { hashes, fingerprints }
}

/// The hashes of the blocks, and then one of all the fingerprints, which readers have no use for.
pub(crate) fn summary(cross_checksum: &CrossChecksum) -> Vec<u8> {
    let fingerprints = blake3::hash(&codec::encode(&cross_checksum.fingerprints));
    [cross_checksum.hashes.as_flattened(), fingerprints.as_bytes()].concat()
}

/// What a span's id keeps of its cross-checksum.
pub fn digest(cross_checksum: &CrossChecksum) -> SpanDigest {
    SpanDigest(hash_tree::hash(&summary(cross_checksum)))
}

/// Accepts `data` only if it matches the CRCs in `sums`, and is the one text that the id of `block` allows. Returns it as
/// it is to be stored. All that takes one pass over the bytes.
pub fn verify(
    block: BlockId,
    sums: Bytes,
    data: Bytes,
    claimed: &CrossChecksum,
) -> Result<Block, BlockServiceError> {
    let (geometry, index) = (block.span.geometry, usize::from(block.index));
    let sent = Pages::unchecked(block, block.span.pages(), sums, data)?;
    let (hashes, summary, data) = (&claimed.hashes, summary(claimed), sent.data());
    if hash_tree::hash(&summary) != block.span.digest.0 || hashes.len() != hash_count(geometry) {
        return Err(BlockServiceError::Damaged);
    }
    let (scan, is_on_the_code) = if geometry == Geometry::Copies {
        (Scan::of(data), claimed.fingerprints.is_empty())
    } else {
        let mut scan = Scan::expecting(data.len());
        let own = Fingerprinter::new(hashes.as_flattened(), data.len()).of(data, |it| scan.add(it));
        (scan, coded(geometry, &claimed.fingerprints).is_some_and(|all| all[index] == own))
    };
    let is_sound = is_on_the_code
        && sent.have_crcs(scan.crcs.iter().copied())
        && hashes[index % hashes.len()] == root(&scan.groups());
    if !is_sound {
        return Err(BlockServiceError::Damaged);
    }
    Ok(Block::with_proof(block, data.clone(), &scan, &summary))
}

/// The fingerprints of all blocks, from those of the data blocks, if they are well formed.
fn coded(geometry: Geometry, of_data: &[Bytes]) -> Option<Vec<Bytes>> {
    let is_well_formed =
        of_data.len() == geometry.data() && of_data.iter().all(|it| it.len() == FINGERPRINT_BYTES);
    is_well_formed.then(|| [of_data, &code::parity(geometry, of_data)].concat())
}

#[cfg(test)]
proptest::proptest! {
    /// The writer changes one byte of one block, and then computes the cross-checksum of what she has.
    #[test]
    fn parity_that_disagrees_with_the_data_is_refused(
        geometry in proptest::sample::select(&[Geometry::Narrow, Geometry::Wide][..]),
        len in proptest::prop_oneof![1..100usize, 1..400_000usize],
        (victim, at, bits) in (0..14usize, 0..usize::MAX, 1..=255u8),
    ) {
        use tidewater_protocol::{FileId, VolumeId, block::SpanId};

        let text = [(0..len).map(|at| (at * at / 7) as u8).collect()];
        let span = crate::CodedSpan::new(VolumeId(0), geometry, FileId([1; 16]), 0, &text).unwrap();
        let refused = |blocks: &[Bytes]| -> Vec<usize> {
            let claimed = compute(geometry, blocks, &Vec::from_iter(blocks.iter().map(|it| Scan::of(it))));
            let id = SpanId { digest: digest(&claimed), ..span.id() };
            let sealed = (0..blocks.len()).map(|it| Block::seal(id.block(it), blocks[it].clone()));
            let refused = sealed.filter(|it| verify(it.id(), it.sums().clone(), it.data().clone(), &claimed).is_err());
            refused.map(|it| it.id().index.into()).collect()
        };
        let mut blocks: Vec<_> = span.blocks().iter().map(|block| block.data().clone()).collect();
        assert_eq!(refused(&blocks), []);

        let victim = victim % geometry.width();
        let mut forged = blocks[victim].to_vec();
        forged[at % span.id().block_bytes()] ^= bits;
        blocks[victim] = forged.into();
        let is_data = victim < geometry.data();
        let disagreeing = if is_data { geometry.data()..geometry.width() } else { victim..victim + 1 };
        assert_eq!(refused(&blocks), Vec::from_iter(disagreeing));
    }
}
