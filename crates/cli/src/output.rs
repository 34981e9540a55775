//! Printing. Unlike `println!`, these return an error if stdout is closed.

use std::io::{self, BufWriter, IsTerminal, Write};
use std::path::Path;

use anyhow::Result;
use bytesize::ByteSize;
use serde::{Serialize, Serializer};
pub use tidewater_health::words::{count, percent, some_of};

/// Prose is broken into lines of this many characters.
const WIDTH: usize = 100;

/// The options of a command that shows sizes. It takes `-h` from help, as coreutils do.
#[derive(clap::Args)]
pub struct Sizes {
    /// Show sizes as in 1.5K, 234M and 2.0G, not in bytes
    #[arg(short, long)]
    human_readable: bool,
    /// Print help
    #[arg(long, action = clap::ArgAction::Help)]
    help: Option<bool>,
}

impl Sizes {
    pub fn show(&self, bytes: u64) -> String {
        match self.human_readable && bytes >= bytesize::KIB {
            true => ByteSize(bytes).display().iec_short().to_string(),
            false => bytes.to_string(),
        }
    }
}

/// Prints one JSON value.
pub fn json(value: &impl Serialize) -> Result<()> {
    lines([serde_json::to_vec_pretty(value)?])
}

/// Prints lines, which need not be UTF-8.
pub fn lines(lines: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Result<()> {
    let (mut stdout, is_terminal) =
        (BufWriter::new(io::stdout().lock()), io::stdout().is_terminal());
    for line in lines {
        match is_terminal {
            true => stdout.write_all(tame(&String::from_utf8_lossy(line.as_ref())).as_bytes())?,
            false => stdout.write_all(line.as_ref())?,
        }
        stdout.write_all(b"\n")?;
    }
    Ok(stdout.flush()?)
}

/// Text that cannot command a terminal. Names are chosen by other users.
pub fn tame(text: &str) -> String {
    text.replace(|letter: char| letter.is_control() && !matches!(letter, '\n' | '\t'), "?")
}

/// Prints rows below their head, with the columns lined up.
pub fn table<const N: usize>(
    head: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> Result<()> {
    table_of_bytes(head, rows.map(|row| row.map(Vec::from)))
}

/// The same for cells that need not be UTF-8.
pub fn table_of_bytes<const N: usize>(
    head: [&str; N],
    rows: impl Iterator<Item = [Vec<u8>; N]>,
) -> Result<()> {
    let rows: Vec<_> = [head.map(Vec::from)].into_iter().chain(rows).collect();
    let widths: [usize; N] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].len()).max().unwrap_or(0));
    lines(rows.iter().map(|row| {
        let (mut line, mut gap) = (Vec::new(), 0);
        for (cell, width) in row.iter().zip(widths) {
            if !cell.is_empty() {
                line.extend([&b" ".repeat(std::mem::take(&mut gap)), &cell[..]].concat());
            }
            gap += width + 2 - String::from_utf8_lossy(cell).chars().count();
        }
        line
    }))
}

/// A cell for something that may be unknown.
pub fn or_dash(value: Option<impl ToString>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}

/// Puts a path into JSON, even if it is not UTF-8.
pub fn lossy<S: Serializer>(path: &Path, to: S) -> Result<S::Ok, S::Error> {
    to.collect_str(&path.display())
}

/// A path in JSON, for a list that a script must be able to act on.
#[derive(Serialize)]
pub struct ExactPath {
    path: String,
    /// Only if they are not UTF-8, so that `path` has lost some.
    #[serde(skip_serializing_if = "Option::is_none")]
    path_bytes: Option<Vec<u8>>,
}

impl ExactPath {
    pub fn new(bytes: &[u8]) -> ExactPath {
        let path_bytes = str::from_utf8(bytes).is_err().then(|| bytes.into());
        ExactPath { path: String::from_utf8_lossy(bytes).into(), path_bytes }
    }

    pub fn bytes(&self) -> &[u8] {
        self.path_bytes.as_deref().unwrap_or(self.path.as_bytes())
    }
}

/// Breaks `text` into lines that hang below `lead`. A `command` stays whole, so that it can be copied.
pub fn wrap(lead: &str, text: &str) -> String {
    let mut is_quoted = false;
    let words = text.split(|letter| {
        is_quoted ^= letter == '`';
        letter == ' ' && !is_quoted
    });
    let mut lines = vec![lead.to_owned()];
    for word in words {
        match lines.last_mut() {
            Some(line) if line.len() == lead.len() => line.push_str(word),
            Some(line) if line.len() + word.len() < WIDTH => line.extend([" ", word]),
            _ => lines.push(" ".repeat(lead.len()) + word),
        }
    }
    lines.join("\n")
}
