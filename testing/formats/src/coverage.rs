//! Finds in a crate's source what must have a sample, so that nobody has to remember to pin it.

use std::fs;
use std::path::Path;

use regex::Regex;
use walkdir::WalkDir;

/// A type that can be decoded, or a table of rows, outside any inner module or function.
const ITEM: &str = r"(?mx)
    ^\#\[derive\([^)]*\bDeserialize\b[^)]*\)\] \n (?:(?:\#|///).*\n)* (?:pub\S*\ )? (?:struct|enum)\ (\w+)
  | ^(?:pub\S*\ )? const\ (\w+):\ (?:Table|Cell)<";

/// The paths of those items in the crate `name`. A type that serde converts is sampled as what it becomes.
pub fn encoded_items(name: &str, source: &Path, except: &[&str]) -> Vec<String> {
    let (pattern, mut items) = (Regex::new(ITEM).expect("it is valid"), Vec::new());
    for file in WalkDir::new(source).into_iter().flatten() {
        let Ok(text) = fs::read_to_string(file.path()) else { continue };
        let relative = file.path().strip_prefix(source).expect("it is within").with_extension("");
        let modules = relative.iter().filter_map(|part| part.to_str());
        let path: Vec<_> = modules.filter(|part| !["mod", "lib"].contains(part)).collect();
        if path.iter().any(|module| *module == "tests" || except.contains(module)) {
            continue;
        }
        for found in pattern.captures_iter(&text).filter(|found| !found[0].contains("into = ")) {
            let item = found.get(1).or(found.get(2)).expect("either kind has a name").as_str();
            items.push([&[name], &path[..], &[item]].concat().join("::"));
        }
    }
    items
}

#[test]
fn types_and_tables_are_found() {
    let source = tempfile::tempdir().unwrap();
    let text = [
        "#[derive(\n    Serialize, Deserialize,\n)]\n#[allow(missing_docs)]\npub(crate) enum Sent {}",
        "#[derive(Debug)]\nstruct Unsent;",
        "const ROWS: Table<u64, Sent> = Table::new(b'r');",
    ];
    fs::create_dir(source.path().join("shard")).unwrap();
    fs::write(source.path().join("shard/mod.rs"), text.join("\n")).unwrap();
    assert_eq!(
        encoded_items("tree", source.path(), &[]),
        ["tree::shard::Sent", "tree::shard::ROWS"]
    );
}

#[test]
fn no_two_added_fields_have_the_same_number() {
    let added = Regex::new(r#"with = "[\w:]*(?:Added|Required|Unstored)::<(\d+)>"#).unwrap();
    let mut taken = std::collections::BTreeMap::new();
    let files = WalkDir::new(crate::directory().join("../crates")).into_iter();
    let is_test = |file: &walkdir::DirEntry| file.path().file_stem() == Some("tests".as_ref());
    for file in files.filter_entry(|file| !is_test(file)).flatten() {
        let text = fs::read_to_string(file.path()).unwrap_or_default();
        for found in added.captures_iter(&text) {
            let other = taken.insert(found[1].to_owned(), file.path().to_owned());
            assert_eq!(other, None, "{} has field {} too", file.path().display(), &found[1]);
        }
    }
}
