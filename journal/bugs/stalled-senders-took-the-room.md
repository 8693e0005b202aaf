# Strangers' headers, and four phones' stalled uploads, took everybody's room

**Who found it.** An independent check of storage and memory.

**How it showed.** 4,090 connections without a token took an edge past 1 GiB with headers. And four phones that each stalled eight uploads of 4 MB had every other request refused, while `/ready` said yes.

**Cause.** The limit on headers bounds the bytes in a connection's buffer, and not its capacity, which doubles when the connection is used again. Unfinished bodies could take all of the 128 MB that requests and replies share, and nothing ended them.

**Fix.** A connection may send 32 KB before it shows a token, and only 256 at a time may send more (`http/visitor.rs`). Devices' unfinished bodies share 48 MB. Beyond that, the one with the greatest product of bytes and age is ended (`http/uploads.rs`).

**Tests.** The cases `strangers-headers-take-twice-their-bound` and `four-phones-stalled-uploads-shut-out-all`; `stalled_bodies_of_any_size_give_way_to_a_new_one_and_a_servers_never_does`.

**Cost.** A lock for each read and for each piece of a body. While strangers hold all 256 places, a first request of over 32 KB is turned away.

**Not taken.** A lower limit on headers, since a read token in a URL may be long. A reserve for small bodies, since 32 subjects could fill that with small ones. To end the largest body, since many small stalled ones would then push out an honest return.

**Wrong guess.** That few honest connections stay without a token. A balancer's pool does, and an independent check of the fix had some of 300 reset (`kept-connections-without-a-token-are-reset`). Such a connection is now closed after a reply, at 16 KB.
