//! Files from before the upgrade to level 2, whose ids a user may have guessed (bug 2850).

use tidewater_client::{Client, Excerpt, FsError, Onto, Snapshots};
use tidewater_protocol::codec::Since;
use tidewater_protocol::planted::Bug;
use tidewater_protocol::read::{Found, GetExtents, GetLayout, GetTailAt};
use tidewater_protocol::slice::{GetSlice, SliceKey};
use tidewater_protocol::{
    ClusterMap, Contents, Entry, File, IdToken, NodeKind, RegionId, Role, Timed, User,
};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::Shape;
use tidewater_simulator::sim::Death;

use crate::appending::append;
use crate::shelf::violation;
use crate::snapshots::fails_with;
use crate::{EAST, Outcome, Shelf, WEST, check, pass_s, shape};

const ALICE: u32 = 1000;
const MALLORY: u32 = 1001;

/// One with its layout in its entry, one without, and what shares the bytes of the second.
const NAMES: [&str; 6] = ["short", "long", "sliced", "joined", "linked", "log"];

fn text() -> Vec<u8> {
    (0..60_000).map(|at| (at % 251) as u8).collect()
}

async fn user(shelf: &Shelf<'_>, region: RegionId, uid: u32) -> Result<Client, Violation> {
    let user = User { uid, gid: uid, groups: Vec::new() };
    let client = shelf.cluster.caller_as(region, Role::User(user.clone())).await?.client;
    client.sync().await.map_err(violation)?;
    Ok(client.as_user(user))
}

async fn join(client: &Client, from: Excerpt, to: &str) -> tidewater_client::Result<()> {
    let mut writer = client.writer(to, Onto::Overwrite).await?;
    writer.join(&[from]).await?;
    writer.close().await.map(drop)
}

fn file_in(found: &mut Timed<Found>) -> &mut File {
    let Entry::File(file) = &mut found.value.entry else { unreachable!() };
    file
}

async fn restart_metadata_nodes(shelf: &Shelf<'_>) -> Outcome {
    let all = [EAST, WEST].map(|region| shelf.cluster.nodes(region, NodeKind::Meta)).concat();
    all.iter().for_each(|node| node.machine.stop(Death::Kill));
    all.iter().for_each(|node| node.start());
    pass_s(5).await;
    shelf.cluster.until_caught_up().await
}

/// Saves Alice's private files in `/old`, and has the cluster take them for older than its upgrade.
async fn upgrade(shelf: &Shelf<'_>) -> Outcome {
    let (root, alice) = (shelf.client(EAST), user(shelf, EAST, ALICE).await?);
    let save = async {
        root.make_dir("/old", 0o777).await?;
        alice.sync().await?;
        alice.put("/old/short", text()).await?;
        for (path, len) in [("/old/long", 60_000), ("/old/log", 50_000)] {
            let mut writer = alice.create(path).await?;
            for span in text()[..len].chunks(10_000) {
                writer.write(span.to_vec()).await.and(writer.flush().await)?;
            }
            writer.close().await?;
        }
        append(shelf, EAST, "/old/log", &text()[50_000..]).await;
        let long = Excerpt::whole(alice.lookup("/old/long").await?);
        join(&alice, long.clone(), "/old/sliced").await?;
        join(&alice, Excerpt { shows_id: true, ..long }, "/old/joined").await?;
        alice.put("/old/linked", text()).await?;
        alice.link("/old/linked", "/old/linked too").await?;
        for name in NAMES {
            root.chmod(format!("/old/{name}"), 0o600).await?;
        }
        Snapshots::of(root).create("/old", "kept").await
    };
    let upgraded_at = Some(Since::in_base(save.await.map_err(violation)?));
    shelf.cluster.set_map(ClusterMap { upgraded_at, ..shelf.cluster.map() }).await?;
    pass_s(2).await;
    restart_metadata_nodes(shelf).await
}

async fn must_read(client: &Client, path: &str) -> Outcome {
    match client.get(path).await {
        Ok(bytes) if bytes == text() => Ok(()),
        other => Err(violation((path, other.map(|it| it.len())))),
    }
}

fn three_learners() -> Shape {
    Shape { learners: 3, ..shape(2, 3) }
}

#[test]
fn their_owner_reads_and_shares_them_in_every_way_and_region() {
    check(0..2, three_learners(), async |shelf| {
        upgrade(shelf).await?;
        for region in [EAST, WEST] {
            let alice = user(shelf, region, ALICE).await?;
            for name in NAMES {
                let (path, copy) = (format!("/old/{name}"), format!("/old/{name} copied"));
                // The later lookups find the directory in the index.
                for _ in 0..20 {
                    must_read(&alice, &path).await?;
                }
                must_read(&alice, &format!("/.snapshots/kept/{name}")).await?;
                let found = alice.lookup(&path).await.map_err(violation)?;
                let excerpt = Excerpt { shows_id: region == EAST, ..Excerpt::whole(found) };
                join(&alice, excerpt, &copy).await.map_err(violation)?;
                must_read(&alice, &copy).await?;
                alice.sync_replicated(&copy).await.map_err(violation)?;
            }
        }
        let alice = user(shelf, EAST, ALICE).await?;
        for name in NAMES {
            let (path, link) = (format!("/old/{name}"), format!("/old/{name} linked"));
            let before = alice.link(&path, &link).await.map_err(violation)?;
            alice.remove(&path).await.map_err(violation)?;
            must_read(&alice, &link).await?;
            must_read(&alice.at(before), &path).await?;
        }
        Ok(())
    });
}

#[test]
fn a_token_outlives_the_node_that_issued_it_and_a_restart_of_all_others() {
    check(0..2, three_learners(), async |shelf| {
        upgrade(shelf).await?;
        let (alice, mut all) = (user(shelf, WEST, ALICE).await?, Vec::new());
        for name in NAMES {
            all.push(alice.lookup(format!("/old/{name}")).await.map_err(violation)?);
        }
        restart_metadata_nodes(shelf).await?;
        for node in shelf.cluster.nodes(WEST, NodeKind::Meta) {
            node.machine.stop(Death::Kill);
            for found in &all {
                let mut reader = alice.open_found(found.clone()).await.map_err(violation)?;
                assert!(reader.read_to_end().await.map_err(violation)? == text());
            }
            node.start();
            pass_s(5).await;
        }
        Ok(())
    });
}

/// Mallory is given all of each entry, as root sees it. That is more than she could work out from its id.
async fn guess(shelf: &Shelf<'_>) -> Outcome {
    upgrade(shelf).await?;
    let (root, mallory) = (shelf.client(EAST), user(shelf, EAST, MALLORY).await?);
    for name in NAMES {
        let path = format!("/old/{name}");
        let require = |holds: bool, what| holds.then_some(()).ok_or(violation((what, name)));
        for path in [&path, &format!("/.snapshots/kept/{name}")] {
            let mut shown = mallory.lookup(path).await.map_err(violation)?;
            let File { contents: Contents::Stored(stored), tail, .. } = file_in(&mut shown) else {
                unreachable!()
            };
            let tokens = [stored.token, tail.map_or(IdToken::NONE, |it| it.token)];
            require(tokens == [IdToken::NONE; 2], "a redacted entry has a token")?;
        }
        let mut found = root.lookup(&path).await.map_err(violation)?;
        let (file, seen) = (file_in(&mut found).clone(), mallory.seen());
        let (home, mut refusals) = (file.id.home().into(), Vec::new());
        if let Some(id) = file.whole_record() {
            let layout = mallory.call_replica(home, &GetLayout::new(id, seen)).await;
            refusals.push(layout.map(Result::err));
        }
        if let Some(tail) = file.tail {
            let call = GetExtents { tail, offset: 0, seen };
            refusals.push(mallory.call_replica(home, &call).await.map(Result::err));
            let call = GetTailAt { tail, time: seen, max_len: tail.len, seen };
            refusals.push(mallory.call_replica(home, &call).await.map(Result::err));
            let call = GetSlice(SliceKey { tail, offset: 0, seen });
            refusals.push(mallory.call_replica(home, &call).await.map(Result::err));
        }
        let are_refused = refusals.iter().all(|it| *it == Ok(Some(FsError::AccessDenied)));
        require(are_refused, "a guess opens a file")?;

        // Root plans the join, so that only its save is left to refuse.
        let mut writer = root.create(format!("/old/{name} copied")).await.map_err(violation)?;
        writer.join(&[Excerpt::whole(found)]).await.map_err(violation)?;
        let recorded = std::cell::Cell::new(None);
        let record = |request| std::future::ready(recorded.replace(Some(request)).is_some());
        assert!(writer.save_recorded(record).await.is_err());
        let mut request: tidewater_protocol::write::Mutate = recorded.take().unwrap();
        request.user = mallory.user().clone();
        let leader = shelf.cluster.leader(request.group(mallory.map().shards)).await?.id;
        let leader = mallory.peers().node(leader, &mallory.map().nodes[&leader].address);
        let outcome = leader.call(&request).await.map(|it| it.value);
        require(outcome == Ok(Err(FsError::AccessDenied)), "a guess shares a file")?;
    }

    // The token of her own file opens no other.
    let long = file_in(&mut root.lookup("/old/long").await.map_err(violation)?).id;
    root.chown("/old/short", Some(MALLORY), None).await.map_err(violation)?;
    mallory.sync().await.map_err(violation)?;
    let mut own = mallory.lookup("/old/short").await.map_err(violation)?;
    let Contents::Stored(stored) = &file_in(&mut own).contents else { unreachable!() };
    assert_ne!(stored.token, IdToken::NONE);
    let call = GetLayout { file: long, seen: mallory.seen(), token: stored.token };
    assert!(mallory.call_replica(long.home().into(), &call).await.is_err());
    Ok(())
}

#[test]
fn a_guess_at_an_id_opens_no_layout_and_no_extent_and_is_shared_by_no_join() {
    check(0..2, three_learners(), guess);
}

#[test]
fn without_tokens_it_would() {
    fails_with((Bug::TrustOldIds, "a guess opens a file"), three_learners(), guess);
}

#[test]
fn a_newer_file_has_no_token() {
    check(0..1, three_learners(), async |shelf| {
        upgrade(shelf).await?;
        let alice = user(shelf, EAST, ALICE).await?;
        alice.put("/old/new", text()).await.map_err(violation)?;
        let mut found = alice.lookup("/old/new").await.map_err(violation)?;
        let contents = &file_in(&mut found).contents;
        assert!(matches!(contents, Contents::Stored(it) if it.token == IdToken::NONE));
        must_read(&alice, "/old/new").await
    });
}
