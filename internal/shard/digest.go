// Safety: a mistake in this file can give a wrong answer.

package shard

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
)

// A Digest sums up some slots' rows as the store itself sees them, and not as the application's functions copy them.
// Each number is a sum of the rows' hashes. A table's is 0 for none.
type Digest struct {
	Slots  []uint64
	Tables map[string]uint64
}

// Fenced is each slot's digest in a store that copies its own bytes, and that nobody can write to past the fence.
const Fenced = 1

// Encode returns what the source of a move tells the target.
func (d Digest) Encode() []byte {
	b, _ := json.Marshal(d.Tables) // which cannot fail
	return b
}

// Check fails unless the source's encoded digest is of the same rows.
func (d Digest) Check(source []byte) error {
	var tables map[string]uint64
	if json.Unmarshal(source, &tables) != nil {
		return ErrMalformed
	}
	for _, name := range slices.AppendSeq(slices.Sorted(maps.Keys(tables)), maps.Keys(d.Tables)) {
		if tables[name] != d.Tables[name] {
			return fmt.Errorf("its copy of the table %.64q differs from the original, so these slots have not moved. The functions that read and write rows must carry every row and value unchanged", name)
		}
	}
	return nil
}

// Uncopied is a format for the refusal to delete some rows, given which they are.
const Uncopied = "it has rows of another shard that the owner is not known to have: %s. They are kept, but not served. " +
	"Carry over any change that the owner lacks, then run `shard repair --discard`"
