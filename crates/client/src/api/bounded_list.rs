//! Lists in request bodies.

use std::{fmt, marker::PhantomData};

use serde::{
    Deserialize, Deserializer,
    de::{Error, SeqAccess, Visitor},
};

/// Fails at the first entry beyond `LIMIT`, so that a long list costs neither time nor memory.
pub(super) fn deserialize_list<
    'de,
    const LIMIT: usize,
    T: Deserialize<'de>,
    D: Deserializer<'de>,
>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    deserializer.deserialize_seq(ListVisitor::<LIMIT, T>(PhantomData))
}

struct ListVisitor<const LIMIT: usize, T>(PhantomData<T>);

impl<'de, const LIMIT: usize, T: Deserialize<'de>> Visitor<'de> for ListVisitor<LIMIT, T> {
    type Value = Vec<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "a list of at most {LIMIT} entries")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Vec<T>, A::Error> {
        let mut entries = Vec::new();
        while let Some(entry) = sequence.next_element()? {
            if entries.len() == LIMIT {
                return Err(Error::custom(format!("the entries exceed the limit of {LIMIT}")));
            }
            entries.push(entry);
        }
        Ok(entries)
    }
}
