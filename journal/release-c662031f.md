# The notes of release `c662031f`

What that release added, and the steps to it from the two before. [The changelog](../CHANGELOG.md) goes on from here.

## Upgrading from `2c0f1acd`

- An edge behind a slow peer or link now answers reads, and a slow edge keeps its streams open. A program that needs rows under 5 s old should check a page's `current`.
- A device with writes in doubt reports no `safe` sync until it has discarded one of them, where its next write used to be enough. Have a game that waits for `safe` call `discard` with the write that `undelivered` lists as `in_doubt`, or in Rust with `open_doubt`. One that discards all that `undelivered` lists, through another SDK than Rust's, needs no change.
- A commit can get the new error `in_doubt`, 409, where it got `invalid` after a rotation of the seal key, or `conflict` after a seal. The stamp may have counted, so have programs read before they write it again. Upgrade `follow` before the edges: an earlier one does not start against them after a seal key has been dropped.
- A new SQL file is refused for `auth.jwt()->>'a' || 'b'`, which reads the claim `ab`. A running cluster keeps that meaning: put the claim in parentheses, and apply the file.
- A new SQL file is also refused for [more forms that mean something else in PostgreSQL](../docs/building/sql.md#coming-from-postgresql), such as `BOOLEAN 't'`, and for anything that shares a statement with a setting, a comment or `OWNER TO`. A running cluster keeps those that it has. `apply` refuses to move a column of a view's key: add another view.
- In a search, an unquoted `null` is `NULL` in every column. Write `name='null'` for that word.
- On the command line, a key with a text before another column is read as CSV. Put double quotes around a text that has a comma or a line end, or starts with a quote.
- `import` needs `--plain-backslashes` for a file with tabs whose unquoted text has `\n` or the like, as an earlier export may. In a file of one text column, delete any title, and quote a value that equals the header.
- In a `LEFT JOIN`, a tally's key columns are `NULL` on a closed day. A view that tests them has other rows at each edge that is upgraded, and in each game that is updated.
- `follow` and `export --to` now honour [`psql`'s variables and default files about TLS](../docs/building/following.md#connecting), and check `sslrootcert` in every mode. Remove any that do not suit the server. `sslmode=verify-ca` needs `sslrootcert`, and a `/` in a URL's password must be written `%2F`.
- The exporter adds the table `driftwood_export_commits` to its destination, and in PostgreSQL `driftwood_export_refused`. Back them up with the others. The number `commits` in `driftwood_export` is no longer a count.
- A row that PostgreSQL refuses no longer ends a running exporter. Alert on [rows in `driftwood_export_refused`](../docs/operating/export.md#rows-that-postgresql-refuses).
- `follow` no longer skips other tables than its own two in the schema `driftwood`. Take those that it should not follow out of the publication. Under one `FOR ALL TABLES`, an export in that schema is still skipped.
- `follow` gives a `DOUBLE PRECISION` column the exact value of a `real`, as `::float8` does. So 0.1 becomes 0.10000000149011612, in keys too.
- Write `./` before a new folder for `export --to` whose name has `=`, `:` or `@` before any `/`.
- A device forgets by how many days its clock was found fast, since that may have been false. It follows its own clock until its next sync.
- After `restore --all`, an edge with an empty disk and a `cluster.toml` from before the restore stops, where it used to catch up. Give it the present file, and update any copy that edges start from, such as a Kubernetes Secret.
- `rotate authority --finish` adds `authority/former-introductions.pem`. Copy it with `ca.key`.
- `POST /v1/charter` refuses a charter whose SQL files it cannot take, where it answered 200 and dropped all of it.
- A restore, also of a cluster of one, keeps the revocations, the dropped token keys and the changes of issuers that the edges' witnesses remember. `restore --all` adds a spare token key to `authority/`, so copy the folder again afterwards. `restore --all` writes one small file, `last-restoration`, into the backup if it can.
- `status` now fails on a split between edges that run, an unfinished `cluster retire`, and an edge whose date is wrong. It also asks the edges that its profile lacks. Have a script that follows a start or a change use `--wait`. An edge's `version` now has its commit after the number.
- `backup` needs `--anyway` while a ledger is short, or if a write [might be restored in half](../docs/operating/operations.md#backup-and-restore).
- `cluster restart` carries on from an interrupted run only within ten minutes.
- `cluster replace` needs `--force` if no edge answers.
- `cluster retire` waits for edges that are joining or away, rather than leave a ledger with fewer than three keepers. Retire those first, with `--gone`.
- `revoke` no longer forgets subjects by itself. A script that revokes more than 100,000 over the years should add `--forget`.
- A file that revokes a table is refused while a view would go on sending that role the table's unmatched rows. Revoke the view too, or grant it `WITH UNMATCHED ROWS`.
- A new grant of a view that multiplies two slices needs `WITH UNMATCHED ROWS`. A running cluster keeps such a view, and sends each side though the other is empty. If one side is a membership, write it with `IN (SELECT …)`, and apply the file.
- If an issuer has been given a second role, and writes from before that still wait, run `auth add` with its first role alone, and then with all.
- A role that was granted a table, and then lost a tally, can no longer write that tally. If its devices still hold such writes, grant the tally again before you upgrade.
- `POST /v1/charter` refuses a whole charter from another restore than the edge's.
- A write's token no longer stands for edits or counts that only the preparing edge had. To have it stand for an earlier read or write, give that token to `commit`, whether you wait for `saved` or `safe`.
- What two keepers fold in a pact outlives both their disks once they, and an edge outside their ledger, are upgraded.
- A device's `write` [counts whole](../docs/reference/device.md#the-stages-of-a-write) if it fits in one batch, in place of 32 KB. Upgrade the edges before you ship a game that makes larger calls: at an edge of `2c0f1acd` such a call waits for a link that carries all of it.
- `export`, `follow`, webhooks and token issuers check certificates with OpenSSL. As for `psql`, `sslrootcert` must hold the chain's root. Building needs `perl` and `make`.
- A device stores the keys of the sets that it holds once more, in two to ten bytes each, or up to twice that for keys that change. Allow for that in `disk_bytes_max`.
- Until most edges are upgraded, an upgraded one corrects no device's fast clock.
- Upgrade every edge before you apply a file that slices a view which also reads a whole tally, or the reverse. An edge of `2c0f1acd` crashes on it.
- A game of `2c0f1acd` is not called current while a view reads a tally's key on a closed day. Update the game.
- `apply` refuses a changed view that it could not tell from the one in force, and says how to spell it.
- `import` refuses an unquoted line of only spaces in a CSV file of one text column. Quote it. A number is refused as an edge's host.
- A lone edge keeps its SQL file beside its witness. To start afresh with another file, erase the witness with the data.

## Upgrading from `9cbd458`

- The protocol is version 7, whose messages [can grow](../docs/reference/compatibility.md), so this is the last break. Update edges and games together, once. An older game is told to update, keeps its writes and its list, and syncs once it is updated.
- From here on, edges are [upgraded and rolled back](../docs/operating/operations.md#run-a-new-version-of-driftwood) one at a time. `driftwood status` has a new column, `build`.
- The storage version is 10. Folders, backups, unsent writes and prepared stamps of earlier versions open as they are. A folder is migrated on its first write, and an earlier version then refuses it, so take a backup first.
- A busy edge has its latest commits in `driftwood.redo`, of up to 24 MB, beside its database. A copy of its folder needs that file too. `driftwood backup` is unchanged.
- `driftwood-lab compare` and `driftwood-lab flow` run `driftwood-compare`, which `cargo build --release --workspace` builds beside it.
- In CSV, an unquoted empty field is now `NULL` in text and bytes too, and `""` is empty text, as in PostgreSQL. To import a file that an earlier version exported, or any in which an empty field means empty text, give `--null '\N'`. For a program that reads our exports and expects `\N`, give `export` the same option.
- `export` makes a new file with the mode that the umask gives, no longer 0600. A name that ends in `.tsv` now means tabs; give `--format jsonl` for the old meaning.
- A new SQL file is refused for [forms that mean something else in PostgreSQL](../docs/building/sql.md#coming-from-postgresql), such as `'\x0aff'::BYTEA`. A running cluster keeps those that it has. The error says what to write.
- In a search, quotes now quote, an unquoted `null` is `NULL` in a column that may be null, and a test's value may follow a space. Write `name=''` for empty text, and `name='null'` for that word.
- `driftwood::lattice` no longer has the types that no device or edge could store or sync: the stand-alone counters, sets, flags, registers, `Max`, `Min`, `ObservedRemoveMap`, `Causal` and `Variable`. Declare [a table or tally](../docs/building/sql.md) in their place, or depend on `driftwood-lattice` at `9cbd458`.
- A cluster now gives an edge's ledgers to others after ten minutes of silence. For the earlier behaviour, run `driftwood cluster set replace-after never`.
- A sync whose writes an edge does not allow now ends in a report that is not `safe`, with `waiting` or `refused`, and no longer in the error `Refused`. `set_token` takes a token of any role, so `DeviceError::WouldStrand` is gone. `Stage` has a new variant, `Refused`. `Status` and `SyncReport` have new fields, so compile C programs against the new header.
- A device's folder now holds the token of its unfolded writes. A lesser role no longer stops a hostile device from writing to tallies as its earlier token allowed: revoke its subject for that.
- `deploy/Dockerfile` is gone: `cargo xtask release` builds [the image](../docs/operating/installing.md). It has the same user, volumes and command, but no shell, so give an init container another image, as the Kubernetes manifest now does.
- Install the Python SDK with `pip install ./sdk/python`, or from its wheel, and no longer from `target/sdk/python`.
- A token may be at most 16 KB long. Have an issuer of longer ones leave out claims that the SQL file does not read.

## Installing

- [`cargo xtask release`](../docs/operating/installing.md) builds a static command, a container image, a Python wheel, a Kotlin jar, a Unity package and the C library, with checksums.
- `pip install` of `sdk/python`, from a clone or a git URL, gives a working SDK.
- `driftwood --version` and each SDK's `version` name the commit, and the storage and protocol versions.

## Large tables

- An edge with large tables starts sooner, using two cores. Python's `rows` and `changes` are faster.
- `driftwood-lab tables` [measures a large table](../docs/reference/performance.md#large-tables) beside PostgreSQL.

## Types

- [`DATE`, `TIMESTAMPTZ`, exact `NUMERIC` and `UUID`](../docs/building/sql.md#types), as columns and keys, with intervals, `DATE_TRUNC`, `EXTRACT` and rounding. They are strings in JSON, and each language's own types in the SDKs. Upgrade every edge before you apply a file that uses them. A Rust program that matches on every `Value` or `Type` needs arms for them.
- `import` reads dates as spreadsheets write them. `--date-order` says how to read `01/02/2027`.

## Slices

- A view may compare columns with `auth.uid()` and `auth.jwt()`, and each reader then gets its own [slice](../docs/building/slices.md). `driftwood read` and `why` take `--claim` and `--subject`, and warn of a claim that the view does not read.
- A device [syncs only its slice](../docs/reference/device.md#slices), in every SDK. New claims move it to another, and erase the old one from its disk. Games need this release for that.
- Any view may use `IN (SELECT …)` and `= ANY(string_to_array(…))`.

## Days

- A view may read [`CURRENT_DATE`](../docs/building/days.md), which is each reader's own date. Every SDK has `today` and `set_utc_offset`. Upgrade every edge, and the games, before you apply a file that uses it.
- [`CREATE LOCAL TABLE`](../docs/building/days.md#local-tallies) declares a tally that never leaves its device, as for a frequency cap.
- [`PARTITION BY (day)`](../docs/building/days.md#closing-old-days) closes a tally's old days, by a majority of the edges' clocks. With it come the HTTP error `closed`, `agreed_date` in the status, and the metric `days_past_agreed_date`.
- A second cap on a view is now sent in quarters of its limit, as the first is. A game that needs its exact count from `value` should subscribe to the tally.

## Webhooks

- [`driftwood webhook add VIEW URL`](../docs/building/webhooks.md) posts each row that enters a view, such as a campaign that reaches its cap: signed, at least once, and under an id that is the same from every edge.
- `webhook list`, `webhook remove`, the routes under `/v1/webhooks`, the metrics `webhook_waiting_events`, `webhook_waited_seconds` and `webhook_blocked`, and the alert `DriftwoodWebhookStalled` go with it.

## Billing by export

- [`driftwood export --to`](../docs/operating/export.md) keeps tables in PostgreSQL or in a folder equal to the exact totals of tallies that are declared `WITH (export = 'also')`. With `'only'`, their keys take no memory on any edge.
- `GRANT EXPORT TO role`, the route `/v1/export`, the metrics `export_waiting_updates`, `export_waiting_bytes` and `export_waited_seconds`, and the alert `DriftwoodExportStalled` go with it.

## Downloads

- Packs have a third less metadata, for games of this release. Earlier games get packs as before.
- A device [keeps some payloads of rows that have left its view](../docs/reference/device.md#large-downloads), in up to 2 MB of disk for each view. That makes a later return about a quarter smaller.
- A new or wiped edge serves packs to devices that last synced before it started.

## Healing

- A device leaves an edge that does not shake hands after 1 s, prefers edges that have served it, and tries no dead edge twice before the others. In a partition, an edge keeps a sync waiting less for edges that it knows to be silent.
- [The cluster heals itself](../docs/operating/operations.md#the-cluster-heals-itself). A silent edge's ledgers go to live edges, and it rejoins when it returns. `status`, the log and the metrics `away_edges`, `overdue_edges` and `repairs_waiting` report it.
- An edge that cannot keep up refuses reads with `catching_up`, where it gave old counts, and its lists are not called current. A slow peer or link causes no refusal, and slowness ends no stream. A page of rows says whether it is [`current`](../docs/building/http.md).
- An overloaded edge lets syncs in at the rate that it measures, so retries alone no longer keep an overload up.
- Edges that are short of CPU no longer copy batches to each other without end after a split.
- A ledger whose third keeper never started now folds. An edge that was retired as gone hands over even if every edge that it knew has retired.

## Counting

- Counts travel around failed links under load too.
- In a storm, a cluster of more than 21 edges reports its totals [in waves](../docs/operating/scale.md#gossip-in-a-storm). That takes about a fifth of the gossip, and counts arrive sooner. It needs no setting, and works beside older edges.
- After two keepers have lost their disks, an add is no longer put in doubt because the edge with a third copy came back late.
- A seal tells every writer apart, in a ledger of any size, and no longer puts marks in the charter. Edges outside a ledger keep 25 to 50 bytes for each of its writers. Seals and summaries of earlier versions count as before.
- `ledger doubts` also lists what an old disk's totals hide after the seal. A write of several updates is in doubt as a whole. The report may list a write that its device had let go of as folded.
- `driftwood-lab sim --coarse-summaries` is now `--large-summaries`.
- A sync that is resumed, at any edge and after a restart too, reflects the updates that its earlier attempts made safe. So does a view that is subscribed to later. If no keeper can be asked, and those updates may change a list, the sync is not called current.
- **A promise has changed.** A side of a partition with no keeper of a ledger now shows that ledger's writes to tallies everywhere only once it heals, so caps lag there for longer. The writes are still taken and made safe.
  Until then a device's write to any tally (a counter, set, flag, maximum or minimum) shows on that device alone. A write over HTTP, such as a stamp that was prepared on the other side, is sure to show only at the edge that saved it.
  That edge sends its devices a safe write to a set, flag, maximum or minimum, and no add to a counter. A device that syncs at another edge of that side may get neither, and still be told that it is current.
  A device whose own uncounted writes may change its list is told that it is not current. With each ledger's keepers in three zones, a split between zones is not affected. A clone can no longer hide honest counts by way of a cut-off edge.
- A cut-off edge's memory no longer grows by 1 KB with each add, and it stores a device's backlog once, however often that syncs.
- Prepared adds no longer leave a mark each. One that is never committed leaves a gap, which `early_batches` counts.
- An edge always shows the adds that it has saved over HTTP: on a busy key, with no ledger of its own, after a restart, and while the layout changes or a ledger is sealed. A stamp from another edge is shown [on top of the total that it was prepared on](../docs/promises.md#writes).
- A writer's writes count in any order. One that was lost with its disks holds up no later one, in a sealed or restored ledger too, and a backup of the device can still bring it.
- A device's write counts whole or not at all if a page of its disk is damaged.
- A write of a device that was cloned with its witness counts whole or not at all. If two keepers have each taken one of two such writes, both count.
- A ledger that is only short of its totals no longer makes writes wait for a seal. `short_ledger` and `awaits_seal` now mean that it has lost all its disks, and `early_batches` counts gaps, behind which nothing waits.
- Losing two disks no longer leaves a total that hides later adds. A total reaches other edges only once its writes are on three disks, or on the receiver's. While a keeper is away, another edge holds the third copy. "Safe" still means two disks. A phone that syncs away from its home waits for the slower of two other keepers, and no longer the faster.
- `status` and the metrics report a total that has outlived its writes all the same (`lost`), and a keeper that a pact has left out.

## Tables

- [`driftwood follow`](../docs/building/following.md) keeps tables equal to those of a PostgreSQL publication.
- `prepare` and `commit` take a read token, to [write in order](../docs/building/http.md#write-in-order) across edges. `/v1/schema` gives a column's `MERGE` rule.
- An older row no longer comes back after a later insert or delete of its key. For that, a stamp that is committed at an edge which lacks [what it rests on](../docs/building/http.md#retry-safely) is saved there, and shown once that has come.
- The loss of one or two disks no longer takes only the edits, or only the adds, of a write that has both.
- A device that crosses a partition after more than 256 KB of edits now also drops removed rows that its earlier side had added or edited, and those of a view whose SQL differs between the sides. For that it [carries the rows under its list](../docs/reference/device.md#beyond-256-kb).
- A device that crosses a partition carries a new SQL file, with or without edits, so the other side can give it a current list. The file then takes effect on that side.
- A device whose edge lacks more edits than it can carry now [drops rows that this edge has removed or capped](../docs/reference/device.md#beyond-256-kb), though [not all](../docs/known-issues.md#beyond-256-kb-of-edits-an-edge-cannot-judge-a-few-rows-of-a-phone). It used to keep its whole list. It is still told that it is not current.
- An edge catches up in pages, and resumes after a restart. It and its peers no longer need several times the tables in memory, and nor does an edge that starts.
- A cut-off edge's memory and disk no longer grow with the number of its edits.
- `backup` goes on after a broken connection, and `backup --resume` keeps the snapshots of an interrupted run. An interrupted `restore` goes on when it is run again.

## Files and SQL

- `import` reads [what PostgreSQL, pandas and spreadsheets write](../docs/reference/cli.md#csv). It refuses a quote that is not closed, which used to swallow the rest of the file.
- `import --changed-only` leaves out the rows that a variable already has. `/v1/schema` gives each column's default.
- `export` keeps a file's mode, follows a symlink, and writes to a pipe.
- Every file may have a byte order mark and Windows line ends. An error in TOML names its line.
- The tables of `pg_dump --schema-only` compile.
- Python's `rows(after=…)` takes `0`, `""` and `False` as places.

## Networks and tokens

- An edge on an old or empty disk [goes by the latest policies, grants and revocations](../deploy/README.md#the-witness). Its first clients may wait up to 2 s for that.
- [Write policies](../docs/building/sql.md#write-policies) confine a role's writes by key and by [claims](../docs/operating/tokens.md#claims), on the device and at the edge.
- A change of role or claims [strands no saved write](../docs/reference/device.md#writes-that-edges-decline). A write that an edge declines, as from a game that is ahead of the cluster, no longer holds up later ones. `undelivered` and `discard` read and drop such writes, in Rust, the command and every SDK.
- Edges link, and commands and devices connect, when a name server is down, a name is IPv6-only, or one of its addresses does not work. See [networks.md](../docs/operating/networks.md).
- A proxy's own 401 or 404, or one edge's refusal, no longer ends a sync that another edge would serve. A proxy's error is now `Unavailable`.
- A device's backlog, and an import, get through a proxy that refuses large bodies.
- Devices and commands reach TLS terminators that lack X25519 or TLS 1.3. Commands trust every certificate in a profile's `ca`.
- A proxy's password is sent. Every SDK has the option `proxy`, and commands and the Rust client take `DRIFTWOOD_PROXY`. `DriftwoodOptions` has grown, so compile C programs again with the new header.
- `serve --tls-cert` and `--tls-key` show browsers a public certificate, and `--allow-origin` lets their pages call the API.
- `driftwood auth add`, `list` and `remove` manage [outside issuers](../docs/operating/tokens.md#outside-issuers), so a login service needs no key of the cluster's.
- A token is refused before its `nbf`, if its header has `crit`, or if a registered claim has the wrong type, such as a `jti` that is a number. If your backend mints such tokens, mend it before you upgrade. `exp` may have a fraction. A refusal names the claim.
- An edge uses the machine's cores for TLS and HTTP without `--network-threads`, and a thousand listeners on a stream no longer slow its writers.
- Change streams pass through a default nginx. Packs answer conditional requests.

## The console

- If its edge dies or hangs, the page says so within 5 s, greys out what is old, and links to the other edges.
- The banner has the sentences of `driftwood status`. `status --json` and `/v1/cluster` have new `severity`, `summary` and `notes`, and each ledger a `state` and `whole`.
- Each role is shown only what it can use, and nothing that another token saw. `/v1/cluster` keeps a survey for each role. `/v1/whoami` is new.
- A search goes through every row. There, and in `read --search` and the API, it takes quotes, spaces around a sign, `AND` and `IS NULL`.
- Counts above 2^53 and tokens that were cut short no longer stop the page.
- The graph fits the window, zooms, and can show one view. Updates keep scrolling, selection and focus, and every page can be read on a phone.

## Operating

- `status` and the metrics count the last day's devices by SDK version. A game follows what it understands of a SQL file from a later release.
- An edge that lacks a new SQL file takes the stamps that were prepared under it, unless they write a variable that it adds or changes.
- An edge that has retired or been replaced exits with 78, and the systemd unit does not start it again. Install the new unit.
- `serve --name HOST`, or `DRIFTWOOD_NAMES`, has a lone edge's certificate name the hosts by which it is reached, as in a container.
- A sync whose view is suspended ends after three attempts, with `suspended` in its report. It used to say for 30 s that the edge was catching up.
- The alerts `DriftwoodViewSuspended` and `DriftwoodMemoryHigh` are new, with the metrics `driftwood_suspended_views` and `driftwood_memory_limit_bytes`.
- Unity on Android should keep its folder on internal storage, as in [docs/building/sdk.md](../docs/building/sdk.md). In a game that has shipped, copy the old folder there before opening the device, and then delete it: it may hold unsent writes.

- A folder of storage versions 2 to 5 opens even if its version number is damaged.
- An edge serves reads within 2 s of its full disk having room again, even if it is cut off.
- Commits on Apple's systems flush the drive's cache (`fullfsync`), so a power cut cannot damage the database.
- A change of the layout no longer floods a slow link with hellos.
- Edges that share a folder of witnesses, and start together after their data has moved, no longer fail now and then with "is in use".
