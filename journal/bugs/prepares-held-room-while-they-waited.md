# Prepares that awaited a token held up other writes

**Who found it.** An independent check of [the fixes for memory](memory-beyond-the-budgets.md), which caused it.

**How it showed.** At a cut-off edge, twelve large prepares waited for a token from the other side. A write of 50 rows waited over 8 s behind them.

**Cause.** `prepare` took its room for parsing before it waited for the token.

**Fix.** It reads only the token, waits for that, and then takes its room.

**Cost.** A prepare's body is scanned once more.

**Test.** The case `prepares-that-await-a-token-hold-up-other-writes`.
