//! Who has signed a request, and whether their key allows that kind of request.

use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use hyper::Method;
use quick_cache::sync::Cache;
use s3s::access::{S3Access, S3AccessContext};
use s3s::auth::{Credentials, S3Auth, SecretKey};
use s3s::{S3Result, s3_error};
use tidewater_client::{Client, User};

use crate::error::InS3;
use crate::keys::KeyFile;
use crate::transfer::Transfers;
use crate::{Key, Keys, vocabulary};

/// A key's file is read for each request, but its two signatures are checked only this often. So a key outlives
/// the credential that made it by this much.
const VERIFIED_FOR: Duration = Duration::from_secs(1);

/// A guess at how many keys are in use at once.
const CACHED_KEYS: usize = 4096;

#[derive(Clone)]
pub struct Auth(Arc<Shared>);

struct Shared {
    client: Client,
    keys: Keys,
    verified: Cache<String, Arc<Verified>>,
    transfers: Transfers,
}

struct Verified {
    record: KeyFile,
    key: Key,
    at: Instant,
}

impl Auth {
    pub fn new(client: Client, keys: Keys, transfers: Transfers) -> Auth {
        Auth(Arc::new(Shared { client, keys, verified: Cache::new(CACHED_KEYS), transfers }))
    }

    /// Whom a request acts for, whose signature is right.
    pub async fn user_of(&self, signer: Option<&Credentials>, method: &Method) -> S3Result<User> {
        let signer = signer.ok_or_else(|| s3_error!(AccessDenied))?;
        let verified = match self.0.verified.get(&signer.access_key) {
            Some(verified) => verified,
            None => self.load(&signer.access_key).await?,
        };
        // The file may have been replaced since the signature was checked.
        if verified.key.secret_key != signer.secret_key.expose() {
            return Err(s3_error!(InvalidAccessKeyId));
        }
        if verified.key.read_only && ![Method::GET, Method::HEAD].contains(method) {
            return Err(s3_error!(AccessDenied, "The access key is read-only."));
        }
        Ok(verified.key.user.clone())
    }

    async fn load(&self, access_key: &str) -> S3Result<Arc<Verified>> {
        let Shared { keys, verified, .. } = &*self.0;
        let unknown = || s3_error!(InvalidAccessKeyId, "The access key is unknown or revoked.");
        let record = keys.record(access_key).await.in_s3()?.ok_or_else(unknown)?;
        let is_good = |it: &Arc<Verified>| it.record == record && it.at.elapsed() < VERIFIED_FOR;
        if let Some(known) = verified.get(access_key).filter(is_good) {
            return Ok(known);
        }
        let key = keys.verify(access_key, &record).ok_or_else(unknown)?;
        let loaded = Arc::new(Verified { record, key, at: Instant::now() });
        verified.insert(access_key.into(), loaded.clone());
        Ok(loaded)
    }
}

#[async_trait]
impl S3Auth for Auth {
    async fn get_secret_key(&self, access_key: &str) -> S3Result<SecretKey> {
        // The caller's last request may have gone to another gateway of this region.
        self.0.client.sync_with_region().await.in_s3()?;
        Ok(self.load(access_key).await?.key.secret_key.as_str().into())
    }
}

#[async_trait]
impl S3Access for Auth {
    async fn check(&self, request: &mut S3AccessContext<'_>) -> S3Result<()> {
        let user = self.user_of(request.credentials(), request.method()).await?;
        let operation = request.s3_op().name();
        vocabulary::check(operation, request.method(), request.uri(), request.headers())?;
        // `s3s` reads the whole body of these next, and then parses it.
        if matches!(operation, "CompleteMultipartUpload" | "CreateBucket") {
            let room = self.0.transfers.of_user(user.uid).admit_document(request.headers()).await?;
            request.extensions_mut().insert(Arc::new(room));
        }
        request.extensions_mut().insert(user);
        Ok(())
    }
}
