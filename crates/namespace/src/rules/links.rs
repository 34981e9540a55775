//! Hard links. After every operation:
//!
//! * The live entries that are marked with one [`LinkId`] are just those in its list of names, and are at least two.
//! * They have the same bytes, inode and attributes.
//!
//! So the mark alone refuses a change in place, and a file that was never linked pays nothing.
//!
//! Only an entry tells that an operation meets a linked file. So the operation is first planned as usual. Whoever decides it
//! then takes the [`locks`] that those facts call for, until they call for no more, and [`complete`]s the plan.
//!
//! A shard that goes back to a backup can break the first rule, but no two entries with one mark ever differ in their bytes.
//! A list is corrected for each name that is locked, so a change of attributes mends it.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_protocol::format::Level;
use tidewater_protocol::link::{LinkId, LinkSource, MAX_LINKS};
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::policy::RegionSet;
use tidewater_protocol::successors::{Descent, FileSuccessor};
use tidewater_protocol::txn::{Effect, Fact, Lock};
use tidewater_protocol::write::{NewFile, Onto, Op, Removed};
use tidewater_protocol::{
    Contents, DirId, Entry, File, FileId, FsError, Kind, Name, Place, ShardCount, Time, codec,
};

use super::join::{ask_for_long_join, carry_long_join};
use super::restore::hand_on;
use super::{OpContext, OpPlan, Plan, put};

/// The most bytes of extended attributes, or of a symbolic link's target, in all the names of a file. One log entry must
/// have room for them all.
const MAX_REPEATED_BYTES: usize = 512 << 10;

/// From this format level on, a name that leaves its set hands its regions to one that stays. So the last has them all.
const HANDS_ON_REGIONS: Level = Level(3);

impl OpContext<'_> {
    /// Saves `new` as another name of `source`. [`complete`] marks the two.
    pub(super) fn link(&self, at: &Place, new: &NewFile, source: &LinkSource) -> OpPlan {
        let entry = self.entry(&source.at).ok_or(FsError::NotFound)?;
        self.may_put_file(at, false)?;
        let old = match entry {
            // A link keeps the file from being changed, which is for its owner to decide.
            Entry::File(old) if old.access.is_owned_by(self.user) => old,
            _ => return Err(FsError::NotPermitted),
        };
        self.require_whole(old)?;
        let mut effects = self.record(new)?;
        let file = self.with_joined(at, self.new_file(at, new)?, new, &mut effects);
        let is_same = old.version() == source.version
            && (old.contents.kind(), old.size()) == (file.contents.kind(), file.size());
        if !is_same && !planted::is(Bug::LinkOutdatedVersion) {
            return Err(FsError::Outdated);
        } else if let Kind::Special(_) = old.contents.kind() {
            // A kernel would make two pipes of two entries.
            return Err(FsError::NotPermitted);
        }
        let file = File {
            inherited: Some(old.inode()),
            link: old.link,
            is_overwrite: new.continues_overwrite,
            awaited_by: old.awaited_by.map(|it| it.map(|_| Time::ZERO)),
            regions: file.regions.or(old.regions.filter(|_| self.level >= HANDS_ON_REGIONS)),
            ..with_attributes_of(old, file)
        };
        effects.push(put(at, Entry::File(file)));
        Ok(effects)
    }

    /// Refuses the `effects` of a save that change a linked file. One that may replace the file makes a new one instead.
    pub(super) fn unless_linked(
        &self,
        new: &NewFile,
        onto: Onto,
        mut effects: Vec<Effect>,
    ) -> OpPlan {
        let mut superseded = None;
        for effect in &mut effects {
            if let Effect::Amend(dir, name, Entry::File(file))
            | Effect::Rewrite(dir, name, Entry::File(file), _) = effect
                && file.link.is_some()
            {
                let Onto::Supersede { .. } = onto else { return Err(FsError::Linked) };
                let file = File { inherited: new.salted_inode(), link: None, ..file.clone() };
                superseded = Some(Removed { dir: *dir, name: name.clone(), until: self.now });
                *effect = Effect::Put(*dir, name.clone(), Entry::File(file));
            }
        }
        effects.extend(
            superseded.and_then(|it| self.hand_on_to_new_file(it, Descent::default(), &effects)),
        );
        Ok(effects)
    }

    pub(super) fn are_linked(&self, one: &Place, other: &Place) -> bool {
        let link = |at| self.file(at).ok()?.link;
        link(one).is_some_and(|it| Some(it) == link(other))
    }
}

/// The locks that `op` needs besides its own, as far as the `facts` show.
pub fn locks(op: &Op, facts: &[Fact], level: Level) -> Vec<Lock> {
    let mut locks = Vec::from_iter(ask_for_long_join(op, facts));
    for id in met_by(op, facts) {
        locks.push(Lock::Links(id));
        let others = others_to_change(op, facts, id, level).into_iter();
        locks.extend(others.map(|(dir, name)| Lock::Name(dir, name.clone())));
    }
    locks
}

/// Adds what `plan` means for the other names of linked files, and for a long join. The `facts` are of all [`locks`].
pub fn complete(
    op: &Op,
    facts: &[Fact],
    shards: ShardCount,
    (now, level): (Time, Level),
    mut plan: Plan,
) -> Result<Plan, FsError> {
    carry_long_join(op, facts, shards, &mut plan.effects);
    let mut sets = met_by(op, facts);
    if let Op::Save { at, file: NewFile { link_of: Some(source), id, .. }, .. } = op
        && let Some((dir, name, old)) = files(facts).find(|it| is_at(&source.at, it.0, it.1))
        && old.link.is_none()
    {
        // Most sources are removed next, which their own shard can then decide.
        let id = LinkId(FileId::derived(shards.of(dir), now, &(id, dir, name)));
        let marked = File { inherited: Some(old.inode()), link: Some(id), ..old.clone() };
        written(&mut plan.effects, at.dir.id, &at.name).flatten().expect("a link is saved").link =
            Some(id);
        plan.effects.push(Effect::Amend(dir, name.clone(), Entry::File(marked)));
        sets.insert(id);
    }
    sets.into_iter()
        .try_for_each(|id| update(op, facts, id, (now, level), &mut plan.effects))
        .map(|()| plan)
}

fn update(
    op: &Op,
    facts: &[Fact],
    id: LinkId,
    (now, level): (Time, Level),
    effects: &mut Vec<Effect>,
) -> Result<(), FsError> {
    let found: BTreeMap<_, _> = files(facts).map(|(dir, name, file)| ((dir, name), file)).collect();
    let others = others_to_change(op, facts, id, level);
    let locked: BTreeSet<_> = op.places().map(|at| (at.dir.id, &at.name)).chain(others).collect();
    // Those of the locked names that are in the set afterwards.
    let mut members = BTreeMap::new();
    for &(dir, name) in &locked {
        let before = || found.get(&(dir, name)).map(|&it| it.clone());
        let after = written(effects, dir, name).map_or_else(before, |it| it.cloned());
        members.extend(after.filter(|it| it.link == Some(id)).map(|it| ((dir, name), it)));
    }
    let listed = names(facts, id).iter().map(|(dir, name)| (*dir, name));
    let mut all: BTreeSet<_> =
        listed.clone().filter(|it| !locked.contains(it)).chain(members.keys().copied()).collect();

    let grows = matches!(
        op,
        Op::ChangeFileXattr { .. } | Op::Save { file: NewFile { link_of: Some(_), .. }, .. }
    );
    let is_too_large = |file| all.len() * repeated_bytes(file) > MAX_REPEATED_BYTES;
    if grows && (all.len() > MAX_LINKS || members.values().any(is_too_large)) {
        return Err(FsError::TooManyLinks);
    }
    let to_survivor = effects.iter().find_map(|effect| {
        let (Effect::Put(dir, name, _) | Effect::Remove(dir, name, _)) = effect else {
            return None;
        };
        let inode = found.get(&(*dir, name)).filter(|it| it.link == Some(id))?.inode();
        // Whoever could reach the name can reach one beside it. `rm -r` takes the last name last.
        let &(to_dir, to_name) = all.iter().max_by_key(|(other, _)| other == dir)?;
        let successor = FileSuccessor::new(to_dir, to_name.clone(), now, inode);
        hand_on(level, Removed { dir: *dir, name: name.clone(), until: now }, successor)
    });
    effects.extend(to_survivor);
    let leaving = found.iter().filter(|(at, it)| it.link == Some(id) && !members.contains_key(*at));
    let handed = leaving.fold(RegionSet::NONE, |all, (_, it)| all | it.wanted_regions());
    if let Some((&(dir, name), heir)) = members.iter_mut().next()
        && level >= HANDS_ON_REGIONS
        && !heir.wanted_regions().covers(handed)
    {
        heir.regions = heir.regions.map(|it| it.map(|had| had | handed));
        match written(effects, dir, name).flatten() {
            Some(written) => written.regions = heir.regions,
            None => effects.push(Effect::Amend(dir, name.clone(), Entry::File(heir.clone()))),
        }
    }
    if all.len() == 1 {
        all.clear();
        for ((dir, name), file) in members {
            match written(effects, dir, name).flatten() {
                Some(written) => written.link = None,
                None => effects.push(Effect::Amend(
                    dir,
                    name.clone(),
                    Entry::File(File { link: None, ..file }),
                )),
            }
        }
    } else if let Some(changed) =
        changed_place(op).and_then(|at| members.remove(&(at.dir.id, &at.name)))
    {
        effects.extend(members.into_iter().map(|((dir, name), file)| {
            Effect::Amend(dir, name.clone(), Entry::File(with_attributes_of(&changed, file)))
        }));
    }
    if !listed.eq(all.iter().copied()) {
        effects.push(Effect::Links(
            id,
            all.into_iter().map(|(dir, name)| (dir, name.clone())).collect(),
        ));
    }
    Ok(())
}

/// The sets that have a name at one of the places of `op`.
fn met_by(op: &Op, facts: &[Fact]) -> BTreeSet<LinkId> {
    let is_own = |dir, name| op.places().any(|at| is_at(at, dir, name));
    files(facts).filter_map(|(dir, name, file)| file.link.filter(|_| is_own(dir, name))).collect()
}

/// The names of `id` that `op` does not give, and whose entries it may change: all if it changes attributes, and otherwise
/// one that it may leave alone in the set, or hand regions to.
fn others_to_change<'a>(
    op: &Op,
    facts: &'a [Fact],
    id: LinkId,
    level: Level,
) -> Vec<(DirId, &'a Name)> {
    let all = names(facts, id).iter().map(|(dir, name)| (*dir, name));
    let mut others: Vec<_> =
        all.filter(|&(dir, name)| !op.places().any(|at| is_at(at, dir, name))).collect();
    let kept = match op {
        Op::Move { from, .. } => Some(from),
        Op::Save { file, .. } => file.link_of.as_ref().map(|source| &source.at),
        _ => None,
    };
    let keeps_one = files(facts).any(|(dir, name, file)| {
        file.link == Some(id) && kept.is_some_and(|at| is_at(at, dir, name))
    });
    let has_regions = level >= HANDS_ON_REGIONS
        && files(facts).any(|it| it.2.link == Some(id) && it.2.regions.is_some());
    if changed_place(op).is_none() {
        others.truncate(usize::from(!keeps_one && (others.len() == 1 || has_regions)));
    }
    others
}

/// Where `op` changes attributes, if it does.
fn changed_place(op: &Op) -> Option<&Place> {
    if let Op::ChangeFile { at, .. } | Op::ChangeFileXattr { at, .. } = op {
        Some(at)
    } else {
        None
    }
}

/// The file that `effects` leave under a name, if they change that name.
fn written<'a>(effects: &'a mut [Effect], dir: DirId, name: &Name) -> Option<Option<&'a mut File>> {
    effects.iter_mut().find_map(|effect| {
        let (at, file) = match effect {
            Effect::Put(dir, name, entry)
            | Effect::Amend(dir, name, entry)
            | Effect::Rewrite(dir, name, entry, _) => {
                ((*dir, &*name), if let Entry::File(file) = entry { Some(file) } else { None })
            }
            Effect::Remove(dir, name, _) | Effect::MoveFile(dir, name, ..) => {
                ((*dir, &*name), None)
            }
            _ => return None,
        };
        (at == (dir, name)).then_some(file)
    })
}

fn with_attributes_of(model: &File, file: File) -> File {
    let File { access, access_changes, times, .. } = *model;
    File { access, access_changes, times, xattrs: model.xattrs.clone(), ..file }
}

fn repeated_bytes(file: &File) -> usize {
    codec::size(&file.xattrs)
        + if let Contents::Symlink(target) = &file.contents { target.len() } else { 0 }
}

fn is_at(at: &Place, dir: DirId, name: &Name) -> bool {
    (at.dir.id, &at.name) == (dir, name)
}

pub(super) fn files(facts: &[Fact]) -> impl Iterator<Item = (DirId, &Name, &File)> {
    facts.iter().filter_map(|fact| match fact {
        Fact::Entry(dir, name, Entry::File(file)) => Some((*dir, name, file)),
        _ => None,
    })
}

fn names(facts: &[Fact], id: LinkId) -> &[(DirId, Name)] {
    let of_id = facts.iter().find_map(|fact| match fact {
        Fact::Links(it, names) if *it == id => Some(&names[..]),
        _ => None,
    });
    of_id.unwrap_or_default()
}
