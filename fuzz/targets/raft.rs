//! Three hosts replicate a group, while one gets damaged envelopes or restarts on damaged records.
//!
//! It may stop with a fault, and since Raft trusts its peers it may go wrong. It must not panic.
#![no_main]

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_consensus::memory::MemoryDisks;
use tidewater_consensus::{Config, Disks, GroupWrite, Host, LogWrite, Machine, Placement};
use tidewater_fuzz::{Dice, Edits};
use tidewater_kv::{KvError, State, Write};
use tidewater_net::{Peers, Router, serve};
use tidewater_protocol::{GroupId, NodeId, RegionId, Role, Time};
use tidewater_simulator::cluster::Shape;
use tidewater_simulator::sim::{self, Death, Detail, World};
use tokio::time::{sleep, timeout};

const GROUP: GroupId = GroupId::Coordinator;

/// Long enough for an election and some entries, and for a host that is away to need a snapshot.
const PHASE: Duration = Duration::from_millis(800);
const PAUSE: Duration = Duration::from_millis(100);

/// About how many envelopes one host takes in a run, and how many records it has on its disks.
const ENVELOPES: usize = 256;
const RECORDS: usize = 12;

/// Keeps its last command.
struct Register;

impl Machine for Register {
    type Output = ();
    type Command = Vec<u8>;

    fn decode(_: GroupId, command: &[u8]) -> Result<Vec<u8>, KvError> {
        Ok(command.to_vec())
    }

    fn apply(
        &mut self,
        state: &mut dyn State,
        _: u64,
        _: &mut Time,
        it: Vec<u8>,
    ) -> Result<(), KvError> {
        state.write(b"last", Write::Put(&it));
        Ok(())
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut dice = Dice::new(input);
    let (victim, away, on_disk) = (dice.byte() % 3, dice.byte() % 3, dice.byte() % 2 == 1);
    let report = World::run(0, Detail::Calls, async |world| {
        let machine = |id: u32| world.add_machine(&id.to_string(), RegionId::FIRST);
        let nodes = [1, 2, 3].map(|id| (NodeId(id), machine(id), MemoryDisks::default()));
        let mut edits = Edits::draw(&mut dice, if on_disk { RECORDS } else { ENVELOPES });
        let mut on_records = None;
        match on_disk {
            true => on_records = Some(edits),
            false => nodes[usize::from(victim)].1.tamper(move |it| edits.pass(&mut it.message)),
        }
        nodes.iter().for_each(|(id, machine, disks)| start(*id, machine, disks.open()));
        sleep(2 * PHASE).await;

        let (id, machine, disks) = &nodes[usize::from(away)];
        machine.stop(Death::Kill);
        sleep(PHASE).await;
        let disks = disks.open();
        on_records.into_iter().for_each(|edits| damage(&disks, edits));
        start(*id, machine, disks);
        sleep(PHASE).await;
        Ok(())
    });
    report.assert_passed();
});

fn start(node: NodeId, machine: &sim::Machine, disks: Disks) {
    let voters = [1, 2, 3].map(NodeId);
    let placement = Placement { version: 1, voters: voters.into(), ..Placement::default() };
    let addresses = BTreeMap::from(voters.map(|id| (id, id.to_string())));
    let limits = Shape::default().limits;
    let founding = [(GROUP, placement)].into();
    let config = Config {
        node,
        addresses,
        founding,
        may_found: true,
        has_witnesses: false,
        epoch: Default::default(),
        limits,
    };
    let env = machine.boot(Role::Meta(node), drop);
    env.clone().spawn(async move {
        let peers = Peers::new(env.clone());
        let started = Host::start(&env, config, disks, &peers, |_, _| Ok(Register));
        let Ok(host) = started.await else { return };
        let mut router = Router::new();
        host.routes(&mut router);
        let _server = serve(&env, &node.to_string(), router).unwrap();
        loop {
            _ = timeout(PAUSE, host.propose(GROUP, "command".into())).await;
            _ = timeout(PAUSE, host.confirm(GROUP)).await;
            sleep(PAUSE / 2).await;
        }
    });
}

/// Damages the log's header, the group's record, its entries, and the keys and values in the store.
/// Any sixteen bytes are a high-water mark, and a damaged header meets a mark that does not fit it.
fn damage(disks: &Disks, mut edits: Edits) {
    let mut recovered = disks.log.recover().unwrap();
    let (mut header, (group, mut record)) =
        (recovered.header.unwrap(), recovered.records.remove(0));
    edits.pass(&mut header);
    edits.pass(&mut record);
    for (mut key, mut value) in disks.store.scan(&[], &[u8::MAX]).flatten().collect::<Vec<_>>() {
        edits.pass(&mut key);
        edits.pass(&mut value);
        disks.store.write(vec![(key, Some(value))], true).unwrap();
    }
    let held = (0..100).flat_map(|index| disks.log.read(group, index..index + 1, 1).unwrap());
    let mut entries: Vec<_> = held.collect();
    entries.iter_mut().rev().for_each(|entry| edits.pass(&mut entry.data));
    let groups = vec![GroupWrite { group, clear: true, entries, first_index: 0, record }];
    disks.log.write(LogWrite { header, groups }).unwrap();
}
