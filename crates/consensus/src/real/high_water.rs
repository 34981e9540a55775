//! The real high-water marks: the volatile one in `shared_memory`, and the durable one in `mark_dir`.
//!
//! That directory has three files for each node: the mark, the server's time and the setting of trust.
//! Different threads write them, and none should wait for another's sync.

use std::fs::{self, File};
use std::io;
use std::marker::PhantomData;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewater_kv::KvError;
use tidewater_protocol::node::Trust;
use tidewater_protocol::{ClusterId, NodeId, Time, codec};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::shared_memory::SharedMemory;
use super::{OpenError, at, sync_with_parent};
use crate::{HighWater, Mark, WalWriteId};

/// A checksum, a length, the value and zeros. That is within one sector, which a device writes whole or
/// not at all, and the size never changes, so a sync has no metadata to wait for.
const SLOT_BYTES: usize = 64;

/// Handing a job to a thread and hearing of its end takes about half of this.
const SLOW_SYNC: Duration = Duration::from_micros(100);

pub struct MarkFiles {
    volatile: SharedMemory,
    durable: Option<Durable>,
    is_slow: AtomicBool,
}

struct Durable {
    mark: Slot<Mark>,
    time: Slot<Time>,
    trust: Slot<Trust>,
}

impl MarkFiles {
    pub fn open(
        directory: Option<&Path>,
        cluster: ClusterId,
        node: NodeId,
    ) -> Result<MarkFiles, OpenError> {
        let open = |directory| {
            let durable = Durable::open(directory, &format!("{cluster}-{node}"));
            durable.map_err(|error| OpenError::NoMark(at(directory)(error).into()))
        };
        let durable = directory.map(open).transpose()?;
        Ok(MarkFiles {
            volatile: SharedMemory::open(cluster, node)?,
            durable,
            is_slow: false.into(),
        })
    }
}

impl Durable {
    fn open(directory: &Path, owner: &str) -> io::Result<Durable> {
        fs::create_dir_all(directory)?;
        let durable = Durable {
            mark: Slot::open(directory, &format!("{owner}.mark"))?,
            time: Slot::open(directory, &format!("{owner}.time"))?,
            trust: Slot::open(directory, &format!("{owner}.trust"))?,
        };
        sync_with_parent(directory).map(|()| durable)
    }
}

/// A file with one value, which is written over in place.
struct Slot<T> {
    file: File,
    /// Comes from the name, so that another node's file does not pass for this one.
    seed: u64,
    value: PhantomData<T>,
}

impl<T: Serialize + DeserializeOwned> Slot<T> {
    fn open(directory: &Path, name: &str) -> io::Result<Slot<T>> {
        let mut options = File::options();
        let file = options.read(true).write(true).create(true).open(directory.join(name))?;
        let slot = Slot { file, seed: xxh3_64(name.as_bytes()), value: PhantomData };
        // The last process may have been killed before its sync, or that may have failed.
        slot.read().map_or(Ok(()), |value| slot.store(&value)).map(|()| slot)
    }

    fn read(&self) -> Option<T> {
        let mut bytes = [0; SLOT_BYTES];
        self.file.read_exact_at(&mut bytes, 0).ok()?;
        let (checksum, rest) = bytes.split_first_chunk()?;
        let value = rest.get(1..=usize::from(rest[0]))?;
        let is_intact = u64::from_be_bytes(*checksum) == xxh3_64_with_seed(rest, self.seed);
        codec::decode(value).ok().filter(|_| is_intact)
    }

    fn store(&self, value: &T) -> io::Result<()> {
        let (mut bytes, value) = ([0; SLOT_BYTES], codec::encode(value));
        let (checksum, rest) = bytes.split_at_mut(size_of::<u64>());
        rest[0] = value.len() as u8;
        rest[1..=value.len()].copy_from_slice(&value);
        checksum.copy_from_slice(&xxh3_64_with_seed(rest, self.seed).to_be_bytes());
        self.file.write_all_at(&bytes, 0).and_then(|()| self.file.sync_data())
    }

    fn write(&self, value: &T) -> Result<(), KvError> {
        self.store(value).map_err(|error| KvError(format!("cannot write in `mark_dir`: {error}")))
    }
}

impl HighWater for MarkFiles {
    fn get(&self) -> Option<WalWriteId> {
        self.volatile.get()
    }

    fn has_device(&self) -> bool {
        self.durable.is_some()
    }

    fn synced(&self) -> Option<Mark> {
        self.durable.as_ref()?.mark.read()
    }

    fn raise(&self, write: WalWriteId) -> Result<(), KvError> {
        self.volatile.raise(write)
    }

    fn sync(&self, mark: Mark) -> Result<(), KvError> {
        let began = Instant::now();
        self.durable.iter().try_for_each(|it| it.mark.write(&mark))?;
        self.is_slow.store(began.elapsed() >= SLOW_SYNC, Relaxed);
        Ok(())
    }

    fn is_slow(&self) -> bool {
        self.is_slow.load(Relaxed)
    }

    fn time(&self) -> Option<Time> {
        self.volatile.time()
    }

    fn synced_time(&self) -> Option<Time> {
        self.durable.as_ref()?.time.read()
    }

    /// The next process reports a volatile time at once, so the durable one goes first.
    fn raise_time(&self, time: Time) -> Result<(), KvError> {
        self.durable.iter().try_for_each(|it| it.time.write(&time))?;
        self.volatile.raise_time(time)
    }

    fn trust(&self) -> Trust {
        let durable = self.durable.as_ref().and_then(|it| it.trust.read());
        self.volatile.trust().max(durable.unwrap_or_default())
    }

    fn set_trust(&self, trust: Trust) -> Result<(), KvError> {
        self.durable.iter().try_for_each(|it| it.trust.write(&trust))?;
        self.volatile.set_trust(trust)
    }
}

#[cfg(test)]
tidewater_formats::pin!(Metadata: |samples| {
    use tidewater_formats::example;

    let directory = tempfile::tempdir().unwrap();
    let Durable { mark, time, trust } = Durable::open(directory.path(), "owner").unwrap();
    mark.write(&example()).and(time.write(&example())).and(trust.write(&example())).unwrap();
    for name in ["owner.mark", "owner.time", "owner.trust"] {
        samples.bytes(name, fs::read(directory.path().join(name)).unwrap());
    }
    samples.of::<Mark>();
});
