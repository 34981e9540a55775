//! The one walk through a tree or a snapshot. It goes by directories' ids and names' bytes, so no path is ever resolved.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidewater_client::{DirId, Name};
use tidewater_protocol::HashSet;

use crate::Named;
use crate::pass::GROUPS_AT_ONCE;

/// A directory that a [`walk`] has come to.
#[derive(Debug, Clone)]
pub struct Reached<T> {
    /// Its id.
    pub dir: DirId,
    /// Its path, which is empty for the root.
    pub path: Vec<u8>,
    /// What the visit to its parent has passed down.
    pub inherited: T,
}

impl<T> Reached<T> {
    /// One of its entries.
    pub fn entry(&self, name: &Name) -> Named {
        let path = [&self.path[..], b"/", name.as_bytes()].concat();
        Named { path, place: (self.dir, name.clone()) }
    }
}

/// Visits `top`, and each directory that a visit returns, several at a time. One that lost writes have left with two
/// names, or inside itself, is visited once.
pub async fn walk<T, E, F: Future<Output = Result<Vec<Reached<T>>, E>>>(
    top: Reached<T>,
    visit: impl Fn(Reached<T>) -> F,
) -> Result<(), E> {
    let mut met = HashSet::from_iter([top.dir]);
    let (mut unvisited, mut visits) = (vec![top], FuturesUnordered::new());
    loop {
        while visits.len() < GROUPS_AT_ONCE
            && let Some(next) = unvisited.pop()
        {
            visits.push(visit(next));
        }
        let Some(below) = visits.next().await else { return Ok(()) };
        unvisited.extend(below?.into_iter().filter(|it| met.insert(it.dir)));
    }
}
