//! Clients that write to the same files, in each way that is meant to lose no write.
//!
//! Every file is a list of lines, and every write adds one line that no other adds. So one check
//! serves for appends, locks, conditional saves and claims: the file must only ever grow at its end,
//! and hold each saved line once. This is the *list-append* test of Jepsen's Elle. The simulator and
//! the fault runner both play it.

mod check;
mod library;
mod simulated;

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_protocol::RegionId;

pub use self::check::check;
pub use self::library::{add, read, set_up};
pub use self::simulated::during;

/// How a line is added. Each way has a file of its own.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Way {
    /// By appending it.
    Append,
    /// By reading the file and writing it again, under its lock.
    Lock,
    /// By reading the file, and saving the next version only if there is no other yet.
    Follow,
    /// By claiming a free name, so only one line ever is.
    Claim,
}

impl Way {
    /// Every way.
    pub const ALL: [Way; 4] = [Way::Append, Way::Lock, Way::Follow, Way::Claim];

    /// Its file in `dir`.
    pub fn path(self, dir: &str) -> String {
        format!("{dir}/{self:?}")
    }
}

/// One line. Its text follows from it, so a reader can tell whether that is whole.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Line {
    /// No other line of its file has this number.
    pub number: u32,
    /// How much longer it is than it need be.
    pub padding: usize,
}

impl Line {
    /// The bytes.
    pub fn text(self) -> String {
        format!("{}:{}{}\n", self.number, self.padding, ".".repeat(self.padding))
    }

    fn parse(text: &str) -> Option<Line> {
        let (number, padding) = text.trim_end_matches(['.', '\n']).split_once(':')?;
        let line = Line { number: number.parse().ok()?, padding: padding.parse().ok()? };
        (line.padding < text.len() && line.text() == text).then_some(line)
    }
}

/// One client's try at adding a line, or its read of a file.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Step {
    /// The client.
    pub client: u32,
    /// Its region.
    pub region: RegionId,
    /// Which file.
    pub way: Way,
    /// When it was under way.
    pub during: Range<Duration>,
    /// When the client believed that it held the file's lock or claim.
    pub held: Option<Range<Duration>>,
    /// How it ended.
    pub ending: Ending,
}

/// How a [`Step`] ended.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    /// The line was saved.
    Saved(Line),
    /// The line may have been saved, or may yet be.
    Unknown(Line),
    /// Nothing was saved, or nothing could be read.
    Failed,
    /// A claim was told that the file exists.
    Exists,
    /// A read found no file.
    Missing,
    /// A mount's read was told that its version had been purged. Only a long cut excuses that.
    Gone,
    /// A read found these.
    Read(Vec<Line>),
    /// An answer that is never right.
    Wrong(String),
}

impl Ending {
    /// That of a read that got `bytes`.
    pub fn of_read(bytes: &[u8]) -> Ending {
        let text = String::from_utf8_lossy(bytes);
        let lines: Option<_> = text.split_inclusive('\n').map(Line::parse).collect();
        lines.map_or_else(|| Ending::Wrong(format!("read {text:?}")), Ending::Read)
    }
}
