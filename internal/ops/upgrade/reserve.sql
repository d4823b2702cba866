-- Format 104 of package reserve becomes format 105, which has the same tables.
TRUNCATE keelwright_log, keelwright_reserved, keelwright_floor, keelwright_locks;
INSERT INTO keelwright_log VALUES (1, 0, 1, true, '{}', '{}', '{}');

-- Open generates routines of its own. Without the earlier ones, a replica that was left running can reserve nothing.
DO $$ DECLARE routine regprocedure; BEGIN
	FOR routine IN SELECT p.oid FROM pg_proc p JOIN pg_class c ON c.relnamespace = p.pronamespace
		WHERE c.oid = 'keelwright_log'::regclass AND proname ~ '^keelwright_(step|read|work|batch)_[0-9a-f]+$'
	LOOP
		EXECUTE format('DROP ROUTINE %s', routine);
	END LOOP;
END $$;

ALTER TABLE keelwright_format REPLICA IDENTITY FULL; -- or a publication would forbid this
UPDATE keelwright_format SET version = 105;
