//! Fields that a type gained after it was released.
//!
//! Our encoding goes by position, so a new field in the middle of a value would shift all that follows it.
//! An added field therefore takes no room where it is declared. If it differs from its default, it goes in a
//! *trailer* after the whole value, as its number, which occurrence of that field it is, and its bytes.
//! Old bytes have no trailer, so they read as they always did, with a default in each added field.
//!
//! An older peer reads the part that it knows, and finds the trailer after it.
//!
//! Serde gives a field no way to reach past its own place, so the trailer travels in a thread-local. A value whose
//! added fields all have their defaults takes one pass and never touches the trailer. Any other takes a second pass.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt;
use std::marker::PhantomData;

use serde::de::{self, DeserializeOwned, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Problem;

/// `#[serde(default, with = "Added::<N>")]` adds a field that an older peer ignores.
///
/// No two fields have the same `N`. The field's default must mean what the type meant without the field.
pub type Added<const N: u16> = Field<N, false, true>;

/// Like [`Added`], but an older peer refuses a message in which the field differs from its default.
pub type Required<const N: u16> = Field<N, true, true>;

/// Like [`Added`], but only messages carry the field. So a type that is also stored, as
/// [`Version`](crate::Version) is, can grow while rows and logs stay as they are.
pub type Unstored<const N: u16> = Field<N, false, false>;

/// How an added field is encoded. Use [`Added`], [`Required`] or [`Unstored`].
pub struct Field<const N: u16, const IS_REQUIRED: bool, const IS_STORED: bool>;

/// What an added field calls itself to a deserializer, so that the tests of the formats can tell it apart.
pub const ADDED_FIELD: &str = "an added field";

/// The same for an [`Unstored`] one.
pub const UNSTORED_FIELD: &str = "an unstored field";

/// A field's number, doubled, plus one if it is required.
type Key = u32;

/// One field in a trailer: its key, its occurrence and its bytes. A trailer is sorted by the first two.
type Item<'a> = (Key, u32, &'a [u8]);

#[derive(Clone, Copy, PartialEq)]
enum Pass {
    First,
    /// The first, and it has met a field that belongs in the trailer.
    FirstOfTwo,
    Second,
}

/// How far the second pass has come with one added field.
#[derive(Default)]
struct Progress {
    occurrences: u32,
    /// The field's items: those written so far, or all that are to be read.
    items: Vec<u8>,
    read_bytes: usize,
}

#[derive(Default)]
struct SecondPass {
    fields: BTreeMap<Key, Progress>,
    /// The trailer that is being read.
    trailer: Vec<u8>,
    /// Why a field's own bytes could not be read. Postcard's errors carry no text.
    problem: Option<Problem>,
}

thread_local! {
    static PASS: Cell<Pass> = const { Cell::new(Pass::First) };
    static IS_MESSAGE: Cell<bool> = const { Cell::new(false) };
    static SECOND: RefCell<SecondPass> = RefCell::default();
}

/// Runs `work` by the rules for messages: it writes [`Unstored`] fields, and skips unknown ones that are not required.
#[inline]
pub fn as_message<R>(work: impl FnOnce() -> R) -> R {
    /// A panic must not leave the thread reading its rows by those rules.
    struct Restore(bool);
    impl Drop for Restore {
        #[inline]
        fn drop(&mut self) {
            IS_MESSAGE.set(self.0);
        }
    }
    let _restore = Restore(IS_MESSAGE.replace(true));
    work()
}

/// Runs `pass`, and says whether the value needs a trailer. Passes nest, since a field's bytes are a value too.
#[inline]
pub fn first_pass<R>(pass: impl FnOnce() -> R) -> (R, bool) {
    let outer = PASS.replace(Pass::First);
    let result = pass();
    (result, PASS.replace(outer) == Pass::FirstOfTwo)
}

fn second_pass<R>(start: SecondPass, pass: impl FnOnce() -> R) -> (R, SecondPass) {
    let outer = (PASS.replace(Pass::Second), SECOND.replace(start));
    let result = pass();
    PASS.set(outer.0);
    (result, SECOND.replace(outer.1))
}

/// The trailer of `value`.
#[cold]
pub fn trailer_of<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let (_, pass) = second_pass(SecondPass::default(), || super::positional_size(value));
    pass.fields.into_values().flat_map(|field| field.items).collect()
}

/// Decodes `positional` again, now with the fields in `trailer`.
#[cold]
pub fn decode_with<T: DeserializeOwned>(positional: &[u8], trailer: &[u8]) -> Result<T, Problem> {
    let (mut rest, mut last) = (trailer, None);
    while !rest.is_empty() {
        let item = take_item(&mut rest).filter(|item| Some((item.0, item.1)) > last);
        let (key, occurrence, _) = item.ok_or(Problem::LeftOver(trailer.len()))?;
        last = Some((key, occurrence));
    }
    let start = SecondPass { trailer: trailer.to_vec(), ..SecondPass::default() };
    let (value, pass) = second_pass(start, || postcard::from_bytes(positional));
    let value = value.map_err(|error| pass.problem.unwrap_or(error.into()))?;
    for (key, occurrence, _) in items(trailer) {
        match pass.fields.get(&key) {
            Some(field) if occurrence < field.occurrences => {}
            Some(_) => return Err(Problem::LeftOver(trailer.len())),
            None if key % 2 == 0 && IS_MESSAGE.get() => {}
            None => return Err(Problem::UnknownField(key / 2)),
        }
    }
    Ok(value)
}

fn take_item<'a>(bytes: &mut &'a [u8]) -> Option<Item<'a>> {
    let (item, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = rest;
    Some(item)
}

fn items(mut trailer: &[u8]) -> impl Iterator<Item = Item<'_>> {
    std::iter::from_fn(move || take_item(&mut trailer))
}

impl Progress {
    fn add(&mut self, item: Item) {
        let items = std::mem::take(&mut self.items);
        self.items = postcard::to_extend(&item, items).expect("numbers and bytes encode");
    }
}

impl SecondPass {
    fn write(&mut self, key: Key, bytes: Option<Vec<u8>>) {
        let field = self.fields.entry(key).or_default();
        if let Some(bytes) = bytes {
            field.add((key, field.occurrences, &bytes));
        }
        field.occurrences += 1;
    }

    fn read(&mut self, key: Key) -> Option<Vec<u8>> {
        let field = self.fields.entry(key).or_insert_with(|| {
            let mut field = Progress::default();
            items(&self.trailer).filter(|item| item.0 == key).for_each(|item| field.add(item));
            field
        });
        field.occurrences += 1;
        let mut rest = &field.items[field.read_bytes..];
        let (.., bytes) = take_item(&mut rest).filter(|item| item.1 == field.occurrences - 1)?;
        field.read_bytes = field.items.len() - rest.len();
        Some(bytes.to_vec())
    }
}

impl<const N: u16, const IS_REQUIRED: bool, const IS_STORED: bool>
    Field<N, IS_REQUIRED, IS_STORED>
{
    const KEY: Key = 2 * N as Key + IS_REQUIRED as Key;

    /// For serde. In text, such as TOML, the field is like any other.
    #[inline]
    pub fn serialize<T, S>(value: &T, to: S) -> Result<S::Ok, S::Error>
    where
        T: Serialize + Default + PartialEq,
        S: Serializer,
    {
        if to.is_human_readable() {
            return value.serialize(to);
        }
        let is_set = *value != T::default() && (IS_STORED || IS_MESSAGE.get());
        if PASS.get() == Pass::Second {
            let bytes = is_set.then(|| super::encode(value));
            SECOND.with_borrow_mut(|pass| pass.write(Self::KEY, bytes));
        } else if is_set {
            PASS.set(Pass::FirstOfTwo);
        }
        to.serialize_unit()
    }

    /// For serde.
    #[inline]
    pub fn deserialize<'de, T, D>(from: D) -> Result<T, D::Error>
    where
        T: DeserializeOwned + Default,
        D: Deserializer<'de>,
    {
        if from.is_human_readable() {
            return T::deserialize(from);
        }
        let name = if IS_STORED { ADDED_FIELD } else { UNSTORED_FIELD };
        from.deserialize_newtype_struct(name, FieldVisitor(Self::KEY, PhantomData))
    }
}

struct FieldVisitor<T>(Key, PhantomData<T>);

impl<'de, T: DeserializeOwned + Default> Visitor<'de> for FieldVisitor<T> {
    type Value = T;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} field {}", ["added", "required"][self.0 as usize % 2], self.0 / 2)
    }

    #[inline]
    fn visit_newtype_struct<D: Deserializer<'de>>(self, _: D) -> Result<T, D::Error> {
        let is_second = PASS.get() == Pass::Second;
        let bytes = is_second.then(|| SECOND.with_borrow_mut(|pass| pass.read(self.0)));
        let Some(bytes) = bytes.flatten() else { return Ok(T::default()) };
        super::decode_value(&bytes).map_err(|problem| {
            SECOND.with_borrow_mut(|pass| pass.problem = Some(problem));
            de::Error::custom(ADDED_FIELD)
        })
    }

    /// The tests of the formats come this way, to learn the field's type.
    fn visit_some<D: Deserializer<'de>>(self, from: D) -> Result<T, D::Error> {
        <T as Deserialize>::deserialize(from).map(|_| T::default())
    }
}
