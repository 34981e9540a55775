//! Disks that come back old, empty or corrupted, and disks that fill up.
//!
//! A directory is copied only while its node is dead, so each copy is what a crash could have left.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use rand::RngExt;
use tidewater_dev::DevNode;
use tidewater_protocol::NodeKind;
use tokio::time::Instant;

use super::{BRIEF_S, Nemesis};
use crate::stage::{tool, used_bytes};

/// A storage node counts as failed for this long after it got another disk. It comes on top of the
/// wait for repair, since the registry's word may be a heartbeat old.
const REPAIR_MARGIN: Duration = Duration::from_secs(60);

/// The room that a disk has before it is filled.
const SPARE_BYTES: u64 = 128 << 20;

const CORRUPTED_SHARES: [f64; 3] = [0.05, 0.3, 1.0];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Harm {
    Old,
    Empty,
    Corrupted,
    Full,
}

impl Harm {
    pub const ALL: [Harm; 4] = [Harm::Old, Harm::Empty, Harm::Corrupted, Harm::Full];
}

impl<'a> Nemesis<'a> {
    /// `wanted`, unless one more failed node of its kind would be more than P1 tolerates.
    ///
    /// Corruption may lie unnoticed for any time, so it counts until that disk has been emptied.
    pub(super) fn within_tolerance(&self, wanted: &'a DevNode, harm: Harm) -> &'a DevNode {
        let mut tainted = self.tainted.lock();
        tainted.retain(|_, until| until.is_none_or(|until| until > Instant::now()));
        let mut failed = self.nodes(&wanted.region, Some(wanted.role));
        failed.retain(|node| tainted.contains_key(&node.name));
        let tolerated = if wanted.role == NodeKind::Meta { 1 } else { 2 };
        if harm == Harm::Full || failed.len() < tolerated { wanted } else { self.pick(&failed) }
    }

    pub(super) async fn harm_disk(&self, node: &DevNode, harm: Harm) -> Result<()> {
        let (dir, spare) = (&node.data_dir, self.stage.dir.join("spare-disk"));
        // A metadata node loses its data, its mark or both.
        let parts = match &node.mark_dir {
            Some(mark) => self.pick(&[&[dir][..], &[mark], &[dir, mark], &[dir, mark]]).to_vec(),
            None => vec![dir],
        };
        let copy_of = |part: usize| spare.with_extension(part.to_string());
        let kind = format!("{harm:?} {:?} disk", node.role).to_lowercase();
        let work = async {
            self.stage.kill(node).await?;
            match harm {
                Harm::Empty => parts.iter().try_for_each(fs::remove_dir_all)?,
                Harm::Corrupted => parts.iter().try_for_each(|dir| self.corrupt(dir))?,
                Harm::Old => {
                    for (part, dir) in parts.iter().enumerate() {
                        tool("cp", &["-a"], &[dir, &copy_of(part)]).await?;
                    }
                    self.stage.dev.start(&node.name).await?;
                    self.wait(BRIEF_S).await;
                    self.linger().await?;
                    self.stage.kill(node).await?;
                    for (part, dir) in parts.iter().enumerate() {
                        fs::remove_dir_all(dir)?;
                        fs::rename(copy_of(part), dir)?;
                    }
                }
                Harm::Full => self.run_out_of_room(node, &spare, self.linger()).await?,
            }
            self.taint(node, harm);
            self.boot(node).await
        };
        self.during(&kind, &node.name, work).await
    }

    fn taint(&self, node: &DevNode, harm: Harm) {
        // A metadata node has caught up before the episode ends.
        let margin = if node.role == NodeKind::Meta { Duration::ZERO } else { REPAIR_MARGIN };
        let mut tainted = self.tainted.lock();
        let is_corrupted = tainted.get(&node.name) == Some(&None);
        let until = match harm {
            Harm::Full => return,
            Harm::Corrupted => None,
            Harm::Old if is_corrupted => None,
            // Its mark alone may have been emptied.
            Harm::Empty if is_corrupted && node.role == NodeKind::Meta => None,
            Harm::Old | Harm::Empty => Some(Instant::now() + margin),
        };
        tainted.insert(node.name.clone(), until);
    }

    /// Flips a bit in some of the files, and cuts a few of those short instead.
    fn corrupt(&self, dir: &Path) -> io::Result<()> {
        let share = self.pick(&CORRUPTED_SHARES);
        let entries = walkdir::WalkDir::new(dir).sort_by_file_name().into_iter().flatten();
        for entry in entries.filter(|entry| entry.file_type().is_file() && self.chance(share)) {
            let file = File::options().read(true).write(true).open(entry.path())?;
            let len = file.metadata()?.len();
            if len == 0 {
                continue;
            }
            let (offset, mut byte) = (self.dice.lock().random_range(0..len), [0]);
            if self.chance(0.1) {
                file.set_len(offset)?;
            } else {
                file.read_exact_at(&mut byte, offset)?;
                file.write_all_at(&[byte[0] ^ 0x10], offset)?;
            }
        }
        Ok(())
    }

    /// Runs a dead node on a small file system, fills that, and leaves the node dead with what it wrote.
    pub(super) async fn run_out_of_room(
        &self,
        node: &DevNode,
        spare: &Path,
        while_full: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let dir = &node.data_dir;
        fs::rename(dir, spare)?;
        fs::create_dir(dir)?;
        match Tmpfs::mount(dir, used_bytes(spare) + SPARE_BYTES).await {
            Err(error) => eprintln!("the disk is not filled, which takes leave to mount: {error}"),
            Ok(_mounted) => {
                tool("cp", &["-aT"], &[spare, dir]).await?;
                fs::remove_dir_all(spare)?;
                self.stage.dev.start(&node.name).await?;
                self.wait(BRIEF_S).await;
                let ballast = dir.join("ballast");
                drop(io::copy(&mut io::repeat(1), &mut File::create(&ballast)?));
                self.wait(BRIEF_S).await;
                while_full.await?;
                self.stage.kill(node).await?;
                fs::remove_file(ballast)?;
                tool("cp", &["-aT"], &[dir, spare]).await?;
            }
        }
        Ok(fs::rename(spare, dir)?)
    }
}

/// A file system in memory, for as long as this lives.
struct Tmpfs(PathBuf);

impl Tmpfs {
    async fn mount(at: &Path, bytes: u64) -> Result<Tmpfs> {
        tool("mount", &["-t", "tmpfs", "-o", &format!("size={bytes}"), "tmpfs"], &[at]).await?;
        Ok(Tmpfs(at.into()))
    }
}

impl Drop for Tmpfs {
    fn drop(&mut self) {
        drop(std::process::Command::new("umount").arg("--lazy").arg(&self.0).status());
    }
}
