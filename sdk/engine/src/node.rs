//! The addon for Node. One thread makes the calls in order, and each sync has another.

#![allow(unsafe_code, missing_docs, reason = "in what napi's macros write")]

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread;
use std::time::Duration;

use driftwood::{Config, Device, Error, Listener, WriteId};
use driftwood_device::sync::Schedule;
use napi::bindgen_prelude::{Buffer, FnArgs, Function};
use napi::threadsafe_function::ThreadsafeFunctionCallMode;
use napi_derive::napi;

use crate::answer::{self, Answer, CHANGED};
use crate::call::{Call, Options, compile};

/// Gives JavaScript the answer to the call with an id.
type Tell = Arc<dyn Fn(u32, Result<Answer, Error>) + Send + Sync>;

/// Serves one device. Its threads do not keep Node from exiting.
#[napi]
pub struct Engine {
    calls: Sender<(u32, Vec<u8>)>,
}

struct Opened {
    device: Device,
    schedule: Arc<Mutex<Schedule>>,
    /// Each with the name of what it listens to.
    listeners: BTreeMap<u64, (Listener, String)>,
    last_listener: u64,
}

#[napi]
impl Engine {
    #[napi(constructor)]
    pub fn new(on_answer: Function<FnArgs<(u32, Buffer)>, ()>) -> napi::Result<Self> {
        let on_answer = on_answer.build_threadsafe_function().weak::<true>().build()?;
        let tell: Tell = Arc::new(move |id, outcome| {
            let arguments = (id, answer::encode(outcome).into()).into();
            on_answer.call(arguments, ThreadsafeFunctionCallMode::NonBlocking);
        });
        let (calls, received) = mpsc::channel();
        thread::Builder::new().name("driftwood".into()).spawn(move || serve(received, &tell))?;
        Ok(Self { calls })
    }

    #[napi]
    pub fn send(&self, id: u32, call: &[u8]) {
        // The thread has ended only if the device is closed, and then JavaScript awaits nothing.
        _ = self.calls.send((id, call.into()));
    }
}

fn serve(calls: mpsc::Receiver<(u32, Vec<u8>)>, tell: &Tell) {
    let mut opened: Option<Opened> = None;
    for (id, json) in calls {
        match (Call::parse(&json), &mut opened) {
            (Err(error), _) => tell(id, Err(error)),
            (Ok(Call::Close), _) => {
                drop(opened);
                return tell(id, Ok(Answer::done()));
            }
            (Ok(Call::Open(options)), None) => {
                let outcome = guard(|| Opened::new(*options, tell.clone()));
                tell(id, outcome.map(|it| opened = Some(it)).map(|()| Answer::opened()));
            }
            (Ok(Call::Sync), Some(opened)) => opened.begin_sync(id, tell.clone()),
            (Ok(call), Some(opened)) => tell(id, guard(|| opened.answer(call))),
            (Ok(_), None) => tell(id, Err(Error::Closed)),
        }
    }
}

fn guard<T>(call: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
    catch_unwind(AssertUnwindSafe(call)).unwrap_or(Err(Error::Panicked))
}

/// A sync's thread has a clone of the device, which would keep the folder locked after JavaScript has gone.
impl Drop for Opened {
    fn drop(&mut self) {
        self.device.close();
    }
}

impl Opened {
    fn new(options: Options, tell: Tell) -> Result<Self, Error> {
        let (retry, schedule) = (options.retry(), options.schedule(RandomState::new().hash_one(0)));
        let lacking = |name| Error::Config(format!("in Node a device needs the option `{name}`"));
        let folder = options.folder.ok_or_else(|| lacking("folder"))?;
        let ca = options.ca.ok_or_else(|| lacking("ca"))?;
        let mut config = Config::new(compile(&options.app)?, options.edges, ca, options.token);
        if let Some(witness_folder) = options.witness_folder {
            config.store.witness_folder = witness_folder.into();
        }
        (config.retry, config.proxy, config.role) = (retry, options.proxy, options.role);
        config.disk_bytes_max = options.disk_bytes_max;
        config.learns_edges = options.learns_edges.unwrap_or(true);
        config.on_change = Some(Arc::new(move || tell(CHANGED, Ok(Answer::done()))));
        let (device, schedule) = (Device::open(folder, config)?, Arc::new(Mutex::new(schedule)));
        Ok(Self { device, schedule, listeners: BTreeMap::new(), last_listener: 0 })
    }

    fn begin_sync(&self, id: u32, tell: Tell) {
        let (device, schedule) = (self.device.clone(), self.schedule.clone());
        thread::spawn(move || {
            let outcome = device.sync();
            let mut schedule = schedule.lock().unwrap_or_else(PoisonError::into_inner);
            tell(id, Ok(Answer::synced(outcome, &mut schedule)));
        });
    }

    fn answer(&mut self, call: Call) -> Result<Answer, Error> {
        let (device, app, done) = (&self.device, self.device.app(), |()| Answer::done());
        match call {
            Call::Subscribe(name) => {
                let is_new = !device.subscriptions()?.contains(&name);
                device.subscribe(&name).map(|()| Answer::plain(is_new))
            }
            Call::Unsubscribe(name) => device.unsubscribe(&name).map(done),
            Call::Write(writes) => {
                let writes = writes.iter().map(|write| write.resolve(app));
                let writes = writes.collect::<Result<Vec<_>, Error>>()?;
                device.apply(writes).map(|(write, _)| Answer::plain(write.0))
            }
            Call::InsertRow(write) => {
                let (_, rows) = device.apply([write.resolve(app)?])?;
                Ok(Answer::rows(app, &write.variable, &rows))
            }
            Call::Undelivered(after) => {
                let writes = device.undelivered(WriteId(after))?;
                Ok(Answer::undelivered(after, &writes, device.open_doubt()?))
            }
            Call::Discard(write) => device.discard(&[WriteId(write)]).map(done),
            Call::Rows(query) => {
                let (key, after) = (query.key(app)?, query.after(app)?);
                let rows = device.select(&query.name, &key, after.as_deref(), query.limit())?;
                Ok(Answer::rows(app, &query.name, &rows))
            }
            Call::Select(select) => {
                let (sql, parameters) = (&select.sql, select.parameters()?);
                let answer = match select.is_threshold {
                    true => device.wait_for(sql, &parameters, Duration::ZERO),
                    false => device.query(sql, &parameters),
                };
                answer.map(Answer::selected)
            }
            Call::Count(name) => device.read(&name, |rows| Answer::plain(rows.len())),
            Call::Value(query) => Ok(Answer::value(&device.value(&query.name, query.key(app)?)?)),
            Call::Listen(name) => {
                self.last_listener += 1;
                self.listeners.insert(self.last_listener, (device.listen(&name)?, name));
                Ok(Answer::plain(self.last_listener))
            }
            Call::Poll(id) => {
                let (listener, name) = self.listeners.get_mut(&id).ok_or(Error::Closed)?;
                Ok(Answer::event(app, name, listener.next(Duration::ZERO)?))
            }
            Call::Unlisten(id) => {
                self.listeners.remove(&id);
                Ok(Answer::done())
            }
            Call::Status => device.status().map(Answer::status),
            Call::SetToken(token) => device.set_token(&token).map(done),
            Call::SetEdges(edges) => device.set_edges(edges).map(done),
            Call::Today => Ok(Answer::value(&device.today()?.into())),
            Call::SetUtcOffset(minutes) => device.set_utc_offset(minutes).map(done),
            Call::Describe(_) | Call::Open(_) | Call::Close | Call::Sync => Err(Error::Closed),
        }
    }
}
