//! Work that takes several writes. Once one may have been applied, no error says that none was.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use futures::{StreamExt, stream};

use crate::{Client, Error, Result};

/// Counts the writes of one piece of work, less those that are known to have done nothing.
#[derive(Default)]
pub(crate) struct Tally {
    writes: AtomicU64,
    /// The work that this is a part of.
    whole: Option<Arc<Tally>>,
}

impl Client {
    /// A view whose writes are counted for [`Client::after_steps`].
    pub fn in_steps(&self) -> Client {
        let tally = Tally { writes: AtomicU64::new(0), whole: self.tally.clone() };
        Client { tally: Some(Arc::new(tally)), ..self.clone() }
    }

    /// What the error of one step means for all that was done through this view.
    pub fn after_steps(&self, error: Error) -> Error {
        match error {
            Error::Refused(failure) | Error::RetryLater(failure) if self.has_written() => {
                Error::OutcomeUnknown(failure)
            }
            error => error,
        }
    }

    /// The same for work that is one write to its caller, to whom a definite no means that nothing has changed.
    pub(crate) fn after_steps_of_one_write(&self, error: Error) -> Error {
        match error {
            Error::FsError(no, _) if self.has_written() => Error::Partial(no),
            error => self.after_steps(error.before_write()),
        }
    }

    fn has_written(&self) -> bool {
        self.tallies().next().is_some_and(|it| it.load(Ordering::SeqCst) > 0)
    }

    /// Counts `write` from its start, since it may be applied even if it is dropped.
    pub async fn counted<T>(&self, write: impl Future<Output = Result<T>>) -> Result<T> {
        self.tallies().for_each(|writes| _ = writes.fetch_add(1, Ordering::SeqCst));
        let outcome = write.await;
        if outcome.as_ref().is_err_and(|error| !error.may_have_applied()) {
            self.tallies().for_each(|writes| _ = writes.fetch_sub(1, Ordering::SeqCst));
        }
        outcome
    }

    fn tallies(&self) -> impl Iterator<Item = &AtomicU64> {
        std::iter::successors(self.tally.as_ref(), |it| it.whole.as_ref()).map(|it| &it.writes)
    }
}

/// Runs `steps`, so many `at_once`, and returns what they gave or else the first error. After an error
/// it begins no more, but lets those under way end: a write that is dropped has an unknown outcome.
pub async fn run_steps<T, E>(
    steps: Vec<impl Future<Output = Result<T, E>>>,
    at_once: usize,
) -> Result<Vec<T>, E> {
    let has_failed = AtomicBool::new(false);
    let steps = steps.into_iter().take_while(|_| !has_failed.load(Ordering::Relaxed));
    let mut ends = stream::iter(steps).buffer_unordered(at_once);
    let mut results = Vec::new();
    while let Some(result) = ends.next().await {
        has_failed.fetch_or(result.is_err(), Ordering::Relaxed);
        results.push(result);
    }
    results.into_iter().collect()
}
