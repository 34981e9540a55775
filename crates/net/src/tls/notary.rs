//! Signing revocations, and checking their signatures.

use tidewater_protocol::node::Revocation;
use tidewater_protocol::{Role, Serial};

use super::Signed;
use crate::{ClusterFile, ConfigError};

/// Knows which revocations an admin of one cluster has signed.
pub struct Notary(pub ClusterFile);

fn statement(file: &ClusterFile, serial: Serial) -> Vec<u8> {
    format!("cluster {} revokes {serial}", file.id).into()
}

impl Notary {
    /// The serial of the signer's credential, if that is an admin's which has not expired, and the signature is good.
    pub fn signer_of(&self, record: &Revocation) -> Option<Serial> {
        let signed =
            Signed { certificate: record.signer.to_vec(), signature: record.signature.to_vec() };
        let (role, signer) = signed.signer(&self.0, &statement(&self.0, record.serial)).ok()?;
        (role == Role::Admin).then_some(signer)
    }
}

impl ClusterFile {
    /// Signs the revocation of `serial` with this file's credential. Nodes accept it only from an admin's.
    pub fn revoke(&self, serial: Serial) -> Result<Revocation, ConfigError> {
        let Signed { certificate, signature } = Signed::new(self, &statement(self, serial))
            .map_err(|error| ConfigError::key("credential", error))?;
        Ok(Revocation { serial, signer: certificate.into(), signature: signature.into() })
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, SystemTime};

    use tidewater_protocol::{ClusterId, NodeId, RegionId};

    use super::*;
    use crate::{Authority, Revocations};

    #[test]
    fn only_what_a_valid_admin_of_this_cluster_has_signed_is_accepted() {
        let (ours, theirs) = (
            Authority::generate(ClusterId(1)).unwrap(),
            Authority::generate(ClusterId(1)).unwrap(),
        );
        let issue = |by: &Authority, role, expires| by.issue(&role, expires, Vec::new()).unwrap();
        let (admin, stolen) = (issue(&ours, Role::Admin, None), issue(&ours, Role::Admin, None));
        let known = Revocations::checked_by(Notary(admin.clone()));
        known.accept([admin.revoke(stolen.serial().unwrap()).unwrap()]);
        let yesterday = SystemTime::now() - Duration::from_hours(24);
        let signers = [
            issue(&ours, Role::Host, None),
            issue(&ours, Role::Storage(NodeId(1), RegionId(0)), None),
            issue(&ours, Role::Admin, Some(yesterday)),
            issue(&theirs, Role::Admin, None),
            stolen.clone(),
        ];
        known.accept(signers.map(|signer| signer.revoke(Serial(7)).unwrap()));
        known.accept([Revocation { serial: Serial(7), ..admin.revoke(Serial(8)).unwrap() }]);
        known.accept([Revocation { signer: "junk".into(), ..admin.revoke(Serial(7)).unwrap() }]);
        assert_eq!(known.list(), [stolen.serial().unwrap()].into());
    }
}
