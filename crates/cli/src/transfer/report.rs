//! What an import or an export shows while it runs, and at its end.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Seek, Write};
use std::path::Path;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::{Deserialize, Serialize};

use crate::output;

const REDRAW_EVERY: Duration = Duration::from_millis(200);

/// Without a terminal, progress is a line on stderr after so many of those.
const REDRAWS_PER_LINE: u32 = 50;

pub enum Outcome {
    Directory,
    /// With so many bytes.
    Copied(u64),
    /// Only its owner, permissions or extended attributes had changed.
    Amended,
    Unchanged,
}

#[derive(Clone, Copy, Default, Serialize)]
struct Counts {
    directories: u64,
    copied: u64,
    bytes: u64,
    amended: u64,
    unchanged: u64,
    failed: u64,
}

/// Something that the copy lacks.
#[derive(Serialize, Deserialize)]
struct Loss {
    path: String,
    /// Whether the entry is there, without this.
    is_there: bool,
    what: String,
}

pub struct Report {
    /// The losses are lines of JSON in a temporary file, since every one of a billion files may have one.
    state: Mutex<(Counts, BufWriter<File>)>,
    bar: ProgressBar,
    verb: &'static str,
}

impl Report {
    /// The `verb` says what becomes of an entry, as in "imported".
    pub fn new(verb: &'static str) -> Result<Report> {
        let style = ProgressStyle::with_template("{spinner} {msg}, {bytes_per_sec}")?;
        let bar = ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear);
        let losses = BufWriter::new(tempfile::tempfile()?);
        Ok(Report { state: Mutex::new((Counts::default(), losses)), bar, verb })
    }

    /// Counts the bytes that are read.
    pub fn bar(&self) -> &ProgressBar {
        &self.bar
    }

    pub fn count(&self, path: &Path, outcome: Outcome, not_kept: &[String]) -> Result<()> {
        self.update(path, true, not_kept, |counts| match outcome {
            Outcome::Directory => counts.directories += 1,
            Outcome::Copied(bytes) => {
                counts.copied += 1;
                counts.bytes += bytes;
            }
            Outcome::Amended => counts.amended += 1,
            Outcome::Unchanged => counts.unchanged += 1,
        })
    }

    /// Lists something that an entry lacks, which has been counted.
    pub fn note(&self, path: &Path, not_kept: String) -> Result<()> {
        self.update(path, true, &[not_kept], |_| {})
    }

    pub fn fail(&self, path: &Path, error: &anyhow::Error) -> Result<()> {
        self.update(path, false, &[format!("{error:#}")], |counts| counts.failed += 1)
    }

    fn update(
        &self,
        path: &Path,
        is_there: bool,
        losses: &[String],
        count: impl FnOnce(&mut Counts),
    ) -> Result<()> {
        let (counts, file) = &mut *self.state();
        count(counts);
        for what in losses {
            let loss = Loss { path: path.display().to_string(), is_there, what: what.clone() };
            writeln!(file, "{}", serde_json::to_string(&loss)?)?;
        }
        Ok(())
    }

    fn state(&self) -> std::sync::MutexGuard<'_, (Counts, BufWriter<File>)> {
        self.state.lock().expect("a panic ends the process")
    }

    pub fn failed(&self) -> u64 {
        self.state().0.failed
    }

    /// Never ends.
    pub async fn show_progress<T>(&self) -> T {
        loop {
            for _ in 0..REDRAWS_PER_LINE {
                tokio::time::sleep(REDRAW_EVERY).await;
                let counts = self.state().0;
                self.bar.set_message(counts.to_string());
            }
            if self.bar.is_hidden() {
                let (counts, read) = (self.state().0, ByteSize(self.bar.position()));
                // If stderr is closed, nobody wants to know.
                _ = writeln!(io::stderr(), "so far: {counts}; {} read", read.display().si());
            }
        }
    }

    pub fn print(&self, as_json: bool) -> Result<()> {
        self.bar.finish_and_clear();
        let (counts, file) = &mut *self.state();
        file.rewind()?;
        let mut stdout = BufWriter::new(io::stdout().lock());
        let losses = BufReader::new(file.get_ref()).lines();
        if as_json {
            let counts = serde_json::to_string(counts)?;
            write!(stdout, "{},\"not_kept\":[", counts.trim_end_matches('}'))?;
            for (number, loss) in losses.enumerate() {
                let Loss { path, is_there, what } = serde_json::from_str(&loss?)?;
                let loss = serde_json::json!({"path": path, self.verb: is_there, "what": what});
                write!(stdout, "{}\n{loss}", if number == 0 { "" } else { "," })?;
            }
            writeln!(stdout, "]}}")?;
        } else {
            for loss in losses {
                let Loss { path, is_there, what } = serde_json::from_str(&loss?)?;
                let verdict = if is_there { "kept" } else { self.verb };
                writeln!(stdout, "{}", output::tame(&format!("not {verdict}: {path}: {what}")))?;
            }
            writeln!(stdout, "{counts}")?;
        }
        Ok(stdout.flush()?)
    }
}

impl std::fmt::Display for Counts {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Counts { directories, copied, bytes, amended, unchanged, failed } = self;
        let bytes = ByteSize(*bytes).display().si();
        write!(
            f,
            "{copied} copied ({bytes}), {amended} given new attributes, {unchanged} unchanged, "
        )?;
        write!(f, "{failed} failed, in {directories} directories")
    }
}
