//! A device in a browser's worker. Its disk is a copy in memory of what IndexedDB has.
//!
//! Each call is a task that is suspended while JavaScript commits, fetches or sleeps for it.

mod device;
mod disk;
pub mod host;
mod shell;
mod state;

use std::cell::RefCell;
use std::rc::Rc;

use self::device::Device;
use self::disk::DiskError;
pub(crate) use self::state::Arrival;
use crate::answer::Answer;
use crate::call::{Call, compile};

type Error = driftwood_device::Error<DiskError>;

thread_local! {
    static DEVICE: RefCell<Option<Rc<Device>>> = const { RefCell::new(None) };
}

async fn answer(json: Vec<u8>) -> Result<Answer, Error> {
    match (Call::parse(&json)?, DEVICE.with_borrow(Clone::clone)) {
        (Call::Describe(sql), _) => Ok(Answer::description(&compile(&sql)?)),
        (Call::Open(options), None) => {
            DEVICE.set(Some(Rc::new(Device::open(*options).await?)));
            Ok(Answer::opened())
        }
        (call, Some(device)) => device.answer(call).await,
        (_, None) => Err(Error::Closed),
    }
}
