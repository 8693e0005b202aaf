-- What followers keep in PostgreSQL. IF NOT EXISTS would need the right to create what is there.
DO $$ BEGIN
    PERFORM pg_advisory_xact_lock(hashtextextended('driftwood', 0));
    IF to_regnamespace('driftwood') IS NULL THEN
        CREATE SCHEMA driftwood;
    END IF;
    IF to_regclass('driftwood.followers') IS NULL THEN
        CREATE TABLE driftwood.followers (
            name text PRIMARY KEY,
            current_as_of timestamptz NOT NULL
        );
        CREATE TABLE driftwood.follower_writes (
            follower text,
            number bigint,
            read_token text,
            stamp text NOT NULL,
            PRIMARY KEY (follower, number)
        );
        -- A stamp is encrypted, so trying to compress it only takes time.
        ALTER TABLE driftwood.follower_writes ALTER stamp SET STORAGE EXTERNAL;
    END IF;
END $$
