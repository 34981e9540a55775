//! A client makes any calls that it may, to whole nodes in two regions. Some are damaged on the way.
//!
//! No node may stop. Others must still be served, and survive reading whatever it has saved.
#![no_main]

use std::time::Duration;

use tidewater_fuzz::{Dice, Edit, on_cluster};
use tidewater_net::Peers;
use tidewater_protocol::block::{
    BorrowBlock, ConfirmBlock, FetchBlock, ReadBlock, ReportDamage, TryReadBlock, WriteBlock,
};
use tidewater_protocol::busiest::{GetAncestors, GetBusiest};
use tidewater_protocol::by_path::ByPath;
use tidewater_protocol::calendar::GetCalendar;
use tidewater_protocol::changes::{AwaitDirChange, ListChanges};
use tidewater_protocol::lease::LastKnownLock;
use tidewater_protocol::link::CountLinks;
use tidewater_protocol::losses::ListDoubts;
use tidewater_protocol::node::{
    AwaitLeader, CatchUp, FindMetadata, GetSetMark, Hello, Instant, ReadClock, Status, TakeNumber,
};
use tidewater_protocol::noted::{Note, Noted};
use tidewater_protocol::policy::{FindCopies, GetPolicies, ListPolicies, WidenDirectory};
use tidewater_protocol::quota::{GetRoom, ListOwners, ListQuotas, PurgeHistory};
use tidewater_protocol::read::{
    AwaitChange, GetExtents, GetLayout, GetTailAt, List, ListRemoved, Locate, Lookup,
    NameOpenFiles, Pin, Resolve, StatDir,
};
use tidewater_protocol::receipts::FindReceipt;
use tidewater_protocol::relay::{RelayCopies, RelayRead};
use tidewater_protocol::slice::{GetSlice, IsSliceReplicated, ReadSlice, ReportSliceDamage};
use tidewater_protocol::snapshot::manifest::ReadSnapshot;
use tidewater_protocol::snapshot::{AwaitSnapshot, FindSnapshot, GetCatalogChange, ListSnapshots};
use tidewater_protocol::unfinished::ListUnfinished;
use tidewater_protocol::upgrade::GetRelease;
use tidewater_protocol::upkeep::{AreReplicated, LookForLost};
use tidewater_protocol::volume::{
    ChangedSites, GetVolume, GetVolumes, Health, OpenVolumes, ProbedHealth,
};
use tidewater_protocol::write::{AwaitTurn, Mutate};
use tidewater_protocol::{Call, Method, NodeKind, RegionId, Role, codec};
use tidewater_simulator::cluster::Cluster;
use tokio::time::{sleep, timeout};

const TIMEOUT: Duration = Duration::from_millis(300);

struct Attacker<'a> {
    dice: Dice<'a>,
    cluster: &'a Cluster,
    peers: Peers,
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| on_cluster(2, async |cluster| {
    let honest = cluster.caller(RegionId::FIRST).await?;
    let env = cluster.world.add_machine("attacker", RegionId::FIRST).boot(Role::Host, drop);
    let mut attacker = Attacker { dice: Dice::new(input), cluster, peers: Peers::new(env) };
    attacker.dice.epoch = honest.client.now();
    while attacker.dice.has_more() {
        attacker.strike().await;
    }
    // This gives the other region time to try to copy what was saved.
    sleep(TIMEOUT).await;
    let client = honest.client.with_timeout(TIMEOUT);
    for name in ["/a", "/b"] {
        _ = client.get(name).await;
    }
    honest.must("mkdir /still-serving").await.map(drop)
}));

impl Attacker<'_> {
    async fn strike(&mut self) {
        use NodeKind::{Meta, Storage};
        let allowed: Vec<_> = Method::ALL.iter().filter(|it| it.allows(&Role::Host)).collect();
        // The draws beyond the list go to the call that has the most cases.
        let drawn = usize::from(self.dice.byte()) % (allowed.len() + 4);
        match allowed.get(drawn).unwrap_or(&&Method::Mutate) {
            Method::Hello => self.call::<Hello>(Meta).await,
            Method::Status => self.call::<Status>(Meta).await,
            Method::Instant => self.call::<Instant>(Meta).await,
            Method::CatchUp => self.call::<CatchUp>(Meta).await,
            Method::TakeNumber => self.call::<TakeNumber>(Meta).await,
            Method::GetTicket => self.call::<tidewater_net::datagram::GetTicket>(Meta).await,
            Method::GetOutlook => self.call::<tidewater_protocol::node::GetOutlook>(Meta).await,
            Method::Resolve => self.call::<Resolve>(Meta).await,
            Method::LookupByPath => self.call::<ByPath<Lookup>>(Meta).await,
            Method::ListByPath => self.call::<ByPath<List>>(Meta).await,
            Method::Lookup => self.call::<Lookup>(Meta).await,
            Method::NotedLookupByPath => self.call::<Noted<ByPath<Lookup>>>(Meta).await,
            Method::NotedLookup => self.call::<Noted<Lookup>>(Meta).await,
            Method::Note => self.call::<Note>(Meta).await,
            Method::StatDir => self.call::<StatDir>(Meta).await,
            Method::List => self.call::<List>(Meta).await,
            Method::ListRemoved => self.call::<ListRemoved>(Meta).await,
            Method::FindReceipt => self.call::<FindReceipt>(Meta).await,
            Method::ListUnfinished => self.call::<ListUnfinished>(Meta).await,
            Method::FindSnapshot => self.call::<FindSnapshot>(Meta).await,
            Method::GetCatalogChange => self.call::<GetCatalogChange>(Meta).await,
            Method::ListSnapshots => self.call::<ListSnapshots>(Meta).await,
            Method::ReadSnapshot => self.call::<ReadSnapshot>(Meta).await,
            Method::AwaitSnapshot => self.call::<AwaitSnapshot>(Meta).await,
            Method::Locate => self.call::<Locate>(Meta).await,
            Method::GetPresentAccess => {
                self.call::<tidewater_protocol::successors::GetPresentAccess>(Meta).await
            }
            Method::GetLayout => self.call::<GetLayout>(Meta).await,
            Method::AwaitTurn => self.call::<AwaitTurn>(Meta).await,
            Method::Mutate => self.call::<Mutate>(Meta).await,
            Method::GetVolumes => self.call::<GetVolumes>(Meta).await,
            Method::GetVolume => self.call::<GetVolume>(Storage).await,
            Method::OpenVolumes => self.call::<OpenVolumes>(Meta).await,
            Method::Health => self.call::<Health>(Meta).await,
            Method::GetExtents => self.call::<GetExtents>(Meta).await,
            Method::ReadClock => self.call::<ReadClock>(Meta).await,
            Method::AreReplicated => self.call::<AreReplicated>(Meta).await,
            Method::GetBusiest => self.call::<GetBusiest>(Meta).await,
            Method::GetAncestors => self.call::<GetAncestors>(Meta).await,
            Method::GetCalendar => self.call::<GetCalendar>(Meta).await,
            Method::ProbedHealth => self.call::<ProbedHealth>(Meta).await,
            Method::GetTailAt => self.call::<GetTailAt>(Meta).await,
            Method::LastKnownLock => self.call::<LastKnownLock>(Meta).await,
            Method::AwaitChange => self.call::<AwaitChange>(Meta).await,
            Method::ListChanges => self.call::<ListChanges>(Meta).await,
            Method::AwaitDirChange => self.call::<AwaitDirChange>(Meta).await,
            Method::Pin => self.call::<Pin>(Meta).await,
            Method::NameOpenFiles => self.call::<NameOpenFiles>(Meta).await,
            Method::ChangedSites => self.call::<ChangedSites>(Meta).await,
            Method::ListDoubts => self.call::<ListDoubts>(Meta).await,
            Method::FindMetadata => self.call::<FindMetadata>(Storage).await,
            Method::ConfirmBlock => self.call::<ConfirmBlock>(Storage).await,
            Method::WriteBlock => self.call::<WriteBlock>(Storage).await,
            Method::ReadBlock => self.call::<ReadBlock>(Storage).await,
            Method::TryReadBlock => self.call::<TryReadBlock>(Storage).await,
            Method::BorrowBlock => self.call::<BorrowBlock>(Storage).await,
            Method::GiveUp => self.call::<tidewater_protocol::upkeep::GiveUp>(Meta).await,
            Method::FetchBlock => self.call::<FetchBlock>(Storage).await,
            Method::ReportDamage => self.call::<ReportDamage>(Storage).await,
            Method::RelayCopies => self.call::<RelayCopies>(Storage).await,
            Method::RelayRead => self.call::<RelayRead>(Storage).await,
            Method::GetSlice => self.call::<GetSlice>(Meta).await,
            Method::IsSliceReplicated => self.call::<IsSliceReplicated>(Meta).await,
            Method::ReadSlice => self.call::<ReadSlice>(Storage).await,
            Method::ReportSliceDamage => self.call::<ReportSliceDamage>(Storage).await,
            Method::GetRelease => self.call::<GetRelease>(Meta).await,
            Method::AwaitLeader => self.call::<AwaitLeader>(Meta).await,
            Method::GetSetMark => self.call::<GetSetMark>(Meta).await,
            Method::CountLinks => self.call::<CountLinks>(Meta).await,
            Method::GetRoom => self.call::<GetRoom>(Meta).await,
            Method::ListQuotas => self.call::<ListQuotas>(Meta).await,
            Method::ListOwners => self.call::<ListOwners>(Meta).await,
            Method::GetPolicies => self.call::<GetPolicies>(Meta).await,
            Method::ListPolicies => self.call::<ListPolicies>(Meta).await,
            Method::WidenDirectory => self.call::<WidenDirectory>(Meta).await,
            Method::FindCopies => self.call::<FindCopies>(Meta).await,
            Method::PurgeHistory => self.call::<PurgeHistory>(Meta).await,
            Method::LookForLost => self.call::<LookForLost>(Meta).await,
            other => panic!("clients may call {other:?}, so it belongs here"),
        }
    }

    /// Sends it both as a call and as a notice, since a node takes each method as only one of them.
    async fn call<C: Call>(&mut self, kind: NodeKind) {
        let how = self.dice.byte();
        let node = &self.cluster.nodes(RegionId(how % 2), kind)[0].machine;
        let Some(call) = self.dice.draw::<C>() else { return };
        if how >= 224 {
            let (edit, genuine) = (Edit::draw(&mut self.dice), codec::encode(&call));
            node.tamper(move |frame| {
                if frame.method == C::METHOD as u8
                    && frame.message == genuine
                    && !genuine.is_empty()
                {
                    frame.message = edit.apply(&genuine);
                }
            });
        }
        let peer = self.peers.at(node.name());
        peer.notify(&call);
        _ = timeout(TIMEOUT, peer.call(&call)).await;
        node.tamper(|_| ());
    }
}
