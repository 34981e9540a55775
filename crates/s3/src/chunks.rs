//! Bounding the chunks of an `aws-chunked` body. Our release of `s3s` holds each in memory whole, whatever its length.
//!
//! Some clients send a whole upload as one unsigned chunk, so those are split as their bytes arrive. A signed chunk
//! cannot be split, and is refused if it is long.

use std::io;

use bytes::Bytes;
use futures::{TryStreamExt, future, stream};
use hyper::Request;
use hyper::body::{Body as _, Incoming};
use s3s::Body;
use s3s::dto::StreamingBlob;

use crate::transfer::arriving;

/// Clients sign 64 to 128 KiB at a time.
const MAX_SIGNED_CHUNK_BYTES: u64 = 16 << 20;

/// A length and a signature take about a hundred.
const MAX_LINE_BYTES: usize = 1024;

pub fn bound(request: Request<Incoming>) -> Request<Body> {
    let mut kinds = request.headers().get_all("x-amz-content-sha256").iter();
    if !kinds.any(|kind| kind.as_bytes().starts_with(b"STREAMING")) {
        return request.map(|body| match body.is_end_stream() {
            true => body.into(),
            false => StreamingBlob::wrap(arriving(body)).into(),
        });
    }
    let mut splitter = Splitter::default();
    let split = move |bytes| {
        future::ready(
            splitter.feed(bytes).map(|out| stream::iter(out.into_iter().map(io::Result::Ok))),
        )
    };
    request.map(|body| StreamingBlob::wrap(arriving(body).and_then(split).try_flatten()).into())
}

/// Takes an `aws-chunked` body in pieces, and gives one with the same bytes in short chunks.
#[derive(Default)]
pub struct Splitter {
    state: State,
    line: Vec<u8>,
}

#[derive(Default, Clone, Copy)]
enum State {
    /// In the line that gives a chunk's length.
    #[default]
    Head,
    /// So many bytes of an unsigned chunk are to come.
    Unsigned(u64),
    /// In the empty line after those.
    End,
    /// So many bytes pass as they are: a signed chunk, or the trailers.
    Verbatim(u64),
}

impl Splitter {
    /// What to pass on for the next `bytes`.
    pub fn feed(&mut self, mut bytes: Bytes) -> io::Result<Vec<Bytes>> {
        let mut out = Vec::new();
        while !bytes.is_empty() {
            self.state = match self.state {
                State::Unsigned(left) | State::Verbatim(left) => {
                    let piece = bytes.split_to(left.min(bytes.len() as u64) as usize);
                    let left = left - piece.len() as u64;
                    if let State::Verbatim(_) = self.state {
                        out.push(piece);
                        if left == 0 { State::Head } else { State::Verbatim(left) }
                    } else {
                        out.extend([format!("{:x}\r\n", piece.len()).into(), piece, "\r\n".into()]);
                        if left == 0 { State::End } else { State::Unsigned(left) }
                    }
                }
                State::Head | State::End => {
                    let end = bytes.iter().position(|&byte| byte == b'\n');
                    self.line.extend(bytes.split_to(end.map_or(bytes.len(), |end| end + 1)));
                    if self.line.len() > MAX_LINE_BYTES {
                        return Err(malformed());
                    }
                    if end.is_none() { self.state } else { self.after_line(&mut out)? }
                }
            };
        }
        Ok(out)
    }

    fn after_line(&mut self, out: &mut Vec<Bytes>) -> io::Result<State> {
        let line = std::mem::take(&mut self.line);
        if let State::End = self.state {
            return if line == b"\r\n" { Ok(State::Head) } else { Err(malformed()) };
        }
        let digits = line.split(|byte| b";\r".contains(byte)).next().unwrap_or_default();
        let len = str::from_utf8(digits).ok().and_then(|it| u64::from_str_radix(it, 16).ok());
        let state = match (len.ok_or_else(malformed)?, line.contains(&b';')) {
            (0, _) => State::Verbatim(u64::MAX),
            (len, false) => return Ok(State::Unsigned(len)),
            (len @ ..=MAX_SIGNED_CHUNK_BYTES, true) => State::Verbatim(len + 2),
            _ => return Err(io::Error::other("a signed chunk has at most 16 MiB")),
        };
        out.push(line.into());
        Ok(state)
    }
}

fn malformed() -> io::Error {
    io::Error::other("the body is not in chunks")
}

#[test]
fn unsigned_chunks_are_split_and_signed_ones_pass_if_they_are_short() {
    let split = |pieces: &[&'static str]| {
        let mut splitter = Splitter::default();
        let out =
            pieces.iter().map(|&piece| splitter.feed(piece.into()).ok().map(|it| it.concat()));
        out.collect::<Option<Vec<_>>>().map(|it| String::from_utf8(it.concat()).unwrap())
    };
    let expected = "2\r\nab\r\n3\r\ncde\r\n0\r\nt:1\r\n\r\n";
    assert_eq!(split(&["5\r", "\nab", "cde\r\n0\r\nt:", "1\r\n\r\n"]).as_deref(), Some(expected));
    let signed = "2;chunk-signature=1\r\nab\r\n0;chunk-signature=2\r\n\r\n";
    assert_eq!(split(&[&signed[..22], &signed[22..]]).as_deref(), Some(signed));
    for bad in ["1000001;chunk-signature=1\r\n", "2\r\nabc\r\n", "x\r\n"] {
        assert_eq!(split(&[bad]), None, "{bad}");
    }
}
