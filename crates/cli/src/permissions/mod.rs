//! `chmod` and `chown`.

mod mode;
mod tree;

use std::path::{Path, PathBuf};

use anyhow::Result;
use tidewater_client::{Change, Client, Error, Kind, User, umask};

use self::mode::Mode;
pub use self::mode::octal_mode;
use crate::options::Options;
use crate::{accounts, paths};

/// Set permission bits
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tidewater chmod 1777 /shared\n  \
                        tidewater chmod -R g+rX,o= /jobs/7")]
pub struct Chmod {
    /// Also change all that is below each directory. Symbolic links there are passed over, and directories keep their set-gid bit but for g-s
    #[arg(short = 'R', long)]
    recursive: bool,
    /// The bits in octal, or a change to them such as u+w or go=rX
    #[arg(allow_hyphen_values = true)]
    mode: Mode,
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
}

impl Chmod {
    pub async fn run(self, options: &Options) -> Result<()> {
        Edit::Mode(self.mode, umask()).run(options, &self.paths, self.recursive).await
    }
}

/// Set the owner, the group, or both
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tidewater chown 1000:100 /home/alice\n  \
                        tidewater chown -R alice:research /jobs/7")]
pub struct Chown {
    /// Also change all that is below each directory. Symbolic links are changed, not followed
    #[arg(short = 'R', long)]
    recursive: bool,
    /// USER, USER:GROUP or :GROUP, as numbers or as this machine's names. NAME: sets that user's own group too
    #[arg(value_parser = owner)]
    owner: Change,
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
}

fn owner(text: &str) -> Result<Change> {
    let (user, group) = text.split_once(':').unwrap_or((text, ""));
    if text.ends_with(':') && group.is_empty() && user.parse::<u32>().is_err() {
        let User { uid, gid, .. } = accounts::user(user)?;
        return Ok(Change { uid: Some(uid), gid: Some(gid), ..Change::default() });
    }
    Ok(Change {
        uid: (!user.is_empty()).then(|| accounts::uid(user)).transpose()?,
        gid: (!group.is_empty()).then(|| accounts::gid(group)).transpose()?,
        ..Change::default()
    })
}

impl Chown {
    pub async fn run(self, options: &Options) -> Result<()> {
        Edit::Owner(self.owner).run(options, &self.paths, self.recursive).await
    }
}

/// What either command does to each file.
enum Edit {
    /// With the umask.
    Mode(Mode, u16),
    Owner(Change),
}

impl Edit {
    async fn run(&self, options: &Options, tops: &[PathBuf], recursive: bool) -> Result<()> {
        let command = async |client: &Client| match recursive {
            true => tree::edit(client, self, tops).await,
            false => paths::for_each(tops, async |path| self.apply(client, path).await).await,
        };
        options.write(command).await
    }

    /// Changes what `path` leads to.
    async fn apply(&self, client: &Client, path: &Path) -> Result<(), Error> {
        let change = if let Edit::Mode(Mode::Symbolic(_), _) = self {
            client.catch_up().await?;
            let stat = client.stat(path).await.map_err(Error::before_write)?;
            self.change_of(stat.kind, stat.access.mode)
        } else {
            self.change_of(Kind::File, 0)
        };
        client.change(path, change).await.map(drop)
    }

    fn change_of(&self, kind: Kind, old_mode: u16) -> Change {
        match self {
            Edit::Mode(mode, umask) => {
                let mode = mode.applied_to(old_mode, kind == Kind::Directory, *umask);
                Change { mode: Some(mode), ..Change::default() }
            }
            Edit::Owner(change) => *change,
        }
    }

    /// A link has an owner, but its mode means nothing.
    fn applies_to_links(&self) -> bool {
        matches!(self, Edit::Owner(_))
    }
}
