//! Sending a write so that it is applied exactly once. Every change to the tree goes through here.
//!
//! A request is sent again only as the very same message, which the servers recognise by its id. An
//! operation gets a new request only once the last one is known to have done nothing, for good.

use std::sync::atomic::Ordering;

use tidewater_protocol::write::{Mutate, Op, RequestId};
use tidewater_protocol::{DirId, Failure, Timed};

use crate::error::answered;
use crate::retry::Purpose;
use crate::walk::Walk;
use crate::{Error, Result};

impl Walk<'_> {
    /// Applies `op` exactly once.
    pub(crate) async fn mutate(&self, op: Op) -> Result<Timed<Option<DirId>>> {
        let (client, shared) = (self.client, &self.client.shared);
        let group = op.group(shared.routing.shards);
        let id = self.new_request_id().await?;
        let mut call = Mutate { id, seen: client.seen(), user: client.user().clone(), op };
        let mut retry = client.retry(Purpose::Write, self.deadline);
        let outcome = loop {
            match client.call(Purpose::Write, group, &call, self.deadline).await {
                // The cluster's time has leapt away from the client's reckoning. No attempt was
                // lost, so the request never ran and none is on its way: it can be dated anew.
                Err(Error::Refused(Failure::Expired)) => client.refresh_aside(),
                outcome => break outcome?,
            }
            retry.recover(Failure::Behind, 1).await?;
            call.id = self.new_request_id().await?;
        };
        shared.clock.saw(outcome.time);
        answered(outcome)
    }

    async fn new_request_id(&self) -> Result<RequestId> {
        Ok(RequestId {
            first_sent: self.client.checked_now(self.deadline).await?,
            client: self.client.shared.id,
            sequence: self.client.shared.sequence.fetch_add(1, Ordering::Relaxed),
        })
    }
}
