//! Tells whether rolling back an SQLite journal would change its database.
//!
//! A journal is a row of segments. Each has a header of one sector, and then records: a page's number, its old bytes and a checksum.

use bytes::Bytes;

use crate::error::Result;

const MAGIC: [u8; 8] = [0xd9, 0xd5, 0x05, 0xf9, 0x20, 0xa1, 0x63, 0xd7];
const HEADER_BYTES: u64 = 28;

/// Whether the database, of that `size`, already has the length and all the pages that the journal would put back.
/// Each is read by offset and length.
pub async fn undoes_nothing<J, D>(
    journal: impl Fn(u64, u64) -> J,
    (database, size): (impl Fn(u64, u64) -> D, u64),
) -> Result<bool>
where
    J: Future<Output = Result<Bytes>>,
    D: Future<Output = Result<Bytes>>,
{
    let first = journal(0, HEADER_BYTES).await?;
    if !is_header(&first) {
        return Ok(false);
    }
    let [pages, sector, page] = [16, 20, 24].map(|at| number(&first, at));
    let is_size = |it: u64| it.is_power_of_two() && (32..=1 << 16).contains(&it);
    if !is_size(sector) || !is_size(page) || pages * page != size {
        return Ok(false);
    }
    let (mut header, mut at) = (first, 0);
    while is_header(&header) {
        at += sector;
        for _ in 0..number(&header, 8) {
            let record = journal(at, 4 + page).await?;
            if (record.len() as u64) < 4 + page {
                return Ok(true);
            }
            let Some(index) = number(&record, 0).checked_sub(1) else { return Ok(false) };
            if database(index * page, page).await? != record[4..] {
                return Ok(false);
            }
            at += page + 8;
        }
        at = at.next_multiple_of(sector);
        header = journal(at, HEADER_BYTES).await?;
    }
    Ok(true)
}

fn is_header(bytes: &[u8]) -> bool {
    bytes.len() as u64 == HEADER_BYTES && bytes.starts_with(&MAGIC)
}

fn number(bytes: &[u8], at: usize) -> u64 {
    u32::from_be_bytes(*bytes[at..].first_chunk().expect("its length has been checked")).into()
}

#[tokio::test]
async fn a_page_of_any_segment_and_the_length_count() {
    let segment = |page: u8| {
        let mut bytes = [&MAGIC, [1, 0, 2, 32, 32].map(u32::to_be_bytes).as_flattened()].concat();
        bytes.extend([0; 7].into_iter().chain([page; 33]).chain([0; 28]));
        bytes
    };
    let read = |all: Vec<u8>| {
        move |at: u64, len: u64| {
            std::future::ready(Ok(all
                .iter()
                .copied()
                .skip(at as usize)
                .take(len as usize)
                .collect()))
        }
    };
    for (pages, expected) in
        [(&[1, 2][..], true), (&[9, 2], false), (&[1, 9], false), (&[1, 2, 3], false)]
    {
        let database: Vec<u8> = pages.iter().flat_map(|&it| [it; 32]).collect();
        let (journal, size) = ([1, 2].map(segment).concat(), database.len() as u64);
        assert_eq!(undoes_nothing(read(journal), (read(database), size)).await, Ok(expected));
    }
}
