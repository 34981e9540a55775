//! Writes a local tree, from a cluster or from a backup. Run again, it writes only what differs.
//!
//! It keeps no state of its own. A file gets its name once its bytes and its attributes are on the disk, so a file that has
//! its original's size and time of modification is whole.

use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use rustix::fs::FileType;
use tidewater_client::{Name, User, user_of_process};
use tidewater_protocol::{self as protocol, Access};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

use super::directory::{Filled, LocalDir};
use super::links::{FirstCopy, HardLinks};
use super::node::{Draft, Identity, Node};
use super::target::{Done, Target, file_type_of};
use crate::process::stop_signal;
use crate::transfer::attributes::Attributes;
use crate::transfer::report::Report;
use crate::transfer::{ByteBudget, local_io};

pub struct LocalTree {
    local: PathBuf,
    top: OnceLock<Arc<Node>>,
    user: User,
    verifies: bool,
    report: Arc<Report>,
    links: HardLinks,
    budget: ByteBudget,
    filled: UnboundedSender<Filled>,
}

impl LocalTree {
    /// Has `fill` write the tree at `local`, and shows the progress. It ends once all is on the disk, or at a signal.
    /// If it `verifies`, a file that looks unchanged has its bytes compared.
    pub async fn write(
        local: &Path,
        verifies: bool,
        report: &Arc<Report>,
        fill: impl AsyncFnOnce(Arc<LocalTree>) -> Result<()>,
    ) -> Result<()> {
        let (filled, mut to_finish) = unbounded_channel::<Filled>();
        let tree = Arc::new(LocalTree {
            local: local.into(),
            top: OnceLock::new(),
            user: user_of_process(),
            verifies,
            report: report.clone(),
            links: HardLinks::default(),
            budget: ByteBudget::default(),
            filled,
        });
        let filling = async move {
            fill(tree.clone()).await?;
            Ok(tree.top.get().map(|top| File::open(top.path())).transpose()?)
        };
        let finishing = async {
            let mut batch = Vec::new();
            while to_finish.recv_many(&mut batch, usize::MAX).await > 0 {
                let (batch, report) = (std::mem::take(&mut batch), report.clone());
                let finish = move || Ok(batch.into_iter().try_for_each(|it| it.finish(&report)));
                local_io(finish).await??;
            }
            anyhow::Ok(())
        };
        let writing = async {
            let (top, ()) = tokio::try_join!(filling, finishing)?;
            local_io(move || top.map_or(Ok(()), |top| Ok(rustix::fs::syncfs(top)?))).await
        };
        tokio::select! {
            written = writing => written,
            exit = stop_signal()? => Err(exit.into()),
            never = report.show_progress() => never,
        }
    }

    /// Finds or makes the tree's top, as the copy of the directory `shown`.
    pub async fn top(&self, shown: &Path, original: Attributes) -> Result<Arc<LocalDir>> {
        let local = self.local.clone();
        let top = self.fill(shown, original, move || LocalDir::top(&local)).await;
        let top = top.with_context(|| self.local.display().to_string())?;
        _ = self.top.set(top.node.clone());
        Ok(top)
    }

    /// In place of a top: the directory and the name that the copy of one file is to have.
    pub async fn place_of_lone_file(
        &self,
        original: &protocol::File,
    ) -> Result<(Arc<LocalDir>, Name)> {
        let local = std::path::absolute(&self.local)?;
        let (Some(parent), Some(name)) = (local.parent(), local.file_name()) else {
            bail!("{} cannot be a file", local.display());
        };
        let parent = LocalDir::named(parent).with_context(|| parent.display().to_string())?;
        // Whoever names /dev/null or /dev/stdout does not mean to have it replaced.
        if let Some(there) = parent.node.child(name)? {
            let found = FileType::from_raw_mode(there.0.metadata()?.mode());
            ensure!(
                found.is_file() || found.is_dir() || found == file_type_of(&original.contents)?,
                "{} is no regular file, and is not replaced",
                local.display()
            );
        }
        _ = self.top.set(parent.node.clone());
        Ok((Arc::new(parent), Name::new(name.as_bytes())?))
    }

    /// Finds or makes a directory, or reports why not. It gets its attributes once it and all below it are dropped.
    pub async fn directory(
        &self,
        (parent, name): (&Arc<LocalDir>, &Name),
        shown: &Path,
        original: Attributes,
    ) -> Result<Option<Arc<LocalDir>>> {
        let (parent, name) = (parent.clone(), OsStr::from_bytes(name.as_bytes()).to_owned());
        self.judge(shown, self.fill(shown, original, move || parent.child(&name)).await)
    }

    async fn fill(
        &self,
        shown: &Path,
        original: Attributes,
        open: impl FnOnce() -> io::Result<LocalDir> + Send + 'static,
    ) -> Result<Arc<LocalDir>> {
        let (shown, wanted) = (shown.to_owned(), self.wanted(original, true));
        let filled = self.filled.clone();
        local_io(move || open()?.fill(shown, wanted, filled)).await
    }

    fn wanted(&self, mut original: Attributes, is_directory: bool) -> Attributes {
        if !self.user.is_root() {
            original.give_to(&self.user, is_directory);
        }
        original
    }

    /// Reports an error that is about one entry, and returns one that every other entry would meet too.
    pub fn judge<T>(&self, shown: &Path, result: Result<T>) -> Result<Option<T>> {
        use ErrorKind::{QuotaExceeded, ReadOnlyFilesystem, StorageFull};
        let error = match result {
            Ok(value) => return Ok(Some(value)),
            Err(error) => error,
        };
        match error.downcast_ref().map(io::Error::kind) {
            Some(StorageFull | QuotaExceeded | ReadOnlyFilesystem) => {
                Err(error.context(self.local.display().to_string()))
            }
            _ => self.report.fail(shown, &error).map(|()| None),
        }
    }

    /// Brings the copy of `original` up to date, with that `access`, or reports why not. It calls `read` only if it needs the bytes.
    pub async fn file<S: Stream<Item = Result<Bytes>>>(
        &self,
        (parent, name): (&LocalDir, &Name),
        shown: &Path,
        (original, access): (&protocol::File, Access),
        read: impl Fn() -> S,
    ) -> Result<()> {
        let attributes =
            Attributes::new(original.access, original.times, original.xattrs.clone()).with(access);
        let target = Arc::new(Target {
            directory: parent.node.clone(),
            name: OsStr::from_bytes(name.as_bytes()).into(),
            size: original.size(),
            contents: original.contents.clone(),
            wanted: self.wanted(attributes, false),
        });
        let updated = match original.link {
            None => self.update(&target, |_| false, read).await,
            Some(_) => self.update_link(&target, parent, original, read).await,
        };
        let Some(done) = self.judge(shown, updated)? else { return Ok(()) };
        parent.note_copied(&target.name);
        self.report.count(shown, done.outcome, &done.not_kept)
    }

    async fn update_link<S: Stream<Item = Result<Bytes>>>(
        &self,
        target: &Arc<Target>,
        parent: &LocalDir,
        original: &protocol::File,
        read: impl Fn() -> S,
    ) -> Result<Done> {
        let inode = original.inode().number();
        let mut turn = self.links.turn(inode).await;
        let mut why_split = turn.is_none().then(|| "there are too many".to_owned());
        if let (Some(Some(first)), Some(top)) = (turn.as_deref().cloned(), self.top.get().cloned())
        {
            let target = target.clone();
            match local_io(move || target.link(&first, &top)).await {
                Ok(done) => return Ok(done),
                Err(error) => why_split = Some(error.to_string()),
            }
        }
        let may_share = |copy| why_split.is_none() && self.links.claim(copy, inode);
        let mut done = self.update(target, may_share, read).await?;
        done.not_kept.extend(why_split.map(|why| format!("its hard links: {why}")));
        if let Some(first) = &mut turn {
            let below = parent.below.join(&target.name);
            **first = Some(FirstCopy { below, identity: done.identity });
        }
        Ok(done)
    }

    /// A local file with several names is kept only if it `may_share` them.
    async fn update<S: Stream<Item = Result<Bytes>>>(
        &self,
        target: &Arc<Target>,
        may_share: impl FnOnce(Identity) -> bool,
        read: impl Fn() -> S,
    ) -> Result<Done> {
        let is_regular = target.file_type()? == FileType::RegularFile;
        let own = target.clone();
        if let Some((copy, shared)) = local_io(move || own.likely_copy()).await?
            && shared.is_none_or(may_share)
            && (!(self.verifies && is_regular)
                || self.has_bytes(&copy, target.size, read()).await?)
        {
            let target = target.clone();
            return local_io(move || target.amend(&copy)).await;
        }
        let target = target.clone();
        if !is_regular {
            return local_io(move || target.make_node()).await;
        }
        let _share = self.budget.share(target.size).await?;
        let directory = target.directory.clone();
        let create =
            |path: &Path| File::options().write(true).create_new(true).mode(0o600).open(path);
        let begin = move || {
            let (draft, node) = Draft::new(&directory, |path| create(path).map(Node))?;
            node.drop_named_nfs4_rights().map(|()| (draft, node.0))
        };
        let (draft, mut file) = local_io(begin).await?;
        let (mut pieces, mut written) = (pin!(read()), 0);
        while let Some(bytes) = pieces.try_next().await? {
            written += bytes.len() as u64;
            self.report.bar().inc(bytes.len() as u64);
            file = local_io(move || file.write_all(&bytes).map(|()| file)).await?;
        }
        ensure!(written == target.size, "it has {} bytes, and {written} were read", target.size);
        local_io(move || target.publish(draft, &Node(file))).await
    }

    async fn has_bytes(
        &self,
        copy: &Node,
        size: u64,
        original: impl Stream<Item = Result<Bytes>>,
    ) -> Result<bool> {
        let _share = self.budget.share(size).await?;
        let (mut pieces, path) = (pin!(original), copy.path());
        // Whatever keeps the copy from being read, a new one mends it.
        let Ok(mut file) = local_io(move || File::open(path)).await else { return Ok(false) };
        while let Some(bytes) = pieces.try_next().await? {
            self.report.bar().inc(bytes.len() as u64);
            let compare = move || {
                let mut found = vec![0; bytes.len()];
                Ok((file.read_exact(&mut found).is_ok() && found == bytes).then_some(file))
            };
            let Some(same) = local_io(compare).await? else { return Ok(false) };
            file = same;
        }
        Ok(true)
    }
}
