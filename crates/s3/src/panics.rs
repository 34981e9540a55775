//! A panic in a request ends only that request. A gateway keeps nothing that it could leave broken, and a caller's
//! retries would otherwise take the request to every gateway in turn.

use std::panic::AssertUnwindSafe;

use futures::FutureExt;

tokio::task_local! {
    static IN_REQUEST: ();
}

/// Whether a panic of this thread would be caught, so that a panic hook must not end the process.
pub fn is_in_request() -> bool {
    IN_REQUEST.try_with(|()| ()).is_ok()
}

/// Does some of a request's work. It gives `None` if that panics.
pub async fn contained<T>(work: impl Future<Output = T>) -> Option<T> {
    AssertUnwindSafe(IN_REQUEST.scope((), work)).catch_unwind().await.ok()
}
