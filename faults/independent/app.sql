-- Pinecrest's pipeline, changed so that a read names its writes. `tag` and `payload` hold the number
-- of the edit that wrote them. Each add also puts a base-4 digit of its own in a key from 1000 up.

CREATE TABLE contracts (id BIGINT PRIMARY KEY, active BOOLEAN NOT NULL, tag BIGINT NOT NULL);
CREATE TABLE campaigns (
    id BIGINT PRIMARY KEY, contract BIGINT NOT NULL, cap BIGINT NOT NULL, payload TEXT NOT NULL
);
CREATE TABLE impressions (campaign BIGINT PRIMARY KEY, count COUNTER);
CREATE SET members (id BIGINT);

CREATE VIEW ads AS
SELECT c.id, c.payload
FROM campaigns c
JOIN contracts k ON k.id = c.contract
LEFT JOIN impressions i ON i.campaign = c.id
WHERE k.active AND i.count < c.cap;

CREATE VIEW budgets (contract, campaigns, caps) AS
SELECT contract, COUNT(*), SUM(cap) FROM campaigns GROUP BY contract;

-- A phone holds only the view, as Pinecrest's do. A tablet holds the variables, and derives it.
GRANT SELECT ON ads TO phone;
GRANT SELECT ON contracts, campaigns, impressions, members, ads TO tablet;
GRANT INSERT ON impressions TO phone WITH (max_amount = 4000000000000000000, max_keys = 100000);
GRANT INSERT ON impressions TO tablet WITH (max_amount = 4000000000000000000, max_keys = 100000);
GRANT ALL ON contracts, campaigns, impressions, members, ads, budgets TO operator;
