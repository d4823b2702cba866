package localcluster

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/keelwright/keelwright/internal/dev/subprocess"
)

// Spawn runs the cluster's binary with the given arguments. [Cluster.Stop] stops it.
func (c *Cluster) Spawn(name string, args ...string) (*subprocess.Process, error) {
	return c.spawn(exec.Command(c.binary, args...), subprocess.Options{Name: name, WatchesParent: true})
}

// SpawnProgram is [Cluster.Spawn] for any other program. Except on Linux, that outlives this
// process if this process is killed.
func (c *Cluster) SpawnProgram(name, program string, args ...string) (*subprocess.Process, error) {
	return c.spawn(exec.Command(program, args...), subprocess.Options{Name: name})
}

func (c *Cluster) spawn(cmd *exec.Cmd, opts subprocess.Options) (*subprocess.Process, error) {
	opts.Log = c.Join(opts.Name + ".log")
	p, err := subprocess.Start(cmd, opts)
	if err == nil {
		c.children = append(c.children, p)
	}
	return p, err
}

// Build compiles the keelwright command into dir for a test, with the race detector if the test
// has it, and returns the binary's path.
func Build(dir string) (string, error) {
	binary, err := filepath.Abs(filepath.Join(dir, "keelwright"))
	if err != nil {
		return "", err
	}
	info, ok := debug.ReadBuildInfo()
	race := ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/keelwright/keelwright").Output()
	if err != nil {
		return "", fmt.Errorf("building keelwright needs Go, and must be done in a clone of its repository: %w", err)
	}
	source := filepath.Join(strings.TrimSpace(string(root)), "cmd", "keelwright")
	out, err := exec.Command("go", "-C", source, "build", fmt.Sprint("-race=", race), "-o", binary).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("building keelwright: %w\n%s", err, out)
	}
	return binary, nil
}
