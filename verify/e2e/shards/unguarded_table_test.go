package shards

import (
	"testing"

	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/knownbug"
)

// A migration makes a sharded table and fills it, at a running shard that has no slot.
func TestAShardsNewTableTakesNoRowOfAnotherShard(t *testing.T) {
	knownbug.Fails(t, "lang-4005")
	b := newBank(t, onServer(localdb.Postgres)).split(2)
	db := b.branches[1].(sqlBranch).db
	if _, err := db.Exec(`INSERT INTO deposits VALUES ('a', 0, 1)`); err == nil {
		t.Skip("the slot is this shard's own, so the test shows nothing")
	}
	if _, err := db.Exec(`CREATE TABLE loans (name text PRIMARY KEY, slot int NOT NULL);
		CREATE FUNCTION keelwright_slot(loans) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1.slot';
		INSERT INTO loans VALUES ('a', 0)`); err == nil {
		t.Error("a shard with no slot has confirmed a row")
	}
}
