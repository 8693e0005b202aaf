-- Pinecrest's ads, but each game is sent only the campaigns that target it and its country.

CREATE TABLE contracts (
    id     BIGINT PRIMARY KEY,
    active BOOLEAN NOT NULL DEFAULT TRUE
);

CREATE TABLE campaigns (
    id       BIGINT PRIMARY KEY,
    contract BIGINT NOT NULL,
    cap      BIGINT NOT NULL,
    country  TEXT,  -- NULL: everywhere
    payload  TEXT NOT NULL,
    daily_cap BIGINT NOT NULL DEFAULT 1000000,
    starts    DATE NOT NULL DEFAULT '2000-01-01',
    ends      DATE NOT NULL DEFAULT '9999-12-31'
);

CREATE TABLE targets (game TEXT, campaign BIGINT, PRIMARY KEY (game, campaign));

CREATE TABLE impressions (campaign BIGINT PRIMARY KEY, count COUNTER);
CREATE TABLE plays (game TEXT, campaign BIGINT, count COUNTER, PRIMARY KEY (game, campaign));
CREATE TABLE billing (game TEXT, campaign BIGINT, count COUNTER, PRIMARY KEY (game, campaign))
  WITH (export = 'only');

-- Edges hold yesterday and today. Every day goes to the export.
CREATE TABLE spend (day DATE, campaign BIGINT, count COUNTER, PRIMARY KEY (day, campaign))
  PARTITION BY (day) WITH (keep = 2, export = 'also');
-- Each phone has its own, which never leaves it.
CREATE LOCAL TABLE seen (day DATE, campaign BIGINT, count COUNTER, PRIMARY KEY (day, campaign))
  PARTITION BY (day);

-- A phone's token has the claims `game` and `country`.
CREATE VIEW ads AS
SELECT c.id, c.payload
FROM campaigns c
JOIN contracts k ON k.id = c.contract
LEFT JOIN impressions i ON i.campaign = c.id
LEFT JOIN spend s ON s.campaign = c.id AND s.day = CURRENT_DATE
LEFT JOIN seen f ON f.campaign = c.id AND f.day = CURRENT_DATE
WHERE k.active AND i.count < c.cap AND s.count < c.daily_cap AND f.count < 3
  AND CURRENT_DATE BETWEEN c.starts AND c.ends
  AND c.id IN (SELECT campaign FROM targets WHERE game = auth.jwt()->>'game')
  AND (c.country IS NULL OR c.country = auth.jwt()->>'country');

-- A studio's token has the list `games`.
CREATE VIEW plays_by_game AS
SELECT game, SUM(count) AS plays
FROM plays
WHERE game = ANY(auth.jwt()->'games')
GROUP BY game;

-- For a webhook. It has the cap and not the count, so each cap that is reached is one event.
CREATE VIEW capped AS
SELECT c.id, c.cap
FROM campaigns c
JOIN impressions i ON i.campaign = c.id
WHERE i.count >= c.cap;

GRANT SELECT ON ads TO phone;
GRANT INSERT ON impressions, plays, billing, spend, seen TO phone;
GRANT SELECT ON plays_by_game TO studio;
GRANT ALL ON contracts, campaigns, targets, impressions, plays, spend, ads, plays_by_game, capped TO operator;

-- A phone counts plays and bills only for its own game.
CREATE POLICY own ON plays FOR INSERT TO phone WITH CHECK (game = auth.jwt()->>'game');
CREATE POLICY own ON billing FOR INSERT TO phone WITH CHECK (game = auth.jwt()->>'game');
