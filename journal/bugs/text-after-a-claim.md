# Text after a claim was joined to the claim's name

**Who found it.** An independent check of SQL and the commands.

**How it showed.** `auth.jwt()->>'game' || '_test'` passed `check`, and read the claim `game_test`. A phone got no ad, and its own key was forbidden.

**Cause.** The parser binds `||` tighter than the arrows. PostgreSQL takes them from the left.

**Fix.** A new file is refused for it, with what to write. The parser itself reads what follows each arrow, so parentheses, casts and calls do not hide it. A file that is in force keeps its meaning, since games hold its plans.

**Tests.** The case `text-after-a-claim-renames-the-claim`; `text_after_a_claim_is_refused_where_it_would_join_the_claims_name`.

**Cost.** None.

**Wrong guess.** That any name but one literal could be refused. `pg_dump` writes `->> 'game'::text`.
