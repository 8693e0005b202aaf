//! One turn of an edge, as named phases. The shell commits after it, and then acts on its outputs.

use super::{
    Counts, Edge, Io, Links, Millis, Output, Staleness, State,
    clients::{Freshness, Unjudged},
    ledger::Standpoint,
    tree::Step,
    tuning::{DOZING_POLL_MS, PACKET_GAP_MAX_MS, SILENCE_MS},
};
use crate::Storage;

/// What the phases of one turn share.
struct Turn<'a> {
    now: Millis,
    disk: &'a mut dyn Storage,
    /// Gossip and other chores are done once a round, in its first turn.
    is_new_round: bool,
}

impl Edge {
    /// Does what is due, and returns what the shell must do after it has committed.
    pub fn flush(&mut self, now: Millis, disk: &mut dyn Storage) -> Vec<Output> {
        if self.outage.is_on() {
            return self.flush_in_outage(now, disk);
        }
        self.state.edits.merge_logged();
        self.note_delay(now, now.saturating_sub(self.next_timer));
        self.shedding.end_turn(now);
        for (from, message) in self.early.take(self.links.era(), now) {
            self.handle_message(now, disk, from, message);
        }
        let turn = &mut Turn { now, disk, is_new_round: self.hello_at <= now };

        self.take_up_tied_writes(turn);
        self.keep_membership(turn);
        // Asked before the round merges what peers have reported, which the views do not show yet.
        let has_missed_writes = self.is_behind();
        self.begin_round(turn);
        self.follow_wave(turn);
        self.merge_if_too_old(turn);
        self.recover(turn);
        self.confirm_file_if_borne_out(turn.disk);
        self.judge_held_uploads(turn);
        self.advance_requests(turn);
        self.replicate(turn);
        self.review_shortfalls(turn);
        let changed = self.derive(turn);
        self.gossip(turn);
        let replies = self.reply(has_missed_writes, turn);
        self.ask_peers(turn);
        self.save_shown(turn);

        let packs = self.state.edits.safe.take_packs().into_iter();
        let packs = packs.map(|(id, bytes)| Output::Pack { id, bytes });
        self.next_timer = self.next_turn(now);
        let messages = self.links.flush(now).into_iter().filter(|_| !self.is_replaced());
        messages.chain(changed).chain(packs).chain(replies).collect()
    }

    /// When to [`flush`](Self::flush) next, if nothing arrives before then.
    pub fn next_timer(&self) -> Millis {
        self.next_timer
    }

    /// How long after a turn a [routine](Self::is_routine) message that is not awaited may be left to wait.
    /// The shell should then hand it over with the time at which it came.
    ///
    /// Each turn begins with cold caches, and such messages matter only to the next round.
    pub fn doze_ms(&self, now: Millis) -> Millis {
        let is_in_a_hurry = self.clients.has_deadlines()
            || self.identity.catching_up
            || now < self.opened_at + SILENCE_MS;
        match self.neighbours.are_many() && !is_in_a_hurry {
            true => self.reports.doze_ms(&self.state.tree, now),
            false => 0,
        }
    }

    /// Whether it has more links than in any small cluster.
    pub fn has_many_links(&self) -> bool {
        self.neighbours.are_many()
    }

    /// How long the shell's network should rest whenever it has done all that there was to do.
    /// It is under half of the delays that the edge has anyway.
    pub fn packet_gap_ms(&self) -> Millis {
        if self.has_many_links() && self.links.slowness_ms() > 0 {
            PACKET_GAP_MAX_MS.min(self.links.detour_ms() / 15)
        } else {
            0
        }
    }

    /// Whether it has for seconds lacked writes that a peer is still sending it. Either may be the slow one.
    pub fn lacks_old_writes(&self, now: Millis) -> bool {
        self.lag.lacks_old_writes(now)
    }

    /// Whether it lacks old writes and is running late itself, as when it is short of CPU. Its shell
    /// must then refuse new reads, and it gives devices no lists, since a peer can give fresh ones.
    pub fn cannot_keep_up(&self, now: Millis) -> bool {
        self.lag.is_running_late(now) && self.lacks_old_writes(now)
    }

    /// Counts the batches, and takes the messages, that have waited for what their writes follow.
    fn take_up_tied_writes(&mut self, turn: &mut Turn) {
        let is_new_round = turn.is_new_round;
        let io = &mut turn.io(&mut self.links, &mut self.counts);
        self.waiting.poll(is_new_round, &mut self.state, io);
        io.links.ties.take_owed_word().into_iter().for_each(|peer| io.tell_ties(peer));
        self.take_up_put_off(turn.now, turn.disk);
    }

    /// Greets its neighbours, and acts on what it knows of its own place in the cluster.
    fn keep_membership(&mut self, &mut Turn { now, ref mut disk, is_new_round }: &mut Turn) {
        self.state.ledgers.date_arrivals(is_new_round, now);
        self.state.ledgers.review_undelivered(is_new_round, &self.links, now);
        if is_new_round {
            let delay_ms = self.lag.note_round();
            let mates_age_ms = self.mates_age_ms(now);
            self.links.straggling.on_round(delay_ms, mates_age_ms);
            self.links.on_round(delay_ms, now);
            self.currency.on_round(delay_ms, &self.neighbours, now);
            let io = &mut Io { now, disk: *disk, links: &mut self.links, counts: &mut self.counts };
            let State { edits, amendments, roll_call, ledgers, unjudged, .. } = &mut self.state;
            // No edge may refuse a write for good while this one may have taken it before a policy came.
            if !edits.vocabulary.policies().is_empty()
                && (ledgers.holds_batch_from_before_files() || !unjudged.is_empty())
            {
                edits.unsettled.disturb();
            }
            edits.on_round(amendments, &self.neighbours, roll_call, io);
            self.mind_clocks(now, *disk);
            self.say_hellos(now);
            self.hand_over_stamps(now, *disk);
            self.mind_repairs(now, *disk);
            self.measure_spool(now, *disk);
        }
        if !self.identity.catching_up {
            self.state.amendments.confirm_restore(*disk);
        }
        self.regain_vote(now, *disk);
        if self.charter().layout.is_alone(self.identity.seat) && !self.identity.catching_up {
            self.confirm_version(*disk);
        }
        self.mind_outage(now);
    }

    /// Merges what other edges have reported, to be shown and reported in turn.
    fn begin_round(&mut self, turn: &mut Turn) {
        if !turn.is_new_round {
            return;
        }
        let standpoint = self.standpoint(turn.now);
        let io = &mut turn.io(&mut self.links, &mut self.counts);
        let State { ledgers, tree, own_adds, views, edits, roll_call, .. } = &mut self.state;
        tree.settle(io.disk);
        own_adds.on_round(standpoint, roll_call, ledgers, tree, io);
        ledgers.send_probes(io.now);
        ledgers.save_copies(io.disk);
        edits.news.on_round();
        edits.safe.on_round();
        views.on_round();
        ledgers.merge_lone(|it| self.identity.writes_as(it), tree, io);
    }

    /// Does the same whenever a wave of reports reaches another level of the tree, or a report its deadline.
    fn follow_wave(&mut self, turn: &mut Turn) {
        let State { tree, views, .. } = &mut self.state;
        let is_late = self.links.patience_ms() > 0;
        let step =
            self.reports.advance_wave(tree, &self.neighbours, &self.tuning, is_late, turn.now);
        if step.is_some() {
            tree.settle(turn.disk);
        }
        if step == Some(Step::Show) {
            views.refresh();
        }
    }

    /// Does not leave reports to the next round, if it is current only with them.
    fn merge_if_too_old(&mut self, turn: &mut Turn) {
        if !turn.is_new_round && self.reports.ages.needs_merge(turn.now) {
            self.state.tree.settle(turn.disk);
            self.state.views.refresh();
            self.reports.ages.on_merged(&self.neighbours, turn.now);
        }
    }

    /// Ends catching up once every awaited edge has answered, and keeps the quorum that says who is awaited.
    fn recover(&mut self, turn: &mut Turn) {
        let is_due = std::mem::take(&mut self.state.quorum.is_review_due) || turn.is_new_round;
        let keeps_quorum = is_due && !self.is_retired();
        let Self { identity, state, neighbours, catch_up, .. } = self;
        let is_new_round = turn.is_new_round;
        let io = &mut turn.io(&mut self.links, &mut self.counts);
        // A subtree whose preferred edge is left out may have others that answer.
        if is_new_round && catch_up.on_round(io) && identity.catching_up {
            neighbours.probe_afresh();
        }
        catch_up.gathered.set_disks(state.roll_call.disks());
        if identity.catching_up && catch_up.is_complete(identity, neighbours, &state.ledgers, io) {
            identity.catching_up = false;
            state.ledgers.note_caught_up(catch_up.is_founding, &state.tree, io.disk);
            // The first edge in a seat has forgotten no vote, and no rule.
            if std::mem::take(&mut catch_up.is_founding) {
                identity.may_vote = true;
                state.amendments.is_founded = true;
            }
            state.views.refresh();
            identity.save(io.disk);
        }
        if !identity.catching_up {
            state.quorum.resume(|mate| catch_up.absences_at(mate), io);
        }
        if keeps_quorum {
            let held = (state.edits.seen(), &state.ledgers);
            state.quorum.on_round(neighbours, &self.silences, held, io);
        }
    }

    /// Takes the uploads that came while it lacked the cluster's rules, as far as those allow them.
    fn judge_held_uploads(&mut self, turn: &mut Turn) {
        self.state.unjudged.is_holding = self.holds_uploads();
        let io = &mut turn.io(&mut self.links, &mut self.counts);
        Unjudged::take_due(&mut self.state, io);
    }

    /// Starts requests that were held, and tells open ones what peers have confirmed.
    fn advance_requests(&mut self, turn: &mut Turn) {
        let has_departed = self.is_retired() || self.is_replaced();
        let (is_cut_off, is_new_round) = (self.is_cut_off(turn.now), turn.is_new_round);
        let Self { identity, state, catch_up, clients, .. } = self;
        let io = &mut turn.io(&mut self.links, &mut self.counts);
        clients.resume(has_departed, identity, catch_up, state, io);
        if is_new_round {
            let awaited = clients.awaited_batches();
            let is_needed = |id| state.ledgers.holds(id) || awaited.contains(&id);
            io.links.confirmations.retain_batches(is_needed);
        }
        clients.poll(is_cut_off, state, io);
    }

    /// Exchanges batches with their keepers, and edits with its neighbours.
    fn replicate(&mut self, turn: &mut Turn) {
        let catching_up = self.identity.catching_up;
        // The first answer brings the edits in bulk. After it, the wait for the rest may be long.
        let fetches = (!catching_up || self.catch_up.has_an_answer()) && !self.is_retired();
        let sweeps = turn.is_new_round && fetches && !catching_up;
        let io = &mut turn.io(&mut self.links, &mut self.counts);
        let State { ledgers, tree, edits, roll_call, .. } = &mut self.state;
        ledgers.poll(catching_up, tree, io);
        if !catching_up || self.catch_up.has_all_in_reach(&self.neighbours, io) {
            ledgers.note_gathered(tree, io);
        }
        if fetches {
            edits.fetch(io);
            self.put_off.ask(&mut self.catch_up, io);
        }
        if sweeps {
            edits.sweep_rows(self.identity.seat, io);
        }
        for (peer, answer) in edits.unasked_answers(io) {
            ledgers.send_edits(peer, answer, io);
        }
        edits.poll(&self.neighbours, io);
        ledgers.end_recovery_logs(roll_call, io);
    }

    /// Looks for totals that have outlived their writes.
    fn review_shortfalls(&mut self, turn: &mut Turn) {
        if !turn.is_new_round {
            return;
        }
        let standpoint = self.standpoint(turn.now);
        let io = &mut turn.io(&mut self.links, &mut self.counts);
        let State { ledgers, tree, roll_call, .. } = &mut self.state;
        ledgers.review_shortfalls(standpoint, roll_call, tree, io);
    }

    fn standpoint(&self, now: Millis) -> Standpoint {
        Standpoint {
            is_catching_up: self.identity.catching_up,
            is_current: self.is_current(now),
            keeps_a_ledger: self.neighbours.keeps_a_ledger,
            hears_all: self.silences.misses_none(&self.neighbours),
        }
    }

    /// Runs new edits and totals through the views.
    fn derive(&mut self, turn: &mut Turn) -> Option<Output> {
        let io = &mut turn.io(&mut self.links, &mut self.counts);
        let State { ledgers, tree, own_adds, views, edits, .. } = &mut self.state;
        own_adds.release_levels(ledgers, tree, io.disk);
        if self.currency.poll(edits.safe.catalog().seen(), io.now) {
            views.refresh();
        }
        views.step(edits, ledgers, tree, io.now)
    }

    /// Reports its totals once a round or a wave, and notes how old those of others are.
    fn gossip(&mut self, turn: &mut Turn) {
        let Turn { now, is_new_round, .. } = *turn;
        self.lag.poll(self.state.edits.seen(), &self.links, now);
        let (vouches_until, excuses_no_mate) = (self.vouches_until(now), self.excuses_no_mate(now));
        let io = &mut turn.io(&mut self.links, &mut self.counts);
        let State { ledgers, tree, .. } = &mut self.state;
        self.reports.poll(tree, now);
        self.reports.ages.poll(vouches_until, excuses_no_mate, &self.neighbours);
        if is_new_round {
            ledgers.send_summaries(&self.neighbours, tree, io);
            if !self.identity.catching_up && ledgers.are_all_publishing() {
                self.reports.ask_watchers(&self.neighbours, tree, io);
            }
        }
        self.reports.send_due(is_new_round, &self.neighbours, tree, io);
    }

    /// Answers the requests that are ready, or out of time.
    fn reply(&mut self, has_missed_writes: bool, turn: &mut Turn) -> Vec<Output> {
        let (now, is_cut_off) = (turn.now, self.is_cut_off(turn.now));
        let staleness = self.staleness(now);
        let may_be_stale = staleness.is_some();
        let straggles = self.links.straggling.is_on().then_some("rounds_straggling");
        let is_behind = has_missed_writes || self.cannot_keep_up(now);
        let Self { identity, state, neighbours, catch_up, clients, .. } = self;
        let is_starting = may_be_stale && self.currency.is_starting(&self.links, now);
        // A crowd that waited here would be answered all at once, by an edge that has a backlog to take.
        let has_just_joined = now < self.opened_at + SILENCE_MS
            && neighbours.members.iter().any(|&member| self.links.is_heard(member, now));
        let is_behind = is_behind || is_starting && clients.has_a_crowd_waiting(has_just_joined);
        // To wait a moment costs nothing, and is better than to make do.
        let has_just_lapsed = self.currency.has_just_lapsed(staleness, now);
        // Otherwise a new round would end that wait.
        if turn.is_new_round && !has_just_lapsed {
            clients.allow_more_retries(self.currency.may_others_do_better(&self.links, now), now);
        }
        let expects_evidence = is_starting || has_just_lapsed && !clients.allows_retries();
        let hears_no_member = self.opened_at + SILENCE_MS <= now
            && !neighbours.members.iter().any(|&member| self.links.is_heard(member, now));
        let freshness =
            Freshness { is_cut_off, hears_no_member, is_behind, expects_evidence, may_be_stale };
        let is_new_round = turn.is_new_round;
        let io = &mut turn.io(&mut self.links, &mut self.counts);
        if is_new_round {
            staleness.map(Staleness::event).into_iter().chain(straggles).for_each(|it| io.note(it));
        }
        clients.answer(freshness, identity, catch_up, state, io)
    }

    /// Asks peers for what it lacks. This follows the replies, since a waiting read may need it too.
    fn ask_peers(&mut self, turn: &mut Turn) {
        if self.is_retired() {
            return;
        }
        let Self { identity, state, neighbours, catch_up, .. } = self;
        let io = &mut turn.io(&mut self.links, &mut self.counts);
        let State { roll_call, ledgers, .. } = state;
        roll_call.poll(identity.catching_up, neighbours, ledgers, catch_up, io);
        catch_up.poll(identity, neighbours, state, io);
    }

    /// Whatever this turn has shown to readers, devices or peers must outlive a restart.
    fn save_shown(&mut self, turn: &mut Turn) {
        let io = &mut turn.io(&mut self.links, &mut self.counts);
        let extent = self.state.extent();
        let State { ledgers, views, edits, incarnation_history, .. } = &mut self.state;
        edits.safe.save(io.disk);
        incarnation_history.save(extent, io.disk);
        views.save(edits, ledgers, io.disk);
        ledgers.release_totals(io);
    }

    fn is_cut_off(&self, now: Millis) -> bool {
        self.opened_at + SILENCE_MS <= now && self.links.alive(now).next().is_none()
    }

    fn next_turn(&self, now: Millis) -> Millis {
        let State { ledgers, views, edits, roll_call, .. } = &self.state;
        let must_poll = self.is_behind()
            || self.clients.has_deadlines()
            || self.state.unjudged.is_due()
            || self.catch_up.has_deadlines()
            || edits.has_deadlines()
            || !self.is_retired() && self.put_off.has_deadlines()
            || ledgers.has_deadlines()
            || !self.is_retired() && roll_call.has_deadlines();
        let timers = [
            (self.clients.has_ready() || edits.has_unmerged()).then_some(now),
            must_poll
                .then(|| now + self.links.poll_ms().max(DOZING_POLL_MS.min(self.doze_ms(now)))),
            views.next_timer(ledgers),
            self.reports.next_timer(&self.state.tree, now),
        ];
        timers.into_iter().flatten().fold(self.hello_at, Millis::min)
    }
}

impl Turn<'_> {
    fn io<'a>(&'a mut self, links: &'a mut Links, counts: &'a mut Counts) -> Io<'a> {
        Io { now: self.now, disk: self.disk, links, counts }
    }
}
