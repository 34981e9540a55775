//! What to fetch before it is read. There is no clock, task or connection here.
//!
//! Reads that follow one another form a *run*, and a file can have many runs at once. A run is read ahead by no
//! more than it has read, less what it has skipped. So wherever it stops, at most twice its bytes have been fetched.
//!
//! That is slow to start, so there are two *bets*. Both are paid for by bytes that were fetched without waste before.
//! A new run is taken to be as long as the last two of its file. And a small file is fetched whole, out of a [`Credit`].

use std::ops::Range;

/// The most that one run is read ahead: two of the longest spans that writers make.
pub(super) const MAX_AHEAD_BYTES: u64 = 80 << 20;

/// A run's first bytes earn nothing. Linux reads up to half of this beyond what a program has asked for.
const UNEARNED_BYTES: u64 = 1 << 20;

/// Nothing shorter is fetched ahead, but for the end of a span or of the file. It is two of the kernel's reads.
const MIN_FETCH_BYTES: u64 = 256 << 10;

/// A kernel sends the reads of a run a little out of order. One this near its end still belongs to it. A guess.
pub(super) const RUN_SLACK_BYTES: u64 = 1 << 20;

/// How many runs of one file are followed. A guess: a thread for each core of a compute node.
const MAX_RUNS: usize = 64;

/// The most that one bet fetches, and so the longest small file. A guess: four times the median file.
const MAX_BET_BYTES: u64 = 8 << 20;

/// It lets 32 threads each bet on a file of the median length.
const MAX_CREDIT_BYTES: u64 = 64 << 20;

/// Names a run within its file.
pub(super) type RunId = u64;

/// The runs of one file.
#[derive(Default)]
pub(super) struct ReadAhead {
    /// The one that was read last comes last.
    runs: Vec<Run>,
    next_id: RunId,
    read_bytes: u64,
    fetched_bytes: u64,
}

struct Run {
    id: RunId,
    covered: Range<u64>,
    /// How much of that has been read.
    read_bytes: u64,
    is_one_read: bool,
    /// It is expected to get at least this far.
    expected_end: u64,
    /// All from its end up to here has been fetched.
    fetched_end: u64,
}

/// What a read has done to the runs.
pub(super) struct Noted {
    pub run: RunId,
    /// How far its run has got.
    pub end: u64,
    /// A run that is no longer followed.
    pub forgotten: Option<RunId>,
}

impl ReadAhead {
    /// Takes note of a read that is not empty.
    pub fn note(&mut self, read: Range<u64>) -> Noted {
        let len = read.end - read.start;
        let near = self.runs.iter().enumerate().filter(|(_, run)| run.is_continued_by(&read));
        let nearest = near.min_by_key(|(_, run)| run.covered.end.abs_diff(read.start));
        self.read_bytes += len;
        let run = match nearest.map(|(at, _)| at) {
            Some(at) => {
                let mut run = self.runs.remove(at);
                self.fetched_bytes += read.end - run.fetched_end.clamp(read.start, read.end);
                run.extend(&read);
                run
            }
            None => {
                self.fetched_bytes += len;
                self.begin_run(read)
            }
        };
        let idlest = || self.runs.iter().position(|it| it.fetched_end == it.covered.end);
        let excess = (self.runs.len() == MAX_RUNS).then(|| idlest().unwrap_or(0));
        let forgotten = excess.map(|at| self.runs.remove(at).id);
        let noted = Noted { run: run.id, end: run.covered.end, forgotten };
        self.runs.push(run);
        noted
    }

    fn begin_run(&mut self, read: Range<u64>) -> Run {
        let spare = (2 * self.read_bytes).saturating_sub(self.fetched_bytes + UNEARNED_BYTES);
        let usual = match &self.runs[..] {
            [.., a, b] if !a.is_one_read && !b.is_one_read => a.read_bytes.min(b.read_bytes),
            _ => 0,
        };
        self.next_id += 1;
        Run {
            id: self.next_id,
            read_bytes: read.end - read.start,
            is_one_read: true,
            expected_end: read.start + usual.min(spare).min(MAX_BET_BYTES),
            fetched_end: read.end,
            covered: read,
        }
    }

    /// Says that the run of the last read will go on to the end of the file.
    pub fn expect_all(&mut self) {
        if let Some(run) = self.runs.last_mut() {
            run.expected_end = u64::MAX;
        }
    }

    /// How many bytes have been read, those that were read twice included.
    pub fn read_bytes(&self) -> u64 {
        self.read_bytes
    }

    /// What to fetch next for the run of the last read, which may have `room` bytes ahead of it in a file of that
    /// `size`. No fetch crosses the `end_of_span` that it begins in, if that is known, so a long run fetches whole spans.
    pub fn next_fetch(
        &self,
        size: u64,
        room: u64,
        end_of_span: impl Fn(u64) -> Option<u64>,
    ) -> Option<Range<u64>> {
        let (run, others) = self.runs.split_last()?;
        let (start, reached) = (run.fetched_end, run.covered.end);
        let room = room.min(MAX_AHEAD_BYTES);
        let earned = run.earned().min(room);
        let expected = run.expected_end.saturating_sub(reached).min(room);
        // Threads that share out a file each stop where the next began.
        let taken = others.iter().filter(|it| it.earned() > 0).map(|it| it.covered.start);
        let limit = taken.filter(|&it| it >= reached).fold(size, u64::min);
        let span_end = (start < limit).then(|| end_of_span(start))?;
        // A part of the window arrives while another is read.
        let half = start + MIN_FETCH_BYTES.max(room / 2);
        let (window, end) = match start < run.expected_end && expected >= earned {
            true if run.expected_end == u64::MAX => (room, span_end.unwrap_or(half)),
            true => (expected, run.expected_end.min(half)),
            false if earned == room => (room, half),
            false => (earned, start + (earned / 4 + 1).next_multiple_of(MIN_FETCH_BYTES)),
        };
        let fetch = start..end.min(limit).min(span_end.unwrap_or(end));
        (fetch.end <= reached + window).then_some(fetch)
    }

    /// Notes that the [next fetch](ReadAhead::next_fetch) has begun.
    pub fn note_fetch(&mut self, fetch: &Range<u64>) {
        let run = self.runs.last_mut().expect("a fetch follows a read");
        assert_eq!(run.fetched_end, fetch.start, "a run is fetched in order");
        run.fetched_end = fetch.end;
        self.fetched_bytes += fetch.end - fetch.start;
    }

    /// What was fetched for a run has been dropped. It starts over, so that it cannot waste as much again.
    pub fn forget(&mut self, run: RunId) {
        self.runs.retain(|it| it.id != run);
    }
}

impl Run {
    fn is_continued_by(&self, read: &Range<u64>) -> bool {
        let covered = self.covered.end.max(read.end) - self.covered.start.min(read.start);
        read.start.abs_diff(self.covered.end) <= RUN_SLACK_BYTES
            && covered <= 2 * (self.read_bytes + read.end - read.start)
    }

    fn extend(&mut self, read: &Range<u64>) {
        self.covered = self.covered.start.min(read.start)..self.covered.end.max(read.end);
        self.read_bytes = (self.read_bytes + read.end - read.start).min(self.len());
        (self.is_one_read, self.fetched_end) = (false, self.fetched_end.max(read.end));
    }

    fn len(&self) -> u64 {
        self.covered.end - self.covered.start
    }

    /// How far it may be read ahead.
    fn earned(&self) -> u64 {
        let earned = (2 * self.read_bytes).saturating_sub(self.len() + UNEARNED_BYTES);
        if self.is_one_read { 0 } else { earned }
    }
}

/// How many bytes a client may bet on small files being read whole. Each that was read whole adds its length.
#[derive(Default)]
pub(super) struct Credit(u64);

impl Credit {
    /// Whether to fetch all of a file whose first read is at its start.
    pub fn bet_on(&mut self, size: u64) -> bool {
        let can_pay = size <= self.0.min(MAX_BET_BYTES);
        self.0 -= if can_pay { size } else { 0 };
        can_pay
    }

    /// Such a file has been closed. Three lost bets in a row use up any credit.
    pub fn settle(&mut self, size: u64, was_bet_on: bool, read_bytes: u64) {
        if read_bytes >= size && size <= MAX_BET_BYTES {
            self.0 = MAX_CREDIT_BYTES.min(self.0 + size + if was_bet_on { size } else { 0 });
        } else if was_bet_on {
            self.0 /= 4;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KIB: u64 = 1 << 10;
    const MIB: u64 = 1 << 20;
    const SIZE: u64 = 1024 * MIB;
    const SPAN: u64 = 16 * MIB;

    type Reads = Vec<Range<u64>>;

    /// `len` bytes from `start` on, as a kernel reads them.
    fn run(start: u64, len: u64) -> Reads {
        (start..start + len).step_by(128 << 10).map(|at| at..at + 128 * KIB).collect()
    }

    /// So many runs of `len` bytes, all over the file.
    fn scattered(count: u64, len: u64) -> Reads {
        (0..count).flat_map(|n| run(n * 37 % 101 * 10 * MIB, len)).collect()
    }

    /// So many threads, each with its own share of the first `len` bytes.
    fn shared_out(threads: u64, len: u64) -> Reads {
        let share = len / threads;
        let shifted =
            |read: Range<u64>| (0..threads).flat_map(move |n| run(read.start + n * share, 1));
        run(0, share).into_iter().flat_map(shifted).collect()
    }

    /// What is fetched ahead, and the reads that it leaves to fetch for themselves.
    fn play(reads: &Reads, room: u64) -> (Reads, Reads) {
        let (mut policy, mut ahead, mut missed) =
            (ReadAhead::default(), Reads::new(), Reads::new());
        for read in reads {
            if !ahead.iter().any(|it| it.contains(&(read.end - 1))) {
                missed.push(read.clone());
            }
            let reached = policy.note(read.clone()).end;
            while let Some(fetch) = policy.next_fetch(SIZE, room, |at| Some((at / SPAN + 1) * SPAN))
            {
                assert!(!fetch.is_empty() && fetch.end <= SIZE.min(reached + room));
                policy.note_fetch(&fetch);
                ahead.push(fetch);
            }
        }
        (ahead, missed)
    }

    fn bytes(ranges: &Reads) -> u64 {
        ranges.iter().map(|it| it.end - it.start).sum()
    }

    #[test]
    fn each_way_of_reading_fetches_and_waits_no_more_than_this() {
        let swapped =
            |reads: Reads| reads.chunks(2).flat_map(|it| it.iter().rev().cloned()).collect();
        // The most that is fetched for 100 bytes read, and the most reads that nothing was fetched for.
        let table: [(&str, Reads, u64, usize); 12] = [
            ("a stream", run(0, SIZE), 100, 10),
            ("a stream out of order", swapped(run(0, SIZE)), 100, 10),
            ("a stream that stops early", run(0, 300 * MIB), 127, 10),
            ("backwards", run(0, 64 * MIB).into_iter().rev().collect(), 200, 512),
            ("touches of a mapping", scattered(100, 128 * KIB), 100, 100),
            ("a column", scattered(4, 640 * KIB), 100, 14),
            ("records of 4 MiB", scattered(50, 4 * MIB), 170, 70),
            ("every fourth piece", run(0, SIZE).into_iter().step_by(4).collect(), 100, 2048),
            ("one piece again and again", vec![0..MIB; 100], 101, 100),
            (
                "single long reads",
                (0..10).map(|n| n * 100 * MIB..n * 100 * MIB + SPAN).collect(),
                100,
                10,
            ),
            ("4 threads", shared_out(4, SIZE), 100, 40),
            ("32 threads", shared_out(32, 256 * MIB), 104, 320),
        ];
        for (name, reads, max_percent, max_missed) in table {
            let (ahead, missed) = play(&reads, MAX_AHEAD_BYTES);
            let found = ((bytes(&ahead) + bytes(&missed)) * 100 / bytes(&reads), missed.len());
            assert!(found.0 <= max_percent && found.1 <= max_missed, "{name}: {found:?}");
        }
    }

    #[test]
    fn wherever_a_run_stops_it_has_fetched_at_most_twice_what_its_program_needs() {
        for needed in (4..400).map(|n| n * 128 * KIB) {
            let (ahead, missed) = play(&run(5 * MIB, needed + 512 * KIB), MAX_AHEAD_BYTES);
            assert!(bytes(&ahead) + bytes(&missed) <= 2 * needed, "{needed}");
        }
    }

    #[test]
    fn a_long_run_fetches_whole_spans_if_it_has_the_room_and_goes_on_if_it_has_little() {
        let (ahead, _) = play(&run(0, SIZE), MAX_AHEAD_BYTES);
        assert!(ahead.iter().all(|it| it.start < 160 * MIB || it.end - it.start == SPAN));
        assert_eq!(play(&run(0, SIZE), 2 * MIB).1.len(), 10);
    }

    #[test]
    fn small_files_are_fetched_whole_only_while_they_are_read_whole() {
        let mut credit = Credit::default();
        let mut open = |size: u64, read_bytes: u64| {
            let bets = credit.bet_on(size);
            credit.settle(size, bets, read_bytes);
            bets
        };
        assert_eq!((0..100).filter(|_| open(2 * MIB, 2 * MIB)).count(), 99);
        assert!(!open(100 * MIB, 100 * MIB));
        assert_eq!((0..100).filter(|_| open(2 * MIB, 64 * KIB)).count(), 3);
    }
}
