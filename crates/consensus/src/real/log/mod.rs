//! The real log: a ring of files, called *segments*, that are written over again and again.
//!
//! A write is one frame and one `fdatasync`. On blocks that have been written before, that sync has
//! no metadata to wait for, so segments are filled with zeros in advance and are seldom removed.
//!
//! The first frame of a segment speaks of every group. So the newest segment alone says what the log
//! is, and the others only hold entries. Nothing is ever moved: a segment is free once its entries
//! have been cut.
//!
//! Damage in the newest segment ends the log early, and so makes it an old one. That is noticed here
//! if whole frames follow the damage. If none do it looks like a torn write, and only the high-water
//! mark or the other voters can tell. Damage in an older segment costs only entries, which may all be in
//! the store by now.

mod frame;
mod index;
mod segment;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_kv::{
    CorruptionGuard, KvError, Trouble, is_lack_of_room, max_open_files, write_again,
};
use tidewater_protocol::GroupId;

use crate::{Entry, Log, LogWrite, Recovered};
use frame::{Frame, Secret, Sequence};
use index::Index;
use segment::{NoRoom, Segment, Writer};

/// The sizes of a log.
#[derive(Debug, Clone, Copy)]
pub struct WalConfig {
    /// A segment is left once it is this long.
    pub segment_bytes: u64,
    /// While more than this many are in use, groups are told to cut their oldest entries.
    pub segments: usize,
}

impl WalConfig {
    /// A ring of about that size.
    pub fn of(size_bytes: u64) -> WalConfig {
        WalConfig {
            segment_bytes: SEGMENT_BYTES,
            segments: size_bytes.div_ceil(SEGMENT_BYTES) as usize,
        }
    }
}

const SEGMENT_BYTES: u64 = 8 << 20;

/// A ring keeps this many segments for use again, if the disk has room for them twice. That
/// is half a minute of the busiest log, and more than all followers need while they keep up.
const STANDING_SEGMENTS: usize = 32;

/// So many may be in use however full the disk is.
const MIN_SEGMENTS: usize = 2;

/// The room of so many is left to the store's journal and the node's reserve.
const SEGMENTS_FOR_STORE: usize = 20;

/// The most segments that are filled with zeros at once.
const MAX_SPARES: u64 = 8;

/// The last of so many parts of a segment is kept for elections, and for the entries that are on their way. A guess.
const RESERVED_PART: u64 = 4;

/// How far beyond the newest sound segment a damaged one is looked for. Few other bytes then pass for
/// the head of a frame.
const SEQUENCES_AHEAD: Sequence = 1024;

/// A [`Log`] in a directory.
pub struct FileLog {
    directory: PathBuf,
    ring: WalConfig,
    ward: CorruptionGuard,
    /// Locked through a write. Each process begins a new segment, and so does a write after one that
    /// failed, so nothing ever follows a torn frame.
    writer: Mutex<Option<Writer>>,
    /// Held only briefly.
    state: Mutex<State>,
    /// The data directory's lock, which must outlast the files.
    _lock: Box<dyn Send + Sync>,
}

#[derive(Default)]
struct State {
    /// Of all that has been synced.
    index: Index,
    used: BTreeMap<Sequence, Arc<Segment>>,
    free: Vec<Arc<Segment>>,
    /// The sequence of later writes that the start found and could not use. It is not given out
    /// again, or they would seem to follow the new ones too.
    lost: Option<Sequence>,
    /// For each group that the start found entries missing of, the last of those.
    gaps: Vec<(GroupId, u64)>,
    /// That of the newest segment.
    secret: Option<Secret>,
    /// The highest name of a file.
    last_name: u64,
    /// Since the last tidying.
    written_bytes: u64,
    /// What the newest segment can take before it has to grow.
    left_bytes: u64,
    is_out_of_room: bool,
}

impl FileLog {
    /// Opens the ward's directory, empty if it was damaged, and holds `lock` until it is dropped.
    pub fn open(
        ward: CorruptionGuard,
        lock: impl Send + Sync + 'static,
        ring: WalConfig,
    ) -> Result<FileLog, KvError> {
        let whole = |directory: &Path| match State::recover(directory)? {
            state if state.gaps.is_empty() => Ok(state),
            _ => Err(Trouble::damage("some entries are missing")),
        };
        FileLog::open_by(ward, lock, ring, whole)
    }

    /// Like [`FileLog::open`], but entries may be missing. A group's log then starts after its last gap.
    pub(super) fn open_with_gaps(
        ward: CorruptionGuard,
        lock: impl Send + Sync + 'static,
        ring: WalConfig,
    ) -> Result<FileLog, KvError> {
        FileLog::open_by(ward, lock, ring, State::recover)
    }

    /// For each group that had entries missing, the last of those.
    pub(super) fn gaps(&self) -> Vec<(GroupId, u64)> {
        self.state.lock().gaps.clone()
    }

    fn open_by(
        ward: CorruptionGuard,
        lock: impl Send + Sync + 'static,
        ring: WalConfig,
        recover: impl Fn(&Path) -> Result<State, Trouble>,
    ) -> Result<FileLog, KvError> {
        let (directory, state) = ward.open(|it| Ok((it.to_owned(), recover(it)?)))?;
        let _lock = Box::new(lock);
        Ok(FileLog { directory, ring, ward, writer: None.into(), state: state.into(), _lock })
    }

    /// It leaves no note, since the next start reads every segment anyway, and judges for itself.
    fn fault(&self, error: io::Error) -> KvError {
        self.ward.report(if is_lack_of_room(&error) { error.into() } else { Trouble::other(error) })
    }

    fn append(&self, write: LogWrite) -> io::Result<()> {
        let mut kept = self.writer.lock();
        let open = kept.take().filter(|writer| writer.offset < self.ring.segment_bytes);
        *kept = Some(match open.map(|writer| self.append_by(writer, &write)) {
            Some(Ok(writer)) => writer,
            // A segment can have to grow, but a free one has its room already.
            Some(Err(error)) if !NoRoom::is(&error) => return Err(error),
            _ => self.append_by(self.next_writer()?, &write)?,
        });
        self.measure_room()
    }

    fn measure_room(&self) -> io::Result<()> {
        let state = self.state.lock();
        let own_bytes = state.left_bytes + state.free.last().map_or(0, |it| it.size_bytes());
        drop(state);
        let lacking = (self.ring.segment_bytes / RESERVED_PART).saturating_sub(own_bytes);
        let is_out_of_room = lacking > 0 && self.free_disk_bytes()? < lacking;
        self.state.lock().is_out_of_room = is_out_of_room;
        Ok(())
    }

    fn free_disk_bytes(&self) -> io::Result<u64> {
        let disk = rustix::fs::statvfs(&self.directory)?;
        Ok(disk.f_bavail * disk.f_frsize)
    }

    fn append_by(&self, mut writer: Writer, write: &LogWrite) -> io::Result<Writer> {
        let summary = self.state.lock().index.summary(write, writer.offset == 0);
        let (segment, sequence, offset) = (writer.segment.clone(), writer.sequence, writer.offset);
        let frame = writer.append(summary, write.groups.iter().flat_map(|it| &it.entries))?;

        let mut state = self.state.lock();
        state.written_bytes += frame.bytes.len() as u64;
        state.index.add(frame, offset).ok_or(io::ErrorKind::InvalidInput)?;
        state.left_bytes =
            segment.size_bytes().min(self.ring.segment_bytes).saturating_sub(writer.offset);
        state.used.entry(sequence).or_insert(segment);
        Ok(writer)
    }

    fn next_writer(&self) -> io::Result<Writer> {
        let mut state = self.state.lock();
        state.release(self.ring);
        let (sequence, free) = (state.newest().max(state.lost.unwrap_or(0)) + 1, state.free.pop());
        let secret = *state.secret.get_or_insert_with(|| RandomState::new().hash_one(()));
        drop(state);
        Ok(Writer::new(free.map_or_else(|| self.create(0), Ok)?, sequence, secret))
    }

    fn create(&self, zero_bytes: u64) -> io::Result<Arc<Segment>> {
        let mut state = self.state.lock();
        state.last_name += 1;
        let path = self.directory.join(state.last_name.to_string());
        drop(state);
        Segment::create(path.clone(), zero_bytes)
            .map(Arc::new)
            .inspect_err(|_| _ = fs::remove_file(path))
    }

    /// Has enough free segments for writing at twice the recent pace, and gives back those that
    /// only an outage needed.
    fn stock_up(&self, allowed: usize) -> io::Result<()> {
        let mut state = self.state.lock();
        state.release(self.ring);
        let recent_bytes = std::mem::take(&mut state.written_bytes);
        let wanted = MAX_SPARES.min((2 * recent_bytes).div_ceil(self.ring.segment_bytes)) as usize;
        // The segment that takes the ring beyond what is `allowed` is the last that is worth its room. But one
        // stays free, for elections and reads to go on with if another program fills the disk.
        let most = allowed.saturating_sub(state.used.len()) + 1;
        let wanted = wanted.min(most);
        let room = wanted.max(self.standing_segments().saturating_sub(state.used.len()));
        let free = state.free.len();
        let kept = free.min(room + MAX_SPARES as usize).min(most);
        let surplus: Vec<_> = state.free.drain(..free - kept).collect();
        drop(state);
        surplus.iter().try_for_each(|segment| fs::remove_file(&segment.path))?;
        self.make_spares(wanted)
    }

    /// Has so many free segments of full length, if the disk has room. One that a process left early is short.
    fn make_spares(&self, wanted: usize) -> io::Result<()> {
        let is_short = |it: &Arc<Segment>| it.size_bytes() < self.ring.segment_bytes;
        let spares = self.state.lock().free.iter().filter(|it| !is_short(it)).count();
        for _ in spares..wanted {
            let short = self.state.lock().free.extract_if(.., |it| is_short(it)).next();
            let spare = match &short {
                Some(it) => it.grow(self.ring.segment_bytes).map(|()| it.clone()),
                None => self.create(self.ring.segment_bytes),
            };
            match spare {
                Ok(spare) => self.state.lock().free.push(spare),
                Err(error) if NoRoom::is(&error) => {
                    self.state.lock().free.splice(..0, short);
                    break;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn standing_segments(&self) -> usize {
        self.ring.segments.min(STANDING_SEGMENTS)
    }

    /// If more than `allowed` segments are in use, each group's last entry in the oldest ones.
    fn entries_beyond(&self, allowed: usize) -> Vec<(GroupId, u64)> {
        let state = self.state.lock();
        // Several segments go at once, since every cut costs a write.
        let kept = allowed - self.standing_segments().min(allowed) / 4;
        let last_to_go = state.used.keys().rev().nth(kept).filter(|_| state.used.len() > allowed);
        last_to_go.map(|&sequence| state.index.last_entries_through(sequence)).unwrap_or_default()
    }

    /// How many segments may be in use. A follower must not cost this node its disk, so the log takes
    /// no more than it leaves free.
    fn allowed_segments(&self, extra_bytes: u64) -> io::Result<usize> {
        let in_segments = |bytes: u64| (bytes / self.ring.segment_bytes) as usize;
        let free_bytes = self.free_disk_bytes()?;
        let state = self.state.lock();
        let room = state.used.len() + state.free.len() + in_segments(free_bytes);
        let wanted = self.ring.segments + in_segments(extra_bytes);
        Ok(wanted
            .min(max_open_files())
            .min(room.saturating_sub(SEGMENTS_FOR_STORE) / 2)
            .max(self.ring.segments.min(MIN_SEGMENTS)))
    }
}

impl State {
    fn recover(directory: &Path) -> Result<State, Trouble> {
        fs::create_dir_all(directory)?;
        let (mut state, mut found) = (State::default(), Vec::new());
        for file in fs::read_dir(directory)? {
            let path = file?.path();
            let name = path.file_name().and_then(|name| name.to_str()?.parse::<u32>().ok());
            let Some(name) = name else { continue };
            state.last_name = state.last_name.max(name.into());
            let segment = Segment::open(path)?;
            found.push((segment.claimed_sequence()?, Arc::new(segment)));
        }
        found.sort_by_key(|(sequence, _)| *sequence);
        let (mut rests, mut newest) = (Vec::new(), None);
        for (sequence, segment) in found {
            let mut bytes = segment.read_from(0)?;
            let whole_bytes = state.replay(&bytes)?;
            if whole_bytes > 0 {
                bytes.truncate(whole_bytes);
                state.secret = Some(frame::secret_in(&bytes));
                newest = Some((segment.clone(), bytes));
            }
            rests.push((segment.clone(), whole_bytes as u64));
            if whole_bytes == 0 {
                state.free.push(segment);
            } else if state.used.insert(sequence, segment).is_some() {
                return Err(Trouble::damage("one segment is a copy of another"));
            }
        }
        state.gaps = state.index.cut_gaps();
        // Any file may have been the newest, since damage to a first frame hides its sequence.
        let later = state.newest().max(1)..state.newest().saturating_add(SEQUENCES_AHEAD);
        for (segment, offset) in rests {
            let pair = frame::find_pair(&segment.read_from(offset)?, &later, state.secret);
            state.lost = state.lost.max(pair);
        }
        // What the last process wrote last is about to be relied on, though it may have been killed before
        // its sync, or that may have failed. So is a file that it was making.
        newest.map(|(segment, bytes)| write_again(&segment.file, &bytes)).transpose()?;
        File::open(directory)?.sync_all()?;
        Ok(state)
    }

    /// Adds the frames of one segment, and returns how many bytes they take.
    fn replay(&mut self, bytes: &[u8]) -> Result<usize, Trouble> {
        let (mut offset, mut checksum) = (0, 0);
        while let Some(frame) = Frame::decode(&bytes[offset..], checksum) {
            let start = offset as u64;
            (offset, checksum) = (offset + frame.bytes.len(), frame.checksum);
            self.index
                .add(frame, start)
                .ok_or_else(|| Trouble::damage("a frame makes no sense"))?;
        }
        Ok(offset)
    }

    fn newest(&self) -> Sequence {
        self.used.last_key_value().map_or(0, |(&sequence, _)| sequence)
    }

    /// Frees the segments that hold no entry any more, except for the newest. The longest will be used first.
    fn release(&mut self, ring: WalConfig) {
        let extents: BTreeSet<_> = self.index.extents().collect();
        let is_needed = |it| extents.iter().any(|&(first, last)| (first..=last).contains(&it));
        let needless = self.used.extract_if(..self.newest(), |&sequence, _| !is_needed(sequence));
        self.free.extend(needless.map(|(_, segment)| segment));
        self.free.sort_by_key(|it| it.size_bytes().min(ring.segment_bytes));
    }
}

impl Log for FileLog {
    fn recover(&self) -> Result<Recovered, KvError> {
        let state = self.state.lock();
        Ok(state.index.recovered(state.lost.is_some()))
    }

    fn read(&self, group: GroupId, indexes: Range<u64>, max: usize) -> Result<Vec<Entry>, KvError> {
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for index in indexes {
            let state = self.state.lock();
            let Some(place) = state.index.place(group, index) else { break };
            let Some(segment) = state.used.get(&place.sequence).cloned() else { break };
            drop(state);
            let mut stored = vec![0; place.size_bytes.get() as usize];
            let read = segment.file.read_exact_at(&mut stored, place.offset.into());
            read.map_err(|error| self.fault(error))?;
            let Some(entry) = place.entry(index, stored.into()) else {
                tracing::error!(%group, index, "an entry is damaged, or has just been cut");
                break;
            };
            bytes += entry.data.len();
            entries.push(entry);
            if bytes >= max {
                break;
            }
        }
        Ok(entries)
    }

    fn write(&self, write: LogWrite) -> Result<(), KvError> {
        self.append(write).map_err(|error| self.fault(error))
    }

    fn tidy(&self, extra_bytes: u64) -> Result<Vec<(GroupId, u64)>, KvError> {
        let allowed =
            self.allowed_segments(extra_bytes).and_then(|it| self.stock_up(it).map(|()| it));
        Ok(self.entries_beyond(allowed.map_err(|error| self.fault(error))?))
    }

    fn reserve_room(&self) -> Result<(), KvError> {
        // Each start uses a spare up, and a node that starts again and again must not fill its disk.
        let wanted = |allowed| usize::from(self.state.lock().used.len() <= allowed);
        let made = self.allowed_segments(0).and_then(|allowed| self.make_spares(wanted(allowed)));
        made.map_err(|error| self.fault(error))
    }

    fn is_out_of_room(&self) -> bool {
        self.state.lock().is_out_of_room
    }

    fn old_entries(&self) -> Vec<(GroupId, u64)> {
        self.entries_beyond(self.standing_segments())
    }
}
