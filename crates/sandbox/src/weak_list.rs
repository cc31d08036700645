//! A list whose items remove themselves when their owners drop them.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;

pub(crate) struct WeakList<T>(Mutex<Vec<Weak<T>>>);

impl<T> Default for WeakList<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> WeakList<T> {
    /// Lists `item` until the result is dropped.
    pub(crate) fn add_item(&self, item: T) -> Arc<T> {
        let (item, mut items) = (Arc::new(item), self.0.lock());
        items.retain(|item| item.strong_count() > 0);
        items.push(Arc::downgrade(&item));
        item
    }

    pub(crate) fn list_items(&self) -> Vec<Arc<T>> {
        self.0.lock().iter().filter_map(Weak::upgrade).collect()
    }
}
