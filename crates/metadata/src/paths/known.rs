//! The paths that a node has met, each found with one probe. Each is a fact about a stretch of the past, so
//! none is ever wrong: whether a path still holds is for the shard at its end to say.

use smallvec::SmallVec;
use tidewater_kv::PackedCache;
use tidewater_protocol::by_path::Link;
use tidewater_protocol::{Name, Time, Timed, codec};

/// About twenty thousand directories, and enough to keep a path of 64 KiB. Memory is taken only as it is needed.
const MIN_BYTES: u64 = 4 << 20;

/// The names of a path, each after a slash. Most fit on the stack.
type Key = SmallVec<[u8; 128]>;

/// The links along a path, and a time at which the coordinator had them all.
pub type Chain = Timed<Vec<Link>>;

/// Each chain is kept encoded.
pub struct KnownPaths(PackedCache);

fn key_of<'a>(names: impl IntoIterator<Item = &'a Name>) -> Key {
    let mut key = Key::new();
    for name in names {
        key.push(b'/');
        key.extend_from_slice(name.as_bytes());
    }
    key
}

impl KnownPaths {
    /// It grows to about `bytes`, so that a node with little memory can be told so.
    pub fn new(bytes: u64) -> KnownPaths {
        KnownPaths(PackedCache::new(bytes.max(MIN_BYTES)))
    }

    /// The links along the whole of `names`.
    pub fn chain(&self, names: &[Name]) -> Option<Chain> {
        self.get(&key_of(names))
    }

    /// Takes in all the `links` that the coordinator had along `names` at `time`.
    pub fn learn(&self, names: &[Name], links: &[Link], time: Time) {
        match links.len() == names.len() && !names.is_empty() {
            true => self.insert(&key_of(names), links, time),
            false => self.0.remove(&key_of(names)),
        }
    }

    /// Takes in a directory that nobody has asked for, in the one that `names` and `links` lead to. A path that is known
    /// already has a better `since`.
    pub fn overhear(&self, names: &[Name], links: &[Link], name: &Name, link: Timed<Link>) {
        let key = key_of(names.iter().chain([name]));
        let known = self.get(&key).and_then(|chain| chain.value.last().map(|last| last.id));
        if known != Some(link.value.id) {
            self.insert(&key, &[links, &[link.value]].concat(), link.time);
        }
    }

    fn get(&self, key: &[u8]) -> Option<Chain> {
        Some(codec::decode(&self.0.get(key)?).expect("it was encoded here"))
    }

    fn insert(&self, key: &[u8], links: &[Link], time: Time) {
        self.0.insert(key, &codec::encode_in(&Timed { time, value: links }, &mut [0; 256]));
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{Access, DirId};

    use super::*;

    fn link(id: u64, since: u64) -> Link {
        Link { id: DirId(id), gate: Access { uid: 0, gid: 0, mode: 0o755 }, since: Time(since) }
    }

    /// Knows at time 10 that `/a/b` leads through directory 1 to directory 2.
    fn known() -> (KnownPaths, [Name; 2]) {
        let (known, names) = (KnownPaths::new(0), ["a", "b"].map(|it| Name::new(it).unwrap()));
        known.learn(&names, &[link(1, 5), link(2, 5)], Time(10));
        (known, names)
    }

    #[test]
    fn links_from_different_times_never_make_a_path() {
        let (known, names) = known();
        known.learn(&names[..1], &[link(1, 11)], Time(30));
        let chain = known.chain(&names).unwrap();
        assert_eq!((chain.time, &*chain.value), (Time(10), &[link(1, 5), link(2, 5)][..]));
    }

    #[test]
    fn a_path_that_the_coordinator_no_longer_has_is_dropped() {
        let (known, names) = known();
        known.learn(&names[..1], &[link(1, 5)], Time(10));
        known.learn(&names, &[link(1, 5)], Time(20));
        assert!(known.chain(&names).is_none() && known.chain(&names[..1]).is_some());
    }

    #[test]
    fn the_same_letters_in_other_names_are_another_path() {
        assert!(known().0.chain(&[Name::new("ab").unwrap()]).is_none());
    }
}
