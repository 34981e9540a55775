//! `snapshot`.

use std::ffi::OsString;
use std::path::PathBuf;

use anyhow::{Context, Result};
use jiff::Timestamp;
use serde::Serialize;
use tidewater_client::{Snapshot as Published, Snapshots};

use crate::options::Options;
use crate::output;

/// Make, list and delete read-only pictures of subtrees, which are read at /.snapshots/NAME/
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater snapshot create /envs/pandas pandas-2.2\n  \
                        tidewater ls /.snapshots/pandas-2.2")]
pub struct Snapshot {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a snapshot of a directory. Its files are kept until it is deleted, whatever becomes of them
    #[command(after_help = "Example:\n  tidewater snapshot create /envs/pandas pandas-2.2")]
    Create {
        /// Unless you are root, all that is in it must be yours
        path: PathBuf,
        /// A name that no snapshot has ever had
        name: OsString,
    },
    /// List the snapshots whose sources you could find
    #[command(after_help = "Example:\n  tidewater snapshot list --json")]
    List {
        /// Print [{"name", "path", "time", "uid", "directories", "files", "bytes", "damaged"}]
        #[arg(long)]
        json: bool,
    },
    /// Delete a snapshot that you made. Its name is never used again
    #[command(after_help = "Example:\n  tidewater snapshot delete pandas-2.2")]
    Delete { name: OsString },
}

#[derive(Serialize)]
struct Row {
    name: String,
    path: String,
    time: Timestamp,
    uid: u32,
    directories: u64,
    files: u64,
    bytes: u64,
    damaged: bool,
}

impl Snapshot {
    pub async fn run(self, options: &Options) -> Result<()> {
        match self.action {
            Action::Create { path, name } => {
                let client = options.writer().await?;
                let created = Snapshots::of(&client).create(&path, name.as_encoded_bytes()).await;
                created.with_context(|| {
                    format!("snapshot {} of {}", name.display(), path.display())
                })?;
            }
            Action::Delete { name } => {
                let client = options.writer().await?;
                let deleted = Snapshots::of(&client).delete(name.as_encoded_bytes()).await;
                deleted.with_context(|| format!("snapshot {}", name.display()))?;
            }
            Action::List { json } => {
                let snapshots = Snapshots::of(&options.reader().await?).list().await?.value;
                let rows: Vec<_> = snapshots.iter().map(|it| Row::of(it)).collect::<Result<_>>()?;
                let head = ["NAME", "OF", "TAKEN", "UID", "FILES", "BYTES"];
                match json {
                    true => output::json(&rows)?,
                    false => output::table(head, rows.into_iter().map(Row::cells))?,
                }
            }
        }
        Ok(())
    }
}

impl Row {
    fn of(snapshot: &Published) -> Result<Row> {
        Ok(Row {
            name: snapshot.name.to_string(),
            path: snapshot.source_path(),
            time: Timestamp::from_nanosecond(snapshot.date.0.into())?,
            uid: snapshot.owner,
            directories: snapshot.totals.directories,
            files: snapshot.totals.files,
            bytes: snapshot.totals.bytes,
            damaged: snapshot.is_damaged,
        })
    }

    fn cells(self) -> [String; 6] {
        let Row { name, path, time, uid, files, bytes, damaged, .. } = self;
        let name = if damaged { format!("{name} (damaged)") } else { name };
        [name, path, format!("{time:.0}"), uid.to_string(), files.to_string(), bytes.to_string()]
    }
}
