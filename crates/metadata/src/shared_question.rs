//! Asking one question for all who need its answer.
//!
//! An answer is fresh enough only for those who came before the question left. Those who come later share the next question, which
//! leaves when the last has ended. So however many callers there are, and however slow the answers get, one question is under way.

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

pub struct SharedQuestion<T> {
    /// The way to those who wait for a question that has yet to leave.
    next: Mutex<Option<watch::Sender<Option<T>>>>,
    is_wanted: Notify,
}

impl<T> Default for SharedQuestion<T> {
    fn default() -> SharedQuestion<T> {
        SharedQuestion { next: Mutex::new(None), is_wanted: Notify::new() }
    }
}

impl<T: Clone> SharedQuestion<T> {
    /// The answer to a question that leaves after this is first polled.
    pub async fn ask(&self) -> T {
        let mut answer = self.next.lock().get_or_insert_default().subscribe();
        self.is_wanted.notify_one();
        match answer.wait_for(Option::is_some).await.ok().and_then(|it| it.clone()) {
            Some(answer) => answer,
            // The server is shutting down.
            None => std::future::pending().await,
        }
    }

    /// Asks `question` whenever anyone waits. It needs a task of its own, so that no caller's timeout or turn holds up the others.
    pub async fn serve<F: Future<Output = T>>(&self, question: impl Fn() -> F) {
        loop {
            self.is_wanted.notified().await;
            // Those that are ready to run, such as the other writes of a round, join the first.
            tokio::task::yield_now().await;
            let callers = self.next.lock().take();
            if let Some(callers) = callers.filter(|it| !it.is_closed()) {
                callers.send_replace(Some(question().await));
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn one_question_is_under_way_and_serves_only_those_who_came_before_it_left() {
    use std::cell::Cell;
    use std::time::Duration;

    use futures::FutureExt;
    use tokio::time::{Instant, sleep};

    let (shared, asked, began) = (SharedQuestion::default(), Cell::new(0), Instant::now());
    let after = |ms| sleep(Duration::from_millis(ms));
    let question = || {
        asked.set(asked.get() + 1);
        let left_ms = began.elapsed().as_millis();
        after(10).map(move |()| left_ms)
    };
    let ask_at = |ms| after(ms).then(|()| shared.ask());
    let callers = async {
        let answers = futures::join!(ask_at(0), ask_at(0), ask_at(1), ask_at(9), ask_at(11));
        assert_eq!(answers, (0, 0, 10, 10, 20));
        assert_eq!(shared.ask().now_or_never(), None);
        after(50).await;
        assert_eq!(asked.get(), 3, "nothing is asked for a caller who has left");
    };
    tokio::select! {
        () = shared.serve(question) => {}
        () = callers => {}
    }
}
