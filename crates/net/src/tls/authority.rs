//! A cluster's own certificate authority.

use std::time::SystemTime;

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, SanType, date_time_ymd,
};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tidewater_protocol::{ClusterId, Role, Serial};

use crate::{ClusterFile, ConfigError, Format, RegionEntry, Routes};

/// The name in every node's certificate. Nodes are told apart by their ids, not by host names.
pub const NODE_NAME: &str = "node.tidewater.invalid";

/// Signs the credentials of one cluster. Whoever holds its key can act in any role.
pub struct Authority {
    cluster: ClusterId,
    certificate: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    /// Makes the authority of a new cluster.
    pub fn generate(cluster: ClusterId) -> Result<Authority, ConfigError> {
        let key = generate_key()?;
        let params = authority_params(cluster);
        let certificate = params.self_signed(&key).map_err(cannot_sign)?.pem();
        Ok(Authority { cluster, certificate, issuer: Issuer::new(params, key) })
    }

    /// Takes up the authority that `file` trusts, given its key in PEM.
    pub fn with_key(file: &ClusterFile, key: &str) -> Result<Authority, ConfigError> {
        let key = KeyPair::from_pem(key).map_err(cannot_sign)?;
        let der = CertificateDer::from_pem_slice(file.authority.as_bytes()).map_err(cannot_sign)?;
        let certificate = webpki::EndEntityCert::try_from(&der).map_err(cannot_sign)?;
        if !certificate.subject_public_key_info().ends_with(key.public_key_raw()) {
            return Err(cannot_sign("the key belongs to another authority"));
        }
        let issuer = Issuer::new(authority_params(file.id), key);
        Ok(Authority { cluster: file.id, certificate: file.authority.clone(), issuer })
    }

    /// The authority's private key, in PEM.
    pub fn key(&self) -> String {
        self.issuer.key().serialize_pem()
    }

    /// Makes a cluster file with a new credential for `role`.
    ///
    /// By default a credential is valid from 1970 to 9999, so that no wrong clock can lock a
    /// machine out.
    pub fn issue(
        &self,
        role: &Role,
        expires: Option<SystemTime>,
        regions: Vec<RegionEntry>,
    ) -> Result<ClusterFile, ConfigError> {
        let mut params = timeless_params(format!("Tidewater {role}"));
        params.not_after = expires.map_or(params.not_after, Into::into);
        // With these top bits it takes exactly eight bytes in the certificate.
        params.serial_number = Some((rand::random::<u64>() >> 2 | 1 << 62).into());
        let uri = format!("{}{role}", uri_prefix(self.cluster));
        params.subject_alt_names.push(SanType::URI(uri.try_into().map_err(cannot_sign)?));
        params.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth);
        if role.node().is_some() {
            let name = NODE_NAME.try_into().map_err(cannot_sign)?;
            params.subject_alt_names.push(SanType::DnsName(name));
            params.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        let key = generate_key()?;
        let certificate = params.signed_by(&key, &self.issuer).map_err(cannot_sign)?;
        Ok(ClusterFile {
            format: Format,
            path: None,
            id: self.cluster,
            authority: self.certificate.clone(),
            credential: certificate.pem() + &key.serialize_pem(),
            regions,
            routes: Routes::new(),
        })
    }
}

/// The role that a certificate gives its holder in `cluster`, and its serial. This does not check its
/// signature.
pub fn holder_of(cluster: ClusterId, certificate: &CertificateDer) -> Option<(Role, Serial)> {
    let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
    let prefix = uri_prefix(cluster);
    let role =
        certificate.valid_uri_names().find_map(|uri| uri.strip_prefix(&prefix)?.parse().ok())?;
    Some((role, Serial(u64::from_be_bytes(*certificate.serial().last_chunk()?))))
}

/// The library's default curve, P-384, makes a handshake twice as dear.
fn generate_key() -> Result<KeyPair, ConfigError> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).map_err(cannot_sign)
}

fn uri_prefix(cluster: ClusterId) -> String {
    format!("tidewater://{cluster}/")
}

fn authority_params(cluster: ClusterId) -> CertificateParams {
    let mut params = timeless_params(format!("Tidewater cluster {cluster}"));
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

fn timeless_params(common_name: String) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, common_name);
    params.not_before = date_time_ymd(1970, 1, 1);
    params.not_after = date_time_ymd(9999, 12, 31);
    params
}

fn cannot_sign(problem: impl ToString) -> ConfigError {
    ConfigError::key("authority", problem)
}
