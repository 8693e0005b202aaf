//! An edge's copy of the charter: how it is kept, how it spreads, and what follows when it changes.
//!
//! A hello carries the charter's digest. An edge that hears one that it does not know fetches that
//! charter, from one peer at a time. So a change crosses to each edge about once, and a charter
//! that does not change costs eight bytes a hello.

use std::{cmp::Ordering, collections::VecDeque, sync::Arc};

use driftwood_flow::App;

use super::{
    Edge, Io, Millis, State, assumed_file,
    currency::Merger,
    handover::Recipients,
    links::Neighbours,
    message::{Envelope, Message, SentCharter, Topic},
    restoring::{follow_restore_of, restored_key, unconfirmed_restore_key},
    tree::{Reports, Shape},
    tuning::DETOUR_MS,
};
use crate::{
    Charter, EdgeId, Election, Endorsement, LedgerId, OpenError, Refusal, Response, Restores,
    Stage, Storage, Version, Versions, storage::Space, stored,
};

/// How many digests of lesser charters are remembered. Forgetting one costs a needless fetch.
const COVERED_MAX: usize = 32;
/// For this long after it starts, an edge in doubt has its clients wait for another edge's charter.
const RULES_WAIT_MS: Millis = 2_000;

pub(super) struct Amendments {
    pub charter: Arc<Charter>,
    pub digest: u64,
    /// The charter's version in force.
    pub version: Version,
    /// The latest that is known to be on a second disk. Devices are sent this one: they are no
    /// copy of a file, and would have to go back if its only disk were lost.
    pub safe_version: Version,
    /// Earlier eras that differ from this one only in their versions or dates. What was said in them holds.
    subsumed_eras: VecDeque<u64>,
    /// The digest of the last charter that was of another application.
    foreign: Option<u64>,
    /// The digest of the last charter with a SQL file that only a later release can compile.
    pub unreadable: Option<u64>,
    covered: VecDeque<u64>,
    fetch_at: Millis,
    /// In this run, it has had the whole charter of an edge that was not in doubt, and had the rules.
    pub is_corroborated: bool,
    /// In this run, it has caught up as the first edge in its seat.
    pub is_founded: bool,
    /// See [`assumed_file`].
    pub is_file_assumed: bool,
    /// A restore wrote this disk.
    is_restored: bool,
    /// Only the file that this disk began with says that any edge runs on the charter's restore.
    is_restore_unconfirmed: bool,
    is_endorsed: Box<dyn Fn(&Endorsement) -> bool + Send + Sync>,
}

/// It has a record only while the safe version is not the one in force.
fn safe_version_key() -> Vec<u8> {
    Space::Edge.key(&[b"safe version"])
}

impl Amendments {
    /// Starts from what is on `disk`, or on an empty one from `given`. If that has no SQL file, `app` is assumed.
    pub fn open(
        app: &Arc<App>,
        given: &Charter,
        disk: &mut dyn Storage,
    ) -> Result<Self, OpenError> {
        let mut is_restore_unconfirmed = disk.get(&unconfirmed_restore_key()).is_some();
        let mut is_file_assumed = assumed_file::is_noted(disk)?;
        let versions = match given.versions.current() {
            Some(_) => given.versions.clone(),
            None => Versions::founded(app.clone()),
        };
        let mut charter: Charter = match Charter::load(disk)? {
            Some(charter) if is_restore_unconfirmed => follow_restore_of(given, charter, disk),
            Some(charter) => charter,
            None => {
                is_restore_unconfirmed = given.restoration > 0;
                if is_restore_unconfirmed {
                    disk.put(&unconfirmed_restore_key(), &[1]);
                }
                is_file_assumed = true;
                disk.put(&assumed_file::key(), &[1]);
                let charter = Charter { versions: versions.clone(), ..given.clone() };
                charter.save(disk);
                charter
            }
        };
        if is_file_assumed {
            assumed_file::replace(&mut charter, versions, disk);
        }
        // An edge that runs alone is wherever it was last started.
        let is_same_tenure = given.roster.tenure(EdgeId(0)) == charter.roster.tenure(EdgeId(0));
        let is_lone = given.roster.is_portless() && charter.roster.is_portless() && is_same_tenure;
        if is_lone && charter.roster != given.roster {
            charter.roster = given.roster.clone();
            charter.save(disk);
        }
        let version = charter.versions.current().ok_or(OpenError::Damaged("charter"))?;
        if !version.app.is_related_to(app) {
            return Err(OpenError::Foreign("application"));
        }
        let safe_version = disk.get(&safe_version_key()).map(|it| stored::decode(&it)).transpose();
        let safe_version = safe_version.map_err(|_| OpenError::Damaged("charter"))?;
        let safe_version = safe_version.unwrap_or_else(|| version.clone());
        let (digest, (subsumed_eras, foreign, covered)) = (charter.digest(), Default::default());
        Ok(Self {
            charter: charter.into(),
            digest,
            version,
            safe_version,
            subsumed_eras,
            foreign,
            unreadable: None,
            covered,
            fetch_at: 0,
            is_corroborated: false,
            is_founded: false,
            is_file_assumed,
            is_restored: disk.get(&restored_key()).is_some(),
            is_restore_unconfirmed,
            is_endorsed: Box::new(|_| false),
        })
    }

    /// The charter, for an edge whose own has another digest.
    pub fn unless(&self, digest: u64) -> Option<Box<SentCharter>> {
        (digest != self.digest).then(|| self.to_send())
    }

    pub fn to_send(&self) -> Box<SentCharter> {
        let charter = Charter::clone(&self.charter);
        Box::new(SentCharter { charter, digest: self.digest, has_unreadable_sql: false })
    }

    /// Fetches a charter that may have news. Says whether it is known to lack some instead.
    pub fn on_digest(&mut self, from: EdgeId, digest: u64, io: &mut Io) -> bool {
        let is_behind = digest != self.digest && self.covered.contains(&digest);
        let is_free = self.fetch_at <= io.now && !io.links.is_receiving(from, Topic::Charter);
        if digest != self.digest && !is_behind && is_free && self.unreadable != Some(digest) {
            self.fetch_at = io.now + DETOUR_MS;
            io.send(from, Message::WantCharter);
        }
        is_behind
    }

    /// Notes the digest of the charter of an edge that has caught up.
    pub fn on_caught_up_digest(&mut self, from: EdgeId, digest: u64) {
        self.is_corroborated |=
            self.charter.layout.stage(from) != Some(Stage::Joining) && self.covers(digest);
    }

    /// Whether the charter with this digest is known to have no news.
    pub fn covers(&self, digest: u64) -> bool {
        digest == self.digest || self.covered.contains(&digest)
    }

    /// The edge is about to have data of its charter's restore, and so belongs to that for good.
    pub fn confirm_restore(&mut self, disk: &mut dyn Storage) {
        if std::mem::take(&mut self.is_restore_unconfirmed) {
            disk.delete(&unconfirmed_restore_key());
        }
    }

    /// Merges and saves. If that changed the charter, returns what it was before.
    fn merge(&mut self, other: &Charter, disk: &mut dyn Storage) -> Option<Arc<Charter>> {
        self.fetch_at = 0;
        self.note_covered(other.digest());
        let mut merged = Charter::clone(&self.charter);
        merged.amend(other).then(|| {
            self.note_covered(self.digest);
            self.digest = merged.digest();
            merged.save(disk);
            std::mem::replace(&mut self.charter, merged.into())
        })
    }

    fn note_covered(&mut self, digest: u64) {
        self.covered.retain(|&known| known != digest);
        self.covered.push_front(digest);
        self.covered.truncate(COVERED_MAX);
    }
}

impl Edge {
    /// Takes a whole charter, which may be of another restore. An edge belongs to one restore for good:
    /// its data, its seat and the SQL files that it remembers are all of that one's history.
    pub(super) fn take_charter(&mut self, other: &Charter, now: Millis, disk: &mut dyn Storage) {
        match other.restoration.cmp(&self.charter().restoration) {
            Ordering::Equal => {
                // Whichever SQL file this edge was started with, it must refuse what the cluster refuses.
                if !self.charter().versions.admits(&other.versions) {
                    let fetch_at = self.state.amendments.fetch_at;
                    let trust = Charter { versions: Versions::default(), ..other.rules() };
                    self.amend(&trust, now, disk);
                    self.state.amendments.fetch_at = fetch_at;
                }
                self.amend(other, now, disk);
            }
            Ordering::Less => self.amend(&other.lasting(), now, disk),
            Ordering::Greater => self.is_outlived = true,
        }
    }

    /// Every change of the charter passes through here, in the transaction that saves it.
    pub(super) fn amend(&mut self, other: &Charter, now: Millis, disk: &mut dyn Storage) {
        if !self.charter().versions.admits(&other.versions) {
            *self.counts.events.entry("charters_of_other_applications").or_default() += 1;
            self.state.amendments.foreign = Some(other.digest());
            return;
        }
        let Some(before) = self.state.amendments.merge(other, disk) else { return };
        *self.counts.events.entry("charters_amended").or_default() += 1;
        self.hello_at = now;
        if before.versions != self.charter().versions {
            self.take_up_versions(before.era(), disk);
        }
        if before.date != self.charter().date {
            self.subsume_era(before.era());
            self.close_days(now, disk);
        }
        if before.seating() != self.charter().seating() {
            self.state.amendments.subsumed_eras.clear();
            self.begin_era(&before, now, disk);
        }
        if before.restores != self.charter().restores {
            let State { amendments, ledgers, tree, .. } = &mut self.state;
            let io = &mut Io { now, disk, links: &mut self.links, counts: &mut self.counts };
            ledgers.heed_restores(&amendments.charter.restores, tree, io);
        }
    }

    /// The shell has met a machine with data of this restore, which neither undoes the edge's nor is undone by it.
    pub fn note_rival_restore(&mut self, restoration: u64, now: Millis, disk: &mut dyn Storage) {
        if !self.charter().restores.met.contains(&restoration) {
            let restores = Restores { met: [restoration].into(), ..Restores::default() };
            self.amend(&Charter { restores, ..Charter::default() }, now, disk);
        }
    }

    /// Takes another edge's charter. Its keys count only if endorsed.
    ///
    /// Parts from a later release were left out when it was decoded. Its digest counts as covered all the
    /// same, so edges of two releases fetch each other's charter once for each change, and not for ever.
    pub(super) fn hear_charter(
        &mut self,
        from: EdgeId,
        sent: &SentCharter,
        now: Millis,
        disk: &mut dyn Storage,
    ) {
        let SentCharter { charter: other, digest, has_unreadable_sql } = sent;
        let mut vetted = self.charter().vet(other, &self.state.amendments.is_endorsed);
        let is_news =
            other.restoration == self.charter().restoration && other.date > self.charter().date;
        let doubted =
            vetted.date.take_if(|date| is_news && !self.clocks.believes(from, *date, *digest));
        self.take_charter(&vetted, now, disk);
        let amendments = &mut self.state.amendments;
        if *has_unreadable_sql {
            // The rest is taken, so that keys are still revoked here. The eras stay apart, as in a split.
            *self.counts.events.entry("charters_with_unreadable_sql").or_default() += 1;
            amendments.unreadable = Some(*digest);
            amendments.fetch_at = now + DETOUR_MS;
        } else if amendments.foreign.is_some_and(|foreign| foreign == vetted.digest()) {
            amendments.foreign = Some(*digest);
        } else if doubted.is_none() {
            amendments.note_covered(*digest);
        }
    }

    /// Takes [rules](Charter::rules) that its disk may lack: those that it had before it lost the disk,
    /// or that another edge gave it while the disk took no writes. A commit must follow.
    pub fn recall_rules(&mut self, rules: &Charter, now: Millis, disk: &mut dyn Storage) {
        let (charter, version) = (self.charter(), self.state.amendments.version.id());
        if rules.restoration <= charter.restoration {
            // The copy may be from a stolen machine, so its keys need the CA's word.
            let vetted = charter.vet(rules, &self.state.amendments.is_endorsed);
            self.take_charter(&vetted, now, disk);
        }
        let Charter { versions, restoration, .. } = &**self.charter();
        if rules.restoration == *restoration
            && rules.versions.current().is_some_and(|it| versions.has(it.app.digest()))
        {
            self.confirm_file(disk);
        } else if rules.versions.current().is_none() {
            // The seat has not had the cluster's rules since this witness was made.
            self.doubt_rules(disk);
        }
        if version != self.state.amendments.version.id() {
            self.outage.note_new_file();
        }
    }

    /// Whether it has data of the restore that its charter names. Only then may it stop edges from
    /// before that: a file may name a restore whose data folders were thrown away.
    pub fn has_restored_data(&self) -> bool {
        self.state.amendments.is_restored || !self.identity.catching_up
    }

    /// Whether its disk began empty under a file that names a restore, of which it has had no data yet.
    pub fn has_unconfirmed_restore(&self) -> bool {
        self.state.amendments.is_restore_unconfirmed
    }

    /// Whether it has just started, new or in doubt, and may be about to hear of later rules. Its shell should
    /// keep clients waiting. That ends by the clock too, since an edge that is cut off takes adds.
    pub fn awaits_rules(&self, now: Millis) -> bool {
        self.may_lack_rules() && !self.is_unfounded() && now < self.opened_at + RULES_WAIT_MS
    }

    /// Takes the SQL files among the `encrypted` edits that a device has relayed.
    pub(super) fn take_relayed_files(
        &mut self,
        encrypted: &[u8],
        now: Millis,
        disk: &mut dyn Storage,
    ) {
        let restoration = self.charter().restoration;
        for files in self.state.edits.unsettled.decrypt_files(encrypted, restoration) {
            *self.counts.events.entry("relayed_files_taken").or_default() += 1;
            self.amend(&Charter { versions: files.versions, ..Charter::default() }, now, disk);
            // It was safe where it was encrypted, so devices may be sent it here.
            if self.state.amendments.version.id() == files.safe {
                self.confirm_version(disk);
            }
        }
    }

    /// Has `check` say whether the CA has made an endorsement. None is good until this is called.
    pub fn check_endorsements_with(
        &mut self,
        check: impl Fn(&Endorsement) -> bool + Send + Sync + 'static,
    ) {
        self.state.amendments.is_endorsed = Box::new(check);
    }

    /// No stored data changes with the application, and nothing that peers have said stops being true.
    fn take_up_versions(&mut self, era_before: u64, disk: &mut dyn Storage) {
        *self.counts.events.entry("versions_taken_up").or_default() += 1;
        self.state.ledgers.note_new_files();
        let State { amendments, edits, tree, .. } = &mut self.state;
        let Amendments { charter, version, safe_version, .. } = amendments;
        *version = charter.versions.current().expect("a merge leaves the greatest standing");
        let vocabulary = Arc::new(charter.versions.vocabulary());
        tree.cells.widen(vocabulary.clone());
        edits.upgrade(&version.app, &safe_version.app, vocabulary);
        if safe_version.id() != version.id() {
            disk.put(&safe_version_key(), &stored::encode(safe_version));
        }
        self.subsume_era(era_before);
        self.state.views.refresh();
    }

    /// Enters the charter's era, in which all that was said in the one before still holds.
    fn subsume_era(&mut self, era_before: u64) {
        let Amendments { charter, subsumed_eras, .. } = &mut self.state.amendments;
        subsumed_eras.push_front(era_before);
        subsumed_eras.truncate(COVERED_MAX);
        self.links.set_era(charter.era());
    }

    /// The version in force is on a second disk, or there is none to wait for.
    pub(super) fn confirm_version(&mut self, disk: &mut dyn Storage) {
        let State { amendments: Amendments { version, safe_version, .. }, edits, .. } =
            &mut self.state;
        if safe_version.id() != version.id() {
            safe_version.clone_from(version);
            disk.delete(&safe_version_key());
            edits.upgrade_safe(&version.app);
            self.state.views.refresh();
        }
    }

    /// Amends the charter for an administrator, who takes an answer for proof that it is stored.
    pub(super) fn take_amendment(
        &mut self,
        other: &Charter,
        now: Millis,
        disk: &mut dyn Storage,
    ) -> Result<Response, Refusal> {
        if !self.charter().versions.admits(&other.versions) {
            // An edge that has yet to catch up may be the one with the wrong file.
            return Err(match self.identity.catching_up {
                true => Refusal::CatchingUp,
                false => Refusal::Invalid(
                    "the charter's SQL files cannot stand beside this cluster's; nothing was changed".into(),
                ),
            });
        }
        self.amend(other, now, disk);
        let testimony = (!self.is_replaced()).then(|| self.testify().into());
        testimony.map(Response::Amended).ok_or(Refusal::Departed)
    }

    pub(super) fn seal(
        &mut self,
        ledger: LedgerId,
        anyway: bool,
        now: Millis,
        disk: &mut dyn Storage,
    ) -> Result<Response, Refusal> {
        let seals = self.state.ledgers.draft_seal(ledger, anyway, &mut self.state.tree, disk)?;
        self.take_amendment(&Charter { seals, ..Charter::default() }, now, disk)
    }

    /// Takes up the new layout, and forgets what peers said under the one `before`.
    fn begin_era(&mut self, before: &Charter, now: Millis, disk: &mut dyn Storage) {
        let (era_before, before) = (before.era(), &before.layout);
        let Self { identity, state, .. } = self;
        let (charter, me) = (state.amendments.charter.clone(), identity.seat);
        let layout = &charter.layout;
        self.links.begin_era(charter.era());
        let io = &mut Io { now, disk, links: &mut self.links, counts: &mut self.counts };

        // Between the two, this edge may have lost a seat and got it back.
        let has_missed_some = layout.version() > before.version().saturating_add(1);
        // It may have been founded again by mistake, or on a snapshot of its whole machine.
        identity.catching_up |= has_missed_some && before.is_alone(me);
        // A book that had no mates awaits none, however doubtful its disk.
        let was_alone_in_doubt = identity.catching_up && before.is_alone(me);
        // A seat that came back is still arriving, since no move is settled without its keeper's word.
        let is_in_doubt =
            |ledger| was_alone_in_doubt || has_missed_some && layout.is_arriving(ledger, me);
        // An edge in doubt cannot tell whether it voted for a later layout than this.
        let is_alone = layout.is_alone(me) && !identity.catching_up;
        // The first disk in a seat has every vote that the seat has given.
        let may_have_forgotten = identity.catching_up || state.roll_call.has_a_predecessor();
        identity.may_vote &= !(has_missed_some && may_have_forgotten);
        identity.save(io.disk);
        state.edits.set_alone(is_alone, io.disk);
        state.ledgers.show_all(&mut state.tree);
        if layout != before {
            state.tree.reshape(Shape::new(layout, self.tuning.fan_out), me, io.disk);
            state.quorum.stop_vouching(io.disk);
            state.quorum.carry_notes_over(me, before, layout, io.disk);
        }
        state.ledgers.rearrange(layout, is_in_doubt, is_alone, &mut state.tree, io);
        state.ledgers.honour(&charter.seals, &mut state.tree, io);

        self.neighbours = Neighbours::new(layout, &state.tree.shape, me);
        state.roll_call.set_charter(&charter, io.disk);
        state.quorum.set_members(&self.neighbours);
        self.reports = Reports::default();
        self.currency.begin_era();
        // So a retired edge stops only once two keepers have the layout that lets it.
        self.recipients = Recipients::default();
        self.catch_up.begin_again(era_before, &self.links);
        self.repairs.begin_era(now);
    }

    /// An elector whose disk is in doubt may have forgotten a vote. Its fellows' answers bring it back.
    pub(super) fn regain_vote(&mut self, now: Millis, disk: &mut dyn Storage) {
        let Self { identity, catch_up, state, links, .. } = self;
        let electors = Election::electors(&state.amendments.charter.layout);
        if identity.may_vote || identity.catching_up || !electors.contains(&identity.seat) {
            return;
        }
        let is_unheard =
            |&edge: &EdgeId| edge != identity.seat && catch_up.heard_since(edge, 0).is_none();
        let unheard = Vec::from_iter(electors.iter().copied().filter(is_unheard));
        if unheard.is_empty() {
            identity.may_vote = true;
            identity.save(disk);
        }
        unheard
            .into_iter()
            .filter(|&edge| links.is_alive(edge, now))
            .for_each(|edge| catch_up.request(edge));
    }

    /// Whether a message means here what it meant to its sender.
    ///
    /// A hello of an earlier era is not taken: it would draw messages that its sender cannot read,
    /// and answers with more hellos, without end.
    pub(super) fn understands(&self, Envelope { era, message, .. }: &Envelope) -> bool {
        *era == self.links.era()
            || message.is_timeless()
            || self.state.amendments.subsumed_eras.contains(era)
                && !matches!(message, Message::Hello(_))
    }

    /// What to do with a message from an edge of another era, but for those that bring a charter.
    pub(super) fn on_other_era(
        &mut self,
        from: EdgeId,
        message: &Message,
        now: Millis,
        disk: &mut dyn Storage,
    ) {
        let io = &mut Io { now, disk, links: &mut self.links, counts: &mut self.counts };
        io.note("messages_of_other_eras");
        // Only a hello shows which of the two is behind, and only the other answers it.
        let should_hear_us = match message {
            Message::Hello(hello) => {
                if hello.hears_you && self.state.amendments.foreign != Some(hello.charter_digest) {
                    self.catch_up.note_reachable();
                }
                let (amendments, digest) = (&mut self.state.amendments, hello.charter_digest);
                let is_doubted = self.clocks.doubts(from, digest);
                let is_behind = !is_doubted && amendments.on_digest(from, digest, io);
                let is_refused =
                    [amendments.foreign, amendments.unreadable].contains(&Some(digest));
                let merger = match is_behind {
                    _ if is_refused => Merger::Refused,
                    _ if is_doubted => Merger::Doubted,
                    true => Merger::Theirs,
                    false => Merger::Ours,
                };
                self.currency.note_hello_of_other_era(from, hello, merger);
                is_behind
            }
            _ => {
                self.currency.note_message(from);
                io.links.may_tell_era(from, now)
            }
        };
        if should_hear_us {
            self.say_hello(from, false, now);
        }
    }
}
