//! How a directory's id, and with it its shard, follows from where it was made.
//!
//! The low 16 bits of an id are its *lineage*: a hash of its parent's lineage and of the name that
//! it was made with. So a client can work out from a path which shard to ask, as long as nothing on
//! that path has been moved. A directory keeps its id, and so its shard, wherever it moves.
//! Where one has moved away, the coordinator gives its successors a random lineage.

use crate::{ClusterId, DirId};

impl DirId {
    /// The part of an id that decides its shard, and the lineages of the directories made in it.
    pub fn lineage(self) -> u16 {
        self.0 as u16
    }

    /// An id on the same shard that no directory has, but for a chance of one in 2^48.
    pub fn nonexistent_twin(self) -> DirId {
        DirId(self.0 | u64::MAX << u16::BITS)
    }

    /// This id, with a lineage that is taken from its random part.
    pub fn with_random_lineage(self) -> DirId {
        DirId(self.0 >> u16::BITS << u16::BITS | u64::from((self.0 >> u16::BITS) as u16))
    }

    /// The id for a directory that is made in this one as `name`. All but its lineage is `random`.
    pub fn child(self, cluster: ClusterId, name: &[u8], random: u64) -> DirId {
        const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
        let stir = |hash: u64, word: u64| (hash.rotate_left(29) ^ word).wrapping_mul(GOLDEN_RATIO);
        let start = stir(cluster.0, self.lineage().into());
        let hash = name.iter().map(|&byte| byte.into()).fold(start, stir);
        DirId(random << u16::BITS | stir(hash, 0) >> (u64::BITS - u16::BITS))
    }
}

#[cfg(test)]
tidewater_formats::pin!(Wire, Metadata: |samples| {
    use tidewater_formats::example;
    let child = example::<DirId>().child(example(), b"name", example());
    samples.bytes("child", child.0.to_be_bytes()).bytes("lineage", child.lineage().to_be_bytes());
});

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ShardCount;

    #[test]
    fn regular_names_spread_evenly_over_the_shards() {
        let shards = ShardCount::try_from(256).unwrap();
        let children = |parent: DirId| {
            (0..40).map(move |n| parent.child(ClusterId(1), format!("dir-{n}").as_bytes(), n))
        };
        let mut counts = [0; 256];
        for leaf in children(DirId::ROOT).flat_map(children).flat_map(children) {
            counts[usize::from(shards.of(leaf).0)] += 1;
        }
        assert!(counts.iter().all(|count| (190..310).contains(count)), "{counts:?}");
    }
}
