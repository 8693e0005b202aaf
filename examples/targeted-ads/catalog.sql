-- For PostgreSQL, where the sales team edits the campaigns.

CREATE TABLE campaigns (
    id       BIGINT PRIMARY KEY,
    contract BIGINT NOT NULL,
    cap      BIGINT NOT NULL,
    country  TEXT,
    payload  TEXT NOT NULL,
    daily_cap BIGINT NOT NULL,
    ends      DATE NOT NULL
);
\copy campaigns FROM 'campaigns.csv' WITH (FORMAT csv, HEADER)

-- Not ALL TABLES, since the export writes to this database too.
CREATE PUBLICATION catalog FOR TABLE campaigns;
