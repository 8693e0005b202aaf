-- Each player's best score, and the best players of the world and of each league.

CREATE TABLE best (league TEXT, player TEXT, score MAXIMUM, PRIMARY KEY (league, player));

CREATE VIEW top_ten AS
SELECT league, player, score FROM best ORDER BY score DESC LIMIT 10;

CREATE VIEW podium AS
SELECT player, score FROM best WHERE league = auth.jwt()->>'league' ORDER BY score DESC LIMIT 3;

CREATE VIEW record AS SELECT MAX(score) AS score FROM best;

GRANT SELECT ON top_ten, podium, record TO phone;
GRANT INSERT ON best TO phone;
CREATE POLICY own ON best FOR INSERT TO phone
WITH CHECK (player = auth.uid() AND league = auth.jwt()->>'league');

GRANT ALL ON best, top_ten, podium, record TO operator;
