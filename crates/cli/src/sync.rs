//! `sync`.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, bail};

use crate::exit::{Exit, complain};
use crate::options::Options;
use crate::output::count;

/// Wait until this region has caught up with the primary
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  tidewater --region west sync --contents\n  tidewater sync --contents /jobs/7"
)]
pub struct Sync {
    /// Also wait until those files' contents are here, for as long as copying makes progress. Files
    /// that no region has any more, or that a policy keeps elsewhere, are not waited for
    #[arg(long)]
    contents: bool,
    /// Instead, wait until the files at or below PATH are whole in a second region, and in all that
    /// their policy wants. It names the files that a policy keeps in one region, and then fails
    #[arg(requires = "contents", value_name = "PATH")]
    paths: Vec<PathBuf>,
}

impl Sync {
    pub async fn run(self, options: &Options) -> Result<()> {
        let client = options.reader().await?;
        if !self.contents {
            client.sync().await?;
        } else if self.paths.is_empty() {
            client.sync_contents().await?;
            let status = client.status().await?;
            // A file that a policy keeps only here has no copy queued, so only its spans are known to be lost.
            let spans =
                status.storage.get(usize::from(client.region().0)).map_or(0, |it| it.lost_spans);
            let lost = match status.lost_files(client.region()) {
                0 => (spans > 0).then(|| format!("the files of {}", count(spans as usize, "span"))),
                files => Some(count(files as usize, "file")),
            };
            if let Some(lost) = lost {
                eprintln!("Not waited for: {lost} that no region has. See `tidewater status`.");
            }
        }
        let mut lone = Vec::new();
        for top in &self.paths {
            let synced = client.sync_all_but_lone(top).await;
            for path in synced.with_context(|| top.display().to_string())?.value {
                lone.push(if path.is_empty() {
                    top.clone()
                } else {
                    top.join(OsStr::from_bytes(&path))
                });
            }
        }
        // Scripts delete a source once this has succeeded.
        for path in &lone {
            complain(&anyhow!("{}: a policy keeps it in one region only", path.display()));
        }
        if !lone.is_empty() {
            bail!(Exit::no(format!("no second region has {}", count(lone.len(), "file"))));
        }
        Ok(())
    }
}
