//! What taking, keeping and ending a lock or a claim means.

use tidewater_protocol::codec::Since;
use tidewater_protocol::lease::{Grant, Lease, Leased, LockRequest, MAX_PAUSE};
use tidewater_protocol::txn::{Effect, Fact};
use tidewater_protocol::write::NewFile;
use tidewater_protocol::{Access, Entry, File, FsError, Kind, LeaseId, Place, Time};

use super::{OpContext, OpPlan, put};

impl OpContext<'_> {
    pub(super) fn lock(&self, request: &LockRequest) -> OpPlan {
        let lease = request.lease();
        let own = (request.turn > 0).then(|| self.held(&lease)).transpose()?;
        if own.is_some_and(|own| own.turn >= request.turn) {
            return Ok(Vec::new());
        }
        let mut effects = match request.is_shared {
            true => self.make_way_for_share(request)?,
            false => self.require_sole_writer(request).map(|()| Vec::new())?,
        };
        let grant = own.cloned().unwrap_or_else(|| self.new_grant(lease.id));
        let (ranges, turn) = (request.ranges.clone(), request.turn);
        let grant = Grant { renewed: self.now, ranges, turn, ..grant };
        effects.push(Effect::Lease(lease.on, Some(grant)));
        Ok(if request.is_test { Vec::new() } else { effects })
    }

    /// An exclusive lock that is in the way and has outlasted its term ends, so that its saves are refused.
    fn make_way_for_share(&self, request: &LockRequest) -> OpPlan {
        let on = Leased::File(request.inode);
        let is_in_the_way =
            |it: &&Grant| Some(it.id) != request.beside && it.ranges.overlaps(&request.ranges);
        match self.grant(|leased| *leased == on).filter(is_in_the_way) {
            Some(grant) if grant.excludes_at(self.now) => Err(FsError::Locked),
            Some(_) => Ok(vec![Effect::Lease(on, None)]),
            None => Ok(Vec::new()),
        }
    }

    /// The facts have another's shared lock only if that is in the way.
    fn require_sole_writer(&self, request: &LockRequest) -> Result<(), FsError> {
        if let Some(id) = request.beside {
            let share = Lease { on: Leased::Share(request.inode, id), id };
            self.held(&share).map_err(|_| FsError::Outdated)?;
        }
        let writer = self.grant(|on| *on == Leased::File(request.inode));
        let reader =
            self.grant(|on| matches!(on, Leased::Share(_, id) if Some(*id) != request.beside));
        let has_other_writer =
            request.turn == 0 && writer.is_some_and(|it| it.excludes_at(self.now));
        if has_other_writer || reader.is_some() { Err(FsError::Locked) } else { Ok(()) }
    }

    pub(super) fn claim(&self, at: &Place, new: &NewFile, id: LeaseId) -> OpPlan {
        self.may_put_file(at, false)?;
        let on = Leased::Name(at.dir.id, at.name.clone());
        let unlisted = Some(Box::new(self.new_file(at, new)?));
        Ok(vec![Effect::Lease(on, Some(Grant { unlisted, ..self.new_grant(id) }))])
    }

    pub(super) fn pause(&self, at: &Place, id: LeaseId, for_link: bool) -> OpPlan {
        let file = self.file(at)?;
        // Only one who could both link and replace the file may keep others from replacing it.
        let for_link = Since::new(self.level, ()).ok().filter(|_| {
            for_link
                && file.access.is_owned_by(self.user)
                && self.require(at.dir.id, Access::WRITE).is_ok()
        });
        if for_link.is_none() {
            // All may write a symbolic link, by its mode.
            let file = Some(file).filter(|it| it.contents.kind() == Kind::File);
            self.may_write(file.ok_or(FsError::Invalid)?)?;
        }
        self.require_unclaimed(at)?;
        let grant = Grant { for_link, ..self.new_grant(id) };
        Ok(vec![Effect::Lease(Leased::Name(at.dir.id, at.name.clone()), Some(grant))])
    }

    pub(super) fn require_no_link_under_way(&self, at: &Place) -> Result<(), FsError> {
        let is_paused = self.claim_on(at).is_some_and(|it| it.for_link.is_some());
        if is_paused { self.require_unclaimed(at) } else { Ok(()) }
    }

    /// Whoever is told that a name exists must be able to find it, so the claim's file is listed.
    /// A holder that is silent may have died or given up, and would leave that empty file for good.
    pub(super) fn list_claim(&self, at: &Place, met: Time) -> OpPlan {
        match self.claim_on(at).filter(|claim| claim.excludes_at(self.now)) {
            Some(claim) if claim.renewed <= met.max(claim.since) => Err(FsError::Claimed),
            Some(Grant { unlisted: Some(file), .. }) => {
                self.require(at.dir.id, Access::WRITE)?;
                Ok(vec![put(at, Entry::File(File::clone(file)))])
            }
            _ => Ok(Vec::new()),
        }
    }

    pub(super) fn renew(&self, lease: &Lease) -> OpPlan {
        let grant = Grant { renewed: self.now, ..self.held(lease)?.clone() };
        Ok(vec![Effect::Lease(lease.on.clone(), Some(grant))])
    }

    pub(super) fn release(&self, lease: &Lease) -> OpPlan {
        self.held(lease).map(|_| vec![Effect::Lease(lease.on.clone(), None)])
    }

    /// A claimed name is its holder's file to whoever would `replace` it, so a sticky directory guards it.
    pub(super) fn may_take_free_name(&self, at: &Place, replace: bool) -> Result<(), FsError> {
        let claim = self.claim_on(at).filter(|claim| claim.excludes_at(self.now));
        match claim.and_then(|claim| claim.unlisted.as_ref()) {
            Some(file) if replace => self.may_remove(at, file.access),
            _ => self.require_unclaimed(at),
        }
    }

    pub(super) fn require_unclaimed(&self, at: &Place) -> Result<(), FsError> {
        let own_pause = self.extras().and_then(|it| it.pause);
        match self.claim_on(at) {
            Some(Grant { id, unlisted: None, .. }) if Some(*id) == own_pause => Ok(()),
            Some(claim) if claim.excludes_at(self.now) => Err(FsError::Claimed),
            _ => Ok(()),
        }
    }

    /// The claim on a name, or its pause.
    pub(super) fn claim_on(&self, at: &Place) -> Option<&Grant> {
        self.grant(
            |on| matches!(on, Leased::Name(dir, name) if (*dir, name) == (at.dir.id, &at.name)),
        )
        .filter(|it| it.unlisted.is_some() || self.now.since(it.since) < MAX_PAUSE)
    }

    /// A lease that has outlasted its term is still held if nobody else has had it meanwhile. A shared lock is
    /// then not among the facts.
    pub(super) fn held(&self, lease: &Lease) -> Result<&Grant, FsError> {
        self.grant(|on| *on == lease.on)
            .filter(|grant| grant.id == lease.id)
            .ok_or(FsError::LeaseLost)
    }

    fn grant(&self, is_wanted: impl Fn(&Leased) -> bool) -> Option<&Grant> {
        self.facts.iter().find_map(|fact| match fact {
            Fact::Leased(on, grant) if is_wanted(on) => Some(grant),
            _ => None,
        })
    }

    fn new_grant(&self, id: LeaseId) -> Grant {
        let (unlisted, ranges, turn, for_link) = Default::default();
        Grant {
            id,
            uid: self.user.uid,
            since: self.now,
            renewed: self.now,
            unlisted,
            ranges,
            turn,
            for_link,
        }
    }
}
