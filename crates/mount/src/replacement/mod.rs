//! `mount --replace`: a new mount goes on top of a running one, which goes on serving those who are in it.
//!
//! No state is handed over. The mounts at one directory are its *generations*, and act as so many machines, but for one thing.
//! A job may write a file through one and rename it through another, by an absolute and a relative path or because the
//! replacement came in between. So a generation that is asked to rename or link a file first has the others *settle* it: they do
//! what they would before their own rename. Afterwards their drafts go along to the new name.
//!
//! Generations talk over abstract Unix sockets, one message each way. A mount shows its address to root alone, as an
//! extended attribute of its top. Two releases talk here, so a change to the messages needs a new attribute beside the old.

mod stack;

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
pub use stack::{Stack, is_dead, mount_over_dead};
use tidewater_client::{Client, DirId, FileId, Name, Time};
use tidewater_protocol::{ClusterId, codec};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::dispatchers::Dispatchers;
use crate::error::{Error, Result};
use crate::fs::FileSystem;
use crate::inodes::Place;
use crate::mount::device_of;
use crate::procfs::{Holders, Pid, has_kernel_locks, mounts_of};

pub const ADDRESS_XATTR: &str = "trusted.tidewater.generation-1";

/// Far above any message.
const MAX_MESSAGE_BYTES: u64 = 1 << 20;

/// How often a mount that has been replaced looks for those who are still in it. A guess: a look may read all of `/proc`.
const LOOK_EVERY: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
enum Request {
    /// Is answered with the addresses of the other generations, or with the reason for a refusal.
    Join { cluster: ClusterId, address: String },
    /// Is answered with [`Settled`], or with an errno.
    Settle { thread: Pid, uid: u32, dir: DirId, name: Name },
    /// Follows that, once the file has been renamed. Is answered with anything.
    Moved { from: (DirId, Name), to: (DirId, Name), time: Time },
}

#[derive(Default, Serialize, Deserialize)]
pub struct Settled {
    /// Whether there was a draft at that place.
    pub had_draft: bool,
    /// The id by which the file may be moved although it is marked as an output that has not ended.
    pub own_stream: Option<FileId>,
}

#[derive(Default)]
pub struct Generations {
    /// Nothing unless the mount is root's.
    pub address: Option<String>,
    others: Mutex<Vec<String>>,
    /// Whether a later generation has joined.
    has_successor: watch::Sender<bool>,
    /// Whether that has been seen to cover this mount.
    pub is_replaced: watch::Sender<bool>,
    /// Whether a lookup has come from outside the mount's pid namespace, where it cannot see who is in it.
    pub has_unseen_callers: AtomicBool,
}

impl Generations {
    /// Only root can tell when a mount is deserted, so no other has a listener.
    pub fn new(client: &Client) -> io::Result<(Generations, Option<UnixListener>)> {
        if !rustix::process::geteuid().is_root() {
            return Ok(Default::default());
        }
        let address = format!(
            "\0tidewater-mount-{:016x}{:016x}",
            client.env().random(),
            client.env().random()
        );
        let listener = UnixListener::bind(&address)?;
        Ok((Generations { address: Some(address), ..Generations::default() }, Some(listener)))
    }

    /// Joins the mount at `directory` and those beneath it, unless it cannot be replaced.
    pub async fn join(&self, client: &Client, directory: &Path) -> io::Result<()> {
        let refuse = |why: &str| io::Error::other(format!("it cannot be replaced, since {why}"));
        let address = self.address.clone().ok_or_else(|| refuse("only root can do that"))?;
        let at = directory.to_owned();
        let look = move || {
            let mut value = [0; 256];
            let len = rustix::fs::getxattr(&at, ADDRESS_XATTR, &mut value).map_err(|_| {
                refuse("root has no live mount of this release, or of a later one, there")
            })?;
            let (device, mounts) = (device_of(&at)?, mounts_of("self")?);
            if mounts.iter().any(|it| it.point != at && it.point.starts_with(&at)) {
                return Err(refuse("something is mounted below it, and would be hidden"));
            } else if has_kernel_locks(&device)? {
                return Err(refuse(
                    "a directory in it is locked, and the new mount would grant that lock again",
                ));
            }
            Ok(String::from_utf8_lossy(&value[..len]).into_owned())
        };
        let top = client.env().blocking(look).await?;
        let request = Request::Join { cluster: client.map().cluster, address };
        let join = async |other: &str| {
            let answer: Option<Result<Vec<String>, String>> =
                timeout(client.timeout(), ask(other, &request)).await??;
            answer.transpose().map_err(|why| refuse(&why))
        };
        let mut others =
            join(&top).await?.ok_or_else(|| refuse("it is in another network namespace"))?;
        for other in &others {
            join(other).await?;
        }
        others.push(top);
        *self.others.lock() = others;
        Ok(())
    }

    pub fn has_others(&self) -> bool {
        !self.others.lock().is_empty()
    }

    /// Has the other generations settle the file at `place`, which the thread of user `uid` is about to rename or link.
    pub async fn settle(
        &self,
        client: &Client,
        (thread, uid): (Pid, u32),
        place: &Place,
    ) -> Result<Settled> {
        let (others, mut all) = (self.others.lock().clone(), Settled::default());
        let request = Request::Settle { thread, uid, dir: place.dir, name: place.name.clone() };
        for other in others {
            // Its own saves end at the timeout, and their error says more.
            let answer =
                timeout(2 * client.timeout(), ask::<Result<Settled, i32>>(&other, &request)).await;
            match answer.map_err(io::Error::from).flatten().map_err(|_| Error::OUT_OF_REACH)? {
                Some(settled) => {
                    let Settled { had_draft, own_stream } = settled.map_err(Error)?;
                    all = Settled {
                        had_draft: all.had_draft || had_draft,
                        own_stream: all.own_stream.or(own_stream),
                    };
                }
                None => self.others.lock().retain(|it| *it != other),
            }
        }
        Ok(all)
    }

    /// Has their drafts go along with a file that has been renamed at `time`. One that does not hear of it takes the rename for
    /// another machine's, and its writer is told if that costs a save.
    pub async fn announce_move(&self, client: &Client, (from, to): (&Place, &Place), time: Time) {
        let [from, to] = [from, to].map(|it| (it.dir, it.name.clone()));
        let (others, request) = (self.others.lock().clone(), Request::Moved { from, to, time });
        for other in others {
            drop(timeout(client.timeout(), ask::<bool>(&other, &request)).await);
        }
    }
}

/// Nothing if that generation has ended. It has then left what it could not save to the cluster's marks, and to the spool's.
async fn ask<T: DeserializeOwned>(address: &str, request: &Request) -> io::Result<Option<T>> {
    let exchange = async {
        let mut stream = UnixStream::connect(address).await?;
        // Anybody can take the address once it is free.
        if stream.peer_cred()?.uid() != 0 {
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        send(&mut stream, request).await?;
        receive(&mut stream).await
    };
    use io::ErrorKind::{BrokenPipe, ConnectionRefused, ConnectionReset, UnexpectedEof};
    match exchange.await {
        Err(error)
            if matches!(
                error.kind(),
                ConnectionRefused | ConnectionReset | BrokenPipe | UnexpectedEof
            ) =>
        {
            Ok(None)
        }
        answer => answer.map(Some),
    }
}

async fn send(stream: &mut UnixStream, message: &impl Serialize) -> io::Result<()> {
    stream.write_all(&codec::encode(message)).await?;
    stream.shutdown().await
}

async fn receive<T: DeserializeOwned>(stream: &mut UnixStream) -> io::Result<T> {
    let mut bytes = Vec::new();
    if stream.take(MAX_MESSAGE_BYTES).read_to_end(&mut bytes).await? == 0 {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    codec::decode(&bytes).map_err(|error| io::Error::other(error.to_string()))
}

/// Answers the other generations.
pub async fn listen(
    fs: Arc<FileSystem>,
    listener: Option<UnixListener>,
    dispatchers: Arc<Dispatchers>,
) {
    let Some(listener) = listener else { return };
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            sleep(LOOK_EVERY).await;
            continue;
        };
        if stream.peer_cred().is_ok_and(|it| it.uid() == 0) {
            let answering = answer(fs.clone(), stream, dispatchers.clone());
            fs.client.env().spawn(async move { drop(answering.await) });
        }
    }
}

async fn answer(
    fs: Arc<FileSystem>,
    mut stream: UnixStream,
    dispatchers: Arc<Dispatchers>,
) -> io::Result<()> {
    match receive(&mut stream).await? {
        Request::Join { cluster, address } => {
            let answer = if cluster != fs.client.map().cluster {
                Err("it is a mount of another cluster".to_owned())
            } else if fs.draft_table.locks.are_local {
                Err("its locks are local, and the new mount would grant them again".to_owned())
            } else {
                let mut others = fs.generations.others.lock();
                let earlier = others.clone();
                others.push(address);
                fs.generations.has_successor.send_replace(true);
                Ok(earlier)
            };
            send(&mut stream, &answer).await
        }
        Request::Settle { thread, uid, dir, name } => {
            // The release of a job's output may be on its way.
            dispatchers.until_dispatched().await;
            let settled = fs.settle_for_other((thread, uid), &Place { dir, name }).await;
            send(&mut stream, &settled.map_err(|it| it.0)).await
        }
        Request::Moved { from, to, time } => {
            let [from, to] = [from, to].map(|(dir, name)| Place { dir, name });
            fs.follow_others_move((&from, &to), time).await;
            send(&mut stream, &true).await
        }
    }
}

/// Returns once the mount of `device` has been replaced, and nothing is left in it.
///
/// Linux cannot be asked: it would say so only by unmounting, which the mount on top forbids. A hold can move from one
/// process to another during a look, so it takes two in a row, and no request in between.
pub async fn until_deserted(fs: &FileSystem, device: &str, dispatchers: &Dispatchers) {
    let generations = &fs.generations;
    _ = generations.has_successor.subscribe().wait_for(|&it| it).await;
    let (holders, mut deserted_at) = (Arc::new(Holders::new(device)), None);
    loop {
        sleep(LOOK_EVERY).await;
        let (requests, own) = (dispatchers.count(), holders.clone());
        let is_in_use = fs.is_in_use() || generations.has_unseen_callers.load(SeqCst);
        let look = move || (own.is_covered(), is_in_use || own.are_any());
        let (is_covered, is_held) = fs.client.env().blocking(look).await;
        if is_covered {
            generations.is_replaced.send_replace(true);
        }
        let is_deserted = is_covered && !is_held && dispatchers.count() == requests;
        if is_deserted && deserted_at == Some(requests) {
            return;
        }
        deserted_at = is_deserted.then_some(requests);
    }
}
