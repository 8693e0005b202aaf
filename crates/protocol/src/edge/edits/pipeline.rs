//! Reading on one thread, and merging on another. See journal/bulk-writes.md.

use std::{sync::mpsc, thread};

/// Less is merged where it is read.
pub(super) const PARALLEL_START_BYTES: usize = 1 << 20;
/// Items go over in lots of about this size, since to wake a thread costs more than a small edit.
const LOT_BYTES: usize = 128 << 10;
const WAITING_LOTS_MAX: usize = 4;

/// Runs `read`, which hands over items with their sizes. All have gone to `take`, in order, when this returns.
pub(super) fn pipeline<T: Send, R>(
    take: impl FnMut(T) + Send,
    read: impl FnOnce(&mut dyn FnMut(T, usize)) -> R,
) -> R {
    thread::scope(|scope| {
        let (sender, receiver) = mpsc::sync_channel::<Vec<T>>(WAITING_LOTS_MAX);
        let (mut here, mut lot, mut lot_bytes) = (Some((take, receiver)), Vec::new(), 0);
        // A send fails only if the thread has panicked, which the scope passes on.
        let outcome = read(&mut |item, bytes| {
            lot_bytes += bytes;
            if let Some((take, receiver)) = here.take_if(|_| lot_bytes > PARALLEL_START_BYTES) {
                scope.spawn(move || receiver.into_iter().flatten().for_each(take));
            }
            if let Some((take, _)) = &mut here {
                return take(item);
            }
            lot.push(item);
            if lot_bytes > LOT_BYTES {
                lot_bytes = 0;
                _ = sender.send(std::mem::take(&mut lot));
            }
        });
        _ = sender.send(lot);
        outcome
    })
}
