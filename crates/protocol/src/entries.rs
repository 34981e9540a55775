//! The entries of one page of a listing, which a node keeps encoded so that it can send them again as they are.

use std::ops::{Deref, DerefMut};
use std::sync::OnceLock;
use std::{fmt, vec};

use bytes::Bytes;
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::read::Listed;
use crate::{Kind, Name, Redact, User, codec};

/// A `Vec` of names and entries, on the wire too.
#[derive(Clone, Default)]
pub struct Entries {
    decoded: OnceLock<Vec<(Name, Listed)>>,
    /// From [`Entries::pack`]: a byte that says whether all users may read every file, and then the encoding.
    packed: Option<Bytes>,
}

impl Entries {
    /// The bytes to give [`Entries::unpack`].
    pub fn pack(&self) -> Vec<u8> {
        const READABLE_BY_ALL: u16 = 0o044;
        let is_public = self.iter().all(|(_, listed)| match listed {
            Listed::File(file) if file.kind == Kind::File => {
                file.access.mode & READABLE_BY_ALL == READABLE_BY_ALL
            }
            _ => true,
        });
        let mut packed = vec![u8::from(is_public)];
        codec::encode_into(&self[..], &mut packed);
        packed
    }

    /// Entries that are decoded only if they are looked at.
    pub fn unpack(packed: Bytes) -> Entries {
        Entries { decoded: OnceLock::new(), packed: Some(packed) }
    }

    /// The entries themselves.
    pub fn into_vec(mut self) -> Vec<(Name, Listed)> {
        std::mem::take(&mut *self)
    }
}

impl Deref for Entries {
    type Target = Vec<(Name, Listed)>;

    fn deref(&self) -> &Self::Target {
        let decode =
            |packed: &Bytes| codec::decode(&packed[1..]).expect("this process packed them");
        self.decoded.get_or_init(|| self.packed.as_ref().map(decode).unwrap_or_default())
    }
}

impl DerefMut for Entries {
    fn deref_mut(&mut self) -> &mut Self::Target {
        _ = &**self;
        self.packed = None;
        self.decoded.get_mut().expect("they have just been decoded")
    }
}

impl Redact for Entries {
    fn redact(&mut self, user: &User) {
        if self.packed.as_ref().is_none_or(|packed| packed[0] == 0) {
            self.iter_mut().for_each(|(_, listed)| listed.redact(user));
        }
    }
}

impl Serialize for Entries {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Some(packed) = &self.packed else { return self[..].serialize(serializer) };
        // Our codec writes a tuple of bytes as they are, with no length before them.
        let mut tuple = serializer.serialize_tuple(packed.len() - 1)?;
        packed[1..].iter().try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}

impl<'de> Deserialize<'de> for Entries {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Entries, D::Error> {
        Vec::deserialize(deserializer).map(Entries::from)
    }
}

impl From<Vec<(Name, Listed)>> for Entries {
    fn from(entries: Vec<(Name, Listed)>) -> Entries {
        Entries { decoded: entries.into(), packed: None }
    }
}

impl IntoIterator for Entries {
    type Item = (Name, Listed);
    type IntoIter = vec::IntoIter<Self::Item>;

    fn into_iter(self) -> Self::IntoIter {
        self.into_vec().into_iter()
    }
}

impl PartialEq for Entries {
    fn eq(&self, other: &Entries) -> bool {
        **self == **other
    }
}

impl Eq for Entries {}

impl fmt::Debug for Entries {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        (**self).fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use tidewater_formats::example;

    use super::*;
    use crate::Access;
    use crate::read::FileStat;

    #[test]
    fn an_entry_has_no_added_field() {
        let samples = tidewater_formats::Samples::default().of::<Listed>().to_string();
        let advice = "its trailer would land in the middle of a message, so `Entries` must not send such a page packed";
        assert_eq!(samples.lines().find(|line| line.contains(" field ")), None, "{advice}");
    }

    #[test]
    fn packed_entries_are_sent_and_redacted_as_plain_ones_are() {
        let user: User = example();
        for (mode, gid) in [0o644, 0o604, 0o640, 0o600]
            .into_iter()
            .flat_map(|it| [(it, user.gid), (it, !user.gid)])
        {
            let access = Access { mode, uid: !user.uid, gid };
            let file = FileStat { kind: Kind::File, access, ..example() };
            let mut plain = Entries::from(vec![(example(), Listed::File(file))]);
            let mut packed = Entries::unpack(plain.pack().into());
            assert_eq!(codec::encode(&(&packed, 7)), codec::encode(&(&plain, 7)));
            plain.redact(&user);
            packed.redact(&user);
            assert_eq!(codec::encode(&packed), codec::encode(&plain));
            assert!(mode != 0o600 || packed[0].1 != Listed::File(file));
        }
    }
}
