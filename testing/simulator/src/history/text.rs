//! Calls as scenarios write them, and records as traces show them.

use std::fmt;

use tidewater_protocol::write::Change;

use super::{Answer, Data, Op, Outcome, Record, Stat};

/// Reads a line of a scenario, such as `mv /a/x /b/x` or `put /a/x 7`, where 7 numbers the contents.
///
/// # Panics
/// If the line is not one that it knows.
impl From<&str> for Op {
    fn from(line: &str) -> Op {
        let save = |path: &str, number: &str, replace| {
            let number = number.parse().expect("contents are given as a number");
            let data = Data { number, size: Data::MIN_SIZE + number % 1000 };
            Op::Save { path: path.into(), data, mode: 0o644, replace }
        };
        match line.split(' ').collect::<Vec<_>>()[..] {
            ["put", path, number] => save(path, number, false),
            ["put", "--replace", path, number] => save(path, number, true),
            ["rm", path] => Op::Remove { path: path.into() },
            ["mkdir", path] => Op::MakeDir { path: path.into(), mode: 0o755 },
            ["rmdir", path] => Op::RemoveDir { path: path.into() },
            ["mv", from, to] => Op::Move { from: from.into(), to: to.into(), replace: true },
            ["restore-in-place", path] => Op::RestoreInPlace { path: path.into() },
            ["restore", path] => Op::Restore { path: path.into() },
            ["stat", path] => Op::Stat { path: path.into() },
            ["get", path] => Op::Get { path: path.into() },
            ["ls", path] => Op::List { path: path.into(), recursive: false },
            ["ls", "-R", path] => Op::List { path: path.into(), recursive: true },
            _ => panic!("`{line}` is no call"),
        }
    }
}

impl From<String> for Op {
    fn from(line: String) -> Op {
        line.as_str().into()
    }
}

impl fmt::Display for Record {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Record { client, region, user, op, began, ended, outcome, .. } = self;
        let (uid, began, ended) = (user.uid, began.as_secs_f64(), ended.as_secs_f64());
        write!(f, "client {client} (region {region}, uid {uid}, {began:.3}..{ended:.3}) {op} -> ")?;
        match outcome {
            Outcome::Answered(time, Ok(answer)) => write!(f, "{answer} at {time:?}"),
            Outcome::Answered(time, Err(no)) => write!(f, "{no:?} at {time:?}"),
            unanswered => write!(f, "{unanswered:?}"),
        }
    }
}

impl fmt::Display for Op {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let flag = |is_set: &bool, flag| if *is_set { flag } else { "" };
        match self {
            Op::Save { path, data: Data { number, size }, mode, replace } => {
                let replace = flag(replace, " --replace");
                write!(f, "put{replace} {path} #{number} ({size} bytes, {mode:o})")
            }
            Op::Symlink { path, target } => write!(f, "ln -s {target} {path}"),
            Op::Remove { path } => write!(f, "rm {path}"),
            Op::MakeDir { path, mode } => write!(f, "mkdir {path} ({mode:o})"),
            Op::RemoveDir { path } => write!(f, "rmdir {path}"),
            Op::Move { from, to, replace } => write!(f, "mv{} {from} {to}", flag(&!replace, " -n")),
            Op::Change { path, change: Change { mode, uid, gid, mtime, .. } } => {
                write!(f, "change {path}")?;
                mode.iter().try_for_each(|mode| write!(f, " mode={mode:o}"))?;
                uid.iter().try_for_each(|uid| write!(f, " uid={uid}"))?;
                gid.iter().try_for_each(|gid| write!(f, " gid={gid}"))?;
                mtime.iter().try_for_each(|mtime| write!(f, " mtime={mtime:?}"))
            }
            Op::RestoreInPlace { path } => write!(f, "restore-in-place {path}"),
            Op::Restore { path } => write!(f, "restore {path}"),
            Op::Stat { path } => write!(f, "stat {path}"),
            Op::Get { path } => write!(f, "get {path}"),
            Op::List { path, recursive } => write!(f, "ls{} {path}", flag(recursive, " -R")),
        }
    }
}

impl fmt::Display for Answer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Answer::Done => f.write_str("done"),
            Answer::Stat(stat) => stat.fmt(f),
            Answer::Data(Some(Data { number, size })) => write!(f, "#{number} ({size} bytes)"),
            Answer::Data(None) => f.write_str("bytes that nobody wrote"),
            Answer::Listing(listing) => {
                let entry = |(path, stat): (&String, &Option<Stat>)| match stat {
                    Some(stat) => format!("{path} ({stat})"),
                    None => format!("{path}/"),
                };
                write!(f, "[{}]", listing.iter().map(entry).collect::<Vec<_>>().join(", "))
            }
        }
    }
}

impl fmt::Display for Stat {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Stat { kind, size, mode, uid, gid, chosen_mtime_ns } = self;
        write!(f, "{kind:?} {size} {mode:o} {uid}:{gid}")?;
        chosen_mtime_ns.iter().try_for_each(|mtime| write!(f, " mtime={mtime}"))
    }
}
