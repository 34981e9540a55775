//! The conditions by which a request of the gateway is one step. Each race is played out in its worst order.

use tidewater_client::{Client, FsError, Onto, Premise, Quotas, Result, WriteOptions, XattrChange};
use tidewater_protocol::quota::QuotaChange;

use super::ONE_REGION;
use crate::harness::Cluster;

fn play(steps: impl AsyncFnOnce(&Client) -> Result<()>) {
    let cluster = Cluster::up(ONE_REGION);
    cluster.block_on(steps(&cluster.client("east"))).unwrap();
    cluster.ok("check");
}

fn is_outdated<T>(outcome: Result<T>) -> bool {
    outcome.is_err_and(|it| it.is(FsError::Outdated))
}

fn mark(value: &'static str) -> XattrChange {
    XattrChange { name: "user.mark".into(), value: Some(value.into()), expect: None }
}

#[test]
fn a_late_write_is_refused_though_its_name_is_free_again() {
    play(async |client| {
        client.make_dir("/d", 0o755).await?;
        let while_free = client.with(WriteOptions::provided([client.observe("/d/f").await?.1]));
        client.put("/d/neighbour", "").await?;
        while_free.put("/d/f", "first").await?;
        let while_first = client.with(WriteOptions::provided([client.observe("/d/f").await?.1]));
        while_first.replace("/d/f", "second").await?;
        assert!(is_outdated(while_first.replace("/d/f", "late").await));
        assert!(is_outdated(while_first.remove("/d/f").await));
        assert!(
            client
                .with(WriteOptions::provided([Premise::wanted(|| false)]))
                .remove("/d/f")
                .await
                .is_err()
        );
        client.remove("/d/f").await?;
        assert!(is_outdated(while_free.put("/d/f", "late").await));
        assert!(is_outdated(while_free.make_dir("/d/f", 0o755).await));
        Ok(())
    });
}

#[test]
fn a_directory_is_not_pruned_once_it_has_another_mark_or_a_quota() {
    play(async |client| {
        client.make_dir_with("/d", 0o755, mark("implied")).await?;
        let made = client.lookup("/d").await?.value.since;
        assert_eq!(client.at(made).xattrs("/d").await?.value.get(b"user.mark").unwrap(), "implied");

        let dir = client.make_dir_all("/d", 0o755).await?.value;
        let as_of = |time| {
            client.with(WriteOptions::provided([
                Premise::untouched(dir, time),
                Premise::no_quota(dir),
            ]))
        };
        let before = client.xattrs(dir).await?.time;
        client.change_xattr(dir, None, mark("put")).await?;
        assert!(is_outdated(as_of(before).remove_dir("/d").await));
        let late = client.with(WriteOptions::provided([Premise::untouched(dir, before)]));
        assert!(is_outdated(late.change_xattr(dir, None, mark("late")).await));

        let after = client.xattrs(dir).await?.time;
        Quotas::of(client).change(dir, QuotaChange::Set { bytes: Some(1), files: None }).await?;
        assert!(is_outdated(as_of(after).remove_dir("/d").await));
        Quotas::of(client).change(dir, QuotaChange::Remove).await?;
        as_of(after).remove_dir("/d").await.map(drop)
    });
}

#[test]
fn a_save_passes_its_own_pause() {
    play(async |client| {
        client.put("/f", "old").await?;
        let (before, pause) = (client.sync().await?, client.pause("/f").await?);
        let mut writer = client.writer("/f", Onto::Supersede { at_most: 0o777 }).await?;
        let saved = writer.set_premises([Premise::own_pause(&pause)]).save().await?;
        assert!(saved.time.since(before) < tidewater_protocol::lease::MAX_PAUSE);
        Ok(())
    });
}
