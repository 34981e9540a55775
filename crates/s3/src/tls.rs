//! The gateway's certificate and key, from files that other tools and editors have written.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::server::ParsedCertificate;
use tokio_rustls::rustls::{Error, ServerConfig};

/// The first byte of a certificate or a key in DER: the tag of an ASN.1 sequence.
const DER_SEQUENCE: u8 = 0x30;

/// A server's certificate and key.
#[derive(Clone)]
pub struct Tls(pub(crate) TlsAcceptor);

impl Tls {
    /// Reads a chain of certificates and its private key from PEM files. An error names the file that is at fault.
    pub fn load(certificate: &Path, key: &Path) -> Result<Tls> {
        let (chain_file, key_file) = (certificate.display(), key.display());
        let chain = read_chain(certificate).with_context(|| chain_file.to_string())?;
        let key = read_key(key).with_context(|| key_file.to_string())?;
        #[allow(deprecated, reason = "only because ring has no post-quantum key exchange")]
        match ServerConfig::builder().with_no_client_auth().with_single_cert(chain, key) {
            Ok(config) => Ok(Tls(Arc::new(config).into())),
            Err(Error::InconsistentKeys(_)) => {
                bail!("{key_file}: it is not the key of the first certificate in {chain_file}")
            }
            Err(error) => bail!("{key_file}: the key cannot be used: {error}"),
        }
    }
}

fn read_chain(file: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let pem = read_pem(file, "x509")?;
    let chain: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(pem.as_bytes()).collect();
    let chain = chain.context("its PEM is damaged")?;
    match chain.first().map(ParsedCertificate::try_from) {
        Some(Ok(_)) => Ok(chain),
        Some(Err(error)) => bail!("its first certificate cannot be used: {error}"),
        None if pem.contains("PRIVATE KEY-----") => {
            bail!("it holds a private key, and no certificate; are the two files swapped?")
        }
        None => bail!("it holds no certificate in PEM"),
    }
}

fn read_key(file: &Path) -> Result<PrivateKeyDer<'static>> {
    let pem = read_pem(file, "pkey")?;
    // These are the marks of PKCS #8, and of OpenSSL's older form.
    if pem.contains("BEGIN ENCRYPTED PRIVATE KEY") || pem.contains("Proc-Type: 4,ENCRYPTED") {
        bail!("the key is encrypted; decrypt it with `openssl pkey -in FILE -out NEW`");
    }
    match PrivateKeyDer::pem_slice_iter(pem.as_bytes()).next() {
        Some(key) => key.context("its PEM is damaged"),
        None if pem.contains("BEGIN CERTIFICATE") => {
            bail!("it holds a certificate, and no private key")
        }
        None => bail!("it holds no private key in PEM"),
    }
}

/// The text of `file`, without indentation or byte-order marks. Files that were joined into a chain may each bring one.
fn read_pem(file: &Path, openssl_command: &str) -> Result<String> {
    let bytes = std::fs::read(file)?;
    let text = String::from_utf8_lossy(&bytes).replace('\u{feff}', "");
    match bytes[..] {
        _ if text.contains("-----BEGIN") => {}
        [0xff, 0xfe, ..] | [0xfe, 0xff, ..] => bail!("it is in UTF-16; save it as UTF-8"),
        [DER_SEQUENCE, ..] => {
            let convert = format!("openssl {openssl_command} -inform der -in FILE -out NEW");
            return Err(anyhow!("it seems to be in DER, not PEM; convert it with `{convert}`"));
        }
        _ => {}
    }
    Ok(text.lines().flat_map(|line| [line.trim(), "\n"]).collect())
}

#[test]
fn files_load_or_the_error_names_the_file_and_the_cause() {
    let make = || rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let (own, dir) = (make(), tempfile::tempdir().unwrap());
    let (chain, key) = (own.cert.pem(), own.signing_key.serialize_pem());
    let check = |chain: &[u8], key: &[u8], expected: Option<&str>| {
        let files = ["chain.pem", "key.pem"].map(|name| dir.path().join(name));
        std::fs::write(&files[0], chain).and(std::fs::write(&files[1], key)).unwrap();
        let error = Tls::load(&files[0], &files[1]).err().map(|error| format!("{error:#}"));
        let is_right = match (&error, expected) {
            (Some(error), Some(expected)) => error.contains(expected),
            (error, expected) => error.is_none() && expected.is_none(),
        };
        assert!(is_right, "{error:?} in place of {expected:?}");
    };
    let both = format!("{key}{chain}");
    check(both.as_bytes(), both.as_bytes(), None);
    for (start, newline) in [("", "\n"), ("", "\r\n"), ("\u{feff}", "\r\n"), ("  ", "\n\t ")] {
        let [chain, key] = [&chain, &key].map(|it| start.to_owned() + &it.replace('\n', newline));
        check(chain.as_bytes(), key.as_bytes(), None);
    }
    let encrypted = key.replace("PRIVATE", "ENCRYPTED PRIVATE");
    let (other_key, chain, key) = (make().signing_key, chain.as_bytes(), key.as_bytes());
    check(own.cert.der(), key, Some("chain.pem: it seems to be in DER"));
    check(chain, &other_key.serialize_der(), Some("key.pem: it seems to be in DER"));
    check(chain, encrypted.as_bytes(), Some("key.pem: the key is encrypted"));
    check(key, chain, Some("chain.pem: it holds a private key, and no certificate"));
    check(chain, chain, Some("key.pem: it holds a certificate, and no private key"));
    check(chain, other_key.serialize_pem().as_bytes(), Some("key.pem: it is not the key of"));
    check(&chain[..200], key, Some("chain.pem: its PEM is damaged"));
    check(b"", key, Some("chain.pem: it holds no certificate"));
    check(b"\xff\xfe-\0-\0", key, Some("chain.pem: it is in UTF-16"));
}
