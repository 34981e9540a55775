//! `stat`, and the details that `ls -l` shows too.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use jiff::Timestamp;
use serde::Serialize;
use tidewater_client::{Client, Error, Id, Kind, Listed, Policies, Special, Timed};
use tidewater_protocol::{Contents, Entry};

use crate::options::Options;
use crate::times::When;
use crate::{output, paths};

/// How long `stat` waits to hear where a file is kept. It outlasts an election.
const HOLDERS_TIMEOUT: Duration = Duration::from_secs(3);

/// Show the attributes of files, directories or symbolic links
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater stat --json /shared/result-7")]
pub struct Stat {
    /// Show what a symbolic link leads to
    #[arg(short = 'L', long)]
    dereference: bool,
    /// Show what was there at that time: RFC 3339, or as in "10m ago"
    #[arg(long, value_name = "TIME")]
    at: Option<When>,
    /// Print {"path", "kind", "size", "id", "mode", "uid", "gid", "mtime", "ctime"}, or for several paths a list of those.
    /// A file that you may read also has "regions": those that hold its bytes now. If that cannot be told, the exit code is 75
    #[arg(long)]
    json: bool,
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
}

impl Stat {
    pub async fn run(self, options: &Options) -> Result<()> {
        let client = options.reader_at(self.at).await?;
        let (mut all, mut unlocated) = (Vec::new(), Ok(()));
        let found = paths::for_each(&self.paths, async |path| {
            let details = self.details(&client, path).await?;
            let mut regions = None;
            if details.summary.kind == names(Kind::File).0 {
                // Its other attributes are worth showing even if its home does not answer.
                let failure = || format!("{}: cannot tell which regions hold it", path.display());
                match holders(&client, path).await.with_context(failure) {
                    Ok(held) => regions = held,
                    Err(error) => unlocated = Err(error),
                }
            }
            all.push(Details { regions, ..details });
            anyhow::Ok(())
        });
        match (found.await, self.json, &all[..]) {
            (Ok(()), true, [only]) => output::json(only),
            (found, true, _) => found.and_then(|()| output::json(&all)),
            (found, false, []) => found,
            (found, false, _) => {
                let paragraphs: Vec<_> = all.iter().map(Details::paragraph).collect();
                output::lines([paragraphs.join("\n\n")]).and(found)
            }
        }?;
        unlocated
    }

    async fn details(&self, client: &Client, path: &Path) -> Result<Details> {
        if self.dereference {
            return Details::with_target(path, client.stat(path).await?, None);
        }
        loop {
            // One lookup gives a link's attributes and its target. Only a directory takes another.
            let Timed { time, value: found } = client.lookup(path).await?;
            if let (Listed::File(stat), Entry::File(file)) = (Listed::from(&found), &found.entry) {
                let target = match &file.contents {
                    Contents::Symlink(target) => Some(&target[..]),
                    _ => None,
                };
                let stat = tidewater_client::Stat::of_file(stat, time);
                return Details::with_target(path, stat, target);
            }
            let stat = client.lstat(path).await?;
            if stat.kind != Kind::Symlink {
                return Details::with_target(path, stat, None);
            }
        }
    }
}

/// The regions that hold a regular file, unless the user may not read it or it has gone.
async fn holders(client: &Client, path: &Path) -> Result<Option<Vec<String>>, Error> {
    let client = client.with_timeout(client.timeout().min(HOLDERS_TIMEOUT));
    let copies = async { Policies::of(&client).copies(&client.find_readable(path).await?).await };
    let name = |region| client.map().region_name(region).into();
    match copies.await {
        Err(Error::FsError(..)) => Ok(None),
        copies => Ok(Some(copies?.held.into_iter().map(name).collect())),
    }
}

#[derive(Serialize)]
pub struct Summary {
    path: String,
    kind: &'static str,
    pub size: u64,
}

impl Summary {
    pub fn new(path: &Path, kind: Kind, size: u64) -> Summary {
        Summary { path: path.display().to_string(), kind: names(kind).0, size }
    }
}

#[derive(Serialize)]
pub struct Details {
    #[serde(flatten)]
    pub summary: Summary,
    id: String,
    mode: String,
    #[serde(skip)]
    pub permissions: String,
    pub uid: u32,
    pub gid: u32,
    pub mtime: Timestamp,
    ctime: Timestamp,
    #[serde(skip_serializing_if = "Option::is_none")]
    target: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    regions: Option<Vec<String>>,
}

impl Details {
    /// Of something that was found in the snapshot `client`.
    pub async fn new(
        client: &Client,
        path: &Path,
        stat: tidewater_client::Stat,
    ) -> Result<Details> {
        let target = match stat.kind {
            Kind::Symlink => Some(client.read_link(path).await?.value),
            _ => None,
        };
        Details::with_target(path, stat, target.as_deref())
    }

    fn with_target(
        path: &Path,
        stat: tidewater_client::Stat,
        target: Option<&[u8]>,
    ) -> Result<Details> {
        let (_, letter) = names(stat.kind);
        Ok(Details {
            summary: Summary::new(path, stat.kind, stat.size),
            id: match stat.id {
                Id::Directory(id) => id.to_string(),
                Id::File(id) => id.to_string(),
            },
            mode: format!("{:04o}", stat.access.mode),
            permissions: format!("{letter}{}", permissions(stat.access.mode)),
            uid: stat.access.uid,
            gid: stat.access.gid,
            mtime: Timestamp::from_nanosecond(stat.times.mtime_ns.into())?,
            ctime: Timestamp::from_nanosecond(stat.ctime.0.into())?,
            target: target.map(|target| String::from_utf8_lossy(target).into_owned()),
            regions: None,
        })
    }

    fn paragraph(&self) -> String {
        let Details { id, mode, uid, gid, mtime, ctime, .. } = self;
        let (Summary { path, kind, size }, arrow) = (&self.summary, self.arrow());
        let regions = self.regions.as_ref().map(|it| format!("\nregions   {}", it.join(",")));
        let regions = regions.unwrap_or_default();
        format!(
            "path      {path}{arrow}\nkind      {kind}\nsize      {size}\nid        {id}\n\
             mode      {mode}\nowner     {uid}:{gid}\nmodified  {mtime}\nchanged   {ctime}{regions}"
        )
    }

    /// What follows the name of a symbolic link.
    pub fn arrow(&self) -> String {
        self.target.as_ref().map_or(String::new(), |target| format!(" -> {target}"))
    }
}

/// What a kind is called in JSON, and its letter in a long listing.
pub fn names(kind: Kind) -> (&'static str, char) {
    match kind {
        Kind::File => ("file", '-'),
        Kind::Directory => ("dir", 'd'),
        Kind::Symlink => ("symlink", 'l'),
        Kind::Special(Special::Fifo) => ("fifo", 'p'),
        Kind::Special(Special::Socket) => ("socket", 's'),
        Kind::Special(Special::CharDevice(_)) => ("char-device", 'c'),
        Kind::Special(Special::BlockDevice(_)) => ("block-device", 'b'),
    }
}

fn permissions(mode: u16) -> String {
    let bits = "rwxrwxrwx".chars().enumerate();
    let mut letters: Vec<_> = bits
        .map(|(index, letter)| if mode & (0o400 >> index) == 0 { '-' } else { letter })
        .collect();
    for (bit, index, letter) in [(0o4000, 2, 's'), (0o2000, 5, 's'), (0o1000, 8, 't')] {
        if mode & bit != 0 {
            letters[index] =
                if letters[index] == 'x' { letter } else { letter.to_ascii_uppercase() };
        }
    }
    letters.into_iter().collect()
}
