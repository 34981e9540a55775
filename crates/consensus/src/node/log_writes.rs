//! The writes of the log that are under way.
//!
//! A write syncs the log, then the high-water marks, and only then counts. The two are on different devices,
//! so while one write syncs its mark the next may sync the log. Each stage takes one write at a time, in order.
//! So no mark is ever ahead of the log, and the log is at most two writes ahead of the mark. A write that
//! could take it that far says so in its header (see `marks.rs`).
//!
//! Telling the stages apart takes a job for each, and so two more changes of thread. A write is one job unless
//! the mark's device is slow enough to matter, and writes are waiting for each other.

use std::collections::VecDeque;

use tidewater_protocol::node::Trust;
use tidewater_protocol::{GroupId, NodeId, Time};

use crate::LogWrite;
use crate::job::{Job, MarkWrite};
use crate::layout::Seal;
use crate::message::Message;

/// What waits for one write.
pub struct Awaited {
    pub groups: Vec<GroupId>,
    /// These wait for its header.
    pub messages: Vec<(NodeId, GroupId, Message)>,
    pub seals: Vec<(GroupId, Seal)>,
    pub serial: u64,
    /// The time that it stores, or zero if no high-water mark follows it.
    pub ceiling: Time,
    /// The setting that it stores, if that has changed.
    pub trust: Option<Trust>,
}

enum Stage {
    Both,
    Log(MarkWrite),
    Between(MarkWrite),
    Mark,
}

struct Running {
    stage: Stage,
    ticks: u64,
    awaited: Awaited,
}

#[derive(Default)]
pub struct LogWrites {
    /// The oldest first.
    running: VecDeque<Running>,
    has_stages: bool,
    /// The ticks since the oldest began its present stage, or became the oldest.
    stage_ticks: u64,
}

impl LogWrites {
    pub fn handle_tick(&mut self) {
        self.running.iter_mut().for_each(|write| write.ticks += 1);
        self.stage_ticks += u64::from(!self.running.is_empty());
    }

    /// For how long one device has held up the oldest.
    pub fn stage_ticks(&self) -> u64 {
        self.stage_ticks
    }

    /// For how long the oldest has been under way, if any is.
    pub fn oldest_ticks(&self) -> Option<u64> {
        self.running.front().map(|write| write.ticks)
    }

    pub fn has_room(&self) -> bool {
        self.running.len() < 2 && self.running.iter().all(|it| matches!(it.stage, Stage::Mark))
    }

    pub fn begin(&mut self, write: LogWrite, marks: MarkWrite, awaited: Awaited) -> Job {
        assert!(self.has_room());
        let (stage, marks) = match self.has_stages || !self.running.is_empty() {
            true => (Stage::Log(marks), None),
            false => (Stage::Both, Some(marks)),
        };
        self.running.push_back(Running { stage, ticks: 0, awaited });
        Job::WriteLog(write, marks)
    }

    pub fn handle_log_synced(&mut self) {
        let write = self.running.back_mut().expect("a write is under way");
        let Stage::Log(marks) = write.stage else { unreachable!("only the newest has the log") };
        write.stage = Stage::Between(marks);
    }

    pub fn poll_mark(&mut self) -> Option<Job> {
        let write = self.running.front_mut()?;
        let Stage::Between(marks) = write.stage else { return None };
        (write.stage, self.stage_ticks) = (Stage::Mark, 0);
        Some(Job::WriteMark(marks))
    }

    /// Ends the oldest write. `has_more` says whether anything waits for one that has not begun.
    pub fn handle_marked(&mut self, is_mark_slow: bool, has_more: bool) -> Awaited {
        let write = self.running.pop_front().expect("a write is under way");
        assert!(matches!(write.stage, Stage::Both | Stage::Mark));
        self.stage_ticks = 0;
        self.has_stages = is_mark_slow && (has_more || !self.running.is_empty());
        write.awaited
    }
}
