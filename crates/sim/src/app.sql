-- The application that is simulated: every kind of variable, and every operator.

CREATE TABLE contracts (id BIGINT PRIMARY KEY, active BOOLEAN NOT NULL);
CREATE TABLE campaigns (
    id       BIGINT PRIMARY KEY,
    contract BIGINT NOT NULL,
    cap      BIGINT NOT NULL,
    bid      BIGINT NOT NULL MERGE MAX,
    payload  BYTEA NOT NULL
);
CREATE TABLE notes (id BIGINT PRIMARY KEY, note BIGINT NOT NULL) ON CONFLICT KEEP ALL;

CREATE TABLE impressions (id BIGINT PRIMARY KEY, count COUNTER);
CREATE TABLE budget (id BIGINT PRIMARY KEY, balance PN_COUNTER);
CREATE TABLE best (id BIGINT PRIMARY KEY, score MAXIMUM);
CREATE SET liked (id BIGINT);
CREATE GROW ONLY SET shown (id BIGINT);

-- Each id is inserted by one write, and perhaps deleted by another.
CREATE TABLE tracers (id BIGINT PRIMARY KEY);
-- Each write adds a power of four of its own, so a total says which writes it counts, and how often.
CREATE TABLE probes (id BIGINT PRIMARY KEY, count COUNTER);

CREATE VIEW live AS
SELECT c.id, c.contract, c.cap, c.payload FROM campaigns c JOIN contracts k ON k.id = c.contract WHERE k.active;

CREATE VIEW ads AS
SELECT l.id, l.payload FROM live l LEFT JOIN impressions i ON i.id = l.id WHERE i.count < l.cap;

CREATE VIEW sizes AS SELECT contract, COUNT(*) AS n, SUM(cap) AS caps, MAX(bid) AS bid FROM campaigns GROUP BY contract;
CREATE VIEW known AS SELECT id FROM notes UNION SELECT id FROM liked;
CREATE VIEW both_ways AS SELECT id FROM live INTERSECT SELECT id FROM shown;
CREATE VIEW pairs AS SELECT k.id, n.note FROM contracts k CROSS JOIN notes n;

GRANT ALL ON impressions, budget, best, liked, shown, probes TO phone;
GRANT SELECT ON campaigns, tracers, live, ads, sizes, known, both_ways, pairs TO phone;
GRANT ALL ON contracts, campaigns, notes, tracers, impressions, budget, best, liked, shown, probes TO operator;
