//! Names are any bytes that any user chose. These are the only two forms in which they reach the page.

use std::fmt::Write;

use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use serde::Serialize;

#[derive(Serialize)]
pub struct Label {
    /// For people. Whatever is invisible, turns the text round or is not text is spelled out.
    text: String,
    /// For addresses: nothing but letters, digits and `%`.
    key: String,
}

impl Label {
    pub fn new(bytes: &[u8]) -> Label {
        Label { text: visible(bytes), key: percent_encode(bytes, NON_ALPHANUMERIC).to_string() }
    }

    /// One for each name in a path.
    pub fn along(path: &[u8]) -> Vec<Label> {
        path.split(|&byte| byte == b'/').filter(|name| !name.is_empty()).map(Label::new).collect()
    }
}

pub fn visible(bytes: &[u8]) -> String {
    let mut text = String::new();
    for chunk in bytes.utf8_chunks() {
        text += &chunk.valid().escape_debug().to_string().replace("\\'", "'").replace("\\\"", "\"");
        chunk.invalid().iter().for_each(|byte| _ = write!(text, "\\x{byte:02x}"));
    }
    text
}

#[test]
fn no_name_can_pass_for_another() {
    assert_eq!(visible("Ångström's \"résumé\" 数据".as_bytes()), "Ångström's \"résumé\" 数据");
    assert_eq!(visible("a\u{202e}fdp.exe\n".as_bytes()), r"a\u{202e}fdp.exe\n");
    assert_eq!(visible(b"\xff"), r"\xff");
    assert_eq!(visible(br"\xff\'"), r"\\xff\\'");
}
