//! Makes up values of any type, by answering whatever its `Deserialize` asks for.
//!
//! So nobody writes a sample, and no new field or variant can be left out of one. The library
//! `serde-reflection` works in the same way, but it tells types apart by their bare names, and we have
//! generic types and several of one name.

use std::any::type_name;
use std::collections::BTreeSet;
use std::sync::LazyLock;

use regex::Regex;
use serde::Serialize;
use serde::de::value::{Error, U32Deserializer};
use serde::de::{self, DeserializeOwned, DeserializeSeed, Visitor};
use tidewater_protocol::codec;

/// Only a type that contains itself is nested this deeply.
const MAX_DEPTH: usize = 64;

/// Ends the shape of what is never encoded without a [`codec::Since`], and is followed by the level of that.
pub const FROM_LEVEL: &str = " from level ";

/// The shape of a type or of one variant, and the bytes of a value.
pub type Line = (String, Vec<u8>);

/// A line for each struct and each variant in `T`. The last is for `T` as a whole.
pub fn trace<T: Serialize + DeserializeOwned>(is_stored: bool) -> Vec<Line> {
    let mut tracer = Tracer { is_stored, ..Tracer::default() };
    tracer.run::<T>(Vec::new());
    let name = short_name(type_name::<T>());
    let whole = (format!("{name}{}", suffix(level_of(&name))), tracer.bytes.clone());
    while let Some(choices) = tracer.pending.pop() {
        tracer.run::<T>(choices);
    }
    tracer.lines.push(whole);
    tracer.lines
}

/// A value of `T` whose numbers all differ, so that its bytes show their order.
pub fn example<T: Serialize + DeserializeOwned>() -> T {
    Tracer { step: 1, ..Tracer::default() }.run(Vec::new())
}

/// The level of the type with that short name if it is a [`codec::Since`], and otherwise zero.
fn level_of(name: &str) -> u16 {
    let level = name.strip_prefix("Since<").and_then(|rest| rest.split_once(','));
    level.map_or(0, |(level, _)| level.parse().expect("its first parameter is a number"))
}

pub fn suffix(level: u16) -> String {
    if level == 0 { String::new() } else { format!("{FROM_LEVEL}{level}") }
}

/// A type's name without any paths.
fn short_name(name: &str) -> String {
    static PATHS: LazyLock<Regex> = LazyLock::new(|| Regex::new(r"\w+::").expect("it is valid"));
    // That is the type which serde makes for a field with `#[serde(with)]`.
    if name.contains("__DeserializeWith") { "_".into() } else { PATHS.replace_all(name, "").into() }
}

/// A type's path, and the short names of its parameters.
fn path_of<T>() -> String {
    let name = type_name::<T>();
    let (path, parameters) = name.split_at(name.find('<').unwrap_or(name.len()));
    format!("{path}{}", short_name(parameters))
}

#[derive(Default)]
struct Tracer {
    /// The variant of each enum that this run meets, in order. Beyond the end it is the first.
    choices: Vec<u32>,
    enums_met: usize,
    /// The choices that lead to variants which have yet to be tried.
    pending: Vec<Vec<u32>>,
    known: BTreeSet<(String, u16)>,
    lines: Vec<Line>,
    /// The encoding of all that this run has answered.
    bytes: Vec<u8>,
    /// Each number is raised by so much more than the one before.
    step: u8,
    raise: u8,
    /// Whether the last field was an added one, which has no place in its type's shape.
    was_added: bool,
    /// The highest level of any `Since` around the value that is being made.
    level: u16,
    depth: usize,
    /// Whether the value is one that is stored, and so has no [`codec::Unstored`] field.
    is_stored: bool,
}

impl Tracer {
    fn run<T: Serialize + DeserializeOwned>(&mut self, choices: Vec<u32>) -> T {
        let name = type_name::<T>();
        (self.choices, self.enums_met, self.bytes) = (choices, 0, Vec::new());
        let value = T::deserialize(&mut *self).unwrap_or_else(|error| panic!("{name}: {error}"));
        // A type that converts an old layout as it is read need not write the same bytes again.
        let written = codec::encode(&value);
        for bytes in [&self.bytes, &written] {
            let read = codec::decode::<T>(bytes).unwrap_or_else(|error| panic!("{error}"));
            assert_eq!(codec::encode(&read), written, "{name} is not written as it is read");
        }
        value
    }

    fn emit<T: Serialize>(&mut self, value: T) -> T {
        codec::encode_into(&value, &mut self.bytes);
        value
    }

    /// Keeps the bytes from `start` on, if this is the first value of that name. All enums within the
    /// first have their first variants, so its bytes do not depend on where it was met.
    ///
    /// `own_level` is that of a `Since` which the value always holds.
    fn note(&mut self, name: String, fields: &str, own_level: u16, start: usize) {
        if self.known.insert((name.clone(), self.level)) {
            let shape = name + fields + &suffix(self.level.max(own_level));
            self.lines.push((shape, self.bytes[start..].to_vec()));
        }
    }

    fn choose_variant(&mut self, name: &str, variants: usize) -> u32 {
        let at = self.enums_met;
        self.enums_met += 1;
        self.choices.resize(self.choices.len().max(at + 1), 0);
        if self.known.insert((name.to_owned(), self.level)) {
            let others = (1..variants as u32).map(|other| [&self.choices[..at], &[other]].concat());
            self.pending.extend(others);
        }
        self.choices[at]
    }

    fn parts(&mut self, count: usize) -> Parts<'_> {
        Parts { tracer: self, left: count, names: &[], types: Vec::new() }
    }
}

/// The fields of a struct, a tuple or a variant, or the items of a collection.
struct Parts<'a> {
    tracer: &'a mut Tracer,
    left: usize,
    names: &'static [&'static str],
    /// None for an added field.
    types: Vec<Option<String>>,
}

impl Parts<'_> {
    fn part<'de, S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        self.tracer.depth += 1;
        assert!(self.tracer.depth < MAX_DEPTH, "{} contains itself", type_name::<S::Value>());
        let value = seed.deserialize(&mut *self.tracer);
        self.tracer.depth -= 1;
        let is_added = std::mem::take(&mut self.tracer.was_added);
        self.types.push((!is_added).then(|| short_name(type_name::<S::Value>())));
        value
    }

    fn level(&self) -> u16 {
        self.types.iter().flatten().map(|name| level_of(name)).max().unwrap_or(0)
    }

    fn shape(&self) -> String {
        let named = self.names.iter().zip(&self.types);
        let named = named.filter_map(|(name, of)| Some(format!("{name}: {}", of.as_ref()?)));
        let types: Vec<_> = self.types.iter().flatten().cloned().collect();
        match (self.names, &types[..]) {
            (_, []) => String::new(),
            ([], types) => format!("({})", types.join(", ")),
            _ => format!(" {{ {} }}", named.collect::<Vec<_>>().join(", ")),
        }
    }
}

impl<'de> de::SeqAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        self.part(seed).map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        self.part(seed)
    }
}

/// The variant with that index.
struct Variant<'a, 'b>(u32, &'a mut Parts<'b>);

impl<'de> de::EnumAccess<'de> for Variant<'_, '_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.0))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_, '_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        self.1.part(seed)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.1.left = len;
        visitor.visit_seq(self.1)
    }

    fn struct_variant<V: Visitor<'de>>(self, names: Names, visitor: V) -> Result<V::Value, Error> {
        self.1.names = names;
        self.tuple_variant(names.len(), visitor)
    }
}

type Names = &'static [&'static str];

/// Each type of number has its own value, which is small enough for any id, count or duration.
macro_rules! numbers {
    ($($ask:ident $visit:ident $type:ty = $value:expr;)*) => {$(
        fn $ask<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            self.raise += self.step;
            let value: $type = $value;
            visitor.$visit(self.emit(value + self.raise as $type))
        }
    )*};
}

macro_rules! constants {
    ($($ask:ident $visit:ident $value:expr;)*) => {$(
        fn $ask<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(self.emit($value))
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut Tracer {
    type Error = Error;

    numbers! {
        deserialize_u8 visit_u8 u8 = 8;
        deserialize_u16 visit_u16 u16 = 1600;
        deserialize_u32 visit_u32 u32 = 32_000;
        deserialize_u64 visit_u64 u64 = 6_400_000;
        deserialize_u128 visit_u128 u128 = 1_280_000_000;
        deserialize_i8 visit_i8 i8 = -9;
        deserialize_i16 visit_i16 i16 = -1600;
        deserialize_i32 visit_i32 i32 = -32_000;
        deserialize_i64 visit_i64 i64 = -6_400_000;
        deserialize_i128 visit_i128 i128 = -1_280_000_000;
        deserialize_f32 visit_f32 f32 = 0.5;
        deserialize_f64 visit_f64 f64 = 0.25;
    }

    constants! {
        deserialize_bool visit_bool true;
        deserialize_char visit_char 'c';
        deserialize_str visit_borrowed_str "text";
        deserialize_string visit_borrowed_str "text";
        deserialize_bytes visit_borrowed_bytes &b"bytes"[..];
        deserialize_byte_buf visit_borrowed_bytes &b"bytes"[..];
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.emit(Some(()));
        visitor.visit_some(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let len = self.emit(1);
        visitor.visit_seq(self.parts(len))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let len = self.emit(1);
        visitor.visit_map(self.parts(len))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.parts(len))
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.note(path_of::<V::Value>(), "", 0, self.bytes.len());
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        if name == codec::UNSTORED_FIELD && self.is_stored {
            self.was_added = true;
            return visitor.visit_newtype_struct(self);
        } else if name != codec::ADDED_FIELD && name != codec::UNSTORED_FIELD {
            let outer = self.level;
            self.level = outer.max(level_of(&short_name(type_name::<V::Value>())));
            let value = self.visit_struct(1, &[], visitor);
            self.level = outer;
            return value;
        }
        // It gets a line of its own, and leaves the bytes of its type as they were.
        let field = (&visitor as &dyn de::Expected).to_string();
        let (start, raise) = (self.bytes.len(), self.raise);
        let default = visitor.visit_some(&mut *self)?;
        // `None` is the default, and so is never written.
        let of = short_name(type_name::<V::Value>());
        let level = of.strip_prefix("Option<").map_or(0, level_of);
        self.note(format!("{field} then {of}"), "", level, start);
        self.bytes.truncate(start);
        (self.raise, self.was_added) = (raise, true);
        Ok(default)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.visit_struct(len, &[], visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        names: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.visit_struct(names.len(), names, visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variants: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (name, start) = (path_of::<V::Value>(), self.bytes.len());
        let index = self.choose_variant(&name, variants.len());
        self.emit(index);
        let mut parts = self.parts(0);
        let value = visitor.visit_enum(Variant(index, &mut parts))?;
        let (shape, level) = (parts.shape(), parts.level());
        self.note(format!("{name}::{}", variants[index as usize]), &shape, level, start);
        Ok(value)
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(de::Error::custom("our encoding does not describe itself"))
    }

    serde::forward_to_deserialize_any! { identifier ignored_any }

    fn is_human_readable(&self) -> bool {
        false
    }
}

impl Tracer {
    fn visit_struct<'de, V: Visitor<'de>>(
        &mut self,
        len: usize,
        names: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let start = self.bytes.len();
        let mut parts = Parts { names, ..self.parts(len) };
        let value = visitor.visit_seq(&mut parts)?;
        let (shape, level) = (parts.shape(), parts.level());
        self.note(path_of::<V::Value>(), &shape, level, start);
        Ok(value)
    }
}

#[test]
fn a_variant_within_a_later_variant_of_a_generic_type_has_its_own_line() {
    #[derive(Serialize, serde::Deserialize)]
    enum Either<T> {
        Nothing,
        Pair { flag: bool, item: T },
    }
    let lines = trace::<Vec<Either<Either<u8>>>>(true);
    let lines: Vec<_> =
        lines.iter().map(|(shape, bytes)| (short_name(shape), &bytes[..])).collect();
    let expected: [(&str, &[u8]); _] = [
        ("Nothing", &[0]),
        ("Nothing", &[0]),
        ("Pair { flag: bool, item: Either<u8> }", &[1, 1, 0]),
        ("Pair { flag: bool, item: u8 }", &[1, 1, 8]),
        ("Vec<Either<Either<u8>>>", &[1, 0]),
    ];
    assert_eq!(lines.len(), expected.len());
    for ((shape, bytes), (end, expected)) in lines.into_iter().zip(expected) {
        assert!(shape.ends_with(end) && bytes == expected, "{shape} = {bytes:?}");
    }
}

#[test]
fn an_added_field_has_its_own_line_and_changes_no_other() {
    #[derive(Serialize, serde::Deserialize)]
    struct Row {
        #[serde(default, with = "codec::Added::<1>")]
        label: Option<u8>,
        flag: bool,
    }
    let lines = trace::<Row>(true);
    assert_eq!(lines[0], ("added field 1 then Option<u8>".into(), vec![1, 8]));
    assert!(lines[1].0.ends_with("Row { flag: bool }") && lines[1].1 == [1], "{lines:?}");
}

#[test]
fn an_unstored_field_is_part_of_the_wire_alone() {
    #[derive(Serialize, serde::Deserialize)]
    struct Request {
        #[serde(default, with = "codec::Unstored::<2>")]
        label: Option<u8>,
        flag: bool,
    }
    let (sent, stored) = (trace::<Request>(false), trace::<Request>(true));
    assert_eq!(sent[0], ("added field 2 then Option<u8>".into(), vec![1, 8]));
    assert_eq!(sent[1..], stored);
}
