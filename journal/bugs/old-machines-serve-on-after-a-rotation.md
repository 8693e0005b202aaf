# Replaced and retired machines served on after a rotation

**Who found it.** An independent check of the operator's tools.

**How it showed.** Two replaced machines came back after `rotate authority`, and called writes safe that the cluster never counted. An edge that had been retired with `--gone` came back after `rotate certificates`, and called an old list current.

**Cause.** A machine heard that it was out only over a link, and its old certificate got it none.

**Fix.** An edge that refuses a link says so if the dialler has been replaced or has retired. It also answers the second dial, which shows no certificate, by the seat and the tenure in its greeting. That claim changes nothing at the edge that answers, and the dialler believes only an edge whose certificate it can verify.
So that it can after `--finish`, links also show the introductions in the charter's endorsements. The port for clients does not.

A replaced machine stops. A retired one turns clients away, fails `/ready`, and logs the command that lets it hand over. It does not stop, since that command must reach it. Nor is it sent the charter, which has the webhooks' secrets.

**Tests.** The cases `replaced-machines-call-writes-safe-after-a-new-ca` and `gone-edge-serves-on-after-new-certificates`, and `a_gone_edge_that_trusts_a_dropped_ca_turns_clients_away_and_stops_once_it_is_revoked`.

**Cost.** Up to six more certificates in a link's handshake, and one new byte on links, which `2c0f1acd` takes for a heartbeat. Whoever reaches the port for links can learn whether a seat was replaced or retired.

**What is left.** A returning machine that runs `2c0f1acd` makes no second dial and does not know the new byte. One that has missed more than six CAs can verify nobody. `status` does not name a retired edge that waits for a certificate.
