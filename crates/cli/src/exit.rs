//! How a command that fails ends: with a message, and a code that scripts rely on.

use std::io::{self, Write};
use std::process::ExitCode;

use rustix::process::Signal;
use tidewater_net::ConfigError;

const NO: u8 = 1;
const USAGE: u8 = 2;
const OUTCOME_UNKNOWN: u8 = 74;
const RETRY_LATER: u8 = 75;

/// Ends a command with a message and an exit code of its own choosing.
#[derive(Debug, thiserror::Error)]
#[error("{1}")]
pub struct Exit(pub u8, pub String);

impl Exit {
    /// A definite no.
    pub fn no(message: impl ToString) -> Exit {
        Exit(NO, message.to_string())
    }

    /// Bad usage or configuration.
    pub fn usage(message: impl ToString) -> Exit {
        Exit(USAGE, message.to_string())
    }

    /// What was waited for has yet to happen.
    pub fn retry_later(message: String) -> Exit {
        Exit(RETRY_LATER, message)
    }

    /// It may or may not have taken effect.
    pub fn unknown(message: String) -> Exit {
        Exit(OUTCOME_UNKNOWN, message)
    }

    /// As if `signal` had ended the process.
    pub fn by(signal: Signal, message: &str) -> Exit {
        Exit(code_of(signal), message.into())
    }
}

/// How a death by `signal` looks to a shell.
fn code_of(signal: Signal) -> u8 {
    128 + signal.as_raw() as u8
}

/// Prints why a command failed, and returns its exit code.
pub fn report(error: &anyhow::Error) -> ExitCode {
    let code = if let Some(error) = error.downcast_ref::<tidewater_client::Error>() {
        error.exit_code()
    } else if let Some(Exit(code, _)) = error.downcast_ref() {
        *code
    } else if error.is::<ConfigError>() {
        USAGE
    } else if error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::BrokenPipe) {
        // The reader has had enough, as `head` does.
        return ExitCode::from(code_of(Signal::PIPE));
    } else {
        NO
    };
    complain(error);
    ExitCode::from(code)
}

/// Prints an error, unless it has no words because all has been said.
pub fn complain(error: &anyhow::Error) {
    let message = crate::output::tame(&format!("{error:#}"));
    if !message.is_empty() {
        // If stderr is closed too, there is nobody left to tell.
        drop(writeln!(io::stderr(), "tidewater: {message}"));
    }
}
