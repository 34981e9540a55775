//! Starting a node from whatever its disks hold.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tidewater_kv::KvError;
use tidewater_protocol::{GroupId, HashMap, Time, codec};

use super::marks::{Verdict, judge};
use super::{Feeding, Node, Resting, Schedule, Seals, Serials, Suspicion, epochs};
use crate::group::Shared;
use crate::job::Job;
use crate::layout::{self, Applied, Checkpoint, Header, Record};
use crate::machine::Loader;
use crate::members::MemberRole;
use crate::replica::{Context, RecoveredGroup, Replica};
use crate::{Config, Disks, LogWrite, Machine, WalWriteId};

impl<M: Machine> Node<M> {
    /// Reads and writes `disks`, and so blocks. `boot` is a nonce that was drawn for this process.
    pub fn recover(
        config: &Config,
        disks: &Disks,
        boot: u64,
        shared: Arc<Shared<M>>,
        load: Loader<M>,
    ) -> Result<Node<M>, KvError> {
        let recovered = disks.log.recover()?;
        let old: Option<Header> = recovered.header.as_deref().map(layout::decode).transpose()?;
        let Verdict { marks, is_whole, is_rolled_back } = judge(old.as_ref(), &*disks.high_water);
        let lineage = old.as_ref().filter(|_| is_whole).map(|old| old.lineage);
        // A log that is not known to be whole need not have lost anything.
        let is_emptied = old.is_none() && !config.may_found;
        let has_lost = !is_whole && (recovered.is_cut_short || is_rolled_back || is_emptied);
        tracing::info!(log_is_whole = is_whole, has_lost, ?marks, "recovering the replicas");
        let loss = if has_lost { boot } else { old.as_ref().map_or(0, |old| old.loss) };
        let diverged = old.as_ref().map(|old| old.diverged.clone()).unwrap_or_default();
        let endings = config.epoch.endings.len() as u16;
        let is_of_this_epoch = old.as_ref().is_some_and(|old| old.endings >= endings);
        let (clock, seals, serials) =
            old.map(|old| (old.clock, old.seals, old.serials)).unwrap_or_default();
        let (marked, term) = disks.high_water.synced().map_or((0, 0), |it| (it.serial, it.term));
        let mut serials = Serials::new(boot, serials, is_whole, marked);
        shared.marks.send_replace(marks);
        // A primary that was given up may have run on for days, which must not make everything that much older.
        let clock = if is_of_this_epoch { clock } else { Time::ZERO };
        let clock = config.epoch.endings.iter().map(|it| it.clock.next()).fold(clock, Ord::max);
        shared.clock.observe(clock);
        if config.epoch.holds_flushes {
            shared.tide_mark_ns.store(0, Relaxed);
        }
        let (mark, found_mark) = (WalWriteId { boot, writes: 0 }, disks.high_water.get());
        let lineage = lineage.unwrap_or(boot);
        let mut header = Header {
            mark,
            found_mark,
            lineage,
            loss,
            clock,
            seals,
            serials: serials.take_write(),
            unused_silences: Vec::new(),
            diverged,
            overlaps: false,
            endings,
        };
        let mut cx = Context::new(config, &header, disks.store.clone(), shared, load);
        (cx.marked_term, cx.highest_term) = (term, term);
        cx.rests_on_trust = is_whole && marks.has_rebooted;
        cx.links.resume_diverged(&header.diverged);
        // This also syncs what a killed process wrote last, which is about to be relied on.
        let write = LogWrite { header: codec::encode(&header).into(), groups: Vec::new() };
        let trust = Some(marks.trust).filter(|trust| trust.version > 0);
        Job::WriteLog(write, Some(cx.mark_write(&header, trust))).run(disks)?;
        serials.handle_written(header.serials.own());

        let mut groups = remains_in_store(config, disks)?;
        for (group, record) in recovered.records {
            groups.entry(group).or_default().record = Record::decode(&record)?;
        }
        let (mut replicas, mut seals) = (HashMap::default(), Seals::default());
        let mut resting = Resting::default();
        let mut stored_seals = BTreeMap::from_iter(header.seals.drain(..));
        for (group, mut remains) in groups {
            if !cx.shared.has_place_for(group) {
                return Err(KvError(format!("the disks hold {group}, which cannot be")));
            }
            let mut seal = stored_seals.remove(&group).unwrap_or_default();
            epochs::enter(&config.epoch, &*disks.store, (group, &mut remains), &mut seal)?;
            header.seals.extend((seal.time > Time::ZERO).then_some((group, seal)));
            let replica = Replica::recover(&mut cx, group, remains, &*disks.log)?;
            seals.note(&cx.shared, &replica);
            resting.replace(group, None);
            replicas.insert(group, Box::new(replica));
        }
        header.seals.iter().for_each(|(_, seal)| cx.shared.clock.observe(seal.time));
        seals.handle_written(&cx.shared, &header.seals);
        let (schedule, voters, partners) =
            (Schedule::new(header), BTreeSet::new(), BTreeSet::new());
        Ok(Node {
            cx,
            has_diverged: replicas.values().any(|replica| replica.has_diverged()),
            replicas,
            active: Vec::new(),
            has_ticked: false,
            resting,
            schedule,
            seals,
            feeding: Feeding::default(),
            serials,
            suspicion: Suspicion::default(),
            trust: marks.trust,
            voters,
            partners,
            learners: BTreeSet::new(),
            missed_learners: 0,
            peers_in_all: Default::default(),
            paused_until_tick: 0,
            is_fenced: config.epoch.is_fenced,
            fitness: Default::default(),
            is_handing_over: false,
            farewells: Vec::new(),
        })
    }
}

fn remains_in_store(
    config: &Config,
    disks: &Disks,
) -> Result<BTreeMap<GroupId, RecoveredGroup>, KvError> {
    let mut groups = BTreeMap::<_, RecoveredGroup>::new();
    for (&group, founders) in &config.founding {
        if !founders.is_valid() {
            return Err(KvError(format!("{group} cannot be founded by {founders:?}")));
        }
        if founders.part(config.node) != MemberRole::Outsider {
            let applied = Applied::founding(founders.clone());
            groups.entry(group).or_default().checkpoint = Checkpoint { applied, generation: 0 };
        }
    }
    for (group, checkpoint) in layout::checkpoints(&*disks.store)? {
        groups.entry(group).or_default().checkpoint = checkpoint;
    }
    for (group, generation) in layout::generations(&*disks.store)? {
        groups.entry(group).or_default().generations.push(generation);
    }
    Ok(groups)
}
