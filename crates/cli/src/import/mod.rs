//! `tidewater import`: copies a local tree in with its owners, permissions, times and attributes.
//!
//! It keeps no state of its own. A file is saved together with its attributes, in one step, so a file
//! that has its source's size and time of modification is whole, and a second run skips it.
//!
//! One thread walks the source ([`walk`]) and hands each entry to a task ([`entries`]). Both sides are
//! reached from their directory, by descriptor or by id, so no symbolic link is followed on either.

pub mod acl;
mod entries;
mod links;
mod losses;
mod source;
mod walk;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use futures::{StreamExt, stream};
use tidewater_bench::Part;
use tidewater_client::{Client, Error, umask};

use self::entries::Importer;
use self::walk::Walk;
use crate::exit::Exit;
use crate::options::Options;
use crate::transfer::report::Report;
use crate::transfer::worse;

/// The most entries that are worked on at once. Each may hold two descriptors. From 100 ms away this
/// allows 10,000 small files a second.
const PARALLEL_ENTRIES: usize = 1024;

/// Copy a tree in with its owners, permissions, times and attributes. Run again, it copies only what is missing or changed
///
/// PATH becomes a copy of LOCAL. A file counts as changed if its size or its time of modification differs, and is then
/// replaced. What is only in PATH stays. The command ends with a list of what it could not keep, and exits with 1 if an
/// entry could not be copied at all. Keeping other users' files as theirs takes root's rights.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tidewater import /mnt/nfs/projects /projects\n  \
                        tidewater import /mnt/nfs/projects /projects --part 3/16\n  \
                        tidewater import /mnt/nfs/projects /projects --verify")]
pub struct Import {
    /// A local directory or file
    local: PathBuf,
    /// What it is to be called in the cluster
    path: PathBuf,
    /// Copy only this share of the files, so that N machines can import one tree together
    #[arg(long, value_name = "I/N")]
    part: Option<Part>,
    /// Read each file back and compare its bytes. An earlier copy that differs is copied again
    #[arg(long)]
    verify: bool,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

impl Import {
    pub async fn run(self, options: &Options) -> Result<()> {
        let walk = Walk::new(&self.local, self.part.unwrap_or(Part::WHOLE));
        let walk = walk.with_context(|| self.local.display().to_string())?;
        let report = Arc::new(Report::new("imported")?);
        let ended = options.write(async |client| self.import(client, walk, &report).await).await;
        report.print(self.json)?;
        ended?;
        match report.failed() {
            0 => Ok(()),
            count => bail!(Exit::no(format!("{count} of the entries could not be imported"))),
        }
    }

    async fn import(&self, client: &Client, walk: Walk, report: &Arc<Report>) -> Result<()> {
        let shown = || self.path.display().to_string();
        // What is skipped is decided by reads, which must not be of this region's past.
        client.sync().await.map_err(Error::before_write).with_context(shown)?;
        if let Some(parent) = self.path.parent().filter(|it| it.file_name().is_some())
            && client.stat(parent).await.is_err()
        {
            client.make_dir_all(parent, 0o777 & !umask()).await.with_context(shown)?;
        }
        let importer = Arc::new(Importer::new(
            client,
            &self.path,
            self.verify,
            self.part.is_some(),
            report.clone(),
        ));
        let (sender, mut steps) = tokio::sync::mpsc::channel(PARALLEL_ENTRIES);
        std::thread::spawn(move || walk.run(&sender));
        let steps = stream::poll_fn(|context| steps.poll_recv(context));
        let running = steps
            .take_while(|_| std::future::ready(!importer.has_stopped()))
            .map(|step| client.env().spawn_owned(importer.clone().take(step)));
        // What is under way is finished after an error too: a write that is dropped may still take effect.
        let ends = running.buffer_unordered(PARALLEL_ENTRIES);
        let error = ends.filter_map(async |end| end.err()).fold(None, async |first, next| {
            Some(if let Some(first) = first { worse(first, next) } else { next })
        });
        tokio::select! {
            error = error => error.map_or(Ok(()), Err),
            never = report.show_progress() => never,
        }
    }
}
