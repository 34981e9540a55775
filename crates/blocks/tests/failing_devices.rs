//! What a real kernel does with a device that fails, and the simulator's does not.

use std::fs;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::mpsc::channel;
use std::time::Duration;

use parking_lot::Mutex;
use tempfile::tempdir;
use tidewater_blocks::{
    Block, CodedSpan, Disk, FileSystem, LocalDirectory, OpenFile, Wait, WrittenFile,
};
use tidewater_protocol::block::BlockServiceError;
use tidewater_protocol::volume::{Epoch, Geometry};
use tidewater_protocol::{ClusterId, DiskId, FileId, VolumeId};

#[derive(PartialEq, Eq)]
enum Event {
    Write,
    Sync,
    Uncache,
}

type Hook = Arc<dyn Fn(Event) -> io::Result<()> + Send + Sync>;

/// A directory or a file that tells its hook of each [`Event`].
struct Hooked<T>(T, Hook);

impl FileSystem for Hooked<LocalDirectory> {
    fn create(&self, path: &str) -> io::Result<Box<dyn WrittenFile>> {
        Ok(Box::new(Hooked(self.0.create(path)?, self.1.clone())))
    }
    fn edit(&self, path: &str) -> io::Result<Box<dyn WrittenFile>> {
        Ok(Box::new(Hooked(self.0.edit(path)?, self.1.clone())))
    }
    fn open(&self, path: &str, wait: Wait) -> io::Result<Box<dyn OpenFile>> {
        self.0.open(path, wait)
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
        self.0.sync_dir(path)
    }
    fn available_bytes(&self) -> io::Result<u64> {
        self.0.available_bytes()
    }
}

impl WrittenFile for Hooked<Box<dyn WrittenFile>> {
    fn write_at(&mut self, offset: usize, stretches: &[&[u8]]) -> io::Result<()> {
        self.1(Event::Write).and_then(|()| self.0.write_at(offset, stretches))
    }
    fn punch(&mut self, range: Range<usize>) -> io::Result<()> {
        self.0.punch(range)
    }
    fn truncate(&mut self, len: usize) -> io::Result<()> {
        self.0.truncate(len)
    }
    fn sync(&mut self) -> io::Result<()> {
        self.1(Event::Sync).and_then(|()| self.0.sync())
    }
    fn uncache(&mut self) {
        _ = self.1(Event::Uncache);
    }
}

fn open(dir: &Path, hook: impl Fn(Event) -> io::Result<()> + Send + Sync + 'static) -> Disk {
    let files = Hooked(LocalDirectory::lock(dir).unwrap(), Arc::new(hook));
    Disk::open(Arc::new(files), ClusterId(1), DiskId(1), 1 << 20).unwrap()
}

fn block(number: u32) -> Block {
    let bytes = [vec![number as u8; 10_000].into()];
    let span = CodedSpan::new(VolumeId(5), Geometry::Copies, FileId([9; 16]), number, &bytes);
    span.unwrap().blocks()[0].clone()
}

/// The pages of a failed sync stay in the cache, marked clean, so that later syncs pass over them.
#[test]
fn a_restart_does_not_acknowledge_a_block_whose_slot_is_only_in_the_cache() {
    let dir = tempdir().unwrap();
    let disk = open(dir.path(), |_| Ok(()));
    disk.write(&block(0), Epoch(1)).unwrap();
    let segment = fs::read_dir(dir.path().join("packs")).unwrap().next().unwrap().unwrap().path();
    let on_the_device = fs::read(&segment).unwrap();
    // This stands for a process that ended after it had written the slot, whose page was then lost.
    disk.write(&block(1), Epoch(1)).unwrap();
    drop(disk);

    let drop_cache = move || fs::write(&segment, &on_the_device);
    let reboot = drop_cache.clone();
    let disk =
        open(dir.path(), move |event| if event == Event::Uncache { drop_cache() } else { Ok(()) });
    disk.write(&block(1), Epoch(1)).unwrap();
    drop(disk);

    reboot().unwrap();
    let disk = open(dir.path(), |_| Ok(()));
    assert!([0, 1].map(block).into_iter().all(|block| disk.read_block(block.id()) == Ok(block)));
}

/// Such a device takes longer over each failure than a heartbeat waits.
#[test]
fn a_device_that_is_slow_to_fail_does_not_pass_for_sound_meanwhile() {
    let (dir, is_failing) = (tempdir().unwrap(), Arc::new(AtomicBool::new(false)));
    let ((begin, begun), (end, ended)) = (channel(), channel::<()>());
    let (fails, ended) = (is_failing.clone(), Mutex::new(ended));
    let disk = open(dir.path(), move |_| {
        if !fails.load(SeqCst) {
            return Ok(());
        }
        begin.send(()).unwrap();
        _ = ended.lock().recv();
        Err(io::Error::other("the device fails"))
    });
    is_failing.store(true, SeqCst);
    end.send(()).unwrap();
    assert_eq!(disk.probe(), Err(BlockServiceError::Broken));
    begun.recv().unwrap();
    std::thread::scope(|scope| {
        let first = scope.spawn(|| disk.usage());
        begun.recv().unwrap();
        let second = scope.spawn(|| disk.usage());
        // Time for a wrong answer. A right one does not depend on it.
        std::thread::sleep(std::time::Duration::from_millis(300));
        drop(end);
        assert_eq!(
            [first, second].map(|it| it.join().unwrap().err()),
            [Some(BlockServiceError::Broken); 2]
        );
    });
}

#[test]
fn a_full_device_keeps_erased_blocks_in_their_places_and_frees_them_in_time() {
    let (dir, is_full) = (tempdir().unwrap(), Arc::new(AtomicBool::new(false)));
    let refuses = is_full.clone();
    let disk = open(dir.path(), move |event| match event == Event::Write && refuses.load(SeqCst) {
        true => Err(io::ErrorKind::StorageFull.into()),
        false => Ok(()),
    });
    let disk = disk.keeping_erased(Some(Duration::from_secs(64)));
    let ([gone, wanted], period) = ([0, 1].map(block), disk.tick_period().unwrap());
    [&gone, &wanted].into_iter().for_each(|it| disk.write(it, Epoch(1)).unwrap());
    let listed = || disk.list(VolumeId(5), None).unwrap().blocks;

    is_full.store(true, SeqCst);
    disk.erase(&[gone.id(), wanted.id()]).unwrap();
    is_full.store(false, SeqCst);
    let usage = disk.usage().unwrap();
    assert!(listed().is_empty() && usage.kept_bytes == usage.used_bytes && usage.used_bytes > 0);
    disk.confirm(wanted.id(), Epoch(1)).unwrap();

    (0..64).for_each(|_| disk.tick(period).unwrap());
    assert_eq!(disk.read_even_if_erased(gone.id()).as_ref(), Ok(&gone));
    disk.tick(period).unwrap();
    assert_eq!(disk.read_even_if_erased(gone.id()), Err(BlockServiceError::Missing));
    assert_eq!((listed(), disk.read_block(wanted.id())), (vec![wanted.id()], Ok(wanted)));
    let left = disk.usage().unwrap();
    assert_eq!((left.kept_bytes, left.used_bytes), (0, usage.used_bytes / 2));
}

/// Each erasure takes one sync, and so does each half of the write.
#[test]
fn a_write_does_not_wait_for_all_the_erasures_that_came_before_it() {
    const ERASURES: u32 = 24;
    let dir = tempdir().unwrap();
    let (is_slow, syncs) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicUsize::new(0)));
    let (slow, count) = (is_slow.clone(), syncs.clone());
    let disk = &open(dir.path(), move |event| {
        if event == Event::Sync && slow.load(SeqCst) {
            count.fetch_add(1, SeqCst);
            std::thread::sleep(Duration::from_millis(200));
        }
        Ok(())
    });
    (0..=ERASURES).for_each(|number| disk.write(&block(number), Epoch(1)).unwrap());
    let new = block(ERASURES + 1);

    is_slow.store(true, SeqCst);
    let waited_for = std::thread::scope(|scope| {
        for id in (0..ERASURES).map(|number| block(number).id()) {
            scope.spawn(move || disk.erase(&[id]).unwrap());
        }
        while syncs.load(SeqCst) < 2 {
            std::thread::sleep(Duration::from_millis(10));
        }
        let before = syncs.load(SeqCst);
        disk.write(&new, Epoch(1)).unwrap();
        is_slow.store(false, SeqCst);
        syncs.load(SeqCst) - before
    });
    assert!(waited_for < ERASURES as usize / 2, "the write waited for {waited_for} syncs");
}
