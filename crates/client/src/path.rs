//! Paths as callers give them, and in the one form that the client works with.

use std::ffi::{OsStr, OsString};
use std::ops::Range;
use std::path::PathBuf;

use tidewater_protocol::snapshot::SNAPSHOTS_NAME;
use tidewater_protocol::{DirId, FsError, MAX_DEPTH, MAX_NAME_BYTES, Name};

/// Something that names a place in the tree.
///
/// * Text or bytes start at the root, with or without a leading slash.
/// * A pair of a [`DirId`] and text or bytes starts at that directory, wherever it is by now,
///   as with `openat`. A leading slash still means the root.
/// * A [`DirId`] alone is that directory.
pub trait AsPath: Send + Sync {
    /// The directory to start at, and the way from there.
    fn parts(&self) -> (DirId, &[u8]);
}

macro_rules! from_the_root {
    ($($type:ty: $bytes:expr,)*) => {$(
        impl AsPath for $type {
            fn parts(&self) -> (DirId, &[u8]) {
                let bytes: fn(&$type) -> &[u8] = $bytes;
                (DirId::ROOT, bytes(self))
            }
        }
    )*};
}

from_the_root! {
    str: str::as_bytes,
    String: String::as_bytes,
    [u8]: |bytes| bytes,
    Vec<u8>: Vec::as_slice,
    Name: Name::as_bytes,
    OsStr: OsStr::as_encoded_bytes,
    OsString: |text| text.as_encoded_bytes(),
    std::path::Path: |path| path.as_os_str().as_encoded_bytes(),
    PathBuf: |path| path.as_os_str().as_encoded_bytes(),
}

impl<T: AsPath + ?Sized> AsPath for &T {
    fn parts(&self) -> (DirId, &[u8]) {
        (**self).parts()
    }
}

impl AsPath for DirId {
    fn parts(&self) -> (DirId, &[u8]) {
        (*self, b".")
    }
}

impl<T: AsPath> AsPath for (DirId, T) {
    fn parts(&self) -> (DirId, &[u8]) {
        (self.0, self.1.parts().1)
    }
}

/// A checked path. Positions in it are byte offsets at which a component begins, or its length.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Path {
    pub base: DirId,
    /// Each component with a slash after it, so `a/../b/`. None is empty or `.`.
    text: Vec<u8>,
    pub ending: Ending,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Ending {
    /// The path means an entry, of any kind.
    Name,
    /// It means an entry that must be a directory.
    Slash,
    /// It means a directory, but no entry: it is the root, or ends in `.` or `..`.
    Dot,
}

/// Most paths have no more names. A guess.
const USUAL_DEPTH: usize = 8;

/// Whether `text` is names between single slashes, none of which begins with a dot, and too short to break a limit.
/// Looking at every byte is quicker than stopping at the first bad one, as it takes many at once.
fn is_plain(text: &[u8]) -> bool {
    const _: () = assert!(MAX_NAME_BYTES.div_ceil(2) <= MAX_DEPTH);
    let [first, rest @ ..] = text else { return false };
    let begins_badly = |byte: u8| (byte == b'/') | (byte == b'.');
    let pairs = text.iter().zip(rest);
    text.len() <= MAX_NAME_BYTES
        && !begins_badly(*first)
        && !text.ends_with(b"/")
        && !pairs.fold(false, |bad, (&byte, &next)| bad | ((byte == b'/') & begins_badly(next)))
}

impl Path {
    pub fn new(path: impl AsPath) -> Result<Path, FsError> {
        let (base, given) = path.parts();
        Path::parse(base, given)
    }

    fn parse(base: DirId, given: &[u8]) -> Result<Path, FsError> {
        let base = match given.first() {
            None => return Err(FsError::NotFound),
            Some(b'/') => DirId::ROOT,
            Some(_) => base,
        };
        if given.contains(&0) {
            return Err(FsError::BadName);
        }
        let mut path =
            Path { base, text: Vec::with_capacity(given.len() + 1), ending: Ending::Dot };
        // Most paths are in that form already, but for the slash at each end.
        let rest = given.strip_prefix(b"/").unwrap_or(given);
        if is_plain(rest) {
            path.text.extend_from_slice(rest);
            path.text.push(b'/');
            return Ok(Path { ending: Ending::Name, ..path });
        }
        let components = given.split(|&byte| byte == b'/').filter(|name| !name.is_empty());
        for (depth, name) in components.enumerate() {
            if name.len() > MAX_NAME_BYTES || depth >= MAX_DEPTH {
                return Err(FsError::NameTooLong);
            }
            path.ending = if matches!(name, b"." | b"..") { Ending::Dot } else { Ending::Name };
            if name != b"." {
                path.text.extend_from_slice(name);
                path.text.push(b'/');
            }
        }
        if given.ends_with(b"/") {
            path.ending = path.ending.max(Ending::Slash);
        }
        Ok(path)
    }

    /// The same entry, whatever kind it is.
    pub fn without_slash(mut self) -> Path {
        if self.ending == Ending::Slash {
            self.ending = Ending::Name;
        }
        self
    }

    /// Whether it begins with `/.snapshots`.
    pub fn begins_with_snapshots(&self) -> bool {
        let rest = self.text.strip_prefix(SNAPSHOTS_NAME);
        self.base == DirId::ROOT && rest.is_some_and(|rest| rest.starts_with(b"/"))
    }

    pub fn end(&self) -> usize {
        self.text.len()
    }

    /// The last component.
    pub fn last(&self) -> Range<usize> {
        self.before(self.end())..self.end()
    }

    pub fn prefix(&self, end: usize) -> &[u8] {
        &self.text[..end]
    }

    /// Where the component before `position` begins. Zero at the start.
    pub fn before(&self, position: usize) -> usize {
        let earlier = &self.text[..position.saturating_sub(1)];
        earlier.iter().rposition(|&byte| byte == b'/').map_or(0, |slash| slash + 1)
    }

    /// Where each component within `range` is.
    pub fn components(&self, range: Range<usize>) -> impl Iterator<Item = Range<usize>> {
        let mut start = range.start;
        self.text[range].split_inclusive(|&byte| byte == b'/').map(move |component| {
            start += component.len();
            start - component.len()..start
        })
    }

    pub fn bytes(&self, component: &Range<usize>) -> &[u8] {
        &self.text[component.start..component.end - 1]
    }

    pub fn name(&self, component: &Range<usize>) -> Result<Name, FsError> {
        Name::new(self.bytes(component))
    }

    /// The names as far as `end`.
    pub fn names(&self, end: usize) -> Result<Vec<Name>, FsError> {
        let mut names = Vec::with_capacity(USUAL_DEPTH);
        for component in self.components(0..end) {
            names.push(self.name(&component)?);
        }
        Ok(names)
    }

    pub fn first_dot_dot(&self) -> Option<Range<usize>> {
        self.text.contains(&b'.').then_some(())?;
        self.components(0..self.end()).find(|component| &self.text[component.clone()] == b"../")
    }

    /// Cancels a `..` against the directory before it.
    pub fn climb(&mut self, dot_dot: Range<usize>) -> Result<(), FsError> {
        // The root is its own parent. Another directory's is not known from its id.
        if dot_dot.start == 0 && self.base != DirId::ROOT {
            return Err(FsError::Invalid);
        }
        self.text.drain(self.before(dot_dot.start)..dot_dot.end);
        Ok(())
    }

    /// Puts the target of a symbolic link in its place.
    pub fn follow(&mut self, link: Range<usize>, target: &[u8]) -> Result<(), FsError> {
        let Path { text, ending, .. } = Path::parse(self.base, target)?;
        if link.end == self.end() {
            self.ending = self.ending.max(ending);
        }
        if target.starts_with(b"/") {
            self.base = DirId::ROOT;
            self.text.splice(..link.end, text);
        } else {
            self.text.splice(link, text);
        }
        match self.components(0..self.end()).count() {
            ..=MAX_DEPTH => Ok(()),
            _ => Err(FsError::NameTooLong),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BASE: DirId = DirId(7);

    fn expected(base: DirId, text: &str, ending: Ending) -> Path {
        Path { base, text: text.into(), ending }
    }

    #[test]
    fn paths_take_one_form() {
        let check = |given: &str, wanted| assert_eq!(Path::new((BASE, given)), wanted, "{given}");
        check("a", Ok(expected(BASE, "a/", Ending::Name)));
        check("//a/./b", Ok(expected(DirId::ROOT, "a/b/", Ending::Name)));
        check("/a/b.c", Ok(expected(DirId::ROOT, "a/b.c/", Ending::Name)));
        check("a//b", Ok(expected(BASE, "a/b/", Ending::Name)));
        check(".", Ok(expected(BASE, "", Ending::Dot)));
        check("a//", Ok(expected(BASE, "a/", Ending::Slash)));
        check("a/./", Ok(expected(BASE, "a/", Ending::Dot)));
        check("a/..", Ok(expected(BASE, "a/../", Ending::Dot)));
        check("/", Ok(expected(DirId::ROOT, "", Ending::Dot)));
        check("", Err(FsError::NotFound));
        check("a\0", Err(FsError::BadName));
        check(&"x".repeat(MAX_NAME_BYTES + 1), Err(FsError::NameTooLong));
        check(&"x/".repeat(MAX_DEPTH + 1), Err(FsError::NameTooLong));
    }

    #[test]
    fn a_link_is_replaced_by_its_target() {
        let check = |given: &str, target: &str, wanted| {
            let mut path = Path::new((BASE, given)).unwrap();
            path.follow(2..4, target.as_bytes()).unwrap();
            assert_eq!(path, wanted, "{given} with l -> {target}");
        };
        check("a/l/b", "../x/", expected(BASE, "a/../x/b/", Ending::Name));
        check("a/l/b", "/x", expected(DirId::ROOT, "x/b/", Ending::Name));
        check("a/l", "x/", expected(BASE, "a/x/", Ending::Slash));
        check("a/l", ".", expected(BASE, "a/", Ending::Dot));
    }

    #[test]
    fn dot_dot_stops_at_the_root_and_cannot_leave_another_base() {
        let climbed = |base, given: &str| {
            let mut path = Path::new((base, given))?;
            path.climb(path.first_dot_dot().unwrap()).map(|()| path)
        };
        assert_eq!(climbed(BASE, "a/b/../c"), Ok(expected(BASE, "a/c/", Ending::Name)));
        assert_eq!(climbed(BASE, "/../c"), Ok(expected(DirId::ROOT, "c/", Ending::Name)));
        assert_eq!(climbed(BASE, "../c"), Err(FsError::Invalid));
    }
}
