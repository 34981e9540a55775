//! Draws a value of any type that can be deserialised, so no crate needs code for fuzzing.
//!
//! Most numbers are tiny and most names are one of four, so that calls meet each other's files. The
//! rest are extremes, or anything.

use serde::de::value::{Error, SeqDeserializer};
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, IntoDeserializer, MapAccess,
    SeqAccess, VariantAccess, Visitor,
};
use tidewater_protocol::{FileId, ShardId, Time};

/// A fuzzer's input. Once it is used up, it yields zeros.
pub struct Dice<'a> {
    bytes: &'a [u8],
    /// What drawn times are near.
    pub epoch: Time,
}

impl<'a> Dice<'a> {
    pub fn new(bytes: &'a [u8]) -> Dice<'a> {
        Dice { bytes, epoch: Time::ZERO }
    }

    pub fn has_more(&self) -> bool {
        !self.bytes.is_empty()
    }

    /// A value, unless its type refuses what was drawn.
    pub fn draw<T: DeserializeOwned>(&mut self) -> Option<T> {
        T::deserialize(self).ok()
    }

    pub fn byte(&mut self) -> u8 {
        self.bytes.split_off_first().copied().unwrap_or(0)
    }

    /// A number for choosing among up to 65,536 things.
    pub fn place(&mut self) -> usize {
        u16::from_le_bytes([self.byte(), self.byte()]).into()
    }

    fn number(&mut self) -> u64 {
        match self.byte() {
            tiny @ 0..160 => u64::from(tiny % 4),
            160..224 => self.byte().into(),
            huge @ 224..240 => u64::MAX - u64::from(huge % 2),
            240..248 => 1 << (self.byte() % 64),
            248.. => u64::from_le_bytes(std::array::from_fn(|_| self.byte())),
        }
    }

    fn length(&mut self) -> usize {
        match usize::from(self.byte()) {
            short @ 0..192 => short / 96,
            long => long % 16,
        }
    }

    fn text(&mut self) -> Vec<u8> {
        match self.byte() {
            letter @ 0..240 => vec![b'a' + letter % 4],
            _ => (0..self.byte()).map(|_| self.byte()).collect(),
        }
    }
}

macro_rules! numbers {
    ($($method:ident $visit:ident,)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(self.number() as _)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Dice<'_> {
    type Error = Error;

    numbers! {
        deserialize_u8 visit_u8,
        deserialize_u16 visit_u16,
        deserialize_u32 visit_u32,
        deserialize_u64 visit_u64,
        deserialize_i64 visit_i64,
    }

    serde::forward_to_deserialize_any! {
        i8 i16 i32 f32 f64 char str bytes unit unit_struct tuple_struct identifier ignored_any
    }

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.byte() % 2 == 1)
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_str(&String::from_utf8_lossy(&self.text()))
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_byte_buf(self.text())
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.byte() < 160 { visitor.visit_none() } else { visitor.visit_some(self) }
    }

    /// These are arrays of bytes on the wire, which would never come out the same twice.
    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let bytes = match name {
            "DirId" | "ClientId" => self.number().to_le_bytes().to_vec(),
            "Time" => self.epoch.0.saturating_add(self.number()).to_le_bytes().to_vec(),
            "FileId" => {
                FileId::new(ShardId(self.number() as _), self.epoch, self.number()).0.into()
            }
            _ => return visitor.visit_newtype_struct(self),
        };
        visitor.visit_newtype_struct(SeqDeserializer::new(bytes.into_iter()))
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(self.length(), self))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(Items(self.length(), self))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(len, self))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(fields.len(), self))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_enum(Variant(usize::from(self.byte()) % variants.len(), self))
    }
}

/// So many more items of a sequence or a map.
struct Items<'d, 'a>(usize, &'d mut Dice<'a>);

impl<'de> SeqAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let Some(left) = self.0.checked_sub(1) else { return Ok(None) };
        self.0 = left;
        seed.deserialize(&mut *self.1).map(Some)
    }
}

impl<'de> MapAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        key: S,
    ) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(key)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, value: S) -> Result<S::Value, Error> {
        value.deserialize(&mut *self.1)
    }
}

/// The variant of that number.
struct Variant<'d, 'a>(usize, &'d mut Dice<'a>);

impl<'de> EnumAccess<'de> for Variant<'_, '_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        seed.deserialize(self.0.into_deserializer()).map(|variant| (variant, self))
    }
}

impl<'de> VariantAccess<'de> for Variant<'_, '_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.1)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(len, self.1))
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.tuple_variant(fields.len(), visitor)
    }
}
