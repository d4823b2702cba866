package spare

import (
	"bytes"
	"testing"
)

func TestAnObjectComesBackZeroedAndOnlyOnce(t *testing.T) {
	var l List[int]
	x := new(7)
	if l.Put(x); l.Get() != x || *x != 0 || l.Get() == x {
		t.Errorf("it is %d, or was not given out exactly once", *x)
	}
}

func TestNoPieceOfABlockReachesAnother(t *testing.T) {
	var b Block[byte]
	var pieces [][]byte
	for _, n := range []int{0, 1, 100, blockBytes - 101, 1, 2 * blockBytes, 5} {
		piece := b.Take(n)
		if !bytes.Equal(piece, make([]byte, n)) || cap(piece) != n {
			t.Fatalf("a piece of %d bytes has been used, or has room for %d", n, cap(piece))
		}
		pieces = append(pieces, append(piece[:0], bytes.Repeat([]byte{byte(len(pieces))}, n)...))
	}
	for i, piece := range pieces {
		if bytes.Count(piece, []byte{byte(i)}) != len(piece) {
			t.Errorf("piece %d was overwritten", i)
		}
	}
}
