//! A Merkle tree over the pages of a block, so that a reader can check any of them against the span's digest.
//!
//! It has three levels: pages, groups of pages, and the root, which is the block's hash in the
//! [cross-checksum](crate::cross_checksum). Its shape follows from the block's length, which the reader knows.

/// How many pages a group has. A short read fetches the hashes of its group's pages, and those of all
/// groups. A guess, by which those are under 2 KiB for a block of 4 MiB.
pub(crate) const GROUP_PAGES: usize = 64;

/// The hash of a page or of a group. It is as long as a span's digest.
pub(crate) type Hash = [u8; 16];

pub(crate) fn hash(bytes: &[u8]) -> Hash {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash is longer")
}

/// The hashes of the groups that consist of these pages.
pub(crate) fn groups(pages: &[Hash]) -> impl Iterator<Item = Hash> {
    pages.chunks(GROUP_PAGES).map(|group| hash(group.as_flattened()))
}

pub(crate) fn root(groups: &[Hash]) -> [u8; 32] {
    blake3::hash(groups.as_flattened()).into()
}
