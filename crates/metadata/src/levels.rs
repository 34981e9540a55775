//! Keeps what is logged and stored within the cluster's format level. `protocol::upgrade` has the argument.
//!
//! Groups follow the map lazily. A leader whose map has a higher level than its group logs that level with its next
//! command, and the group then keeps it in a row, which is in every later snapshot.

use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};

use serde::{Deserialize, Serialize};
use tidewater_consensus::Identity;
use tidewater_kv::{KvError, State};
use tidewater_namespace::level;
use tidewater_net::{Env, Router};
use tidewater_protocol::codec::{self, Added};
use tidewater_protocol::format::{Level, TooOld};
use tidewater_protocol::upgrade::{GetRelease, Installed, MarkLevel};
use tidewater_protocol::{DateOffset, GroupId, HashMap, RpcError, ShardCount};
use tokio::sync::SetOnce;

use crate::node::Node;

/// A command as it is logged.
#[derive(Serialize, Deserialize)]
pub struct Logged<C> {
    /// What dates it.
    pub offset: DateOffset,
    pub command: C,
    /// The level that its group rises to first, if that is higher.
    #[serde(default, with = "Added::<4301>")]
    pub raise_to: Level,
}

impl<C: Serialize> Logged<C> {
    /// Its bytes, or the level that they need if that is not yet `in_force`.
    pub fn encode(self, in_force: Level) -> Result<Vec<u8>, Level> {
        let (entry, needs) = codec::level_needed_by(|| codec::encode(&self));
        if needs <= in_force { Ok(entry) } else { Err(needs) }
    }
}

/// The levels of one node.
pub struct Levels {
    env: Env,
    identity: Arc<dyn Identity>,
    /// What each of its replicas has applied, so that a proposal need not lock the state.
    groups: HashMap<GroupId, Arc<GroupLevel>>,
    /// Set once the node has met a level that it does not know. It must then stop.
    pub too_old: Arc<SetOnce<TooOld>>,
}

impl Levels {
    pub fn new(env: &Env, identity: Arc<dyn Identity>, shards: ShardCount) -> Levels {
        let (groups, too_old) = Default::default();
        let levels = Levels { env: env.clone(), identity, groups, too_old };
        Levels { groups: shards.groups().map(|it| (it, levels.of(it))).collect(), ..levels }
    }

    pub fn routes(self: &Arc<Self>, router: &mut Router) {
        router.on(self, async |levels, _, GetRelease| {
            Ok(Installed { release: levels.env.release().clone(), marked: levels.marked() })
        });
        router.on(self, async |levels, _, MarkLevel(level)| {
            if level > levels.env.release().newest {
                return Ok(Err(format!("it does not know {level}")));
            }
            Ok(levels.mark(level).await.map_err(|fault| fault.to_string()))
        });
    }

    /// The level of the data directory.
    pub fn marked(&self) -> Level {
        self.identity.level()
    }

    /// Must succeed before the node goes by a map of `level`, stores it or passes it on.
    pub async fn adopt(&self, level: Level) -> Result<(), KvError> {
        admit(self.env.release().newest, level, &self.too_old)?;
        self.mark(level).await
    }

    async fn mark(&self, level: Level) -> Result<(), KvError> {
        if level <= self.marked() {
            return Ok(());
        }
        let identity = self.identity.clone();
        self.env.blocking(move || identity.raise(level)).await
    }

    pub fn of(&self, group: GroupId) -> Arc<GroupLevel> {
        let (newest, too_old) = (self.env.release().newest, self.too_old.clone());
        let new = || Arc::new(GroupLevel { applied: 0.into(), newest, too_old });
        self.groups.get(&group).cloned().unwrap_or_else(new)
    }

    /// The [`Logged::raise_to`] of a command for `group`, while the map has the level `in_force`.
    pub fn raise_for(&self, group: GroupId, in_force: Level) -> Level {
        let has_risen = || self.groups.get(&group).is_some_and(|it| it.get() >= in_force);
        if has_risen() { Level::FIRST } else { in_force }
    }
}

fn admit(newest: Level, found: Level, too_old: &SetOnce<TooOld>) -> Result<(), KvError> {
    newest.admit(found).inspect_err(|&it| _ = too_old.set(it)).map_err(|it| KvError(it.to_string()))
}

/// The answer to a command that `needs` a higher level than the node's map had. It is a definite no only if that map
/// is the registry's, since the command may be a repeat of one that an earlier leader has logged.
pub async fn refusal(node: &Node, needs: Level) -> RpcError {
    let map = node.map();
    match map.level < needs && node.is_map_current(map.version).await {
        true => RpcError::NotFinalized { needs },
        false => RpcError::Behind,
    }
}

/// The level of one replica.
pub struct GroupLevel {
    applied: AtomicU16,
    newest: Level,
    too_old: Arc<SetOnce<TooOld>>,
}

impl GroupLevel {
    pub fn get(&self) -> Level {
        Level(self.applied.load(Ordering::Relaxed))
    }

    fn set(&self, level: Level) -> Result<(), KvError> {
        admit(self.newest, level, &self.too_old)?;
        self.applied.store(level.0, Ordering::Relaxed);
        Ok(())
    }

    /// Must succeed before any other row of a stored state or of a snapshot is read.
    pub fn load(&self, state: &dyn State) -> Result<(), KvError> {
        self.set(level::of(state)?)
    }

    /// Applies an entry by `apply`. If that writes a row too early, this fails, and nothing of the entry is stored.
    pub fn apply<R>(
        &self,
        state: &mut dyn State,
        raise_to: Level,
        apply: impl FnOnce(&mut dyn State) -> Result<R, KvError>,
    ) -> Result<R, KvError> {
        if raise_to > self.get() {
            self.set(raise_to)?;
            level::raise(state, raise_to);
        }
        match codec::level_needed_by(|| apply(state)) {
            (_, needed) if needed > self.get() => Err(KvError(format!(
                "this release has made a row of {needed} before the upgrade was finalized; go back to the last one"
            ))),
            (output, _) => output,
        }
    }
}

#[cfg(test)]
tidewater_formats::pin!(Wire, Metadata: |samples| _ = samples.of::<Logged<u8>>());

#[test]
fn a_new_command_is_logged_only_at_its_level_and_an_old_one_as_it_always_was() {
    let (offset, raise_to) = (DateOffset::default(), Level::FIRST);
    let entry = |command, in_force| Logged { offset, command, raise_to }.encode(Level(in_force));
    let new = codec::Since::<2, u8>::new(Level(2), 7).ok();
    assert_eq!(entry(None, 0), Ok(codec::encode(&(offset, None::<u8>))));
    assert_eq!(entry(new, 1), Err(Level(2)));
    assert_eq!(entry(new, 2), Ok(codec::encode(&(offset, Some(7u8)))));
}

#[test]
fn a_replica_stores_a_new_row_only_at_its_level_and_takes_no_level_that_it_does_not_know() {
    use tidewater_kv::{MemoryState, Write};

    let replica =
        |newest| GroupLevel { applied: 0.into(), newest: Level(newest), too_old: Arc::default() };
    let row = codec::Since::<1, u8>::new(Level(1), 7).unwrap();
    // What the release knows; the levels that its entries come with, of which the last makes the row; the outcome.
    for (newest, raises, expected) in [
        (1, &[0][..], Err("before the upgrade was finalized")),
        (1, &[1], Ok(1)),
        (1, &[1, 0], Ok(1)),
        (2, &[2, 1], Ok(2)),
        (0, &[1], Err("upgrade this program")),
    ] {
        let (group, mut state) = (replica(newest), MemoryState::default());
        let (last, earlier) = raises.split_last().unwrap();
        earlier.iter().for_each(|&it| group.apply(&mut state, Level(it), |_| Ok(())).unwrap());
        let applied = group.apply(&mut state, Level(*last), |state| {
            state.write(b"new", Write::Put(&codec::encode(&row)));
            level::of(state)
        });
        match expected {
            Ok(level) => {
                assert_eq!(applied.unwrap(), Level(level));
                let (same, older) = (replica(level), replica(level - 1));
                assert!(same.load(&state).is_ok() && same.get() == Level(level));
                assert!(older.load(&state).is_err() && older.too_old.initialized());
            }
            Err(words) => assert!(applied.unwrap_err().0.contains(words)),
        }
    }
}
