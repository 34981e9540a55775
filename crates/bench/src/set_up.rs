//! Making the tree, or this part's share of it.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tidewater_client::{self as client, Client, DirId};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::crew::{Crew, Hand, share_out};
use crate::pattern::Pattern;
use crate::tree::Tree;
use crate::{Error, Phase, Plan, Progress};

pub(crate) const DIRECTORY_MODE: u16 = 0o755;

const CLIENTS: usize = 8;
pub(crate) const DIRECTORIES_IN_FLIGHT: usize = 256;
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
    first_directory: u64,
    /// The id of each of this part's directories.
    directories: Vec<OnceLock<DirId>>,
    units: Semaphore,
}

/// Makes the tree from the first of the run's regions.
pub(crate) async fn set_up(
    crew: &Crew,
    plan: &Plan,
    (tree, pattern): (&Arc<Tree>, &Arc<Pattern>),
    progress: &Progress,
) -> Result<(), Error> {
    let hands = crew.hire(std::iter::repeat_n(0, CLIENTS)).await?;
    let directories = plan.part.of(tree.directories());
    let set_up = Arc::new(SetUp {
        tree: tree.clone(),
        pattern: pattern.clone(),
        progress: progress.clone(),
        first_directory: directories.start,
        directories: directories.clone().map(|_| OnceLock::new()).collect(),
        units: Semaphore::new(UNITS_IN_FLIGHT),
    });

    progress.begin(Phase::MakingDirectories, directories.end - directories.start);
    for level in 0..tree.levels() {
        let paths = directories.clone().map(|directory| tree.ancestor(directory, level));
        make_directories(&hands, paths.collect()).await?;
    }
    let (maker, files) = (set_up.clone(), tree.files_in(directories.clone()));
    let make = move |client, directory| maker.clone().make_directory(client, directory);
    share_out(&hands, DIRECTORIES_IN_FLIGHT, directories, make).await?;

    progress.begin(Phase::MakingFiles, files.end - files.start);
    let make = move |client, file| set_up.clone().make_file(client, file);
    share_out(&hands, FILES_IN_FLIGHT, files, make).await?;

    progress.begin(Phase::Copying, 0);
    if hands[0].client.map().regions.len() > 1 {
        wait_for_copies(&hands[0].client).await?;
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
    fn id_of(&self, directory: u64) -> &OnceLock<DirId> {
        &self.directories[(directory - self.first_directory) as usize]
    }

    async fn make_directory(self: Arc<Self>, client: Client, directory: u64) -> client::Result<()> {
        let made = client.make_dir(self.tree.directory_path(directory), DIRECTORY_MODE).await?;
        self.id_of(directory).get_or_init(|| made.value);
        self.progress.step();
        Ok(())
    }

    async fn make_file(self: Arc<Self>, client: Client, file: u64) -> client::Result<()> {
        let directory = *self.id_of(self.tree.directory_of(file)).get().expect("it has been made");
        let (name, mark) = (Tree::name(file), self.tree.mark(file));
        let units = mark.size.div_ceil(UNIT_BYTES).min(MAX_UNITS_PER_FILE);
        let _units = match units {
            0 => None,
            _ => self.units.acquire_many(units as u32).await.ok(),
        };
        let saved = self.pattern.save(&client, (directory, name.as_str()), mark).await?;
        self.tree.has_id(file, saved.value);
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
