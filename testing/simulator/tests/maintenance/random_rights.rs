//! Three users and root change a tree at random. None gets at closed bytes by history, restores, links, copies or snapshots.
//!
//! Root's listing after each step says what the tree is. The model works out from those what each old version belongs to.
//! Where the manual leaves that open, as for a link that was made after another was removed, it demands nothing.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_client::{Client, Excerpt, Listed, Onto, Snapshots, Time, User};
use tidewater_protocol::read::FileStat;
use tidewater_protocol::{Access, DirId, InodeNumber, Role};

use crate::quotas::Result;
use crate::random_past::{Dice, below, listing};
use crate::{EAST, WEST, run, shape};

const DIRS: [&str; 4] = ["/t/x", "/t/y", "/t/x/z", "/t"];
const STEPS: usize = 200;
const TEAM: u32 = 9;

/// The tree after one step.
#[derive(Default)]
struct Instant {
    time: Time,
    dirs: BTreeMap<String, (DirId, Access)>,
    files: BTreeMap<String, Version>,
}

#[derive(Clone)]
struct Version {
    stat: FileStat,
    place: (DirId, String),
    /// The files and the directories that it surely belongs to now.
    files: BTreeSet<u64>,
    dirs: BTreeSet<DirId>,
}

impl Instant {
    fn reaches(&self, user: &User, path: &str) -> bool {
        self.dirs
            .iter()
            .all(|(dir, it)| below(dir, path).is_none() || it.1.allows(user, Access::SEARCH))
    }

    fn reads(&self, user: &User, path: &str) -> bool {
        self.reaches(user, path)
            && self.files.get(path).is_some_and(|it| it.stat.access.allows(user, Access::READ))
    }

    fn names_of(&self, inode: u64) -> Vec<&String> {
        self.files
            .iter()
            .filter(|it| it.1.stat.inode() == InodeNumber(inode))
            .map(|it| it.0)
            .collect()
    }

    /// The path under which the file of `version` still has that one's name.
    fn path_of(&self, version: &Version) -> Option<String> {
        let is_it =
            |it: &Version| (&it.place, it.stat.inode()) == (&version.place, version.stat.inode());
        self.files.iter().find(|it| is_it(it.1)).map(|it| it.0.clone())
    }
}

struct Model {
    dice: Dice,
    /// By uid.
    clients: Vec<Client>,
    instants: Vec<Instant>,
    /// The last permissions of each file.
    last: BTreeMap<u64, Access>,
    /// The instants that they show, which are their names too.
    snapshots: Vec<usize>,
    /// How many reads were let through, and how many were stopped only by what had been closed since.
    counts: [usize; 2],
}

impl Model {
    fn draw(&self, count: usize) -> usize {
        self.dice.draw(count)
    }

    fn now(&self) -> &Instant {
        self.instants.last().unwrap()
    }

    fn draw_file(&self) -> String {
        format!("{}/{}", DIRS[self.draw(4)], self.draw(2))
    }

    /// Mostly one that was there `then`.
    fn draw_file_of(&self, then: &Instant) -> String {
        (0..6)
            .map(|_| self.draw_file())
            .find(|it| then.files.contains_key(it))
            .unwrap_or(self.draw_file())
    }

    fn versions(&mut self) -> impl Iterator<Item = &mut Version> {
        self.instants.iter_mut().flat_map(|it| it.files.values_mut())
    }

    async fn look(&mut self) {
        let root = &self.clients[0];
        let mut now = Instant { time: root.sync().await.unwrap(), ..Instant::default() };
        for (path, listed) in listing(root, "/t").await {
            let path = format!("/t{path}");
            match listed {
                Listed::Directory(id) => {
                    _ = now.dirs.insert(path, (id, root.stat(id).await.unwrap().access))
                }
                Listed::File(stat) => {
                    let (dir, name) = path.rsplit_once('/').unwrap();
                    let place = (now.dirs[dir].0, name.to_owned());
                    let (files, dirs) = ([stat.inode().0].into(), [place.0].into());
                    self.last.insert(stat.inode().0, stat.access);
                    now.files.insert(path, Version { stat, place, files, dirs });
                }
            }
        }
        self.instants.push(now);
        for client in &self.clients {
            client.sync().await.unwrap();
        }
    }

    /// Whether something that `version` belongs to is closed to `user` now.
    fn is_closed_since(&self, user: &User, version: &Version) -> bool {
        let now = self.now();
        if let Some(path) = now.path_of(version) {
            return !now.reads(user, &path);
        }
        let is_closed = |inode: &u64| {
            let (access, names) = (self.last[inode], now.names_of(*inode));
            let is_out_of_reach =
                !names.is_empty() && names.iter().all(|it| !now.reaches(user, it));
            !access.allows(user, Access::READ) || (is_out_of_reach && access.uid != user.uid)
        };
        version.files.iter().any(is_closed)
            || now
                .dirs
                .iter()
                .any(|(path, it)| version.dirs.contains(&it.0) && !now.reaches(user, path))
    }

    async fn step(&mut self) {
        let (root, client) = (self.clients[0].clone(), self.clients[self.draw(4)].clone());
        let (user, last) = (client.user(), self.instants.len() - 1);
        let (old, new, dir) =
            (&self.draw_file_of(self.now()), &self.draw_file(), DIRS[self.draw(3)]);
        let at = last - self.draw(30).min(last);
        let date = client.date_of(self.instants[at].time);
        let kind = self.draw(26);
        match kind {
            0..3 => _ = write(&client, new, Onto::Replace).await,
            3 => _ = write(&client, old, Onto::Append(None)).await,
            4 | 5 => _ = write(&client, old, Onto::Overwrite).await,
            6 | 7 => _ = client.rename(old, new).await,
            8 if client.link(old, new).await.is_ok() => {
                assert!(self.now().reads(user, old), "{user:?} linked {old}")
            }
            9 if copy(&client, old, new).await.is_ok() => {
                assert!(self.now().reads(user, old), "{user:?} copied {old}")
            }
            10 | 11 => _ = client.remove(old).await,
            12 => _ = root.rename(dir, DIRS[self.draw(3)]).await,
            13 | 14 => _ = client.make_dir_all(dir, 0o777).await,
            15..18 => _ = root.chmod(old, [0o600, 0o640, 0o644, 0o666][self.draw(4)]).await,
            18 => _ = root.chmod(dir, [0o700, 0o770, 0o777, 0o777][self.draw(4)]).await,
            19 => {
                let (path, uid) = ([old, dir][self.draw(2)], 1 + self.draw(3) as u32);
                _ = root.chown(path, Some(uid), Some([uid, TEAM][self.draw(2)])).await;
            }
            20 if Snapshots::of(&client).create("/t", last.to_string()).await.is_ok() => {
                assert!(user.is_root(), "{user:?} has made a snapshot of what is root's");
                self.snapshots.push(last);
            }
            21 => {
                if let Ok(Listed::File(file)) = client.restore(new).await.map(|it| it.value) {
                    let find = |it: &Instant| {
                        Some(
                            it.files
                                .iter()
                                .find(|it| it.1.stat.id.redacted() == file.id.redacted())?
                                .0
                                .clone(),
                        )
                    };
                    let origin =
                        (0..=last).rev().find_map(|at| Some((at, find(&self.instants[at])?)));
                    return self
                        .note_restore(
                            user,
                            Vec::from_iter(origin.map(|(at, old)| (at, old, new.clone()))),
                        )
                        .await;
                }
            }
            22 | 23 => {
                let path = self.draw_file_of(&self.instants[at]);
                if client.restore_as_of(&path, date).await.is_ok() {
                    return self.note_restore(user, vec![(at, path.clone(), path)]).await;
                }
            }
            24 => {
                _ = root.remove_all(dir).await;
                self.look().await;
                _ = client.restore_dir_as_of(dir, date).await;
                let paths = self.instants[at].files.keys().filter(|it| below(dir, it).is_some());
                self.note_restore(user, paths.map(|it| (at, it.clone(), it.clone())).collect())
                    .await;
                return self.note_restored_dirs(user, at, dir);
            }
            _ => {}
        }
        self.look().await;
    }

    /// `user` has restored what the paths had at those instants, to other paths, as far as they could.
    async fn note_restore(&mut self, user: &User, restored: Vec<(usize, String, String)>) {
        let mut judged = Vec::new();
        for (at, old, new) in restored {
            let version = self.instants[at].files[&old].clone();
            let is_closed = self.is_closed_since(user, &version);
            let was_open = self.instants[at].reads(user, &old);
            let (stays, replaced) = (
                self.now().path_of(&version).is_some(),
                self.now().files.get(&new).map(|it| it.stat),
            );
            judged.push((at, version, new, was_open && is_closed, stays, replaced));
        }
        self.look().await;
        let mut back = Vec::new();
        for (at, version, path, is_closed, stays, replaced) in judged {
            let Some(new) =
                self.now().files.get(&path).map(|it| it.stat).filter(|it| Some(*it) != replaced)
            else {
                continue;
            };
            assert!(
                !(is_closed && self.now().reads(user, &path)),
                "{user:?} has restored {path} of {at}"
            );
            let is_own = |it: &u64| self.last[it].uid == new.access.uid;
            if stays || !(user.is_root() || new.id.redacted() == version.stat.id.redacted()) {
                continue;
            }
            back.push((path.clone(), new.access.mode));
            for inode in &version.files {
                assert_eq!(
                    new.access.mode & !self.last[inode].mode,
                    0,
                    "{path} of {at} has a right back"
                );
            }
            let gone = version
                .files
                .iter()
                .copied()
                .filter(|it| is_own(it) && self.now().names_of(*it).is_empty());
            let gone: BTreeSet<_> = gone.collect();
            self.versions()
                .filter(|it| !it.files.is_disjoint(&gone))
                .for_each(|it| _ = it.files.insert(new.inode().0));
            for instant in self.instants[..=at].iter_mut().rev() {
                let Some(path) = instant.path_of(&version) else { break };
                instant.files.get_mut(&path).unwrap().files.insert(new.inode().0);
            }
        }
        let back: Vec<_> = back.into_iter().filter(|_| self.draw(2) == 0).collect();
        // A removed file may have gone on in what is back.
        let listed: BTreeSet<_> = self.now().files.values().map(|it| it.stat.inode().0).collect();
        self.versions().for_each(|it| it.files.retain(|it| listed.contains(it)));
        for (path, mode) in back {
            self.close_for_a_while(&path, mode).await;
        }
    }

    async fn close_for_a_while(&mut self, path: &str, mode: u16) {
        self.clients[0].chmod(path, 0o600).await.unwrap();
        self.look().await;
        for at in (0..self.instants.len()).rev().step_by(4).take(12) {
            self.read_all(at).await;
        }
        self.clients[0].chmod(path, mode).await.unwrap();
        self.look().await;
    }

    fn note_restored_dirs(&mut self, user: &User, at: usize, top: &str) {
        for (path, (old, _)) in self.instants[at].dirs.clone() {
            if let Some(&(new, _)) =
                self.now().dirs.get(&path).filter(|_| user.is_root() && below(top, &path).is_some())
            {
                self.versions()
                    .filter(|it| it.dirs.contains(&old))
                    .for_each(|it| _ = it.dirs.insert(new));
            }
        }
    }

    /// Has each user try to read each file of one instant.
    async fn read_all(&mut self, at: usize) {
        let then = &self.instants[at];
        for (client, (path, version)) in
            self.clients[1..].iter().flat_map(|it| then.files.iter().map(move |file| (it, file)))
        {
            let (user, was_open) = (client.user(), then.reads(client.user(), path));
            let is_gone = |(dir, it): (&String, &(DirId, _))| {
                self.now().dirs.get(dir).is_none_or(|now| now.0 != it.0)
            };
            let has_moved = then.dirs.iter().filter(|it| below(it.0, path).is_some()).any(is_gone);
            let is_closed = !was_open || self.is_closed_since(user, version);
            match client.at(then.time).get(path).await {
                Ok(_) => {
                    assert!(!is_closed, "{user:?} reads {path} of {at}");
                    self.counts[0] += 1;
                }
                Err(error) => {
                    assert!(
                        is_closed
                            || self.now().path_of(version).as_ref() != Some(path)
                            || has_moved,
                        "{user:?}, {path} of {at}: {error}"
                    );
                    self.counts[1] += usize::from(was_open && is_closed);
                }
            }
            if self.snapshots.contains(&at) {
                let kept =
                    client.get(format!("/.snapshots/{at}{}", below("/t", path).unwrap())).await;
                assert_eq!(kept.is_ok(), was_open, "{user:?}, {path} in snapshot {at}");
            }
        }
    }
}

async fn write(client: &Client, path: &str, onto: Onto) -> Result {
    let mut writer = client.writer(path, onto).await?;
    writer.set_mode(0o666).write(vec![7; [10, 2000][client.env().random() as usize % 2]]).await?;
    writer.close().await.map(drop)
}

/// A copy that shares the stored bytes.
async fn copy(client: &Client, from: &str, to: &str) -> Result {
    let mut writer = client.writer(to, Onto::Replace).await?;
    writer.join(&[Excerpt::whole(client.lookup(from).await?)]).await?;
    writer.close().await.map(drop)
}

#[test]
fn no_user_finds_a_way_to_closed_bytes() {
    run(0..4, shape(2, 3), async |shelf| {
        let (instants, last, snapshots, counts) = Default::default();
        let (dice, clients) = (Dice::new(shelf.world.seed()), vec![shelf.client(EAST).clone()]);
        let mut model = Model { dice, clients, instants, last, snapshots, counts };
        for (uid, region, groups) in
            [(1, EAST, vec![TEAM]), (2, WEST, vec![TEAM]), (3, EAST, vec![])]
        {
            let user = User { uid, gid: uid, groups };
            let caller = shelf.cluster.caller_as(region, Role::User(user.clone())).await?;
            model.clients.push(caller.client.as_user(user));
        }
        model.clients[0].make_dir("/t", 0o777).await.unwrap();
        for (client, dir) in model.clients[1..].iter().zip(DIRS) {
            client.make_dir_all(dir, 0o777).await.unwrap();
            write(client, &format!("{dir}/0"), Onto::Nothing).await.unwrap();
        }
        model.look().await;
        for _ in 0..STEPS {
            Box::pin(model.step()).await;
            let last = model.instants.len() - 1;
            model.read_all(last - model.draw(30).min(last)).await;
        }
        for at in 0..model.instants.len() {
            model.read_all(at).await;
        }
        assert!(model.counts.iter().all(|&it| it > 0), "too little was tried: {:?}", model.counts);
        Ok(())
    });
}
