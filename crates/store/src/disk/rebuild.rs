//! Making a store that opens out of one that does not, which is left as it is.
//!
//! fjall opens no store if one table's index, filter or trailer is damaged, though those only repeat what
//! its data blocks say. So such a table is written anew. And without its journals a store is an older store.
//!
//! ```text
//! table = data blocks, index block, filter block, metadata, trailer
//! ```

use std::fs::{self, File};
use std::io::BufReader;
use std::path::Path;
use std::sync::Arc;

use lsm_tree::coding::Decode;
use lsm_tree::table::block::{BlockType, Header};
use lsm_tree::table::{Scanner, Writer};
use lsm_tree::{Cache, Checksum, CompressionType, Table, TableId};

use super::trouble;
use crate::Trouble;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Journals {
    Kept,
    LeftOut,
}

/// Copies a store, or a file of one. Tables never change, so the two share those that are sound.
pub fn copy(from: &Path, to: &Path, journals: Journals) -> Result<(), Trouble> {
    if fs::metadata(from)?.is_dir() {
        fs::create_dir(to)?;
        for entry in fs::read_dir(from)? {
            let name = entry?.file_name();
            copy(&from.join(&name), &to.join(&name), journals)?;
        }
        return Ok(());
    }
    if journals == Journals::LeftOut && from.extension().is_some_and(|it| it == "jnl") {
        return Ok(());
    }
    if let Some(id) = table_id(from)
        && ((!opens(from) && rebuild(from, to, id)?) || fs::hard_link(from, to).is_ok())
    {
        return Ok(());
    }
    Ok(fs::copy(from, to).and_then(|_| File::open(to)?.sync_all())?)
}

fn table_id(path: &Path) -> Option<TableId> {
    path.parent().filter(|it| it.ends_with("tables")).and(path.file_name()?.to_str()?.parse().ok())
}

fn opens(table: &Path) -> bool {
    let cache = Arc::new(Cache::with_capacity_bytes(0));
    Table::recover(table.to_owned(), Checksum::from_raw(0), 0, 0, cache, None, true, true).is_ok()
}

/// Says whether the data blocks were whole. If not, the table may be the leftover of a compaction.
fn rebuild(from: &Path, to: &Path, id: TableId) -> Result<bool, Trouble> {
    let write = || {
        let (blocks, compression) = data_blocks(from)?;
        let mut writer = Writer::new(to.to_owned(), id, 0)?.use_data_block_compression(compression);
        Scanner::new(from, blocks, compression, 0)?.try_for_each(|item| writer.write(item?))?;
        writer.finish()
    };
    match write().map_err(|error| trouble(error.into())) {
        Ok(_) => {
            tracing::warn!(table = %from.display(), "rebuilt a damaged table from its data");
            Ok(true)
        }
        Err(trouble) if trouble.is_damage() => {
            _ = fs::remove_file(to);
            Ok(false)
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
