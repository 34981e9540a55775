//! Statements that a credential has signed, which any holder of a cluster file can check later.

use anyhow::{Context, Result};
use rustls::SignatureScheme;
use rustls::crypto::ring;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use tidewater_protocol::{Role, Serial};
use webpki::ring::ECDSA_P256_SHA256;
use webpki::{EndEntityCert, KeyUsage};

use super::authority::holder_of;
use super::identity::roots;
use crate::ClusterFile;

/// It comes before every statement, so that no signature of one is good in a handshake, or the reverse.
const CONTEXT: &[u8] = b"Tidewater statement\0";

/// The proof that the holder of a credential has made a statement.
#[derive(Debug, Clone)]
pub struct Signed {
    /// The credential's certificate, in DER.
    pub certificate: Vec<u8>,
    /// The signature.
    pub signature: Vec<u8>,
}

impl Signed {
    /// Signs `statement` with the credential in `file`.
    pub fn new(file: &ClusterFile, statement: &[u8]) -> Result<Signed> {
        let certificate = CertificateDer::from_pem_slice(file.credential.as_bytes())?.to_vec();
        let key = PrivateKeyDer::from_pem_slice(file.credential.as_bytes())?;
        let signer = ring::sign::any_ecdsa_type(&key)?
            .choose_scheme(&[SignatureScheme::ECDSA_NISTP256_SHA256])
            .context("the credential's key is not on the curve P-256")?;
        Ok(Signed { certificate, signature: signer.sign(&[CONTEXT, statement].concat())? })
    }

    /// Who has signed `statement`, if that is a credential of the cluster of `file` which has not expired. The caller
    /// must see whether it is revoked.
    pub fn signer(&self, file: &ClusterFile, statement: &[u8]) -> Result<(Role, Serial)> {
        let algorithms = &[ECDSA_P256_SHA256];
        let (der, roots) = (CertificateDer::from(&*self.certificate), roots(&file.authority)?);
        let certificate = EndEntityCert::try_from(&der).map_err(anyhow::Error::msg)?;
        let (now, usage) = (UnixTime::now(), KeyUsage::client_auth());
        certificate
            .verify_for_usage(algorithms, &roots.roots, &[], now, usage, None, None)
            .map_err(anyhow::Error::msg)?;
        let message = [CONTEXT, statement].concat();
        certificate
            .verify_signature(ECDSA_P256_SHA256, &message, &self.signature)
            .map_err(anyhow::Error::msg)?;
        holder_of(file.id, &der).context("the credential is of another cluster")
    }
}

#[test]
fn only_the_very_statement_by_a_valid_credential_of_the_cluster_is_believed() {
    use std::time::{Duration, SystemTime};

    use crate::Authority;

    let found = || Authority::generate(tidewater_protocol::ClusterId(7)).unwrap();
    let (ours, theirs, role) = (found(), found(), "user:1:2".parse().unwrap());
    let checker = ours.issue(&Role::Host, None, Vec::new()).unwrap();
    let check = |authority: &Authority, expires, statement: &str| {
        let file = authority.issue(&role, expires, Vec::new()).unwrap();
        let signed = Signed::new(&file, b"yes").unwrap();
        signed.signer(&checker, statement.as_bytes()).ok().map(|(role, _)| role)
    };
    assert_eq!(check(&ours, None, "yes"), Some(role.clone()));
    assert_eq!(check(&ours, None, "no"), None);
    assert_eq!(check(&theirs, None, "yes"), None);
    assert_eq!(check(&ours, Some(SystemTime::now() - Duration::from_secs(9)), "yes"), None);
}
