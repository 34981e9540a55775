//! A `check` that is stopped again and again.

use std::sync::Mutex;
use std::time::Duration;

use tidewater_check::{Check, Depth, Progress, Stage, Workspace};
use tidewater_protocol::{Method, Role};
use tidewater_simulator::cluster::Shape;
use tidewater_simulator::sim::{Death, Route, Trouble};
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::shelf::violation;
use crate::{EAST, check, shape};

#[test]
fn it_goes_on_where_it_stopped_and_finds_what_an_unbroken_one_does() {
    check(0..2, Shape { shards: 32, ..shape(1, 3) }, async |shelf| {
        shelf.add(EAST, 24).await?;
        shelf.nodes(EAST)[0].machine.stop(Death::Kill);
        let (client, scope) =
            (&shelf.cluster.caller_as(EAST, Role::Admin).await?.client, Depth::Presence.into());
        let expected = tidewater_check::check(client, scope).await.map_err(violation)?;
        assert_eq!((expected.problems.len(), expected.paths().len()), (24, 24));

        let (dir, heard, page_read) =
            (tempfile::tempdir().unwrap(), Mutex::new(Vec::new()), Notify::new());
        let on_progress = &|progress: Progress| {
            heard.lock().unwrap().push((
                progress.is_second_round,
                progress.stage == Stage::Blocks,
                progress.done,
            ));
            page_read.notify_waiters();
        };
        let mut interruptions = 0;
        let findings = loop {
            let workspace =
                &mut Workspace::lasting(dir.path().into(), "test").map_err(violation)?;
            let check = Check { client, scope, on_progress };
            let mut run = Box::pin(check.run(workspace));
            // Its first page comes so late that a checkpoint is due. What it reads after that is lost.
            let censorship =
                shelf.world.afflict(Route::everywhere(), Trouble::Censorship(Method::Inspect));
            let early = timeout(Duration::from_secs(4), &mut run).await;
            shelf.world.mend(censorship);
            if let Ok(findings) = early {
                break findings;
            }
            let before = heard.lock().unwrap().len();
            tokio::select! {
                biased;
                () = page_read.notified() => heard.lock().unwrap().truncate(before + 1),
                findings = run => break findings,
            }
            interruptions += 1;
            assert!(interruptions <= 3 * 33, "it reads the same pages for ever");
        };
        assert_eq!(findings, Ok(expected));
        assert!(
            interruptions > 30 && heard.lock().unwrap().is_sorted(),
            "{interruptions}: {heard:?}"
        );
        Ok(())
    });
}
