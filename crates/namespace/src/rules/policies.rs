//! What directory policies add to an operation.
//!
//! A file that was made under a policy has its regions in its entry, and they only grow. Whatever writes that entry adds
//! the regions of its directories and of its writer. A new record is given them all, and older records get a [`Widening`].
//! Any other file is in all regions, and pays nothing.

use tidewater_protocol::codec::Since;
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::policy::{Policy, PolicyChange, PolicyEffect, RegionSet, Widening};
use tidewater_protocol::txn::{Effect, Fact};
use tidewater_protocol::write::{NewFile, Op};
use tidewater_protocol::{DirId, Entry, File, FsError, Place};

use super::{OpContext, OpPlan};

impl OpContext<'_> {
    /// It breaks the paths through `dir`, and so refuses every expiry that went by the old policy.
    pub(super) fn set_policy(&self, dir: DirId, change: PolicyChange) -> OpPlan {
        if !self.user.is_root() {
            return Err(FsError::NotPermitted);
        }
        Ok(vec![Effect::BreakPaths(dir), effect(dir, PolicyEffect::Change(change))])
    }

    /// A policy ends with its directory, which its user could otherwise remove and make again.
    pub(super) fn may_end_policy(&self, dir: DirId) -> Result<(), FsError> {
        let has_own = self.policy_fact(dir).is_some_and(|(_, has_own)| has_own);
        if has_own && !self.user.is_root() { Err(FsError::NotPermitted) } else { Ok(()) }
    }

    /// Gives `dir` the label of its new place, unless no policy has ever reached that place or its old one.
    pub(super) fn inherit_policy(&self, dir: DirId, to: &Place) -> Option<Effect> {
        let label = self.label_of(to.dir.id);
        let matters = match self.op {
            Op::MakeDir { .. } => label != Policy::default(),
            _ => self.op.places().any(|at| self.policy_fact(at.dir.id).is_some()),
        };
        matters.then(|| effect(dir, PolicyEffect::Inherit(label)))
    }

    /// The regions that a new file begins with.
    pub(super) fn first_regions(&self, at: &Place) -> Option<Since<2, RegionSet>> {
        self.label_of(at.dir.id).regions.map(Since::in_base)
    }

    /// Gives the file that `effects` write, and its records, all the regions that it wants now.
    pub(super) fn place(&self, effects: &mut Vec<Effect>) {
        let Some((dir, file)) = effects.iter_mut().find_map(written_file) else { return };
        let shared = self.facts.iter().find_map(|fact| match fact {
            Fact::SharedRegions(regions) => Some(**regions),
            _ => None,
        });
        if file.regions.is_none() && shared.is_none() {
            return;
        }
        let had = file.wanted_regions();
        let mut wanted = had | self.regions_of_places(file);
        let mut lacks_any = wanted != had;
        if let Op::Save { file: new, .. } = self.op {
            // Bytes that are shared with files under no policy are everywhere.
            let (in_some, in_all) = shared.unwrap_or((RegionSet::ALL, RegionSet::ALL));
            let writer = new.layout().map_or(RegionSet::NONE, |it| RegionSet::only(it.origin));
            wanted = wanted | writer | if shares_records(new) { in_some } else { RegionSet::NONE };
            lacks_any = match file.id == new.id {
                true => !in_all.covers(wanted),
                false => wanted != had && !planted::is(Bug::LeaveOlderRecordsNarrow),
            };
        }
        file.regions = Some(Since::in_base(wanted));
        let widening = Widening::of(file).filter(|_| lacks_any);
        for effect in effects.iter_mut() {
            if let Effect::Record(id, layout) = effect {
                *effect = Effect::PlacedRecord(*id, layout.clone(), Since::in_base(wanted));
            }
        }
        effects.extend(widening.map(|it| effect(dir, PolicyEffect::Widen(it))));
    }

    /// What the operation's directories want, and another version of `file` that it replaces. The directory that a
    /// file leaves counts, since that one's sweep may not have come to the file yet.
    fn regions_of_places(&self, file: &File) -> RegionSet {
        self.op.places().fold(RegionSet::NONE, |regions, at| {
            let version = self.file(at).ok().filter(|it| it.inode() == file.inode());
            regions
                | self.label_of(at.dir.id).wanted()
                | version.map_or(RegionSet::NONE, File::wanted_regions)
        })
    }

    fn label_of(&self, dir: DirId) -> Policy {
        self.policy_fact(dir).map(|(label, _)| label).unwrap_or_default()
    }

    fn policy_fact(&self, dir: DirId) -> Option<(Policy, bool)> {
        self.facts.iter().find_map(|fact| match fact {
            Fact::Policy(of, policy) if *of == dir => Some(**policy),
            _ => None,
        })
    }
}

fn effect(dir: DirId, effect: PolicyEffect) -> Effect {
    Effect::Policy(dir, Since::in_base(effect))
}

/// A plan writes at most one file, until the other names of a linked one are added.
fn written_file(effect: &mut Effect) -> Option<(DirId, &mut File)> {
    match effect {
        Effect::Put(dir, _, Entry::File(file))
        | Effect::Amend(dir, _, Entry::File(file))
        | Effect::Rewrite(dir, _, Entry::File(file), _)
        | Effect::KeepUnfinished(dir, _, file) => Some((*dir, file)),
        _ => None,
    }
}

fn shares_records(new: &NewFile) -> bool {
    let mut records = new.joined().into_iter().flatten().filter_map(|extent| extent.record());
    records.any(|(id, _)| id != new.id)
}
