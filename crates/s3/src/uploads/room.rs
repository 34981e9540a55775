//! The room that an upload takes in the quotas that its object will be under.
//!
//! An upload may be refused or aborted, so nothing makes way for its parts. They count while they fit in the free room. Beyond
//! that the upload *borrows*: it counts nowhere, like the blocks of a put that is under way, and takes parts for as long as its
//! object would fit in place of the one that has its name. The completion is an ordinary save.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use s3s::{S3Result, s3_error};
use tidewater_client::{
    Client, DirId, FsError, Listed, Name, Premise, Quotas, User, Writer, XattrChange,
};
use tidewater_protocol::quota::{Amount, QuotaChange, UnsavedAmount};

use super::{PARALLEL_READS, Upload, Uploads};
use crate::error::{InS3, translate};
use crate::object::Object;

/// The extended attribute of an upload's directory that says so.
const BORROWS: &str = "user.s3.borrows";

impl Upload {
    /// Has the parts count against the quotas of their object, unless the upload borrows.
    pub async fn count(&self) -> S3Result<()> {
        let quotas = Quotas::of(&self.root);
        if !quotas.are_in_use() {
            return Ok(());
        }
        let (dir, wanted) = (self.own_directory().await?, self.quotas().await?);
        // The mark is set before the label is taken, so it is read after that.
        if quotas.room(dir).await.in_s3()?.quotas != wanted && !self.borrows(dir).await? {
            quotas.change(dir, QuotaChange::CountAgainst(wanted)).await.if_found()?;
        }
        Ok(())
    }

    /// Has them count against none.
    pub async fn stop_counting(&self) -> S3Result<()> {
        let none = QuotaChange::CountAgainst(Vec::new());
        Quotas::of(&self.root).change(self.own_directory().await?, none).await.if_found().map(drop)
    }

    /// Spares the caller sending a part of so many `bytes` that cannot fit.
    pub async fn foresee_room(&self, bytes: u64) -> S3Result<()> {
        if !Quotas::of(&self.root).are_in_use() {
            return Ok(());
        }
        let ((dir, name), wanted) = (self.target().await?, Amount { bytes, files: 0 });
        Quotas::of(&self.owner()).require_room_for(dir, Some(name), wanted, true).await.in_s3()
    }

    /// Saves one of the upload's files, of so many `bytes`, and gives the cluster's answer.
    pub async fn save(
        &self,
        writer: &mut Writer,
        bytes: u64,
        premises: Vec<Premise>,
    ) -> S3Result<tidewater_client::Result<()>> {
        let more = Amount { bytes, files: 1 };
        writer.set_premises(premises.into_iter().chain([Premise::free_room()]));
        if Quotas::of(&self.root).are_in_use() && self.borrows(self.own_directory().await?).await? {
            self.require_credit(more).await?;
        }
        match writer.save().await {
            Err(error) if error.is(FsError::QuotaExceeded) => self.require_credit(more).await?,
            saved => return Ok(saved.map(drop)),
        }
        let mark = XattrChange { name: BORROWS.into(), value: Some("".into()), expect: None };
        self.root.change_xattr(self.own_directory().await?, None, mark).await.if_found()?;
        self.stop_counting().await?;
        Ok(writer.save().await.map(drop))
    }

    async fn borrows(&self, dir: DirId) -> S3Result<bool> {
        let xattrs = self.root.xattrs(dir).await.if_found()?;
        Ok(xattrs.is_some_and(|it| it.value.get(BORROWS.as_bytes()).is_some()))
    }

    /// Fails unless the upload would fit with so much `more`, beside its user's others, once it is completed.
    async fn require_credit(&self, more: Amount) -> S3Result<()> {
        let ((dir, name), own) = (self.target().await?, self.uncounted().await?.plus(more));
        let mut beside = self.other_loans().await?;
        while !Quotas::of(&self.owner())
            .would_fit(dir, name.clone(), own, beside.values().cloned().collect())
            .await
            .in_s3()?
        {
            // One that was completed meanwhile has been counted twice.
            let before = std::mem::replace(&mut beside, self.other_loans().await?);
            if before.keys().all(|id| beside.contains_key(id)) {
                return Err(translate(FsError::QuotaExceeded.into()));
            }
        }
        Ok(())
    }

    async fn other_loans(&self) -> S3Result<BTreeMap<String, UnsavedAmount>> {
        let mut others = Uploads::new(self.root.clone()).list(self.uid).await?;
        others.retain(|it| it.id != self.id);
        let loans = stream::iter(others)
            .map(|it| async move { it.loan().await.map(|loan| Some(it.id).zip(loan)) });
        let loans: Vec<_> = loans.buffered(PARALLEL_READS).try_collect().await?;
        Ok(loans.into_iter().flatten().collect())
    }

    async fn loan(&self) -> S3Result<Option<UnsavedAmount>> {
        let amount = self.uncounted().await?;
        if amount == Amount::default() {
            return Ok(None);
        }
        let (dir, name) = self.target().await?;
        let found = self.root.lookup((dir, &name)).await.if_found()?;
        let object = found.and_then(|it| Object::of_file(&self.root, it));
        let onto = object.as_ref().and_then(Object::file).map(|it| it.id.redacted());
        let replaced_bytes = object.as_ref().and_then(Object::file).map_or(0, |it| it.size());
        let is_completed = object.is_some_and(|it| it.upload.as_ref() == Some(&self.id));
        Ok((!is_completed).then_some(UnsavedAmount { dir, onto, amount, replaced_bytes }))
    }

    /// What the upload holds, if no quota counts that.
    async fn uncounted(&self) -> S3Result<Amount> {
        let Some(dir) = self.directory(&self.path).await? else { return Ok(Amount::default()) };
        if !Quotas::of(&self.root).room(dir).await.in_s3()?.quotas.is_empty() {
            return Ok(Amount::default());
        }
        let entries = self.root.list(dir).await.if_found()?.into_iter().flat_map(|it| it.entries);
        let amounts = entries.map(|(_, listed)| Amount {
            bytes: if let Listed::File(file) = listed { file.size } else { 0 },
            files: 1,
        });
        Ok(amounts.fold(Amount::default(), Amount::plus))
    }

    async fn quotas(&self) -> S3Result<Vec<DirId>> {
        Ok(Quotas::of(&self.root).room(self.target().await?.0).await.in_s3()?.quotas)
    }

    /// The last directory on the object's path that is there, and the next name.
    async fn target(&self) -> S3Result<(DirId, Name)> {
        let mut path = &self.manifest.path[..];
        while let Some((parent, name)) = path.rsplit_once('/') {
            if let Some(dir) = self.directory(&format!("{parent}/")).await? {
                return Ok((dir, Name::new(name).map_err(|_| s3_error!(NoSuchUpload))?));
            }
            path = parent;
        }
        Err(s3_error!(NoSuchUpload))
    }

    /// A client whose questions about room go by the history of the upload's user.
    fn owner(&self) -> Client {
        self.root.as_user(User { uid: self.uid, ..User::ROOT })
    }
}
