# A stranger could hold twice the documented memory on each connection

**How it showed.** With no token, 500 connections that never finished their headers held 255 KB each. The document said 128 KB.

**Cause.** One size bounds both a connection's headers and its queued reply, and it had been raised to 240 KB for replies.

**Fix.** It is 128 KB again (`http/listener.rs`). That came with the bound on slow readers, before this case was written down here.

**Test.** The case `strangers_headers`. **Cost.** None that was measured.
