-- Teams inspect sites, often with no signal. Each team edits its own forms.

CREATE TABLE sites (id TEXT PRIMARY KEY, address TEXT NOT NULL);

CREATE TABLE forms (
    team    TEXT,
    id      TEXT,
    site    TEXT,
    note    TEXT,
    done    BOOLEAN NOT NULL DEFAULT FALSE,
    author  TEXT DEFAULT auth.uid(),
    PRIMARY KEY (team, id)
) WITH (writers = 'devices');

-- A tablet holds both tables, so this shows its own edits at once.
CREATE VIEW to_do AS
SELECT f.team, f.id, s.address FROM forms f JOIN sites s ON s.id = f.site
WHERE f.team = auth.jwt()->>'team' AND NOT f.done;

-- Whoever holds this is sent no note.
CREATE VIEW summary AS
SELECT team, COUNT(*) AS forms, SUM(CAST(done AS BIGINT)) AS done FROM forms GROUP BY team;

GRANT ALL ON forms TO worker;
GRANT SELECT ON sites, to_do TO worker;
CREATE POLICY mine ON forms TO worker USING (team = auth.jwt()->>'team');

GRANT SELECT ON summary TO supervisor;
GRANT ALL ON sites, forms, summary TO operator;
