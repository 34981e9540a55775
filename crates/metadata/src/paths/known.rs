//! The links between directories that a node has met. Each is a fact about a stretch of the past, so
//! none is ever wrong: whether a path still holds is for the shard at its end to say.

use foldhash::fast::FixedState;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{Equivalent, OptionsBuilder, Weighter};
use tidewater_protocol::by_path::Link;
use tidewater_protocol::{DirId, Name, Time, Timed};

/// About five thousand directories. Memory is taken only as it is needed.
const MIN_BYTES: u64 = 1 << 20;

/// What a link costs beside its name: its slot, half a slot to remember one that was evicted, and
/// their places in the hash table.
const LINK_BYTES: u64 = 184;
const LOCKS: usize = 16;

/// Each link with a time at which the coordinator had it.
pub struct KnownPaths(Cache<(DirId, Name), Timed<Link>, InBytes, FixedState>);

/// Borrows the name of a key, and hashes the same.
#[derive(Hash)]
struct Wanted<'a>(DirId, &'a Name);

impl Equivalent<(DirId, Name)> for Wanted<'_> {
    fn equivalent(&self, (parent, name): &(DirId, Name)) -> bool {
        self.0 == *parent && self.1 == name
    }
}

#[derive(Clone)]
struct InBytes;

impl Weighter<(DirId, Name), Timed<Link>> for InBytes {
    fn weight(&self, (_, name): &(DirId, Name), _: &Timed<Link>) -> u64 {
        LINK_BYTES + name.as_bytes().len() as u64
    }
}

impl KnownPaths {
    /// It grows to about `bytes`, so that a node with little memory can be told so.
    pub fn new(bytes: u64) -> KnownPaths {
        let bytes = bytes.max(MIN_BYTES);
        let options = OptionsBuilder::new()
            .shards(LOCKS)
            .estimated_items_capacity((bytes / LINK_BYTES) as usize)
            .weight_capacity(bytes)
            .build();
        let options = options.expect("both capacities are given");
        let (hasher, lifecycle) = (FixedState::default(), DefaultLifecycle::default());
        KnownPaths(Cache::with_options(options, InBytes, hasher, lifecycle))
    }

    /// The links along the whole of `names`, and a time by which none of them had ended.
    pub fn chain(&self, names: &[Name]) -> Option<Timed<Vec<Link>>> {
        let mut chain = Timed { time: Time::MAX, value: Vec::with_capacity(names.len()) };
        let mut parent = DirId::ROOT;
        for name in names {
            let Timed { time, value: link } = self.0.get(&Wanted(parent, name))?;
            (parent, chain.time) = (link.id, chain.time.min(time));
            chain.value.push(link);
        }
        Some(chain).filter(|_| !names.is_empty())
    }

    /// Takes in all the `links` that the coordinator had along `names` at `time`.
    pub fn learn(&self, names: &[Name], links: &[Link], time: Time) {
        let mut parent = DirId::ROOT;
        for (name, &link) in names.iter().zip(links) {
            self.0.insert((parent, name.clone()), Timed { time, value: link });
            parent = link.id;
        }
        if let Some(missing) = names.get(links.len()) {
            self.0.remove(&Wanted(parent, missing));
        }
    }

    /// Takes in a link that nobody has asked for. One that is known already has a better `since`.
    pub fn overhear(&self, parent: DirId, name: Name, link: Timed<Link>) {
        let known = self.0.peek(&Wanted(parent, &name));
        if known.is_none_or(|known| known.value.id != link.value.id) {
            self.0.insert((parent, name), link);
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::by_path::follow;
    use tidewater_protocol::{Access, User};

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
    fn links_from_different_times_make_a_path_only_if_all_held_at_once() {
        let after_learning_again = |since| {
            let (known, names) = known();
            known.learn(&names[..1], &[link(1, since)], Time(30));
            let chain = known.chain(&names).unwrap();
            follow(&chain.value, &User::ROOT, chain.time)
        };
        let whole = Timed { time: Time(10), value: vec![DirId(1), DirId(2)] };
        assert_eq!(after_learning_again(10), whole);
        assert_eq!(after_learning_again(11).value, []);
    }

    #[test]
    fn a_link_that_the_coordinator_no_longer_has_is_dropped() {
        let (known, names) = known();
        known.learn(&names, &[link(1, 5)], Time(20));
        assert!(known.chain(&names).is_none() && known.chain(&names[..1]).is_some());
    }
}
