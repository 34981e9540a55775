//! A storage node whose disks are as slow as spinning ones, by a model. `scripts/bench-seeks` runs it.
//!
//!     spinning_node NODE.toml capped|summed COUNTS
//!
//! The files are real, and should be in memory. Each operation waits its turn at a modelled arm, of 100 seeks
//! and 150 MB a second. Nothing is cached, as if the data were far larger than memory, but for names and inodes.
//! The file `COUNTS` always holds the seeks and the bytes so far.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use bytes::Bytes;
use tidewater_blocks::{FileSystem, OpenFile, Wait, WrittenFile};
use tidewater_deploy::NodeConfig;
use tidewater_maintenance::{NewDisks, StorageNode};
use tidewater_net::Env;
use tidewater_protocol::Role;
use tidewater_storage::{DiskConfig, Storage};

const SEEK: Duration = Duration::from_millis(10);
const BYTES_PER_S: u32 = 150_000_000;
const PAGE_BYTES: usize = 4096;

static SEEKS: AtomicU64 = AtomicU64::new(0);
static BYTES: AtomicU64 = AtomicU64::new(0);

struct Arm {
    /// Whether seeking and moving bytes take turns, as on a real disk. Otherwise each has a cap of its own.
    is_summed: bool,
    /// Until when each of the two is taken.
    busy_until: Mutex<[Instant; 2]>,
}

impl Arm {
    fn seek_and_move(&self, bytes: usize) {
        SEEKS.fetch_add(1, Relaxed);
        BYTES.fetch_add(bytes as u64, Relaxed);
        let moving = Duration::from_secs(bytes as u64) / BYTES_PER_S;
        let costs = if self.is_summed { [SEEK + moving; 2] } else { [SEEK, moving] };
        let (mut busy_until, now) = (self.busy_until.lock().unwrap(), Instant::now());
        *busy_until = [0, 1].map(|cap| busy_until[cap].max(now) + costs[cap]);
        let done = busy_until[0].max(busy_until[1]);
        drop(busy_until);
        std::thread::sleep(done - now);
    }

    /// A change to a name or a length is durable once the file system's journal has it.
    fn write_journal(&self) {
        self.seek_and_move(PAGE_BYTES);
    }
}

struct Spinning(Arc<dyn FileSystem>, Arc<Arm>);

/// A file, and the stretches of it that are written but not synced.
struct Handle<F> {
    file: F,
    arm: Arc<Arm>,
    dirty: Vec<Range<usize>>,
    has_grown: bool,
    is_segment: bool,
}

impl Spinning {
    fn handle<F>(&self, path: &str, file: F) -> Box<Handle<F>> {
        let (arm, is_segment) = (self.1.clone(), path.starts_with("packs/"));
        Box::new(Handle { file, arm, dirty: Vec::new(), has_grown: false, is_segment })
    }
}

impl FileSystem for Spinning {
    fn create(&self, path: &str) -> io::Result<Box<dyn WrittenFile>> {
        Ok(self.handle(path, self.0.create(path)?))
    }
    fn edit(&self, path: &str) -> io::Result<Box<dyn WrittenFile>> {
        Ok(self.handle(path, self.0.edit(path)?))
    }
    fn open(&self, path: &str, wait: Wait) -> io::Result<Box<dyn OpenFile>> {
        if wait == Wait::Never {
            return Err(ErrorKind::WouldBlock.into());
        }
        Ok(self.handle(path, self.0.open(path, wait)?))
    }
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }
    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.link(from, to)
    }
    fn remove(&self, path: &str) -> io::Result<()> {
        self.0.remove(path)
    }
    fn make_dir(&self, path: &str) -> io::Result<()> {
        self.0.make_dir(path)
    }
    fn remove_dir(&self, path: &str) -> io::Result<()> {
        self.0.remove_dir(path)
    }
    fn list(&self, path: &str) -> io::Result<Vec<String>> {
        self.0.list(path)
    }
    fn sync_dir(&self, path: &str) -> io::Result<()> {
        self.0.sync_dir(path).map(|()| self.1.write_journal())
    }
    fn available_bytes(&self) -> io::Result<u64> {
        self.0.available_bytes()
    }
}

impl WrittenFile for Handle<Box<dyn WrittenFile>> {
    fn write_at(&mut self, offset: usize, stretches: &[&[u8]]) -> io::Result<()> {
        let end = offset + stretches.iter().map(|stretch| stretch.len()).sum::<usize>();
        self.has_grown |= !self.is_segment || offset >= tidewater_blocks::segment::TABLE_BYTES;
        match self.dirty.last_mut() {
            Some(last) if last.end.abs_diff(offset) < PAGE_BYTES => last.end = end.max(last.end),
            _ => self.dirty.push(offset..end),
        }
        self.file.write_at(offset, stretches)
    }
    fn punch(&mut self, range: Range<usize>) -> io::Result<()> {
        self.file.punch(range)
    }
    fn truncate(&mut self, len: usize) -> io::Result<()> {
        self.file.truncate(len)
    }
    fn sync(&mut self) -> io::Result<()> {
        for dirty in self.dirty.drain(..) {
            self.arm.seek_and_move(dirty.len());
        }
        if std::mem::take(&mut self.has_grown) {
            self.arm.write_journal();
        }
        self.file.sync()
    }
}

impl OpenFile for Handle<Box<dyn OpenFile>> {
    fn read(&self, range: Range<usize>) -> io::Result<Bytes> {
        self.arm.seek_and_move(range.len());
        self.file.read(range)
    }
    fn read_in_turns(&self, offset: usize, lengths: &[[usize; 2]]) -> io::Result<[Bytes; 2]> {
        self.arm.seek_and_move(lengths.as_flattened().iter().sum());
        self.file.read_in_turns(offset, lengths)
    }
    fn size_bytes(&self) -> io::Result<usize> {
        self.file.size_bytes()
    }
}

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let [_, config, model, counts] = &Vec::from_iter(std::env::args())[..] else {
        bail!("usage: spinning_node NODE.toml capped|summed COUNTS")
    };
    let config = NodeConfig::load(Path::new(config))?;
    let Role::Storage(id, region) = config.cluster.role()? else { bail!("not a storage node") };
    let (env, mut disks) = (Env::real(&config.cluster)?, Vec::new());
    for disk in &config.disks {
        let disk = DiskConfig::local(&disk.path, disk.size.as_u64())?;
        let arm = Arm { is_summed: model == "summed", busy_until: [Instant::now(); 2].into() };
        disks.push(DiskConfig { files: Arc::new(Spinning(disk.files, arm.into())), ..disk });
    }
    let storage = Storage::open(&env, config.cluster.id, region, disks).await?;
    let (listen, name) = (&config.listen, &config.region);
    let metadata = config.cluster.region(Some(name))?.metadata.clone();
    let _node = StorageNode::start(&env, id, listen, storage, name, metadata, NewDisks::Wait)?;
    loop {
        let next = format!("{counts}.next");
        std::fs::write(&next, format!("{} {}", SEEKS.load(Relaxed), BYTES.load(Relaxed)))?;
        std::fs::rename(next, counts)?;
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
