//! The rules for close as a table, with made-up processes.
//!
//! A script is a list of steps, each a process and what it does. Process `s` is a shell, and all others are
//! its children. A step that is judged has its outcome after a `=`, unless that is [`Decision::Wait`].

use parking_lot::Mutex;

use super::*;
use crate::procfs::Window;

const SHELL: Pid = b's' as Pid;

#[derive(Default)]
struct Table(Mutex<HashMap<Pid, Process>>);

#[derive(Clone, Copy)]
struct Process {
    life: Life,
    /// Nothing if they cannot be seen.
    descriptors: Option<u32>,
    has_it_as_stderr: bool,
}

impl Processes for Table {
    fn thread(&self, id: Pid) -> Option<Thread> {
        let (life, parent) = (self.0.lock().get(&id)?.life, if id == SHELL { 0 } else { SHELL });
        Some(Thread { id, process: id, parent, groups: Vec::new(), life })
    }

    fn can_write(&self, thread: Pid, _: Numbers) -> Option<bool> {
        self.0.lock().get(&thread)?.descriptors.map(|count| count > 0)
    }

    fn is_stderr(&self, process: Pid, _: Numbers) -> bool {
        self.0.lock()[&process].has_it_as_stderr
    }

    fn window(&self, _: Pid) -> Option<Window> {
        None
    }
}

#[track_caller]
fn check(script: &str) {
    let table = Arc::new(Table::default());
    let (mut writers, mut is_dirty) = (Writers::new(table.clone(), [0; 2]), false);
    for step in script.split(", ") {
        let (action, expected) = step.split_once(" = ").unwrap_or((step, "Wait"));
        let (id, verb) = (Pid::from(action.as_bytes()[0]), &action[2..]);
        let new = Process { life: Life::Running, descriptors: Some(0), has_it_as_stderr: false };
        let mut process = table.0.lock().get(&id).copied().unwrap_or(new);
        match verb {
            "opens" | "appends" | "updates" | "dups" | "inherits" => {
                process.descriptors = process.descriptors.map(|count| count + 1);
            }
            "closes" => process.descriptors = process.descriptors.map(|count| count - 1),
            "hides" => process.descriptors = None,
            "redirects stderr" => process.has_it_as_stderr = true,
            "exits" => process.life = Life::Exited,
            "is killed" => process.life = Life::KilledProgram,
            "is killed as a copy" => process.life = Life::KilledCopy,
            "writes" | "syncs" | "waits" | "is last" => {}
            _ => panic!("no such step: {step}"),
        }
        table.0.lock().insert(id, process);
        let mut decision = Decision::Wait;
        match verb {
            "opens" | "appends" | "updates" => writers.opened_by(id, verb == "appends"),
            "writes" => writers.written_by(id, false),
            "closes" | "exits" | "is killed" | "is killed as a copy" => {
                decision = writers.flushed_by(id, is_dirty);
            }
            "syncs" if is_dirty => decision = writers.synced_by(id),
            "is last" if is_dirty => decision = writers.released(),
            "waits" if writers.is_log() && is_dirty => decision = Decision::Save,
            _ => {}
        }
        assert_eq!(format!("{decision:?}"), expected, "at `{step}` in `{script}`");
        is_dirty |= matches!(verb, "opens" | "writes");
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
    check("s opens, s writes, s syncs = Save, a writes, a is killed, s closes");
    check("s opens, a writes, a exits = Save, b inherits, b is killed, s closes");
    // A worker of a pool is ended.
    check("s opens, a inherits, a is killed as a copy, s closes = Save");
}

#[test]
fn a_log_is_saved_as_it_grows_and_when_a_writer_is_killed() {
    check("a appends, a writes, a waits = Save, a waits, a writes, a is killed = Save");
    check("s opens, a redirects stderr, a writes, a is killed = Save, s closes");
    check("a opens, a writes, a waits, a redirects stderr, a waits = Save");
}

#[test]
fn what_cannot_be_seen_is_left_to_the_release() {
    check("a hides, a opens, a closes, a is last = Save");
    check("a hides, a opens, a writes, a closes = Save");
    // The open failed in the kernel.
    check("a opens, a is last");
}

#[test]
fn kin_are_writers_and_their_descendants() {
    let table = Arc::new(Table::default());
    let [a, b] = [1, 2];
    for id in [SHELL, a, b] {
        let process =
            Process { life: Life::Running, descriptors: Some(1), has_it_as_stderr: false };
        table.0.lock().insert(id, process);
    }
    let kin = |opener| {
        let mut writers = Writers::new(table.clone(), [0; 2]);
        writers.opened_by(opener, false);
        [SHELL, a, b].map(|id| writers.include_kin(id))
    };
    assert_eq!(kin(SHELL), [true; 3]);
    assert_eq!(kin(a), [false, true, false]);
}
