-- Each value names the write that made it. `born` names the insert, and a note also names its team.

CREATE TABLE sites (id BIGINT PRIMARY KEY, tag BIGINT NOT NULL);
CREATE TABLE forms (
    team TEXT, id BIGINT, born BIGINT NOT NULL, a BIGINT NOT NULL, b BIGINT NOT NULL, site BIGINT, note TEXT,
    PRIMARY KEY (team, id)
) WITH (writers = 'devices');

-- A write with a sale also adds 1 to its own mark, and its amount to the stock.
CREATE TABLE sales (team TEXT, id BIGINT, item BIGINT NOT NULL, amount BIGINT NOT NULL, PRIMARY KEY (team, id))
    WITH (writers = 'devices');
CREATE TABLE marks (id BIGINT PRIMARY KEY, count COUNTER);
CREATE TABLE stock (item BIGINT PRIMARY KEY, count COUNTER);

CREATE VIEW newest AS SELECT team, id, a FROM forms ORDER BY a DESC LIMIT 4;
CREATE VIEW leaders AS SELECT item, count FROM stock ORDER BY count DESC LIMIT 3;
CREATE VIEW placed AS SELECT f.team, f.id, f.b, s.tag FROM forms f LEFT JOIN sites s ON s.id = f.site;
CREATE VIEW unvisited AS SELECT id, tag FROM sites s WHERE NOT EXISTS (SELECT 1 FROM forms f WHERE f.site = s.id);
CREATE VIEW nowhere AS SELECT site FROM forms EXCEPT SELECT id FROM sites;
CREATE VIEW summary AS SELECT team, COUNT(*) AS forms, SUM(a) AS total FROM forms GROUP BY team;
CREATE VIEW even AS SELECT team, id, b FROM forms WHERE b % 2 = 0;
CREATE VIEW ours AS
SELECT f.team, f.id, f.note, s.tag FROM forms f JOIN sites s ON s.id = f.site WHERE f.team = auth.jwt()->>'team';

GRANT ALL ON forms, sales TO phone, chief;
GRANT INSERT ON marks, stock TO phone, chief;
GRANT SELECT ON sites, ours, summary, leaders TO phone;
CREATE POLICY our_forms ON forms TO phone USING (team = auth.jwt()->>'team');
CREATE POLICY our_sales ON sales TO phone USING (team = auth.jwt()->>'team');

GRANT SELECT ON ours, even TO guest;
GRANT SELECT ON sites, marks, stock, newest, leaders, placed, unvisited, nowhere, summary TO chief;
GRANT SELECT ON newest, leaders, placed, unvisited, nowhere, summary TO auditor WITH UNMATCHED ROWS;
GRANT ALL ON sites, forms, sales, marks, stock, newest, leaders, placed, unvisited, nowhere, summary TO operator;
