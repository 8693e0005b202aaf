# A seventh `rotate authority` locked out old clients

**How it showed.** With no `--finish` in between, a client that trusted the first CA failed with `MaximumPathDepthExceeded`.

**Cause.** Each rotation adds a certificate to the chain, and clients follow six.

**Fix.** The seventh is refused until `--finish`, and changes nothing.

**Test.** `seventh_authority_locks_old_clients_out`.

**Cost.** None.
