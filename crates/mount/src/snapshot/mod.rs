//! A read-only mount of one snapshot, and `/.snapshots` on a mount of the whole tree.
//!
//! Nothing in a snapshot changes, so the kernel keeps its names, absences, attributes, listings and contents for good,
//! checks permissions and grants locks itself, and opens files without asking. A warm program reaches neither the
//! cluster nor this process. `fuse` takes the requests, `tree` answers them, and `inodes` is what the kernel has been given.
//!
//! A mount of the whole tree passes the requests for `/.snapshots` to the same code. Its kernel checks no permissions,
//! so there each open is asked about, and so is each name in a directory that is closed to anybody.

mod fuse;
mod gate;
mod inodes;
mod rosters;
mod tree;

use std::io;
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use fuser::MountOption;
use tidewater_client::{Client, Snapshot};
use tidewater_net::Task;
use tokio::runtime::Handle as Runtime;
use tokio::time::{sleep, timeout};

pub use self::fuse::Fuse;
use self::gate::Gate;
pub use self::inodes::{SNAPSHOTS, is_in_snapshots};
pub use self::tree::{Checker, Tree};
use crate::guard::Guard;
use crate::mount::{GRACE, Options, require_outside, widen_read_ahead};
use crate::replacement::Stack;
use crate::trim::Kernel;

/// How often idle files are closed, and the inodes counted. A guess.
const TIDY_PERIOD: Duration = Duration::from_secs(1);

/// The kernel is asked to forget its inodes once it has got this many more. They take some 50 MB here.
const MAX_NEW_INODES: usize = 400_000;

/// A mounted snapshot.
pub struct SnapshotMount {
    tree: Arc<Tree>,
    kernel: Arc<Kernel>,
    stack: Arc<Stack>,
    session: Task<io::Result<()>>,
    _guard: Option<Guard>,
}

impl SnapshotMount {
    /// Mounts `snapshot`, which `client` has found, at `directory`, to be served by the current tokio runtime.
    pub async fn new(
        client: Client,
        snapshot: Arc<Snapshot>,
        directory: &Path,
        options: Options,
    ) -> io::Result<SnapshotMount> {
        let (env, stack) = (client.env().clone(), Arc::new(Stack::at(directory)?));
        let directory = stack.directory.clone();
        client.disk_cache().map_or(Ok(()), |cache| require_outside(cache, &directory))?;
        // With one user's credential all callers act as that user, which the kernel cannot check.
        let kernel_checks = options.speaks_for_anyone();
        let mut config = Options { read_only: true, ..options }.config();
        config.mount_options.extend(kernel_checks.then_some(MountOption::DefaultPermissions));
        let checker = if kernel_checks { Checker::Kernel } else { Checker::Client };
        let mut tree = Tree::new(client, Some(snapshot.clone()), checker);
        if kernel_checks && snapshot.ancestors.restrictions() > 0 {
            let top = tree.client.stat(snapshot.top()).await.map_err(io::Error::other)?.access;
            tree.gate = snapshot.ancestors.folded_into(top).is_none().then(|| Gate::new(snapshot));
        }
        let tree = Arc::new(tree);
        let (fuse, at) = (
            Fuse { tree: tree.clone(), runtime: Runtime::current(), draft_table: None },
            stack.clone(),
        );
        let session = env.blocking(move || at.mount(fuse, config)).await?;
        let device = stack.device();
        let kernel = Kernel { notifier: session.notifier(), directory, procfs: Arc::default() };
        let device = kernel.procfs.device.get_or_init(|| device);
        if let Err(error) = widen_read_ahead(device) {
            tracing::debug!(%error, "the kernel's read-ahead stays as it is");
        }
        Ok(SnapshotMount {
            tree,
            _guard: Guard::start(device, session.as_fd(), Arc::default()).ok(),
            kernel: Arc::new(kernel),
            stack,
            session: env.blocking(move || session.run()),
        })
    }

    /// Serves until someone unmounts it, or until `stop`, and then unmounts it.
    pub async fn serve(self, stop: impl Future<Output = ()>) -> io::Result<()> {
        let SnapshotMount { tree, kernel, stack, mut session, _guard } = self;
        let (env, own) = (tree.client.env(), stack.clone());
        let ended = tokio::select! {
            ended = &mut session => ended,
            () = tidy(tree.clone(), kernel) => Ok(()),
            () = stop => {
                env.blocking(move || own.unmount()).await?;
                timeout(GRACE, session).await.unwrap_or(Ok(()))
            }
        };
        drop(timeout(GRACE, env.blocking(move || stack.clear())).await);
        ended
    }
}

pub async fn tidy(tree: Arc<Tree>, kernel: Arc<Kernel>) {
    // The kernel keeps what programs hold, which may be any number.
    let mut fewest = 0;
    loop {
        sleep(TIDY_PERIOD).await;
        tree.close_idle_files();
        let count = tree.inodes.lock().count();
        fewest = count.min(fewest);
        if count > fewest + MAX_NEW_INODES {
            let (kernel, (inodes, names)) = (kernel.clone(), tree.inodes.lock().files());
            let trim = move || {
                if kernel.remount().or_else(|_| kernel.prune(&inodes)).is_err() {
                    kernel.drop_names(&names);
                }
            };
            tree.client.env().blocking(trim).await;
            fewest = count;
        }
    }
}
