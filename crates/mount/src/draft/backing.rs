//! The bytes of a draft that the cluster has, so that its spool need not: those of its base that lie between its
//! changes, and those that an upload has stored. What neither the spool nor the cluster has is a hole.

use std::ops::Range;

use rangemap::RangeMap;
use serde::{Deserialize, Serialize};
use tidewater_client::{DirId, FileId, Name, Time, UnsavedSpans, Version};
use tidewater_protocol::Layout;

/// By offsets in the draft.
pub type Backings = RangeMap<u64, Backing>;

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Backing {
    /// The base has them at the same offsets.
    Base,
    /// An upload has stored them, which began at that offset.
    Sent(u64, UnsavedSpans),
}

/// What a note says of the bytes that its spool lacks.
#[derive(Debug, Default, Clone, PartialEq, Serialize, Deserialize)]
pub struct Lacking {
    /// The base, where and when that was seen, and the ranges that only it has.
    pub base: Option<(SeenVersion, Vec<Range<u64>>)>,
    pub uploads: Vec<NotedUpload>,
}

pub type SeenVersion = (Version, (DirId, Name), Time);

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct NotedUpload {
    file: FileId,
    layout: Layout,
    from: u64,
    ranges: Vec<Range<u64>>,
    /// If this mount has stored them. They are not given up while a note that names them is in memory.
    #[serde(skip)]
    spans: Option<UnsavedSpans>,
}

impl Lacking {
    pub fn new(
        base: Option<SeenVersion>,
        ranges: impl Iterator<Item = (Range<u64>, Backing)>,
    ) -> Lacking {
        let (mut of_base, mut uploads) = (Vec::new(), Vec::<NotedUpload>::new());
        for (range, backing) in ranges {
            let Backing::Sent(from, spans) = backing else {
                of_base.push(range);
                continue;
            };
            match uploads.iter_mut().find(|it| it.file == spans.file()) {
                Some(upload) => upload.ranges.push(range),
                None => {
                    let (file, layout) = (spans.file(), spans.layout());
                    let (ranges, spans) = (vec![range], Some(spans));
                    uploads.push(NotedUpload { file, layout, from, ranges, spans });
                }
            }
        }
        Lacking { base: base.filter(|_| !of_base.is_empty()).map(|it| (it, of_base)), uploads }
    }

    /// Says whether its note may outlive this mount, so that the uploads must too.
    pub fn set_kept(&self, is_kept: bool) {
        self.uploads.iter().flat_map(|it| &it.spans).for_each(|it| it.set_kept(is_kept));
    }

    pub fn backings(&self) -> Backings {
        let of_base = self.base.iter().flat_map(|(_, ranges)| ranges);
        let mut all: Backings = of_base.map(|range| (range.clone(), Backing::Base)).collect();
        for NotedUpload { file, layout, from, ranges, .. } in &self.uploads {
            let sent = Backing::Sent(*from, UnsavedSpans::new(*file, layout.clone()));
            all.extend(ranges.iter().map(|range| (range.clone(), sent.clone())));
        }
        all
    }

    fn ranges(&self) -> impl Iterator<Item = &Range<u64>> {
        let of_base = self.base.iter().flat_map(|(_, ranges)| ranges);
        of_base.chain(self.uploads.iter().flat_map(|it| &it.ranges))
    }

    /// Whether it can be of a spool that has these offsets in its draft. A note may be damaged.
    pub fn fits(&self, spooled: &Range<u64>) -> bool {
        self.ranges()
            .all(|it| spooled.start <= it.start && it.start < it.end && it.end <= spooled.end)
    }

    pub fn bytes(&self) -> u64 {
        self.ranges().map(|it| it.end - it.start).sum()
    }
}
