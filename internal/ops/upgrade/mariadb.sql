-- Formats 1 to 3 of package mysql get the tables of format 4. Each statement commits by itself, and may be repeated.
CREATE TABLE IF NOT EXISTS keelwright_register (part VARBINARY(100) PRIMARY KEY,
	promised VARBINARY(32) NOT NULL, accepted VARBINARY(32) NOT NULL) ENGINE = InnoDB;
CREATE TABLE IF NOT EXISTS keelwright_work (part VARBINARY(100) PRIMARY KEY, xid VARBINARY(64) NOT NULL, KEY (xid)) ENGINE = InnoDB;
CREATE TABLE IF NOT EXISTS keelwright_copy (part VARBINARY(100), xid VARBINARY(64), digest BINARY(32), roster BLOB NOT NULL,
	PRIMARY KEY (part, xid, digest)) ENGINE = InnoDB;
CREATE TABLE IF NOT EXISTS keelwright_claim (k BINARY(32) PRIMARY KEY, value MEDIUMBLOB NOT NULL, stamp BIGINT, KEY (stamp)) ENGINE = InnoDB;
CREATE TABLE IF NOT EXISTS keelwright_clock (id TINYINT PRIMARY KEY, micros BIGINT NOT NULL) ENGINE = InnoDB SELECT 0 AS id, 0 AS micros;
ALTER TABLE keelwright_fence MODIFY part VARBINARY(100) NOT NULL, ADD IF NOT EXISTS vetoed BOOL NOT NULL DEFAULT FALSE,
	ADD IF NOT EXISTS roster BLOB, ADD IF NOT EXISTS xid VARBINARY(64);
ALTER TABLE keelwright_register MODIFY part VARBINARY(100) NOT NULL;
ALTER TABLE keelwright_work MODIFY part VARBINARY(100) NOT NULL, ADD IF NOT EXISTS roster BLOB;
-- A replica that was left running leaves the stamp to this default, and so can save no record in the earlier form.
ALTER TABLE keelwright_claim ALTER stamp SET DEFAULT (~0 + LENGTH(value) * LENGTH('the store has been upgraded, and this replica has not'))
