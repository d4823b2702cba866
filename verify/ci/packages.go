package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
)

// testsByPackage returns the names of the tests, fuzz tests and examples that these build flags select,
// for each directory that has any test file.
func testsByPackage(buildFlags ...string) (map[string][]string, error) {
	list := exec.Command("go", slices.Concat(
		[]string{"list", "-json=Dir,TestGoFiles,XTestGoFiles"}, buildFlags, []string{"work"})...)
	list.Stderr = os.Stderr
	out, err := list.Output()
	if err != nil {
		return nil, fmt.Errorf("listing the packages: %w", err)
	}
	tests := map[string][]string{}
	for packages := json.NewDecoder(bytes.NewReader(out)); packages.More(); {
		var p struct {
			Dir                       string
			TestGoFiles, XTestGoFiles []string
		}
		if err := packages.Decode(&p); err != nil {
			return nil, err
		}
		dir, err := filepath.Rel(absolute("."), p.Dir)
		if err != nil {
			return nil, err
		}
		for _, file := range slices.Concat(p.TestGoFiles, p.XTestGoFiles) {
			names, err := testsIn(filepath.Join(p.Dir, file))
			if err != nil {
				return nil, err
			}
			tests[dir] = append(tests[dir], names...)
		}
	}
	return tests, nil
}

var declaration = regexp.MustCompile(`(?m)^func ((?:Test|Fuzz|Example)\w*)\(`)

func testsIn(file string) (names []string, err error) {
	text, err := os.ReadFile(file)
	for _, m := range declaration.FindAllSubmatch(text, -1) {
		if name := string(m[1]); name != "TestMain" {
			names = append(names, name)
		}
	}
	return names, err
}
