//! Lets a thread that serves the kernel read a caller's memory itself, although the caller can make that wait for ever.
//!
//! A hand-over to another thread costs many times as much as the read. So the thread leaves its request at a *post* while
//! it reads. If it is not back soon, the request goes on without it. There are fewer posts than threads, so stalled reads
//! never take them all.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// How long a request waits at its post. The kernel may have its directory locked. A guess.
const TIMEOUT: Duration = Duration::from_millis(100);

pub struct Lookout<R>(Box<[Mutex<Post<R>>]>);

enum Post<R> {
    Free,
    Waiting(R, Instant),
    /// Its request has gone on.
    Stalled,
}

impl<R> Lookout<R> {
    pub fn new(posts: usize) -> Lookout<R> {
        Lookout((0..posts).map(|_| Mutex::new(Post::Free)).collect())
    }

    /// Runs `read` if a post is free, and gives `request` back unless that has gone on meanwhile.
    pub fn read_for(&self, request: R, read: impl FnOnce()) -> Option<R> {
        let mut posts = self.0.iter().map(|post| (post, post.lock()));
        let Some((post, mut state)) = posts.find(|(_, state)| matches!(**state, Post::Free)) else {
            return Some(request);
        };
        *state = Post::Waiting(request, Instant::now());
        drop(state);
        read();
        post.lock().replace(Post::Free)
    }

    /// Takes the requests that have waited too long by `now`.
    pub fn take_overdue(&self, now: Instant) -> impl Iterator<Item = R> {
        self.0.iter().map(Mutex::lock).filter_map(move |mut post| match *post {
            Post::Waiting(_, since) if now - since >= TIMEOUT => post.replace(Post::Stalled),
            _ => None,
        })
    }
}

impl<R> Post<R> {
    fn replace(&mut self, next: Post<R>) -> Option<R> {
        match std::mem::replace(self, next) {
            Post::Waiting(request, _) => Some(request),
            Post::Free | Post::Stalled => None,
        }
    }
}

#[test]
fn a_request_goes_on_once_and_a_stalled_read_keeps_its_post() {
    let lookout = Lookout::new(1);
    let overdue = |now| lookout.take_overdue(now).collect::<Vec<_>>();
    let began = Instant::now();
    assert_eq!(lookout.read_for("quick", || assert!(overdue(began).is_empty())), Some("quick"));
    let stall = || {
        assert_eq!(overdue(Instant::now() + TIMEOUT), ["stalled"]);
        assert!(overdue(Instant::now() + TIMEOUT).is_empty());
        assert_eq!(lookout.read_for("next", || panic!("no post is free")), Some("next"));
    };
    assert_eq!(lookout.read_for("stalled", stall), None);
    let mut has_read = false;
    assert_eq!(lookout.read_for("later", || has_read = true), Some("later"));
    assert!(has_read);
}
