# Some reads did not reach their token first

**Found by** an independent check of the commands.

**How it showed.** An edge that lacked a file said that its view did not exist, though the token stood for it. `wait --read-token` printed an older count.

**Cause.** Each route ordered the two steps for itself, and a wait has no field for a token.

**Fix.** Reaching a token also takes the application anew, and every route does that first. A client with a token reads the row again after a wait, and reaches its token before digests, or before it says that a name does not exist.

**Tests.** `edge-that-is-behind-a-token-says-not-found` and `wait-ignores-its-read-token`.

**Wrong guesses.** That a wait could bring the token. An edge of the last release refuses a field that it does not know.

**Cost.** Two more requests after a wait, if the client has a token.
