//! `ls`.

use std::cmp::Reverse;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use tidewater_client::{Client, Error, FsError, Id, Kind, Listed, Stat};

use crate::options::Options;
use crate::output::{self, Sizes};
use crate::paths::{Refusals, absolute};
use crate::stat::{Details, Summary};
use crate::times::When;

/// How many entries of a long listing have their details fetched at once.
const PARALLEL_DETAILS: usize = 128;

/// List directories, each as it was at one instant
#[derive(clap::Args)]
#[command(disable_help_flag = true)]
#[command(after_help = "Examples:\n  tidewater ls -lht /shared\n  \
                        tidewater ls -R --at \"10m ago\" --json /jobs")]
pub struct Ls {
    /// Show permissions, owner, size and time of modification
    #[arg(short, conflicts_with = "json")]
    long: bool,
    /// List the whole subtree, all at the same instant
    #[arg(short = 'R', long)]
    recursive: bool,
    /// List directories themselves, not what is in them
    #[arg(short, long, conflicts_with = "recursive")]
    directory: bool,
    /// Sort by time of modification, the newest first
    #[arg(short = 't', overrides_with = "by_size")]
    by_time: bool,
    /// Sort by size, the largest first
    #[arg(short = 'S')]
    by_size: bool,
    /// Reverse the order
    #[arg(short, long)]
    reverse: bool,
    /// Changes nothing: no name is ever hidden, and each has a line of its own
    #[arg(short = 'a', long = "all", short_aliases = ['A', '1'], action = clap::ArgAction::Count)]
    _all: u8,
    /// List what was there at that time: RFC 3339, or as in "10m ago"
    #[arg(long, value_name = "TIME")]
    at: Option<When>,
    /// Print [{"path", "kind", "size"}]
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    sizes: Sizes,
    #[arg(default_value = "/", value_name = "PATH")]
    paths: Vec<PathBuf>,
}

/// One line of a listing.
struct Row {
    path: PathBuf,
    listed: Listed,
    /// Fetched only if they are shown or sorted by.
    details: Option<Box<Details>>,
}

/// What is listed together: the paths that stand for themselves, or what is in one directory.
struct Section {
    dir: Option<PathBuf>,
    rows: Vec<Row>,
}

impl Ls {
    pub async fn run(self, options: &Options) -> Result<()> {
        let client = options.reader_at(self.at).await?;
        // Further reads must see the same tree as the first.
        let reads_again = self.long || self.by_time || self.paths.len() > 1;
        let client = if reads_again { client.snapshot().await? } else { client };
        let mut refusals = Refusals::default();
        let mut sections = vec![Section { dir: None, rows: Vec::new() }];
        for path in &self.paths {
            match refusals.note(path, self.section(&client, path).await)? {
                Some(Section { dir: None, rows }) => sections[0].rows.extend(rows),
                section => sections.extend(section),
            }
        }
        sections.retain(|section| section.dir.is_some() || !section.rows.is_empty());
        sections.iter_mut().for_each(|section| self.sort(&mut section.rows));
        if self.json {
            refusals.end()?;
            let rows = sections.iter().flat_map(|section| &section.rows);
            return output::json(&rows.map(Row::summary).collect::<Vec<_>>());
        }
        for (index, section) in sections.iter().enumerate() {
            self.print(section, index == 0)?;
        }
        refusals.end()
    }

    async fn section(&self, client: &Client, path: &Path) -> Result<Section> {
        let top = absolute(path);
        let within = if self.directory {
            Err(FsError::NotDirectory.into())
        } else {
            self.within(client, path).await
        };
        let mut section = match within {
            // A link that leads nowhere is listed itself. What has taken the name since is not.
            Err(error @ Error::FsError(FsError::NotFound | FsError::SymlinkLoop, time)) => {
                let found = client.lookup(path).await.ok().filter(|it| it.value.since <= time);
                match found.map(|it| Listed::from(&it.value)) {
                    Some(listed @ Listed::File(_)) => {
                        Section { dir: None, rows: vec![Row { path: top, listed, details: None }] }
                    }
                    _ => return Err(error.into()),
                }
            }
            Err(error) if error.is(FsError::NotDirectory) => {
                let listed = match client.lstat(path).await?.id {
                    Id::Directory(dir) => Listed::Directory(dir),
                    Id::File(_) => Listed::from(&client.lookup(path).await?.value),
                };
                Section { dir: None, rows: vec![Row { path: top, listed, details: None }] }
            }
            rows => Section { dir: Some(top), rows: rows? },
        };
        if self.long || self.by_time {
            let fetches = stream::iter(&mut section.rows).map(|row| row.fetch_details(client));
            fetches.buffer_unordered(PARALLEL_DETAILS).try_collect::<()>().await?;
        }
        Ok(section)
    }

    async fn within(&self, client: &Client, path: &Path) -> tidewater_client::Result<Vec<Row>> {
        let top = absolute(path);
        let row = |below: &[u8], listed| Row {
            path: top.join(OsStr::from_bytes(below)),
            listed,
            details: None,
        };
        Ok(if self.recursive {
            let tree = client.list_tree(path).await?.value;
            tree.into_iter().map(|it| row(&it.path, it.listed)).collect()
        } else {
            let entries = client.list(path).await?.entries;
            entries.into_iter().map(|(name, listed)| row(name.as_bytes(), listed)).collect()
        })
    }

    fn sort(&self, rows: &mut [Row]) {
        if self.by_time {
            rows.sort_by_key(|row| Reverse(row.details.as_ref().map(|details| details.mtime)));
        } else if self.by_size {
            rows.sort_by_key(|row| Reverse(row.kind_and_size().1));
        }
        if self.reverse {
            rows.reverse();
        }
    }

    fn print(&self, Section { dir, rows }: &Section, is_first: bool) -> Result<()> {
        if let Some(dir) = dir.as_ref().filter(|_| self.paths.len() > 1 && !self.recursive) {
            output::lines([format!("{}{}:", if is_first { "" } else { "\n" }, dir.display())])?;
        }
        let numbers = |it: &Details| {
            [it.uid.to_string(), it.gid.to_string(), self.sizes.show(it.summary.size)]
        };
        let all = rows.iter().filter_map(|row| row.details.as_deref()).map(numbers);
        let [uids, gids, sizes] = all.fold([0; 3], |widths, cells| {
            std::array::from_fn(|at| widths[at].max(cells[at].len()))
        });
        output::lines(rows.iter().map(|row| {
            let name = row.path.file_name().filter(|_| dir.is_some() && !self.recursive);
            let name = name.unwrap_or(row.path.as_os_str()).as_bytes();
            let Some(details) = row.details.as_deref().filter(|_| self.long) else {
                return name.to_vec();
            };
            let ([uid, gid, size], Details { permissions, mtime, .. }) =
                (numbers(details), details);
            let before =
                format!("{permissions} {uid:>uids$} {gid:>gids$} {size:>sizes$} {mtime:.0} ");
            [before.as_bytes(), name, details.arrow().as_bytes()].concat()
        }))
    }
}

impl Row {
    async fn fetch_details(&mut self, client: &Client) -> Result<()> {
        let stat = match self.listed {
            Listed::File(file) => Stat::of_file(file, client.seen()),
            Listed::Directory(dir) => client.stat(dir).await?,
        };
        self.details = Some(Box::new(Details::new(client, &self.path, stat).await?));
        Ok(())
    }

    fn kind_and_size(&self) -> (Kind, u64) {
        match self.listed {
            Listed::Directory(_) => (Kind::Directory, 0),
            Listed::File(file) => (file.kind, file.size),
        }
    }

    fn summary(&self) -> Summary {
        let (kind, size) = self.kind_and_size();
        Summary::new(&self.path, kind, size)
    }
}
