//! The cache on this machine's disk: the options that name it, and `warm`.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use bytesize::ByteSize;
use serde::Serialize;
use tidewater_client::{Client, DiskCache, Kind, Listed};

use crate::exit::Exit;
use crate::options::Options;
use crate::output::{self, count};
use crate::transfer::{AfterError, in_parallel, progress_bar};

#[derive(clap::Args)]
pub struct CacheOptions {
    /// Keep what is read in this local directory, and read it from there the next time
    ///
    /// The processes of one Unix user share the cache. Root's mount shares its own among all users.
    #[arg(long, env = "TIDEWATER_CACHE_DIR", value_name = "DIR")]
    cache_dir: Option<PathBuf>,
    /// The most that this user's cache takes. Changing it empties the cache [default: as it is, or 10GiB]
    #[arg(long, env = "TIDEWATER_CACHE_SIZE", value_name = "SIZE", requires = "cache_dir")]
    cache_size: Option<ByteSize>,
}

impl CacheOptions {
    /// Has `client` use the cache, if one was named.
    pub fn apply(&self, client: &Client) -> Result<Option<DiskCache>> {
        let Some(directory) = &self.cache_dir else { return Ok(None) };
        let size = self.cache_size.map(|size| size.0);
        Ok(Some(client.cache_on_disk(std::path::absolute(directory)?, size)?))
    }
}

/// Fill the cache on this machine's disk with files or trees, before a job needs them
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tidewater warm --cache-dir /nvme/tw --cache-size 100GiB /shared/dataset"
)]
pub struct Warm {
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
    #[command(flatten)]
    cache: CacheOptions,
    /// Print {"files", "bytes", "fetched_bytes"}
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Warmed {
    files: usize,
    bytes: u64,
    fetched_bytes: u64,
}

impl Warm {
    pub async fn run(self, options: &Options) -> Result<()> {
        let client = options.reader().await?;
        let cache = self.cache.apply(&client)?.ok_or(Exit::usage("name a cache by --cache-dir"))?;
        let mut files = Vec::new();
        for path in &self.paths {
            files
                .extend(files_at(&client, path).await.with_context(|| path.display().to_string())?);
        }
        let bytes = files.iter().map(|(size, _)| size).sum();
        let capacity = cache.capacity().await.ok_or_else(|| failure(&cache))?;
        let no_room = || {
            Exit::no(format!("they do not fit in the cache, which holds {}", ByteSize(capacity)))
        };
        if bytes > capacity {
            bail!(no_room());
        }
        // What was there already may be the oldest, and be overwritten by the rest. That happens to each byte
        // only once, if all fit.
        loop {
            let before = cache.stats();
            read_all(&client, &files, bytes).await?;
            match cache.stats() {
                now if now.missed_bytes == before.missed_bytes => break,
                now if now.stored_bytes == before.stored_bytes => bail!(failure(&cache)),
                now if now.stored_bytes > capacity || now.missed_bytes > 2 * bytes => {
                    bail!(no_room())
                }
                _ => {}
            }
        }
        let fetched_bytes = cache.stats().missed_bytes;
        if self.json {
            return output::json(&Warmed { files: files.len(), bytes, fetched_bytes });
        }
        let (files, bytes, fetched) =
            (count(files.len(), "file"), ByteSize(bytes), ByteSize(fetched_bytes));
        output::lines([format!(
            "{files} in the cache: {bytes}, of which {fetched} had to be fetched"
        )])
    }
}

fn failure(cache: &DiskCache) -> Exit {
    Exit::no(format!("cannot use the cache: {}", cache.stats().last_failure.unwrap_or_default()))
}

/// The regular files at or below `path`, each with its size.
async fn files_at(client: &Client, path: &Path) -> Result<Vec<(u64, PathBuf)>> {
    let stat = client.stat(path).await?;
    if stat.kind != Kind::Directory {
        return Ok(vec![(stat.size, path.to_owned())]);
    }
    let tree = client.list_tree(path).await?.value.into_iter();
    let files = tree.filter_map(|entry| match entry.listed {
        Listed::File(file) if file.kind == Kind::File => {
            Some((file.size, path.join(OsStr::from_bytes(&entry.path))))
        }
        _ => None,
    });
    Ok(files.collect())
}

async fn read_all(client: &Client, files: &[(u64, PathBuf)], bytes: u64) -> Result<()> {
    let bar = progress_bar(Some(bytes))?;
    let reads = files.iter().cloned().map(|(size, path)| {
        let (client, bar) = (client.clone(), bar.clone());
        (size, async move {
            let read = async {
                let mut reader = client.open(&path).await?;
                while let Some(bytes) = reader.read().await? {
                    bar.inc(bytes.len() as u64);
                }
                anyhow::Ok(())
            };
            read.await.with_context(|| path.display().to_string())
        })
    });
    in_parallel(client, reads, AfterError::Drop).await
}
