package reserve_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/keelwright/keelwright/store/postgres/reserve"
)

// No untested release is at hand, so a routine that comes first in the search path reports one.
func TestAnUntestedVersionGetsNoNewWorkAndItsPartsAreFinished(t *testing.T) {
	h := newHarbor(t)
	h.serve(takeAndBook, slots, bookings)
	h.ok(h.send(1, "a"))
	h.Do(`CREATE FUNCTION current_setting(text) RETURNS text LANGUAGE sql
		AS $$ SELECT CASE WHEN $1 = 'server_version_num' THEN '990000' ELSE pg_catalog.current_setting($1) END $$`)
	h.configure("search_path = pg_catalog")
	h.serve(takeAndBook, slots, bookings)
	if err := h.send(2, "b"); !strings.Contains(fmt.Sprint(err), "PostgreSQL 99 is newer") {
		t.Errorf("Prepare = %v", err)
	}
	h.ok(h.send(1, "a"), h.commit(1))
	if n := h.Number(`SELECT count(*) FROM bookings`); n != 1 {
		t.Errorf("there are %d bookings", n)
	}
	if _, err := reserve.Open(t.Context(), h.DSN, reserve.NoHandler); !strings.Contains(fmt.Sprint(err), "PostgreSQL 99 is newer") {
		t.Errorf("with no part held, Open = %v", err)
	}
}
