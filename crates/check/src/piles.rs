//! Notes that are too many for memory. They are dealt into *piles* by the id that they are about, as in a
//! partitioned hash join, so that one pile at a time can be judged. Each pile is a chain of chunks in one file.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidewater_protocol::codec;

/// With two billion files, a pile of theirs takes under 100 MB.
const PILES: u64 = 1024;

/// A pile's notes go to the file once they take this much memory.
const CHUNK_BYTES: usize = 32 << 10;

/// The file of chunks.
pub struct Spill {
    dir: PathBuf,
    /// Unless it is given, a nameless one is made in `dir` for the first chunk.
    file: Option<File>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Chunk {
    offset: u64,
    len: u64,
}

/// A chunk begins with the offset and length of the one before it in its pile, or with zeros.
const LINK_BYTES: usize = 16;

impl Spill {
    /// One that has that `file`, or else makes its own in `dir`.
    pub fn new(dir: PathBuf, file: Option<File>) -> Spill {
        Spill { dir, file }
    }

    pub(crate) fn sync(&self) -> io::Result<()> {
        self.file.iter().try_for_each(File::sync_data)
    }

    pub(crate) fn clear(&self) -> io::Result<()> {
        self.file.iter().try_for_each(|file| file.set_len(0))
    }

    fn append(&mut self, before: Option<Chunk>, notes: &[u8]) -> io::Result<Chunk> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(tempfile::tempfile_in(&self.dir)?),
        };
        let link = before.map_or([0; 2], |it| [it.offset, it.len]).map(u64::to_le_bytes);
        let offset = file.metadata()?.len();
        file.write_all_at(&[link.as_flattened(), notes].concat(), offset)?;
        Ok(Chunk { offset, len: notes.len() as u64 })
    }

    fn read(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; len];
        self.file.as_ref().ok_or(io::ErrorKind::NotFound)?.read_exact_at(&mut bytes, offset)?;
        Ok(bytes)
    }

    fn before(&self, chunk: Chunk) -> io::Result<Option<Chunk>> {
        let link = self.read(chunk.offset, LINK_BYTES)?;
        let [offset, len] = [0, 1].map(|word| u64::from_le_bytes(link.as_chunks().0[word]));
        Ok((len > 0).then_some(Chunk { offset, len }))
    }
}

/// Piles of notes of one kind. Once they are flushed, their encoding and the [`Spill`] hold all notes.
#[derive(Serialize, Deserialize)]
pub struct Piles<T>(BTreeMap<u64, Pile<T>>);

/// The notes whose numbers are alike.
#[derive(Serialize, Deserialize)]
pub struct Pile<T> {
    last: Option<Chunk>,
    newest: Vec<T>,
    newest_bytes: usize,
}

impl<T> Default for Piles<T> {
    fn default() -> Self {
        Piles(BTreeMap::new())
    }
}

impl<T: Clone + Serialize + DeserializeOwned> Piles<T> {
    /// Notes with the same `random` number come to lie in one pile.
    pub fn add(&mut self, spill: &mut Spill, random: u64, note: T) -> io::Result<()> {
        let empty = || Pile { last: None, newest: Vec::new(), newest_bytes: 0 };
        let pile = self.0.entry(random % PILES).or_insert_with(empty);
        pile.newest_bytes += size_of::<T>() + codec::size(&note);
        pile.newest.push(note);
        if pile.newest_bytes >= CHUNK_BYTES { pile.flush(spill) } else { Ok(()) }
    }

    pub(crate) fn flush(&mut self, spill: &mut Spill) -> io::Result<()> {
        self.0.values_mut().try_for_each(|pile| pile.flush(spill))
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = &Pile<T>> {
        self.0.values()
    }

    /// The piles that have the notes of any of these numbers.
    pub fn with(&self, randoms: impl Iterator<Item = u64>) -> Vec<&Pile<T>> {
        let piles = randoms.filter_map(|random| self.0.get_key_value(&(random % PILES)));
        BTreeMap::from_iter(piles).into_values().collect()
    }
}

impl<T: Clone + Serialize + DeserializeOwned> Pile<T> {
    fn flush(&mut self, spill: &mut Spill) -> io::Result<()> {
        if !self.newest.is_empty() {
            self.last = Some(spill.append(self.last, &codec::encode(&self.newest))?);
            self.newest.clear();
            self.newest_bytes = 0;
        }
        Ok(())
    }

    /// Gives the notes to `take` in the order in which they came. The checks of other regions get a turn first.
    pub async fn read(&self, spill: &Spill, mut take: impl FnMut(T)) -> io::Result<()> {
        if self.last.is_some() {
            tokio::task::yield_now().await;
        }
        let (mut chunks, mut next) = (Vec::new(), self.last);
        while let Some(chunk) = next {
            chunks.push(chunk);
            next = spill.before(chunk)?;
        }
        for Chunk { offset, len } in chunks.into_iter().rev() {
            let bytes = spill.read(offset + LINK_BYTES as u64, len as usize)?;
            let notes: Vec<T> =
                codec::decode(&bytes).map_err(|it| io::Error::other(it.to_string()))?;
            notes.into_iter().for_each(&mut take);
        }
        self.newest.iter().cloned().for_each(take);
        Ok(())
    }
}

#[tokio::test]
async fn notes_come_back_in_order_and_only_the_newest_stay_in_memory() {
    let (mut spill, mut piles) = (Spill::new(std::env::temp_dir(), None), Piles::default());
    (0..100_000).for_each(|note: u64| piles.add(&mut spill, note % 2, note).unwrap());
    assert!(piles.all().all(|pile| size_of_val(&pile.newest[..]) < CHUNK_BYTES));
    let saved: Piles<u64> = codec::decode(&codec::encode(&piles)).unwrap();
    (0..100_000).for_each(|_| piles.add(&mut spill, 1, 7).unwrap());
    let mut odd = Vec::new();
    saved.with([1, 1 + PILES].into_iter())[0].read(&spill, |note| odd.push(note)).await.unwrap();
    assert!(odd.into_iter().eq((1..100_000).step_by(2)));
}
