package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
)

// A build is the module with some files replaced. It compiles each program once. The source tree is never touched.
type build struct {
	root, dir string
	brief     bool     // it is for one bug, whose test is short beside its compilation
	programs  sync.Map // from a package to the function that returns its program
}

// newBuild is given the new text of each file, by its path.
func newBuild(root string, files map[string]string, brief bool) (*build, error) {
	dir, err := os.MkdirTemp("", "planted-")
	if err != nil {
		return nil, err
	}
	b, replace := &build{root: root, dir: dir, brief: brief}, map[string]string{}
	for path, text := range files {
		replace[path] = filepath.Join(dir, fmt.Sprint(len(replace), ".go"))
		if err := os.WriteFile(replace[path], []byte(text), 0o600); err != nil {
			return nil, err
		}
	}
	data, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return nil, err
	}
	return b, os.WriteFile(b.overlay(), data, 0o600)
}

func (b *build) overlay() string { return filepath.Join(b.dir, "overlay.json") }

func (b *build) remove() { os.RemoveAll(b.dir) }

// tests returns the program that has the tests of the package in a directory.
func (b *build) tests(ctx context.Context, dir string) (string, error) {
	flags := "-dwarf=false"
	if b.brief {
		flags += " -l" // inlining is over a third of the compilation
	}
	return b.compile(ctx, dir, flags, "test", "-c", "-vet=off")
}

func (b *build) lab(ctx context.Context) (string, error) {
	return b.compile(ctx, filepath.Join(b.root, "cmd/keelwright-lab"), "-dwarf=false", "build")
}

func (b *build) compile(ctx context.Context, dir, compilerFlags string, verb ...string) (string, error) {
	once, _ := b.programs.LoadOrStore(verb[0]+dir, sync.OnceValues(func() (string, error) {
		into, err := os.MkdirTemp(b.dir, "")
		if err != nil {
			return "", err
		}
		program := filepath.Join(into, filepath.Base(dir)+"."+verb[0])
		cmd := exec.CommandContext(ctx, "go", append(verb,
			"-overlay", b.overlay(), "-gcflags="+module+"/...="+compilerFlags, "-ldflags=-w", "-o", program, dir)...)
		cmd.Dir, cmd.Env = b.root, frugalEnvironment()
		if out, err := cmd.CombinedOutput(); err != nil {
			return "", fmt.Errorf("building %s: %w\n%s", dir, err, out)
		}
		return program, nil
	}))
	return once.(func() (string, error))()
}

// frugalEnvironment suits programs that keep little and allocate much, while other bugs keep the other cores busy.
func frugalEnvironment() []string { return append(os.Environ(), "GOGC=400", "GOMAXPROCS=4") }
