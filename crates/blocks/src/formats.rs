//! Samples of a whole disk: the name and the bytes of each file, after it has taken spans of every kind.

use std::fs;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_formats::{Samples, example};
use tidewater_protocol::block::BlockId;
use tidewater_protocol::codec;
use tidewater_protocol::volume::Geometry;
use walkdir::WalkDir;

use crate::segment::Spot;
use crate::{CodedSpan, Disk, LocalDirectory};

tidewater_formats::test!();
tidewater_formats::pin!(Disk: |samples| {
    samples.of::<BlockId>().bytes("slot", Spot::FIRST.encode(example()));
    add_disk(samples);
});

// Writers compute the parity and the checksums, and readers check them.
tidewater_formats::pin!(Wire: |samples| {
    for span in Geometry::ALL.map(|geometry| span(geometry, 37)) {
        let blocks = span.blocks().iter().flat_map(|it| [&it.sums()[..], &it.data()[..]]);
        let (geometry, digests) = (span.id().geometry, (span.id(), span.cross_checksum()));
        samples.bytes(&format!("blocks of {geometry}"), blocks.collect::<Vec<_>>().concat());
        samples.bytes(&format!("digests of {geometry}"), codec::encode(&digests));
    }
});

fn span(geometry: Geometry, block_bytes: usize) -> CodedSpan {
    let contents: Bytes = (0..251).cycle().take(block_bytes * geometry.data() - 1).collect();
    CodedSpan::new(example(), geometry, example(), 7, &[contents]).unwrap()
}

fn add_disk(samples: &mut Samples) {
    let root = tempfile::tempdir().unwrap();
    let files = Arc::new(LocalDirectory::lock(root.path()).unwrap());
    let disk = Disk::open(files, example(), example(), 1 << 30).unwrap();
    disk.enforce(example(), example()).unwrap();
    disk.advance_generation(example()).unwrap();
    disk.set_scrub_times(&[(example(), example())].into()).unwrap();
    disk.add_testimony(&example()).unwrap();
    for geometry in Geometry::ALL {
        for (block_bytes, is_packed) in [(5000, true), (600_000, false)] {
            let block = span(geometry, block_bytes).blocks().last().unwrap().clone();
            assert_eq!(disk.would_pack(block.id()), is_packed);
            disk.write(&block, example()).unwrap();
        }
    }
    drop(disk);
    for file in WalkDir::new(&root).into_iter().flatten().filter(|it| it.file_type().is_file()) {
        let name = file.path().strip_prefix(&root).unwrap().to_string_lossy();
        // The name is part of the format too, so it goes with the bytes.
        samples.text("name", &name).bytes(&name, fs::read(file.path()).unwrap());
    }
}
