# Connections trusted servers that `psql` refuses, and showed a password

**Found by** an independent check of the connectors.

**How it showed.** The exporter sent its password to a server with a stranger's certificate, under four settings with which `psql` refuses that. And `?password=…&user=billing@localhost` was printed as a user's name.

**Cause.** Only the URL was read, and not libpq's variables or default files. A named CA was checked only from `require` on, and `verify-ca` fell back on the system's CAs. The library's parser takes all before any `@` for the login.

**Fix.** Each option about security comes from the URL, its variable or its default file. The chain is checked whenever there are roots, and against a revocation list if there is one. A variable that asks for a check which we cannot make is refused.
The URL is split as libpq splits it, and refused if an `@` can be read in two ways. The library's error is no longer shown, since the unknown option that it names may be the end of a password.
A self-signed certificate that is among the roots is now taken. Otherwise, reading `root.crt` would have stopped servers that are set up as in PostgreSQL's manual.

`verify-full` with no file of roots still trusts the system's CAs, as the guide has always advised. `psql` asks for `sslrootcert=system` there.

**Tests.** The cases `export-trusts-a-server-that-psql-refuses` and `export-shows-the-password`, and `both_kinds_of_connection_trust_the_servers_that_psql_trusts`.

**Cost.** Settings that were ignored now apply. A `/` in a password must be encoded, as for `psql`.

**An independent check of the fix** showed that a revocation list of version 1, which was ignored, could not be read (`export-stops-at-a-crl-that-psql-takes`). `x509-parser` now reads those, and `export-heeds-a-crl-of-version-1` shows that they are heeded.
