# Certificates that `psql` and the system trust were refused

**Found by** an independent check of the connectors.

**How it showed.** The exporter could not connect to a server with a certificate of X.509 version 1, as PostgreSQL's manual makes it, even with no check asked for. A webhook's receiver got nothing if its certificate signed itself and was in the edge's bundle, or had a P-521 key.

**Cause.** `webpki` reads only what the public web uses, and `ring` has no P-521. Two gaps of the kind had been patched by hand: roots that are the server's own certificate, and revocation lists of version 1.

**Fix.** OpenSSL now does all TLS with PostgreSQL, webhooks' receivers and token issuers. Our verifier and our reader of revocation lists are deleted. Edges' own ports, clients and devices keep `rustls`.

**A wrong guess.** That OpenSSL falls back on the common name, as libpq does. Version 4.1 does not, and its flag for that would take a common name even beside a `subjectAltName`, which `psql` refuses. So one callback takes an exact common name, if there is no `subjectAltName`. Receivers still need one.

**Tests.** The cases `export-refuses-a-server-that-psql-trusts` and `webhook-refuses-certificates-that-the-system-trusts`. `export-takes-no-common-name-that-psql-refuses` and `a_server_that_dies_during_the_handshake_is_worth_waiting_for` guard the new code.

**Cost.** OpenSSL is built in, since the command is linked statically. That needs `perl` and `make`, lengthens a first build by minutes, and its security fixes need a new build. As for `psql`, `sslrootcert` must now hold the chain's root, and not only an intermediate.

**A regression,** found by an independent check of the fixes. OpenSSL refuses an absolute name such as `hooks.corp.test.`, and lets no wildcard cover `my_db.corp.test`. curl and libpq match names themselves. An edge now drops the last dot. It and the connectors forgive a mismatch of the name, and no other failure, if the first label has an underscore and a `subjectAltName` is `*.` before the other labels, of which there must be two. The test is `outside-names-that-the-system-trusts-are-refused`. The cost is that this rule is written twice, since the two crates share no library that has OpenSSL.
