# A long SQL file kept a revocation from a full witness

**Who found it.** Reading the fix of `restarted-full-edge-forgets-a-revocation`, which reserves 16 KB for the rules to grow.

**Cause.** The rules are one file. Once a SQL file did not fit, no later revocation was written either.

**Fix.** If the rules do not fit, they are written with the SQL files that were there before. Revocations of over 16 KB at once still do not fit.

**Test.** `long-file-keeps-a-revocation-from-a-full-witness`.
