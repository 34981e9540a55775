//! Keys as bytes: their parts one after another, big-endian, so that they sort as their values do.

use bytes::{Buf, Bytes};
use smallvec::SmallVec;
use tidewater_protocol::lease::Leased;
use tidewater_protocol::write::RequestId;
use tidewater_protocol::{
    ClientId, CoordinatorEpoch, DirId, DiskId, FileId, Name, RegionId, SnapshotId, Time, TxnId,
    VolumeId, codec,
};

/// Most keys fit on the stack.
pub type KeyBytes = SmallVec<[u8; 64]>;

/// A key, or part of one.
pub trait Key: Sized {
    fn write(&self, bytes: &mut KeyBytes);
    fn read(bytes: &mut Bytes) -> Option<Self>;

    fn to_bytes(&self) -> KeyBytes {
        let mut bytes = KeyBytes::new();
        self.write(&mut bytes);
        bytes
    }
}

fn take<const N: usize>(bytes: &mut Bytes) -> Option<[u8; N]> {
    let mut taken = [0; N];
    bytes.try_copy_to_slice(&mut taken).ok().map(|()| taken)
}

macro_rules! number_keys {
    ($($key:ty: $raw:ty, $wrap:expr $(, $field:tt)?;)*) => {$(
        impl Key for $key {
            #[inline]
            fn write(&self, bytes: &mut KeyBytes) {
                bytes.extend_from_slice(&self$(.$field)?.to_be_bytes());
            }
            fn read(bytes: &mut Bytes) -> Option<Self> {
                take(bytes).map(<$raw>::from_be_bytes).map($wrap)
            }
        }
    )*};
}

number_keys! {
    u8: u8, std::convert::identity;
    u64: u64, std::convert::identity;
    ClientId: u64, ClientId, 0;
    DirId: u64, DirId, 0;
    DiskId: u64, DiskId, 0;
    RegionId: u8, RegionId, 0;
    SnapshotId: u64, SnapshotId, 0;
    u32: u32, std::convert::identity;
    Time: u64, Time, 0;
    CoordinatorEpoch: u64, CoordinatorEpoch, 0;
    VolumeId: u32, VolumeId, 0;
}

impl Key for () {
    fn write(&self, _: &mut KeyBytes) {}
    fn read(_: &mut Bytes) -> Option<()> {
        Some(())
    }
}

impl Key for FileId {
    fn write(&self, bytes: &mut KeyBytes) {
        bytes.extend_from_slice(&self.0);
    }
    fn read(bytes: &mut Bytes) -> Option<Self> {
        take(bytes).map(FileId)
    }
}

impl Key for tidewater_protocol::write::Receipt {
    fn write(&self, bytes: &mut KeyBytes) {
        bytes.extend_from_slice(&self.0);
    }
    fn read(bytes: &mut Bytes) -> Option<Self> {
        take(bytes).map(Self)
    }
}

/// The rest of a key, as it is stored.
impl Key for Bytes {
    fn write(&self, bytes: &mut KeyBytes) {
        bytes.extend_from_slice(self);
    }
    fn read(bytes: &mut Bytes) -> Option<Self> {
        Some(std::mem::take(bytes))
    }
}

/// A name has no terminator, so it can only be a key's last part.
impl Key for Name {
    fn write(&self, bytes: &mut KeyBytes) {
        bytes.extend_from_slice(self.as_bytes());
    }
    fn read(bytes: &mut Bytes) -> Option<Self> {
        Name::new(std::mem::take(bytes)).ok()
    }
}

/// A name that other parts follow. It ends in a NUL, which no name has and which sorts first.
#[cfg_attr(test, derive(serde::Serialize, serde::Deserialize))]
pub struct InnerName(pub Name);

impl Key for InnerName {
    fn write(&self, bytes: &mut KeyBytes) {
        self.0.write(bytes);
        bytes.push(0);
    }
    fn read(bytes: &mut Bytes) -> Option<Self> {
        let name = Name::new(&bytes[..bytes.iter().position(|&byte| byte == 0)?]).ok()?;
        bytes.advance(name.as_bytes().len() + 1);
        Some(InnerName(name))
    }
}

/// An optional last part. `None` sorts first.
impl<K: Key> Key for Option<K> {
    fn write(&self, bytes: &mut KeyBytes) {
        if let Some(key) = self {
            key.write(bytes);
        }
    }
    fn read(bytes: &mut Bytes) -> Option<Self> {
        if bytes.is_empty() { Some(None) } else { K::read(bytes).map(Some) }
    }
}

impl<A: Key, B: Key> Key for (A, B) {
    fn write(&self, bytes: &mut KeyBytes) {
        self.0.write(bytes);
        self.1.write(bytes);
    }
    fn read(bytes: &mut Bytes) -> Option<Self> {
        Some((A::read(bytes)?, B::read(bytes)?))
    }
}

impl<A: Key, B: Key, C: Key> Key for (A, B, C) {
    fn write(&self, bytes: &mut KeyBytes) {
        self.0.write(bytes);
        self.1.write(bytes);
        self.2.write(bytes);
    }
    fn read(bytes: &mut Bytes) -> Option<Self> {
        Some((A::read(bytes)?, B::read(bytes)?, C::read(bytes)?))
    }
}

impl Key for TxnId {
    fn write(&self, bytes: &mut KeyBytes) {
        (self.leadership, self.number).write(bytes);
    }
    fn read(bytes: &mut Bytes) -> Option<Self> {
        Key::read(bytes).map(|(leadership, number)| TxnId { leadership, number })
    }
}

impl Key for RequestId {
    fn write(&self, bytes: &mut KeyBytes) {
        (self.first_sent, self.client, self.sequence).write(bytes);
    }
    fn read(bytes: &mut Bytes) -> Option<Self> {
        let (first_sent, client, sequence) = Key::read(bytes)?;
        Some(RequestId { first_sent, client, sequence })
    }
}

/// It is never scanned by range, so its order does not matter. It can only be a key's last part.
impl Key for Leased {
    fn write(&self, bytes: &mut KeyBytes) {
        bytes.extend_from_slice(&codec::encode(self));
    }
    fn read(bytes: &mut Bytes) -> Option<Self> {
        codec::decode(&std::mem::take(bytes)).ok()
    }
}
