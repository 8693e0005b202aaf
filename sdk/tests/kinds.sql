
-- Follows Pinecrest's application: a variable for each type and operation that it does not use.
CREATE SET tags (a BOOLEAN, b BIGINT, c DOUBLE PRECISION, d TEXT, e BYTEA,
                 f DATE, g TIMESTAMPTZ, h NUMERIC(6,2), i NUMERIC, j UUID);
CREATE SET online (player BIGINT);
CREATE TABLE best (player BIGINT PRIMARY KEY, score MAXIMUM);
CREATE TABLE refunds (campaign BIGINT PRIMARY KEY, count COUNTER);
GRANT SELECT, INSERT ON tags, online, best TO phone;
GRANT SELECT ON tags, online, best TO operator;
CREATE TABLE notes (id BIGINT PRIMARY KEY, author TEXT NOT NULL DEFAULT auth.uid(), note TEXT, stars BIGINT)
    WITH (writers = 'devices');
GRANT ALL ON notes TO phone, operator;
CREATE LOCAL TABLE gauge (id BIGINT PRIMARY KEY, level DOUBLE PRECISION);
GRANT ALL ON gauge TO phone;
