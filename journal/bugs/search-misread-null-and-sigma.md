# A search took NULL for text, and missed a Greek word

**Found by** an independent check of the SQL.

**How it showed.** `name = NULL` found the text `NULL`. `ΠΡΟΣ` did not find `ΠΡΟΣΦΟΡΑ`.

**Cause.** The word was null only in a column that may be null. A capital sigma has another lower case at the end of a word.

**Fix.** The word is always null, and both small sigmas are one.

**Tests.** `search-takes-null-for-text` and `search-misses-a-part-that-ends-in-sigma`.

**Wrong guesses.** None.

**Cost.** One more copy of each text that is searched.
