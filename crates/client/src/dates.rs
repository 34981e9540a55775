//! Dates, by the wall clocks of most of the cluster's voters.

use std::time::Duration;

use tidewater_protocol::calendar::{Calendar, GetCalendar};
use tidewater_protocol::node::ReadClock;
use tidewater_protocol::{Date, GroupId, RpcError, Time};
use tokio::time::Instant;

use crate::clock::Reading;
use crate::retry::{Purpose, deadline_after};
use crate::{Client, Error, Result};

/// For how long after wall clocks are put right a client may go on with the wrong date. A guess.
const DATE_EXPIRES: Duration = Duration::from_secs(1);

/// How long it waits for the right one. A guess, far above a round trip in a region.
const DATE_TIMEOUT: Duration = Duration::from_millis(250);

impl Client {
    /// Today's date, as of the last time that the client asked a node.
    pub fn date(&self) -> Date {
        self.date_of(self.now())
    }

    /// The date of a recent time, such as that of an answer. For older ones see [`Client::calendar`].
    pub fn date_of(&self, time: Time) -> Date {
        self.shared.clock.offset().date_of(time)
    }

    /// Asks a node for the date, unless the client has just done so. Call it before giving a file
    /// the [`Client::date`]. If no node answers soon, the client goes on reckoning.
    pub async fn refresh_date(&self) {
        if self.shared.clock.age() >= DATE_EXPIRES {
            let (asked, hasty) = (Instant::now(), self.with_timeout(DATE_TIMEOUT));
            if let Ok(node) = hasty.call_replica(GroupId::Coordinator, &ReadClock).await {
                self.shared.clock.set(Reading { node, asked, heard: Instant::now() });
            }
        }
    }

    /// The dates of the cluster's past.
    pub async fn calendar(&self) -> Result<Calendar> {
        self.call_replica(GroupId::Registry, &GetCalendar { date: None }).await
    }

    /// A view of the tree as it was on `date`. It cannot write.
    pub async fn at_date(&self, date: Date) -> Result<Client> {
        let call = GetCalendar { date: Some(date) };
        let calendar = self.call_replica(GroupId::Registry, &call).await?;
        let time = calendar.time_of(date, self.now()).ok_or_else(|| {
            Error::Config("the clocks were corrected too often to tell when that was".into())
        })?;
        // A nearer time is waited for.
        if time.since(self.now_at_latest()) > self.timeout() {
            return Err(Error::Config("that time is in the future".into()));
        }
        self.until_shown(time).await?;
        Ok(self.at(time))
    }

    /// Some shards of a region can be far beyond its tide mark. A client that had read one of them there could not read
    /// the present on the others until they had come as far.
    async fn until_shown(&self, time: Time) -> Result<()> {
        let mut retry = self.retry(Purpose::Read, deadline_after(self.timeout));
        while time > self.seen() && self.region() != self.map().primary {
            let call = tidewater_protocol::node::Instant { seen: self.seen() };
            if self.call_replica(GroupId::Coordinator, &call).await? >= time {
                break;
            }
            retry.recover(RpcError::Behind, 1).await?;
        }
        Ok(())
    }
}
