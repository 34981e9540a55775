//! The tree that a run reads. Every path and every attribute is computed from a number.
//!
//! Files are numbered through the directories in turn. A directory's number is also its rank in the
//! traffic, and its digits are its path.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use rand::RngExt;
use rand::rngs::SmallRng;
use tidewater_buffers::prefetch;
use tidewater_client::{FileId, Id, Stat};

use crate::Plan;
use crate::fault::{Checked, Fault};
use crate::pattern::Mark;
use crate::shape::{Skew, derive};
use crate::workload::TreeSpec;

/// The ids of this many files are remembered. Others are still told apart by their marks.
const MAX_KNOWN_IDS: u64 = 1 << 24;

/// The search for a file's directory then stays within a cache line or two.
const FILES_PER_SIGNPOST: u64 = 512;

/// A prime above any number of files, so multiplying by it shuffles them.
const SHUFFLE: u128 = (1 << 61) - 1;

/// The tail of a log-normal distribution would otherwise have more spans than a layout holds.
const MAX_HOLLOW_BYTES: u64 = 100_000_000_000;

/// The file that gets a workload's `hot_file` share. It has contents of the median size, if any has.
const HOT_FILE: u64 = 0;

pub(crate) struct Tree {
    spec: TreeSpec,
    seed: u64,
    top: String,
    /// The number of each directory's first file, and then the number of files.
    firsts: Vec<u64>,
    /// The directory of each [`FILES_PER_SIGNPOST`]th file, and then the number of directories.
    signposts: Vec<usize>,
    /// How many subdirectories a directory above the lowest level has.
    fan_out: u64,
    files: Skew,
    files_with_contents: Skew,
    directories: Skew,
    hot_file_share: f64,
    /// The random part of each file's id, or zero until it is seen.
    ids: Vec<AtomicU64>,
}

impl Tree {
    pub fn new(plan: &Plan) -> Tree {
        let (spec, zipf) = (plan.workload.tree.clone(), plan.workload.traffic.zipf);
        let (mut firsts, mut files) = (vec![0], 0);
        while files < spec.files {
            let width = spec.files_per_directory.nth(firsts.len() as u64 - 1).max(1);
            files = spec.files.min(files.saturating_add(width));
            firsts.push(files);
        }
        let directories = firsts.len() as u64 - 1;
        let is_enough = |fan_out: &u64| fan_out.saturating_pow(spec.depth - 2) >= directories;
        let signposts = (0..=spec.files.div_ceil(FILES_PER_SIGNPOST))
            .map(|at| firsts.partition_point(|&first| first <= at * FILES_PER_SIGNPOST) - 1);
        Tree {
            signposts: signposts.collect(),
            seed: plan.seed,
            top: plan.top.clone(),
            firsts,
            fan_out: (1..).find(is_enough).expect("some fan-out is enough"),
            files: Skew::new(spec.files, zipf),
            files_with_contents: Skew::new(spec.files_with_contents, zipf),
            directories: Skew::new(directories, zipf),
            hot_file_share: plan.workload.traffic.hot_file,
            ids: (0..spec.files.min(MAX_KNOWN_IDS)).map(|_| AtomicU64::new(0)).collect(),
            spec,
        }
    }

    /// How many directories hold files.
    pub fn directories(&self) -> u64 {
        self.firsts.len() as u64 - 1
    }

    /// How many levels of directories there are below the top.
    pub fn levels(&self) -> u32 {
        self.spec.depth - 2
    }

    pub fn pick_directory(&self, dice: &mut SmallRng) -> u64 {
        self.directories.pick(dice)
    }

    pub fn pick_file(&self, dice: &mut SmallRng) -> u64 {
        if self.picks_hot_file(dice) {
            return HOT_FILE;
        }
        let shuffled = u128::from(self.files.pick(dice)) * SHUFFLE + u128::from(self.seed);
        let file = (shuffled % u128::from(self.spec.files)) as u64;
        self.ids.get(file as usize).inspect(|&id| prefetch(id));
        file
    }

    pub fn pick_file_with_contents(&self, dice: &mut SmallRng) -> u64 {
        if self.picks_hot_file(dice) {
            return HOT_FILE;
        }
        self.files_with_contents.pick(dice) * self.stride()
    }

    fn picks_hot_file(&self, dice: &mut SmallRng) -> bool {
        self.hot_file_share > 0.0 && dice.random_bool(self.hot_file_share)
    }

    pub fn files_with_contents(&self) -> Vec<u64> {
        (0..self.spec.files_with_contents).map(|rank| rank * self.stride()).collect()
    }

    /// Every so many files, one has contents.
    fn stride(&self) -> u64 {
        self.spec.files / self.spec.files_with_contents.max(1)
    }

    /// How many parents the directories that hold files have. Each goes by its first child's number.
    pub fn families(&self) -> u64 {
        self.fan_out.saturating_pow(self.levels() - 1).min(self.directories())
    }

    pub fn members(&self, family: u64) -> impl Iterator<Item = u64> + use<> {
        (family..self.directories()).step_by(self.families() as usize)
    }

    /// One directory below each child of the ancestor that is `levels` below the top. That ancestor
    /// goes by the lowest-numbered `directory` below it, and so do these.
    pub fn children(&self, directory: u64, levels: u32) -> impl Iterator<Item = u64> + use<> {
        let step = self.fan_out.saturating_pow(levels) as usize;
        (directory..self.directories()).step_by(step).take(self.fan_out as usize)
    }

    pub fn files_in(&self, directory: u64) -> Range<u64> {
        self.firsts[directory as usize]..self.firsts[directory as usize + 1]
    }

    pub fn directory_of(&self, file: u64) -> u64 {
        let at = (file / FILES_PER_SIGNPOST) as usize;
        let (low, high) = (self.signposts[at], self.signposts[at + 1]);
        (low + self.firsts[low..=high].partition_point(|&first| first <= file) - 1) as u64
    }

    /// The path of `directory`, as far as `levels` below the top.
    pub fn ancestor(&self, directory: u64, levels: u32) -> String {
        let mut path = String::with_capacity(self.top.len() + 64);
        path.push_str(&self.top);
        // The lowest digit comes first, so that the hottest directories are not siblings.
        let mut digits = directory;
        for _ in 0..levels {
            path.push_str("/dir-");
            push_decimal(&mut path, digits % self.fan_out);
            digits /= self.fan_out;
        }
        path
    }

    pub fn directory_path(&self, directory: u64) -> String {
        self.ancestor(directory, self.levels())
    }

    /// Names sort as their numbers do.
    pub fn name(file: u64) -> FileName {
        let mut name = *b"file-000000000000";
        let mut rest = file;
        for digit in name[5..].iter_mut().rev() {
            (*digit, rest) = (b'0' + (rest % 10) as u8, rest / 10);
        }
        FileName(name)
    }

    pub fn path(&self, file: u64) -> String {
        self.directory_path(self.directory_of(file)) + "/" + Tree::name(file).as_str()
    }

    pub fn has_contents(&self, file: u64) -> bool {
        file.is_multiple_of(self.stride()) && file / self.stride() < self.spec.files_with_contents
    }

    pub fn mark(&self, file: u64) -> Mark {
        let (rank, count) = (file / self.stride(), self.spec.files_with_contents);
        let size = match self.spec.largest_file_bytes {
            _ if !self.has_contents(file) => {
                self.spec.hollow_file_bytes.map_or(0, |it| it.nth(file).min(MAX_HOLLOW_BYTES))
            }
            // The largest is the coldest, or a run would do little else than read it.
            Some(largest) if rank + 1 == count => largest,
            _ => self.nth_size(rank).max(1),
        };
        Mark { key: derive(self.seed, file), size }
    }

    /// The `n`th of a sequence of sizes for files with contents.
    pub fn nth_size(&self, n: u64) -> u64 {
        self.spec.file_bytes.nth(n).min(self.spec.largest_file_bytes.unwrap_or(u64::MAX))
    }

    /// Remembers the first id that a file is seen with, and says whether `id` is that one.
    pub fn note_id(&self, file: u64, id: FileId) -> bool {
        let Some(known) = self.ids.get(file as usize) else { return true };
        if known.load(Ordering::Relaxed) == 0 {
            known.store(id.random(), Ordering::Relaxed);
        }
        known.load(Ordering::Relaxed) == id.random()
    }

    pub fn check(&self, file: u64, stat: &Stat) -> Checked {
        let mark = self.mark(file);
        if mark.matches(stat) && matches!(stat.id, Id::File(id) if self.note_id(file, id)) {
            return Ok(());
        }
        let path = self.path(file);
        mark.check(stat, &path)?;
        Err(Fault::Wrong(format!("{path}: its id has changed to {:?}", stat.id)))
    }
}

/// Several times quicker than `write!`.
fn push_decimal(text: &mut String, number: u64) {
    if number >= 10 {
        push_decimal(text, number / 10);
    }
    text.push(char::from(b'0' + (number % 10) as u8));
}

/// A name that takes no allocation, since a listing is checked against hundreds.
pub(crate) struct FileName([u8; 17]);

impl FileName {
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn as_str(&self) -> &str {
        std::str::from_utf8(&self.0).expect("it is letters and digits")
    }
}

impl AsRef<str> for FileName {
    fn as_ref(&self) -> &str {
        self.as_str()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::Workload;
    use crate::workload::tests::{BULK, MAIN};

    fn tree(text: &str, scale: f64) -> Tree {
        Tree::new(&Plan::new(Workload::parse(text, scale).unwrap()))
    }

    #[test]
    fn the_tree_is_as_the_workload_says() {
        let tree = tree(MAIN, 0.1);
        let paths: BTreeSet<_> = (0..100_000).map(|file| tree.path(file)).collect();
        assert_eq!(paths.len(), 100_000);
        assert!(paths.iter().all(|path| path.matches('/').count() == 6));
        assert_eq!((0..100_000).filter(|&file| tree.mark(file).size > 0).count(), 2000);

        let mut widths: Vec<_> = tree.firsts.windows(2).map(|pair| pair[1] - pair[0]).collect();
        widths.sort_unstable();
        assert_eq!(widths[widths.len() / 2], 16);
        assert!((370..430).contains(&widths[widths.len() * 99 / 100]));
        let directories = (0..tree.directories()).map(|directory| tree.directory_path(directory));
        assert_eq!(directories.collect::<BTreeSet<_>>().len(), widths.len());
    }

    #[test]
    fn each_directory_is_in_the_family_of_its_parent_and_no_other() {
        let tree = tree(MAIN, 0.1);
        let parent = |directory| tree.ancestor(directory, tree.levels() - 1);
        let mut members = Vec::new();
        for family in 0..tree.families() {
            assert!(tree.members(family).all(|member| parent(member) == parent(family)));
            members.extend(tree.members(family));
        }
        members.sort_unstable();
        assert!(members.into_iter().eq(0..tree.directories()));
    }

    #[test]
    fn the_largest_file_shrinks_with_the_scale_but_does_not_grow() {
        for (scale, largest) in [(0.25, 500_000_000), (2.0, 2_000_000_000)] {
            let tree = tree(BULK, scale);
            let sizes = (0..tree.spec.files).map(|file| tree.mark(file).size);
            assert_eq!(sizes.max(), Some(largest));
        }
    }
}
