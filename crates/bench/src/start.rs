//! When the load begins. The parts of a run must begin together, however long each takes to prepare.

use std::io::{self, Write};
use std::str::FromStr;
use std::time::{Duration, SystemTime};

use crate::Error;

/// When the load begins.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Start {
    /// As soon as the jobs are ready.
    AtOnce,
    /// At this time. Being ready later is an error.
    At(SystemTime),
    /// At the time that is read from standard input, after `ready` is written to standard error.
    Asked,
}

impl FromStr for Start {
    type Err = jiff::Error;

    fn from_str(text: &str) -> Result<Start, jiff::Error> {
        match text {
            "ask" => Ok(Start::Asked),
            time => parse_time(time).map(Start::At),
        }
    }
}

impl Start {
    /// How long from now that is. It is called once the jobs are ready.
    pub(crate) async fn time_left(self) -> Result<Duration, Error> {
        let start = match self {
            Start::AtOnce => return Ok(Duration::ZERO),
            Start::At(time) => time,
            Start::Asked => (tokio::task::spawn_blocking(ask).await.expect("it does not panic"))
                .map_err(|error| Error::Usage(format!("no start time was given: {error}")))?,
        };
        start.duration_since(SystemTime::now()).map_err(|late| {
            let late = late.duration();
            Error::Usage(format!("the jobs were ready {late:.1?} after the start time"))
        })
    }
}

fn ask() -> io::Result<SystemTime> {
    let mut line = String::new();
    io::stderr().write_all(b"ready\n")?;
    io::stdin().read_line(&mut line)?;
    parse_time(line.trim()).map_err(io::Error::other)
}

fn parse_time(rfc_3339: &str) -> Result<SystemTime, jiff::Error> {
    rfc_3339.parse::<jiff::Timestamp>().map(Into::into)
}
