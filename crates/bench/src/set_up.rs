//! Making the tree, or this part's share of it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join;
use parking_lot::Mutex;
use tidewater_client::{self as client, AsPath, Client, DirId};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::crew::{Crew, Hand, share_out};
use crate::pattern::Pattern;
use crate::tree::Tree;
use crate::{Error, Part, Phase, Plan, Progress, Stage};

pub(crate) const DIRECTORY_MODE: u16 = 0o755;

const CLIENTS: usize = 8;
const BATCH_DIRECTORIES: usize = 2048;
const DIRECTORIES_IN_FLIGHT: usize = 256;
pub(crate) const FILES_IN_FLIGHT: usize = 2048;

/// Bounds the bytes being written. A file takes a unit for each 512 KiB, up to a writer's worth.
const UNITS_IN_FLIGHT: usize = 256;
const UNIT_BYTES: u64 = 512 << 10;
const MAX_UNITS_PER_FILE: u64 = 64;

/// The run goes ahead without the copies once they have made no headway for this long.
const COPY_STALL: Duration = Duration::from_secs(10);
const COPY_POLL: Duration = Duration::from_millis(250);

struct SetUp {
    tree: Arc<Tree>,
    pattern: Arc<Pattern>,
    progress: Progress,
    hands: Vec<Hand>,
    files_in_flight: usize,
    units: Semaphore,
}

/// Directories that have been made, each with its number.
type Made = Vec<(u64, DirId)>;

/// Makes the tree from the first of the run's regions.
///
/// A part takes whole families of siblings, so that no two parts make the same parent. Only the
/// coordinator can make directories, so it goes on with the next batch while the shards fill the last.
pub(crate) async fn set_up(
    crew: &Crew,
    plan: &Plan,
    (tree, pattern): (&Arc<Tree>, &Arc<Pattern>),
    progress: &Progress,
) -> Result<(), Error> {
    let set_up = Arc::new(SetUp {
        tree: tree.clone(),
        pattern: pattern.clone(),
        progress: progress.clone(),
        hands: crew.hire(std::iter::repeat_n(0, CLIENTS)).await?,
        files_in_flight: plan.in_flight.unwrap_or(0).max(FILES_IN_FLIGHT),
        units: Semaphore::new(UNITS_IN_FLIGHT),
    });
    match plan.only {
        Some(Stage::Contents) => set_up.make_contents(plan.part).await?,
        _ => set_up.make_tree(plan.part).await?,
    }
    progress.begin(Phase::Copying, 0);
    let client = &set_up.hands[0].client;
    if client.map().region_ids().count() > 1 {
        wait_for_copies(client).await?;
    }
    Ok(())
}

/// Makes directories that other parts may be making too.
pub(crate) async fn make_directories(
    hands: &[Hand],
    paths: BTreeSet<String>,
) -> client::Result<()> {
    let make = |client: Client, path: String| async move {
        client.make_dir_all(path, DIRECTORY_MODE).await.map(drop)
    };
    share_out(hands, DIRECTORIES_IN_FLIGHT, paths.into_iter(), make).await
}

impl SetUp {
    async fn make_tree(self: &Arc<Self>, part: Part) -> client::Result<()> {
        let SetUp { tree, progress, .. } = &**self;
        let families = part.of(tree.families());
        progress.begin(Phase::MakingDirectories, 0);
        for level in 0..tree.levels() {
            let paths = families.clone().map(|family| tree.ancestor(family, level));
            make_directories(&self.hands, paths.collect()).await?;
        }
        let directories: Vec<_> = families.flat_map(|family| tree.members(family)).collect();
        let files = directories.iter().map(|&directory| tree.files_in(directory).count() as u64);
        progress.begin(Phase::MakingFiles, files.sum());
        let mut made = Made::new();
        for batch in directories.chunks(BATCH_DIRECTORIES) {
            (made, ()) = try_join(self.make_batch(batch.to_vec()), self.fill(made)).await?;
        }
        self.fill(made).await
    }

    async fn make_contents(self: &Arc<Self>, part: Part) -> client::Result<()> {
        let (files, set_up) = (self.tree.files_with_contents(), self.clone());
        let share = part.of(files.len() as u64);
        self.progress.begin(Phase::MakingFiles, share.end - share.start);
        let make = move |client: Client, rank| {
            let (set_up, file) = (set_up.clone(), files[rank as usize]);
            async move { set_up.make_file(&client, set_up.tree.path(file), file).await }
        };
        share_out(&self.hands, self.files_in_flight, share, make).await
    }

    async fn make_batch(&self, directories: Vec<u64>) -> client::Result<Made> {
        let made = Arc::new(Mutex::new(Made::new()));
        let (tree, list) = (self.tree.clone(), made.clone());
        let make = move |client: Client, directory| {
            let (path, list) = (tree.directory_path(directory), list.clone());
            async move {
                let id = client.make_dir(path, DIRECTORY_MODE).await?.value;
                list.lock().push((directory, id));
                Ok::<_, client::Error>(())
            }
        };
        share_out(&self.hands, DIRECTORIES_IN_FLIGHT, directories.into_iter(), make).await?;
        Ok(std::mem::take(&mut made.lock()))
    }

    async fn fill(self: &Arc<Self>, directories: Made) -> client::Result<()> {
        let files_of = |(directory, id)| self.tree.files_in(directory).map(move |file| (id, file));
        let (files, set_up): (Vec<_>, _) =
            (directories.into_iter().flat_map(files_of).collect(), self.clone());
        let make = move |client: Client, (id, file)| {
            let (set_up, name) = (set_up.clone(), Tree::name(file));
            async move { set_up.make_file(&client, (id, name.as_str()), file).await }
        };
        share_out(&self.hands, self.files_in_flight, files.into_iter(), make).await
    }

    async fn make_file(&self, client: &Client, path: impl AsPath, file: u64) -> client::Result<()> {
        let mark = self.tree.mark(file);
        let units = mark.size.div_ceil(UNIT_BYTES).min(MAX_UNITS_PER_FILE);
        let _units = match units {
            0 => None,
            _ => self.units.acquire_many(units as u32).await.ok(),
        };
        let saved = self.pattern.save(client, path, mark).await?;
        self.tree.note_id(file, saved.value);
        self.progress.step();
        Ok(())
    }
}

/// Otherwise the first seconds would measure the copying of the tree.
async fn wait_for_copies(client: &Client) -> client::Result<()> {
    let (mut least, mut headway) = (u64::MAX, Instant::now());
    while headway.elapsed() < COPY_STALL {
        let status = client.status().await?;
        match status.map.region_ids().map(|region| status.backlog_bytes(region)).sum() {
            0 => break,
            backlog if backlog < least => (least, headway) = (backlog, Instant::now()),
            _ => {}
        }
        sleep(COPY_POLL).await;
    }
    Ok(())
}
