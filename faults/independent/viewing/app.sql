CREATE TABLE stats (k BIGINT PRIMARY KEY, n COUNTER, paid COUNTER(18,6), owed PN_COUNTER, record MAXIMUM);
CREATE TABLE winner (k BIGINT PRIMARY KEY, person TEXT ONCE);
CREATE TABLE reach (k BIGINT PRIMARY KEY, people APPROX_DISTINCT);
CREATE TABLE best (k BIGINT PRIMARY KEY, score MAXIMUM);
CREATE TABLE own (who TEXT PRIMARY KEY, n COUNTER, paid COUNTER(18,2));
CREATE TABLE items (id BIGINT PRIMARY KEY, price BIGINT NOT NULL);
CREATE TABLE notes (id BIGINT PRIMARY KEY, body BIGINT NOT NULL);
CREATE TABLE bulk (lane BIGINT, id BIGINT, version BIGINT NOT NULL, pad TEXT, PRIMARY KEY (lane, id));

CREATE VIEW leaders AS SELECT k, score FROM best ORDER BY score DESC LIMIT 5;
CREATE VIEW dearest AS SELECT id, price FROM items ORDER BY price DESC LIMIT 5;
CREATE VIEW noted AS SELECT i.id, i.price, n.body FROM items i LEFT JOIN notes n ON n.id = i.id;
CREATE VIEW bare AS SELECT id FROM items i WHERE NOT EXISTS (SELECT 1 FROM notes n WHERE n.id = i.id);
CREATE VIEW funded AS SELECT i.id FROM items i LEFT JOIN stats s ON s.k = i.id WHERE s.paid < i.price;

GRANT ALL ON stats, winner, reach, best, own, items, notes, bulk, leaders, dearest, noted, bare, funded TO operator;
GRANT SELECT ON stats, winner, reach TO tablet;
GRANT SELECT ON leaders, dearest, noted, bare, funded TO phone, tablet WITH UNMATCHED ROWS;
GRANT INSERT ON stats, winner, reach, best TO phone, tablet;
GRANT INSERT ON own TO phone WITH (max_amount = 100, max_keys = 3);
CREATE POLICY mine ON own FOR INSERT TO phone WITH CHECK (who = auth.uid());
