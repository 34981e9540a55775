//! Debug builds work out each hit a second time, from the rows.

use bytes::Bytes;
use tidewater_kv::{KvError, Overlay, Scan, State, ValueRef, Write};
use tidewater_namespace::shard::Polled;
use tidewater_protocol::read::Answer;
use tidewater_protocol::{Role, Timed, codec};

use super::{Hit, Indexed};
use crate::reads::rules::redacted;

/// Panics unless `poll`, which steps the read by the rules, comes to the same bytes.
pub fn against_the_rules<Q: Indexed>(
    hit: &Timed<Hit>,
    role: &Role,
    query: &Q,
    state: &Overlay,
    poll: impl FnOnce(&dyn State) -> Result<Polled<Answer<Q::Value>>, KvError>,
) {
    // A disk that fails leaves nothing to compare with.
    let Ok(polled) = poll(&Uncached(state)) else { return };
    let answer = match polled {
        Polled::Ready(answer) => redacted(role, query, answer).ok(),
        _ => None,
    };
    let owed = answer.map(|it| (it.time, codec::encode_message(&it.value)));
    let given = (hit.time, Bytes::copy_from_slice(hit.value.bytes()));
    assert_eq!(Some(given), owed, "the index differs from the rules, in {:?}", query.scope());
}

/// Reads past the cache and leaves it alone, so that a seed of the simulator runs alike in every build.
struct Uncached<'a>(&'a Overlay);

impl State for Uncached<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<ValueRef<'_>>, KvError> {
        let row = self.scan(key, &[key, &[0]].concat()).next().transpose()?;
        Ok(row.map(|(_, value)| value.into()))
    }

    fn get_in_memory(&self, _: &[u8]) -> Option<Option<ValueRef<'_>>> {
        None
    }

    fn scan(&self, from: &[u8], to: &[u8]) -> Scan<'_> {
        let to = to.to_vec();
        Box::new(
            self.0.scan_from(from).take_while(move |row| !row.as_ref().is_ok_and(|it| it.0 >= to)),
        )
    }

    fn write(&mut self, _: &[u8], _: Write) {
        unreachable!("a reader is only lent the state");
    }
}
