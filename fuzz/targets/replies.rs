//! A client does one of everything, and the replies that it gets are damaged. It may fail, not panic.
#![no_main]

use std::time::Duration;

use tidewater_client::{Client, Onto, Settings};
use tidewater_fuzz::{Dice, Edits, on_cluster};
use tidewater_protocol::{RegionId, Role, User};

/// About how many replies it takes.
const REPLIES: usize = 72;

libfuzzer_sys::fuzz_target!(|input: &[u8]| on_cluster(1, async |cluster| {
    let machine = cluster.world.add_machine("victim", RegionId::FIRST);
    let mut edits = Edits::draw(&mut Dice::new(input), REPLIES);
    machine.tamper(move |frame| {
        if !frame.message.is_empty() {
            edits.pass(&mut frame.message);
        }
    });
    let (region, addresses) = ("east".into(), vec!["east-1".into()]);
    let settings =
        Settings { region, addresses, user: User::ROOT, timeout: Duration::from_secs(1) };
    if let Ok(client) = Client::connect(machine.boot(Role::Host, drop), settings).await {
        work(client).await;
    }
    Ok(())
}));

async fn work(client: Client) {
    _ = client.make_dir_all("/d/e", 0o755).await;
    _ = client.put("/d/small", vec![1; 10]).await;
    _ = client.put("/d/e/large", vec![2; 5000]).await;
    _ = client.symlink("e/../e", "/d/link").await;
    _ = client.get("/d/link/large").await;
    _ = client.rename("/d/e", "/e").await;
    if let Ok(reader) = client.open("/e/large").await {
        _ = reader.read_at(4000, 2000).await;
    }
    _ = client.get("/d/small").await;
    for bytes in [vec![3; 10], vec![4; 5000]] {
        if let Ok(mut writer) = client.writer("/d/small", Onto::Append(None)).await {
            _ = (writer.write(bytes).await, writer.save().await);
        }
    }
    _ = client.get("/d/small").await;
    _ = (client.xattrs("/d/small").await, client.claim("/d/claimed", 0o644).await.map(drop));
    _ = client.sync_replicated("/d").await;
    _ = client.list_tree("/").await;
    _ = client.remove_all("/e").await;
    _ = client.restore("/e").await;
    _ = client.sync_contents().await;
    _ = client.space().await;
    if let Ok(status) = client.status().await {
        let region = client.region();
        _ = (status.lag(region), status.backlog_bytes(region), status.degraded_volumes(region));
    }
}
