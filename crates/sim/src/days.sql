-- What `--days` adds to app.sql.

CREATE TABLE spend (day DATE, id BIGINT, count COUNTER, PRIMARY KEY (day, id))
  PARTITION BY (day) WITH (keep = 2, export = 'also');
CREATE SET visits (day DATE, id BIGINT) PARTITION BY (day) WITH (keep = 1, export = 'never');
CREATE LOCAL TABLE seen (day DATE, id BIGINT, count COUNTER, PRIMARY KEY (day, id)) PARTITION BY (day);

CREATE VIEW daily AS
SELECT v.id, v.payload FROM live v
LEFT JOIN impressions m ON m.id = v.id
LEFT JOIN spend s ON s.id = v.id AND s.day = CURRENT_DATE
WHERE m.count < 9 * v.cap AND s.count < v.cap AND (CURRENT_DATE - DATE '1970-01-01') % 5 <> v.contract;

GRANT INSERT ON spend, seen TO phone;
GRANT ALL ON visits, daily TO phone;
GRANT ALL ON spend, visits TO operator;
