//! A region whose way to the primary is slow is not cut off. A mount that hears "unreachable" grants a shared lock unasked.

use std::time::Duration;

use futures::future::join;
use tidewater_client::{Client, Error, FsError, Inode, Wanted};
use tidewater_protocol::lease::{Ranges, TERM};
use tidewater_protocol::{Entry, Method, RpcError};
use tidewater_simulator::cluster::Shape;
use tidewater_simulator::sim::{Route, Side, Trouble};
use tokio::time::{Instant, sleep};

use crate::{EAST, WEST, check};

const SECOND: Duration = Duration::from_secs(1);

fn shapes() -> [Shape; 2] {
    [1, 2].map(|sets| Shape { regions: 2, sets, learner_sets: sets, ..Shape::default() })
}

fn outwards() -> Route {
    Route::one_way(Side::Region(WEST), Side::Region(EAST))
}

async fn refusal_of_share(client: &Client, inode: Inode) -> Error {
    let wanted = Wanted { is_shared: true, ranges: Ranges::new([(0, 0)]), beside: None };
    client.try_lock_ranges(inode, wanted).await.err().expect("the east holds the lock")
}

fn says_cut_off(error: &Error) -> bool {
    matches!(error, Error::Refused(why) | Error::OutcomeUnknown(why) if *why == RpcError::PrimaryUnreachable)
}

/// While `trouble` lasts, the west keeps asking for a share of a lock that the east holds. It must be told that it is
/// cut off first within `expected`, or never.
fn ask_during(trouble: Trouble, lasts: Duration, expected: Option<std::ops::Range<Duration>>) {
    for shape in shapes() {
        check(0..2, shape, async |cluster| {
            let (east, west) = (cluster.caller(EAST).await?, cluster.caller(WEST).await?);
            west.must("put /f 1").await?;
            let Entry::File(file) = east.client.lookup("/f").await.unwrap().value.entry else {
                panic!("it is a file")
            };
            let lock = east.client.try_lock(file.inode()).await.unwrap();
            let (began, affliction) = (Instant::now(), cluster.world.afflict(outwards(), trouble));
            let asking = async {
                while began.elapsed() < lasts + 3 * SECOND {
                    if says_cut_off(&refusal_of_share(&west.client, file.inode()).await) {
                        return Some(began.elapsed());
                    }
                    sleep(SECOND / 10).await;
                }
                None
            };
            let mending = async {
                sleep(lasts).await;
                cluster.world.mend(affliction);
            };
            match (join(asking, mending).await.0, &expected) {
                (Some(told), Some(expected)) if expected.contains(&told) => {}
                (None, None) => {}
                (told, _) => panic!("it was told that it is cut off after {told:?}"),
            }
            sleep(3 * SECOND).await;
            assert!(refusal_of_share(&west.client, file.inode()).await.is(FsError::Locked));
            lock.unlock().await.unwrap();
            Ok(())
        });
    }
}

#[test]
fn answers_that_all_come_late_are_no_cut() {
    ask_during(Trouble::Lag(Duration::from_millis(1600)), TERM + 10 * SECOND, None);
}

#[test]
fn nor_is_silence_on_its_own_connections_while_it_hears_the_leaders() {
    ask_during(Trouble::Censorship(Method::RegionMark), 20 * SECOND, None);
}

#[test]
fn unless_that_lasts_as_long_as_a_lease() {
    let expected = TERM - SECOND..TERM + 5 * SECOND;
    ask_during(Trouble::Censorship(Method::RegionMark), expected.end, Some(expected));
}

#[test]
fn a_shared_lock_waits_out_a_short_cut_and_is_told_of_a_long_one() {
    ask_during(Trouble::Cut, 3 * SECOND, None);
    ask_during(Trouble::Cut, 15 * SECOND, Some(5 * SECOND..13 * SECOND));
}

#[test]
fn a_write_waits_for_a_way_that_is_slow_after_a_long_cut_and_is_not_refused() {
    for shape in shapes() {
        check(0..2, shape, async |cluster| {
            let west = cluster.caller(WEST).await?;
            let cut = cluster.world.afflict(Route::around(Side::Region(WEST)), Trouble::Cut);
            sleep(TERM + 10 * SECOND).await;
            cluster.world.mend(cut);
            let trouble =
                cluster.world.afflict(outwards(), Trouble::Censorship(Method::RegionMark));
            sleep(4 * SECOND).await;
            let mending = async {
                sleep(4 * SECOND).await;
                cluster.world.mend(trouble);
            };
            join(west.must("mkdir /a"), mending).await.0.map(drop)
        });
    }
}
