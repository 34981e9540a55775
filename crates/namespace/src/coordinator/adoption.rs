//! Mending the coordinator's tree of directories on the shards' word.
//!
//! The two differ only after a replica set has given up writes, as when it is restored from a backup. Once
//! that is noticed (`crate::tally`, or a transaction that meets a difference), the tree is *in doubt*: what
//! it says of a directory's place counts only when the parent's shard has *confirmed* it.
//!
//! A transaction that needs more than is confirmed is not decided. It gives up its intents, and queues again
//! with questions for the shards. Their answers mend the tree, and it queues once more, since its locks were
//! chosen by the tree as it was.
//!
//! A question holds no lock, so its answer may be from before a settle that is on its way. That does no harm:
//! a decision that moves a directory confirms its place, and an answer never overrules a confirmed place.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_kv::{KvError, State};
use tidewater_protocol::txn::{Fact, Question};
use tidewater_protocol::write::{Mutation, Op};
use tidewater_protocol::{DirId, Entry, MAX_DEPTH, Name, Time};

use super::dirs;

/// How many directories one search for a way from the root looks at. A restore leaves two places for each at most.
const MAX_SEARCHED: usize = 2 * MAX_DEPTH;

/// One round of mending, with what the shards have said in it.
struct Mending<'a> {
    state: &'a mut dyn State,
    time: Time,
    request: &'a Mutation,
    /// The parent that each directory's own shard names, or `None` if it has no such directory.
    parents: BTreeMap<DirId, Option<DirId>>,
    /// The name that the second has in the first, if any.
    names: BTreeMap<(DirId, DirId), Option<&'a Name>>,
    wanted: BTreeSet<Asked>,
    has_changed: bool,
}

/// A [`Question`] about the tree.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Asked {
    Directory(DirId),
    NameOf(DirId, DirId),
}

/// Mends what `facts` allow. If `request` must then be prepared again, returns what to ask.
pub fn mend(
    state: &mut dyn State,
    time: Time,
    request: &Mutation,
    facts: &[Fact],
) -> Result<Option<Vec<Question>>, KvError> {
    let (parents, names, wanted, has_changed) = Default::default();
    let mut mending = Mending { state, time, request, parents, names, wanted, has_changed };
    mending.take_in(facts)?;
    for id in request.dirs().flat_map(|dir| dir.relied_on().chain([dir.id])) {
        if dirs::may_be_lost(mending.state, id)? {
            mending.wanted.insert(Asked::Directory(id));
        }
    }
    let named: Vec<_> = named_dirs(&request.op, facts).collect();
    for &(parent, name, id) in &named {
        if dirs::child(mending.state, parent, name)? != Some(id) {
            dirs::doubt_unless_doubted(mending.state, time)?;
        }
    }
    if dirs::is_doubted(mending.state)? {
        named.iter().try_for_each(|&entry| mending.mend_entry(entry, &named))?;
    }

    let Mending { parents, names, mut wanted, has_changed, .. } = mending;
    let answered = names.into_keys().map(|(parent, id)| Asked::NameOf(parent, id));
    let answered: BTreeSet<_> = answered.chain(parents.into_keys().map(Asked::Directory)).collect();
    if !has_changed {
        if wanted.is_subset(&answered) {
            return Ok(None);
        }
        // So each round changes the tree or asks more, and the rounds come to an end.
        wanted.extend(answered);
    }
    let question = |asked| match asked {
        Asked::Directory(id) => Question::Directory(id),
        Asked::NameOf(parent, id) => Question::NameOf(parent, id),
    };
    Ok(Some(wanted.into_iter().map(question).collect()))
}

impl<'a> Mending<'a> {
    /// Takes in the directories that the tree lacks, and the permissions that the request has locked.
    fn take_in(&mut self, facts: &'a [Fact]) -> Result<(), KvError> {
        for fact in facts {
            match *fact {
                Fact::Directory(id, parent, access) => {
                    self.parents.insert(id, Some(parent));
                    if dirs::may_be_lost(self.state, id)? {
                        dirs::adopt(self.state, self.time, id, parent, access)?;
                        self.has_changed = true;
                    } else if locked_dirs(&self.request.op).any(|it| it == id) {
                        self.has_changed |=
                            dirs::correct_access(self.state, self.time, id, access)?;
                    }
                }
                Fact::NoDirectory(id) => _ = self.parents.insert(id, None),
                Fact::NameOf(parent, id, ref name) => {
                    self.names.insert((parent, id), name.as_ref());
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Mends what the request needs to know about a directory that is listed under one of its locks.
    fn mend_entry(
        &mut self,
        (parent, name, id): Listed<'_>,
        all: &[Listed<'_>],
    ) -> Result<(), KvError> {
        if dirs::access(self.state, id)?.is_none() {
            self.wanted.insert(Asked::Directory(id));
            // If its own shard has lost it too, only the name is left, for the parent's owner to remove.
            let access = dirs::access(self.state, parent)?;
            let Some(access) = access.filter(|_| self.parents.get(&id) == Some(&None)) else {
                return Ok(());
            };
            dirs::adopt(self.state, self.time, id, parent, access)?;
        }
        match &self.request.op {
            Op::RemoveDir { .. } => {
                let is_settled = self.confirm(id, Some(parent))?;
                if !is_settled || dirs::has_other_name(self.state, (parent, name), id)? {
                    return Ok(());
                }
            }
            Op::Move { from, to, .. }
                if (from.dir.id, &from.name) == (parent, name) && parent != to.dir.id =>
            {
                self.confirm(to.dir.id, None)?;
            }
            _ => {}
        }
        // A move from one name of a directory to another would give it each in turn.
        let is_named_twice = all.iter().filter(|it| it.2 == id).count() > 1;
        if dirs::child(self.state, parent, name)? != Some(id) && !is_named_twice {
            self.has_changed |= dirs::relink(self.state, self.time, (parent, name), id)?;
        }
        Ok(())
    }

    /// Looks for a way from the root to `start`, but not one that ends in its entry in `not_in`, and confirms
    /// what it finds of that. Says whether the shards have answered all that there was to ask.
    fn confirm(&mut self, start: DirId, not_in: Option<DirId>) -> Result<bool, KvError> {
        let (mut left, mut searched, mut is_settled) = (vec![start], BTreeSet::new(), true);
        let mut below = BTreeMap::<DirId, Vec<_>>::new();
        while let Some(id) = left.pop() {
            if id == DirId::ROOT || searched.len() == MAX_SEARCHED || !searched.insert(id) {
                continue;
            }
            if let Some(parent) = dirs::confirmed_parent(self.state, id)? {
                below.entry(parent).or_default().push((id, None));
                left.push(parent);
                continue;
            }
            self.wanted.insert(Asked::Directory(id));
            is_settled &= self.parents.contains_key(&id);
            let mut parents = self.likely_parents(id)?;
            parents.retain(|&parent| id != start || Some(parent) != not_in);
            for parent in parents {
                self.wanted.insert(Asked::NameOf(parent, id));
                match self.names.get(&(parent, id)) {
                    Some(None) => continue,
                    Some(&name) => below.entry(parent).or_default().push((id, name)),
                    None => is_settled = false,
                }
                left.push(parent);
            }
        }
        // From the root down, so that no place is confirmed that only a cycle leads to.
        let mut reached = vec![DirId::ROOT];
        while let Some(parent) = reached.pop() {
            for (id, name) in below.remove(&parent).unwrap_or_default() {
                if let Some(name) = name.filter(|_| searched.remove(&id)) {
                    self.has_changed |= dirs::relink(self.state, self.time, (parent, name), id)?;
                }
                reached.push(id);
            }
        }
        Ok(is_settled)
    }

    /// Where a directory is by the tree, by its own shard, and by the request's paths.
    fn likely_parents(&self, id: DirId) -> Result<BTreeSet<DirId>, KvError> {
        let on_paths = self.request.dirs().filter_map(|dir| {
            let above = dir.via.iter().position(|&step| step == id)?.checked_sub(1);
            Some(above.map_or(DirId::ROOT, |above| dir.via[above]))
        });
        let own = self.parents.get(&id).copied().flatten();
        Ok(on_paths.chain(own).chain(dirs::parent(self.state, id)?).collect())
    }
}

/// A directory, with its parent and its name before it.
type Listed<'a> = (DirId, &'a Name, DirId);

/// The directories that the shards have under the names that `op` would take away or replace.
fn named_dirs<'a>(op: &Op, facts: &'a [Fact]) -> impl Iterator<Item = Listed<'a>> {
    let ends_names = matches!(op, Op::Move { .. } | Op::RemoveDir { .. });
    facts.iter().filter_map(move |fact| match fact {
        Fact::Entry(parent, name, Entry::Directory(id)) if ends_names => Some((*parent, name, *id)),
        _ => None,
    })
}

/// The directories whose permissions `op` goes by. Its locks keep those from changing.
pub fn locked_dirs(op: &Op) -> impl Iterator<Item = DirId> {
    op.dirs().filter(move |_| !matches!(op, Op::CheckPath { .. })).map(|dir| dir.id)
}
