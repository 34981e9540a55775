//! The first 16 bytes of a key. On a server they are a machine's prefix and the head of a run, so a run's keys share them.

use lsm_tree::table::filter::standard_bloom::Builder;

/// A shorter key is padded with zeros. So if two keys have different stems, those are in the order of the keys.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stem(u128);

impl Stem {
    pub fn of(key: &[u8]) -> Stem {
        Stem(u128::from_be_bytes(key.first_chunk().copied().unwrap_or_else(|| {
            let mut padded = [0; size_of::<Stem>()];
            padded[..key.len()].copy_from_slice(key);
            padded
        })))
    }

    /// The stem of all keys from `from` up to `to`, if they have only one.
    pub fn of_range(from: &[u8], to: &[u8]) -> Option<Stem> {
        let (first, last) = (Stem::of(from), Stem::of(to));
        let is_lowest_of_its_stem = to.len() <= size_of::<Stem>() && !to.ends_with(&[0]);
        let is_next = first.0.checked_add(1) == Some(last.0);
        (first == last || (is_next && is_lowest_of_its_stem)).then_some(first)
    }

    pub fn hash(self) -> u64 {
        hash_of(&self.0.to_be_bytes())
    }
}

/// The hash that the filters in fjall's tables use.
pub fn hash_of(key: &[u8]) -> u64 {
    Builder::get_hash(key)
}

#[test]
fn a_range_has_a_stem_only_if_no_key_in_it_has_another() {
    let ends =
        [&[][..], &[0], &[0, 0], &[0, 255], &[0, 255, 1], &[1], &[1, 0], &[1, 0, 0], &[1, 1]];
    let keys = ends.map(|end| [&[7; 14][..], end].concat());
    for (from, to) in keys.iter().flat_map(|from| keys.iter().map(move |to| (from, to))) {
        let mut within = keys.iter().filter(|key| (from..to).contains(key));
        assert!(Stem::of_range(from, to).is_none_or(|it| within.all(|key| Stem::of(key) == it)));
    }
    assert_eq!(Stem::of_range(&keys[3], &crate::successor(&keys[3])), Some(Stem::of(&keys[3])));
}
