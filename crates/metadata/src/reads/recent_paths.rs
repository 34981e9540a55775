//! One port thread's copies of [known paths](crate::paths::KnownPaths), found by the bytes that a path has on the wire.
//!
//! Like those, each is a fact about the past, and the shard at its end checks whether it still holds. A copy needs no lock and no
//! decoding of names, and its memory can be asked for ahead of time.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use smallvec::SmallVec;
use tidewater_buffers::prefetch;
use tidewater_protocol::by_path::Link;
use tidewater_protocol::{Access, DirId, Name, Resolved, Time, Timed, User, codec};

use super::index::{Hint, Hit};

/// A bucket is one line of the processor's cache.
const WAYS: usize = 4;

/// From 256 paths to 131,072, which take some 30 MB.
const BUCKETS: std::ops::RangeInclusive<usize> = 1 << 6..=1 << 15;

const MAX_PATH_BYTES: usize = 256;

pub struct RecentPaths {
    /// Empty until the thread has met a path, and then of the length `capacity`, a power of two.
    buckets: Vec<Bucket>,
    capacity: usize,
    /// Counts insertions, to choose which way of a full bucket goes.
    turn: usize,
}

#[derive(Default)]
#[repr(align(64))]
struct Bucket([Option<(PathHash, Box<RecentPath>)>; WAYS]);

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct PathHash(u64);

/// The beginning of a [`ByPath`](tidewater_protocol::by_path::ByPath), if that is short.
pub struct WirePath<'a> {
    pub hash: PathHash,
    bytes: &'a [u8],
    /// The read that follows it.
    pub rest: &'a [u8],
}

pub struct RecentPath {
    bytes: SmallVec<[u8; 48]>,
    ids: SmallVec<[DirId; 6]>,
    /// The coordinator had all of its links from `since` to `time`.
    pub since: Time,
    time: Time,
    /// The permissions along it, but for those that let everyone pass.
    gates: Box<[Access]>,
    pub hint: Hint,
}

impl<'a> WirePath<'a> {
    /// This only guesses where the names end. A path is found only if its bytes are those that the codec gave.
    pub fn split(message: &'a [u8]) -> Option<WirePath<'a>> {
        let length_at =
            |at: usize| message.get(at).map(|&it| usize::from(it)).filter(|&it| it < 0x80);
        let end = (0..length_at(0)?).try_fold(1, |at, _| Some(at + 1 + length_at(at)?))?;
        let (bytes, rest) = message.split_at_checked(end)?;
        Some(WirePath { hash: PathHash::of(bytes), bytes, rest })
    }
}

impl PathHash {
    fn of(bytes: &[u8]) -> PathHash {
        PathHash(FixedState::default().hash_one(bytes))
    }
}

impl RecentPath {
    /// The directory at its end.
    pub fn dir(&self) -> DirId {
        self.ids.last().copied().unwrap_or(DirId::ROOT)
    }

    /// That directory, if `user` could [follow](tidewater_protocol::by_path::follow) the whole path at a time no later than `latest`.
    pub fn resolve(&self, user: &User, latest: Time) -> Option<Resolved> {
        let time = latest.min(self.time);
        let is_open =
            self.since <= time && self.gates.iter().all(|it| it.allows(user, Access::SEARCH));
        is_open.then(|| Resolved::along(Timed { time, value: self.ids.to_vec() }))
    }
}

impl RecentPaths {
    /// It grows to about `bytes`.
    pub fn new(bytes: usize) -> RecentPaths {
        let buckets = bytes / (size_of::<Bucket>() + WAYS * size_of::<RecentPath>());
        let capacity = 1 << buckets.clamp(*BUCKETS.start(), *BUCKETS.end()).ilog2();
        RecentPaths { buckets: Vec::new(), capacity, turn: 0 }
    }

    pub fn get(&self, path: &WirePath) -> Option<&RecentPath> {
        self.guess(path.hash).filter(|it| *it.bytes == *path.bytes)
    }

    /// The path with that hash. It may be another than the one that was hashed.
    pub fn guess(&self, hash: PathHash) -> Option<&RecentPath> {
        let mut paths = self.buckets.get(self.place(hash))?.0.iter().flatten();
        paths.find(|it| it.0 == hash).map(|it| &*it.1)
    }

    /// Starts to load what [`RecentPaths::guess`] will touch.
    pub fn prefetch(&self, hash: PathHash) {
        self.buckets.get(self.place(hash)).map(prefetch);
    }

    /// Takes in the `links` that the coordinator had along all of `names` at `time`.
    pub fn insert(&mut self, names: &[Name], links: &[Link], time: Time) {
        assert_eq!(names.len(), links.len(), "only whole paths are known");
        let bytes = codec::encode(names);
        if bytes.len() > MAX_PATH_BYTES {
            return;
        }
        let gates = links.iter().map(|it| it.gate).filter(|it| !it.allows_all(Access::SEARCH));
        let path = RecentPath {
            bytes: SmallVec::from_slice(&bytes),
            ids: links.iter().map(|it| it.id).collect(),
            since: crate::paths::since(links),
            time,
            gates: gates.collect(),
            hint: Hint::default(),
        };
        let hash = PathHash::of(&bytes);
        self.buckets.resize_with(self.capacity, Bucket::default);
        self.remove(hash);
        let place = self.place(hash);
        let Bucket(ways) = &mut self.buckets[place];
        self.turn += 1;
        ways[ways.iter().position(Option::is_none).unwrap_or(self.turn % WAYS)] =
            Some((hash, path.into()));
    }

    /// Notes where in the index the path has led.
    pub fn handle_hit(&mut self, hash: PathHash, hit: &Hit) {
        if let Some(Some((_, path))) = self.way_of(hash) {
            path.hint.follow(hit);
        }
    }

    pub fn remove(&mut self, hash: PathHash) {
        self.way_of(hash).map(Option::take);
    }

    pub fn clear(&mut self) {
        self.buckets.clear();
    }

    fn way_of(&mut self, hash: PathHash) -> Option<&mut Option<(PathHash, Box<RecentPath>)>> {
        let place = self.place(hash);
        self.buckets
            .get_mut(place)?
            .0
            .iter_mut()
            .find(|it| it.as_ref().is_some_and(|it| it.0 == hash))
    }

    fn place(&self, PathHash(hash): PathHash) -> usize {
        (hash >> 32) as usize & (self.capacity - 1)
    }
}

#[test]
fn a_path_is_found_by_its_bytes_and_followed_as_its_links_would_be() {
    use tidewater_protocol::by_path::follow;

    let link = |id, mode, since| Link {
        id: DirId(id),
        gate: Access { uid: 7, gid: 7, mode },
        since: Time(since),
    };
    let (names, links) =
        (["a", "bc"].map(|it| Name::new(it).unwrap()), [link(1, 0o755, 8), link(2, 0o750, 5)]);
    let mut paths = RecentPaths::new(0);
    paths.insert(&names, &links, Time(10));
    let find = |names: &[Name]| {
        let message = codec::encode(&(names, 99u8));
        let path = WirePath::split(&message).unwrap();
        assert_eq!(path.rest, [99]);
        paths.get(&path)
    };
    assert!(find(&names[..1]).is_none() && find(&[Name::new("abc").unwrap()]).is_none());
    for (uid, latest) in [7, 8].into_iter().flat_map(|uid| [7, 8, 20].map(|it| (uid, Time(it)))) {
        let user = User { uid, gid: uid, groups: Vec::new() };
        let owed =
            Some(follow(&links, &user, latest.min(Time(10)))).filter(|it| it.value.len() == 2);
        assert_eq!(find(&names).unwrap().resolve(&user, latest), owed.map(Resolved::along));
    }
}
