package mysql_test

import (
	"slices"
	"testing"

	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/mysql"
)

// The server gives each character that a name may have, with the one that it takes it for in a routine's name.
func TestARoutineIsKnownByEverySpellingOfItsName(t *testing.T) {
	outside := dialect.Database(t)
	rows, err := outside.Query(`SELECT seq, CONV(HEX(WEIGHT_STRING(CONVERT(CHAR(seq USING utf32) USING utf8mb3) COLLATE utf8mb3_general_ci)), 16, 10)
		FROM ` + sequence(65535) + ` WHERE seq NOT BETWEEN 55296 AND 57343`)
	sqltest.Check(t, err)
	defer rows.Close()
	alike := 0
	for rows.Next() {
		var written, taken rune
		sqltest.Check(t, rows.Scan(&written, &taken))
		if written != taken {
			alike++
		}
		if a, b := mysql.Split("a"+string(written)+"z"), mysql.Split("a"+string(taken)+"z"); !slices.Equal(a, b) {
			t.Errorf("the server takes %U for %U, and the store has %q and %q", written, taken, a, b)
		}
	}
	if sqltest.Check(t, rows.Err()); alike < 1000 {
		t.Errorf("only %d characters stand for another", alike)
	}
}
