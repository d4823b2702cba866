package embedded

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelwright/keelwright/internal/protocol"
)

// Formats 1 and 2 differ from 3 in having short ids. An upgrade works in place, in atomic batches. The first takes
// in what only the log had, and gives the checkpoint a version that no build opens. Each of the next converts
// a page of rows and notes the last under keyUpgraded, so none is converted twice. The last sets the version.
// The log stays as it is, since nothing before the checkpoint is read again.
const (
	versionUpgrading = 0x80
	versionLongIDs   = 3
	keyUpgraded      = 'u'
)

// Upgrade brings a store of an earlier build up to date, and reports whether there was anything to do.
// It refuses one that holds a part, or is open, and then changes nothing. If it is interrupted, run it again.
// The command `keelwright upgrade-store` calls it; see docs/guides/upgrading.md.
func Upgrade(dir string, opts ...Option) (upgraded bool, err error) {
	s := settings{fs: vfs.Default}
	for _, opt := range opts {
		opt(&s)
	}
	if upgraded, err = upgrade(s.fs, dir); err != nil {
		return false, fmt.Errorf("upgrading the store in %s: %w", dir, err)
	}
	return upgraded, nil
}

func upgrade(fs vfs.FS, dir string) (_ bool, err error) {
	tablesDir := fs.PathJoin(dir, "tables")
	if _, err := fs.Stat(tablesDir); err != nil {
		return false, fmt.Errorf("there is no store: %w", err)
	}
	lock, err := lockDirectory(fs, dir)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()

	// As in Open, nothing may write until the tables and the log are known to have every record.
	t, err := openTables(fs, tablesDir, true)
	if err != nil {
		return false, err
	}
	old, err := readEarlier(t, fs, fs.PathJoin(dir, "log"))
	if err = errors.Join(err, t.Close()); err != nil || old == nil {
		return false, err
	}

	if t, err = openTables(fs, tablesDir, false); err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, t.Close()) }()
	// The fence, the floors and the registers are about transactions of a cluster that is gone.
	for _, kind := range []byte{keyFence, keyFloor, keyHeld, keyRegister} {
		old.changes.deleteRange([]byte{kind}, []byte{kind + 1})
	}
	old.mark(&old.changes, versionUpgrading)
	if err := t.writeDurably(&old.changes); err != nil {
		return false, err
	}
	// These are in the order of their keys, as keyUpgraded needs.
	if err := t.convert([]byte{keyLedger}, lengthenLedger); err != nil {
		return false, err
	}
	if err := t.convert([]byte(keptPrefix), lengthenKept); err != nil {
		return false, err
	}
	var last checkpoint
	last.delete([]byte{keyUpgraded})
	old.mark(&last, versionLongIDs)
	return true, t.writeDurably(&last)
}

func (t tables) writeDurably(cp *checkpoint) error {
	if err := t.write(cp); err != nil {
		return err
	}
	return t.Flush()
}

// convert rewrites the values of the keys that have a prefix, except those that an earlier run has done.
func (t tables) convert(prefix []byte, f func(key []byte, value *decoder) []byte) error {
	for {
		done, err := t.first([]byte{keyUpgraded})
		if err != nil || len(done) > 0 && done[0] > prefix[0] {
			return err
		}
		page, err := t.page(prefix, done)
		if len(page) == 0 {
			return err
		}
		var cp checkpoint
		for _, row := range page {
			value := decoder{rest: row.value}
			if cp.set(row.key, f(row.key, &value)); value.end() != nil {
				return value.end()
			}
		}
		cp.set([]byte{keyUpgraded}, page[len(page)-1].key)
		if err := t.writeDurably(&cp); err != nil {
			return err
		}
	}
}

func lengthenLedger(_ []byte, d *decoder) []byte {
	chunk := binary.BigEndian.AppendUint64(nil, d.uint64())
	for d.more() {
		prefix, id := protocol.ShortIDPrefix, d.fixed(protocol.ShortIDBytes)
		if [protocol.ShortIDBytes]byte(id) == [protocol.ShortIDBytes]byte{} { // an entry of Update keeps its zero id
			prefix = string(make([]byte, len(prefix)))
		}
		chunk = append(append(chunk, prefix...), id...)
		chunk = appendText(chunk, d.text()) // the service
		chunk = appendText(chunk, d.text())
	}
	return chunk
}

// lengthenKept gives every claim the prefix, since its hashed key does not show whether it begins with an id.
func lengthenKept(key []byte, d *decoder) []byte {
	s := d.state()
	if string(key) != keptPrefix+ageKey {
		s.value = append([]byte(protocol.ShortIDPrefix), s.value...)
	}
	return appendState(nil, s)
}
