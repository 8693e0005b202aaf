//! What an edge tells each neighbour once a round: that it lives, and digests of what it holds.

use super::{
    Edge, Millis,
    message::{Hello, Message},
    tree::Watch,
    tuning::{ROUND_MS, SILENCE_MS},
};
use crate::EdgeId;

impl Edge {
    pub(super) fn say_hello(&mut self, to: EdgeId, needs_you: bool, now: Millis) {
        let (progress, lacks_mates_counts) = (self.progress(), self.lacks_mates_counts(now));
        let tree = &mut self.state.tree;
        let reporters = self.neighbours.reporters(&tree.shape, &self.links, now);
        let nodes: Vec<_> =
            reporters.filter(|&(_, edge)| edge == to).map(|(node, _)| node).collect();
        let session = self.links.session(to);
        let hello = Hello {
            needs_you,
            hears_you: self.links.is_heard(to, now),
            counts_on_you: self.neighbours.members.contains(&to),
            charter_digest: self.state.amendments.digest,
            edits_digest: self.state.edits.digest(),
            totals_digest: self.reports.digest(to, tree, now),
            roll_call: self.state.roll_call.stage(),
            watches: nodes
                .into_iter()
                .map(|node| self.reports.watch(node, to, session, tree, now))
                .collect(),
            unreached: tree.unreached_digests(to, &self.neighbours),
            progress,
            is_caught_up: !self.identity.catching_up,
            lacks_rules: !self.identity.catching_up && self.holds_uploads(),
            gathered_digest: self.catch_up.gathered.digest(),
            silent: self.silences.report(),
            more_silent: self.silences.report_more(),
            calm: self.state.edits.unsettled.calm(),
            backlog_age_ms: self.state.ledgers.backlog_age_ms(to, &self.links, now),
            date_votes: self.clocks.report(now),
            is_backlogged: self.lag.lacks_old_writes(now)
                || !self.neighbours.mates.contains(&to) && lacks_mates_counts,
            is_stale: self.currency.was_stale(),
            takes_your_charter: self.currency.takes_charter_of(to),
            is_straggling: self.links.straggling.is_on(),
            lead: Some(self.lead_over(to, now)),
        };
        if hello.watches.iter().any(Watch::is_new) {
            self.links.press(to);
        }
        self.links.send(to, Message::Hello(hello), now);
    }

    pub(super) fn say_hellos(&mut self, now: Millis) {
        self.hello_at = now + ROUND_MS;
        let has_just_started = now < self.opened_at + SILENCE_MS;
        self.silences.on_round(has_just_started, &self.neighbours, &self.links, now);
        self.neighbours.choose(&self.links, now);
        self.neighbours.seek_prompt_contacts(&self.links, now);
        self.neighbours.choose_second_contacts(
            &self.silences,
            &self.reports.ages,
            &self.links,
            now,
        );
        let reporters = self.neighbours.reporters(&self.state.tree.shape, &self.links, now);
        self.reports.forget_former(&Vec::from_iter(reporters), &self.neighbours);
        let mut needed = self.neighbours.needed();
        needed.extend(self.neighbours.probes(&self.silences));
        needed.extend(self.neighbours.handing_over.iter().filter(|_| self.identity.catching_up));
        for peer in &needed | &self.links.needing_us(now).collect() {
            self.say_hello(peer, needed.contains(&peer), now);
        }
    }
}
