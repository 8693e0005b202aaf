# A request whose client had hung up counted against nobody

**How it showed.** A phone sent 6 KB checks and hung up, on four connections at a time. The edge grew by 524 MB.

**Cause.** The limit of 8 was on a subject's connections, and the core holds a request until it has answered. Each check also kept the 2 MB to which it had unpacked its claims, even if it needed none of them.

**Fix.** A subject may also have only 8 unanswered requests. That place, and the charge for the body's memory, go with the request to the core (`Charges` in `edge/src/budget.rs`), on every route.
A check keeps only the claims that the edge may lack, and those are paced.

**Test.** The case `abandoned_checks`.

**Cost.** A few small allocations for each request.

**Wrong guess.** To keep the connection's place until the core answers. An edge that is catching up answers a sync before its core does, so one connection could have left any number.
