package diskfault

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
)

const sectorBytes = 512

// PowerLoss loses or tears every write that was not synced. The process must
// have exited, however long ago. The seed decides for each file whether all of
// its unsynced sectors are lost, or a random part of them.
func (d *Disk) PowerLoss(seed uint64) error {
	files, err := scan(d.dir)
	if err != nil {
		return err
	}
	rng := rand.New(rand.NewPCG(seed, 0))
	for _, f := range files {
		if !f.info.Mode().IsRegular() {
			continue
		}
		b, err := os.ReadFile(d.undoPath(f.info))
		if ignoreMissing(err) != nil {
			return err
		}
		if len(b) < undoHeaderBytes {
			continue
		}
		u := undoLog{size: f.info.Size()}
		writes := u.parse(b)
		if err := tear(filepath.Join(d.dir, f.path), &u, writes, rng); err != nil {
			return err
		}
	}
	return empty(d.undoDir)
}

func tear(path string, u *undoLog, writes []overwrite, rng *rand.Rand) (err error) {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()

	lostShare := 1.0
	if rng.IntN(2) == 0 {
		lostShare = rng.Float64()
	}
	// A file that grew keeps part of its new length, with zeros for lost sectors.
	if grown := u.size - u.syncedSize; grown > 0 {
		kept := int64(float64(grown) * (1 - lostShare))
		if err := f.Truncate(u.syncedSize + kept); err != nil {
			return err
		}
		writes = append(writes, overwrite{u.syncedSize, make([]byte, kept)})
	}
	// A sector has one fate however often it was written. Undoing the writes
	// newest first leaves a lost one as it was at the last sync.
	lost := map[int64]bool{}
	for _, w := range slices.Backward(writes) {
		for len(w.old) > 0 {
			sector := w.offset / sectorBytes
			n := min(int64(len(w.old)), (sector+1)*sectorBytes-w.offset)
			if _, drawn := lost[sector]; !drawn {
				lost[sector] = rng.Float64() < lostShare
			}
			if lost[sector] {
				if _, err := f.WriteAt(w.old[:n], w.offset); err != nil {
					return err
				}
			}
			w.offset, w.old = w.offset+n, w.old[n:]
		}
	}
	return nil
}
