package embedded_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/keelwright/keelwright/store/embedded"
)

func TestKeysListsWhatAServiceHasAndNothingElse(t *testing.T) {
	db, err := embedded.Open(t.TempDir(), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	want := []string{"", "counted"}
	err = errors.Join(
		db.Update(t.Context(), "yard", func(tx *embedded.Tx) error {
			err := errors.Join(tx.Put("", []byte{}), tx.Add("counted", 1), tx.Put("deleted", []byte("x")))
			for n := range 5000 { // more than a page
				want = append(want, fmt.Sprintf("row %04d", n))
				err = errors.Join(err, tx.Put(want[len(want)-1], []byte("x")))
			}
			return err
		}),
		db.Update(t.Context(), "yard", func(tx *embedded.Tx) error { return tx.Delete("deleted") }),
		db.Update(t.Context(), "yare", func(tx *embedded.Tx) error { return tx.Put("another's", []byte("x")) }))
	var got []string
	for key, keyErr := range db.Keys("yard") {
		got, err = append(got, key), errors.Join(err, keyErr)
	}
	if err != nil || !slices.Equal(got, want) {
		t.Errorf("got %d keys, beginning with %.3q, and want %d: %v", len(got), got[:min(len(got), 3)], len(want), err)
	}
}
