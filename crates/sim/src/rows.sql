-- What `--rows` adds to app.sql. Every value is written once, so it names its write.

CREATE TABLE forms (id BIGINT PRIMARY KEY, a BIGINT NOT NULL, b BIGINT NOT NULL) WITH (writers = 'devices');
CREATE VIEW form_sums AS SELECT COUNT(*) AS n, SUM(f.a) AS a FROM forms f JOIN contracts k ON k.id = f.id;

GRANT ALL ON forms TO phone, operator;
CREATE POLICY not_the_office ON forms TO phone USING (id >= 0);
