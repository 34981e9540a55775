//! `watch`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::Serialize;
use tidewater_client::{Batch, NameChange, Watcher};

use crate::options::Options;
use crate::output;

/// Print what changes in a directory, as it happens
///
/// It begins with every entry as added, and goes on through outages until it is stopped. Each batch
/// ends with a cursor, from which a later run in any region misses nothing and repeats nothing.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tidewater watch /ticks\n  \
                        tidewater watch /ticks --json --from \"$(cat cursor)\"")]
pub struct Watch {
    /// Print only what has changed since this cursor
    #[arg(long, value_name = "CURSOR")]
    from: Option<String>,
    /// Print a line for each batch: {"cursor", "changes": [{"name", "change"}]}
    #[arg(long)]
    json: bool,
    dir: PathBuf,
}

#[derive(Serialize)]
struct Line<'a> {
    cursor: String,
    changes: Vec<Change<'a>>,
}

#[derive(Serialize)]
struct Change<'a> {
    name: String,
    /// Only if they are not UTF-8, so that `name` has lost some.
    #[serde(skip_serializing_if = "Option::is_none")]
    name_bytes: Option<&'a [u8]>,
    change: &'static str,
}

impl Watch {
    pub async fn run(self, options: &Options) -> Result<()> {
        let (client, dir) = (options.reader().await?, || self.dir.display().to_string());
        let watcher = Watcher::new(&client, &self.dir, self.from.as_deref());
        let mut watcher = watcher.await.with_context(dir)?;
        loop {
            self.print(&watcher.next().await.with_context(dir)?)?;
        }
    }

    fn print(&self, batch: &Batch) -> Result<()> {
        if self.json {
            let changes = batch.changes.iter().map(Change::of).collect();
            return output::lines([serde_json::to_vec(&Line { cursor: batch.cursor(), changes })?]);
        }
        let line = |it: &NameChange| [it.word().as_bytes(), b"\t", it.name.as_bytes()].concat();
        let cursor = format!("cursor\t{}", batch.cursor());
        output::lines(batch.changes.iter().map(line).chain([cursor.into()]))
    }
}

impl Change<'_> {
    fn of(change: &NameChange) -> Change<'_> {
        let bytes = change.name.as_bytes();
        let name_bytes = str::from_utf8(bytes).is_err().then_some(bytes);
        Change { name: String::from_utf8_lossy(bytes).into(), name_bytes, change: change.word() }
    }
}
