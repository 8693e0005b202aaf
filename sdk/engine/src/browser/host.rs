//! The boundary with JavaScript, whose side is `sdk/javascript/src/wasm.ts`.
//!
//! Messages cross as bytes. Whoever is given some copies or owns them, and never calls back meanwhile.

#![allow(unsafe_code, reason = "this is the foreign interface")]

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use serde_json::Value as Json;

use crate::answer::{self, Answer, CHANGED};
use crate::values::take_field;

thread_local! {
    static TASKS: RefCell<Vec<Pin<Box<dyn Future<Output = ()>>>>> = RefCell::default();
    static REPLIES: RefCell<BTreeMap<u32, Vec<u8>>> = RefCell::default();
    static LAST_REQUEST: Cell<u32> = const { Cell::new(0) };
}

/// Declares what JavaScript provides. Only WebAssembly has a host, and elsewhere nothing calls one.
macro_rules! imports {
    ($(fn $name:ident($($argument:ident: $type:ty),*) $(-> $result:ty)?;)*) => {
        #[cfg(target_family = "wasm")]
        #[link(wasm_import_module = "host")]
        unsafe extern "C" {
            $(safe fn $name($($argument: $type),*) $(-> $result)?;)*
        }
        $(
            #[cfg(not(target_family = "wasm"))]
            fn $name($(_: $type),*) $(-> $result)? {
                unreachable!("there is no host")
            }
        )*
    };
}

imports! {
    fn on_answer(id: u32, bytes: *const u8, length: usize);
    fn on_request(id: u32, bytes: *const u8, length: usize);
    fn on_panic(bytes: *const u8, length: usize);
    fn elapsed_ms() -> f64;
    fn date_ms() -> f64;
    fn random_u64() -> u64;
}

/// Room for a message, which JavaScript fills and hands to [`call`] or [`reply`].
#[cfg_attr(target_family = "wasm", unsafe(no_mangle))]
pub extern "C" fn allocate(length: usize) -> *mut u8 {
    Box::into_raw(vec![0_u8; length].into_boxed_slice()).cast()
}

/// Begins a call. Its answer is given under the same `id`.
///
/// # Safety
/// `bytes` is from [`allocate`] with this `length`, and is not used again.
#[cfg_attr(target_family = "wasm", unsafe(no_mangle))]
pub unsafe extern "C" fn call(id: u32, bytes: *mut u8, length: usize) {
    std::panic::set_hook(Box::new(|panic| {
        let text = panic.to_string();
        on_panic(text.as_ptr(), text.len());
    }));
    // SAFETY: the caller's promise.
    let json = unsafe { Vec::from_raw_parts(bytes, length, length) };
    let task = async move { tell(id, &answer::encode(super::answer(json).await)) };
    TASKS.with_borrow_mut(|tasks| tasks.push(Box::pin(task)));
    run_tasks();
}

/// Ends the request with this `id`.
///
/// # Safety
/// As for [`call`].
#[cfg_attr(target_family = "wasm", unsafe(no_mangle))]
pub unsafe extern "C" fn reply(id: u32, bytes: *mut u8, length: usize) {
    // SAFETY: the caller's promise.
    let reply = unsafe { Vec::from_raw_parts(bytes, length, length) };
    REPLIES.with_borrow_mut(|replies| replies.insert(id, reply));
    run_tasks();
}

/// A task waits only for a reply, so none needs waking.
fn run_tasks() {
    let context = &mut Context::from_waker(Waker::noop());
    TASKS.with_borrow_mut(|tasks| tasks.retain_mut(|it| it.as_mut().poll(context).is_pending()));
}

fn tell(id: u32, answer: &[u8]) {
    on_answer(id, answer.as_ptr(), answer.len());
}

/// Has JavaScript do something, and returns the JSON and the bytes of its reply.
pub(super) async fn ask(request: Json, bytes: &[u8]) -> (Json, Vec<u8>) {
    let id = LAST_REQUEST.get().checked_add(1).unwrap_or(1);
    LAST_REQUEST.set(id);
    send(id, &request, bytes);
    let take = || REPLIES.with_borrow_mut(|replies| replies.remove(&id));
    let mut reply = poll_fn(|_| take().map_or(Poll::Pending, Poll::Ready)).await;
    let mut rest = &reply[..];
    let json = take_field(&mut rest).and_then(|json| serde_json::from_slice(json).ok());
    reply.drain(..reply.len() - rest.len());
    (json.expect("a reply begins with JSON"), reply)
}

/// The same, where no reply is wanted.
pub(super) fn order(request: Json) {
    send(0, &request, &[]);
}

fn send(id: u32, request: &Json, bytes: &[u8]) {
    let message = answer::message(request, bytes);
    on_request(id, message.as_ptr(), message.len());
}

/// Says that a listener may have something new.
pub(super) fn announce_change() {
    tell(CHANGED, &answer::encode::<super::DiskError>(Ok(Answer::done())));
}

pub(super) fn now() -> Duration {
    Duration::from_millis(elapsed_ms() as u64)
}

pub(super) fn unix_ms() -> Option<u64> {
    Some(date_ms()).filter(|&ms| ms >= 0.0).map(|ms| ms as u64)
}

pub(super) fn unix_s() -> i64 {
    (unix_ms().unwrap_or(0) / 1000).cast_signed()
}

pub(super) fn random() -> u128 {
    u128::from(random_u64()) << 64 | u128::from(random_u64())
}
