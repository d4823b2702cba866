package protocol_test

import (
	"go/build"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var roles = []string{"acceptor", "client", "participant"}

// The packages in which a mistake gives a wrong answer must not depend on those that are only tuned.
func TestImportsPointDown(t *testing.T) {
	const core = "github.com/keelwright/keelwright/internal/protocol"
	belowRoles := []string{".", "paxos", "quorum", "membership", "retention", "identity", "dispute", "flow", "flow/routing"}
	mayImport := map[string][]string{
		".":            nil,
		"quorum":       nil,
		"paxos":        {".", "quorum"},
		"membership":   {".", "quorum"},
		"retention":    {"."},
		"identity":     {".", "quorum"},
		"dispute":      {"."},
		"flow":         {"."},
		"flow/routing": {".", "flow"},
		"acceptor":     belowRoles,
		"client":       belowRoles,
		"participant":  belowRoles,
		"hostile":      nil, // only tests
	}
	impure := regexp.MustCompile(`^(context|io|log|net|os|sync|syscall|crypto/rand)(/|$)|\.`)

	// The core shares these with the layers around it, so they are held to its rule. Only the packages that need them may have them, since spare uses unsafe.
	const internal = "github.com/keelwright/keelwright/internal/"
	containers := []string{internal + "fewmap", internal + "spare"}
	for _, path := range containers {
		if pkg, err := build.ImportDir("../"+strings.TrimPrefix(path, internal), 0); err != nil || slices.ContainsFunc(pkg.Imports, impure.MatchString) {
			t.Errorf("package %s imports %v: %v", path, pkg.Imports, err)
		}
	}

	seen := 0
	err := filepath.WalkDir(".", func(dir string, d fs.DirEntry, err error) error {
		if err != nil || !d.IsDir() {
			return err
		}
		if d.Name() == "testdata" {
			return filepath.SkipDir
		}
		pkg, err := build.ImportDir(dir, 0)
		if err != nil {
			return err
		}
		allowed, known := mayImport[filepath.ToSlash(dir)]
		if seen++; !known {
			t.Errorf("package %s has no place here, nor perhaps in doc.go", dir)
		}
		for _, path := range pkg.Imports {
			rest, inCore := strings.CutPrefix(path, core)
			excused := slices.Contains(containers, path) && slices.Contains([]string{"acceptor", "participant", "flow/routing"}, filepath.ToSlash(dir))
			if inCore && !slices.Contains(allowed, strings.TrimPrefix("."+rest, "./")) || !inCore && impure.MatchString(path) && !excused {
				t.Errorf("package %s imports %s", dir, path)
			}
		}
		return nil
	})
	if err != nil || seen != len(mayImport) {
		t.Errorf("found %d of %d packages: %v", seen, len(mayImport), err)
	}
}

func TestEveryFileOfARoleSaysWhatItProtects(t *testing.T) {
	const (
		safety   = "// Safety: a mistake in this file can give a wrong answer."
		progress = "// Progress: a mistake in this file can only cost time."
	)
	read := func(role, name string) string {
		data, err := os.ReadFile(filepath.Join(role, name))
		if err != nil {
			t.Fatal(err)
		}
		return string(data)
	}
	for _, role := range roles {
		pkg, err := build.ImportDir(role, 0)
		if err != nil {
			t.Fatal(err)
		}
		var critical []string
		for _, name := range pkg.GoFiles {
			switch first, _, _ := strings.Cut(read(role, name), "\n"); {
			case first == safety:
				critical = append(critical, name)
			case first != progress && name != "doc.go":
				t.Errorf("%s/%s must begin with one of these lines, and then an empty one:\n%s\n%s", role, name, safety, progress)
			}
		}
		listed := regexp.MustCompile(`\w+\.go`).FindAllString(read(role, "doc.go"), -1)
		if slices.Sort(listed); !slices.Equal(slices.Compact(listed), critical) {
			t.Errorf("%s/doc.go lists %v, and the files that say Safety are %v", role, listed, critical)
		}
	}
}
