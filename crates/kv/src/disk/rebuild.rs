//! Making a store that opens out of one that does not, which is left as it is.
//!
//! fjall opens no store if one table's index, filter or trailer is damaged, though those only repeat what
//! its data blocks say. So such a table is written anew. Without its journals a store is an older store.
//! And fjall's catalog of keyspaces and its file `version` are the same in every store.
//!
//! ```text
//! table    = data blocks, index block, filter block, metadata, contents, trailer
//! contents = "TOC!", count (4), sections
//! trailer  = "SFA!", 1, 0, checksum (16), offset of the contents (8), their size (8)
//! ```

use std::fs::{self, File};
use std::io::{self, BufReader};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use lsm_tree::coding::Decode;
use lsm_tree::table::block::{BlockType, Header};
use lsm_tree::table::{Scanner, Writer};
use lsm_tree::{Cache, Checksum, CompressionType, Table, TableId};

use super::recovery::{Workers, recover};
use super::trouble;
use crate::Trouble;

const CATALOG_FILES: [&str; 2] = ["keyspaces/0", "version"];

/// What a copy does not take from the old store.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LeftOut {
    Nothing,
    Journals,
    Catalog,
}

/// Copies a store, and checks that the copy opens.
pub fn copy_store(
    from: &Path,
    to: &Path,
    left_out: LeftOut,
    memory_bytes: u64,
) -> Result<(), Trouble> {
    copy(from, to, left_out)?;
    if left_out == LeftOut::Catalog {
        let new = to.join("new");
        drop(recover(&new, memory_bytes, Workers::None).map_err(Trouble::excused)?);
        CATALOG_FILES.iter().try_for_each(|name| fs::rename(new.join(name), to.join(name)))?;
        fs::remove_dir_all(new)?;
    }
    recover(to, memory_bytes, Workers::None).map(drop)
}

/// Tables never change, so the two stores share those that are sound.
fn copy(from: &Path, to: &Path, left_out: LeftOut) -> Result<(), Trouble> {
    let is_left_out = match left_out {
        LeftOut::Nothing => false,
        LeftOut::Journals => from.extension().is_some_and(|it| it == "jnl"),
        LeftOut::Catalog => CATALOG_FILES.iter().any(|name| from.ends_with(name)),
    };
    if is_left_out {
        return Ok(());
    }
    if fs::metadata(from)?.is_dir() {
        fs::create_dir(to)?;
        for entry in fs::read_dir(from)? {
            let name = entry?.file_name();
            copy(&from.join(&name), &to.join(&name), left_out)?;
        }
        return Ok(());
    }
    match table_id(from) {
        Some(id) if !opens(from) => rebuild(from, to, id),
        Some(_) if fs::hard_link(from, to).is_ok() => Ok(()),
        _ => Ok(fs::copy(from, to).and_then(|_| File::open(to)?.sync_all())?),
    }
}

fn table_id(path: &Path) -> Option<TableId> {
    path.parent().filter(|it| it.ends_with("tables")).and(path.file_name()?.to_str()?.parse().ok())
}

/// fjall takes memory for a table's sections before it checks their count, which could end the process.
pub fn has_too_many_sections(table: &Path) -> bool {
    let read = || -> io::Result<bool> {
        let (file, mut word) = (File::open(table)?, [0; 8]);
        file.read_exact_at(&mut word, file.metadata()?.len().saturating_sub(16))?;
        let offset = u64::from_le_bytes(word);
        file.read_exact_at(&mut word, offset)?;
        Ok(word.starts_with(b"TOC!") && !word.ends_with(&[0; 2]))
    };
    read().unwrap_or(false)
}

fn opens(table: &Path) -> bool {
    let cache = Arc::new(Cache::with_capacity_bytes(0));
    let open =
        || Table::recover(table.to_owned(), Checksum::from_raw(0), 0, 0, cache, None, true, true);
    !has_too_many_sections(table) && open().is_ok()
}

/// Leaves the table out unless its data blocks are whole. It may be the leftover of a compaction, and
/// otherwise the copy does not open.
fn rebuild(from: &Path, to: &Path, id: TableId) -> Result<(), Trouble> {
    let write = || {
        let (blocks, compression) = data_blocks(from)?;
        let mut writer = Writer::new(to.to_owned(), id, 0)?.use_data_block_compression(compression);
        Scanner::new(from, blocks, compression, 0)?.try_for_each(|item| writer.write(item?))?;
        writer.finish()
    };
    match write().map_err(|error| trouble(error.into())) {
        Ok(_) => {
            tracing::warn!(table = %from.display(), "rebuilt a damaged table from its data");
            Ok(())
        }
        Err(trouble) if trouble.is_damage() => {
            _ = fs::remove_file(to);
            Ok(())
        }
        Err(trouble) => Err(trouble),
    }
}

/// How many there are, and their compression. Only the head of the index shows that no more followed.
fn data_blocks(table: &Path) -> lsm_tree::Result<(usize, CompressionType)> {
    let mut file = BufReader::new(File::open(table)?);
    let (mut blocks, mut compression) = (0, CompressionType::None);
    loop {
        let head = Header::decode_from(&mut file)?;
        if head.block_type != BlockType::Data {
            return Ok((blocks, compression));
        }
        if head.data_length != head.uncompressed_length {
            compression = CompressionType::Lz4;
        }
        blocks += 1;
        file.seek_relative(head.data_length.into())?;
    }
}
