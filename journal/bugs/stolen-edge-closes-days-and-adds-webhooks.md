# One stolen edge closes days, and adds webhooks

**Since then:** `known_issue_a_stolen_edge_closes_days` is no longer an expected failure. The rest is as it was written.

**Found by** an independent review of the promises.

**How it shows.** Honest edges take a later date, or a new webhook, from any linked edge's charter. To close a day is final.

**Cause.** `Charter::vet` checks neither part. Votes on the date are bits that any edge passes on, so one edge can also forge a majority.

**Fix.** None. These were worked out on paper, and not built:

| Design | What stands against it |
|---|---|
| The CA endorses each webhook | `POST /v1/webhooks` and `webhook add --profile` are documented to need only an administrator's token. Webhooks of `2c0f1acd` have no endorsement, and a wiped edge must still learn them. |
| The administrator's token travels as the proof | Every edge, and so the thief, would hold that token. |
| Edges sign their votes, and a date travels with a majority's signatures | Edges of `2c0f1acd` sign nothing and drop the signatures, so it could bind only after the last chance to roll back. |
| An edge takes or raises a date only if its own clock has reached it, or two peers have sent it | It needs no new format, and looks sound. An edge with a slow clock and one peer in reach would stay in an earlier era, as in a split. Try this first. |

**Tests.** `known_issue_a_stolen_edge_adds_a_webhook` and `known_issue_a_stolen_edge_closes_days`, which are expected to fail.
