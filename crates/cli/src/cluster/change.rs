//! What the commands that change a running cluster share: its folder, its edges, and their progress.
//!
//! Each command repeats "look, then do the next thing", so it may be interrupted and run again.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
    sync::{Mutex, MutexGuard, PoisonError},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use driftwood_client::{
    Client, Error, Profile,
    api::{AmendQuery, EdgeStatus, ErrorCode},
};
use driftwood_edge::cluster::{ClusterFolder, Credentials, Rotation, is_endorsed};
use driftwood_lattice::Lattice;
use driftwood_protocol::{
    Charter, Coordinator, EdgeId, Endorsement, Goal, Progress, Seals, Testimony, Versions,
};
use indicatif::ProgressBar;
use rayon::{ThreadPool, ThreadPoolBuilder, prelude::*};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::{Value as Json, json};

use crate::{
    answer::Answer,
    text::{counted, listed, program, seconds},
};

/// Silent edges each hold a thread until their timeout.
const THREADS: usize = 64;
const PAUSE_MS: std::ops::Range<u64> = 100..300;

/// The options of every command that changes a cluster.
#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// The cluster's folder, with authority/ [default: that of a cluster started in this folder].
    #[arg(long, value_name = "DIR", env = "DRIFTWOOD_CLUSTER")]
    cluster: Option<PathBuf>,
    /// Give up after this many seconds. The same command carries on later [default: never].
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    timeout: Option<Duration>,
    /// Print JSON.
    #[arg(long)]
    json: bool,
}

impl Options {
    /// For a command that has only a cluster's folder to give.
    pub fn of(cluster: Option<PathBuf>) -> Self {
        Self { cluster, timeout: None, json: false }
    }
}

/// One run of such a command.
pub struct Change {
    pub folder: ClusterFolder,
    /// The greatest that it has met, without the SQL files.
    pub charter: Charter,
    profile: Mutex<Profile>,
    /// The CA that the folder trusted at first. A rotation must still hear of what that one endorsed.
    first_ca: String,
    threads: ThreadPool,
    spinner: ProgressBar,
    deadline: Option<Instant>,
    json: bool,
    /// The edges that run, but whose keys do not match the folder's, each with how they differ.
    strangers: Mutex<BTreeMap<EdgeId, &'static str>>,
    /// The edges that have refused a request since the last pause, each with its reason.
    refusals: Mutex<BTreeMap<EdgeId, String>>,
    /// The edges whose last answer had keys that the CA has not endorsed.
    suspects: Mutex<BTreeSet<EdgeId>>,
}

impl Change {
    /// Opens the folder, and brings it up to what the edges know. It tells them nothing.
    pub fn open(options: &Options) -> Result<Self> {
        let folder = super::open_folder(options.cluster.as_deref())?;
        let profile = folder.administrator().context("this needs the cluster's authority/")?;
        let mut change = Self {
            charter: folder.file().charter(),
            folder,
            first_ca: profile.ca.clone(),
            profile: profile.into(),
            threads: ThreadPoolBuilder::new().num_threads(THREADS).build()?,
            spinner: ProgressBar::new_spinner(),
            deadline: options.timeout.and_then(|timeout| Instant::now().checked_add(timeout)),
            json: options.json,
            strangers: Mutex::default(),
            refusals: Mutex::default(),
            suspects: Mutex::default(),
        };
        change.spinner.enable_steady_tick(Duration::from_millis(100));
        if change.hear_some()? || change.hear_by_spare_key()? {
            return Ok(change);
        }
        let edges = Vec::from_iter(change.charter.layout.edges());
        if change.charter.restoration > 0 {
            change.check_restore_was_used(&edges)?;
        }
        ensure!(
            !edges.iter().all(|&edge| change.mismatch(edge).is_some()),
            "every edge refuses this folder's keys; use the folder from which they were last rotated"
        );
        Ok(change)
    }

    /// As [`Self::hear_some`], if edges refuse the folder's token key. The folder so learns that it was dropped.
    fn hear_by_spare_key(&mut self) -> Result<bool> {
        let is_refused = self.charter.layout.edges().any(|edge| self.mismatch(edge).is_some());
        let Some(spare) = self.folder.spare_administrator().filter(|_| is_refused) else {
            return Ok(false);
        };
        *self.profile() = spare;
        let has_heard = self.hear_some()?;
        *self.profile() = self.folder.administrator()?;
        if self.folder.needs_spare_token_key() {
            self.say(
                "An edge remembers that authority/token.key was dropped after the backup, so its \
                 tokens are refused. Run `driftwood rotate token-key`, and mint them anew.",
            );
        }
        Ok(has_heard)
    }

    /// `restore --all` names itself in `cluster.toml`, and an edge that started from that file
    /// could not link with those that still run on their own disks.
    fn check_restore_was_used(&mut self, edges: &[EdgeId]) -> Result<()> {
        let mut answers = self.post(&Charter::default(), edges.iter().copied(), |it| it)?;
        answers.retain(|(_, it)| {
            it.is_caught_up && it.charter.restoration != self.charter.restoration
        });
        let earlier = Vec::from_iter(answers.iter().map(|&(edge, _)| edge));
        if earlier.is_empty() {
            return Ok(());
        }
        ensure!(
            earlier.len() == edges.len()
                && answers
                    .iter()
                    .all(|it| it.1.charter.restoration == answers[0].1.charter.restoration),
            "cluster.toml names a restore, but the data of {} is not from it, and the other edges \
             do not say. If no edge has run on the restored folders, delete the line `restoration` \
             from it. Otherwise start every edge on its restored folder",
            listed("edge", &earlier)
        );
        self.say(
            "No edge runs on what was last restored, so cluster.toml no longer names that restore.",
        );
        let discarded = self.charter.restoration;
        self.charter = Charter::join_all(answers.iter().map(|(_, it)| &it.charter));
        self.folder.go_back_to(&self.charter)?;
        *self.profile() = self.folder.administrator()?;
        // A device that has met that restore takes these edges for ones that it has undone, unless they name it.
        let mut restores = self.charter.restores.clone();
        restores.discard(discarded);
        let restoration = self.charter.restoration;
        self.offer(&Charter { restoration, restores, ..Charter::default() }, earlier)?;
        Ok(())
    }

    /// Takes the cluster to `goal`. `on_progress` is told what it waits for.
    pub fn pursue(
        &mut self,
        goal: Goal,
        mut on_progress: impl FnMut(&Self, &Progress) -> Result<()>,
    ) -> Result<Vec<EdgeId>> {
        let mut coordinator = Coordinator::new(goal, self.charter.clone(), rand::random());
        loop {
            self.learn(coordinator.charter())?;
            let progress =
                coordinator.hear(&self.exchange(coordinator.charter(), coordinator.audience())?)?;
            self.learn(coordinator.charter())?;
            on_progress(self, &progress)?;
            match describe(&progress) {
                Some(what) => self.wait_for(&what)?,
                None if progress == Progress::Done => return Ok(coordinator.subjects()),
                None => {}
            }
        }
    }

    /// Gives its charter to `edges`, and takes in what those that answer know.
    pub fn amend(&mut self, edges: impl IntoIterator<Item = EdgeId>) -> Result<Vec<Testimony>> {
        self.exchange(&self.charter.clone(), edges)
    }

    /// Gives `charter` to `edges`, and says which have taken it. The folder gets it only then.
    /// It holds few answers at a time, since each has the whole list of revoked subjects.
    pub fn offer(
        &mut self,
        charter: &Charter,
        edges: impl IntoIterator<Item = EdgeId>,
    ) -> Result<BTreeSet<EdgeId>> {
        let heard = Mutex::new(self.charter.clone());
        let answers = self.post(charter, edges, |testimony| {
            let mut heard = heard.lock().unwrap_or_else(PoisonError::into_inner);
            let is_current = follows(&testimony.charter, &heard);
            is_current.then(|| heard.merge(&testimony.charter))
        })?;
        self.learn(&heard.into_inner().unwrap_or_else(PoisonError::into_inner))?;
        let suspects = self.suspects.lock().unwrap_or_else(PoisonError::into_inner);
        let takers = answers.into_iter().filter_map(|(edge, merged)| merged.map(|_| edge));
        Ok(takers.filter(|edge| !suspects.contains(edge)).collect())
    }

    fn exchange(
        &mut self,
        charter: &Charter,
        edges: impl IntoIterator<Item = EdgeId>,
    ) -> Result<Vec<Testimony>> {
        let answers = self.post(charter, edges, |testimony| testimony)?;
        let mut answers = Vec::from_iter(answers.into_iter().map(|(_, testimony)| testimony));
        answers.retain(|it| follows(&it.charter, &self.charter));
        // An edge on a disk from before the last restore knows what that was meant to undo.
        let restorations = answers.iter().map(|it| it.charter.restoration);
        let restoration = restorations.fold(self.charter.restoration, u64::max);
        answers.retain(|it| it.charter.restoration == restoration);
        answers.iter().try_for_each(|testimony| self.learn(&testimony.charter))?;
        Ok(answers)
    }

    fn post<T: Send>(
        &self,
        charter: &Charter,
        edges: impl IntoIterator<Item = EdgeId>,
        digest: impl Fn(Testimony) -> T + Sync,
    ) -> Result<Vec<(EdgeId, T)>> {
        // Only a change of keys or seats needs it, and then the edge says so.
        let endorsement = self.folder.endorse_charter(charter).ok().map(|it| it.proof);
        // Edges make the seals and pass them on. One has all its ledger's totals, more than a request may.
        let charter = Charter { seals: Seals::default(), ..charter.clone() };
        let answers = self.ask(edges, |client| {
            let client = client.endorsed(endorsement.clone());
            let testimony = client.amend_with(&charter, AmendQuery::RELAY)?;
            // It may have that restore only from a file, and the restored folders be thrown away.
            if testimony.charter.restoration > self.charter.restoration && !testimony.is_caught_up {
                return Ok(None);
            }
            let charter = self.vet(EdgeId(client.seat() as u16), &testimony.charter);
            Ok(Some(digest(Testimony { charter, ..testimony })))
        })?;
        Ok(answers.into_iter().filter_map(|(edge, answer)| Some((edge, answer?))).collect())
    }

    /// What may be believed of the charter that `edge` gave. The next post endorses all that is
    /// learned, so a stolen edge's keys must not be among it. Nor are its SQL files, which only
    /// `apply` passes on: an empty edge has the one that it was started with, applied or not.
    pub fn vet(&self, edge: EdgeId, charter: &Charter) -> Charter {
        let present_ca = self.profile().ca.clone();
        let is_good = |Endorsement { subject, proof }: &Endorsement| {
            [&self.first_ca, &present_ca]
                .iter()
                .any(|ca| is_endorsed(ca, subject.as_bytes(), proof))
        };
        let vetted =
            Charter { versions: Versions::default(), ..self.charter.vet(charter, is_good) };
        let is_suspect = charter.restoration >= self.charter.restoration
            && self.charter.joined(&vetted).lacks_keys_of(charter);
        let mut suspects = self.suspects.lock().unwrap_or_else(PoisonError::into_inner);
        if !is_suspect {
            suspects.remove(&edge);
        } else if suspects.insert(edge) {
            self.say(&format!(
                "Edge {edge} has keys that the CA has not endorsed, and may have been stolen. They \
                 are ignored; replace or retire that edge."
            ));
        }
        vetted
    }

    /// As much of `charter` as this folder may pass on to an edge that lacks it.
    pub fn within_rights(&self, charter: &Charter) -> Charter {
        match self.folder.has_present_key(Rotation::Authority, charter) {
            true => charter.clone(),
            false => charter.unguarded_parts(),
        }
    }

    /// Fails, before anything is changed, if the folder cannot endorse a change of seats.
    pub fn check_has_authority(&self) -> Result<()> {
        let endorsed = self.folder.endorse_charter(&self.charter);
        endorsed.context("changing the layout or the roster needs authority/ca.key")?;
        ensure!(
            self.folder.has_present_key(Rotation::Authority, &self.charter),
            "changing the layout or the roster needs the present authority/ca.key; use the folder \
             from which the authority was last rotated"
        );
        Ok(())
    }

    /// Takes in what some edges know, and says whether one of them has caught up.
    pub fn hear_some(&mut self) -> Result<bool> {
        for some in Vec::from_iter(self.charter.layout.edges()).chunks(THREADS) {
            let answers = self.exchange(&Charter::default(), some.iter().copied())?;
            if answers.iter().any(|it| it.is_caught_up) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Gives each edge its new keys, and says which of them have taken those.
    pub fn install(&self, given: &BTreeMap<EdgeId, Credentials>) -> Result<Vec<EdgeId>> {
        let answers = self.ask(given.keys().copied(), |client| {
            let credentials = &given[&EdgeId(client.seat() as u16)];
            client.endorsed(self.folder.endorse(&credentials.encode()).ok()).install(credentials)
        })?;
        Ok(answers.into_iter().map(|(edge, ())| edge).collect())
    }

    /// How the keys of `edge` differed from the folder's when it was last asked, if they did.
    pub fn mismatch(&self, edge: EdgeId) -> Option<&'static str> {
        self.strangers.lock().unwrap_or_else(PoisonError::into_inner).get(&edge).copied()
    }

    /// Merges `charter` into its own, and into the folder's files.
    pub fn learn(&mut self, charter: &Charter) -> Result<()> {
        if self.charter.merge(charter) {
            self.folder.record(&self.charter)?;
            *self.profile() = self.folder.administrator()?;
        }
        Ok(())
    }

    /// Asks each of `edges` once, all at a time, and gives the answers that came.
    pub fn ask<T: Send>(
        &self,
        edges: impl IntoIterator<Item = EdgeId>,
        question: impl Fn(&mut Client) -> Result<T, Error> + Sync,
    ) -> Result<Vec<(EdgeId, T)>> {
        let mut profile = self.profile().clone();
        // A retired edge is in no profile, but may still be handing over.
        profile.edges = self.folder.file().edges.iter().map(|edge| edge.url()).collect();
        let ask = |edge: EdgeId| {
            let client = Client::only_at(&profile, edge.0.into());
            (edge, client.and_then(|it| question(&mut it.with_patience(Duration::ZERO))))
        };
        let edges = Vec::from_iter(edges).into_par_iter().with_max_len(1);
        let mut answers = Vec::new();
        for (edge, answer) in self.threads.install(|| edges.map(ask).collect::<Vec<_>>()) {
            let mut strangers = self.strangers.lock().unwrap_or_else(PoisonError::into_inner);
            strangers.remove(&edge);
            strangers.extend(answer.as_ref().err().and_then(mismatch).map(|how| (edge, how)));
            let mut refusals = self.refusals.lock().unwrap_or_else(PoisonError::into_inner);
            match answer {
                Ok(answer) => answers.push((edge, answer)),
                Err(
                    error @ Error::Refused {
                        code: ErrorCode::Invalid | ErrorCode::Forbidden, ..
                    },
                ) => {
                    bail!("edge {edge}: {error}")
                }
                Err(Error::Refused { code, message })
                    if code != ErrorCode::CatchingUp && !strangers.contains_key(&edge) =>
                {
                    refusals.insert(edge, message);
                }
                Err(_) => {}
            }
        }
        Ok(answers)
    }

    /// The statuses of those of `edges` that answer. One lost connection is no silence, so if none
    /// does, they are asked again.
    pub fn statuses(&self, edges: &[EdgeId]) -> Result<Vec<(EdgeId, EdgeStatus)>> {
        const SILENCE: Duration = Duration::from_secs(2);
        let answers = self.ask(edges.iter().copied(), Client::status)?;
        if !answers.is_empty() {
            return Ok(answers);
        }
        thread::sleep(SILENCE);
        self.ask(edges.iter().copied(), Client::status)
    }

    /// Says what it is waiting for, and pauses.
    pub fn wait_for(&self, what: &str) -> Result<()> {
        let mut what = what.to_owned();
        let strangers = self.strangers.lock().unwrap_or_else(PoisonError::into_inner).clone();
        if let Some((edge, how)) = strangers.first_key_value() {
            what += &format!(
                ". Edge {edge} {how}: restart it with cluster.toml, ca.pem and edges/{edge}/ from \
                 the folder that has the latest keys"
            );
        }
        let mut refusals = self.refusals.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((edge, reason)) = std::mem::take(&mut *refusals).pop_first() {
            what += &format!(". Edge {edge} runs, but refuses: {reason}");
        }
        drop(refusals);
        let message = format!("Waiting for {what}");
        if self.spinner.is_hidden() && !self.json && self.spinner.message() != message {
            eprintln!("{message}");
        }
        self.spinner.set_message(message);
        ensure!(
            self.deadline.is_none_or(|deadline| Instant::now() < deadline),
            "gave up waiting for {what}. Run the same command again to carry on"
        );
        thread::sleep(Duration::from_millis(rand::random_range(PAUSE_MS)));
        // Another command may have rotated the folder's keys meanwhile, and a token expires.
        if let Ok(profile) =
            ClusterFolder::open(self.folder.path()).and_then(|it| it.administrator())
        {
            *self.profile() = profile;
        }
        Ok(())
    }

    /// Prints a step that stays on the screen.
    pub fn say(&self, text: &str) {
        self.spinner.suspend(|| eprintln!("{text}"));
    }

    /// Whether `driftwood cluster up` runs the edges, and so starts those that have keys.
    pub fn is_local(&self) -> bool {
        fs::File::open(self.path(super::UP_LOCK)).is_ok_and(|lock| lock.try_lock().is_err())
    }

    /// Makes an edge's keys, and says how to start it unless that happens by itself.
    pub fn equip(&self, edge: EdgeId) -> Result<()> {
        self.folder.issue(edge.0)?;
        if !self.is_local() {
            let address = &self.folder.file().edges[usize::from(edge.0)].client;
            self.say(&format!(
                "Give {address} your SQL file, and cluster.toml, ca.pem and edges/{edge}/ from {}. \
                 Run there:\n  driftwood serve APP.sql --cluster FOLDER --edge {edge}",
                self.folder.path().display(),
            ));
        }
        Ok(())
    }

    /// What an interrupted run noted under `name`.
    pub fn noted<T: DeserializeOwned>(&self, name: &str) -> Option<T> {
        serde_json::from_slice(&fs::read(self.note_path(name)).ok()?).ok()
    }

    /// What an interrupted run noted under `name`, or else what `make` gives, noted now.
    pub fn recall<T: Serialize + DeserializeOwned>(
        &self,
        name: &str,
        make: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        if let Some(noted) = self.noted(name) {
            self.say("Carrying on from an earlier run.");
            return Ok(noted);
        }
        let made = make()?;
        self.note(name, &made).map(|()| made)
    }

    /// Notes `what` under `name`, for a run that carries on.
    pub fn note(&self, name: &str, what: &impl Serialize) -> Result<()> {
        let path = self.note_path(name);
        let written = fs::write(&path, serde_json::to_vec(what)?);
        written.with_context(|| format!("cannot write {}", path.display()))
    }

    /// Drops the note, so that the next run starts afresh.
    pub fn forget(&self, name: &str) {
        _ = fs::remove_file(self.note_path(name));
    }

    /// Prints the outcome.
    pub fn conclude(self, text: impl Into<String>, json: Json) -> Result<()> {
        self.spinner.finish_and_clear();
        Answer::of_change(text, json).print(self.json)
    }

    /// Prints what a command that changes nothing has found.
    pub fn conclude_list(self, text: String, json: Json) -> Result<()> {
        self.spinner.finish_and_clear();
        Answer::new(text, json).print(self.json)
    }

    /// Prints that `done` holds at the edges that have taken an [offer](Self::offer).
    pub fn conclude_offer(self, done: &str, takers: &BTreeSet<EdgeId>) -> Result<()> {
        let unheard = Vec::from_iter(self.charter.layout.edges().filter(|it| !takers.contains(it)));
        let mut text = format!("{done} at {}.", counted(takers.len(), "edge"));
        if !unheard.is_empty() {
            text += &format!(" The others will tell {} on its return.", listed("edge", &unheard));
        }
        self.conclude(text, json!({ "edges": takers.len(), "unheard": unheard }))
    }

    fn profile(&self) -> MutexGuard<'_, Profile> {
        self.profile.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn note_path(&self, name: &str) -> PathBuf {
        self.path(format!("unfinished-{name}.json"))
    }

    fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.folder.path().join(name)
    }
}

/// Whether `later` is of the restore of `known`, or of one that has undone it. A higher number alone may be a rival's.
fn follows(later: &Charter, known: &Charter) -> bool {
    later.restoration == known.restoration
        || later.restoration > known.restoration && later.undoes(known.restoration)
}

/// How an edge's keys differ from the folder's, if that is why it gave `error`.
fn mismatch(error: &Error) -> Option<&'static str> {
    match error {
        Error::Refused { code: ErrorCode::Unauthorized, message }
            if !message.contains("expired") =>
        {
            Some("does not know this folder's token key")
        }
        Error::Unreachable { cause, .. } if cause.contains("invalid peer certificate") => {
            Some("has a certificate that this folder's ca.pem does not vouch for")
        }
        _ => None,
    }
}

/// `None` if nothing is waited for.
fn describe(progress: &Progress) -> Option<String> {
    let driftwood = program();
    Some(match progress {
        Progress::Moving | Progress::Done => return None,
        Progress::Unheard => format!("any edge to answer; see `{driftwood} status`"),
        Progress::Electors(edges) => format!(
            "a majority of {} to vote; if they are lost, `{driftwood} cluster replace` them",
            listed("edge", edges)
        ),
        Progress::Rival => "another administrator's vote to end".into(),
        Progress::Newcomers(edges) => format!("{} to start and catch up", listed("edge", edges)),
        Progress::Keepers(edges) => format!(
            "{} to answer, since a seat moves only when every keeper has its ledger; \
             `{driftwood} cluster replace` or `{driftwood} cluster retire --gone` each that is lost",
            listed("edge", edges)
        ),
        Progress::Copies(copies) => {
            let (ledgers, edges): (Vec<_>, Vec<_>) = copies.iter().copied().unzip();
            format!("{} to be whole at {}", listed("ledger", &ledgers), listed("edge", &edges))
        }
        Progress::Spares(edges) => format!(
            "{} to start and catch up, or ledgers would have too few keepers; \
             `{driftwood} cluster retire --gone` each that never will",
            listed("edge", edges)
        ),
        Progress::Retiree(edge) => format!("edge {edge} to answer; if it never will, add --gone"),
        Progress::Handover(edge) => {
            format!("edge {edge} to hand over what it holds, until two keepers have all of it")
        }
    })
}
