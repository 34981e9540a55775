//! `placement`.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use tidewater_client::Client;
use tidewater_protocol::placement::Placement as Choice;
use tidewater_protocol::read::Listed;

use crate::options::Options;
use crate::{output, paths};

/// Show or set whether the files that are written in a directory go to flash
///
/// `auto` puts them on flash until newer files need the room, `flash` keeps them there, and `spinning` never
/// uses it. New directories inherit this. Files that are there already stay where they are. On a mount it
/// is the extended attribute user.tidewater.placement.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tidewater placement /archive\n  \
                        tidewater placement -R --set spinning /archive")]
pub struct Placement {
    /// Set it: auto, flash or spinning
    #[arg(long, value_name = "PLACEMENT")]
    set: Option<Choice>,
    /// Set it on the directories below too
    #[arg(short = 'R', long, requires = "set")]
    recursive: bool,
    #[arg(required = true, value_name = "DIRECTORY")]
    paths: Vec<PathBuf>,
}

impl Placement {
    pub async fn run(self, options: &Options) -> Result<()> {
        let Some(choice) = self.set else {
            let (client, lines) = (options.reader().await?, std::cell::RefCell::new(Vec::new()));
            let show = async |path: &Path| -> tidewater_client::Result<()> {
                let choice = Choice::of(&client.xattrs(path.join("")).await?.value);
                lines.borrow_mut().push(format!("{choice}\t{}", path.display()));
                Ok(())
            };
            let shown = paths::for_each(&self.paths, show).await;
            return output::lines(lines.take()).and(shown);
        };
        let client = options.writer().await?;
        paths::for_each(&self.paths, async |path| self.set(&client, path, choice).await).await
    }

    async fn set(
        &self,
        client: &Client,
        top: &Path,
        choice: Choice,
    ) -> tidewater_client::Result<()> {
        // With a slash at its end, a path leads only to a directory.
        let mut left = vec![top.join("")];
        while let Some(dir) = left.pop() {
            client.change_xattr(dir.as_path(), None, choice.as_change()).await?;
            if self.recursive {
                let entries = client.list(dir.as_path()).await?.entries.into_iter();
                let dirs = entries.filter(|(_, it)| matches!(it, Listed::Directory(_)));
                left.extend(dirs.map(|(name, _)| dir.join(OsStr::from_bytes(name.as_bytes()))));
            }
        }
        Ok(())
    }
}
