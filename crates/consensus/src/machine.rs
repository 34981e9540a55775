//! What a group replicates.

use tidewater_kv::{KvError, State};
use tidewater_protocol::{GroupId, Time};

/// A deterministic state machine. All that it keeps in memory must follow from its [`State`].
pub trait Machine: Send + Sync + Sized + 'static {
    /// What a command's proposer gets back.
    type Output: Send + 'static;

    /// What a log entry asks of it.
    type Command: Send + 'static;

    /// Reads a command as it was proposed for `group`.
    fn decode(group: GroupId, command: &[u8]) -> Result<Self::Command, KvError>;

    /// Says that nobody here waits for the command's output, as on every replica but its proposer's. The machine may then
    /// leave out work that only the output needs. Its state must come out the same.
    fn forgo_output(_command: &mut Self::Command) {}

    /// Whether a command takes some microseconds, if memory has its rows. No other is applied on the driver's task.
    fn is_brief(_command: &Self::Command) -> bool {
        true
    }

    /// Reads the rows that `command` will read, as a [`Rehearsal`](tidewater_kv::Rehearsal), so that those on the disk can
    /// be fetched before the group is locked. Returns whether it will surely read no others. Only time depends on this.
    fn rehearse(
        &self,
        _state: &dyn State,
        _now: Time,
        _command: &Self::Command,
    ) -> Result<bool, KvError> {
        Ok(true)
    }

    /// Runs the command at `index` of the log. `now` is later than that of any earlier entry, and
    /// the machine may raise it. A fault stops the node.
    fn apply(
        &mut self,
        state: &mut dyn State,
        index: u64,
        now: &mut Time,
        command: Self::Command,
    ) -> Result<Self::Output, KvError>;

    /// The log's term jumps after the entry that was applied last, at `time`. So the group may once have had
    /// other entries from here on, and have lost them.
    fn handle_term_jump(&mut self, _state: &mut dyn State, _time: Time) {}

    /// The earliest time after which a later entry may still change the past, as the end of a transaction
    /// does. The group's *safe time* is the lower of this and its log time.
    fn safe_time_limit(&self) -> Time {
        Time::MAX
    }
}

/// Makes a group's machine from its state, at start and after a snapshot.
pub type Loader<M> = Box<dyn Fn(GroupId, &dyn State) -> Result<M, KvError> + Send + Sync>;
