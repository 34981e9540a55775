//! A shell's patterns for names, by the C library's `fnmatch`.

#![allow(unsafe_code, reason = "no crate has a shell's classes and quoting")]

use std::ffi::{CString, OsString};
use std::os::unix::ffi::OsStringExt;
use std::{io, ptr};

/// It is read as UTF-8 whatever the user's locale is, so `?` matches `ü`.
#[derive(Clone)]
pub struct Pattern {
    text: CString,
    locale: Locale,
}

/// It is never freed, since a command has only one.
#[derive(Clone, Copy)]
struct Locale(libc::locale_t);

// SAFETY: a locale is not changed once it is made, and any number of threads may use it.
unsafe impl Send for Locale {}
// SAFETY: likewise.
unsafe impl Sync for Locale {}

impl Pattern {
    pub fn new(text: OsString) -> io::Result<Pattern> {
        let text = CString::new(text.into_vec())?;
        // SAFETY: the name is a C string, and there is no base locale.
        let locale =
            unsafe { libc::newlocale(libc::LC_CTYPE_MASK, c"C.UTF-8".as_ptr(), ptr::null_mut()) };
        match locale.is_null() {
            true => Err(io::Error::other("this machine lacks the locale C.UTF-8")),
            false => Ok(Pattern { text, locale: Locale(locale) }),
        }
    }

    pub fn matches(&self, name: &[u8]) -> bool {
        // SAFETY: both are C strings, the locale is valid, and this thread gets its own back.
        CString::new(name).is_ok_and(|name| unsafe {
            let own = libc::uselocale(self.locale.0);
            let differs = libc::fnmatch(self.text.as_ptr(), name.as_ptr(), 0);
            libc::uselocale(own);
            differs == 0
        })
    }
}

#[test]
fn a_pattern_is_read_as_a_shell_reads_it() {
    for (pattern, matching, other) in [
        (&b"step-[[:digit:]]*"[..], &b"step-7"[..], &b"step-:"[..]),
        (br"part\[1\]", b"part[1]", b"part1"),
        (br"a\*", b"a*", br"a\b"),
        (b"x[[^]", b"x^", b"x!"),
        (b"?.[^c]**", "ü.log".as_bytes(), "ü.ckpt".as_bytes()),
        (b"*", b".hidden", b"\0"),
        (b"*.log", b"\xff.log", b"\xff.txt"),
        (b"\xff*", b"\xff.log", b"\xfe.log"),
    ] {
        let pattern = Pattern::new(OsString::from_vec(pattern.into())).unwrap();
        assert!(pattern.matches(matching) && !pattern.matches(other), "{:?}", pattern.text);
    }
}
