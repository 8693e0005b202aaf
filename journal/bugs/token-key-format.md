# OpenSSL could not read `token.key`

**How it showed.** OpenSSL 3.0, and so Node and older PyJWT, refused the key with which a backend is meant to sign tokens.

**Cause.** The library wrote version 2 of PKCS#8, which adds the public key.

**Fix.** New keys are version 1. Both are read, so an existing cluster works as before, and gets the new form with `rotate token-key`.

**Test.** `openssl_cannot_read_the_token_key`.

**Cost.** None.
