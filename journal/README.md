# The journal

One file for each key decision: the problem, the options with their numbers, the choice, and the wrong guesses. [The starting
design](starting-design.md) is the document that the project began from, and `models/` has its models. Entries say which of its choices they confirm or overturn, and one that is overturned says so at its top.
A few entries name commits of branches that were squashed, which are no longer in the history.

[open-bugs-by-number](open-bugs-by-number.md) says where each reviewed bug stands, and [checks-after-cd8b256e](checks-after-cd8b256e.md) what the latest checks found. [release-c662031f](release-c662031f.md) has the notes of that release.

**What is merged and derived**
- [reading](reading.md): what we take from Lasp, delta CRDTs and dotted version vectors
- [sets](sets.md), [removing-from-maps](removing-from-maps.md), [tables](tables.md): the types
- [view-metadata](view-metadata.md): views carry dead dots, not pairs of contexts, and what that cost
- [engine](engine.md), [sql](sql.md): the operators' speed and memory, and the optimiser
- [types](types.md): dates, times, exact numbers and UUIDs, and what they cost the other types
- [joins](joins.md): keys inside an `OR`, and refusing a join that would stop the cluster
- [upgrades](upgrades.md): a new SQL file in a running cluster, with no vote and no migration
- [files](files.md): reading CSV and SQL that other programs wrote, and refusing what could mean two things
- [following](following.md): PostgreSQL tells which keys changed, and a snapshot gives their rows
- [why](why.md): explaining a row without recording anything

**Counting once**
- [a proposal for exact counts](counting-proposal/proposal.md), [the objections to it](counting-proposal/objections.md), and their model
- [whole-writes](whole-writes.md): marks as ranges, where writes end, and clones' twins
- [fewer-promises-about-counts](fewer-promises-about-counts.md): why shares, margins, contests and held-back updates were deleted, and the one check that is left
- [a-keepers-state](a-keepers-state.md): one enum in place of eight fields, and why the ledger did not get much shorter
- [three-disks](three-disks.md): when a total may leave an edge
- [ledgers](ledgers.md), [gossip](gossip.md): between edges
- [large-tables](large-tables.md), [bulk-writes](bulk-writes.md): the start, the import and Python's rows, at a million rows
- [timing-the-interfaces](timing-the-interfaces.md): rows that devices write, through each interface; searches, slices and Python's writes
- [tree-of-totals](tree-of-totals.md), [waves](waves.md), [a-thousand-edges](a-thousand-edges.md), [doing-less-when-late](doing-less-when-late.md), [what-a-healing-costs](what-a-healing-costs.md), [slow-keepers](slow-keepers.md), [late-and-absent-keepers](late-and-absent-keepers.md), [current-among-many](current-among-many.md), [stragglers](stragglers.md), [edge-memory](edge-memory.md): at 30, 300 and 1,000 edges
- [watermarks](watermarks.md), [slow-edges-and-safe-writes](slow-edges-and-safe-writes.md): one definition of "current", for pages and reports
- [what-gossip-costs](what-gossip-costs.md): totals a page at a time, and links that rest
- [tables-in-pages](tables-in-pages.md): catching up, backups and a cut-off edge, in bounded memory
- [what-a-write-rests-on](what-a-write-rests-on.md), [counting-after-a-seal](counting-after-a-seal.md), [safe-or-in-doubt](safe-or-in-doubt.md): keeping what was confirmed
- [safe-counts](safe-counts.md): which counts a phone is sent, and what a carrier may count in a partition
- [only-keepers-count](only-keepers-count.md): why carriers stopped counting, how an edge shows its own adds, and what a backlog costs
- [healing](healing.md): a cluster that replaces silent edges by itself
- [periods](periods.md): the reader's date, several caps, local tallies, and closing old days
- [export](export.md): billing in PostgreSQL, from spools that keepers copy and a destination that keeps marks
- [dead-keepers](dead-keepers.md), [sealing](sealing.md), [exact-summaries](exact-summaries.md): a keeper that is gone, a ledger that is lost, and backups
- [catching-up](catching-up.md): whom an edge waits for after it has lost its disk, and founding
- [changing-the-layout](changing-the-layout.md): the charter, seats that move, and the one vote
- [giving-up-a-ledger](giving-up-a-ledger.md): when an edge may erase a ledger that it no longer keeps, and what it can hand back
- [placement](placement.md): even loads in any zones
- [device-outbox](device-outbox.md), [witness](witness.md): on a phone, and after a restore
- [resets](resets.md): telling what is lost from what is out of reach, and taking it off a phone
- [download-cursors](download-cursors.md): a download that resumes at any edge
- [slices](slices.md): syncing a part of a view, with checksums in place of deaths
- [resumed-syncs](resumed-syncs.md): a list reflects what an earlier attempt made safe
- [crossing-a-partition](crossing-a-partition.md): a phone carries, sealed, the edits that its next edge lacks
- [removals-beyond-the-bound](removals-beyond-the-bound.md): a phone that cannot carry them still drops what its edge has removed
- [carrying-the-basis](carrying-the-basis.md): it carries the table rows under its list, so that the edge can judge those that both sides have touched

**The server**
- [device-messages](device-messages.md): Protocol Buffers, features, and games that outlive their release
- [links](links.md), [tls](tls.md), [tokens](tokens.md), [client](client.md), [storage-layout](storage-layout.md), [storage-versions](storage-versions.md), [full-disk](full-disk.md)
- [rotation](rotation.md): revoking subjects, and new keys with no restart
- [write-policies](write-policies.md): which token and which policy judge a saved write, and when a refusal is final
- [calls-without-a-keeper](calls-without-a-keeper.md): what a side of a split shows of a device's call, and why a sale waits
- [ties](ties.md): adds that keep their order, and tokens that add up
- [outside-issuers](outside-issuers.md): tokens of a login service, and where its keys come from
- [dialling](dialling.md): slow name servers, dead addresses, proxies and a public certificate
- [short-tail](short-tail.md): where phones wait in a crash or a split, and what shortened it
- [silent-mistakes](silent-mistakes.md): an edited file, a misspelt role, and a device that may not read
- [console](console.md): watching a thousand edges from one
- [console-truth](console-truth.md): why the console said that all was well when it was not
- [console-slices](console-slices.md): choosing a slice, offering only live edges, and boxes that fit their text

**In a game**
- [sdks](sdks.md): events are fetched, never called back; and the library's size
- [the-browsers-store](the-browsers-store.md): checksums, pages, a writer that a copied profile does not share, and tabs of two versions
- [javascript](javascript.md): one sync loop without IO, tabs that share a device, and the size of the module

**Speed**
- [performance](figures/performance.md), [scale](figures/scale.md): the series of measurements behind the current figures
- [exact-counts-costs](exact-counts-costs.md): what exact counts cost a return, together and step by step
- [baseline](baseline.md), [comparing](comparing.md): what we measure against
- [counting](counting.md), [commits](commits.md), [counting-less](counting-less.md), [counting-in-cold-memory](counting-in-cold-memory.md), [write-path](write-path.md): the upload, and the shell
- [what-the-return-gained](what-the-return-gained.md): the return against the release, and where its CPU still goes
- [turns-of-a-return](turns-of-a-return.md): the turns, commits and stalls of the core, and designs that would save some
- [what-a-batch-costs](what-a-batch-costs.md): receipts in place of questions, batches that stay out of SQLite, and why keepers still speak of each batch
- [a-batch-among-many](a-batch-among-many.md): longer ticks, a roamer's totals that wait for the round, and a backlog that stays in the log
- [redo-log](redo-log.md): a log in front of SQLite, and one wait for a group of syncs in place of three
- [download-bytes](download-bytes.md), [packs](packs.md), [shared-segments](shared-segments.md), [view-or-inputs](view-or-inputs.md): the download
- [phone](phone.md): a real phone's time, memory and disk
- [cheaper-replies](cheaper-replies.md), [fewer-bytes](fewer-bytes.md): tails that grow, packs in columns, and the payloads that a phone keeps
- [fetching-packs](fetching-packs.md): a device between a cache, an edge and a link that drops

**Checks, and the bugs that they found**
- [connectors-that-guessed](connectors-that-guessed.md): where the exporter, the follower and webhooks lost data in silence, and what is left
- [bugs](bugs/README.md): one file for each bug of the last round, what the fixes cost, and the last runs
- [checking-flow](checking-flow.md), [checking-replies](checking-replies.md), [large-loads](large-loads.md), [a-cheaper-load-tool](a-cheaper-load-tool.md), [simulation](simulation.md), [seeds-to-scripts](seeds-to-scripts.md), [excuses](excuses.md), [judging-the-guarantee](judging-the-guarantee.md), [stricter-judges](stricter-judges.md), [model-checking](model-checking.md)
- [slow-links](slow-links.md): playing a phone's link, and what that showed
- [serving-packs](serving-packs.md): `sendfile` against TLS, and thousands of slow readers in bounded memory
- [network-threads](network-threads.md): bursts that follow the link, tokens checked once, more threads, the allocator, and shared streams
- [top-rate](top-rate.md): the highest rates, why they do not raise the returns per CPU-second, and shorter tails while a keeper is away
- [ticks](ticks.md): spending the wait to save CPU, one connection for a return, and what is left of its cost
- [what-a-connection-costs](what-a-connection-costs.md): the network's thread beside the floor, cold caches, and fewer wake-ups
- [groups-of-connections](groups-of-connections.md): handshakes that share warm caches, and what is left of a connection's cost
- [huge-pages](huge-pages.md): the gain that was taken for an allocator's, without its memory
- [many-machines](many-machines.md): checking a load that a thousand machines play
- [the-third-runs](the-third-runs.md): nine runs on 100 machines, before and after the cures for slow edges. None passed, and the hosts decide more than the code.
- [where-the-time-goes](where-the-time-goes.md): twelve runs on 56 to 176 machines, of which two passed, and why the others did not
- [injecting-faults](injecting-faults.md), [retry-storm](retry-storm.md), [admission-and-large-jobs](admission-and-large-jobs.md), [a-backlog-that-outran-its-keeper](a-backlog-that-outran-its-keeper.md), [falling-behind](falling-behind.md), [auditing](auditing.md), [hostile-input](hostile-input.md)
- [mutants](mutants.md), [reviewing-tests](reviewing-tests.md): whether the checks can fail
- [exact-counts-test-review](exact-counts-test-review.md): whether the tests that the counting redesign changed are as strict as before
- [exact-counts-check](exact-counts-check.md): the promises about counts, checked on real processes by someone who wrote none of it
- [crates](crates.md): the simulator, the comparisons and the HTTP types apart, and one test kit
- [ci](ci.md): who gets which cores, where the minutes go, and what a small machine skips
- [only-the-product](only-the-product.md): what was removed as unused, what stays, and where migrations live
- [edge-messages](edge-messages.md): messages between edges that can grow, and a rolling upgrade under load
- [oldest-release](oldest-release.md): serving nothing older than `c662031f`, and testing old data without old programs
- [rows](rows.md): tables that devices write, as a lattice inside an ordinary table
- [comparing-exported-rows](comparing-exported-rows.md): the edges have the last word on the export's rows, with no clock
- [rule-for-rows](rule-for-rows.md): the latest insert wins, in bytes that the release before still reads
- [webhooks](webhooks.md): three senders with queues that merge, and an address that no JSON shows
- [words](words.md): inner names before and after they took the field's words, for reading older entries
- [stories](stories.md): fault histories that gave wrong answers, as tests of real processes
- [last-check](last-check.md): everything again, after the last fix
- [checking-billing](checking-billing.md): an independent check of the export, following, webhooks and days, with every run
- [checking-the-healing](checking-the-healing.md): an independent check of healing, crossing and upgrades, with every run
- [checking-slices](checking-slices.md): an independent check of slices, write policies and the redo log, with every run
- [costs-of-healing-and-tags](costs-of-healing-and-tags.md): what a return costs after healing and tagged messages, and storms with faults on a crowded machine
- [slicing-views](slicing-views.md): where claims go in a plan, the index of slices, and what it costs
- [releasing](releasing.md): a static command, an image with no base, the wheel, and naming a build
- [compound-tallies](compound-tallies.md): several values, decimals, single assignment and distinct counts, as tallies that exist
- [masks](masks.md): stand-ins for the values that a view hides above a left join
- [limits-and-absence](limits-and-absence.md): what the holder of a top K or a left join is sent, and one-off queries
