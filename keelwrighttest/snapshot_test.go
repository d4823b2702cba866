package keelwrighttest_test

import (
	"errors"
	"io/fs"
	"os"
	"reflect"
	"testing/fstest"
)

// snapshot copies the directory of a store that is open. The store may replace a file at any moment, so this reads
// until it finds the same files twice running.
func snapshot(to, from string) error {
	var last fstest.MapFS
	for {
		files, dir := fstest.MapFS{}, os.DirFS(from)
		err := fs.WalkDir(dir, ".", func(path string, entry fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			if files[path] = (&fstest.MapFile{Mode: entry.Type()}); !entry.IsDir() {
				files[path].Data, err = fs.ReadFile(dir, path)
			}
			return err
		})
		switch {
		case err == nil && reflect.DeepEqual(files, last):
			return os.CopyFS(to, files)
		case err != nil && (len(files) == 0 || !errors.Is(err, fs.ErrNotExist)):
			return err
		}
		last = files
	}
}
