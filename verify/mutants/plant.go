package main

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// apply returns the files that a bug changes, by path, with their new text.
func (b bug) apply(root string) (map[string]string, error) {
	changed := map[string]string{}
	for _, e := range b.edits {
		paths, err := sources(filepath.Join(root, e.pkg))
		if err != nil {
			return nil, err
		}
		found := 0
		for _, path := range paths {
			text, ok := changed[path]
			if !ok {
				if text, err = readText(path); err != nil {
					return nil, err
				}
			}
			if n := strings.Count(text, e.old); n > 0 {
				changed[path], found = strings.Replace(text, e.old, e.new, 1), found+n
			}
		}
		if found != 1 {
			return nil, fmt.Errorf("%s needs %q once in %s, and it is there %d times; if that code has changed, update verify/mutants/bugs.go",
				b.name, e.old, e.pkg, found)
		}
	}
	return changed, nil
}

// sources lists the Go files in and below a directory, tests aside.
func sources(dir string) (paths []string, err error) {
	err = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go") {
			paths = append(paths, path)
		}
		return err
	})
	return paths, err
}

func readText(path string) (string, error) {
	data, err := os.ReadFile(path)
	return string(data), err
}
