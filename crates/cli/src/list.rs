//! `ls` and `stat`.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;
use serde::Serialize;
use tidewater_client::{Client, Id, Kind, Listed, No, Special};

use crate::options::Options;
use crate::output;
use crate::times::When;

/// How many entries of a long listing have their details fetched at once.
const PARALLEL_DETAILS: usize = 128;

/// List a directory, as it was at one instant
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tidewater ls -l /shared\n  \
                        tidewater ls -R --at \"10m ago\" --json /jobs")]
pub struct Ls {
    /// Show permissions, owner, size and time of modification
    #[arg(short, conflicts_with = "json")]
    long: bool,
    /// List the whole subtree, all at the same instant
    #[arg(short = 'R', long)]
    recursive: bool,
    /// List what was there at that time: RFC 3339, or as in "10m ago"
    #[arg(long, value_name = "TIME")]
    at: Option<When>,
    /// Print [{"path", "kind", "size"}]
    #[arg(long)]
    json: bool,
    #[arg(default_value = "/")]
    path: PathBuf,
}

/// One line of a listing.
struct Row {
    path: PathBuf,
    listed: Listed,
}

#[derive(Serialize)]
struct Summary {
    path: String,
    kind: &'static str,
    size: u64,
}

impl Ls {
    pub async fn run(self, options: &Options) -> Result<()> {
        let client = options.reader_at(self.at).await?;
        self.print(client).await.with_context(|| self.path.display().to_string())
    }

    async fn print(&self, client: Client) -> Result<()> {
        // The details take further reads, which must see the same tree as the listing.
        let client = if self.long { client.snapshot().await? } else { client };
        let rows = self.rows(&client).await?;
        if self.json {
            return output::json(&rows.iter().map(Row::summary).collect::<Vec<_>>());
        }
        if !self.long {
            return output::lines(rows.iter().map(|row| self.label(row).as_bytes()));
        }
        let described = stream::iter(&rows).map(async |row| {
            let known = match row.listed {
                Listed::File(file) => tidewater_client::Stat::of_file(file, client.seen()),
                Listed::Directory(dir) => client.stat(dir).await?,
            };
            Ok::<_, anyhow::Error>(
                Details::new(&client, &row.path, known).await?.line(self.label(row)),
            )
        });
        output::lines(described.buffered(PARALLEL_DETAILS).try_collect::<Vec<_>>().await?)
    }

    async fn rows(&self, client: &Client) -> tidewater_client::Result<Vec<Row>> {
        let top: PathBuf = Path::new("/").join(&self.path).components().collect();
        let row = |below: &[u8], listed| Row { path: top.join(OsStr::from_bytes(below)), listed };
        let rows = if self.recursive {
            let tree = client.list_tree(&self.path).await;
            tree.map(|tree| tree.value.into_iter().map(|it| row(&it.path, it.listed)).collect())
        } else {
            let entries = client.list(&self.path).await.map(|listing| listing.entries.into_iter());
            entries.map(|all| all.map(|(name, listed)| row(name.as_bytes(), listed)).collect())
        };
        match rows {
            Err(error) if error.is(No::NotDirectory) => {
                let listed = Listed::from(&client.lookup(&self.path).await?.value);
                Ok(vec![Row { path: top, listed }])
            }
            rows => rows,
        }
    }

    fn label<'a>(&self, row: &'a Row) -> &'a OsStr {
        row.path.file_name().filter(|_| !self.recursive).unwrap_or(row.path.as_os_str())
    }
}

impl Row {
    fn summary(&self) -> Summary {
        let (kind, size) = match self.listed {
            Listed::Directory(_) => (Kind::Directory, 0),
            Listed::File(file) => (file.kind, file.size),
        };
        Summary { path: self.path.display().to_string(), kind: names(kind).0, size }
    }
}

/// Show the attributes of a file, a directory or a symbolic link
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater stat --json /shared/result-7")]
pub struct Stat {
    /// Show what a symbolic link leads to
    #[arg(short = 'L', long)]
    dereference: bool,
    /// Show what was there at that time: RFC 3339, or as in "10m ago"
    #[arg(long, value_name = "TIME")]
    at: Option<When>,
    /// Print {"path", "kind", "size", "id", "mode", "uid", "gid", "mtime", "ctime"}
    #[arg(long)]
    json: bool,
    path: PathBuf,
}

impl Stat {
    pub async fn run(self, options: &Options) -> Result<()> {
        let client = options.reader_at(self.at).await?;
        let details = self.details(&client).await;
        let details = details.with_context(|| self.path.display().to_string())?;
        if self.json {
            return output::json(&details);
        }
        let Details { summary, id, mode, uid, gid, mtime, ctime, target, .. } = details;
        let Summary { path, kind, size } = summary;
        output::lines([
            format!("path      {path}{}", target.map_or(String::new(), |to| format!(" -> {to}"))),
            format!("kind      {kind}\nsize      {size}\nid        {id}\nmode      {mode}"),
            format!("owner     {uid}:{gid}\nmodified  {mtime}\nchanged   {ctime}"),
        ])
    }

    async fn details(&self, client: &Client) -> Result<Details> {
        let stat = match self.dereference {
            true => client.stat(&self.path).await?,
            false => client.lstat(&self.path).await?,
        };
        Details::new(&client.at(stat.as_of), &self.path, stat).await
    }
}

#[derive(Serialize)]
struct Details {
    #[serde(flatten)]
    summary: Summary,
    id: String,
    mode: String,
    #[serde(skip)]
    permissions: String,
    uid: u32,
    gid: u32,
    mtime: Timestamp,
    ctime: Timestamp,
    #[serde(skip_serializing_if = "Option::is_none")]
    target: Option<String>,
}

impl Details {
    async fn new(client: &Client, path: &Path, stat: tidewater_client::Stat) -> Result<Details> {
        let target = match stat.kind {
            Kind::Symlink => Some(client.read_link(path).await?.value),
            _ => None,
        };
        let (kind, letter) = names(stat.kind);
        Ok(Details {
            summary: Summary { path: path.display().to_string(), kind, size: stat.size },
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
            target: target.map(|target| String::from_utf8_lossy(&target).into_owned()),
        })
    }

    fn line(&self, label: &OsStr) -> Vec<u8> {
        let Details { permissions, uid, gid, mtime, summary: Summary { size, .. }, .. } = self;
        let before = format!("{permissions} {uid:5} {gid:5} {size:12} {mtime:.0} ");
        let after = self.target.as_ref().map_or(String::new(), |target| format!(" -> {target}"));
        [before.as_bytes(), label.as_bytes(), after.as_bytes()].concat()
    }
}

/// What a kind is called in JSON, and its letter in a long listing.
fn names(kind: Kind) -> (&'static str, char) {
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
