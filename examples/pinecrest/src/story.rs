//! The demo, step by step.

use std::{io::Write, path::Path, thread, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::builder::RangedU64ValueParser as Range;
use driftwood_client::{
    Client,
    api::{Durability, Operation},
};
use indicatif::{DecimalBytes, HumanCount};
use rand::{SeedableRng, rngs::StdRng};

use crate::{
    books::{Books, Counts, List},
    cluster::Cluster,
    narrator::{Narrator, Progress, number},
    phone::{Phone, Report},
    verdict::{Holding, settle},
};

const ROWS_PER_WRITE: usize = 4000;
/// The catalog changes in this many rounds, spread over the phones' time offline.
const ROUNDS: usize = 20;
const CONTRACTS_PER_ROUND: usize = 15;
const CAPS_PER_ROUND: usize = 25;

/// Pinecrest's phones show ads offline, then return to a cluster that has lost an edge.
#[derive(clap::Parser)]
#[command(bin_name = "cargo xtask demo")]
pub struct Options {
    /// Edge processes.
    #[arg(long, default_value_t = 5, value_parser = Range::<usize>::new().range(3..=100))]
    edges: usize,
    /// Phone processes.
    #[arg(long, default_value_t = 6, value_parser = Range::<usize>::new().range(1..=100))]
    phones: usize,
    /// Campaigns in the catalog.
    #[arg(long, default_value_t = 40_000, value_parser = Range::<usize>::new().range(1..))]
    campaigns: usize,
    /// Contracts in the catalog.
    #[arg(long, default_value_t = 12_000, value_parser = Range::<usize>::new().range(1..))]
    contracts: usize,
    /// Impressions on each phone.
    #[arg(long, default_value_t = 5000)]
    impressions: usize,
    /// Decides the catalog, its changes and the ads that are shown.
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

struct Story<'a> {
    options: &'a Options,
    narrator: Narrator<'a>,
    random: StdRng,
    books: Books,
    /// Before the cluster, whose folder holds theirs, so that they are dropped first.
    phones: Vec<Phone>,
    cluster: Cluster,
}

/// Plays the demo with the command `driftwood`, and fails unless every replica ends up right.
/// Either way, it leaves no process running and nothing in `scratch`.
pub fn run(
    options: &Options,
    driftwood: &Path,
    scratch: &Path,
    output: &mut dyn Write,
) -> Result<()> {
    let mut story = Story::begin(options, driftwood, scratch, Narrator::new(output))?;
    story.load_catalog()?;
    let seats = story.install_phones()?;
    story.go_offline()?;
    let killed = story.kill_an_edge(&seats)?;
    story.come_back(&seats, killed)?;
    story.check(killed)?;
    story.end(driftwood)
}

impl<'a> Story<'a> {
    fn begin(
        options: &'a Options,
        driftwood: &Path,
        scratch: &Path,
        mut narrator: Narrator<'a>,
    ) -> Result<Self> {
        narrator.say(
            "Pinecrest Ads serves ads inside mobile games. A phone may show a campaign while its contract\n\
             is active and its impressions are below its cap: the view `ads` in examples/pinecrest/app.sql.",
        )?;
        let progress = narrator.step(format!("Starting {} edges", options.edges), 1, "cluster")?;
        let cluster = Cluster::start(driftwood, scratch, options.edges)?;
        narrator.note(format!(
            "Ready in {}. Each is its own process, with its own disk and TLS keys.",
            progress.time()
        ))?;
        let mut random = StdRng::seed_from_u64(options.seed);
        let books = Books::invent(options.campaigns, options.contracts, &mut random);
        Ok(Self { options, narrator, random, books, phones: Vec::new(), cluster })
    }

    fn load_catalog(&mut self) -> Result<()> {
        let (campaigns, contracts) = (self.options.campaigns, self.options.contracts);
        let title =
            format!("Loading {} campaigns and {} contracts", number(campaigns), number(contracts));
        let progress = self.narrator.step(title, campaigns + contracts, "rows")?;
        let mut operator = Client::new(&self.cluster.operator)?;
        for rows in self.books.inserts().chunks(ROWS_PER_WRITE) {
            operator.write(rows.to_vec(), Durability::Safe)?;
            progress.advance(rows.len())?;
        }
        let listed = number(self.books.list().len());
        self.narrator
            .note(format!("Loaded in {}. {listed} campaigns may be shown.", progress.time()))
    }

    /// Returns the edge that each phone used.
    fn install_phones(&mut self) -> Result<Vec<usize>> {
        let count = self.options.phones;
        let progress = self.narrator.step(
            format!("Installing the game on {count} phones"),
            count,
            "phones",
        )?;
        let (cluster, list) = (&self.cluster, self.books.list());
        let installs = in_parallel(1..=count, |number| {
            let mut phone = Phone::install(cluster, number)?;
            let (_, syncs) = settle_phone(&mut phone, cluster, &list, &progress)?;
            Ok((phone, syncs))
        })?;
        let bytes: u64 =
            installs.iter().flat_map(|(_, syncs)| syncs).map(|sync| sync.bytes_down).sum();
        let seats =
            installs.iter().filter_map(|(_, syncs)| syncs.last()).map(|sync| sync.seat).collect();
        self.phones = installs.into_iter().map(|(phone, _)| phone).collect();
        let each = DecimalBytes(bytes / count as u64);
        self.narrator.note(format!(
            "Done in {}. Each is its own process, and downloaded {each}: only the view.",
            progress.time()
        ))?;
        Ok(seats)
    }

    fn go_offline(&mut self) -> Result<()> {
        let Options { impressions, phones, .. } = *self.options;
        let title = format!(
            "The phones go offline and show {} ads each, while the catalog changes",
            number(impressions)
        );
        let progress = self.narrator.step(title, impressions * phones, "impressions")?;
        let synced = self.books.clone();
        let players = Vec::from_iter(
            self.phones.iter_mut().map(|phone| (phone, StdRng::from_rng(&mut self.random))),
        );
        let mut operator = Client::new(&self.cluster.operator)?;
        thread::scope(|scope| {
            let playing = scope.spawn(|| {
                in_parallel(players, |(phone, mut random)| {
                    phone.play(impressions, &synced, &mut random, &progress)
                })
            });
            for round in 0..ROUNDS {
                while progress.position() * ROUNDS < round * impressions * phones
                    && !playing.is_finished()
                {
                    thread::sleep(Duration::from_millis(5));
                }
                operator
                    .write(round_of_changes(&mut self.books, &mut self.random), Durability::Safe)?;
            }
            playing.join().expect("playing does not panic")
        })?;
        self.phones.iter().for_each(|phone| self.books.record(&phone.shown));

        let (total, toggles, caps) =
            (number(impressions * phones), ROUNDS * CONTRACTS_PER_ROUND, ROUNDS * CAPS_PER_ROUND);
        let stops: usize = self.phones.iter().map(|phone| phone.stopped.len()).sum();
        self.narrator.note(format!(
            "{total} impressions saved on the phones' disks in {}. No edge knows of them.",
            progress.time()
        ))?;
        self.narrator.note(format!(
            "{stops} times, a phone's own impressions reached a cap, and it dropped that campaign."
        ))?;
        self.narrator.note(format!("Meanwhile, at the edges: {toggles} pauses or resumptions of contracts, {caps} new caps."))
    }

    fn kill_an_edge(&mut self, seats: &[usize]) -> Result<usize> {
        let users = |seat: usize| seats.iter().filter(|used| **used == seat).count();
        let busiest =
            (0..self.options.edges).max_by_key(|seat| users(*seat)).context("no edges")?;
        self.narrator.step(
            format!("Killing edge {busiest}, the one that most phones use"),
            1,
            "edge",
        )?;
        let process = self.cluster.kill(busiest).context("it was not running")?;
        self.narrator.note(format!("kill -9 {process}"))?;
        Ok(busiest)
    }

    fn come_back(&mut self, seats: &[usize], killed: usize) -> Result<()> {
        let progress =
            self.narrator.step("The phones come back, all at once", seats.len(), "phones")?;
        let lines = in_parallel(self.phones.iter_mut().zip(seats), |(phone, &before)| {
            let Report { seat, bytes_up, bytes_down } = phone.sync(&self.cluster)?;
            progress.advance(1)?;
            let [up, down] = [bytes_up, bytes_down].map(|bytes| DecimalBytes(bytes).to_string());
            let detour = if before == killed {
                format!(" (edge {killed} did not answer)")
            } else {
                String::new()
            };
            Ok(format!(
                "{:<9}{up:>9} up, {down:>9} down, safe in {} at edge {seat}{detour}",
                phone.name,
                progress.time()
            ))
        })?;
        lines.iter().try_for_each(|line| self.narrator.note(line))
    }

    fn check(&mut self, killed: usize) -> Result<()> {
        let Options { edges, phones, .. } = *self.options;
        let title = format!("Restarting edge {killed}, and checking every row of every replica");
        let progress = self.narrator.step(title, edges + phones, "replicas")?;
        self.cluster.restart(killed)?;
        let (cluster, list, counts) = (&self.cluster, self.books.list(), &self.books.counts);
        let mut replicas = in_parallel(0..edges, |seat| {
            let (name, mut client) = (format!("edge {seat}"), cluster.client_at(seat)?);
            Ok((settle(&name, (&list, counts), &progress, || Holding::of_edge(&mut client))?, name))
        })?;
        replicas.extend(in_parallel(&mut self.phones, |phone| {
            Ok((settle_phone(phone, cluster, &list, &progress)?.0, phone.name.clone()))
        })?);

        let row = |[name, total, listed, digest, verdict]: [&str; 5]| {
            format!("{name:<10}{total:>12}{listed:>12}   {digest:<16}  {verdict}")
        };
        let total = |counts: &Counts| HumanCount(counts.values().sum()).to_string();
        self.narrator.note(row(["", "impressions", "campaigns", "list's digest", ""]))?;
        self.narrator.note(row([
            "expected",
            &total(counts),
            &number(list.len()).to_string(),
            "",
            "",
        ]))?;
        for (Holding { list, digest, counts }, name) in &replicas {
            ensure!(
                *digest == replicas[0].0.digest,
                "{name} has the right list, but another digest"
            );
            let total = counts.as_ref().map_or("-".into(), total);
            self.narrator.note(row([
                name,
                &total,
                &number(list.len()).to_string(),
                digest,
                "✓",
            ]))?;
        }
        self.explain_overshoot()
    }

    fn explain_overshoot(&mut self) -> Result<()> {
        let excess = |id: &usize| self.books.counts[id] - self.books.cap(*id);
        let Some(id) =
            self.books.capped().into_iter().filter(|id| excess(id) > 0).max_by_key(excess)
        else {
            return Ok(());
        };
        let (count, cap) = (number(self.books.counts[&id] as usize), self.books.cap(id));
        self.narrator.note("")?;
        self.narrator.note("Offline phones cannot see each other, so caps bind late, but the count is never wrong:")?;
        self.narrator.note(format!(
            "campaign {id}, with a cap of {cap}, was shown {count} times, and is now on no list."
        ))
    }

    fn end(self, driftwood: &Path) -> Result<()> {
        let here = std::env::current_dir()?;
        let driftwood = driftwood.strip_prefix(here).unwrap_or(driftwood).display();
        let Self { options, mut narrator, books, phones, cluster, .. } = self;
        drop((phones, cluster));
        narrator.say(format!(
            "\nEvery count is exact: {total} impressions over {shown} campaigns, none lost and none doubled.\n\
             All {replicas} replicas have the same list. {capped} campaigns reached their caps, and have left it.\n\
             That took {seconds:.0} s. Every process has stopped, and every file is gone.\n\n\
             Next, run a cluster of your own (docs/reference/cli.md):\n  \
             {driftwood} cluster up examples/pinecrest/app.sql",
            total = HumanCount(books.counts.values().sum()),
            shown = number(books.counts.len()),
            replicas = options.edges + options.phones,
            capped = number(books.capped().len()),
            seconds = narrator.elapsed().as_secs_f64(),
        ))
    }
}

fn round_of_changes(books: &mut Books, random: &mut StdRng) -> Vec<Operation> {
    let mut changes =
        Vec::from_iter((0..CONTRACTS_PER_ROUND).map(|_| books.toggle_contract(random)));
    changes.extend((0..CAPS_PER_ROUND).map(|_| books.change_cap(random)));
    changes
}

/// Syncs until the phone has `list`: the edge that it meets may be a moment behind the others.
fn settle_phone(
    phone: &mut Phone,
    cluster: &Cluster,
    list: &List,
    progress: &Progress,
) -> Result<(Holding, Vec<Report>)> {
    let mut syncs = Vec::new();
    let holding = settle(&phone.name.clone(), (list, &Counts::new()), progress, || {
        syncs.push(phone.sync(cluster)?);
        phone.list().map(|(list, digest)| Holding { list, digest, counts: None })
    })?;
    Ok((holding, syncs))
}

/// A thread for each item.
fn in_parallel<Item: Send, Done: Send>(
    items: impl IntoIterator<Item = Item>,
    work: impl Fn(Item) -> Result<Done> + Sync,
) -> Result<Vec<Done>> {
    thread::scope(|scope| {
        let threads = Vec::from_iter(items.into_iter().map(|item| scope.spawn(|| work(item))));
        threads.into_iter().map(|thread| thread.join().expect("the work does not panic")).collect()
    })
}
