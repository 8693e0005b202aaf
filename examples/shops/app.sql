-- A chain of shops. Head office edits the tables. Staff carry scanners, which often have no signal
-- in the stockroom, and which count deliveries, sales and empty shelves.

CREATE TABLE products (
    sku   TEXT PRIMARY KEY,
    name  TEXT NOT NULL,
    pence BIGINT NOT NULL
);

-- What each shop sells, and how few of it is too few.
CREATE TABLE lines (
    shop    TEXT,
    sku     TEXT,
    minimum BIGINT NOT NULL,
    PRIMARY KEY (shop, sku)
);

CREATE TABLE recalls (sku TEXT PRIMARY KEY);

CREATE TABLE stock (shop TEXT, sku TEXT, units PN_COUNTER, PRIMARY KEY (shop, sku));

-- Shelves that someone has seen empty, whatever the count says.
CREATE SET gaps (shop TEXT, sku TEXT);

CREATE VIEW reorder AS
SELECT l.shop, l.sku
FROM lines l LEFT JOIN stock s ON s.shop = l.shop AND s.sku = l.sku
WHERE s.units < l.minimum
UNION
SELECT shop, sku FROM gaps;

CREATE VIEW withdraw AS
SELECT shop, sku FROM stock WHERE units > 0
INTERSECT
SELECT l.shop, l.sku FROM lines l JOIN recalls r ON r.sku = l.sku;

CREATE VIEW worth AS
SELECT s.shop, SUM(s.units) AS units, SUM(s.units * p.pence) AS pence
FROM stock s JOIN products p ON p.sku = s.sku
GROUP BY s.shop;

GRANT SELECT ON reorder TO scanner;
-- A scanner intersects the two sides itself, so it is sent all of both.
GRANT SELECT ON withdraw TO scanner WITH UNMATCHED ROWS;
GRANT INSERT ON stock TO scanner;
GRANT SELECT, INSERT ON gaps TO scanner;
GRANT ALL ON products, lines, recalls, stock, gaps, reorder, withdraw, worth TO operator;
