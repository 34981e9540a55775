//! What one request works with.

use s3s::dto::Owner;
use s3s::{S3Error, S3Result, s3_error};
use tidewater_client::{Client, DirId, Premise, WriteOptions, Writing};
use tidewater_protocol::Entry;
use tidewater_protocol::write::Receipt;

use crate::address::Address;
use crate::caller::Caller;
use crate::error::InS3;
use crate::pauses::SourcePauses;
use crate::retries;
use crate::transfer::Transfers;
use crate::uploads::Uploads;

pub struct Session {
    /// It acts for the user of the request's key, and follows no symbolic link.
    pub client: Client,
    pub caller: Caller,
    /// What the retries of one call have in common, if its SDK says so.
    pub invocation: Option<String>,
    /// Whether its SDK says that it has sent the request before.
    pub is_retry: bool,
    pub source_pauses: SourcePauses,
    pub umask: u16,
    pub transfers: Transfers,
    pub uploads: Uploads,
}

impl Session {
    /// The `premises` of a write, and that its caller still waits.
    pub fn while_awaited(&self, premises: impl IntoIterator<Item = Premise>) -> Vec<Premise> {
        let caller = self.caller.clone();
        premises.into_iter().chain([Premise::wanted(move || caller.is_waiting())]).collect()
    }

    /// For the write that its call makes at `address`, which relies on those.
    pub fn writing(
        &self,
        address: &Address,
        premises: impl IntoIterator<Item = Premise>,
    ) -> Writing<'_> {
        let (premises, receipt) = (self.while_awaited(premises), self.receipt(address));
        self.client.with(WriteOptions { premises, receipt, ..WriteOptions::default() })
    }

    /// What its call leaves with a write at `address`, for a retry to find.
    pub fn receipt(&self, address: &Address) -> Option<Receipt> {
        self.invocation.as_ref().map(|call| retries::receipt(call, address))
    }

    pub async fn require_bucket(&self, address: &Address) -> S3Result<DirId> {
        let found = self.client.lookup(address.bucket_path().trim_end_matches('/')).await;
        match found.if_found()?.map(|found| found.value.entry) {
            Some(Entry::Directory(dir)) => Ok(dir),
            _ => Err(s3_error!(NoSuchBucket)),
        }
    }

    /// The error for an object that a shard has said is not there.
    pub async fn missing(&self, address: &Address) -> S3Error {
        self.require_bucket(address).await.err().unwrap_or_else(|| s3_error!(NoSuchKey))
    }

    /// For a write that goes by what it reads: outside the primary region, reads may lag.
    pub async fn catch_up(&self) -> S3Result<()> {
        match self.client.must_catch_up() {
            false => Ok(()),
            true => self.client.sync().await.map(drop).in_s3(),
        }
    }
}

pub fn owner(uid: u32) -> Owner {
    Owner { id: Some(uid.to_string()), display_name: Some(uid.to_string()) }
}
