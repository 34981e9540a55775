//! The rules for close as a table, with made-up processes.
//!
//! A script is a list of steps, each a process and what it does. Process `s` is a shell, `w` is a child of `a`, and all
//! others are the shell's. A step that is judged has its outcome after a `=`, unless that is [`Decision::Wait`].

use std::time::Duration;

use parking_lot::Mutex;

use super::*;
use crate::procfs::{Activity, Traffic, Window};

const SHELL: Pid = b's' as Pid;

#[derive(Default)]
struct Table(Mutex<HashMap<Pid, Process>>);

#[derive(Clone, Copy)]
struct Process {
    life: Life,
    has_succeeded: bool,
    fatal_signal: Option<i32>,
    /// Set while it sleeps: how many steps it had taken by then.
    asleep_after: Option<u64>,
    /// How many more looks find it awake before that, and how much processor time it uses between two.
    awake: (u32, Duration),
    has_siblings: bool,
    is_unreadable: bool,
    /// Nothing if they cannot be seen.
    descriptors: Option<u32>,
    has_it_as_stderr: bool,
}

const NEW: Process = Process {
    life: Life::Running,
    has_succeeded: false,
    fatal_signal: None,
    asleep_after: None,
    awake: (0, Duration::ZERO),
    has_siblings: false,
    is_unreadable: false,
    descriptors: Some(0),
    has_it_as_stderr: false,
};

impl Processes for Table {
    fn thread(&self, id: Pid) -> Option<Thread> {
        let Process { life, has_succeeded, fatal_signal, has_siblings, is_unreadable, .. } =
            *self.0.lock().get(&id)?;
        let parent = match id as u8 {
            b's' => 0,
            b'w' => b'a'.into(),
            _ => SHELL,
        };
        let (groups, is_ring_worker, is_in_exec) = Default::default();
        let thread = Thread {
            id,
            process: id,
            parent,
            groups,
            life,
            has_succeeded,
            fatal_signal,
            has_siblings,
            is_ring_worker,
            is_in_exec,
        };
        (!is_unreadable).then_some(thread)
    }

    fn is_in(&self, thread: Pid, process: Pid) -> bool {
        thread == process
    }

    fn can_trace(&self, thread: Pid) -> bool {
        self.0.lock()[&thread].descriptors.is_some()
    }

    fn has_open(&self, thread: Pid, _: Numbers, _: &[Mode]) -> Option<bool> {
        self.0.lock().get(&thread)?.descriptors.map(|count| count > 0)
    }

    fn is_stderr(&self, process: Pid, _: Numbers) -> bool {
        self.0.lock()[&process].has_it_as_stderr
    }

    fn sleeps_elsewhere(&self, _: Pid) -> bool {
        false
    }

    fn activity(&self, process: Pid) -> Option<Activity> {
        let mut table = self.0.lock();
        let Process { asleep_after, awake: (looks, each), .. } = table.get_mut(&process)?;
        let processor_time = Duration::from_secs((*asleep_after)?) - *each * *looks;
        let is_asleep = std::mem::replace(looks, looks.saturating_sub(1)) == 0;
        Some(Activity { is_asleep, processor_time })
    }

    fn is_filter(&self, _: Pid) -> bool {
        false
    }

    fn traffic(&self, _: Pid) -> Option<Traffic> {
        None
    }

    fn window(&self, _: Pid) -> Option<Window> {
        None
    }
}

#[track_caller]
fn check(script: &str) {
    let table = Arc::new(Table::default());
    let (mut writers, mut is_dirty) = (Writers::new(table.clone(), [0; 2], 0), false);
    table.0.lock().insert(SHELL, NEW);
    for (number, step) in (0..).zip(script.split(", ")) {
        let (action, expected) = step.split_once(" = ").unwrap_or((step, "Wait"));
        let (id, verb) = (Pid::from(action.as_bytes()[0]), &action[2..]);
        let mut process = *table.0.lock().entry(id).or_insert(NEW);
        // An open gives its descriptor only afterwards.
        let admitted = match verb {
            "opens" => writers.opened_by(id, libc::O_RDWR | libc::O_TRUNC),
            "appends" => writers.opened_by(id, libc::O_RDWR | libc::O_APPEND),
            "updates" => writers.opened_by(id, libc::O_RDWR),
            "writes" => {
                writers.job_to_watch(id).into_iter().for_each(|job| writers.note_sleeping(job));
                writers.written_by(id, false)
            }
            _ => Ok(()),
        };
        match verb {
            "opens" | "appends" | "updates" | "dups" | "inherits" => {
                process.descriptors = process.descriptors.map(|count| count + 1);
            }
            "closes" => process.descriptors = process.descriptors.map(|count| count - 1),
            "hides" => process.descriptors = None,
            "has threads" => process.has_siblings = true,
            "is unreadable" => process.is_unreadable = true,
            "is readable" => process.is_unreadable = false,
            "redirects stderr" => process.has_it_as_stderr = true,
            "exits" => (process.life, process.has_succeeded) = (Life::Exited, true),
            "fails" => process.life = Life::Exited,
            "is killed" => process.life = Life::KilledProgram,
            "is killed as a copy" => process.life = Life::KilledCopy,
            "sleeps" => process.asleep_after = Some(number),
            "gets SIGKILL" => process.fatal_signal = Some(libc::SIGKILL),
            "gets SIGTERM" => process.fatal_signal = Some(libc::SIGTERM),
            "gets SIGSEGV" => process.fatal_signal = Some(libc::SIGSEGV),
            "chmods" => writers.deferred_by(id),
            "writes" | "syncs" | "waits" | "is last" => {}
            _ => panic!("no such step: {step}"),
        }
        table.0.lock().insert(id, process);
        let decision = match verb {
            _ if admitted.is_err() => Decision::Unseen,
            "closes" | "exits" | "fails" | "is killed" | "is killed as a copy" => {
                writers.flushed_by(id, libc::O_RDWR, is_dirty)
            }
            "syncs" if is_dirty => writers.synced_by(id),
            "is last" if is_dirty => writers.released(),
            "waits" if writers.is_log() && is_dirty => Decision::Save,
            _ => Decision::Wait,
        };
        assert_eq!(format!("{decision:?}"), expected, "at `{step}` in `{script}`");
        is_dirty |= matches!(verb, "opens" | "writes") && admitted.is_ok();
        if decision == Decision::Save {
            is_dirty = false;
            writers.start_afresh();
        }
    }
}

#[test]
fn a_close_saves_for_a_process_that_has_written_or_is_done_with_what_it_opened() {
    // echo a > f
    check("s opens, s dups, s closes, s writes, s closes = Save");
    // : > f
    check("s opens, s dups, s closes, s closes = Save");
    // { a; b; } > f
    check("s opens, a writes, a exits = Save, b writes, b exits = Save, s closes");
    // mkstemp, and then open by name
    check("a opens, a opens, a writes, a closes = Save, a is killed");
    // Popen(stdout=f)
    check("s opens, a inherits, s closes = Save, a writes, a exits = Save");
    check("a opens, a exits = Save");
    check("a opens, a writes, a syncs = Save, a closes");
    check("a updates, a closes");
}

#[test]
fn a_child_that_only_inherited_the_file_saves_nothing() {
    check("s opens, s writes, a inherits, a closes, b inherits, b exits, s closes = Save");
    check("s opens, s writes, a inherits, s closes = Save, a exits");
}

#[test]
fn death_by_a_signal_saves_nothing() {
    check("a opens, a is killed, a is last = Cancel");
    check("a opens, a writes, a syncs = Save, a writes, a is killed, a is last = Cancel");
    check("s opens, a writes, a is killed as a copy, s syncs = Cancel, s closes = Cancel");
    check("s opens, a inherits, a is killed, s closes = Cancel");
}

#[test]
fn a_death_disturbs_no_other_writer() {
    check("s opens, s writes, a writes, a is killed, s closes = Save");
    check("s opens, a writes, a is killed, b writes, b exits = Save, s closes");
    check("s opens, s writes, s syncs = Save, a opens, a writes, a is killed, s closes");
    check("s opens, s writes, s syncs = Save, a opens, a is killed, s chmods, s closes = Cancel");
    check("s opens, a inherits, a writes, b opens, b is killed, a closes = Save");
    check("s opens, a writes, a exits = Save, b inherits, b is killed, s closes");
    // A worker of a pool is ended.
    check("s opens, a inherits, a is killed as a copy, s closes = Save");
}

#[test]
fn a_log_is_saved_as_it_grows_and_when_a_writer_is_killed() {
    check("a appends, a writes, a waits = Save, a waits, a writes, a is killed = Save");
    check("s opens, a redirects stderr, a writes, a is killed = Save, s closes");
    check("a opens, a writes, a waits, a redirects stderr, a waits = Save");
    check("s opens, s writes, s redirects stderr, a inherits, a is killed = Save");
}

#[test]
fn a_truncation_is_a_change_like_any_other() {
    check("a updates, a opens, a closes = Save");
    check("s updates, a inherits, a opens, a closes = Save");
    check(
        "s updates, s writes, s syncs = Save, s opens, a inherits, a is killed, s syncs = Cancel",
    );
    // What the shell wrote before its truncation does not make it answer for half of the next output.
    check("s opens, s writes, s closes = Save, s opens, a writes, a is killed, s closes = Cancel");
    check("s updates, s writes, s syncs = Save, s opens, a updates, a is killed, s syncs = Cancel");
}

#[test]
fn a_job_that_ends_well_answers_for_the_workers_that_it_has_ended() {
    check("a opens, w writes, w is killed as a copy, a exits = Save");
    check("a opens, w inherits, w is killed, a exits = Save");
    check("a opens, a writes, a syncs = Save, w writes, w is killed, a closes = Save");
    // dash opens the file for the job.
    check("s opens, a inherits, w writes, w is killed, a exits = Save, s closes");
    check("s opens, a inherits, w inherits, w is killed, a exits, s closes = Save");

    check("a opens, w writes, w is killed, a fails = Cancel");
    check("s opens, a inherits, w writes, w is killed, a fails, s closes = Cancel");
    check("s opens, a inherits, w writes, w is killed, b inherits, b exits, s closes = Cancel");
    check("a updates, w opens, w writes, w is killed, a exits = Cancel");
    check("s opens, s writes, a inherits, w writes, w is killed, a exits, s is killed");
    check("a opens, w writes, w is killed, a syncs = Cancel, a exits = Cancel");
}

#[test]
fn a_job_does_not_answer_for_a_step_that_it_cannot_have_ended() {
    check("a opens, a sleeps, w writes, w gets SIGKILL, w is killed, a exits = Cancel");
    check("a opens, w writes, w gets SIGSEGV, w is killed as a copy, a exits = Cancel");
    check(
        "s opens, s sleeps, a sleeps, w writes, w gets SIGKILL, w is killed, a exits, s closes = Cancel",
    );

    check("a opens, a sleeps, w writes, a sleeps, w gets SIGKILL, w is killed, a exits = Save");
    check("a opens, w writes, w gets SIGKILL, w is killed, a exits = Save");
    check("a opens, a sleeps, w writes, w gets SIGTERM, w is killed, a exits = Save");
    check("a opens, w inherits, w gets SIGSEGV, w is killed, a exits = Save");
    check(
        "s opens, s sleeps, a sleeps, w writes, s sleeps, w gets SIGKILL, w is killed, a exits = Save",
    );
}

#[test]
fn one_crash_does_not_cost_the_output_of_the_workers_that_the_job_has_ended() {
    let (crashes, is_ended) = ("a gets SIGSEGV, a is killed", "b gets SIGTERM, b is killed");
    check(&format!("s opens, a writes, b writes, {crashes}, {is_ended}, s exits = Save"));
    check(&format!("s opens, a writes, b writes, {is_ended}, {crashes}, s exits = Save"));
    check(&format!("s opens, a writes, {crashes}, {is_ended}, s exits = Cancel"));
    check(&format!("s opens, a writes, {is_ended}, {crashes}, s exits = Cancel"));
    check(&format!(
        "s opens, a writes, b writes, {crashes}, b gets SIGSEGV, b is killed, s exits = Cancel"
    ));
}

#[tokio::test(start_paused = true)]
async fn a_step_that_writes_early_waits_for_its_job_to_fall_asleep() {
    let is_proved_asleep = async |awake, life| {
        let (table, step) = (Table::default(), Pid::from(b'a'));
        let shell = Process { asleep_after: Some(1), awake, ..NEW };
        table.0.lock().extend([(SHELL, shell), (step, Process { life, ..NEW })]);
        let job = Job::of(&table, step, vec![SHELL]).unwrap();
        job.once_asleep(&table).await.is_some_and(|job| job.has_slept_since(&table))
    };
    let millisecond = Duration::from_millis(1);
    assert!(is_proved_asleep((5, millisecond), Life::Running).await);
    assert!(is_proved_asleep((500, Duration::ZERO), Life::Running).await, "it waits for a core");
    assert!(!is_proved_asleep((500, millisecond), Life::Running).await, "it has other work");
    assert!(!is_proved_asleep((u32::MAX, Duration::ZERO), Life::Running).await);
    assert!(!is_proved_asleep((5, millisecond), Life::Doomed).await, "it has sent the signal");
}

#[test]
fn where_the_mount_cannot_tell_a_close_saves_or_fails() {
    check("a hides, a opens, a closes = Save");
    check("a hides, a opens, a writes, a closes = Save");
    check("a hides, a has threads, a opens = Unseen, a writes = Unseen, a appends");
    check("a is unreadable, a opens = Unseen, a writes = Unseen");
    check("a opens, a writes, a is unreadable, a closes = Unseen, a is last = Cancel");
    check(
        "a opens, a dups, a writes, a is unreadable, a waits, a closes = Unseen, a is readable, a closes = Save",
    );
    check("a appends, a writes, a is unreadable, a closes = Save");
}

#[test]
fn what_was_written_and_never_flushed_is_saved_at_the_release() {
    check("a opens, a writes, a is last = Save");
    // The open failed in the kernel.
    check("a opens, a is last");
}

#[test]
fn kin_are_writers_and_their_descendants() {
    let table = Arc::new(Table::default());
    let [a, b] = [1, 2];
    for id in [SHELL, a, b] {
        table.0.lock().insert(id, NEW);
    }
    let kin = |opener| {
        let writers = Writers::new(table.clone(), [0; 2], opener);
        [SHELL, a, b].map(|id| writers.include_kin(id))
    };
    assert_eq!(kin(SHELL), [true; 3]);
    assert_eq!(kin(a), [false, true, false]);
}
