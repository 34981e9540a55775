//! What an operation adds to quotas.
//!
//! No shard knows how full a quota is. So the leader works the charge out beforehand, reserves that much, and logs its
//! *grant* with the request. The rules work it out again from the facts of the decision, and refuse what is not covered.

use tidewater_protocol::codec::Since;
use tidewater_protocol::format::Level;
use tidewater_protocol::quota::{Amount, Charge, HISTORY_IS_SPARED, QuotaChange};
use tidewater_protocol::successors::Restoring;
use tidewater_protocol::txn::{Effect, Fact, Lock};
use tidewater_protocol::write::{NewContents, NewFile, Onto, Op};
use tidewater_protocol::{DirId, Entry, File, FsError, Layout, MAX_DEPTH, Place};

use super::{OpContext, OpPlan, entry_among};

/// The locks whose facts [`charge`] needs, each with its directory. There are none if `op` can add nothing.
pub fn chargeable(op: &Op) -> Vec<(DirId, Lock)> {
    let removed = match op {
        Op::Restore { from, .. } => Some((from.dir, Lock::Removed(from.clone()))),
        Op::Move { from, to, .. } if from.dir.id != to.dir.id => None,
        Op::Save { .. } | Op::MakeDir { .. } | Op::Claim { .. } | Op::ListClaim { .. } => None,
        _ => return Vec::new(),
    };
    let names = op.places().map(|at| (at.dir.id, Lock::Name(at.dir.id, at.name.clone())));
    names.chain(removed).collect()
}

/// The name whose file `op` would remove or replace.
pub fn ending_place(op: &Op) -> Option<&Place> {
    match op {
        Op::Save { file: NewFile { moves: Some(moves), .. }, .. } => {
            moves.replace.then_some(&moves.to)
        }
        Op::Save { onto: Onto::Nothing | Onto::Unfinished, .. } => None,
        Op::Save { at, onto, .. } => (!onto.appends()).then_some(at),
        Op::Remove { at } => Some(at),
        Op::Move { to, replace, .. } | Op::Restore { to, replace, .. } => replace.then_some(to),
        _ => None,
    }
}

/// That name and its file, if there is one, and it is below a quota.
pub fn ended_file<'a>(op: &'a Op, facts: &'a [Fact]) -> Option<(&'a Place, &'a File)> {
    let at = ending_place(op)?;
    quotas_of(facts, at.dir.id).filter(|it| !it.is_empty())?;
    if let Entry::File(file) = entry_among(facts, at)? { Some((at, file)) } else { None }
}

/// What `op` adds if it succeeds and history counts, unless that is nothing. A file that it replaces goes on counting.
pub fn charge(op: &Op, restoring: Option<&Restoring>, facts: &[Fact]) -> Option<Charge> {
    gains(op, Counting::WithHistory(restoring), facts)
}

/// The same if history does not count. A file that it replaces stops counting, unless it `is_kept` by a snapshot.
pub fn lasting_charge(op: &Op, is_kept: bool, facts: &[Fact]) -> Option<Charge> {
    let mut charge = gains(op, Counting::WithoutHistory, facts)?;
    let bytes = ended_file(op, facts).filter(|_| !is_kept).map_or(0, |(_, file)| file.size());
    charge.amounts.iter_mut().for_each(|it| it.1 = it.1.less(Amount { bytes, files: 0 }));
    Some(charge)
}

#[derive(Clone, Copy)]
enum Counting<'a> {
    WithHistory(Option<&'a Restoring>),
    WithoutHistory,
}

fn gains(op: &Op, counting: Counting, facts: &[Fact]) -> Option<Charge> {
    let with_history = matches!(counting, Counting::WithHistory(_));
    let to = op.places().last()?;
    let quotas = quotas_of(facts, to.dir.id)?;
    let files = entry_among(facts, to).is_none().into();
    let (mut subtree, nothing) = (None, Amount::default());
    // What the quotas gain, and what those gain instead that the entry was under already.
    let (gain, source) = match op {
        // These fail, so nothing must be purged for them.
        Op::Save { onto: Onto::Nothing, .. } | Op::Move { replace: false, .. } if files == 0 => {
            return None;
        }
        Op::Save { at, file: file @ NewFile { moves: Some(moves), .. }, .. } => {
            let old = match entry_among(facts, at)? {
                Entry::File(old) if moves.replace || files > 0 => old,
                _ => return None,
            };
            let added = Amount { bytes: length(file), files: 0 };
            (
                Amount { bytes: old.size().saturating_add(added.bytes), files },
                Some((at.dir.id, added)),
            )
        }
        Op::Save { file, onto: Onto::Unfinished, .. } => {
            (Amount { bytes: if with_history { length(file) } else { 0 }, files: 0 }, None)
        }
        Op::Save { file, onto, .. } => {
            let shared = match entry_among(facts, to) {
                Some(Entry::File(old)) if with_history => shared_bytes(old, file, *onto),
                _ => 0,
            };
            (Amount { bytes: length(file) - shared, files }, None)
        }
        Op::MakeDir { .. } | Op::Claim { .. } | Op::ListClaim { .. } => {
            (Amount { bytes: 0, files }, None)
        }
        Op::Move { from, .. } => {
            let mut bytes = 0;
            match entry_among(facts, from)? {
                Entry::File(file) => bytes = file.size(),
                Entry::Directory(dir) => subtree = Some(*dir),
            }
            (Amount { bytes, files }, Some((from.dir.id, nothing)))
        }
        Op::Restore { from, .. } => {
            let (mut bytes, mut shared, mut is_kept) = (0, 0, false);
            for fact in facts {
                match fact {
                    Fact::Restorable(file) => bytes = file.size(),
                    Fact::SharedBytes(bytes) => shared = *bytes,
                    Fact::Kept(_) => is_kept = true,
                    _ => {}
                }
            }
            let uncounted = match counting {
                _ if is_kept => 0,
                Counting::WithHistory(restoring) => shared - kept_share(op, restoring, facts),
                Counting::WithoutHistory => bytes,
            };
            (Amount { bytes, files }, Some((from.dir, Amount { bytes: uncounted, files })))
        }
        _ => return None,
    };
    let of = |quota: DirId| match source {
        Some((dir, less)) if quotas_of(facts, dir).is_some_and(|it| it.contains(&quota)) => {
            (less != nothing).then_some((quota, less))
        }
        // A directory that replaces an empty one adds no name, but brings all that is below it.
        _ => (gain != nothing || subtree.is_some()).then_some((quota, gain)),
    };
    let amounts: Vec<_> = quotas.iter().copied().filter_map(of).collect();
    (!amounts.is_empty()).then_some(Charge { amounts, subtree, keeps: None })
}

fn length(file: &NewFile) -> u64 {
    match &file.contents {
        NewContents::Symlink(target) => target.len() as u64,
        other => other.size().unwrap_or(0),
    }
}

/// How much of `old` a patch takes over. Otherwise each commit to a database would count the whole file again.
pub(super) fn shared_bytes(old: &File, new: &NewFile, onto: Onto) -> u64 {
    let is_patch = new.joined().is_some() && matches!(onto, Onto::Follow(_) | Onto::Carry(..));
    let not_stored = || length(new).saturating_sub(new.layout().map_or(0, Layout::size));
    if is_patch { not_stored().min(old.size()) } else { 0 }
}

/// If `op` undoes an update in place, the two versions swap: the one that it replaces shares this many bytes with the other.
pub(super) fn kept_share(op: &Op, restoring: Option<&Restoring>, facts: &[Fact]) -> u64 {
    let (Op::Restore { from, to, .. }, Some(Restoring::Within(_, Some(_)))) = (op, restoring)
    else {
        return 0;
    };
    let Some(Entry::File(now)) = entry_among(facts, to) else { return 0 };
    let is_its_version =
        |it: &Fact| matches!(it, Fact::Restorable(old) if old.inode() == now.inode());
    let is_in_place =
        from.dir == to.dir.id && now.link.is_none() && facts.iter().any(is_its_version);
    let shared = facts.iter().find_map(|fact| match fact {
        Fact::SharedBytes(bytes) if is_in_place => Some(*bytes),
        _ => None,
    });
    shared.unwrap_or(0).min(now.size())
}

fn quotas_of(facts: &[Fact], dir: DirId) -> Option<&[DirId]> {
    facts.iter().find_map(|fact| match fact {
        Fact::Quotas(of, quotas) if *of == dir => Some(&quotas[..]),
        _ => None,
    })
}

impl OpContext<'_> {
    /// Returns what keeps the file that the operation ends counting, if the leader has found it in a snapshot.
    pub(super) fn require_grant(&self) -> Result<Option<Effect>, FsError> {
        let grant = self.write.grant.as_deref();
        let is_covered = |needed| grant.is_some_and(|grant| grant.covers(&needed));
        if self.level >= HISTORY_IS_SPARED {
            let keeps = grant.and_then(|it| it.keeps.as_deref());
            let kept = ended_file(self.op, self.facts).filter(|(_, file)| Some(&file.id) == keeps);
            let fits = lasting_charge(self.op, kept.is_some(), self.facts).is_none_or(is_covered);
            let kept = kept.zip(Since::new(self.level, ()).ok());
            let effect =
                kept.map(|((at, _), it)| Effect::CountAsKept(at.dir.id, at.name.clone(), it));
            return fits.then_some(effect).ok_or(FsError::QuotaExceeded);
        }
        // Earlier releases logged no grant for a directory that replaced another, and their entries must replay as they ran.
        let is_due = |needed: &Charge| {
            self.level >= Level::BASE || needed.amounts.iter().any(|it| it.1 != Amount::default())
        };
        let needed = charge(self.op, self.restoring(), self.facts).filter(is_due);
        let may_go_on = needed.is_none_or(is_covered);
        may_go_on.then_some(None).ok_or(FsError::QuotaExceeded)
    }

    pub(super) fn set_quota(&self, dir: DirId, change: &QuotaChange) -> OpPlan {
        if matches!(change, QuotaChange::CountAgainst(quotas) if quotas.len() > MAX_DEPTH) {
            return Err(FsError::Invalid);
        }
        let effects = vec![Effect::SetQuota(dir, change.clone())];
        self.user.is_root().then_some(effects).ok_or(FsError::NotPermitted)
    }

    /// A quota ends with its directory, which its user could otherwise remove and make again.
    pub(super) fn may_end_quota(&self, dir: DirId) -> Result<(), FsError> {
        let has_quota = quotas_of(self.facts, dir).is_some_and(|it| it.contains(&dir));
        if has_quota && !self.user.is_root() { Err(FsError::NotPermitted) } else { Ok(()) }
    }

    /// Gives `dir` the quotas of its new place, unless it has none there and had none before.
    pub(super) fn label(&self, dir: DirId, to: &Place) -> Option<Effect> {
        let matters = self.op.places().any(|at| quotas_of(self.facts, at.dir.id).is_some());
        let quotas = quotas_of(self.facts, to.dir.id).unwrap_or_default();
        matters.then(|| Effect::Label(dir, quotas.to_vec()))
    }
}
