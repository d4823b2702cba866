package diskfault

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
)

const (
	flipsPerFile   = 4
	smallFileBytes = 4 << 10
)

// Corrupt flips a few bytes in the files under dir, whose process must have
// exited, and returns the paths of those it harmed. It picks only bytes that are
// not zero, so that it hits data rather than padding. It harms every large file,
// and one small file in four: were labels and manifests always hit, nothing
// would ever get as far as reading the data behind them. A directory with no
// data, such as a client's, is left as it is.
func Corrupt(dir string, seed uint64) (harmed []string, err error) {
	files, err := scan(dir)
	if err != nil {
		return nil, err
	}
	rng := rand.New(rand.NewPCG(seed, 1))
	for _, spareSmall := range []bool{true, false} {
		for _, f := range files {
			if !f.info.Mode().IsRegular() || spareSmall && f.info.Size() < smallFileBytes && rng.IntN(4) != 0 {
				continue
			}
			path := filepath.Join(dir, f.path)
			flipped, err := flip(path, rng)
			if err != nil {
				return harmed, err
			}
			if flipped {
				harmed = append(harmed, path)
			}
		}
		if len(harmed) > 0 {
			return harmed, nil
		}
	}
	return nil, nil
}

func flip(path string, rng *rand.Rand) (flipped bool, err error) {
	data, err := os.ReadFile(path)
	if err != nil || bytes.Count(data, []byte{0}) == len(data) {
		return false, err
	}
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return false, err
	}
	for range min(flipsPerFile, len(data)-bytes.Count(data, []byte{0})) {
		at := rng.IntN(len(data))
		for data[at] == 0 {
			at = rng.IntN(len(data))
		}
		if _, err = f.WriteAt([]byte{data[at] ^ byte(1+rng.IntN(255))}, int64(at)); err != nil {
			break
		}
		data[at] = 0 // A second flip could undo the first.
	}
	return true, errors.Join(err, f.Close())
}
