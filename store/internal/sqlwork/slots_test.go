package sqlwork

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/keelwright/keelwright/internal/shard"
)

// A countingCopier has rows in the order of their keys, and counts the bytes that are read.
type countingCopier struct {
	Copier
	rows []shard.Row
	read int
}

func (c *countingCopier) Read(_ context.Context, _ shard.Range, from string, limit int) ([]shard.Row, error) {
	rest := c.rows[slices.IndexFunc(c.rows, func(r shard.Row) bool { return string(r.Key) >= from }):]
	rest = rest[:min(limit, len(rest))]
	for _, row := range rest {
		c.read += len(row.Value)
	}
	return rest, nil
}

func TestPagesHaveEachRowOnceAndReadItOnlyAFewTimes(t *testing.T) {
	data := make([]byte, 200<<10)
	for name, sizeOf := range map[string]func(row int) int{
		"narrow":           func(int) int { return 100 },
		"wide":             func(int) int { return len(data) },
		"narrow then wide": func(row int) int { return 100 + row/1000*(len(data)-100) },
		"wide then narrow": func(row int) int { return len(data) - row/1000*(len(data)-100) },
	} {
		copier, size := new(countingCopier), 0
		for row := range 2000 {
			copier.rows = append(copier.rows, shard.Row{Key: fmt.Appendf(nil, "%04d", row), Value: data[:sizeOf(row)]})
			size += sizeOf(row)
		}
		var copied []shard.Row
		pages := 0
		for cursor := []byte(nil); pages == 0 || cursor != nil; pages++ {
			rows, next, err := SlotTx{Copier: copier}.Rows(t.Context(), shard.Range{}, cursor)
			if err != nil {
				t.Fatal(err)
			}
			copied, cursor = append(copied, rows...), next
		}
		if !slices.EqualFunc(copied, copier.rows, func(a, b shard.Row) bool { return string(a.Key) == string(b.Key) }) {
			t.Errorf("%s: the pages have %d rows, and not those of the slot", name, len(copied))
		}
		if copier.read > 4*size || pages > size/shard.PageBytes+20 {
			t.Errorf("%s: to copy %d bytes it read %d, in %d pages", name, size, copier.read, pages)
		}
	}
}
