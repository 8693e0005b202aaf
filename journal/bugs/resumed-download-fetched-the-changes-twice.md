# A resumed download fetched the changes twice

**Who found it.** An independent check of phones' returns.

**How it showed.** A link dropped after 150 KB of a list of 6.5 MB, and 7,500 campaigns then changed. To resume cost 1.1 MB more than to begin afresh.

**Cause.** A round had one frontier, the oldest of its pieces. So the round that mended it fetched every change since then, though only its first steps were old.

**Fix.** A round notes the step at which its frontier took its greatest leap. The next round asks only for the steps before that, and the two parts then count as one round.

**Not taken.** To start again when little is staged. That wastes whichever is less, the staged pieces or the changes, and both can be megabytes.

**Tests.** The case `download-cut-early-fetches-the-changes-twice`; `a_download_that_resumes_after_many_edits_fetches_them_once`.

**Cost.** One more request after such a leap. The mending comes without a pack. A field in the request, and an optional record after a download's head, which earlier releases pass over.

**What is left.** Only one leap in a round is spared, and only one of over 128 edits. A few edits that each change many rows are still fetched twice. An edge of `2c0f1acd` sends every step.
