//! `sync`.

use std::path::PathBuf;

use anyhow::{Context, Result};

use crate::options::Options;
use crate::output::count;

/// Wait until this region has caught up with the primary
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  tidewater --region west sync --contents\n  tidewater sync --contents /jobs/7"
)]
pub struct Sync {
    /// Also wait until those files' contents are here, for as long as copying makes progress. Files
    /// that no region has any more are not waited for
    #[arg(long)]
    contents: bool,
    /// Instead, wait until the files at or below PATH are whole in a second region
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
            if let lost @ 1.. = client.status().await?.lost_files(client.region()) {
                let files = count(lost as usize, "file");
                eprintln!("Not waited for: {files} that no region has. See `tidewater status`.");
            }
        }
        for path in &self.paths {
            client.sync_replicated(path).await.with_context(|| path.display().to_string())?;
        }
        Ok(())
    }
}
