//! A quorum read.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidewater_protocol::RpcError;

/// The highest of the first majority of `answers` to succeed, or else the last failure.
pub async fn highest_of_majority<T: Ord>(
    answers: Vec<impl Future<Output = Result<T, RpcError>>>,
) -> Result<T, RpcError> {
    let (mut missing, mut highest) = (answers.len() / 2 + 1, None);
    let (mut answers, mut failure) = (FuturesUnordered::from_iter(answers), RpcError::Unreachable);
    while missing > 0
        && let Some(answer) = answers.next().await
    {
        match answer {
            Ok(value) => (missing, highest) = (missing - 1, highest.max(Some(value))),
            Err(latest) => failure = latest,
        }
    }
    highest.filter(|_| missing == 0).ok_or(failure)
}
