//! The lists that rows have, such as the games of a campaign, indexed by their elements.
//!
//! A row is filed once, under the number of its list, and the list under each of its elements. So an
//! edit of another column costs the same however long the list is, and an element takes two bytes.

use roaring::RoaringBitmap;

use super::{
    branch::List,
    index::{Touched, term},
    interner::Interner,
};
use crate::{DenseMap, Key, Value, graph::Sign};

#[derive(Default)]
pub(super) struct Lists {
    numbers: Interner<RowList>,
    by_element: DenseMap<Key, RoaringBitmap>,
    /// The list of the row that went last. It is kept, since an edit adds the row again at once.
    lingering: Option<RowList>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct RowList {
    /// What the term of each element starts with.
    start: Key,
    /// The values that the list is [made from](List::sources).
    sources: Key,
}

impl Lists {
    /// Counts one row more or less, and returns the term under which the row is to be filed.
    pub fn apply(
        &mut self,
        list: &List,
        start: Key,
        row: &[Value],
        sign: Sign,
        touched: &mut Touched,
    ) -> Key {
        let own = RowList { start, sources: list.sources(row) };
        if sign == Sign::Added {
            let (number, is_new) = self.numbers.acquire(own.clone());
            if is_new {
                self.file(list, &own, number, sign, touched);
            }
            return i64::from(number).into();
        }
        let number = self.numbers.find(&own).expect("removed before added");
        if let Some(earlier) = self.lingering.replace(own) {
            let number = self.numbers.release(&earlier);
            if self.numbers.free_if_unused(number) {
                self.file(list, &earlier, number, sign, touched);
            }
        }
        i64::from(number).into()
    }

    /// Calls `visit` with the term of each list that has `element`.
    pub fn each(&self, element: &Key, mut visit: impl FnMut(Key)) {
        let numbers = self.by_element.get(element).into_iter().flatten();
        numbers.for_each(|number| visit(i64::from(number).into()));
    }

    fn file(&mut self, list: &List, own: &RowList, number: u32, sign: Sign, touched: &mut Touched) {
        for element in list.elements(&own.sources).chunks(1).filter_map(|end| term(&own.start, end))
        {
            touched.iter_mut().for_each(|all| _ = all.insert(element.clone()));
            match (self.by_element.get_mut(&element), sign) {
                (None, _) => self.by_element.insert_new(element, [number].into()),
                (Some(numbers), Sign::Added) => _ = numbers.insert(number),
                (Some(numbers), Sign::Removed) if numbers.len() > 1 => _ = numbers.remove(number),
                (Some(_), Sign::Removed) => self.by_element.remove(&element),
            }
        }
    }
}
