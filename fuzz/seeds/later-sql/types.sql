-- Every kind of variable, every type, and every operator.
CREATE TABLE shelves (id BIGINT PRIMARY KEY, open BOOLEAN NOT NULL);
CREATE TABLE books (
    id     BIGINT PRIMARY KEY,
    shelf  BIGINT NOT NULL,
    copies BIGINT NOT NULL MERGE MAX,
    weight DOUBLE PRECISION DEFAULT 1.5,
    cover  IMAGE
);
CREATE TABLE notes (topic TEXT, page BIGINT, note TEXT, PRIMARY KEY (topic, page)) ON CONFLICT KEEP ALL;

CREATE TABLE loans (id BIGINT PRIMARY KEY, count COUNTER);
CREATE TABLE votes (topic TEXT PRIMARY KEY, score PN_COUNTER);
CREATE TABLE longest (id BIGINT PRIMARY KEY, days MAXIMUM);
CREATE TABLE shortest (id BIGINT PRIMARY KEY, days MINIMUM);
CREATE TABLE lost (id BIGINT PRIMARY KEY, flag FLAG);
CREATE SET liked (id BIGINT);
CREATE GROW ONLY SET seen (id BIGINT);

CREATE VIEW available AS
SELECT b.id, b.cover FROM books b JOIN shelves s ON s.id = b.shelf LEFT JOIN loans l ON l.id = b.id
WHERE s.open AND l.count < b.copies;
CREATE VIEW sizes AS SELECT shelf, COUNT(*) AS n, SUM(copies) AS copies, MAX(weight) AS weight FROM books GROUP BY shelf;
CREATE VIEW lent AS SELECT SUM(count) AS total FROM loans;
CREATE VIEW known AS SELECT page AS id FROM notes MINGLE WITH SELECT id FROM liked;
CREATE VIEW browsed AS SELECT id FROM books INTERSECT SELECT id FROM seen;
CREATE VIEW pairs AS SELECT s.id, n.note FROM shelves s CROSS JOIN notes n;

GRANT INSERT ON loans, votes, longest, shortest, lost, liked, seen TO phone;
GRANT SELECT ON books, notes, votes, liked, available, sizes, lent, known, browsed, pairs TO phone;
GRANT ALL ON shelves, books, notes, loans, votes, longest, shortest, lost, liked, seen,
    available, sizes, lent, known, browsed, pairs TO operator;
