-- Forms that devices write. A worker holds those of its team.
CREATE TABLE forms (
    team  BIGINT,
    id    TEXT,
    site  BIGINT NOT NULL,
    note  TEXT NOT NULL,
    done  BOOLEAN NOT NULL,
    PRIMARY KEY (team, id)
) WITH (writers = 'devices');

CREATE VIEW to_do AS SELECT id, site FROM forms WHERE team = auth.jwt()->>'team' AND NOT done;

GRANT ALL ON forms TO worker, operator;
GRANT SELECT ON to_do TO worker;
CREATE POLICY mine ON forms TO worker USING (team = auth.jwt()->>'team');

-- Edges do not pace a role that writes an ordinary table. Otherwise 100,000 new keys would wait ten minutes.
CREATE TABLE sites (id BIGINT PRIMARY KEY);
GRANT ALL ON sites TO worker;
