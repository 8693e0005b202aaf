# A test of the load tool's slow link counted the sender's buffer as the phone's

**How it showed.** `a_phone_that_stops_reading_holds_a_round_trips_bytes_and_64_kb` failed every time on one kernel: 140,000 bytes were written, where it allowed 130,000.

**Cause.** The test was wrong. It allowed the phone 114,000 bytes and guessed 16,000 for the sender's own socket. `FIONREAD` and `SIOCOUTQ` showed 110,000 at the phone and 30,000 at the sender:
Linux goes on filling the last unsent packet beyond the size of the send buffer, and on loopback that packet is large.

**Fix.** The test asks the phone's socket what it holds, and allows exactly the 114,000 bytes that the link promises. The runtime is unchanged, so it costs nothing.
