//! Whether the children that hold a draft were meant to.
//!
//! A child inherits every descriptor, so most that hold a file will never write to it: the workers of a
//! pool, or a program that was started meanwhile. A writer's close must not wait for those to end. Nothing
//! foretells what a child will do, but handing a file on leaves signs, and then the close does not save.

use std::collections::HashSet;

use crate::process::{Hold, Pid, Thread};

/// The signs that one draft has shown.
#[derive(Default)]
pub struct Sharing {
    openers: HashSet<Pid>,
    /// The process that writes to it other than by printing, and how that one holds it.
    owner: Option<(Pid, Hold)>,
    /// The process that wrote last.
    pub author: Option<Pid>,
    is_shared: bool,
}

impl Sharing {
    pub fn opened_by(&mut self, process: Pid) {
        self.openers.insert(process);
    }

    /// Notes a write. A program that the opener has started may print to the file, and is then done.
    pub fn written_by(&mut self, author: &Thread, hold: Hold) {
        self.author = Some(author.process);
        self.held_by(author.process, hold);
        self.is_shared |= match hold {
            Hold::Firm => !self.openers.contains(&author.parent),
            _ => self.owner.get_or_insert((author.process, hold)).0 != author.process,
        };
    }

    /// An opener that makes the file its own output is a shell, which does so for its children's sake.
    pub fn held_by(&mut self, process: Pid, hold: Hold) {
        self.is_shared |= hold == Hold::Firm && self.openers.contains(&process);
    }

    /// The firmest hold that passes for an accident when the writer `closer` has closed the file. A child
    /// that holds it more firmly than its owner did has been given it.
    pub fn accidental_hold(&self, closer: Pid) -> Hold {
        match self.owner {
            // Whoever opens a file and writes nothing has opened it for another.
            _ if self.is_shared || self.author.is_none() => Hold::None,
            // What a writer has inherited, its siblings may have been given for the same purpose.
            Some((owner, hold)) if owner == closer && self.openers.contains(&owner) => hold,
            Some(_) => Hold::None,
            None => Hold::UntilExec,
        }
    }
}
