# Webhook events came days early, or waited behind refused ones

**Found by** an independent check of the clients and connectors.

**How it showed.** A sender whose clock was ahead posted a row ten days early, and nobody did on its day. After an outage, 20 refused events held up 100 good ones for minutes.

**Cause.** A sender watched the view under its own date. Each failure, of whatever kind, was followed by the long pause.

**Fix.** A sender records nothing of a dated view while its date is ahead of the agreed one. It then replays the changes if that date was agreed, and otherwise reads the view anew. After a refusal, the long pause comes only once every event has been tried as often.

**Tests.** `one-fast-clock-posts-a-webhook-days-early`, `refused-events-hold-up-the-good-ones`.

**Cost.** Events of a dated view wait some seconds at midnight. At first they also waited while a sender could not reach a majority, which [lost events](webhooks-stopped-at-midnight-without-a-majority.md). A receiver that refuses everything gets up to five requests a second from each sender.
