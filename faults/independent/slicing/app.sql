-- Each text holds a tag, which names its write and can be searched for in any bytes.

CREATE TABLE campaigns (
    id BIGINT PRIMARY KEY, country TEXT, cap BIGINT NOT NULL, payload TEXT NOT NULL, secret TEXT NOT NULL
);
CREATE TABLE targets (game TEXT, campaign BIGINT, secret TEXT NOT NULL, PRIMARY KEY (game, campaign));
CREATE TABLE notes (
    id BIGINT PRIMARY KEY, owner TEXT, team BIGINT, games TEXT NOT NULL, payload TEXT NOT NULL
);
CREATE TABLE impressions (campaign BIGINT PRIMARY KEY, count COUNTER);
CREATE TABLE plays (game TEXT, level BIGINT, mark TEXT, count COUNTER, PRIMARY KEY (game, level, mark));

CREATE VIEW ads AS
SELECT c.id, c.payload
FROM campaigns c
LEFT JOIN impressions i ON i.campaign = c.id
WHERE i.count < c.cap
  AND c.id IN (SELECT campaign FROM targets WHERE game = auth.jwt()->>'game')
  AND (c.country IS NULL OR c.country = auth.jwt()->>'country');

CREATE VIEW inbox AS
SELECT id, payload FROM notes
WHERE owner = auth.uid()
   OR team = ANY(auth.jwt()->'teams')
   OR auth.jwt()->>'game' = ANY(string_to_array(games, ','));

CREATE VIEW scores AS SELECT game, level, mark, count FROM plays WHERE game = auth.jwt()->>'game';

GRANT SELECT ON ads, inbox, scores TO phone;
GRANT INSERT ON impressions, plays TO phone WITH (max_amount = 1000000, max_keys = 100000);
GRANT ALL ON campaigns, targets, notes, impressions, plays, ads, inbox, scores TO operator;

CREATE POLICY own ON plays FOR INSERT TO phone WITH CHECK (game = auth.jwt()->>'game');
