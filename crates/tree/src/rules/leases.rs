//! What taking, keeping and ending a lock or a claim means.

use tidewater_protocol::lease::{Grant, Lease, Leased};
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::txn::{Effect, Fact};
use tidewater_protocol::write::NewFile;
use tidewater_protocol::{Access, Entry, File, Inode, LeaseId, No, Place, Time};

use super::{Case, Ruling, put};

impl Case<'_> {
    pub(super) fn lock(&self, inode: Inode, id: LeaseId) -> Ruling {
        let on = Leased::File(inode);
        match self.grant(|leased| *leased == on) {
            Some(grant) if grant.excludes_at(self.now) => Err(No::Locked),
            _ => Ok(self.granted(on, id, None)),
        }
    }

    pub(super) fn claim(&self, at: &Place, new: &NewFile, id: LeaseId) -> Ruling {
        self.may_put_file(at, false)?;
        let on = Leased::Name(at.dir.id, at.name.clone());
        Ok(self.granted(on, id, Some(self.new_file(at, new)?)))
    }

    /// Whoever is told that a name exists must be able to find it, so the claim's file is listed.
    /// A holder that is silent may have died or given up, and would leave that empty file for good.
    pub(super) fn list_claim(&self, at: &Place, met: Time) -> Ruling {
        self.require(at.dir.id, Access::WRITE)?;
        match self.claim_on(at).filter(|claim| claim.excludes_at(self.now)) {
            Some(claim) if claim.renewed <= met.max(claim.since) => Err(No::Claimed),
            Some(Grant { unlisted: Some(file), .. }) => {
                Ok(vec![put(at, Entry::File(File::clone(file)))])
            }
            _ => Ok(Vec::new()),
        }
    }

    pub(super) fn renew(&self, lease: &Lease) -> Ruling {
        let grant = Grant { renewed: self.now, ..self.held(lease)?.clone() };
        Ok(vec![Effect::Lease(lease.on.clone(), Some(grant))])
    }

    pub(super) fn release(&self, lease: &Lease) -> Ruling {
        self.held(lease).map(|_| vec![Effect::Lease(lease.on.clone(), None)])
    }

    /// Refuses the save of a holder whose lock has been given to another.
    pub(super) fn require_held(&self, lock: Option<&Lease>) -> Result<(), No> {
        match lock {
            Some(lock) if !planted::is(Bug::SaveWithLostLock) => self.held(lock).map(drop),
            _ => Ok(()),
        }
    }

    /// A claimed name is its holder's file to whoever would `replace` it, so a sticky directory guards it.
    pub(super) fn may_take_free_name(&self, at: &Place, replace: bool) -> Result<(), No> {
        let claim = self.claim_on(at).filter(|claim| claim.excludes_at(self.now));
        match claim.and_then(|claim| claim.unlisted.as_ref()) {
            Some(file) if replace => self.may_remove(at, file.access),
            _ => self.require_unclaimed(at),
        }
    }

    pub(super) fn require_unclaimed(&self, at: &Place) -> Result<(), No> {
        match self.claim_on(at) {
            Some(claim) if claim.excludes_at(self.now) => Err(No::Claimed),
            _ => Ok(()),
        }
    }

    pub(super) fn claim_on(&self, at: &Place) -> Option<&Grant> {
        self.grant(
            |on| matches!(on, Leased::Name(dir, name) if (*dir, name) == (at.dir.id, &at.name)),
        )
    }

    /// A lease that has outlasted its term is still held if nobody else has had it meanwhile.
    fn held(&self, lease: &Lease) -> Result<&Grant, No> {
        self.grant(|on| *on == lease.on).filter(|grant| grant.id == lease.id).ok_or(No::LeaseLost)
    }

    fn grant(&self, is_wanted: impl Fn(&Leased) -> bool) -> Option<&Grant> {
        self.facts.iter().find_map(|fact| match fact {
            Fact::Leased(on, grant) if is_wanted(on) => Some(grant),
            _ => None,
        })
    }

    fn granted(&self, on: Leased, id: LeaseId, unlisted: Option<File>) -> Vec<Effect> {
        let grant = Grant {
            id,
            uid: self.user.uid,
            since: self.now,
            renewed: self.now,
            unlisted: unlisted.map(Box::new),
        };
        vec![Effect::Lease(on, Some(grant))]
    }
}
