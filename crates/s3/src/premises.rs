//! Writes that take effect only if the entries which the gateway has read are unchanged.

use tidewater_client::{Client, Entry, Found, FsError, Hop, Name, Passed, Result, Timed};

/// An entry as it was read. A free name has none.
pub type Unchanged = Option<Hop>;

pub trait Observing {
    /// What is at `path`, if anything.
    async fn observe(&self, path: &str) -> Result<(Option<Timed<Found>>, Unchanged)>;

    /// A view whose writes say [`FsError::Outdated`] if any of those has changed.
    fn provided(&self, unchanged: Vec<Unchanged>) -> Client;
}

impl Observing for Client {
    async fn observe(&self, path: &str) -> Result<(Option<Timed<Found>>, Unchanged)> {
        let (above, name) = path.trim_end_matches('/').rsplit_once('/').expect("it is absolute");
        let observing = async {
            let Entry::Directory(dir) = self.lookup(above).await?.value.entry else {
                return Ok((None, None));
            };
            let found = self.lookup((dir, name)).await?;
            let hop = Hop { dir, name: Name::new(name)?, to: Passed::Read(found.value.since) };
            Result::<_>::Ok((Some(found), Some(hop)))
        };
        match observing.await {
            Err(no) if no.is(FsError::NotFound) || no.is(FsError::NotDirectory) => Ok((None, None)),
            observed => observed,
        }
    }

    fn provided(&self, unchanged: Vec<Unchanged>) -> Client {
        self.after_hops(unchanged.into_iter().flatten().collect())
    }
}
