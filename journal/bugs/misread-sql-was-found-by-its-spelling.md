# Misread SQL passed the check under another spelling

**Found by** independent checks of the SQL.

**How it showed.** `BOOLEAN 't'` gave `NULL`. A null separator, a date plus an interval as text, and `NULLIF` of a date and a time differed from PostgreSQL. An `ALTER TABLE` that ended in `OWNER TO` was skipped whole.

**Cause.** The check matched patterns of tokens, and an ignored statement was not read.

**Fix.** Casts and calls are judged where they are bound, and an ignored statement is read to its end. What is found is refused only in a new file, so stored files open and mean what they did.

**Tests.** `typed-constant-escapes-the-check`, `expressions-differ-from-postgresql-unlisted`, `check-ignores-what-stands-before-owner-to`, and `a_misread_form_is_refused_however_it_is_spelled_and_wherever_it_stands`.

**Wrong guesses.** That the finished plan could be judged instead. Defaults and widened constants have been evaluated by then. And that only a wholly constant operand mattered: an independent check of the fix found that `COALESCE(x, 'f')::BOOLEAN` had stopped being refused (`constant-under-coalesce-escapes-the-check`), and that four sound forms were.

**Cost.** A new file is compiled once more, and so is the one before it. A date plus an interval that passes through a subquery's column before it is cast to text still ends in `+00`: to follow it there needs a type for times without a zone.
