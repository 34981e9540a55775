//! Checkers of histories. Each starts from an empty tree, and needs every call that was made.
//!
//! A refused write is left out of what the checkers explain. So if it is ever seen, they fail.

mod linearizable;
mod order;
mod timeline;

use std::fmt;

pub use self::linearizable::linearizable;
pub use self::order::{closed_is_visible, never_back_in_time};
pub use self::timeline::one_timeline;
use crate::history::Record;
use crate::model::Tree;

/// What is wrong with a history, in words.
#[derive(Clone, PartialEq, Eq)]
pub struct Violation(pub String);

impl Violation {
    /// That a call which had to succeed ended in `error`.
    pub fn of(error: impl fmt::Display) -> Violation {
        Violation(format!("a call that should have succeeded got: {error}"))
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl fmt::Debug for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// Runs every checker that holds whatever the faults.
pub fn all(history: &[Record]) -> Result<(), Violation> {
    never_back_in_time(history)?;
    closed_is_visible(history)?;
    one_timeline(history)?;
    linearizable(history)
}

/// Makes an answered call on the model, and says whether that gives the same answer.
fn replay(tree: &mut Tree, record: &Record) -> bool {
    record.result() == Some(&tree.apply(&record.user, &record.op))
}

/// Puts a call beside what the model would have answered.
fn mismatch(mut tree: Tree, record: &Record) -> String {
    let expected = match tree.apply(&record.user, &record.op) {
        Ok(answer) => answer.to_string(),
        Err(no) => format!("{no:?}"),
    };
    format!("\n  {record}\n  where the model says {expected}")
}
