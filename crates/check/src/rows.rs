//! Reading the rows of a shard or of the coordinator, a page at a time.

use std::time::Duration;

use bytes::Bytes;
use tidewater_client::{Client, Result};
use tidewater_protocol::inspect::{Inspect, Row};
use tidewater_protocol::{GroupId, Time};
use tokio::time::{Instant, sleep};

/// An intent that is not settled in this time is stranded. Elections take a twentieth of it.
const INTENT_TIMEOUT: Duration = Duration::from_secs(10);
const INTENT_POLL_PERIOD: Duration = Duration::from_millis(50);

pub enum Page {
    Rows(Vec<Row>),
    End,
    /// The group's state at the instant has not become final.
    Stranded,
}

pub struct Pages<'a> {
    client: &'a Client,
    time: Time,
    /// The call for the next page, unless the last has been read.
    pub next: Option<Inspect>,
}

impl<'a> Pages<'a> {
    pub fn of(client: &'a Client, group: GroupId, time: Time) -> Pages<'a> {
        Pages { client, time, next: Some(Inspect { group, seen: time, from: Bytes::new() }) }
    }

    pub async fn next(&mut self) -> Result<Page> {
        let Some(mut call) = self.next.take() else { return Ok(Page::End) };
        let deadline = Instant::now() + INTENT_TIMEOUT;
        while Instant::now() <= deadline {
            let page = self.client.call_replica(call.group, &call).await?;
            call.seen = page.time;
            if page.oldest_intent.is_none_or(|since| since > self.time) {
                self.next = page.next.map(|from| Inspect { from, ..call });
                return Ok(Page::Rows(page.rows));
            }
            sleep(INTENT_POLL_PERIOD).await;
        }
        Ok(Page::Stranded)
    }
}
