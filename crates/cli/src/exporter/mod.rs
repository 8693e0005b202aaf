//! `driftwood export --to`: keeps tables in a database equal to the totals of the exported tallies.
//!
//! A [`drainer`] for each edge fetches a page, and waits. The main thread commits all the pages that have
//! come to the [`sink`] in one transaction, and lets their drainers go on. So a silent edge holds up no
//! other, and rounds grow with the backlog. [`driftwood_protocol::export`] says why each update counts once.
//! After each of its [`passes`] over the spools, it has the edges [`compare`] the rows that devices write.

mod columns;
mod compare;
mod drainer;
mod folder;
mod history;
mod passes;
mod postgresql;
mod refused;
mod reload;
mod rows;
mod schema;
mod sink;
mod sql;

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        mpsc::{self, Sender},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow};
use driftwood_client::{Client, Error, Profile, api::ExportSource};
use driftwood_flow::App;
use driftwood_protocol::export::{Destination, ExportError, Page};
use serde_json::json;

use self::{
    compare::{Comparison, Verdict},
    drainer::{Drainer, Fetched},
    passes::Pass,
    schema::Schema,
    sink::Sink,
};
use crate::{answer::Answer, operator::Connection, text::counted};

/// Between two questions to an edge that had nothing more. It bounds the lag, and the rate of commits.
const PAUSE: Duration = Duration::from_secs(1);
const PAUSE_IF_ONCE: Duration = Duration::from_millis(50);
/// After this long without a page, the edges of the profile are asked where the cluster is.
const SILENCE_MAX: Duration = Duration::from_secs(5);
/// Between two tries of rows that the destination goes on refusing.
const REFUSED_PAUSE: Duration = Duration::from_secs(30);
/// For how long an edge that falls silent just after a pass holds up the others.
const SURVEY_MAX: Duration = Duration::from_secs(2);
/// For how long `--once` waits for edits to spread, or for writes to a row that differs to stop.
const COMPARING_MAX: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[group(id = "continuous")]
pub struct Options {
    /// Keep each tally that is declared WITH (export = …) in a table of this PostgreSQL database, or of
    /// export.sqlite in this folder, until interrupted.
    #[arg(long, value_name = "postgres://… | FOLDER")]
    to: Option<String>,
    /// End once all that was written before the start is exported.
    #[arg(long, requires = "to")]
    once: bool,
    /// Take the export over from another destination. This one never gets what that one was given.
    #[arg(long, requires = "to")]
    take_over: bool,
}

struct Exporter<'a> {
    options: &'a Options,
    connection: &'a Connection,
    sink: Sink,
    /// What the drainers tell their edges. Its generation is 0 until a majority of those is claimed.
    destination: Destination,
    /// The generation that each edge has named until then.
    claimed: BTreeMap<u16, u64>,
    schema: Schema,
    comparison: Comparison,
    revision: u64,
    drainers: BTreeMap<u16, Drainer>,
    pages: Sender<Fetched>,
    exported: u64,
    /// The generation in which it has made sure that no [`reload`] is left to do.
    reloaded: u64,
}

pub fn run(options: &Options, connection: &Connection) -> Result<()> {
    let advice = |error: &ExportError| match error {
        ExportError::OtherDestination => {
            "export to that one, or copy its database to here. To go on here without what it was \
             given, or if the cluster has been restored and this is the one to go on, run this once \
             with --take-over"
        }
        ExportError::WentBack => {
            "recover its latest commits. To go on without them, run this once with --take-over"
        }
        ExportError::Malformed => "use the release of `driftwood` that the edges run",
    };
    export(options, connection).map_err(|error| match error.downcast_ref() {
        Some(cause) => anyhow!("{cause}; {}", advice(cause)),
        None => error,
    })
}

fn export(options: &Options, connection: &Connection) -> Result<()> {
    let is_away = |it: &anyhow::Error| it.downcast_ref().is_some_and(Error::is_passing);
    let source = loop {
        match first_source(connection, connection.patience) {
            Err(error) if is_away(&error) && !options.once => {
                eprintln!("The cluster cannot be reached, and is tried again: {error:#}");
                std::thread::sleep(PAUSE);
            }
            source => break source?,
        }
    };
    anyhow::ensure!(
        has_exports(&source),
        "this application exports nothing; declare a tally WITH (export = 'only') or 'also'"
    );
    let to = options.to.as_deref().context("give a name, or --to")?;
    let mut sink = Sink::new(to, source.cluster, options.once.then_some(connection.patience))?;
    let mut destination = sink.destination()?;
    if options.take_over {
        destination.generation = 0;
    }
    let (pages, arrivals) = mpsc::channel();
    let (claimed, schema, drainers) = Default::default();
    let mut exporter = Exporter {
        options,
        connection,
        sink,
        destination,
        claimed,
        schema,
        comparison: Comparison::new(
            if options.once { connection.patience.max(SURVEY_MAX) } else { SURVEY_MAX },
            destination.commits,
        ),
        revision: 0,
        drainers,
        pages,
        exported: 0,
        reloaded: 0,
    };
    let patience = if options.once { connection.patience } else { Duration::MAX };
    let (mut pass, mut first_compared_at) = (Pass::new(patience), None);
    exporter.learn(None, source)?;
    exporter.sink.retry_refused(&exporter.schema)?;
    let (mut heard_at, mut retry_at) = (Instant::now(), Instant::now());
    loop {
        let first = arrivals.recv_timeout(PAUSE).ok();
        let mut fetched = Vec::from_iter(first.into_iter().chain(arrivals.try_iter()));
        exporter.take(&mut fetched)?;
        if pass.is_done(&fetched, exporter.drainers.keys())? {
            let verdict = exporter.compare()?;
            // However long the first reading took, a difference gets its second.
            let is_late = first_compared_at.is_some_and(|at: Instant| at.elapsed() > COMPARING_MAX);
            first_compared_at.get_or_insert_with(Instant::now);
            if options.once && (is_late || matches!(verdict, Verdict::Agreed | Verdict::Unanswered))
            {
                return exporter.finish(verdict);
            }
            pass = Pass::new(patience);
        }
        if !fetched.is_empty() {
            heard_at = Instant::now();
        } else if !options.once && heard_at.elapsed() >= SILENCE_MAX {
            // Every edge that it knows may have retired. The drainers tell of those that fail.
            if let Ok(source) = first_source(connection, Duration::ZERO) {
                exporter.learn(None, source)?;
            }
            heard_at = Instant::now();
        }
        fetched.into_iter().for_each(|it| it.acknowledge(exporter.destination));
        if !options.once
            && exporter.sink.refused > 0
            && retry_at <= Instant::now()
            && !exporter.sink.retry_refused(&exporter.schema)?
        {
            exporter.check_none_refused().unwrap_or_else(|error| eprintln!("{error}."));
            retry_at = Instant::now() + REFUSED_PAUSE;
        }
    }
}

/// Asks all the edges of the profile at once, so that silent ones delay nothing.
fn first_source(connection: &Connection, patience: Duration) -> Result<ExportSource> {
    let profile = Arc::new(connection.access.administrator()?);
    let (answer, answers) = mpsc::channel();
    for seat in profile.seats() {
        let (profile, answer) = (profile.clone(), answer.clone());
        let ask = move || Client::only_at(&profile, seat)?.with_patience(patience).export_source();
        std::thread::spawn(move || _ = answer.send(ask()));
    }
    drop(answer);
    // An edge may have missed the file with the export, or with the grant.
    let mut others = Vec::new();
    for answer in answers {
        match answer {
            Ok(source) if has_exports(&source) => return Ok(source),
            other => others.push(other),
        }
    }
    let best = others.into_iter().min_by_key(|it| it.as_ref().err().map(Error::is_passing));
    Ok(best.context("the profile lists no edge")??)
}

fn has_exports(source: &ExportSource) -> bool {
    source.files.iter().any(|sql| App::from_sql(sql).map_or(true, |app| app.has_exports()))
}

impl Exporter<'_> {
    /// Once this has succeeded, the edges may drop the pages.
    fn take(&mut self, fetched: &mut [Fetched]) -> Result<()> {
        for it in &mut *fetched {
            self.comparison.watch(it);
            it.source.take().map_or(Ok(()), |source| self.learn(Some(it.seat), source))?;
        }
        // While it takes over, an edge that was asked with generation 0 still names the other destination.
        let is_refused = |it: &Fetched| {
            it.page.destination.id != self.destination.id
                && !(self.options.take_over && it.is_claim)
        };
        if fetched.iter().any(is_refused) {
            return Err(ExportError::OtherDestination.into());
        }
        if self.destination.generation == 0 {
            return self.claim(fetched);
        }
        let pages = Vec::from_iter(fetched.iter().filter(|it| !it.is_claim).map(|it| &it.page));
        pages.iter().try_for_each(|page| self.check_is_named(page))?;
        // By now an edge has turned the other destination away.
        if let Some(generation) = pages.iter().map(|it| it.destination.generation).max()
            && self.reloaded < generation
        {
            self.reload().context("cannot read the rows of the tables that devices write")?;
            self.reloaded = generation;
        }
        // An edge may name another commit than the last one seen here. Only the database can tell if it has that.
        if pages.iter().any(|page| !page.is_empty() || page.destination != self.destination) {
            let commit = self.sink.commit(&self.schema, &pages)?;
            self.destination = commit.destination;
            self.exported += commit.updates;
        }
        Ok(())
    }

    /// A profile with the edges that it drains.
    fn edges(&self) -> Result<Profile> {
        let edges = self.drainers.values().map(|it| it.url.clone()).collect();
        Ok(Profile { edges, ..self.connection.access.administrator()? })
    }

    fn compare(&mut self) -> Result<Verdict> {
        // The profile may be in the middle of a renewal. The drainers tell if it stays unreadable.
        let Ok(edges) = self.edges() else { return Ok(Verdict::Unanswered) };
        let commit = self.destination.commits;
        let verdict = self.comparison.run(commit, edges, &mut self.sink, &self.schema);
        verdict.context("cannot compare the rows of the tables that devices write")
    }

    fn reload(&mut self) -> Result<()> {
        let Some(is_needed) = self.sink.due_reload()? else { return Ok(()) };
        let mut client = Client::new(&self.edges()?)?.with_patience(self.connection.patience);
        match reload::run(&mut client, &mut self.sink, &self.schema, None) {
            Err(error) if !is_needed && error.is::<Error>() => {
                eprintln!("The rows that devices write will be checked later: {error:#}");
                Ok(())
            }
            outcome => outcome.map(drop),
        }
    }

    /// Fails if the edge waits for a take-over, as after a restore. That would forgive lost commits, so
    /// those are looked for first.
    fn check_is_named(&mut self, page: &Page) -> Result<()> {
        if page.destination.generation <= self.destination.generation {
            return Ok(());
        }
        let generation = self.sink.destination()?.generation;
        if page.destination.generation <= generation {
            return Ok(());
        }
        self.sink.commit(&self.schema, &[&page.bare(generation)])?;
        anyhow::bail!(
            "the cluster has been restored, or this destination has lost its last take-over. If the \
             export is to go on here, run this once with --take-over"
        )
    }

    /// Ends `--once`. It gives each row that is set aside another try, and fails if any is left.
    fn finish(&mut self, verdict: Verdict) -> Result<()> {
        if matches!(verdict, Verdict::Apart | Verdict::Unanswered) {
            eprintln!(
                "Some edge is out of reach of the others, or gives no rows. So the rows that devices \
                 write are compared with the edges' at a later run."
            );
        }
        for _ in 0..self.sink.refused.div_ceil(refused::RETRIED_AT_ONCE) {
            self.sink.retry_refused(&self.schema)?;
        }
        self.check_none_refused()?;
        let text = format!("Exported {} to {}.", counted(self.exported, "update"), self.sink);
        Answer::of_change(text, json!({ "updates": self.exported }))
            .print(self.connection.access.json)
    }

    fn check_none_refused(&self) -> Result<()> {
        anyhow::ensure!(
            self.sink.refused == 0,
            "{} refuses {}, which its totals lack until it takes them; its table `{}` has each, and why",
            self.sink,
            counted(self.sink.refused, "row"),
            refused::TABLE
        );
        Ok(())
    }

    fn claim(&mut self, fetched: &[Fetched]) -> Result<()> {
        self.claimed.extend(fetched.iter().map(|it| (it.seat, it.page.destination.generation)));
        if self.claimed.len() > self.drainers.len() / 2 {
            let others = self.claimed.values().filter(|_| self.options.take_over);
            let generation = others.max().map_or(1, |it| it.saturating_add(1));
            self.destination = self.sink.raise_generation(generation, self.options.take_over)?;
        }
        Ok(())
    }

    /// Follows new SQL files, and edges that have come, gone or moved.
    fn learn(
        &mut self,
        seat: Option<u16>,
        ExportSource { revision, edges, files, cluster }: ExportSource,
    ) -> Result<()> {
        anyhow::ensure!(cluster == self.sink.cluster, "another cluster now has these addresses");
        if revision >= self.revision {
            self.revision = revision;
            let count = self.drainers.len();
            self.drainers.retain(|seat, drainer| edges.get(seat) == Some(&drainer.url));
            if self.drainers.len() < count {
                self.comparison.doubt();
            }
            let pause = if self.options.once { PAUSE_IF_ONCE } else { PAUSE };
            for (seat, url) in edges {
                let (access, pages) = (&self.connection.access, &self.pages);
                let start = || Drainer::start(seat, url, access, self.destination, pause, pages);
                self.drainers.entry(seat).or_insert_with(start);
            }
        }
        if self.schema.learn(seat, files, &Vec::from_iter(self.drainers.keys().copied()))? {
            self.sink.make_tables(&self.schema)?;
        }
        Ok(())
    }
}
