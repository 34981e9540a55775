//! Keeps other machines from publishing the start of an *output*: a stream that has created or emptied its file, and is no log.
//!
//! A mount that is cut off or dead can warn nobody. So each save of an output marks its file as cut short in the same step,
//! and the shard lets only this mount move or link it. The mark is taken off once the kernel has released the output and
//! every byte is saved. The end of a draft is no proof of that: an unmount ends it too, under a running job.

use tidewater_client::{FileId, Onto, Version};

use super::{Draft, Frozen, Work};

#[derive(Default)]
pub struct Output {
    /// Whether a save with the mark has been sent, or one that has left no byte of a marked file.
    is_marked: bool,
    /// The last version that the draft has saved since.
    saved: Option<Version>,
    /// Whether it was still open when an earlier mount ended, so that its rest will never come.
    is_orphan: bool,
    /// Whether an unsaved truncation has emptied a file that an earlier output left marked. Such a save is no overwrite,
    /// so the shard keeps the mark.
    pub(super) has_emptied_marked: bool,
}

impl Output {
    /// That of a stream which an earlier mount has left, and which follows the version `saved`.
    pub fn taken_up(is_orphan: bool, is_marked: bool, saved: Option<Version>) -> Output {
        Output {
            is_marked,
            saved: saved.filter(|_| is_marked),
            is_orphan,
            has_emptied_marked: false,
        }
    }

    pub fn is_marked(&self) -> bool {
        self.is_marked
    }

    /// The draft has been emptied.
    pub fn begin_anew(&mut self) {
        self.is_orphan = false;
    }

    pub fn note_saved(&mut self, onto: Onto, version: Version) {
        self.is_marked |= std::mem::take(&mut self.has_emptied_marked) && !onto.appends();
        self.saved = Some(version).filter(|_| self.is_marked);
    }
}

impl Draft {
    /// Whether it is an output that has not ended whole, even if all that it has now is saved.
    pub(super) fn may_lack_output(&self, work: &Work) -> bool {
        let is_anew = {
            let outline = self.outline.lock();
            outline.is_overwrite || !outline.is_listed()
        };
        let writers = self.writers.lock();
        match work.output {
            Output { is_orphan: true, .. } => true,
            Output { is_marked: true, .. } => !writers.rules.has_released_outputs(),
            _ => is_anew && !writers.is_log() && writers.rules.has_output(),
        }
    }

    /// Follows each call that can show an open file to be an output.
    pub(super) async fn anchor_output(&self, work: &mut Work) {
        let is_needed = work.anchor.is_none() && !work.fate.has_ended();
        if is_needed && self.writers.lock().rules.has_output() && self.may_lack_output(work) {
            work.anchor = Some(Box::pin(self.draft_table.anchors.take()).await);
        }
    }

    /// Comes before each save, and says whether that is to mark the file.
    pub(super) fn marks_next_save(&self, work: &mut Work) -> bool {
        let marks = self.may_lack_output(work);
        work.output.is_marked |= marks;
        marks
    }

    /// Follows each release and each save.
    pub(super) async fn unmark_if_whole(&self, work: &mut Work) {
        let may_lack_bytes =
            || self.may_lack_output(work) || self.is_dirty() || work.fate.has_ended();
        if !work.output.is_marked || may_lack_bytes() {
            return;
        }
        if let Some((place, version)) = self.place().zip(std::mem::take(&mut work.output).saved) {
            Box::pin(self.draft_table.endings.announce(place, version)).await;
        }
    }
}

impl Frozen<'_> {
    /// The id by which this mount may move or link its file although that is marked.
    pub fn own_stream(&self) -> Option<FileId> {
        self.work.output.saved.filter(|_| !self.work.output.is_orphan).map(|it| it.id)
    }
}
