//! What was last read from the archive. Each object is megabytes long, and most nodes read one only now and then.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;

/// An object is dropped once nobody has used it for this many checkpoints, which is a minute or more.
const IDLE_CHECKPOINTS: u32 = 16;

/// Up to `MOST` objects, newest first, each with the number of checkpoints since it was used.
pub(super) struct Recent<T, const MOST: usize>(Mutex<VecDeque<(Arc<T>, u32)>>);

impl<T, const MOST: usize> Default for Recent<T, MOST> {
    fn default() -> Self {
        Recent(Mutex::default())
    }
}

impl<T, const MOST: usize> Recent<T, MOST> {
    pub fn find(&self, is_it: impl Fn(&T) -> bool) -> Option<Arc<T>> {
        let mut objects = self.0.lock();
        let (object, idle) = objects.iter_mut().find(|(object, _)| is_it(object))?;
        *idle = 0;
        Some(object.clone())
    }

    pub fn add(&self, object: Arc<T>) {
        let mut objects = self.0.lock();
        objects.push_front((object, 0));
        objects.truncate(MOST);
    }

    pub fn on_checkpoint(&self) {
        self.0.lock().retain_mut(|(_, idle)| {
            *idle += 1;
            *idle < IDLE_CHECKPOINTS
        });
    }
}
