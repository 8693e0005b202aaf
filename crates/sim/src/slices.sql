
-- What `--slices` adds to app.sql: each way in which a view can read claims.

-- Two targets may admit one campaign, and concurrent inserts of one id shadow each other.
CREATE TABLE targets (id BIGINT PRIMARY KEY, game BIGINT NOT NULL, campaign BIGINT NOT NULL);
CREATE TABLE offers (id BIGINT PRIMARY KEY, games TEXT NOT NULL, cap BIGINT NOT NULL, payload BYTEA NOT NULL);
-- Phones read these two only through slices.
CREATE TABLE taps (id BIGINT PRIMARY KEY, count COUNTER);
CREATE TABLE plays (game BIGINT PRIMARY KEY, count COUNTER);

CREATE VIEW targeted AS
SELECT v.id, v.payload FROM live v LEFT JOIN taps t ON t.id = v.id
WHERE t.count < v.cap AND v.id IN (SELECT campaign FROM targets WHERE game = auth.jwt()->>'game');

CREATE VIEW offered AS
SELECT o.id, o.payload FROM offers o LEFT JOIN taps t ON t.id = o.id
WHERE t.count < o.cap AND auth.jwt()->>'name' = ANY(string_to_array(o.games, ','));

CREATE VIEW own_sizes AS
SELECT contract, COUNT(*) AS n, SUM(cap) AS caps FROM campaigns
WHERE id IN (SELECT campaign FROM targets WHERE game = auth.jwt()->>'game') GROUP BY contract;

CREATE VIEW own_plays AS SELECT game, count FROM plays WHERE game = auth.jwt()->>'game';
CREATE VIEW own_tracers AS SELECT id FROM tracers WHERE id % 3 = auth.jwt()->>'game';

GRANT INSERT ON taps, plays TO phone;
GRANT SELECT ON targeted, offered, own_sizes, own_plays, own_tracers TO phone;
GRANT ALL ON targets, offers, taps, plays TO operator;
