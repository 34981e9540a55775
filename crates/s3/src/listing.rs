//! One page of a bucket's keys, in S3's order and at one instant.
//!
//! A directory lists its entries by name, and S3 sorts by key, in which a directory's name has a slash after it:
//! `a-b`, `a.b`, `a/x`, `a0`. So a directory can come later than entries that follow it by name, but only than those
//! whose names go on from its own with a byte below `/`.
//!
//! The walk has a *floor*: only greater keys are still wanted. It reads a page of the names above the floor, looks up
//! the few lower names that could be directories with keys above it, and sorts both by key. So it never reads what
//! lies before the prefix or the marker, or inside a common prefix.

use std::collections::VecDeque;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use s3s::{S3Result, s3_error};
use tidewater_client::{Client, DirId, FsError, Kind, Listed, Name};
use tidewater_protocol::{Entry, MAX_NAME_BYTES};

use crate::address::{Address, MAX_KEY_BYTES};
use crate::directories;
use crate::error::InS3;
use crate::object::Object;

/// It sorts after every byte of a key, since UTF-8 never has it.
const ABOVE_ALL: u8 = 0xff;

/// How many entries are read at a time for their ETags. A guess.
const PARALLEL_LOOKUPS: usize = 128;

/// How far below a common prefix a key is looked for. A guess, well beyond real keys, that bounds the stack.
const MAX_HOLLOW_DEPTH: usize = 32;

pub struct Query<'a> {
    pub prefix: &'a str,
    pub delimiter: Option<&'a str>,
    /// The page begins after this key or common prefix.
    pub after: &'a str,
    pub limit: usize,
}

impl Query<'_> {
    /// The common prefix that stands for `key`, if there is one.
    pub fn common_prefix<'k>(&self, key: &'k str) -> Option<&'k str> {
        let delimiter = self.delimiter.filter(|it| !it.is_empty())?;
        let at = key.strip_prefix(self.prefix)?.find(delimiter)?;
        Some(&key[..self.prefix.len() + at + delimiter.len()])
    }
}

#[derive(Default)]
pub struct Page {
    pub objects: Vec<(String, Object)>,
    pub common_prefixes: Vec<String>,
    /// What the next page begins after, if there is one.
    pub next: Option<String>,
}

enum Item {
    File(DirId, Name),
    Directory(Box<Object>),
    CommonPrefix,
}

/// The next names of a directory.
struct Batch {
    /// The entries that have keys, in the order of those.
    entries: Vec<(String, Name, Listed)>,
    /// If more follow, the directory's key with the last name that was read after it.
    last: Option<Vec<u8>>,
    /// Whether there are any, with a key or without.
    has_names: bool,
}

/// A directory that the walk is in, with what is left of its [`Batch`].
struct Visit {
    dir: DirId,
    base: String,
    /// The next entries, from which hollow prefixes have been left out.
    checked: VecDeque<(String, Name, Listed)>,
    due: VecDeque<(String, Name, Listed)>,
    last: Option<Vec<u8>>,
}

struct Walk<'a> {
    client: &'a Client,
    query: &'a Query<'a>,
    floor: Vec<u8>,
    items: Vec<(String, Item)>,
}

/// Reads a page. It is `None` if no directory has keys with that prefix.
pub async fn page(client: &Client, bucket: &str, query: &Query<'_>) -> S3Result<Option<Page>> {
    let top = &query.prefix[..query.prefix.rfind('/').map_or(0, |slash| slash + 1)];
    let address =
        if top.is_empty() { Address::of_bucket(bucket) } else { Address::new(bucket, top) };
    let Ok(address) = address else { return Ok(None) };
    let client = &client.snapshot().await.in_s3()?;
    let found = client.lookup(address.path()).await.if_found()?;
    let Some(Entry::Directory(dir)) = found.map(|it| it.value.entry) else { return Ok(None) };
    let mut walk =
        Walk { client, query, floor: resume_at(query.prefix, query.after), items: Vec::new() };
    if query.limit > 0 {
        walk.tree(dir, top).await?;
    }
    let mut items = walk.items;
    let next = items.get(query.limit).map(|_| items[query.limit - 1].0.clone());
    items.truncate(query.limit);

    // A listing has no extended attributes, and the ETag is in one.
    let described = stream::iter(items).map(|(key, item)| async move {
        let object = match item {
            Item::File(dir, name) => {
                Object::of_file(client, client.lookup((dir, name)).await.in_s3()?)
            }
            Item::Directory(object) => Some(*object),
            Item::CommonPrefix => None,
        };
        S3Result::<_>::Ok((key, object))
    });
    let mut page = Page { next, ..Page::default() };
    let mut described = described.buffered(PARALLEL_LOOKUPS);
    while let Some((key, object)) = described.try_next().await? {
        match object {
            Some(object) => page.objects.push((key, object)),
            None => page.common_prefixes.push(key),
        }
    }
    Ok(Some(page))
}

impl Walk<'_> {
    /// One item beyond the page shows that there are more.
    fn is_full(&self) -> bool {
        self.items.len() > self.query.limit
    }

    fn wants(&self, key: &str) -> bool {
        key.as_bytes() > &self.floor[..] && key.starts_with(self.query.prefix)
    }

    /// Adds the items in the directory whose key is `base`, and below it. A key can have 512 parts, and so many nested futures
    /// would overflow the stack.
    async fn tree(&mut self, dir: DirId, base: &str) -> S3Result<()> {
        let mut open = Vec::from_iter(self.open(dir, base.into()).await?);
        while !self.is_full()
            && let Some(visit) = open.last_mut()
        {
            if let Some((key, name, listed)) = visit.checked.pop_front() {
                if let Some(inner) = self.entry(visit.dir, &key, name, listed) {
                    open.extend(self.open(inner, key).await?);
                }
            } else if !visit.due.is_empty() {
                let count = visit.due.len().min(PARALLEL_LOOKUPS).min(self.query.limit + 1);
                let some = Vec::from_iter(visit.due.drain(..count));
                let hollow =
                    try_join_all(some.iter().map(|it| self.is_hollow_prefix(&it.0, &it.2))).await?;
                visit
                    .checked
                    .extend(some.into_iter().zip(hollow).filter(|it| !it.1).map(|it| it.0));
            } else {
                let Visit { dir, base, last, .. } = open.pop().expect("it was the last");
                let prefix = self.query.prefix.as_bytes();
                if let Some(last) =
                    last.filter(|last| last.starts_with(prefix) || &last[..] < prefix)
                {
                    self.floor = last.max(std::mem::take(&mut self.floor));
                    open.extend(self.open(dir, base).await?);
                }
            }
        }
        Ok(())
    }

    /// Reads the next names of a directory, unless the floor is past it, and adds the directory itself if that is an object.
    async fn open(&mut self, dir: DirId, base: String) -> S3Result<Option<Visit>> {
        let floor = match self.floor.strip_prefix(base.as_bytes()) {
            Some(within) => within.to_vec(),
            None if &self.floor[..] > base.as_bytes() => return Ok(None),
            None => Vec::new(),
        };
        let Batch { mut entries, last, has_names } = self.entries_above(dir, &base, &floor).await?;
        if !base.is_empty() && self.wants(&base) {
            let is_empty = async { Ok(!has_names) };
            let object = directories::object_if(self.client, dir, is_empty).await.in_s3()?;
            self.items.extend(object.map(|it| (base.clone(), Item::Directory(it.into()))));
            self.floor = base.clone().into();
        }
        // A directory whose key is beyond the page's last name may have to wait for the next page.
        entries.retain(|it| last.as_ref().is_none_or(|last| it.0.as_bytes() <= &last[..]));
        Ok(Some(Visit { dir, base, checked: VecDeque::new(), due: entries.into(), last }))
    }

    /// Whether it is a directory that would give a common prefix, though it has no keys.
    async fn is_hollow_prefix(&self, key: &str, listed: &Listed) -> S3Result<bool> {
        match (self.query.common_prefix(key), listed) {
            (Some(common), Listed::Directory(dir)) if self.wants(common) => {
                directories::is_hollow(self.client, *dir, MAX_HOLLOW_DEPTH).await.in_s3()
            }
            _ => Ok(false),
        }
    }

    /// Adds the item of an entry, or returns the directory that must be entered for it.
    fn entry(&mut self, dir: DirId, key: &str, name: Name, listed: Listed) -> Option<DirId> {
        let holds_floor = key.ends_with('/') && self.floor.starts_with(key.as_bytes());
        if !(self.wants(key) || holds_floor && key.starts_with(self.query.prefix)) {
            return None;
        }
        match (self.query.common_prefix(key), listed) {
            (Some(common), _) => {
                if self.wants(common) {
                    self.items.push((common.into(), Item::CommonPrefix));
                }
                self.floor = [common.as_bytes(), &[ABOVE_ALL]].concat();
            }
            (None, Listed::Directory(inner)) => return Some(inner),
            (None, Listed::File(_)) => {
                self.floor = key.into();
                self.items.push((key.into(), Item::File(dir, name)));
            }
        }
        None
    }

    async fn entries_above(&self, dir: DirId, base: &str, floor: &[u8]) -> S3Result<Batch> {
        let (lower, after) = names_around(floor);
        let page = match self.client.list_page(dir, after).await {
            // Leaving it out would pass a part of the bucket off as the whole.
            Err(error) if error.is(FsError::AccessDenied) => {
                return Err(s3_error!(AccessDenied, "The directory {base:?} may not be listed."));
            }
            page => page.in_s3()?,
        };
        let lower = try_join_all(lower.into_iter().map(|name| async move {
            let found = self.client.lookup((dir, &name)).await.if_found()?;
            S3Result::<_>::Ok(found.map(|found| (name, Listed::from(&found.value))))
        }));
        let has_names = !page.entries.is_empty();
        let last = page.entries.last().filter(|_| page.more);
        let last = last.map(|(name, _)| [base.as_bytes(), name.as_bytes()].concat());
        let with_key = |(name, listed): (Name, Listed)| {
            let slash = match listed {
                Listed::Directory(_) => "/",
                Listed::File(file) => (file.kind == Kind::File).then_some("")?,
            };
            let key = [base, str::from_utf8(name.as_bytes()).ok()?, slash].concat();
            (key.len() <= MAX_KEY_BYTES).then_some((key, name, listed))
        };
        let all = lower.await?.into_iter().flatten().chain(page.entries);
        let mut entries: Vec<_> = all.filter_map(with_key).collect();
        entries.sort_by(|a, b| a.0.cmp(&b.0));
        entries.dedup_by(|a, b| a.0 == b.0);
        Ok(Batch { entries, last, has_names })
    }
}

/// The floor of a walk over the keys that begin with `prefix` and are greater than `after`.
pub fn resume_at(prefix: &str, after: &str) -> Vec<u8> {
    match prefix.as_bytes().split_last() {
        // The directory's own key is wanted, and all that is in it.
        Some((b'/', rest)) if after < prefix => rest.to_vec(),
        Some((&last, rest)) if after < prefix && last > 0 => {
            [rest, &[last - 1, ABOVE_ALL]].concat()
        }
        _ => after.into(),
    }
}

/// Where in a directory the keys above `floor` are: under some names that must be looked up, and under all
/// the names after another.
pub fn names_around(floor: &[u8]) -> (Vec<Name>, Option<Name>) {
    let end = floor.iter().position(|&byte| byte == b'/' || byte == 0).unwrap_or(floor.len());
    let first = &floor[..end.min(MAX_NAME_BYTES)];
    let ends = (1..=first.len()).filter(|&end| floor.get(end).is_none_or(|&next| next <= b'/'));
    let lower = ends.filter_map(|end| Name::new(&first[..end]).ok()).collect();
    // Inside the directory `a`, the names from `a` up to `a.zzz` are behind too.
    let is_inside = floor.get(first.len()) == Some(&b'/');
    let past_those = Name::new([first, &[b'.', ABOVE_ALL]].concat()).ok().filter(|_| is_inside);
    // `.` and `..` are no names, so what comes just before them stands in.
    let before_dots =
        || Name::new([&first[..first.len().checked_sub(1)?], &[b'-', ABOVE_ALL]].concat()).ok();
    (lower, past_those.or(Name::new(first).ok()).or_else(before_dots))
}

#[test]
fn no_entry_with_a_key_above_the_floor_is_passed_over() {
    let mut texts = vec![String::new()];
    for _ in 0..4 {
        let longer =
            texts.iter().flat_map(|text| ["", "-", ".", "/", "a"].map(|it| format!("{text}{it}")));
        texts = longer.collect::<std::collections::BTreeSet<_>>().into_iter().collect();
    }
    for floor in &texts {
        let (lower, after) = names_around(floor.as_bytes());
        for name in texts.iter().filter_map(|it| Name::new(it).ok()) {
            let is_wanted = format!("{name}/\u{ff}") > *floor;
            assert!(
                !is_wanted || lower.contains(&name) || Some(&name) > after.as_ref(),
                "{name} from {floor}"
            );
        }
    }
}
