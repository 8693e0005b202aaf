# Bugs

One file for each bug, or for each group with one cause: how it showed, the cause, the fix, its test and its cost. Those that are still open are in [the known issues](../../docs/known-issues.md).
See also [what the fixes cost](costs.md) and [the last runs](last-runs.md).

- [A request whose client had hung up counted against nobody](abandoned-requests.md)
- [An add of 0 was called saved](add-of-nothing-called-saved.md)
- [A lone edge that did as `grow` advised stopped answering reads](advice-of-grow.md)
- [Apply moved the columns of a view's key](apply-moved-a-views-key.md)
- [A keeper on a backup from a pact never merged with its mates](backup-from-a-lost-pact.md)
- [A busy edge never left out a dead one](dead-edge-was-not-left-out-under-load.md)
- [An edge behind a late link was current beside two slow mates](current-beside-two-slow-mates.md)
- [A slow carrier left its backlog to a dead edge](slow-carrier-left-its-backlog-to-a-dead-edge.md)
- [A backup restored to lower counts, or to half a write](backup-lacked-counts.md)
- [Backup of a short ledger drops its counts](backup-of-a-short-ledger-drops-its-counts.md)
- [`backup` refused its own unfinished folder, and any cluster whose seats were moving](backup-refused.md)
- [Backup under load holds half a write](backup-under-load-holds-half-a-write.md)
- [A later line of a bulk write lost to an earlier one](bulk-write-lost-its-order.md)
- [A cap once seemed to take 32 s to spread among 1,000 edges](cap-lag-of-32-s.md)
- [A carrier showed a batch that its keepers would never count](carried-batch-behind-a-gap.md)
- [Keepers overlook a carrier's lost sum while other ledgers count](carriers-lost-sum.md)
- [An edge that had caught up gave phones no edit to carry](caught-up-edge-gave-no-edits-to-carry.md)
- [A refused write showed once the phone could read its tally](check-passed-over-unreadable-tallies.md)
- [`check` and `apply` passed mistakes in silence](check-was-silent.md)
- [A wiped edge waited for data that only makes downloads smaller](checkpoints-delay-catching-up.md)
- [Two SQL files with one id for two variables would have mixed their data](clashing-ids.md)
- [An edge or a phone whose clock said 1970 refused the cluster's certificates](clock-at-1970.md)
- [A cloned phone was told "safe" of an add that was lost](cloned-phone-told-safe.md)
- [A clone's write could count in part](clones-write-in-part.md)
- [A closed day put every key in a set](closed-day-in-every-set.md)
- [`cluster up` could cut an edge's hand-over short](cluster-up-cut-a-hand-over-short.md)
- [Edges that were short of CPU made each other slower, and never recovered from a split](collapse-after-a-split.md)
- [A comma in a key wrote another row](comma-in-a-key.md)
- [Commands passed on a SQL file that was never applied](commands-passed-on-an-unapplied-file.md)
- [Commands that never ended, or ended without doing their work](commands-that-never-ended.md)
- [`replace` did not say whom it waited for, and `cluster up` gave up on an edge that was catching up](commands-that-waited-in-silence.md)
- [A file that passed the check of its joins could still use up an edge's memory](computed-text.md)
- [Connections trusted servers that `psql` refuses, and showed a password](connections-were-laxer-than-psql.md)
- [Connectors ended, or looped, at ordinary faults](connectors-ended-at-ordinary-faults.md)
- [Connectors trusted a commit whose wait was cancelled](connectors-trusted-a-cancelled-wait.md)
- [Connectors waited, or started again, for ever](connectors-waited-for-ever.md)
- [The console showed wrong figures and verdicts, and kept a token](console-showed-wrong-figures.md)
- [Under a total of several ledgers, adds were wrongly called safe](contested-totals.md)
- [A phone's copies of counts and lengths did not fit on a full disk](copies-did-not-fit-on-a-full-disk.md)
- [A clock's correction outlived a sync](correction-outlived-a-sync.md)
- [A phone's list went back when its counts were stored with another view](counts-left-with-the-view-that-brought-them.md)
- [A phone that crossed a partition listed the wrong ads, and was told that it was current](crossing-a-partition.md)
- [In C#, dispose leaves the folder locked](csharp-dispose-leaves-the-folder-locked.md)
- [In C#, a listener that fails silences the others](csharp-listener-that-fails-silences-the-others.md)
- [A sync said "current" of a view that it had never fetched](current-without-a-new-subscription.md)
- [An edge was current unless it saw a sign of lateness](current-without-evidence.md)
- [An edge was current, and lacked what its side had](current-while-lacking-counts.md)
- [Pages were current on the word of edges that lacked the writes](current-without-the-data.md)
- [After half a million abandoned stamps, a phone could not sync at another edge](cursor-outgrew-a-sync.md)
- [A cut-off edge refused reads for seconds after its disk had room again](cut-off-after-a-full-disk.md)
- [A cut-off edge did not show a stamp that it had saved](cut-off-edge-hid-a-stamp.md)
- [A reply that was cut was fetched again whole, and a large row never arrived](cut-reply-fetched-again.md)
- [A phone went on counting writes that damage had taken before its first sync](damage-before-the-first-sync.md)
- [A flipped bit in a downloaded ad locked the folder, with its unsent writes](damaged-download-strands-writes.md)
- [Damage in the database's log dropped later commits without a word](damaged-log-passed-over.md)
- [Damage to a phone's record, or to the head of its database, locked its folder](damaged-record-locked-the-folder.md)
- [A flipped bit in the storage version locked the folder, with its unsent writes](damaged-storage-version.md)
- [A damaged record of safe totals was read as an empty one](damaged-withheld-totals.md)
- [A deep overload finished no sync](deep-overload.md)
- [A phone whose uploads were delayed stopped downloading](delayed-phone-downloads-nothing.md)
- [A wiped edge answered without a safe count that it had carried to a distant keeper](distant-keeper.md)
- [Doubt reached beyond the last add that a lost total hides](doubt-beyond-the-hidden.md)
- [`ledger doubts` listed a write that its phone was not told of, and was right](doubts-beyond-the-phones.md)
- [An unfinished download took the room of writes](download-took-the-room-of-writes.md)
- [A full edge that is drained frees no room](drained-full-edge-frees-no-room.md)
- [A view that took a dropped one's name broke old games](dropped-views-name.md)
- [An edge on its earlier folder undid a restore](earlier-folder-undid-a-restore.md)
- [An edge without the seal key refused phones](edge-without-the-seal-key-refused-phones.md)
- [`backup` could succeed with no snapshot at all](empty-backup.md)
- [Under steady load a lost total was never found, and hid every add](epochs-starved-roll-calls.md)
- [A lone edge took any missing witness for a reboot](erased-witness-taken-for-a-reboot.md)
- [A command's exit status followed its output, and not its effect](exit-status-followed-the-output.md)
- [A balance of zero, and an empty table, did not survive an export and an import](export-and-import-differ.md)
- [The export gave up its only copy of a row](export-gave-up-its-only-copy.md)
- [The export lost track of rival files' columns](export-lost-track-of-rival-columns.md)
- [The export did not notice a lost commit, and did not always wait for a standby](export-missed-a-lost-commit.md)
- [Export misses a phone's write after a seal](export-misses-a-phones-write-after-a-seal.md)
- [`export --once` succeeded before all was exported](export-once-ended-early.md)
- [One refused row, or a full disk, stopped the export](export-stopped-by-a-day-without-a-partition.md)
- [`export --to` took a connection string for a folder](export-took-an-address-for-a-folder.md)
- [A failed `replace` later shut out a healthy edge](failed-replace-evicted-an-edge.md)
- [Failures that showed once, and are not fixed](failures-seen-once.md)
- [The simulator failed sound histories](false-alarms-of-the-simulator.md)
- [A cut-off keeper believed a phone which said that its batch had been safe](false-claim-of-safe.md)
- [A keeper skipped a batch that it held](filler-passed-a-held-batch.md)
- [Open: what the checks of the fixes of rank 3 found](finds-of-the-checks-of-rank-3.md)
- [`rotate --finish` reported success while the old key was still good](finish-did-nothing.md)
- [Two of a new cluster's three edges could not retire the third](first-edge-has-no-vote.md)
- [A keeper that was catching up was sent batches that it had](first-page-sent-again.md)
- [Fixes to rows and devices broke what had worked](fixes-of-rows-and-devices-broke-others.md)
- [Four fixes to the operator's tools went too far](fixes-to-the-tools-went-too-far.md)
- [A follower stopped every commit of the primary](follower-became-the-synchronous-standby.md)
- [The follower copied other rows than PostgreSQL had](follower-copied-other-rows-than-postgresql-had.md)
- [The follower forgot its last writes, and compared at a cut-off edge](follower-forgot-its-last-writes.md)
- [The follower kept its lease too briefly, or too long](follower-kept-its-lease-too-briefly-or-too-long.md)
- [A follower missed commits at its start](follower-missed-commits-at-its-start.md)
- [The follower mistook which tables were its own](follower-mistook-which-tables-were-its-own.md)
- [The follower split a transaction within its limits](follower-split-a-small-transaction.md)
- [A follower kept an old key, and an old composite value](follower-trusted-the-root-table.md)
- [A phone panicked after a day had closed](forgotten-view-panics-after-a-day-closes.md)
- [A forked child wrote to its parent's folder, or unlocked it by exiting](forked-child-shares-the-folder.md)
- [Two bodies under one stamp left a total that hid later counts](forked-stamp.md)
- [A token that was never good wrote as its issuer's first role](former-role-for-a-later-token.md)
- [Open: five limits that turned out to be bugs](found-by-reading.md)
- [An empty or old disk passed for current, on a word that was meant for another disk](founding-used-twice.md)
- [After a seal or a restore, any token could leave marks without limit](free-writers.md)
- [A phone that claimed a huge loss stopped its ledger's summary](frozen-summary.md)
- [A full btrfs killed games and edges, and an edge that started on a full disk gave no backups](full-btrfs-kills-the-process.md)
- [A phone with a full disk did not hand over its writes](full-disk-strands-uploads.md)
- [A phone with a full disk could not open, sync or write](full-phone-was-stranded.md)
- [An edge that was retired as gone could not hand over after a rotation](gone-edge-after-a-rotation.md)
- [A gone edge that knew only retired edges did not hand over](gone-edge-that-knows-nobody.md)
- [Certificates that `psql` and the system trust were refused](good-certificates-were-refused.md)
- [An import misnumbered the lines of a CSV file with CRLF](import-line-numbers.md)
- [Import stored other values than the file meant](import-misread-four-kinds-of-file.md)
- [A damaged count of commits overflowed](impossible-revision.md)
- [`cluster init` overwrote the keys of a folder that had no `cluster.toml`](init-overwrote-keys.md)
- [An insert at an edge that was catching up was called safe, and never showed](insert-without-a-past.md)
- [An interrupted import did not say where to go on from](interrupted-import.md)
- [Interrupted seal leaves no ledger to count in](interrupted-seal-leaves-no-ledger-to-count-in.md)
- [An issuer's keys that never worked](issuers-keys.md)
- [An issuer's second role strands saved writes](issuers-second-role-strands-saved-writes.md)
- [A large join stopped every edge, or used up its memory](join-that-grows.md)
- [Apply missed a large join of today's rows](join-trial-had-no-date.md)
- [Keepers misjudged a total that the count had passed, in both directions](judging-a-passed-total.md)
- [A keeper with an empty book hid the writes around it](keeper-with-an-empty-book.md)
- [Keepers that had counted different bodies under one stamp differed for good](keepers-with-different-bodies.md)
- [Kept rows were read by another view of the same name](kept-rows-were-read-by-another-view.md)
- [One phone could add keys at every edge at once, and every edge kept them all](keys-at-every-edge.md)
- [A lapsed vote closed today](lapsed-vote-closed-today.md)
- [Large batches that add nothing were nearly free, and could fill a cut-off keeper](large-batches-that-add-nothing.md)
- [A phone's large call counted in part](large-call-counted-in-part.md)
- [One large row kept a whole view from phones](large-computed-row.md)
- [A table of large rows could not be watched, and a stream's feed was never dropped](large-rows-in-streams.md)
- [A late batch took a total past the barrier](late-batch-passed-the-barrier.md)
- [A list was called current though an edit was held up several edges away](late-edit-called-current.md)
- [Checks that let a wrong answer pass, or that hung](lax-checks.md)
- [A ledger had no summary in a cluster of four](ledger-had-no-summary-among-four-edges.md)
- [An edge was left out while it had the only other copy of a safe add](left-out-with-a-safe-batch.md)
- [The library killed a game as it exited, lost a change, or stopped syncing in silence](library-ends-its-host.md)
- [The load tool counted a list as wrong that its edge had not called current](light-phones-ignored-not-current.md)
- [`LIKE` could stop an edge for many seconds](like-is-quadratic.md)
- [A listener got corrupt rows when its view became a product, or stopped being one](listener-across-shapes.md)
- [A listener on a huge product would have used up the game's memory](listener-on-a-huge-product.md)
- [A listener slept through a new token](listener-slept-through-a-new-token.md)
- [Under load, totals did not go around failed links](load-kept-totals-from-going-around.md)
- [On a busy machine the load tool let no phone leave between two stops](load-skips-every-step.md)
- [A lone edge forgot its policy with its disk](lone-edge-forgets-its-policy-with-its-disk.md)
- [A lone edge did not get over a start on a full disk](lone-edge-on-a-full-disk.md)
- [Lone edge on a new port cannot be backed up](lone-edge-on-a-new-port-cannot-be-backed-up.md)
- [A long default used up an edge's memory](long-default-exhausted-memory.md)
- [Clones of a phone were never current again](lookups-starved-checks.md)
- [Adds that passed a lost total during the search for it were called safe](lost-totals-that-still-hide-adds.md)
- [Many refused rows hold up the export](many-refused-rows-hold-up-the-export.md)
- [Open: many joins that were applied before their rows use up an edge's memory](many-views-before-their-rows.md)
- [Two fixes judge too coarsely](margins-and-doubts-were-too-coarse.md)
- [Memory beyond the budgets](memory-beyond-the-budgets.md)
- [A `MERGE MIN` column that was `NULL` never took a value](merge-min-null.md)
- [Misread SQL passed the check under another spelling](misread-sql-was-found-by-its-spelling.md)
- [A lost disk took only part of a write with edits and adds](mixed-write-in-part.md)
- [Some reads did not reach their token first](names-were-looked-up-before-the-token.md)
- [Under steady edits, an edge beside the last release was never current](never-current-beside-the-last-release.md)
- [A new edge took writes that the cluster forbade](new-edge-had-no-rules.md)
- [New edge lacks a good seal key](new-edge-lacks-a-good-seal-key.md)
- [New edges served an empty list beside a wiped lone edge](new-edges-serve-an-empty-list-beside-a-wiped-lone-edge.md)
- [A new game dropped rows that shared its key](new-game-drops-rows-that-share-its-key.md)
- [Capped ads came back while a phone took a new SQL file](new-limits-met-old-counts.md)
- [New token without a role keeps the old role](new-token-without-a-role-keeps-the-old-role.md)
- [A view with large values could not be paged](next-too-large.md)
- [An offline phone was refused a write that it could have made online](offline-write-refused.md)
- [Replaced and retired machines served on after a rotation](old-machines-serve-on-after-a-rotation.md)
- [An old page, or a redo log without its end, was served as whole](old-parts-served-as-whole.md)
- [A resumed download started again from nothing](older-pack-restarted-a-download.md)
- [An older row came back until the write that removed it arrived](older-row-comes-back.md)
- [A phone with a right clock showed the wrong day](one-clock-confirmed-the-date.md)
- [One edition stood for two publications](one-edition-for-two-publications.md)
- [One failed request was taken for silence](one-failed-request-was-silence.md)
- [One phone set the rate of all connections](one-phone-set-the-rate-of-connections.md)
- [One bad sector could take both copies of a phone's record](one-sector-took-both-records.md)
- [One slow edge stopped the lists of all the others](one-slow-edge.md)
- [Damage to a page's header hid rows from a running replica](page-header-hides-rows.md)
- [Pages missed rows, repeated them, or never ended](pages-noted-their-place-by-whole-rows.md)
- [A pair could not retire its dead edge](pair-cannot-retire-its-dead-edge.md)
- [A phone carries an edit past its token](phone-carried-an-edit-past-its-token.md)
- [A phone with a right clock went back days](phone-goes-back-days.md)
- [A phone held the count of every past campaign in memory](phone-held-every-past-count.md)
- [A phone was sent a later write without the earlier](phone-is-sent-a-later-write-without-the-earlier.md)
- [A phone never tried an address that had once retired](phone-shunned-a-retired-address.md)
- [A phone took an older SQL file for the cluster's last word](phone-took-an-older-file-for-the-last.md)
- [A phone's pages give a key twice](phones-pages-give-a-key-twice.md)
- [Open: some planted bugs are no longer caught](planted-bugs-that-survive.md)
- [A `PN_COUNTER` stopped counting in silence](pn-counter-stops.md)
- [A power cut in a large write was called damage](power-cut-called-damage.md)
- [After a power cut, edges waited for one that had died long before](power-cut-with-witnesses-in-memory.md)
- [Prepares that awaited a token held up other writes](prepares-held-room-while-they-waited.md)
- [A wiped keeper lost a second on every other page of its backlog](question-overtakes-an-acknowledgement.md)
- [Readers learned of rows and counts that were not theirs](readers-learned-of-other-rows.md)
- [A write that had counted was answered as if it had not](refusal-of-a-write-that-counted.md)
- [A refused or abandoned command acted later](refused-commands-acted-later.md)
- [The table of refused rows broke backups, and missed deferred constraints](refused-rows-broke-backups-and-missed-deferred-constraints.md)
- [One write that a new role might not make held up all later ones](refused-write-blocks-later-ones.md)
- [An edge that had taken many edits alone froze when it rejoined](rejoining-with-many-edits.md)
- [Repairs and new edges waited where nothing forced them to](repairs-waited-for-nothing.md)
- [A repeated replace later evicted the new machine](repeated-replace-later-evicts-the-new-machine.md)
- [A replaced machine's saved writes were shut out, and its advice lost them](replaced-machines-writes.md)
- [A report of a gap blocked an earlier receiver's queue](report-of-a-gap-blocked-an-earlier-receiver.md)
- [A phone was told "current" without counts that its edge had called safe](resent-batch-holds-back-a-safe-one.md)
- [A stamp that was sent again was free, whatever keys were under it](resent-stamp.md)
- [A phone could be reset while a retired edge still held what it had been shown](reset-without-a-retired-edge.md)
- [A full edge forgot a revocation when it restarted](restarted-full-edge-forgot-a-revocation.md)
- [A restore could not fill an empty volume](restore-cannot-fill-an-empty-volume.md)
- [`restore --all` dropped a batch that lay behind a gap](restore-dropped-a-batch-behind-a-gap.md)
- [`restore` dropped edits and batches that its backup had](restore-dropped-edits.md)
- [What a restore had undone came back](restore-fenced-nothing-off.md)
- [A restore let back in whom the witnesses refused](restore-let-the-refused-back-in.md)
- [A restore gave the export back to the old destination](restore-undid-an-exports-take-over.md)
- [A cluster that was restored with an older folder never became ready](restore-with-old-keys.md)
- [Restored folders lacked parts of the backup](restored-folders-lacked-parts-of-the-backup.md)
- [Resumed backup holds half a write](resumed-backup-holds-half-a-write.md)
- [A resumed download fetched the changes twice](resumed-download-fetched-the-changes-twice.md)
- [`retire` dropped adds that were waiting for a ledger that did not exist yet](retire-after-an-interrupted-seal.md)
- [A retirement gave a ledger to a dead edge](retire-gives-a-ledger-to-a-dead-edge.md)
- [Two retirements after an interrupted `grow` left one keeper](retire-left-a-lone-keeper.md)
- [An edge that was handing over refused the exporter](retiring-edge-refused-the-exporter.md)
- [Retried stamp hides safe adds at a refounded edge](retried-stamp-hides-safe-adds-at-a-refounded-edge.md)
- [A return never ended on a link that drops](return-never-ends-on-a-link-that-drops.md)
- [Revocations that did not hold](revocations-that-did-not-hold.md)
- [One `revoke` on a fast clock undid all revocations, and later ones too](revoke-with-a-fast-clock.md)
- [A revoked token finished a slow request](revoked-token-finished-its-request.md)
- [An edge owed for roll calls without bound](roll-call-debt.md)
- [`rotate` went on waiting for an edge that had been retired](rotation-waited-for-a-retired-edge.md)
- [A phone was sent rows that its view leaves out](rows-outside-a-view.md)
- [A batch was called safe on a copy that was gone, or that nobody would wait for](safe-decided-in-two-ways.md)
- [A safe delete from a set stayed at its edge](safe-delete-stayed-at-its-edge.md)
- [As a cluster shrank, an add was called safe on one disk](safe-on-one-edge-as-the-cluster-shrinks.md)
- [Salvage dropped intact writes, and could forget a subscription](salvage-dropped-what-was-intact.md)
- [After a seal, an add was called safe and did not count](seal-hid-a-safe-add.md)
- [A dropped seal key came back](seal-key-went-back.md)
- [Seal of a large ledger stops every command](seal-of-a-large-ledger-stops-every-command.md)
- [The length of a sealed edit showed the length of its values](sealed-edit-length.md)
- [A search took NULL for text, and missed a Greek word](search-misread-null-and-sigma.md)
- [A second `replace` handed out the lost machine's keys again](second-replace.md)
- [A phone's writes to a set still did nothing, after it had forgotten the set](set-lengths-were-kept-too-late.md)
- [Refusals told a writer which keys were in a set](set-refusals.md)
- [A write to a set did nothing, because it was stamped from what was shown](set-writes-stamped-from-what-is-shown.md)
- [A seventh `rotate authority` locked out old clients](seventh-authority.md)
- [`status` called a ledger whole while its phones waited for a seal](short-ledger-called-whole.md)
- [A clone's add counted twice at a keeper that had just lost its disk](shortfall-counted-twice.md)
- [Watch ended when one edge of five died](silence-outranked-an-answer.md)
- [On a slow disk a wiped edge needed 80 to 104 s to catch up](slow-disk.md)
- [On a slow link a phone's sync timed out for ever](slow-link-never-syncs.md)
- [On a slow link, a change of the layout delayed an edge that was catching up](slow-links-and-new-layouts.md)
- [A transfer that was slower than a timer began again from nothing, for ever](slow-links-between-edges.md)
- [After a long recovery on slow links, batches were held for many seconds more](slow-to-let-go.md)
- [Small faults of the commands and the console](small-faults-of-commands-and-the-console.md)
- [Under a fault, a small write cost every total](small-writes-cost-every-total.md)
- [Six small wrong answers](small-wrong-answers.md)
- [A SQL file that only one disk had reached phones](sql-file-on-one-disk.md)
- [An edge that was far behind answered reads as if it were not](stale-counts-at-a-slow-edge.md)
- [A list was called current though its counts were over five seconds old](stale-lists-called-current.md)
- [A wiped edge believed a mate's stale note, and listed a safely deleted row](stale-note-of-an-absence.md)
- [A game that was rolled back could leave its record's second copy stale](stale-spare-after-a-rollback.md)
- [A large cluster stalled after a split](stall-after-a-split.md)
- [Stalled edge closes today on a lapsed vote](stalled-edge-closes-today-on-a-lapsed-vote.md)
- [Strangers' headers, and four phones' stalled uploads, took everybody's room](stalled-senders-took-the-room.md)
- [The length of a stamp told a writer the total](stamp-length.md)
- [A stamp that rested on lost edits was never safe](stamp-on-lost-edits-was-never-safe.md)
- [A write could be prepared, and then not committed](stamp-too-long-to-commit.md)
- [A stamp carried too much, or too little](stamps-carried-too-much-or-too-little.md)
- [Edges that were starved of CPU gave stale answers](starved-edges.md)
- [`status` said that all was well, or blamed the wrong edges](status-was-well-without-evidence.md)
- [Status with an old profile calls live edges dead](status-with-an-old-profile-calls-live-edges-dead.md)
- [One stolen edge closes days, and adds webhooks](stolen-edge-closes-days-and-adds-webhooks.md)
- [A stolen edge could end a seat for good](stolen-edge-ended-a-seat.md)
- [A stolen edge could plant a token key, and lock the operator out](stolen-edge-planted-a-key.md)
- [A stolen administrator's token could outlast every rotation](stolen-token-changed-keys.md)
- [A stolen administrator's token could end a seat for good](stolen-token-ended-a-seat.md)
- [Open: seven of the promises' stops were bugs, and not limits](stops-that-are-bugs.md)
- [A stranger could hold twice the documented memory on each connection](strangers-headers.md)
- [Subscribing to a view that the phone computed emptied it](subscribing-empties-a-view.md)
- [A stored sum outlived its shares, and hid safe adds after a restart](sum-that-outlived-its-shares.md)
- [A seal's summary kept a write from the export](summary-kept-a-write-from-the-export.md)
- [A sync was called current or safe on the word of one request, and one writer](sync-judged-by-its-last-reply.md)
- [A sync mixed the rights of two tokens, and of old files](sync-mixed-rights.md)
- [A sync missed a discard or a new role](sync-planned-only-once.md)
- [A test of the load tool's slow link counted the sender's buffer as the phone's](test-counts-the-senders-buffer.md)
- [Text after a claim was joined to the claim's name](text-after-a-claim.md)
- [The third copy of a book came too late, and cost two other things](third-copy-came-too-late.md)
- [Four gaps of the third copy, and a stamp after a seal](gaps-of-the-third-copy.md)
- [A wiped edge answered without a safe delete that a joining edge still had](third-copy-on-a-joining-edge.md)
- [A waiting read was answered after its role had lost the grant](threshold-after-revoke.md)
- [A read token died at its edge's 17th power cut](token-after-17-power-cuts.md)
- [A read token died when its edge lost power](token-after-a-power-cut.md)
- [OpenSSL could not read `token.key`](token-key-format.md)
- [Token of a retried add is never honoured](token-of-a-retried-add-is-never-honoured.md)
- [A write's read token covered only 64 of its keys](token-of-a-wide-write.md)
- [Token of many authors dies with its edge](token-of-many-authors-dies-with-its-edge.md)
- [`token --save` overwrote any file](token-overwrote-a-file.md)
- [Token passes for another key's greatest maximum](token-passes-for-another-keys-greatest-maximum.md)
- [Abandoned stamps made every read token longer, until none was accepted](tokens-after-abandoned-stamps.md)
- [Read tokens that spread too much, or asked for too little](tokens-and-the-overlay.md)
- [Read tokens were refused by edges that had reached them](tokens-that-no-edge-honoured.md)
- [A total that had outlived its batches hid adds that were called safe](total-without-its-batches.md)
- [A total without its shares hid a side's own adds](total-without-its-shares.md)
- [What two keepers had folded hid later adds](totals-of-a-pair-hid-adds.md)
- [Two writers left a third edge seconds behind](two-writers-leave-a-third-edge-behind.md)
- [Undone file returns with its edge](undone-file-returns-with-its-edge.md)
- [A restore that was thrown away still did harm, and old machines missed a real one](unused-restore-harmed-the-live-cluster.md)
- [A restore that was never used stopped the live cluster](unused-restore.md)
- [An update behind a destroyed one never counted](update-behind-a-destroyed-one.md)
- [An updated game showed an empty view until its next sync](updated-game-offline.md)
- [An updated game refused writes until it synced](updated-game-refused-writes.md)
- [A device's folder from the last release would not have opened](version-3-folders.md)
- [Views that grew after their file was applied could use up an edge's memory together](views-that-grow-together.md)
- [A waiting command never ended after a token rotation](waiting-command-never-ends-after-a-token-rotation.md)
- [An edge that was away waited for a dead one](waiting-for-an-away-edge.md)
- [Webhook events came days early, or waited behind refused ones](webhook-events-came-early-or-late.md)
- [`retire`, `replace` and a rollback dropped a webhook's waiting events](webhook-queues-were-not-counted-as-data.md)
- [Webhooks stopped at midnight without a majority](webhooks-stopped-at-midnight-without-a-majority.md)
- [What a phone keeps through lost files, copies, damage and roll-backs](what-a-phone-keeps.md)
- [Devices in browsers](devices-in-browsers.md)
- [Values that were changed, and damage that was not told](values-and-damage-in-silence.md)
- [Phones that go back: restores, images, damage and refusals](phones-that-go-back.md)
- [A phone forgets a refusal, and an erased slice's counts](what-a-phone-forgets.md)
- [One `why` could use up an edge's memory](why-memory.md)
- [Why stated a false total](why-summed-part-of-a-group.md)
- [One update of a wide row stopped its edge for half a minute](wide-update.md)
- [A link's window forgot what was queued whenever the peer's run changed](window-forgot-its-queue.md)
- [A wiped edge took writes that a policy forbids](wiped-edge-forgot-the-rules.md)
- [An edge that went back to its former data folder was vouched for](witness-of-a-former-folder.md)
- [A witness without room emptied a phone, doubled a write, or locked the folder](witness-without-room.md)
- [A write that reached into a damaged page counted in part](write-across-a-damaged-page.md)
- [A game could not name the write that it had to discard](write-in-doubt-had-no-name.md)
- [A write in order showed by half while its edge was dead](write-in-order-showed-by-half.md)
- [A write in order spreads a bound that hides adds](write-in-order-spread-a-bound.md)
- [A phone keeps its lost adds to a tally that it may only write](write-only-tally-keeps-lost-adds.md)
- [Writes in order sent totals that had not changed](writes-in-order-sent-whole-buckets.md)
- [A write in order showed without the one before](writes-overtook-their-tokens.md)
- [A bad sector at the start of the log lost writes without a word](zeroed-log-header.md)
- [A backup lacked safe writes that other edges had](backup-lacked-safe-writes.md)
- [A busy webhook missed a row, and never retried another](webhook-missed-passing-rows.md)
- [The schema hid who writes a table, and its generated defaults](schema-hid-writers-and-defaults.md)
- [Commands left out what was at risk](commands-left-out-what-was-at-risk.md)
- [Rows were ranked by lives](rows-were-ranked-by-lives.md)
- [The export went on from other rows than the edges had](export-went-on-from-rows-that-the-edges-lacked.md)
- [An add counted twice, and calls showed in part](calls-entered-an-edge-by-several-paths.md)
- [A device derived a view from the wrong rows, or did not derive it](device-chose-the-wrong-source-for-a-view.md)
- [A phone that crossed a split took an edit for a removal](crossing-took-an-edit-for-a-removal.md)
- [An application of `c662031f` was current on a view that it could not compile](old-game-was-current-on-its-own-definition.md)
- [Lesser faults of tables that devices write](rows-lesser-faults.md)
- [Users' names met the exporter's own](users-names-met-the-exporters.md)
- [The export drifted from the edges](export-drifted-from-the-edges.md)
- [A closed day's delete lost to a fast clock](closed-days-delete-lost-to-a-fast-clock.md)
- [The export joined the columns of rival files](export-joined-rival-columns.md)
- [The export took a skipped delete for done](export-took-a-skipped-delete-for-done.md)
- [A webhook kept its gap from the receiver](webhook-kept-its-gap-from-the-receiver.md)
- [`status` failed with nothing to compare](status-failed-with-nothing-to-compare.md)
- [A mask came back to an earlier application](mask-came-back-to-an-earlier-application.md)
- [One like value hid that an update was overruled](like-value-hid-an-overruled-update.md)
- [A lost reply hid that a later update was overruled](lost-reply-hid-an-overruled-update.md)
- [A sale behind two saves still counted its stock](sale-behind-two-saves-counted-its-stock.md)
- [One refused row had every large row sifted](sifting-took-every-large-row.md)
- [A write to a closed day left only a number](expired-writes-were-only-counted.md)
- [A step of the clocks within a day was forgotten](step-within-a-day-was-forgotten.md)
- [Two saves hid an insert's fate](two-saves-hid-an-inserts-fate.md)
- [Damage locked a phone, or went unnoticed while it ran](damage-locked-a-phone.md)
- [A later SQL file changed kept rows, and hid own ones](later-file-changed-or-froze-a-view.md)
- [A restore lowered write-only counts that had lost nothing](restore-lowered-write-only-counts.md)
