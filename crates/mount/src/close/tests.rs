//! The rules as a table.
//!
//! A script is a list of steps, each a process and what it does. A step that is judged has its outcome after a `=`,
//! unless that is [`Decision::Wait`]. A process uses the last file that it has opened, or else inherits the last that
//! anybody has. Process `s` is a shell.

use std::collections::HashMap;
use std::time::Instant;

use libc::{O_APPEND, O_RDWR, O_TRUNC, O_WRONLY};

use super::{Decision, Rules};
use crate::fs::Handle;
use crate::procfs::{Life, Pid};

#[track_caller]
fn check(script: &str) {
    let (mut rules, now, mut is_dirty) = (Rules::default(), Instant::now(), false);
    let (mut last, mut descriptors) = (0, HashMap::<Pid, Vec<Handle>>::new());
    for step in script.split(", ") {
        let (action, expected) = step.split_once(" = ").unwrap_or((step, "Wait"));
        let (process, verb) = (Pid::from(action.as_bytes()[0]), &action[2..]);
        let own = descriptors.entry(process).or_default();
        let flags = match verb {
            "opens" => Some(O_WRONLY | O_TRUNC),
            "opens to read too" => Some(O_RDWR | O_TRUNC),
            "appends" => Some(O_RDWR | O_APPEND),
            "patches" => Some(O_WRONLY),
            "updates" => Some(O_RDWR),
            _ => None,
        };
        if let Some(flags) = flags {
            last += 1;
            rules.opening(Some(process), flags, now, || !own.is_empty());
            rules.opened(last, process, flags, flags & O_TRUNC != 0);
            is_dirty |= flags & O_TRUNC != 0;
        }
        if flags.is_some() || own.is_empty() {
            own.push(last);
        }
        let handle = own[own.len() - 1];
        let mut flush = |life| {
            own.pop();
            rules.flushed((process, life), handle, is_dirty, |_| !own.is_empty())
        };
        let decision = match verb {
            "closes" => flush(Life::Running),
            "exits" => flush(Life::Exited),
            "is killed" => flush(Life::Killed),
            "closes unseen" => rules.flushed_unseen(handle, is_dirty),
            "syncs" if is_dirty => rules.synced(Some(process)),
            "releases" => rules.released(handle),
            "is last" if is_dirty => rules.ended(),
            "waits" if rules.has_streamed() => Decision::Save,
            _ => {
                match verb {
                    "dups" => own.push(handle),
                    "locks" => rules.locked(handle),
                    "writes" => rules.written(process, handle, now),
                    "maps" => rules.mapped(handle),
                    "stores" => rules.written_back(now),
                    "is killed unflushed" => rules.mapper_killed(process),
                    "resizes" => rules.resized(process, false, now),
                    "chmods" => rules.deferred(process),
                    "inherits" | "syncs" | "waits" | "is last" => {}
                    _ => assert!(flags.is_some(), "no such step: {step}"),
                }
                Decision::Wait
            }
        };
        assert_eq!(format!("{decision:?}"), expected, "at `{step}` in `{script}`");
        is_dirty |= matches!(verb, "writes" | "resizes" | "stores");
        if decision == Decision::Save {
            is_dirty = false;
            rules.saved();
        }
    }
}

/// How a shell begins `> f`.
const REDIRECTS: &str = "s opens, s dups, s closes";

#[test]
fn a_private_file_is_saved_by_its_writers_close_sync_or_exit() {
    check("a opens, a writes, a waits, a closes = Save");
    check("a opens, a writes, a exits = Save");
    check("a opens, a writes, a syncs = Save, a closes");
    // numpy.save
    check("a opens, a writes, a dups, a closes = Save, a writes, a waits, a closes = Save");
    // mkstemp, and then open by name
    check("a updates, a opens, a writes, a closes = Save, a is killed");
    check("a updates, a closes");
}

#[test]
fn a_killed_process_leaves_its_private_file_unfinished() {
    check("a opens, a is killed, a is last = Cancel");
    check("a opens, a writes, a is killed, a releases, a is last = Cancel");
    check("a opens, a writes, a syncs = Save, a writes, a is killed, a is last = Cancel");
    check("a opens, a writes, a dups, a closes = Save, a writes, a is killed, a is last = Cancel");
    check("a patches, a resizes, a is killed, a is last = Cancel");
    // It has run a program, or has a worker.
    check("a opens, b closes, a writes, a waits, a is killed, a is last = Cancel");
    check("a opens, a writes, b writes, b waits, b is killed, a is killed, a is last = Cancel");
}

#[test]
fn every_redirection_is_a_stream() {
    // bash's child opens the file, and dash does for its child.
    check(&format!("{REDIRECTS}, s writes, s waits = Save, s waits, s writes, s is killed = Save"));
    check(&format!(
        "{REDIRECTS}, a writes, a waits = Save, a writes, a is killed = Save, s closes"
    ));
    // fish, and Popen(stdout=f)
    check("s opens, a inherits, s closes = Save, a writes, a is killed = Save");
    check("s opens, a writes, a is killed = Save, s writes, s waits = Save");
    // The program was killed before it printed.
    check(&format!("{REDIRECTS}, s waits, s is killed = Save"));
    check(&format!("{REDIRECTS}, a is killed, s closes = Save"));
}

#[test]
fn an_open_that_appends_is_a_stream() {
    check("a appends, a writes, a waits = Save, a waits, a writes, a is killed = Save");
    check("a appends, a locks, a writes, a is killed = Save");
}

#[test]
fn an_open_that_can_read_or_is_locked_is_never_a_stream() {
    for opens in ["a updates", "a opens to read too, a syncs = Save", "a patches, a locks"] {
        check(&format!("{opens}, a dups, a closes, a writes, a waits, a is killed"));
        check(&format!("{opens}, b writes, b waits, b is killed, a is last = Cancel"));
    }
    check("a patches, a dups, a closes, a locks, a writes, a waits, a is killed");
    // Another open of the database makes no difference, in either order of the last closes.
    check("a updates, a writes, a appends, a waits, a is killed, a is killed, a is last = Cancel");
    check("a appends, a updates, a writes, a waits, a is killed, a is killed, a is last = Cancel");
}

#[test]
fn an_opener_that_has_not_written_saves_with_its_last_descriptor() {
    // echo a > f
    check(&format!("{REDIRECTS}, s writes, s closes = Save"));
    // : > f
    check(&format!("{REDIRECTS}, s closes = Save"));
    // { a; b; } > f
    check(&format!("{REDIRECTS}, a writes, a exits = Save, b writes, b exits = Save, s closes"));
    check("a opens, a dups, a exits = Save");
    check("a patches, a opens, a closes = Save");
    check("s patches, a inherits, a opens, a closes = Save");
}

#[test]
fn a_flush_by_a_process_that_neither_opened_nor_wrote_does_nothing() {
    for ends in ["closes", "exits", "is killed"] {
        check(&format!("a opens, a writes, b {ends}, a closes = Save"));
        check(&format!("{REDIRECTS}, s writes, b {ends}, s closes = Save"));
        check(&format!("a opens to read too, b {ends}, a closes = Save"));
    }
}

#[test]
fn an_opener_answers_for_the_workers_that_it_has_ended() {
    for opens in ["a opens", "a opens to read too"] {
        check(&format!(
            "{opens}, a writes, a syncs = Save, b writes, b is killed, a closes = Save"
        ));
        check(&format!("{opens}, a writes, b writes, b is killed, a exits = Save"));
    }
    check("a opens to read too, b writes, b is killed, a closes = Save");
}

#[test]
fn a_death_disturbs_no_other_writer() {
    check("a opens, a writes, b patches, b writes, b is killed, a closes = Save");
    check("a opens, b patches, b is killed, a closes = Save");
    check("a appends, a writes, b updates, b writes, b is killed, a waits = Save");
    check("a opens, a writes, a syncs = Save, b opens, b writes, b is killed, a closes");
    // Those whose own changes are lost are told.
    check("a opens, a writes, a syncs = Save, b opens, b is killed, a chmods, a closes = Cancel");
    check("a opens, b patches, b writes, b is killed, a syncs = Cancel, a closes = Cancel");
}

#[test]
fn what_no_flush_has_decided_is_saved_at_the_release() {
    // An asynchronous write has come after the close.
    check("a opens, a writes, a releases = Save");
    check("a opens, a writes, b opens, b is killed, a writes, a releases = Save");
    check(
        "a opens, a writes, a closes = Save, b writes, b is killed, b releases, b is last = Save",
    );
    // The open failed in the kernel.
    check("a opens, a releases, a is last");
}

#[test]
fn where_the_closer_cannot_be_seen_only_a_stream_is_saved() {
    for changes in ["a opens", "a opens, a writes", "a updates, a stores"] {
        check(&format!("{changes}, a closes unseen = Unseen, a releases, a is last = Cancel"));
    }
    // An asynchronous write has come after the close.
    check("a opens, a closes unseen = Unseen, a writes, a releases, a is last = Cancel");
    check("a updates, b patches, a stores, a closes unseen = Unseen, b closes = Cancel");
    check(
        "a opens, a writes, b closes unseen = Unseen, a syncs = Save, a writes, a releases = Save",
    );
    check("a opens, a writes, a closes unseen = Unseen, a closes = Save");
    check("a appends, a writes, a closes unseen = Save");
}

#[test]
fn an_open_whose_opener_could_not_be_looked_at_is_no_stream() {
    let mut rules = Rules::default();
    rules.opened(1, 0, O_WRONLY | O_TRUNC, true);
    assert!(!rules.would_stream(7, 1));
}

#[test]
fn a_mapping_is_saved_by_a_sync_and_by_its_end() {
    check("a updates, a maps, a stores, a waits, a syncs = Save, a stores, a closes = Save");
    check("a updates, a stores, a exits = Save");
    check("a updates, a closes, a stores, a releases = Save");
    // Its workers' ends save nothing, and it answers for them.
    check("a updates, b stores, b exits, c stores, c is killed, a closes = Save");
    check("a updates, a closes, b stores, b is killed, a releases = Save");
    check("a updates, b updates, b stores, b is killed, b releases, a syncs = Save");
    check("a updates, b stores, b syncs = Save, a exits, b stores, b exits, b releases = Save");
    check("a updates, b updates, b stores, b is killed, c updates, c closes = Save");
    check("a updates, c inherits, b updates, b stores, b is killed, c stores, c syncs = Save");
    check("a updates, a maps, a syncs, a closes, a releases, a is last");
}

#[test]
fn a_killed_mapper_leaves_the_file_unfinished_and_never_makes_a_stream() {
    for opens in ["a updates", "a appends", "a updates, a dups, a closes"] {
        for dies in ["a is killed", "a is killed unflushed", "a is killed unflushed, a is killed"] {
            check(&format!("{opens}, b stores, a waits, {dies}, a releases, a is last = Cancel"));
        }
    }
    check("a updates, a is killed, b stores, b is killed, b releases, b is last = Cancel");
}
