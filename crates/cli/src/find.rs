//! `find`.

use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use clap::builder::{OsStringValueParser, TypedValueParser};
use futures::{StreamExt, stream};
use serde::Serialize;
use tidewater_client::when::parse_duration;
use tidewater_client::{Client, Date, Id, Kind, Listed, Stat, Time};

use crate::accounts;
use crate::options::Options;
use crate::output::{self, ExactPath};
use crate::paths::{Refusals, absolute};
use crate::pattern::Pattern;
use crate::times::When;
use crate::tree_walk::TreeWalk;

/// How many directories have their owner and times fetched at once.
const PARALLEL_STATS: usize = 128;

/// Print the paths at and below a directory that pass every test, all as of one instant
///
/// They come in no order, but each directory comes before what it holds. No symbolic link is followed.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  tidewater find /runs --name '*.ckpt' --older 30d --type f\n  \
                        tidewater find /scratch --larger 10GiB --print0 | xargs -0 tidewater ls -l"
)]
pub struct Find {
    /// The last name matches this, with *, ? and [a-z] as in a shell
    #[arg(long, value_name = "GLOB", value_parser = OsStringValueParser::new().try_map(Pattern::new))]
    name: Option<Pattern>,
    /// It is a file, a directory or a symbolic link
    #[arg(long = "type", value_name = "TYPE")]
    kind: Option<Type>,
    /// It was last modified longer ago than this, as in 30d, or before this time in RFC 3339
    #[arg(long, value_name = "TIME", value_parser = age)]
    older: Option<When>,
    /// It was modified since then
    #[arg(long, value_name = "TIME", value_parser = age)]
    newer: Option<When>,
    /// It has more bytes than this, as in 100 or 2GiB. A directory has none
    #[arg(long, value_name = "SIZE")]
    larger: Option<ByteSize>,
    /// It has fewer
    #[arg(long, value_name = "SIZE")]
    smaller: Option<ByteSize>,
    /// This user owns it
    #[arg(long, value_name = "NAME", value_parser = accounts::uid)]
    user: Option<u32>,
    /// Search what was there at that time: RFC 3339, or as in "10m ago"
    #[arg(long, value_name = "TIME")]
    at: Option<When>,
    /// End each path with a zero byte, for `xargs -0`
    #[arg(long, conflicts_with = "json")]
    print0: bool,
    /// Print [{"path", "kind", "size"}]
    #[arg(long)]
    json: bool,
    #[arg(default_value = "/", value_name = "PATH")]
    paths: Vec<PathBuf>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Type {
    F,
    D,
    L,
}

fn age(text: &str) -> Result<When, &'static str> {
    let ago: Result<Duration, _> = parse_duration(text);
    ago.map(When::Ago).or_else(|expected| text.parse().or(Err(expected)))
}

#[derive(Serialize)]
struct Match {
    #[serde(flatten)]
    path: ExactPath,
    kind: &'static str,
    size: u64,
}

/// One run of the command.
struct Search<'a> {
    tests: &'a Find,
    snapshot: Client,
    today: Date,
    refusals: Refusals,
    printed: usize,
}

impl Find {
    pub async fn run(self, options: &Options) -> Result<()> {
        let snapshot = options.reader_at(self.at).await?.snapshot().await?;
        let (today, refusals) = (snapshot.date(), Refusals::default());
        let mut search = Search { tests: &self, snapshot, today, refusals, printed: 0 };
        for path in &self.paths {
            search.below(path).await?;
        }
        // After any other error the list stays open, so that no script takes it for whole.
        if self.json {
            output::lines([if search.printed == 0 { "[]" } else { "\n]" }])?;
        }
        search.refusals.end()
    }

    /// The tests that a listing can answer for a directory too.
    fn fits_listing(&self, name: &[u8], kind: Kind, size: u64) -> bool {
        let is_kind = |wanted| {
            matches!(
                (wanted, kind),
                (Type::F, Kind::File) | (Type::D, Kind::Directory) | (Type::L, Kind::Symlink)
            )
        };
        self.kind.is_none_or(is_kind)
            && self.larger.is_none_or(|it| size > it.0)
            && self.smaller.is_none_or(|it| size < it.0)
            && self.name.as_ref().is_none_or(|it| it.matches(name))
    }

    fn needs_attributes(&self) -> bool {
        self.older.is_some() || self.newer.is_some() || self.user.is_some()
    }

    fn fits_attributes(&self, stat: &Stat, today: Date) -> bool {
        let modified = i128::from(stat.times.mtime_ns);
        self.user.is_none_or(|it| stat.access.uid == it)
            && self.older.is_none_or(|it| modified < it.since_1970_ns(today))
            && self.newer.is_none_or(|it| modified >= it.since_1970_ns(today))
    }
}

impl Search<'_> {
    async fn below(&mut self, top: &Path) -> Result<()> {
        let (snapshot, tests, today) = (self.snapshot.clone(), self.tests, self.today);
        let Some(stat) = self.refusals.note(top, snapshot.lstat(top).await)? else { return Ok(()) };
        let top = absolute(top);
        let name = top.file_name().unwrap_or(top.as_os_str()).as_bytes();
        if tests.fits_listing(name, stat.kind, stat.size) && tests.fits_attributes(&stat, today) {
            self.print(vec![(top.clone(), stat.kind, stat.size)])?;
        }
        let Id::Directory(dir) = stat.id else { return Ok(()) };
        let mut walk = TreeWalk::new(&snapshot, dir, &top, ());
        while let Some((visit, entries)) = walk.next_page(&mut self.refusals).await? {
            let (mut found, mut in_doubt) = (Vec::new(), Vec::new());
            for (name, listed) in entries {
                match listed {
                    Listed::File(file) => {
                        if tests.fits_listing(name.as_bytes(), file.kind, file.size)
                            && tests.fits_attributes(&Stat::of_file(file, Time::ZERO), today)
                        {
                            found.push((visit.path_of(&name), file.kind, file.size));
                        }
                    }
                    Listed::Directory(dir) => {
                        walk.enter(&visit, (&name, dir), (), &mut self.refusals)?;
                        match tests.fits_listing(name.as_bytes(), Kind::Directory, 0) {
                            true if tests.needs_attributes() => {
                                in_doubt.push((visit.path_of(&name), dir));
                            }
                            true => found.push((visit.path_of(&name), Kind::Directory, 0)),
                            false => {}
                        }
                    }
                }
            }
            let stat_of = async |(path, dir)| (path, snapshot.stat(dir).await);
            let mut stats = stream::iter(in_doubt).map(stat_of).buffer_unordered(PARALLEL_STATS);
            while let Some((path, stat)) = stats.next().await {
                let path: PathBuf = path;
                if self
                    .refusals
                    .note(&path, stat)?
                    .is_some_and(|it| tests.fits_attributes(&it, today))
                {
                    found.push((path, Kind::Directory, 0));
                }
            }
            self.print(found)?;
        }
        Ok(())
    }

    fn print(&mut self, found: Vec<(PathBuf, Kind, u64)>) -> Result<()> {
        if !self.tests.json && !self.tests.print0 {
            return output::lines(found.iter().map(|(path, ..)| path.as_os_str().as_bytes()));
        }
        let mut text = Vec::new();
        for (path, kind, size) in found {
            let path = path.as_os_str().as_bytes();
            if self.tests.json {
                text.extend(if self.printed == 0 { b"[\n" } else { b",\n" });
                let kind = crate::stat::names(kind).0;
                serde_json::to_writer(
                    &mut text,
                    &Match { path: ExactPath::new(path), kind, size },
                )?;
            } else {
                text.extend(path.iter().chain(&[0]));
            }
            self.printed += 1;
        }
        let mut stdout = io::stdout().lock();
        Ok(stdout.write_all(&text).and_then(|()| stdout.flush())?)
    }
}
