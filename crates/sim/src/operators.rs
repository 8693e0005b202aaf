//! Simulated users of the HTTP API: writers, who retry what is safe to retry, and one reader who
//! wanders between edges with a read token.

use anyhow::{Context, Result, ensure};
use driftwood_flow::{Edit, RelationId, Row, TallyOp};
use driftwood_protocol::{
    Caller, Durability, EdgeId, ReadToken, Refusal, Request, RequestId, Response, Stamp, VersionId,
    Write,
};
use rand::{RngExt, seq::IteratorRandom};

use super::{
    days::key_of,
    record::{Effect, Reading, Told},
    schema::{random_edit, random_tally_op, relation},
    world::{Call, World},
};

pub(super) const OPERATOR: &str = "operator";

pub(super) enum Job {
    /// A write that is sent once, with its claims.
    Write(Vec<usize>),
    Prepare(Vec<usize>),
    /// With how many more times to send it.
    Commit(Vec<usize>, Box<Stamp>, u32),
    /// The same, once this edge has reached the write's token.
    Reach(EdgeId, Vec<usize>, Box<Stamp>, u32),
    /// A new SQL file. Nobody waits for it.
    Apply,
    /// With the number of reads before it.
    Read(u64),
    /// A script waits for the answer.
    Script(std::sync::mpsc::Sender<Option<Result<Response, Refusal>>>),
}

#[derive(Default)]
pub(super) struct Reader {
    token: ReadToken,
    reading: Reading,
    version: Option<VersionId>,
    reads: u64,
}

impl World {
    pub fn operate(&mut self) {
        let edge = self.any_edge_likely_in_doubt();
        if self.operate_slices(edge) {
            return;
        }
        let (write, effect) = match self.rng.random_range(0..12) {
            0 | 1 => {
                // A token that can never be honoured is dropped, and the promise starts anew.
                if self.rng.random_bool(0.1) {
                    self.drop_token();
                }
                return self.read_at(edge);
            }
            2 if self.rng.random_bool(0.5) => {
                let probe = self.record.next_probe();
                let writes = vec![self.insert_tracer(), self.tally_write(probe)];
                let is_retried = self.rng.random_bool(0.5);
                return self.write_together_at(edge, writes, is_retried);
            }
            2 => self.insert_tracer(),
            3 => return self.delete_tracer(edge),
            5 => {
                let writes = self.record.next_two_probes().map(|probe| self.tally_write(probe));
                let is_retried = self.rng.random_bool(0.5);
                return self.write_together_at(edge, writes.into(), is_retried);
            }
            4 => {
                let probe = self.record.next_probe();
                self.tally_write(probe)
            }
            6 => {
                let click = self.version_at(edge).and_then(|it| self.random_click(&it.app));
                let op = click.unwrap_or_else(|| random_tally_op(&mut self.rng));
                self.tally_write(op)
            }
            _ => {
                let edit = random_edit(&mut self.rng);
                (self.adapt_edit(edge, edit), None)
            }
        };
        let is_retried = self.rng.random_bool(0.5);
        self.write_at(edge, (write, effect), is_retried);
    }

    /// An edge catches up within a second or two, so few requests would meet one by chance.
    fn any_edge_likely_in_doubt(&mut self) -> EdgeId {
        let is_in_doubt = |edge: &EdgeId| {
            let node = &self.edges[usize::from(edge.0)];
            node.losses > 0 && node.process.as_ref().is_some_and(|it| it.edge.is_catching_up())
        };
        let in_doubt = self.present_edges().filter(is_in_doubt).choose(&mut self.rng);
        in_doubt.filter(|_| self.rng.random_bool(0.3)).unwrap_or_else(|| self.any_edge())
    }

    /// Plays on until `request` has been answered, or given up.
    pub fn call_and_wait(
        &mut self,
        edge: EdgeId,
        request: Request,
    ) -> Result<Option<Result<Response, Refusal>>> {
        let (script, answer) = std::sync::mpsc::channel();
        self.call(edge, request, Call::Operator(Job::Script(script)));
        loop {
            self.run_for(10)?;
            if let Ok(answer) = answer.try_recv() {
                return Ok(answer);
            }
        }
    }

    pub fn drop_token(&mut self) {
        self.reader = Reader { reads: self.reader.reads + 1, ..Reader::default() };
    }

    pub fn read_at(&mut self, edge: EdgeId) {
        let job = Call::Operator(Job::Read(self.reader.reads));
        self.call(edge, Request::Reach(self.reader.token.clone()), job);
    }

    pub fn tally_write(
        &mut self,
        (tally, key, op): (RelationId, i64, TallyOp),
    ) -> (Write, Option<Effect>) {
        (Write::Tally(tally, key_of((tally, key)), op), self.record.allow(tally, key, op))
    }

    pub fn insert_tracer(&mut self) -> (Write, Option<Effect>) {
        let id = self.record.next_tracer();
        let insert = Edit::Insert { table: relation("tracers"), row: Row::new([id.into()]) };
        (Write::Table(insert), Some(Effect::Inserts(id)))
    }

    /// Deletes a tracer that `edge` shows. A delete removes only what its edge has seen.
    fn delete_tracer(&mut self, edge: EdgeId) {
        let Some(process) = &self.edges[usize::from(edge.0)].process else { return };
        let rows = process.edge.replica().read(relation("tracers")).iter();
        if let Some(id) = rows.choose(&mut self.rng).and_then(|row| row[0].as_int()) {
            self.record.doomed.insert(id);
            let delete = Edit::Delete { table: relation("tracers"), key: id.into() };
            self.write_at(edge, (Write::Table(delete), Some(Effect::Deletes(id))), false);
        }
    }

    pub fn write_at(&mut self, edge: EdgeId, write: (Write, Option<Effect>), is_retried: bool) {
        self.write_together_at(edge, vec![write], is_retried);
    }

    pub fn write_together_at(
        &mut self,
        edge: EdgeId,
        writes: Vec<(Write, Option<Effect>)>,
        is_retried: bool,
    ) {
        let (writes, effects): (Vec<_>, Vec<_>) = writes
            .into_iter()
            .map(|(write, effect)| (write, effect.unwrap_or(Effect::Other)))
            .unzip();
        let verb = if is_retried { "prepares" } else { "takes" };
        self.tell_story(format!("edge {edge} {verb} {writes:?}"));
        let claims = Vec::from_iter(self.record.claim_together(&effects, OPERATOR));
        let caller = Caller::new(OPERATOR, OPERATOR);
        let (request, job) = match is_retried {
            true => (Request::Prepare(caller, writes), Job::Prepare(claims)),
            false => (Request::Write(caller, writes, self.any_durability()), Job::Write(claims)),
        };
        self.call(edge, request, Call::Operator(job));
    }

    fn any_durability(&mut self) -> Durability {
        // A script has no random actions, and relies on what its writes are told.
        let is_hasty = self.rng.random_bool(0.2) && !self.mix.is_scripted();
        if is_hasty { Durability::Saved } else { Durability::Safe }
    }

    pub fn on_answered(
        &mut self,
        job: Job,
        response: Option<Result<Response, Refusal>>,
    ) -> Result<()> {
        if let (Job::Write(claims) | Job::Commit(claims, ..), Some(Ok(Response::Written(how, _)))) =
            (&job, &response)
        {
            let told = if *how == Durability::Safe { Told::Safe } else { Told::Saved };
            for &claim in claims {
                self.record.tell(claim, told, self.now);
                self.tell_story(format!("{:?} is {how:?}", self.record.claims[claim].effect));
            }
        }
        // Commits are repeated whatever the answer, and late ones race with deletes.
        let (claims, stamp, repeats) = match (job, response) {
            (Job::Prepare(claims), Some(Ok(Response::Prepared(stamp)))) => {
                if self.mix.has_order {
                    let Reader { token, reading, .. } = &self.reader;
                    self.record.follows.insert(claims[0], (token.clone(), reading.clone()));
                }
                (claims, stamp.into(), self.rng.random_range(0..3))
            }
            (Job::Reach(edge, claims, stamp, repeats), Some(Ok(_))) => {
                return self.send_commit(edge, claims, stamp, repeats);
            }
            (
                Job::Commit(claims, stamp, repeats @ 1..)
                | Job::Reach(_, claims, stamp, repeats @ 1..),
                _,
            ) => (claims, stamp, repeats - 1),
            (Job::Script(script), response) => return Ok(script.send(response)?),
            _ => return Ok(()),
        };
        if self.now < self.mix.duration_ms {
            let edge = self.any_edge();
            let Some((token, _)) = self.record.follows.get(&claims[0]) else {
                return self.send_commit(edge, claims, stamp, repeats);
            };
            let request = Request::Reach(token.clone());
            self.call(edge, request, Call::Operator(Job::Reach(edge, claims, stamp, repeats)));
        }
        Ok(())
    }

    fn send_commit(
        &mut self,
        edge: EdgeId,
        claims: Vec<usize>,
        stamp: Box<Stamp>,
        repeats: u32,
    ) -> Result<()> {
        let token = self.record.follows.get(&claims[0]).map(|it| &it.0);
        let sent = token.into_iter().fold(Stamp::decode(&stamp.encode())?, Stamp::after);
        let request = Request::Commit(sent, self.any_durability());
        self.call(edge, request, Call::Operator(Job::Commit(claims, stamp, repeats)));
        Ok(())
    }

    /// An edge that shows a tracer which was written in order shows all that its token stands for, unless that may be lost.
    pub fn check_order(&mut self, reading: &Reading) -> Result<()> {
        for (&first, (_, earlier)) in
            self.record.follows.iter().filter(|_| self.record.disks_lost == 0)
        {
            if let Effect::Inserts(id) = self.record.claims[first].effect
                && reading.has_tracer(id)
            {
                ensure!(
                    reading.covers(earlier),
                    "tracer {id} shows without {:?} or {:?} of its token",
                    earlier.dots.difference(&reading.dots),
                    Vec::from_iter(
                        earlier
                            .levels
                            .iter()
                            .filter(|it| reading.level(*it.0) != *it.1)
                            .map(|it| (it, reading.level(*it.0)))
                    )
                );
                *self.paths.entry("writes_in_order_judged").or_default() += 1;
            }
        }
        Ok(())
    }

    /// Reads for the reader, at the moment that an edge says it has reached the token.
    pub fn observe_reply(
        &mut self,
        edge: EdgeId,
        id: RequestId,
        response: &Result<Response, Refusal>,
    ) -> Result<()> {
        let (Some(Call::Operator(Job::Read(reads))), Ok(Response::Reached)) =
            (self.calls.get(&id), response)
        else {
            return Ok(());
        };
        if *reads != self.reader.reads {
            return Ok(());
        }
        let mut reading = self.read_edge(edge)?;
        // Half the time it reads one key, so that tokens list levels as well as name edges.
        let place = reading
            .levels
            .keys()
            .copied()
            .filter(|&place| !reading.is_closed(place))
            .choose(&mut self.rng)
            .filter(|_| self.rng.random_bool(0.5));
        // The token of one open key says nothing of other days.
        reading.agreed = if place.is_some() { self.reader.reading.agreed } else { reading.agreed };
        let known = &self.reader.reading.levels;
        reading
            .levels
            .retain(|at, _| place.is_none_or(|place| place == *at) || known.contains_key(at));
        for (at, level) in
            reading.levels.iter_mut().filter(|(at, _)| place.is_some_and(|place| place != **at))
        {
            *level = known[at];
        }
        self.tell_story(format!("the reader reads {place:?} at edge {edge}"));
        self.reader
            .reading
            .advance(reading)
            .with_context(|| format!("with a read token, at edge {edge}"))?;
        let process =
            self.edges[usize::from(edge.0)].process.as_mut().context("it has just answered")?;
        let version = process.edge.charter().versions.current().map(|it| it.id());
        ensure!(version >= self.reader.version, "a read token went back to version {version:?}");
        self.reader.version = version;
        // A view that reads a tally in every version of the application, so its token has them all.
        let place = place.filter(|&(tally, _)| process.edge.replica().app().get(tally).is_some());
        let (read, key) = place.map_or((relation("both_ways"), None), |(tally, key)| {
            (tally, Some(key_of((tally, key))))
        });
        let token = process.edge.read_token(Some(&self.reader.token), read, key.as_ref());
        self.reader.token = ReadToken::decode(&token.encode())?;
        self.reader.reads += 1;
        *self.paths.entry("read_tokens_reached").or_default() += 1;
        Ok(())
    }
}
