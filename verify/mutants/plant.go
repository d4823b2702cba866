package main

import (
	"encoding/json"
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
				data, err := os.ReadFile(path)
				if err != nil {
					return nil, err
				}
				text = string(data)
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

// plant writes the changed files into dir, and returns a file for the go command's -overlay flag.
// The source tree is never touched.
func (b bug) plant(root, dir string) (overlay string, err error) {
	changed, err := b.apply(root)
	if err != nil {
		return "", err
	}
	replace := map[string]string{}
	for path, text := range changed {
		copied := filepath.Join(dir, fmt.Sprint(len(replace), ".go"))
		if err := os.WriteFile(copied, []byte(text), 0o600); err != nil {
			return "", err
		}
		replace[path] = copied
	}
	data, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	overlay = filepath.Join(dir, "overlay.json")
	return overlay, os.WriteFile(overlay, data, 0o600)
}
