//! A holder of a ticket sends the read ports of a voter and a learner anything: reads, damaged reads under a good seal, and
//! damaged or repeated packets.
//!
//! No node may stop, and its port must go on answering.
#![no_main]

use std::time::Duration;

use tidewater_fuzz::{Dice, Edit, on_cluster};
use tidewater_protocol::by_path::ByPath;
use tidewater_protocol::read::{GetLayout, List, Lookup, Resolve, Scope, StatDir, When};
use tidewater_protocol::{Call, DirId, NodeKind, RegionId, Resolved, Role, Time, User, codec};
use tokio::time::sleep;

const USER: User = User { uid: 1, gid: 1, groups: Vec::new() };

libfuzzer_sys::fuzz_target!(|input: &[u8]| on_cluster(2, async |cluster| {
    let honest = cluster.caller(RegionId::FIRST).await?;
    honest.script(&["mkdir /a", "mkdir /a/b"]).await?;
    cluster.until_regions_keep_up().await?;
    let (mut dice, mut callers) = (Dice::new(input), Vec::new());
    dice.epoch = honest.client.now();
    for region in [RegionId(0), RegionId(1)] {
        for role in [Role::Host, Role::User(USER)] {
            callers
                .push(cluster.port_caller(&cluster.nodes(region, NodeKind::Meta)[0], role).await?);
        }
    }
    while dice.has_more() {
        let how = dice.byte();
        let Some((mut method, mut message)) = draw_call(&mut dice) else { continue };
        match how / 32 {
            4 => method = dice.byte(),
            5 => message = Edit::draw(&mut dice).apply(&message).into(),
            _ => {}
        }
        let caller = &mut callers[usize::from(how % 4)];
        let packet = caller.seal(method, &message);
        match how / 32 {
            6 => caller.send(&Edit::draw(&mut dice).apply(&packet)),
            7 => caller.send(&packet),
            _ => {}
        }
        caller.send(&packet);
    }
    sleep(Duration::from_millis(300)).await;
    let (when, dir) = (When::Latest { seen: Time::ZERO }, Resolved::handle(DirId::ROOT));
    let root = StatDir { scope: Scope { user: USER, when, dir } };
    for caller in &mut callers {
        caller.call(&root).await.expect("the port answers").value.expect("the root is there");
    }
    Ok(())
}));

fn draw_call(dice: &mut Dice) -> Option<(u8, Vec<u8>)> {
    fn draw<C: Call>(dice: &mut Dice) -> Option<(u8, Vec<u8>)> {
        Some((C::METHOD as u8, codec::encode_message(&dice.draw::<C>()?).into()))
    }
    let kinds = [
        draw::<Lookup>,
        draw::<List>,
        draw::<StatDir>,
        draw::<GetLayout>,
        draw::<Resolve>,
        draw::<ByPath<Lookup>>,
        draw::<ByPath<List>>,
        draw::<tidewater_consensus::Ask>,
    ];
    kinds[usize::from(dice.byte()) % kinds.len()](dice)
}
