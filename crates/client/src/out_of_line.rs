//! Keeping rare work out of the way of a common call.
//!
//! A future holds the state of every branch that it may take, and the function that polls it has a stack frame for all of them.
//! Each call then copies the one and touches each page of the other. `Box::pin` alone mends only the first: the compiler still
//! builds and polls the boxed future in its caller's frame. See journal/a-light-client.md.

use std::pin::Pin;
use std::task::{Context, Poll};

struct OutOfLine<F>(Pin<Box<F>>);

/// The future that `make` gives, on the heap and in stack frames of its own.
#[inline(never)]
pub fn out_of_line<F: Future>(make: impl FnOnce() -> F) -> impl Future<Output = F::Output> {
    OutOfLine(Box::pin(make()))
}

impl<F: Future> Future for OutOfLine<F> {
    type Output = F::Output;

    #[inline(never)]
    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<F::Output> {
        self.0.as_mut().poll(context)
    }
}
