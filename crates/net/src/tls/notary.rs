//! Signing revocations, and checking their signatures.

use std::sync::Arc;

use anyhow::Context;
use rustls::SignatureScheme;
use rustls::crypto::ring;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use tidewater_protocol::node::Revocation;
use tidewater_protocol::{ClusterId, Role, Serial};

use super::authority::holder_of;
use super::identity::roots;
use crate::{ClusterFile, ConfigError};

/// Knows which revocations an admin of one cluster has signed.
pub struct Notary {
    cluster: ClusterId,
    verifier: Arc<dyn ClientCertVerifier>,
}

/// Nothing that TLS signs with the same key begins like this.
fn statement(cluster: ClusterId, serial: Serial) -> Vec<u8> {
    format!("Tidewater cluster {cluster} revokes {serial}").into()
}

impl Notary {
    pub fn new(file: &ClusterFile) -> Result<Notary, ConfigError> {
        let verifier = roots(&file.authority).and_then(|roots| {
            #[allow(deprecated, reason = "only because ring has no post-quantum key exchange")]
            let provider = Arc::new(ring::default_provider());
            Ok(WebPkiClientVerifier::builder_with_provider(roots, provider).build()?)
        });
        let verifier = verifier.map_err(|error| ConfigError::key("authority", error))?;
        Ok(Notary { cluster: file.id, verifier })
    }

    /// The serial of the signer's credential, if that is an admin's which has not expired, and the signature is good.
    pub fn signer_of(&self, record: &Revocation) -> Option<Serial> {
        let certificate = CertificateDer::from(&record.signer[..]);
        self.verifier.verify_client_cert(&certificate, &[], UnixTime::now()).ok()?;
        let (role, signer) = holder_of(self.cluster, &certificate)?;
        let (key, statement) = (
            webpki::EndEntityCert::try_from(&certificate).ok()?,
            statement(self.cluster, record.serial),
        );
        key.verify_signature(webpki::ring::ECDSA_P256_SHA256, &statement, &record.signature)
            .ok()?;
        (role == Role::Admin).then_some(signer)
    }
}

impl ClusterFile {
    /// Signs the revocation of `serial` with this file's credential. Nodes accept it only from an admin's.
    pub fn revoke(&self, serial: Serial) -> Result<Revocation, ConfigError> {
        let sign = || -> anyhow::Result<Revocation> {
            let certificate = CertificateDer::from_pem_slice(self.credential.as_bytes())?;
            let key = PrivateKeyDer::from_pem_slice(self.credential.as_bytes())?;
            let key = ring::sign::any_ecdsa_type(&key)?;
            let key = key.choose_scheme(&[SignatureScheme::ECDSA_NISTP256_SHA256]);
            let signature = key.context("it is no P-256 key")?.sign(&statement(self.id, serial))?;
            Ok(Revocation {
                serial,
                signer: certificate.to_vec().into(),
                signature: signature.into(),
            })
        };
        sign().map_err(|error| ConfigError::key("credential", error))
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, SystemTime};

    use tidewater_protocol::{NodeId, RegionId};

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
        let known = Revocations::checked_by(Notary::new(&admin).unwrap());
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
