//! Makes a call through the kernel, and puts its result in the words of a history.

use std::fs::{self, File};
use std::io::{self, Write};

use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;
use tidewater_client::{FsError, Time};
use tidewater_simulator::history::{Answer, Data, Op, Outcome};

/// Makes one call. An error is one that the mount should never give.
pub async fn perform(op: Op) -> io::Result<Outcome> {
    let is_write = op.is_write();
    let error = match tokio::task::spawn_blocking(move || ask(op)).await? {
        Ok(answer) => return Ok(Outcome::Answered(Time::ZERO, Ok(answer))),
        Err(error) => error,
    };
    Ok(match Errno::from_io_error(&error) {
        Some(Errno::NOENT) => Outcome::Answered(Time::ZERO, Err(FsError::NotFound)),
        Some(Errno::EXIST) => Outcome::Answered(Time::ZERO, Err(FsError::Exists)),
        // The kernel looks names up before it writes, and that may be what could not be served.
        Some(Errno::ROFS | Errno::NOSPC | Errno::AGAIN) if is_write => Outcome::Refused,
        Some(Errno::TIMEDOUT) if is_write => Outcome::Unknown,
        Some(Errno::AGAIN) => Outcome::RetryLater,
        _ => return Err(error),
    })
}

fn ask(op: Op) -> io::Result<Answer> {
    match op {
        Op::Get { path } => return Ok(Answer::Data(Data::recognise(&fs::read(path)?))),
        Op::List { path, recursive: false } => {
            let name = |entry: fs::DirEntry| (entry.file_name().to_string_lossy().into(), None);
            let names = fs::read_dir(path)?.map(|entry| entry.map(name));
            return names.collect::<io::Result<_>>().map(Answer::Listing);
        }
        Op::Save { path, data, replace: false, .. } => {
            let mut file = File::create_new(path)?;
            file.write_all(&data.bytes())?;
            // Dropping the file would hide whether it was saved.
            nix::unistd::close(file)?;
        }
        Op::Move { from, to, replace } => {
            let flags = if replace { RenameFlags::empty() } else { RenameFlags::NOREPLACE };
            renameat_with(CWD, from, CWD, to, flags)?;
        }
        Op::Remove { path } => fs::remove_file(path)?,
        Op::MakeDir { path, .. } => fs::create_dir(path)?,
        other => return Err(io::Error::other(format!("{other} is not one call on a mount"))),
    }
    Ok(Answer::Done)
}
