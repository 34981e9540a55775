//! The handshake, in which both ends prove their cluster and role and agree on the wire version.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::WebPkiClientVerifier;
use rustls::{AlertDescription, CertificateError, ClientConfig, RootCertStore, ServerConfig};
use tidewater_protocol::{ClusterId, Role, Serial};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::Instant;

use super::authority::{NODE_NAME, holder_of};
use super::expiries::{Expiries, expiry};
use super::handshake;
use super::records::Records;
use super::socket::Socket;
use crate::revocations::Revocable;
use crate::{ClusterFile, ConfigError, Origin, Revocations};

/// The version of the frames and of the messages in them, agreed by ALPN.
/// Messages do not describe themselves, so any change to the encoding of one must raise it.
pub const WIRE_VERSION: &str = tidewater_protocol::format::WIRE;

/// In TLS 1.3 a dialer finishes before the server has judged its certificate. It waits for this
/// byte, so that a refused credential is not mistaken for a call lost on the way.
const WELCOME: u8 = b'~';

/// Sent in its place to a dialer whose credential has been revoked.
const REVOKED: u8 = b'!';

/// A certificate is good throughout the second in which it expires.
const EXPIRY_SLACK: Duration = Duration::from_secs(1);

pub type Stream = Revocable<Records<Socket>>;

/// Whose credential stood in the way of a connection.
#[derive(Debug, thiserror::Error)]
enum Revoked {
    #[error("refused our credential: it has been revoked (serial {0}); ask for a new cluster file")]
    Ours(Serial),
    #[error("has a credential that has been revoked (serial {0})")]
    Theirs(Serial),
}

/// A process's credential, and the authority that it trusts.
pub struct Identity {
    pub role: Role,
    pub expiries: Expiries,
    pub serial: Serial,
    cluster: ClusterId,
    revocations: Arc<Revocations>,
    as_dialer: Arc<ClientConfig>,
    as_server: Arc<ServerConfig>,
}

impl Identity {
    pub fn new(file: &ClusterFile, revocations: Arc<Revocations>) -> Result<Identity, ConfigError> {
        let blame = |key| {
            move |error| ConfigError::key(key, format!("{error}; copy the file again, whole"))
        };
        let roots = roots(&file.authority).map_err(blame("authority"))?;
        Identity::trusting(roots, file, revocations).map_err(blame("credential"))
    }

    fn trusting(
        roots: Arc<RootCertStore>,
        file: &ClusterFile,
        revocations: Arc<Revocations>,
    ) -> anyhow::Result<Identity> {
        let certificate = CertificateDer::from_pem_slice(file.credential.as_bytes())?;
        let key = PrivateKeyDer::from_pem_slice(file.credential.as_bytes())?;
        let Some((role, serial)) = holder_of(file.id, &certificate) else {
            anyhow::bail!("it was not issued for cluster {}", file.id);
        };
        let provider = provider();
        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(vec![certificate.clone()], key.clone_key())?;
        client.alpn_protocols = vec![WIRE_VERSION.into()];
        client.resumption = rustls::client::Resumption::disabled();

        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone());
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(verifier.build()?)
            .with_single_cert(vec![certificate], key)?;
        server.alpn_protocols = vec![WIRE_VERSION.into()];
        server.send_tls13_tickets = 0;

        (client.enable_secret_extraction, server.enable_secret_extraction) = (true, true);
        Ok(Identity {
            role,
            serial,
            expiries: Expiries::default(),
            cluster: file.id,
            revocations,
            as_dialer: Arc::new(client),
            as_server: Arc::new(server),
        })
    }

    /// The dialer's side of the handshake.
    pub async fn connect(&self, tcp: TcpStream) -> io::Result<(Stream, Role, Origin)> {
        let name = ServerName::try_from(NODE_NAME).map_err(io::Error::other)?;
        // Once a connection is given up, the kernel must not go on sending the calls that were left in it.
        socket2::SockRef::from(&tcp).set_linger(Some(std::time::Duration::ZERO))?;
        let (address, own_port) = (tcp.peer_addr()?, tcp.local_addr()?.port());
        let (config, socket) = (self.as_dialer.clone(), Socket::new(tcp)?);
        let (stream, (role, serial)) =
            handshake::connect(config, name, socket, |peer| self.other_end(peer)).await?;
        let admitted = self.revocations.admit(serial, stream);
        let mut stream = admitted.map_err(|_| io::Error::other(Revoked::Theirs(serial)))?;
        match stream.read_u8().await? {
            REVOKED => Err(io::Error::other(Revoked::Ours(self.serial))),
            _ => Ok((stream, role, Origin { address, own_port, serial, expires: None })),
        }
    }

    /// The server's side of the handshake.
    pub async fn accept(&self, tcp: TcpStream) -> io::Result<(Stream, Role, Origin)> {
        // No other node talks to this one any more, so it would lead new clients by a map that lacks its own revocation.
        if self.revocations.contains(self.serial) {
            return Err(io::Error::other("this node's own credential has been revoked"));
        }
        // This fails if the dialer has given up meanwhile, before any work is done for it.
        let (address, own_port) = (tcp.peer_addr()?, tcp.local_addr()?.port());
        let judge = |peer: &rustls::CommonState| {
            let certificate = peer.peer_certificates().and_then(<[_]>::first);
            Ok((self.other_end(peer)?, certificate.and_then(|certificate| expiry(certificate))))
        };
        let (stream, ((role, serial), expiry)) =
            handshake::accept(self.as_server.clone(), Socket::new(tcp)?, judge).await?;
        match self.revocations.admit(serial, stream) {
            Ok(mut stream) => {
                stream.write_u8(WELCOME).await?;
                stream.flush().await?;
                let mut origin = Origin { address, own_port, serial, expires: None };
                if let Some(expiry) = expiry {
                    let now = super::wall_time();
                    self.expiries.note(expiry, &role, now);
                    let lifetime = expiry.since(now) + EXPIRY_SLACK;
                    stream.expire_after(lifetime);
                    origin.expires = Instant::now().checked_add(lifetime);
                }
                Ok((stream, role, origin))
            }
            Err(mut stream) => {
                stream.write_u8(REVOKED).await?;
                stream.flush().await?;
                Err(io::Error::other(Revoked::Theirs(serial)))
            }
        }
    }

    fn other_end(&self, peer: &rustls::CommonState) -> io::Result<(Role, Serial)> {
        if peer.alpn_protocol() != Some(WIRE_VERSION.as_bytes()) {
            return Err(io::Error::other(rustls::Error::NoApplicationProtocol));
        }
        let certificate = peer.peer_certificates().and_then(<[_]>::first);
        certificate.and_then(|certificate| holder_of(self.cluster, certificate)).ok_or_else(|| {
            io::Error::other(rustls::Error::from(CertificateError::ApplicationVerificationFailure))
        })
    }
}

/// The one cipher and the one exchange of keys that are offered.
pub(super) fn provider() -> Arc<CryptoProvider> {
    let cipher_suites = vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256];
    let kx_groups = vec![ring::kx_group::X25519];
    #[allow(deprecated, reason = "only because ring has no post-quantum key exchange")]
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..ring::default_provider() })
}

pub(super) fn roots(authority: &str) -> anyhow::Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(authority.as_bytes())?)?;
    Ok(Arc::new(roots))
}

/// If a handshake failed for a reason that trying again cannot mend, says what the server did.
pub fn explain_distrust(error: &io::Error) -> Option<String> {
    use AlertDescription as Alert;
    use rustls::Error::{AlertReceived, InvalidCertificate, NoApplicationProtocol};

    if let Some(revoked) = error.get_ref()?.downcast_ref::<Revoked>() {
        return Some(revoked.to_string());
    }
    Some(match error.get_ref()?.downcast_ref::<rustls::Error>()? {
        InvalidCertificate(CertificateError::UnknownIssuer | CertificateError::BadSignature) => {
            "belongs to another cluster: its certificate is from another authority".into()
        }
        InvalidCertificate(problem) => format!("has a bad certificate: {problem}"),
        AlertReceived(Alert::CertificateExpired) => {
            "refused our credential: it has expired; ask for a new cluster file".into()
        }
        AlertReceived(Alert::UnknownCA | Alert::DecryptError) => {
            "refused our credential: it is from another authority".into()
        }
        AlertReceived(
            alert @ (Alert::BadCertificate
            | Alert::CertificateUnknown
            | Alert::UnsupportedCertificate),
        ) => format!("refused our credential: {alert:?}"),
        AlertReceived(Alert::NoApplicationProtocol) | NoApplicationProtocol => {
            format!("does not speak wire version {WIRE_VERSION}; run the same release at both ends")
        }
        _ => return None,
    })
}
