package main

import (
	"context"
	"embed"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/keelwright/keelwright/internal/dev/localcluster"
)

const goPackage = "github.com/keelwright/keelwright/examples/harborline"

//go:embed customs/*.ts customs/*.json yard/*.py */schema.sql
var sources embed.FS

// programs is a folder with everything built, so that the source tree stays clean.
type programs string

func (p programs) path(name string) string { return filepath.Join(string(p), name) }

func build(ctx context.Context, dir string) (programs, error) {
	p := programs(dir)
	if err := os.CopyFS(dir, sources); err != nil {
		return p, err
	}
	if _, err := localcluster.Build(dir); err != nil {
		return p, err
	}
	for _, step := range [][]string{
		{"go", "build", "-o", p.path("bin") + "/", goPackage + "/vessel", goPackage + "/billing"},
		{"npm", "--prefix", p.path("customs"), "ci", "--include=dev", "--prefer-offline", "--ignore-scripts", "--no-audit", "--no-fund"},
		{"npm", "--prefix", p.path("customs"), "run", "build"},
		{"python3", "-c", "import sqlite3"},
	} {
		if out, err := exec.CommandContext(ctx, step[0], step[1:]...).CombinedOutput(); err != nil {
			return p, fmt.Errorf("%v: %w (scripts/test installs what is needed)\n%s", step, err, out)
		}
	}
	return p, nil
}
