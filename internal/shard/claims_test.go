package shard

import (
	"reflect"
	"testing"
	"time"
)

func TestAPageCarriesHowLongItsClaimsHaveLeft(t *testing.T) {
	due, kept := Row{[]byte("due"), nil}, Row{[]byte("kept"), []byte("value")}
	rows := PackClaims([]Claim{{due, -time.Hour}, {kept, 1500 * time.Millisecond}})
	if got, err := UnpackClaims(rows); err != nil || !reflect.DeepEqual(got, []Claim{{due, time.Second}, {kept, 2 * time.Second}}) {
		t.Errorf("the claims came back as %v, %v", got, err)
	}
	if n := len(rows[2].Key); n != 32 {
		t.Errorf("a store of 0.2.0 could not keep a claim whose key has %d bytes", n)
	}
	if got, err := UnpackClaims([]Row{due, kept}); err != nil || !reflect.DeepEqual(got, []Claim{{due, 0}, {kept, 0}}) {
		t.Errorf("those of 0.2.0 came back as %v, %v", got, err)
	}
	if _, err := UnpackClaims(append([]Row{due}, rows...)); err != ErrMalformed {
		t.Errorf("a claim with no time gave %v", err)
	}
}
