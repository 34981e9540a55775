//! Calls for background work on files' blocks. All are idempotent.
//!
//! When a shard saves or purges a file it leaves a chore for each region in the same write. A chore
//! stays until that region says that it is done, so the queue is also the list of what to retry.
//! Only an erasure that has waited very long is dropped undone: see [`ErasuresDropped`].
//!
//! Disks can lose a copy before its report is logged, and the audit of their volume skips files whose chores are
//! queued. So an audit begins with a [`Task::Suspect`]. Its time is a fencing token: a report is ignored unless its
//! chores were read, and so the disks asked, under the shard's latest.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::block::WriteKey;
use crate::codec::Since;
use crate::{FileId, Layout, NumberedSpan, RegionId, ShardId, Time, call};

/// Something that a region must do about a file.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicationTask {
    /// Its place in the queue of its shard. Later chores have higher numbers.
    pub number: u64,
    /// When the file was saved or purged.
    pub since: Time,
    /// The file.
    pub file: FileId,
    /// What to do.
    pub kind: ChoreKind,
    /// Where the file's blocks are.
    pub layout: Layout,
    /// The number of each span of that layout, if those are not the file's, but ones that its writer gave up.
    #[serde(default, with = "crate::codec::Added::<4200>")]
    pub abandoned: Option<Since<2, Vec<u32>>>,
}

/// What to do about a file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChoreKind {
    /// It was saved in another region: copy it here.
    Copy,
    /// It was purged, or its writer gave up these spans: erase their blocks.
    Erase,
    /// A copy for which no region had enough blocks. It is still tried, since a disk may come back,
    /// but nobody waits for it.
    CopyLost,
}

/// Reads the chores of the answering node's region. The reply has one list for each shard asked
/// about, or if the layouts are long, only for the first of the shards. If all lists would be empty,
/// the node waits up to a second for a chore to come.
///
/// A list ends before the first erasure that the region's tide mark has not reached, since the
/// region may still list that file.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chores {
    /// Shards of one replica set, each with the lowest number wanted.
    pub from: Vec<(ShardId, u64)>,
    /// The most chores wanted from each.
    pub limit: u32,
}
call!(Chores => Vec<ChorePage>);

/// Has a storage node look again for the files of one page of its region's [`ChoreKind::CopyLost`] chores. Those that some
/// region may have by now are waited for again.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LookForLost {
    /// The shard.
    pub shard: ShardId,
    /// The lowest number wanted.
    pub from: u64,
    /// The node must have a map this new, so that it knows of a region that has rejoined.
    pub map_version: u64,
}
call!(LookForLost => LookedFor);

/// The reply to [`LookForLost`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LookedFor {
    /// Whether any was found.
    pub any_found: bool,
    /// Where the next page begins, unless this one was empty.
    pub next: Option<u64>,
}

/// Some of one shard's chores.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChorePage {
    /// The time of the region's latest [`Task::Suspect`] on this shard, or zero.
    pub suspected: Time,
    /// The chores, in order.
    pub chores: Vec<ReplicationTask>,
    /// The number of the last erasure that was left out, since some region may still show its file.
    #[serde(default, with = "crate::codec::Added::<6701>")]
    pub passed_over: Option<u64>,
}

impl ChorePage {
    /// The number to read the next page from, unless this one got nowhere.
    pub fn next(&self) -> Option<u64> {
        self.chores.last().map(|it| it.number).max(self.passed_over).map(|last| last + 1)
    }
}

/// Asks when the shards of the answering node last dropped erasures that its region had not done.
/// The region must then find those blocks by sweeping its disks. Zero means never.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErasuresDropped;
call!(ErasuresDropped => Time);

/// Asks a storage node how long ago it last brought a span into its region, of a file that was born by this time.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastCopied(pub Time);
call!(LastCopied => Option<Duration>);

/// Logs a task on a shard. It is routed like a [`Mutate`](crate::write::Mutate).
/// The reply is the files that a [`Task::Fence`] has fenced, and otherwise empty.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upkeep {
    /// The shard.
    pub shard: ShardId,
    /// The task.
    pub task: Task,
}
call!(Upkeep => Vec<FileId>);

/// Tells a file's home that its writer will never save it. It is routed like an [`Upkeep`]. Unless the file has been saved,
/// it is fenced, and the spans are erased. The reply says whether that is so.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GiveUp {
    /// The file.
    pub file: FileId,
    /// The proof that it is the caller's.
    pub key: WriteKey,
    /// Where it was being written.
    pub region: RegionId,
    /// At most [`Task::MAX_ITEMS`] spans that may have blocks there.
    pub spans: Vec<NumberedSpan>,
}
call!(GiveUp => bool);

/// A change to a shard that no user sees.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Task {
    /// A region has done some chores.
    Done(RegionId, Finished),
    /// Makes sure that those of these files that have no record never get one. Their blocks may then
    /// be erased.
    Fence(Vec<FileId>),
    /// The history that owned these files has let them go.
    Purge(Vec<FileId>),
    /// A region has found that the files of these copy chores are lost.
    Lost(RegionId, Vec<(u64, FileId)>),
    /// These files may not be lost after all, so every region's copy of them is waited for again.
    Found(Vec<FileId>),
    /// These files are open. The purge of each is put off, but for no longer than this.
    Pin(Vec<FileId>, std::time::Duration),
    /// A region may have lost blocks by this time. The chores that it has read so far must be done again.
    Suspect(RegionId, Time),
    /// A [`GiveUp`] whose key has been checked.
    GiveUp(FileId, RegionId, Since<2, Vec<NumberedSpan>>),
}

/// A report of chores that are done.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finished {
    /// Their numbers. Each comes with its file, since a shard that is restored from a backup gives out the same
    /// numbers again.
    pub chores: Vec<(u64, FileId)>,
    /// The [`ChorePage::suspected`] under which they were read.
    pub suspected: Time,
    /// The copy of a file that is older than this is [late](crate::losses::RecordPage::copied_late).
    pub late_after: Duration,
}

impl Task {
    /// The most chores or files in one task, so that applying it does not hold up the shard for long.
    pub const MAX_ITEMS: usize = 4096;

    /// How many chores or files it names.
    pub fn items(&self) -> usize {
        match self {
            Task::Done(_, Finished { chores, .. }) | Task::Lost(_, chores) => chores.len(),
            Task::Fence(files) | Task::Purge(files) | Task::Found(files) => files.len(),
            Task::Pin(files, _) => files.len(),
            Task::GiveUp(.., spans) => spans.len(),
            Task::Suspect(..) => 0,
        }
    }
}

/// Reads the records of files of one home shard, as far as the answering replica has got.
/// A missing record never allows erasing anything: only [`Task::Fence`] does.
/// If the layouts are long, the reply is only for the first of the files.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fates {
    /// The shard.
    pub shard: ShardId,
    /// The files.
    pub files: Vec<FileId>,
    /// Whether to leave out the records that a purge would not free, since a copy, a snapshot or a reader keeps them.
    #[serde(default, with = "crate::codec::Added::<6700>")]
    pub unless_kept: bool,
}
call!(Fates => Vec<Option<Layout>>);

/// Asks of each span whether its file's record names it. Nothing means that the answering replica has no such record,
/// which allows erasing nothing. Unlike that to [`Fates`], the reply does not grow with the files.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AreNamed {
    /// The home of all their files.
    pub shard: ShardId,
    /// The spans. Those of one file should follow each other.
    pub spans: Vec<crate::block::SpanId>,
}
call!(AreNamed => Vec<Option<bool>>);

impl AreNamed {
    /// The most spans in one call.
    pub const MAX_SPANS: usize = 128;
}

/// Asks which of these files can never be saved, as far as the answering replica has got: they are fenced, or were purged
/// while they were young. It allows erasing nothing, but says that a [`Task::Fence`] would hurt no writer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FindFenced(pub ShardId, pub Vec<FileId>);
call!(FindFenced => Vec<FileId>);

/// Asks for the shard's newest files that are held beyond their retention, with the oldest of them first.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListHeld(pub ShardId);
call!(ListHeld => Vec<HeldFile>);

/// A `file` that waits for its `replacement` to be in two regions. With each are the ids of the records that it may have.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "described above")]
pub struct HeldFile {
    pub file: FileId,
    pub records: Vec<FileId>,
    pub replacement: FileId,
    pub replacement_records: Vec<FileId>,
}

/// Asks whether files of one home shard would outlast the loss of a region. A file would if it is
/// whole in two regions that both show the tree at `saved_by`, or in the only region that there is.
/// The answer is also yes for a file that has been purged, since nothing is left to lose.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AreReplicated {
    /// The shard.
    pub shard: ShardId,
    /// At most [`AreReplicated::MAX_FILES`] files.
    pub files: Vec<FileId>,
    /// A time by which all of them had been saved.
    pub saved_by: Time,
    /// As in [`ListDoubts`](crate::losses::ListDoubts). A region does not count for a file that is in doubt there.
    pub heard_within: Duration,
    /// Whether a region that is away counts as it was when it was last heard.
    #[serde(default, with = "crate::codec::Added::<6804>")]
    pub believes_absent: bool,
    /// What a policy asks for in place of two regions.
    #[serde(default, with = "crate::codec::Added::<4581>")]
    pub demand: crate::policy::Demand,
}
call!(AreReplicated => Vec<bool>);

/// Asks the home of some files for their tails. Each is given as it was at the time beside its file's id.
/// The reply has `None` for a file that had none then, or has been purged.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FindTails {
    /// The shard.
    pub shard: ShardId,
    /// At most [`AreReplicated::MAX_FILES`] files.
    pub files: Vec<(FileId, Time)>,
}
call!(FindTails => Vec<Option<crate::Tail>>);

/// Asks the shard of some directories, which were removed by that time, whether it still keeps them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AreKept {
    /// The shard.
    pub shard: ShardId,
    /// At most [`AreReplicated::MAX_FILES`] directories.
    pub dirs: Vec<crate::DirId>,
    /// The time.
    pub removed_by: Time,
}
call!(AreKept => Vec<bool>);

/// Has another metadata node look for the blocks of a user's new file, which the caller did not find.
/// The reply is the volume of a span that is not found, if there is one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FindBlocks {
    /// The file.
    pub file: FileId,
    /// Where its writer says that they are.
    pub layout: Layout,
}
call!(FindBlocks => Option<crate::VolumeId>);

impl AreReplicated {
    /// The most files in one call. A guess: the node may have to read each record from its disk.
    pub const MAX_FILES: usize = 256;

    /// The calls that ask about all of `files`.
    pub fn calls(
        mut files: Vec<FileId>,
        saved_by: Time,
        heard_within: Duration,
    ) -> Vec<AreReplicated> {
        files.sort_unstable_by_key(|&file| (file.home(), file));
        let homes = files.chunk_by(|a, b| a.home() == b.home());
        let batches = homes.flat_map(|files| files.chunks(AreReplicated::MAX_FILES));
        let call = |files: &[FileId]| AreReplicated {
            shard: files[0].home(),
            files: files.to_vec(),
            saved_by,
            heard_within,
            believes_absent: false,
            demand: Default::default(),
        };
        batches.map(call).collect()
    }
}
