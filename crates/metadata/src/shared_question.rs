//! Asking one question for many callers, such as all the writes of a round.
//!
//! An answer is fresh enough only for those who came before the question left. So the first caller lets the others that are
//! ready to run join it, and then asks. Those who come later do not wait for that answer, and begin the next question. Only so
//! many questions are under way at once, so however slow the answers get, more callers cost whoever answers nothing.

use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};

pub struct SharedQuestion<T> {
    /// The way to the answer, while its question has yet to leave.
    next: Mutex<Option<watch::Receiver<Option<T>>>>,
    turns: Semaphore,
}

impl<T: Clone> SharedQuestion<T> {
    pub fn new(at_once: usize) -> SharedQuestion<T> {
        SharedQuestion { next: Mutex::new(None), turns: Semaphore::new(at_once) }
    }

    /// The answer to `question`, or to another caller's that is first polled after this is.
    pub async fn ask(&self, question: impl Future<Output = T>) -> T {
        let others = loop {
            match self.join() {
                Ok(mut answered) => {
                    let answer = answered.wait_for(Option::is_some).await;
                    if let Some(answer) = answer.ok().and_then(|it| it.clone()) {
                        return answer;
                    }
                }
                Err(others) => break others,
            }
        };
        tokio::task::yield_now().await;
        let _turn = self.turns.acquire().await;
        self.next.lock().take();
        let answer = question.await;
        others.send_replace(Some(answer.clone()));
        answer
    }

    /// Fails if the caller must ask the next question itself, as when the one who was to has been dropped.
    fn join(&self) -> Result<watch::Receiver<Option<T>>, watch::Sender<Option<T>>> {
        let mut next = self.next.lock();
        next.clone().filter(|it| it.has_changed().is_ok()).ok_or_else(|| {
            let (answer, answered) = watch::channel(None);
            *next = Some(answered);
            answer
        })
    }
}

#[tokio::test(start_paused = true)]
async fn only_those_who_come_before_a_question_leaves_share_its_answer() {
    use std::time::Duration;

    use futures::FutureExt;
    use tokio::time::sleep;

    let shared = SharedQuestion::new(2);
    let ask = |number| shared.ask(sleep(Duration::from_millis(2)).map(move |()| number));
    let late = sleep(Duration::from_millis(1)).then(|()| ask(3));
    assert_eq!(futures::join!(ask(1), ask(2), late), (1, 1, 3));

    let (mut dropped, mut joined) = (Box::pin(ask(4)), Box::pin(ask(5)));
    assert_eq!([(&mut dropped).now_or_never(), (&mut joined).now_or_never()], [None; 2]);
    drop(dropped);
    assert_eq!(futures::join!(joined, ask(6)), (5, 5));

    // Two are under way by the time that the third comes, so the fourth can still join that.
    let slow = |number| shared.ask(sleep(Duration::from_millis(10)).map(move |()| number));
    let at = |ms| sleep(Duration::from_millis(ms)).then(move |()| slow(ms));
    assert_eq!(futures::join!(at(1), at(2), at(3), at(4)), (1, 2, 3, 3));
}
