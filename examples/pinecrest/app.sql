-- Pinecrest Ads: which campaigns may a phone show?

CREATE TABLE contracts (
    id     BIGINT PRIMARY KEY,
    active BOOLEAN NOT NULL
);

CREATE TABLE campaigns (
    id       BIGINT PRIMARY KEY,
    contract BIGINT NOT NULL,
    cap      BIGINT NOT NULL,
    payload  BYTEA NOT NULL
);

CREATE TABLE impressions (campaign BIGINT PRIMARY KEY, count COUNTER);

CREATE VIEW ads AS
SELECT c.id, c.payload
FROM campaigns c
JOIN contracts k ON k.id = c.contract
LEFT JOIN impressions i ON i.campaign = c.id
WHERE k.active AND i.count < c.cap;

GRANT SELECT ON ads TO phone;
GRANT INSERT ON impressions TO phone WITH (max_amount = 10000000, max_keys = 20000);
GRANT ALL ON contracts, campaigns, impressions, ads TO operator;
