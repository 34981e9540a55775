//! Asking one question for all the writes of a round.
//!
//! An answer is fresh enough only for those who came before the question left. So the first caller lets the others that are
//! ready to run join it, and then asks. Those who come later do not wait for that answer, and begin the next question.

use parking_lot::Mutex;
use tokio::sync::watch;

/// Has the way to the answer while its question has yet to leave.
pub struct SharedQuestion<T>(Mutex<Option<watch::Receiver<Option<T>>>>);

impl<T> Default for SharedQuestion<T> {
    fn default() -> SharedQuestion<T> {
        SharedQuestion(Mutex::new(None))
    }
}

impl<T: Clone> SharedQuestion<T> {
    /// The answer to `question`, or to another caller's that is first polled after this is.
    pub async fn ask(&self, question: impl Future<Output = T>) -> T {
        let joined = {
            let mut next = self.0.lock();
            // Its caller may have been dropped.
            next.clone().filter(|it| it.has_changed().is_ok()).ok_or_else(|| {
                let (answer, answered) = watch::channel(None);
                *next = Some(answered);
                answer
            })
        };
        match joined {
            Ok(mut answered) => {
                let answer =
                    answered.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
                match answer {
                    Some(answer) => answer,
                    None => question.await,
                }
            }
            Err(others) => {
                tokio::task::yield_now().await;
                self.0.lock().take();
                let answer = question.await;
                others.send_replace(Some(answer.clone()));
                answer
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn only_those_who_come_before_a_question_leaves_share_its_answer() {
    use std::time::Duration;

    use futures::FutureExt;
    use tokio::time::sleep;

    let shared = SharedQuestion::default();
    let ask = |number| shared.ask(sleep(Duration::from_millis(2)).map(move |()| number));
    let late = sleep(Duration::from_millis(1)).then(|()| ask(3));
    assert_eq!(futures::join!(ask(1), ask(2), late), (1, 1, 3));

    let (mut dropped, mut joined) = (Box::pin(ask(4)), Box::pin(ask(5)));
    assert_eq!([(&mut dropped).now_or_never(), (&mut joined).now_or_never()], [None; 2]);
    drop(dropped);
    assert_eq!(futures::join!(joined, ask(6)), (5, 6));
}
