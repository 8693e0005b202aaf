//! A browser's answer to each call.

use std::cell::RefCell;
use std::sync::Arc;

use driftwood_device::sync::{Commit, Network, Platform, Retry, Schedule};
use driftwood_device::{Call as Drafted, Token, only_device_role, read};
use driftwood_flow::{App, Generator};
use driftwood_protocol::device::WriteId;

use super::disk::DiskError;
use super::state::{Shared, State};
use super::{Error, host, shell};
use crate::answer::Answer;
use crate::call::{Call, Options, Write, compile};

pub struct Device {
    app: Arc<App>,
    /// The role of a token that names none.
    role: Option<String>,
    pub shared: Shared,
    pub network: Network,
    pub retry: Retry,
    schedule: RefCell<Schedule>,
}

impl Device {
    pub async fn open(options: Options) -> Result<Self, Error> {
        let (app, retry) = (Arc::new(compile(&options.app)?), options.retry());
        let role = options.role.as_deref().or_else(|| only_device_role(&app)).map(String::from);
        let token = Token::parse(&options.token, role.as_deref())?;
        let schedule = RefCell::new(options.schedule(host::random() as u64));
        // A cluster names its edges by HTTPS, which a page that uses plain HTTP has no certificate for.
        let has_tls = options.edges.iter().all(|url| !url.starts_with("http:"));
        let network = Network::new(options.edges, retry, Platform::Browser, host::random() as u64)?;
        let shared = Shared::new(app.clone(), token, options.disk_bytes_max, options.arrival);
        let learns_edges = options.learns_edges.unwrap_or(has_tls);
        let mut turn = shared.turn().await?;
        turn.transact(Commit::WhenThereIsRoom, |_, disk| {
            if learns_edges {
                network.learn_from(disk);
            }
            Ok(())
        })
        .await?;
        drop(turn);
        Ok(Self { app, role, shared, network, retry, schedule })
    }

    pub async fn answer(&self, call: Call) -> Result<Answer, Error> {
        if let Call::Sync = call {
            let outcome = shell::sync(self).await;
            return Ok(Answer::synced(outcome, &mut self.schedule.borrow_mut()));
        }
        let mut turn = self.shared.turn().await?;
        let (state, app, done) = (&mut *turn, &*self.app, |()| Answer::done());
        match call {
            Call::Subscribe(name) => {
                let relation = read::relation(app, &name)?;
                // Games repeat this at each launch, when the disk may be full.
                let is_held =
                    state.core().await?.subscribed().any(|held| held == app.feed_of(relation));
                let commit = if is_held { Commit::WhenThereIsRoom } else { Commit::Now };
                state.transact(commit, |core, disk| core.subscribe(disk, relation)).await?;
                Ok(Answer::plain(!is_held))
            }
            Call::Unsubscribe(name) => {
                state.unsubscribe(read::relation(app, &name)?).await.map(done)
            }
            Call::Write(writes) => {
                let call = draft(app, state, &writes)?;
                save(state, &call).await.map(|write| Answer::plain(write.0))
            }
            Call::InsertRow(write) => {
                let call = draft(app, state, std::slice::from_ref(&write))?;
                save(state, &call).await?;
                let rows = Vec::from_iter(call.inserted_rows().cloned());
                Ok(Answer::rows(app, &write.variable, &rows))
            }
            Call::Undelivered(after) => {
                let answer = state.transact(Commit::WhenThereIsRoom, |core, disk| {
                    let writes = core.undelivered(disk, WriteId(after))?;
                    Ok(Answer::undelivered(after, &writes, core.open_doubt()))
                });
                answer.await
            }
            Call::Discard(write) => {
                let write = WriteId(write);
                state.transact(Commit::Now, |core, disk| core.discard(disk, write)).await.map(done)
            }
            Call::Rows(query) => {
                let (key, after, core) = (query.key(app)?, query.after(app)?, state.core().await?);
                let rows = read::select(core, &query.name, &key, after.as_deref(), query.limit())?;
                Ok(Answer::rows(app, &query.name, &rows))
            }
            Call::Select(select) => {
                let query = self.app.query(&select.sql, &select.parameters()?, |_| true)?;
                if select.is_threshold {
                    query.check_as_threshold()?;
                }
                read::Answer::of(&query, read::gather(state.core().await?, &query)?)
                    .map(Answer::selected)
            }
            Call::Count(name) => {
                Ok(Answer::plain(read::held(state.core().await?, &name, &[])?.len()))
            }
            Call::Value(query) => {
                let key = query.key(app)?;
                let (id, kind) = read::tally(state.core().await?, &query.name, &key)?;
                let level = state
                    .transact(Commit::WhenThereIsRoom, |core, disk| Ok(core.level(disk, id, &key)));
                Ok(Answer::value(&kind.value(level.await?)))
            }
            Call::Listen(name) => {
                let (core, queues) = state.core_and_queues().await?;
                let id = queues.listen(core, &name)?;
                state.listened.insert(id, name);
                Ok(Answer::plain(id))
            }
            Call::Poll(id) => {
                let (core, queues) = state.core_and_queues().await?;
                let event = queues.take(core, id)?;
                Ok(Answer::event(app, &state.listened[&id], event))
            }
            Call::Unlisten(id) => {
                state.queues.forget(id);
                state.listened.remove(&id);
                Ok(Answer::done())
            }
            Call::Status => Ok(Answer::status(state.core().await?.status())),
            Call::SetToken(token) => {
                state.set_token(Token::parse(&token, self.role.as_deref())?).await.map(done)
            }
            Call::SetEdges(edges) => Ok(done(self.network.set_edges(edges)?)),
            Call::Today => {
                let today = state.core().await?.date_at(host::unix_s()).ok_or(Error::NoSuchDate)?;
                Ok(Answer::value(&today.into()))
            }
            Call::SetUtcOffset(minutes) => {
                let commit = Commit::WhenThereIsRoom;
                state
                    .transact(commit, |core, disk| core.set_utc_offset(disk, minutes))
                    .await
                    .map(done)
            }
            // Its turn has come, so every earlier call has ended. JavaScript now drops this instance.
            Call::Close => Ok(Answer::done()),
            Call::Describe(_) | Call::Open(_) | Call::Sync => Err(Error::Closed),
        }
    }
}

fn draft(app: &App, state: &State, writes: &[Write]) -> Result<Drafted, Error> {
    let operations = writes.iter().map(|write| write.resolve(app));
    let generator = Generator {
        subject: state.token.identity.claims.subject(),
        now_us: host::unix_ms().unwrap_or(0).cast_signed().saturating_mul(1000),
        random: &|| host::random().to_le_bytes(),
    };
    Drafted::new(app, operations.collect::<Result<Vec<_>, Error>>()?, &generator)
}

async fn save(state: &mut State, call: &Drafted) -> Result<WriteId, Error> {
    loop {
        match state.transact(Commit::Now, |core, disk| call.save(core, disk)).await {
            // A download can be fetched again, so it must not take the room of a write.
            Err(Error::Store(DiskError::Full)) if state.core().await?.has_partial_downloads() => {
                let dropped = state.transact(Commit::Now, |core, disk| {
                    core.drop_partial_downloads(disk);
                    Ok(())
                });
                dropped.await?;
            }
            saved => return saved,
        }
    }
}
