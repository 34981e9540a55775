//! Brings the copy of one entry up to date.

use std::ffi::OsStr;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result, bail};
use tidewater_client::{AsPath, Change, Client, DirId, Error, FsError, Id, Onto, Writer};
use tidewater_protocol::permissions::bits_for_group;
use tidewater_protocol::write::NewContents;
use tidewater_protocol::{Contents, Entry, File, Kind, Xattrs};

use super::links::{self, FirstCopy, HardLinks};
use super::losses;
use super::source::{Source, SourceBytes};
use super::walk::{Directory, DirectoryCopy, Place, Step};
use crate::transfer::attributes::Attributes;
use crate::transfer::report::{Outcome, Report};
use crate::transfer::{ByteBudget, local_io, upload};

/// A directory is closed to all others until it is filled and gets its own permissions.
const WHILE_FILLED: u16 = 0o700;

/// How often a file is read that changes meanwhile, or a write is tried that another part gets in the way of.
const ATTEMPTS: usize = 3;

/// A name in a directory of the cluster, or a whole path.
type Target<'a> = (DirId, &'a [u8]);

/// Whoever may write this directory can swap the keys and the uploads of all users.
const GATEWAYS_HOME: Target = (DirId::ROOT, b".s3");

pub struct Importer {
    client: Client,
    top: PathBuf,
    verifies: bool,
    /// Whether other machines import the rest of the tree.
    is_part: bool,
    links: HardLinks,
    losses: losses::Losses,
    report: Arc<Report>,
    budget: ByteBudget,
    has_stopped: AtomicBool,
}

impl Importer {
    pub fn new(
        client: &Client,
        top: &Path,
        verifies: bool,
        is_part: bool,
        report: Arc<Report>,
    ) -> Importer {
        let (client, top, budget) = (client.clone(), top.to_owned(), ByteBudget::default());
        Importer {
            client,
            top,
            verifies,
            is_part,
            links: HardLinks::default(),
            losses: losses::Losses::default(),
            report,
            budget,
            has_stopped: AtomicBool::new(false),
        }
    }

    /// Whether an error has come that would be any other entry's too.
    pub fn has_stopped(&self) -> bool {
        self.has_stopped.load(Relaxed)
    }

    /// Takes one step. It returns only an error that ends the import, and reports the others.
    pub async fn take(self: Arc<Self>, step: Step) -> Result<()> {
        match step {
            Step::Failed(shown, error) => self.judge(&shown, Err::<(), _>(error.into())).map(drop),
            Step::Leave(directory) => self.release(directory).await,
            Step::Enter { place, directory, reports } => {
                let entered = self.enter(&place, &directory).await;
                if let Some((parent, _)) = &place {
                    note_refusal(parent, &entered);
                }
                let copy = match entered {
                    // Nothing can be imported without the top.
                    Err(error) if place.is_none() => Err(self.stop(&self.top, error)),
                    entered => self.judge(&directory.shown, entered),
                };
                _ = directory.copy.set(copy.as_ref().ok().copied().flatten().flatten());
                if let (Some(attributes), true) = (directory.attributes.get(), reports) {
                    self.report.count(
                        &directory.shown,
                        Outcome::Directory,
                        &attributes.not_kept,
                    )?;
                }
                copy?;
                let parent = async {
                    let Some((parent, _)) = place else { return Ok(()) };
                    self.release(parent).await
                };
                let (parent, own) = tokio::join!(parent, self.release(directory));
                parent.and(own)
            }
            Step::File { within, name, is_regular, is_top } => {
                let imported = self.file(&within, &name, is_regular, is_top).await;
                note_refusal(&within, &imported);
                self.judge(&within.shown.join(&name), imported)?;
                self.release(within).await
            }
        }
    }

    /// Reports an error that is about one entry, and returns one that is about the cluster.
    fn judge<T>(&self, shown: &Path, result: Result<T>) -> Result<Option<T>> {
        let error = match result {
            Ok(value) => return Ok(Some(value)),
            Err(error) => error,
        };
        let error = match error.downcast_ref::<Error>() {
            Some(Error::FsError(no, _)) if *no != FsError::NoSpace => {
                error.context("its copy in the cluster")
            }
            None => error,
            Some(_) => return Err(self.stop(shown, error)),
        };
        self.report.fail(shown, &error).map(|()| None)
    }

    fn stop(&self, shown: &Path, error: anyhow::Error) -> anyhow::Error {
        self.has_stopped.store(true, Relaxed);
        error.context(shown.display().to_string())
    }

    /// Finds or makes the copy of a directory, unless the one above it has none.
    async fn enter(&self, place: &Place, local: &Arc<Directory>) -> Result<Option<DirectoryCopy>> {
        let (directory, user) = (local.clone(), self.client.user().clone());
        let read = local_io(move || Attributes::of(&directory.file, &directory.metadata, &user));
        let attributes = read.await?;
        let copy = match place {
            None => match self.client.stat_to_change(&self.top).await.map(|it| it.id) {
                Ok(Id::Directory(id)) => DirectoryCopy { id, is_new: false },
                Err(error) if is_denied(&error) => bail!(error),
                _ => self.make_directory(self.top.parts(), true, false).await?,
            },
            Some((parent, name)) => {
                let Some(parent) = *parent.copy.wait().await else { return Ok(None) };
                let target = (parent.id, name.as_encoded_bytes());
                let is_roots = attributes.access.uid == 0 && attributes.access.mode & 0o022 == 0;
                if target == GATEWAYS_HOME && !is_roots {
                    bail!("the S3 gateways use that name, and only root may write there");
                }
                self.within(parent.id, || self.make_directory(target, parent.is_new, true)).await?
            }
        };
        if !copy.is_new {
            // If the original has been closed since, what is new in it must not show meanwhile.
            let found = self.client.stat(copy.id).await.map_err(Error::before_write)?.access;
            let filled = attributes.access.mode & found.mode | WHILE_FILLED;
            let is_closed = found.mode == WHILE_FILLED
                && [self.client.user().uid, attributes.access.uid].contains(&found.uid);
            if found != attributes.access && !is_closed && found.is_owned_by(self.client.user()) {
                self.client
                    .change(copy.id, Change { mode: Some(filled), ..attributes.change() })
                    .await?;
            }
            match self.remove_temporary_names(copy.id, local).await {
                // It is another user's, and so are they.
                Err(error) if error.downcast_ref().is_some_and(is_forbidden) => {}
                removed => removed?,
            }
        }
        _ = local.attributes.set(attributes);
        Ok(Some(copy))
    }

    async fn remove_temporary_names(&self, dir: DirId, local: &Directory) -> Result<()> {
        let names = links::temporary_names(&self.client, dir).await.map_err(Error::before_write)?;
        for name in names.iter().filter(|name| local.lacks(name.as_bytes())) {
            let remove = || async {
                match self.client.remove((dir, name)).await {
                    Err(error) if error.is(FsError::NotFound) => Ok(()),
                    removed => Ok(removed.map(drop)?),
                }
            };
            self.within(dir, remove).await?;
        }
        Ok(())
    }

    async fn make_directory(
        &self,
        target: Target<'_>,
        mut is_free: bool,
        replaces: bool,
    ) -> Result<DirectoryCopy> {
        for _ in 0..ATTEMPTS {
            match if is_free { None } else { self.find(target).await? } {
                Some(Entry::Directory(id)) => return Ok(DirectoryCopy { id, is_new: false }),
                Some(Entry::File(_)) if !replaces => bail!(Error::from(FsError::NotDirectory)),
                // Another part may have replaced it already.
                Some(Entry::File(_)) => match self.client.remove(target).await {
                    Err(error) if error.is(FsError::NotFound) || error.is(FsError::IsDirectory) => {
                    }
                    removed => _ = removed?,
                },
                None => {}
            }
            match self.client.make_dir(target, WHILE_FILLED).await {
                Err(error) if error.is(FsError::Exists) => is_free = false,
                made => return Ok(DirectoryCopy { id: made?.value, is_new: true }),
            }
        }
        bail!(Error::from(FsError::Exists))
    }

    /// Lets go of a directory. Each write in it moves its time, so the last step to let go sets that.
    async fn release(&self, directory: Arc<Directory>) -> Result<()> {
        let Some(Directory { copy, attributes, shown, is_unfilled, .. }) =
            Arc::into_inner(directory)
        else {
            return Ok(());
        };
        let (Some(Some(copy)), Some(attributes)) = (copy.into_inner(), attributes.get()) else {
            return Ok(());
        };
        if self.has_stopped() || is_unfilled.into_inner() {
            // Some of its entries may be missing, so it stays closed.
            return Ok(());
        }
        match self.finish_directory(copy, attributes).await {
            Err(error) if error.downcast_ref().is_some_and(is_forbidden) => {
                let what = "its attributes: the directory in the cluster is another user's";
                self.report.note(&shown, what.into())
            }
            finished => self.judge(&shown, finished.context("cannot set its attributes")).map(drop),
        }
    }

    async fn finish_directory(&self, copy: DirectoryCopy, wanted: &Attributes) -> Result<()> {
        let mut xattrs = Xattrs::default();
        let mut change = Some(wanted.change());
        if !copy.is_new {
            let found = self.client.stat(copy.id).await.map_err(Error::before_write)?;
            xattrs = self.client.xattrs(copy.id).await.map_err(Error::before_write)?.value;
            if found.access == wanted.access && xattrs == wanted.xattrs {
                let is_dated = found.times.mtime_ns == wanted.times.mtime_ns;
                change = (!is_dated).then(|| wanted.change_of_times());
            }
        }
        for xattr in wanted.xattr_changes(&xattrs) {
            let set = || async {
                match self.client.change_xattr(copy.id, None, xattr.clone()).await {
                    // Another part has removed it.
                    Err(error) if error.is(FsError::NoXattr) => Ok(()),
                    changed => Ok(changed.map(drop)?),
                }
            };
            self.within(copy.id, set).await?;
        }
        if let Some(change) = change {
            self.client.change(copy.id, change).await?;
        }
        Ok(())
    }

    /// Makes a write in a directory that an earlier run, or another part, may have made read-only.
    async fn within<T, F>(&self, dir: DirId, write: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        for _ in 1..ATTEMPTS {
            match write().await {
                Err(error) if error.downcast_ref().is_some_and(is_denied) => {
                    let found = self.client.stat(dir).await.map_err(Error::before_write)?.access;
                    if !found.is_owned_by(self.client.user()) {
                        return Err(error);
                    }
                    self.client.chmod(dir, found.mode | WHILE_FILLED).await?;
                }
                written => return written,
            }
        }
        write().await
    }

    async fn find(&self, target: Target<'_>) -> Result<Option<Entry>> {
        match self.client.lookup(target).await {
            Err(error) if error.is(FsError::NotFound) => Ok(None),
            found => Ok(Some(found.map_err(Error::before_write)?.value.entry)),
        }
    }

    async fn file(
        &self,
        local: &Arc<Directory>,
        name: &OsStr,
        is_regular: bool,
        is_top: bool,
    ) -> Result<()> {
        if is_top {
            return self.update(local, name, is_regular, self.top.parts(), false).await;
        }
        let Some(dir) = *local.copy.wait().await else { return Ok(()) };
        let target = (dir.id, name.as_encoded_bytes());
        self.within(dir.id, || self.update(local, name, is_regular, target, dir.is_new)).await
    }

    async fn update(
        &self,
        local: &Arc<Directory>,
        name: &OsStr,
        is_regular: bool,
        target: Target<'_>,
        is_free: bool,
    ) -> Result<()> {
        let found = if is_free { None } else { self.find(target).await? };
        if let Some(Entry::Directory(_)) = found {
            bail!("a directory has its name in the cluster");
        }
        for _ in 0..ATTEMPTS {
            if self.has_stopped() {
                return Ok(());
            }
            let (dir, owned, user) = (local.clone(), name.to_owned(), self.client.user().clone());
            let open = move || Source::open(dir.file.as_fd(), &owned, is_regular, &user);
            let source = Arc::new(local_io(open).await?);
            let mut not_kept = source.attributes.not_kept.clone();
            let copy = if let Some(Entry::File(copy)) = &found { Some(copy) } else { None };
            let outcome = match source.metadata.nlink() > 1
                && !matches!(source.node, Some(NewContents::Special(_)))
            {
                true => Box::pin(self.update_link(&source, copy, target, &mut not_kept)).await?,
                false => self.update_copy(&source, copy, target).await?,
            };
            if let Some(outcome) = outcome {
                self.links.count_off(&source.metadata);
                return self.report.count(&local.shown.join(name), outcome, &not_kept);
            }
        }
        bail!("it changed each time that it was read")
    }

    /// Nothing if the source has changed meanwhile.
    async fn update_copy(
        &self,
        source: &Arc<Source>,
        copy: Option<&File>,
        target: Target<'_>,
    ) -> Result<Option<Outcome>> {
        match copy {
            Some(copy) if self.is_copy(source, copy, target).await? => {
                self.amend(source, copy, target).await.map(Some)
            }
            _ => {
                let is_saved = self.save(source, copy, target).await?;
                Ok(is_saved.then(|| Outcome::Copied(source.metadata.len())))
            }
        }
    }

    /// The `copy`, if a save of `source` can take over from it. Its past is then closed by the new file's permissions.
    fn predecessor<'a>(&self, source: &Source, copy: Option<&'a File>) -> Option<&'a File> {
        let user = self.client.user();
        let is_own = |it: &&File| it.contents.kind() == Kind::File && it.access.is_owned_by(user);
        copy.filter(is_own).filter(|_| source.node.is_none())
    }

    /// Saves the bytes of `first` in place of a `copy` that a link is about to replace, if that has readers whom `source`
    /// shuts out. A rename alone would leave it open to them in the history.
    async fn close_past(
        &self,
        source: &Source,
        (first, copy): (&FirstCopy, Option<&File>),
        target: Target<'_>,
    ) -> Result<(), Error> {
        let Some(copy) = self.predecessor(source, copy) else { return Ok(()) };
        let (old, wanted) = (copy.access, source.attributes.access);
        let kept = wanted.mode & bits_for_group(wanted, old.gid);
        if old.uid == wanted.uid && old.mode & !kept & 0o044 == 0 {
            return Ok(());
        }
        let mut writer = self.begin(source, target).await?;
        writer.join(&[first.bytes(&self.client).await?]).await?;
        finish(writer, Some(copy)).await
    }

    /// Like [`Importer::update_copy`], for a source that has several names.
    async fn update_link(
        &self,
        source: &Arc<Source>,
        copy: Option<&File>,
        target: Target<'_>,
        not_kept: &mut Vec<String>,
    ) -> Result<Option<Outcome>> {
        let (mut first, is_remembered) = self.links.turn(&source.metadata).await;
        let ctime = links::ctime(&source.metadata);
        let has_changed = first.as_ref().is_some_and(|it| it.ctime != ctime);
        let mut is_split = self.is_part || !is_remembered || has_changed;
        if let Some(first) = first.as_ref().filter(|_| !has_changed) {
            if copy.is_some_and(|it| it.inode().number() == first.inode) {
                return Ok(Some(Outcome::Unchanged));
            }
            let linking = async {
                self.close_past(source, (first, copy), target).await?;
                first.link(&self.client, target, copy.is_some()).await
            };
            match linking.await {
                Err(Error::FsError(
                    FsError::TooManyLinks | FsError::NotFound | FsError::Exists,
                    _,
                )) => is_split = true,
                linked => return Ok(linked.map(|()| Some(Outcome::Copied(0)))?),
            }
        }
        not_kept.extend(
            is_split.then(|| "its hard links: some of its names may be separate files".into()),
        );
        let outcome = self.update_copy(source, copy, target).await?;
        if outcome.is_some()
            && let Some(Entry::File(file)) = self.find(target).await?
        {
            *first = Some(FirstCopy {
                at: (target.0, target.1.into()),
                inode: file.inode().number(),
                ctime,
            });
        }
        Ok(outcome)
    }

    /// Whether `copy` has the contents of `source`, and can be given its attributes.
    async fn is_copy(&self, source: &Arc<Source>, copy: &File, target: Target<'_>) -> Result<bool> {
        let (wanted, user) = (&source.attributes, self.client.user());
        let has_contents = match (&source.node, &copy.contents) {
            (Some(NewContents::Symlink(own)), Contents::Symlink(other)) => own == other,
            (Some(NewContents::Special(own)), Contents::Special(other)) => own == other,
            (Some(_), _) => false,
            (None, contents) => {
                contents.kind() == Kind::File && copy.size() == source.metadata.len()
            }
        };
        let may_amend = user.is_root()
            || copy.access.uid == user.uid
                && (copy.xattrs == wanted.xattrs || copy.access.mode & 0o200 != 0);
        // A change would reach its other names, whose originals may be other files by now.
        let is_stuck =
            copy.link.is_some() && (copy.access, &copy.xattrs) != (wanted.access, &wanted.xattrs);
        let looks_same =
            has_contents && may_amend && !is_stuck && copy.times.mtime_ns == wanted.times.mtime_ns;
        if !looks_same
            || copy.link.is_some()
                && (source.metadata.nlink() == 1
                    || !self.links.claim(copy.inode().number(), &source.metadata))
        {
            return Ok(false);
        }
        let verified = match self.verifies {
            true => self.passes_verification(source, target).await,
            false => Ok(!self.losses.has(&self.client, copy, target).await),
        };
        match verified {
            // Its bytes may be lost. In a mere outage the new copy fails too.
            Err(error) if error.is::<Error>() => Ok(false),
            verified => verified,
        }
    }

    async fn amend(&self, source: &Source, copy: &File, target: Target<'_>) -> Result<Outcome> {
        let (wanted, inode) = (&source.attributes, copy.inode().number());
        let xattrs = wanted.xattr_changes(&copy.xattrs);
        if xattrs.is_empty() && copy.access == wanted.access {
            return Ok(Outcome::Unchanged);
        }
        for xattr in xattrs {
            self.client.change_xattr(target, Some(inode), xattr).await?;
        }
        self.client.change_file(target, inode, change_of(source)).await?;
        Ok(Outcome::Amended)
    }

    /// A writer that gives its file all the attributes of `source`.
    async fn begin(&self, source: &Source, target: Target<'_>) -> Result<Writer, Error> {
        let mut writer = self.client.writer(target, Onto::Replace).await?;
        writer.set_mode(source.attributes.access.mode).set_change(change_of(source));
        match &source.node {
            Some(node) => writer.set_contents(node.clone()),
            None => writer.set_own_xattrs(source.attributes.xattrs.clone()),
        }
        Ok(writer)
    }

    /// Saves a copy in place of any file that is there, unless the source changes meanwhile.
    async fn save(
        &self,
        source: &Arc<Source>,
        copy: Option<&File>,
        target: Target<'_>,
    ) -> Result<bool> {
        let size = source.metadata.len();
        let share = self.budget.share(size).await?;
        let mut writer = self.begin(source, target).await?;
        if source.node.is_none() {
            let bytes = SourceBytes::new(source.clone());
            match upload(bytes, size, &mut writer, self.report.bar()).await {
                Err(error) if error.downcast_ref().is_some_and(SourceBytes::has_changed) => {
                    return Ok(false);
                }
                uploaded => uploaded?,
            }
        }
        finish(writer, self.predecessor(source, copy)).await?;
        drop(share);
        if !self.passes_verification(source, target).await? {
            bail!("its copy was read back, and differs");
        }
        Ok(true)
    }

    async fn passes_verification(&self, source: &Arc<Source>, target: Target<'_>) -> Result<bool> {
        if !self.verifies || source.node.is_some() {
            return Ok(true);
        }
        let _share = self.budget.share(source.metadata.len()).await?;
        let mut copy = self.client.without_links_in_last(1).open(target).await?;
        let mut offset = 0;
        while let Some(copied) = copy.read().await? {
            let (source, len) = (source.clone(), copied.len() as u64);
            let compare = move || {
                let mut original = vec![0; copied.len()];
                match source.file.read_exact_at(&mut original, offset) {
                    Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
                    read => read.map(|()| original == copied),
                }
            };
            if !local_io(compare).await? {
                return Ok(false);
            }
            offset += len;
        }
        Ok(offset == source.metadata.len())
    }
}

/// Saves as the next version of the `predecessor`, or as its successor if that is a hard link, which has no next version.
async fn finish(mut writer: Writer, predecessor: Option<&File>) -> Result<(), Error> {
    if let Some(copy) = predecessor {
        let onto = match copy.link {
            None => Onto::Follow(copy.version()),
            Some(_) => Onto::Supersede { at_most: 0o7777 },
        };
        match writer.set_onto(onto).set_continues_overwrite(true).save().await {
            // Somebody else may have changed it.
            Err(Error::FsError(..)) => {}
            saved => return saved.map(drop),
        }
    }
    writer.set_onto(Onto::Replace).set_continues_overwrite(false);
    writer.close().await.map(drop)
}

fn note_refusal<T>(directory: &Directory, of_entry: &Result<T>) {
    if of_entry.as_ref().is_err_and(|error| error.is::<Error>()) {
        directory.is_unfilled.store(true, Relaxed);
    }
}

/// A symbolic link has no permissions to set.
fn change_of(source: &Source) -> Change {
    let change = source.attributes.change();
    Change { mode: change.mode.filter(|_| !source.metadata.is_symlink()), ..change }
}

fn is_forbidden(error: &Error) -> bool {
    error.is(FsError::NotPermitted) || is_denied(error)
}

fn is_denied(error: &Error) -> bool {
    error.is(FsError::AccessDenied)
}
