# One refused row had every large row sifted

**Found by** CI: `one-refused-row-among-large-ones-stops-the-export` passed in one run, and missed its 40 s in the next.

**Cause.** After one refusal, all 1,000 rows of 62 KB went through the block that sifts, four at a time, each in hexadecimal and as JSON. That took about as long as the case allows.

**Fix.** Each part is first merged in the ordinary way, and sifted only if that is refused. The case is unchanged.

**Cost.** One more statement for each part that has a refused row.
