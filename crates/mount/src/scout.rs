//! Answers all the lookups of one system call with one request to the cluster.
//!
//! The kernel asks for a path one name at a time, and does not say whether another will follow. But
//! the caller waits meanwhile, so its path can be read from its memory. At the first lookup the *scout*
//! traces the rest of that path, and keeps the answers as the thread's *trail*.
//!
//! The trace was true at some moment of the call, so it is as good as asking then, however long anyone
//! is paused. It must only never outlive the call. So each step is used once, in the kernel's order,
//! by a thread that is still in a call with the same arguments and has asked for nothing else since.
//! Whatever does not fit ends the trail, and the cluster is asked again.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use tidewater_client::{Client, DirId, Found, FsError, Id, Name, Time, Timed, Trace};
use tidewater_protocol::Entry;

use crate::caller::Caller;
use crate::changes::{Asked, Changes};
use crate::inodes::Place;
use crate::procfs::{Pid, SystemCall, WritingCall};

/// If a trace takes longer, each name is asked for in turn, so an error comes at the right one.
const TIMEOUT: Duration = Duration::from_secs(1);

/// How long to wait for a path that would only save time. The kernel may have its directory locked meanwhile.
const PATH_TIMEOUT: Duration = Duration::from_millis(250);

/// When the trail of a walk that was cut short is cleared away. No answer depends on it.
const LIFETIME: Duration = Duration::from_secs(10);

/// What a lookup finds.
pub type Answer = Result<Timed<Found>, FsError>;

pub struct PathPrefetcher {
    trails: Mutex<HashMap<Pid, Trail>>,
    /// Whether the memory of callers may be read.
    pub is_on: bool,
}

/// The lookups that a thread's system call has yet to make, with their answers.
pub struct Trail {
    call: Arc<SystemCall>,
    /// Acts for the caller.
    client: Client,
    steps: VecDeque<(Place, Answer)>,
    pub asked: Asked,
    /// Whether the region has caught up with the primary during the call. Its one step is then out of date.
    pub has_caught_up: bool,
}

impl PathPrefetcher {
    pub fn new(is_on: bool) -> PathPrefetcher {
        PathPrefetcher { trails: Mutex::default(), is_on }
    }

    /// Takes away a thread's trail, because it has made another request.
    pub fn take(&self, thread: Pid) -> Option<Trail> {
        self.trails.lock().remove(&thread)
    }

    pub fn drop_old(&self) {
        self.trails.lock().retain(|_, trail| trail.asked.at.elapsed() < LIFETIME);
    }

    /// Takes the caller's trail, if its lookup at `place` is the next step, or a later one where the kernel `keeps_names`. The
    /// caller then acts with the groups that were read for the first.
    pub async fn resume(&self, caller: &Caller, place: &Place, keeps_names: bool) -> Option<Trail> {
        let mut trail = self.take(caller.thread)?;
        let skipped = trail.steps.iter().position(|(next, _)| next == place)?;
        trail.steps.drain(..skipped);
        let goes_on = (skipped == 0 || keeps_names)
            && self.call_of(caller).await.is_some_and(|call| call == trail.call)
            && caller.go_on_with(&trail.client);
        goes_on.then_some(trail)
    }

    /// Ends a thread's trail before the first step that does not `fit`.
    pub fn cut(&self, thread: Pid, fits: impl Fn(&Place, &Answer, Asked) -> bool) {
        let Some(mut trail) = self.take(thread) else { return };
        let fitting = trail.steps.iter().take_while(|it| fits(&it.0, &it.1, trail.asked)).count();
        trail.steps.truncate(fitting);
        self.leave(thread, trail);
    }

    /// The call that a thread's trail is for, and its client, if the trace has been let into that directory.
    pub fn passes(&self, thread: Pid, dir: Id) -> Option<(Arc<SystemCall>, Client)> {
        let trails = self.trails.lock();
        let trail = trails.get(&thread)?;
        let (_, answer) = trail.steps.iter().find(|it| Id::Directory(it.0.dir) == dir)?;
        let is_let_in = matches!(answer, Ok(_) | Err(FsError::NotFound));
        is_let_in.then(|| (trail.call.clone(), trail.client.clone()))
    }

    /// Whether all that is left of a thread's trail is a name that is free in `dir`.
    pub fn ends_with_absence(&self, thread: Pid, dir: DirId) -> bool {
        let is_absence = |(place, answer): &(Place, Answer)| {
            place.dir == dir && matches!(answer, Err(FsError::NotFound))
        };
        self.trails.lock().get(&thread).is_some_and(|it| it.steps.iter().all(is_absence))
    }

    pub fn note_caught_up(&self, thread: Pid, now: Asked) {
        self.trails
            .lock()
            .entry(thread)
            .and_modify(|it| (it.has_caught_up, it.asked) = (true, now));
    }

    fn leave(&self, thread: Pid, trail: Trail) {
        if !trail.steps.is_empty() {
            self.trails.lock().insert(thread, trail);
        }
    }

    /// Answers a lookup from the `trail` that it has [resumed](Self::resume), or from a new one, unless it must be made alone.
    pub async fn answer(
        &self,
        caller: &Caller,
        trail: Option<Trail>,
        place: &Place,
        changes: &Changes,
    ) -> Option<Answer> {
        let mut trail = match trail {
            Some(trail) => trail,
            None => Box::pin(self.trace(caller, place, Asked::now(changes))).await?,
        };
        let ((_, answer), asked) = (trail.steps.pop_front()?, trail.asked);
        // The kernel knows of its own changes, and would take an older answer for a newer change.
        if changes.may_include(place, asked.stamp) {
            return None;
        }
        if answer.is_ok() {
            self.leave(caller.thread, trail);
        }
        Some(answer)
    }

    /// The system call that the caller is in, if that can be read now.
    pub async fn call_of(&self, caller: &Caller) -> Option<Arc<SystemCall>> {
        self.is_on.then(|| caller.window())??.call_within(PATH_TIMEOUT).await
    }

    /// The caller's system call, if that is seen to write by a path. An answer rests on this, so it waits longer.
    pub async fn writing_call_of(&self, caller: &Caller) -> Option<WritingCall> {
        let window = self.is_on.then(|| caller.window())??;
        window.may_be_writing().await.then_some(window)?.call_within(TIMEOUT).await?.if_writing()
    }

    async fn trace(&self, caller: &Caller, from: &Place, asked: Asked) -> Option<Trail> {
        let call = self.call_of(caller).await?;
        let routes = routes(&call.paths, from.name.as_bytes());
        if routes.iter().all(|names| names.len() == 1) || caller.has_unknown_groups() != Ok(false) {
            return None;
        }
        let client = caller.client().with_timeout(TIMEOUT);
        let walks = in_time_order(routes.len(), |n| walk(&client, from, &routes[n])).await.ok()?;
        let steps = in_order(walks.into_iter().zip(routes.iter().map(Vec::len)));
        Some(Trail { call, client: caller.client().clone(), steps, asked, has_caught_up: false })
    }
}

/// The names that the kernel will look up from `first` on, for each path that gets there the same way.
/// If a name comes twice, the later one is the guess that leaves no steps over.
fn routes<'a>(paths: &'a [Vec<u8>], first: &[u8]) -> Vec<Vec<&'a [u8]>> {
    let names = |path: &'a Vec<u8>| path.split(|&byte| byte == b'/').collect::<Vec<_>>();
    let mut paths = paths.iter().map(names).skip_while(|path| !path.contains(&first)).peekable();
    let way = |path: &Vec<&'a [u8]>| {
        path.iter().rposition(|&name| name == first).map(|start| path[..=start].to_vec())
    };
    let Some(way) = paths.peek().and_then(way) else { return Vec::new() };
    let route = |path: Vec<&'a [u8]>| {
        let rest = path.into_iter().skip(way.len() - 1).take_while(|&name| name != b"..");
        rest.filter(|&name| !matches!(name, b"" | b".")).collect()
    };
    paths.filter(|path| path.starts_with(&way)).map(route).collect()
}

/// The lookups of one walk, and from when until when its directories are known to have had those names.
struct Walk<T> {
    steps: T,
    since: Time,
    until: Time,
}

/// Makes `count` walks at once. The kernel resolves a rename's source before its target, so a walk is made
/// again if its path may have ceased to exist before the previous walk's began to.
async fn in_time_order<T, F: Future<Output = tidewater_client::Result<Walk<T>>>>(
    count: usize,
    walk: impl Fn(usize) -> F,
) -> tidewater_client::Result<Vec<T>> {
    let mut walks = try_join_all((0..count).map(&walk)).await?;
    for n in 1..count {
        if walks[n].until < walks[n - 1].since {
            walks[n] = walk(n).await?;
        }
    }
    Ok(walks.into_iter().map(|walk| walk.steps).collect())
}

/// The lookups along one route, as far as it leads.
async fn walk(
    client: &Client,
    from: &Place,
    names: &[&[u8]],
) -> tidewater_client::Result<Walk<Vec<(Place, Answer)>>> {
    let Trace { dirs, end, time, since } = client.trace((from.dir, names.join(&b'/'))).await?;
    // When a directory got its name is left for the lookup that ends there to find out.
    let passed = dirs.iter().map(|&dir| {
        Ok(Found { since: Time::ZERO, ctime: Default::default(), entry: Entry::Directory(dir) })
    });
    let answers = passed.chain([end]).map(|found| found.map(|value| Timed { time, value }));
    let places = [&from.dir].into_iter().chain(&dirs).zip(names);
    let step = |((&dir, &name), answer)| Ok((Place { dir, name: Name::new(name)? }, answer));
    let steps = places.zip(answers).map(step).collect::<tidewater_client::Result<_>>()?;
    Ok(Walk { steps, since, until: time.max(since) })
}

/// A rename walks to both directories before it looks up either last name. Each walk comes with the
/// length of its route. Nothing is known beyond one that fell short.
fn in_order<T>(walks: impl Iterator<Item = (Vec<T>, usize)>) -> VecDeque<T> {
    let (mut steps, mut last_steps) = (VecDeque::new(), Vec::new());
    for (mut walk, len) in walks {
        if walk.len() < len {
            steps.extend(walk);
            return steps;
        }
        last_steps.extend(walk.pop());
        steps.extend(walk);
    }
    steps.extend(last_steps);
    steps
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_route_is_the_rest_of_each_path_that_comes_the_same_way() {
        let check = |paths: &[&str], wanted: &[&str]| {
            let paths: Vec<_> = paths.iter().map(|path| path.as_bytes().to_vec()).collect();
            let text = |names: &Vec<&[u8]>| String::from_utf8(names.join(&b'/')).unwrap();
            assert_eq!(routes(&paths, b"a").iter().map(text).collect::<Vec<_>>(), wanted);
        };
        check(&["/mnt/a//b/./c/"], &["a/b/c"]);
        check(&["/mnt/a/b/../c"], &["a/b"]);
        check(&["/mnt/a/b/a/c"], &["a/c"]);
        check(&["/mnt/link/b"], &[]);
        check(&["/mnt/a/f", "/mnt/a/b/g"], &["a/f", "a/b/g"]);
        check(&["/mnt/a/f", "/tmp/a/g"], &["a/f"]);
        check(&["f", "/mnt/a/g"], &["a/g"]);
    }

    /// `rename("B/d/f", "A/d/f")`, while another mount moves `A/d` to `B/d` at time 2.
    #[tokio::test(start_paused = true)]
    async fn a_target_is_never_resolved_before_its_source() {
        let began = tokio::time::Instant::now();
        let exists = |route: usize| async move {
            tokio::time::sleep(Duration::from_secs([3, 1][route])).await;
            let now = began.elapsed().as_secs();
            let (steps, since) = ([now >= 2, now < 2][route], Time(if now < 2 { 0 } else { 2 }));
            Ok(Walk { steps, since, until: Time(now) })
        };
        assert_eq!(in_time_order(2, exists).await, Ok(vec![true, false]));
    }

    #[test]
    fn the_last_names_of_a_rename_come_last() {
        let check = |target: &[u8], wanted: &[u8]| {
            let walks = [(b"abf".to_vec(), 3), (target.to_vec(), 3)];
            assert_eq!(in_order(walks.into_iter()), wanted);
        };
        check(b"acg", b"abacfg");
        check(b"ac", b"abac");
    }
}
