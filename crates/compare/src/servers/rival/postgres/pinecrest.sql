-- Pinecrest in PostgreSQL. A sync writes two small rows, and never waits for a counter's lock.

DROP SCHEMA public CASCADE;
CREATE SCHEMA public;

CREATE TABLE contracts (id int PRIMARY KEY, active boolean NOT NULL);
CREATE TABLE campaigns (
    id int PRIMARY KEY, contract int NOT NULL, cap bigint NOT NULL, payload bytea NOT NULL
);
CREATE INDEX ON campaigns (contract);

-- Campaigns edited since the last roll-up. One that is renewed has a new payload.
CREATE TABLE dirty (id int NOT NULL, renewed boolean NOT NULL);

-- Each phone's highest batch, and the batches that are not counted yet.
CREATE TABLE marks (phone int PRIMARY KEY, number int NOT NULL);
CREATE TABLE inbox (phone int, number int, ids int[], sums int[], PRIMARY KEY (phone, number));

-- A ceiling is the cap, or 0 if the campaign is absent or its contract is off.
-- Half of each page is left free, so that updates touch no index.
CREATE TABLE impressions (
    id int PRIMARY KEY, count bigint NOT NULL DEFAULT 0, ceiling bigint NOT NULL DEFAULT 0
) WITH (fillfactor = 45);

-- One row. Campaign N has room[N + 1] impressions left.
CREATE TABLE summary (rolled_up_at timestamptz NOT NULL, room int[] NOT NULL);

-- The list, as a log. A segment is its campaigns' records end to end, and fits in a page.
CREATE TABLE listing (id int PRIMARY KEY, segment int NOT NULL, record bytea NOT NULL);
CREATE INDEX ON listing (segment);
CREATE TABLE segments (number int PRIMARY KEY, records bytea NOT NULL)
    WITH (toast_tuple_target = 8160);

-- Compressing would cost more than it saves.
ALTER TABLE inbox ALTER ids SET STORAGE EXTERNAL, ALTER sums SET STORAGE EXTERNAL;
ALTER TABLE summary ALTER room SET STORAGE EXTERNAL;
ALTER TABLE segments ALTER records SET STORAGE EXTERNAL;

INSERT INTO summary VALUES (now(), '{}');

-- Gives the campaigns that the batch will take to their caps when it is counted, and then the
-- segments from the cursor on. It is one statement, so both come from one snapshot.
CREATE FUNCTION sync(who int, batch int, own_ids int[], own_sums int[], since int)
RETURNS TABLE (capped int[], segment bytea) LANGUAGE plpgsql
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off AS $$
BEGIN
    IF since IS NOT NULL AND (SELECT rolled_up_at FROM summary) < clock_timestamp() - interval '4 s'
    THEN
        RAISE 'roll-ups have fallen behind, so the list would be too old';
    END IF;
    RETURN QUERY
    WITH marked AS (
        INSERT INTO marks SELECT who, batch WHERE own_ids <> '{}'
        ON CONFLICT (phone) DO UPDATE SET number = batch WHERE marks.number < batch RETURNING 1
    ), queued AS (
        INSERT INTO inbox SELECT who, batch, own_ids, own_sums FROM marked
    ), own AS (
        SELECT unnest(own_ids) AS id, unnest(own_sums) AS sum
        WHERE NOT EXISTS (SELECT FROM marks WHERE phone = who AND number >= batch)
           OR EXISTS (SELECT FROM inbox WHERE phone = who AND number = batch)
    )
    -- Joining nothing to the array reads it from storage once, and not for each campaign.
    SELECT array(
        SELECT id FROM own WHERE nullif((SELECT room || '{}' FROM summary)[id + 1], 0) <= sum
    ), NULL
    UNION ALL
    SELECT NULL, records FROM segments WHERE number >= since;
END $$;

CREATE FUNCTION edit(kinds text[], ids int[], parents int[], amounts bigint[], payloads bytea[])
RETURNS void LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
    e record;
BEGIN
    FOR e IN SELECT * FROM unnest(kinds, ids, parents, amounts, payloads)
        AS given (kind, id, contract, value, payload)
    LOOP
        CASE e.kind
        WHEN 'insert' THEN
            INSERT INTO campaigns VALUES (e.id, e.contract, e.value, e.payload)
            ON CONFLICT (id) DO UPDATE SET contract = e.contract, cap = e.value, payload = e.payload;
        WHEN 'remove' THEN DELETE FROM campaigns WHERE id = e.id;
        WHEN 'cap' THEN UPDATE campaigns SET cap = e.value WHERE id = e.id;
        WHEN 'move' THEN UPDATE campaigns SET contract = e.contract WHERE id = e.id;
        WHEN 'active' THEN
            INSERT INTO contracts VALUES (e.id, e.value = 1)
            ON CONFLICT (id) DO UPDATE SET active = excluded.active;
            INSERT INTO dirty SELECT id, false FROM campaigns WHERE contract = e.id;
            CONTINUE;
        END CASE;
        INSERT INTO dirty VALUES (e.id, e.kind = 'insert');
    END LOOP;
END $$;

-- Gives these campaigns new records, in new segments, and takes the old ones out of theirs.
CREATE FUNCTION publish(changed int[]) RETURNS void LANGUAGE plpgsql
SET enable_seqscan = off AS $$
DECLARE
    first int := (SELECT coalesce(max(number) + 1, 0) FROM segments);
    stale int[] := array(SELECT DISTINCT segment FROM listing WHERE id = ANY (changed));
BEGIN
    INSERT INTO listing
    SELECT id, first + (row_number() OVER () - 1) / 32,
        CASE WHEN count < ceiling
            THEN (SELECT int4send(id) || int4send(length(payload)) || payload
                  FROM campaigns WHERE id = i.id)
            ELSE int4send(-1 - id)
        END
    FROM impressions i WHERE id = ANY (changed)
    ON CONFLICT (id) DO UPDATE SET segment = excluded.segment, record = excluded.record;

    INSERT INTO segments
    SELECT n, (SELECT coalesce(string_agg(record, ''), '') FROM listing WHERE segment = n)
    FROM unnest(stale || array(SELECT generate_series(first, max(segment)) FROM listing)) AS n
    ON CONFLICT (number) DO UPDATE SET records = excluded.records;
END $$;

-- One caller runs it, at REPEATABLE READ, so that payloads and ceilings are of one moment.
CREATE FUNCTION roll_up() RETURNS void LANGUAGE plpgsql SET enable_sort = off AS $$
DECLARE
    changed int[];
BEGIN
    WITH batches AS (
        DELETE FROM inbox RETURNING ids, sums
    ), added AS (
        SELECT id, sum(amount) AS amount
        FROM (SELECT unnest(ids) AS id, unnest(sums) AS amount FROM batches) AS pairs GROUP BY id
    ), edits AS (
        DELETE FROM dirty RETURNING id, renewed
    ), edited AS (
        SELECT id, bool_or(renewed) AS renewed, coalesce((
            SELECT cap FROM campaigns c
            WHERE c.id = edits.id AND (SELECT active FROM contracts k WHERE k.id = c.contract)
        ), 0) AS ceiling
        FROM edits GROUP BY id
    ), moved AS (
        UPDATE impressions i
        SET count = i.count + coalesce(amount, 0), ceiling = coalesce(edited.ceiling, i.ceiling)
        FROM added FULL JOIN edited USING (id) JOIN impressions old USING (id)
        WHERE i.id = old.id
        RETURNING i.id, renewed, i.count < i.ceiling AS listed, old.count < old.ceiling AS was
    )
    SELECT array_agg(id) INTO changed FROM moved WHERE listed <> was OR listed AND renewed;

    PERFORM publish(changed);
    UPDATE summary SET rolled_up_at = now(), room = array(
        SELECT least(greatest(ceiling - count, 0), 2147483647)::int FROM impressions ORDER BY id
    );
END $$;
