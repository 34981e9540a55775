//! `sync`.

use anyhow::Result;

use crate::options::Options;

/// Wait until this region has caught up with the primary
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater --region west sync --contents")]
pub struct Sync {
    /// Also wait until those files' contents are here, for as long as copying makes progress
    #[arg(long)]
    contents: bool,
}

impl Sync {
    pub async fn run(self, options: &Options) -> Result<()> {
        let client = options.reader().await?;
        match self.contents {
            true => client.sync_contents().await?,
            false => client.sync().await?,
        };
        Ok(())
    }
}
