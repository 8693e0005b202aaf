-- The tables of the publication $1. $2 has the names of the cluster's tables, and $3 of their columns, as
-- `table.column`. A catalog row's xmin changes whenever the row does.
WITH key_columns AS NOT MATERIALIZED (
    SELECT c.oid AS relid, a.attnum, a.attname::text AS name
    FROM pg_class c
    JOIN pg_index i ON i.indrelid = c.oid
    JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum = ANY ((i.indkey::int2[])[:i.indnkeyatts - 1])
    WHERE CASE c.relreplident WHEN 'i' THEN i.indisreplident ELSE i.indisprimary END
)
SELECT c.oid, t.schemaname::text, t.tablename::text, t.rowfilter, c.relkind = 'p' AS is_partitioned,
    has_table_privilege(c.oid, 'SELECT') AS is_lockable,
    columns.names, columns.types, columns.outputs, tree.has_unlogged_part,
    key.names AS key, tree.streams_old_keys,
    concat_ws(
        ' ', p.xmin, tree.oids,
        ARRAY(SELECT r.oid FROM pg_publication_rel r WHERE r.prpubid = p.oid ORDER BY 1),
        ARRAY(SELECT s.oid FROM pg_publication_namespace s WHERE s.pnpubid = p.oid ORDER BY 1)
    ) AS membership,
    concat_ws(
        ' ', c.xmin, tree.versions, columns.versions,
        ARRAY(
            SELECT e.xmin::text FROM pg_enum e
            WHERE e.enumtypid = ANY (columns.type_oids) OR columns.has_nested_types
            ORDER BY e.oid
        ),
        -- The attributes of each composite type that a column holds, at any depth.
        ARRAY(
            WITH RECURSIVE used (type) AS (
                SELECT unnest(columns.type_oids) WHERE columns.has_nested_types
                UNION
                SELECT unnest((
                    SELECT ARRAY[y.typelem, y.typbasetype]
                        || ARRAY(SELECT a.atttypid FROM pg_attribute a WHERE a.attrelid = y.typrelid)
                        || ARRAY(SELECT r.rngsubtype FROM pg_range r WHERE y.oid IN (r.rngtypid, r.rngmultitypid))
                    FROM pg_type y WHERE y.oid = used.type
                ))
                FROM used
            )
            SELECT a.xmin::text
            FROM pg_attribute a
            WHERE a.attrelid = ANY (ARRAY(
                SELECT (SELECT y.typrelid FROM pg_type y WHERE y.oid = used.type) FROM used
            ))
            ORDER BY a.attrelid, a.attnum
        )
    ) AS revision
FROM pg_publication p
JOIN pg_publication_tables t USING (pubname)
JOIN pg_namespace n ON n.nspname = t.schemaname
JOIN pg_class c ON c.relnamespace = n.oid AND c.relname = t.tablename,
LATERAL (
    SELECT coalesce(array_agg(k.name ORDER BY k.attnum), '{}') AS names
    FROM key_columns k WHERE k.relid = c.oid
) key,
LATERAL (
    SELECT array_agg(part.oid ORDER BY part.oid) AS oids,
        array_agg(part.xmin::text ORDER BY part.oid) AS versions,
        coalesce(bool_or(part.relpersistence <> 'p' OR part.relkind = 'f'), false) AS has_unlogged_part,
        coalesce(bool_and(
            part.relkind = 'p' OR part.relreplident = 'f'
            OR key.names <@ ARRAY(SELECT k.name FROM key_columns k WHERE k.relid = part.oid)
        ), true) AS streams_old_keys
    FROM pg_class part
    WHERE part.oid = ANY (ARRAY(SELECT relid::oid FROM pg_partition_tree(c.oid)))
) tree,
LATERAL (
    SELECT coalesce(array_agg(a.attname::text ORDER BY a.attnum), '{}') AS names,
        coalesce(array_agg(format_type(a.atttypid, a.atttypmod) ORDER BY a.attnum), '{}') AS types,
        coalesce(array_agg(y.typoutput::text ORDER BY a.attnum), '{}') AS outputs,
        array_agg(a.xmin::text ORDER BY a.attnum) AS versions,
        array_agg(y.oid) AS type_oids,
        bool_or(y.typtype NOT IN ('b', 'e') OR y.typcategory = 'A') AS has_nested_types
    FROM pg_attribute a
    JOIN pg_type y ON y.oid = a.atttypid
    -- Rows are read by SELECT, so a generated column needs no place in the stream. Whether `attnames` has
    -- it depends on PostgreSQL's version. It is followed if the cluster has it, unless a list leaves it out.
    WHERE a.attrelid = c.oid AND NOT a.attisdropped AND CASE
        WHEN a.attgenerated = '' OR EXISTS (
            SELECT FROM pg_publication_rel r WHERE r.prpubid = p.oid AND r.prrelid = c.oid AND r.prattrs IS NOT NULL
        ) THEN a.attname = ANY (t.attnames)
        ELSE concat(t.tablename, '.', a.attname) = ANY ($3::text[])
    END
) columns
WHERE p.pubname = $1 AND NOT (t.schemaname = 'driftwood' AND t.tablename IN ('followers', 'follower_writes'))
    -- An export in the follower's schema cannot be taken out of a publication of all tables.
    AND NOT (
        p.puballtables AND t.schemaname = 'driftwood' AND t.tablename::text <> ALL ($2::text[])
        AND EXISTS (SELECT FROM pg_class e WHERE e.relnamespace = n.oid AND e.relname = 'driftwood_export')
    )
ORDER BY t.tablename, t.schemaname
