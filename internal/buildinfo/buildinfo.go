// Package buildinfo says which build of Keelwright is running.
package buildinfo

import (
	"cmp"
	"runtime"
	"runtime/debug"
	"strings"
)

// The linker sets these in a release; see .goreleaser.yaml.
var version, commit string

// Info describes a build.
type Info struct {
	// Version is a release's, such as 1.2.0, or "devel" for any other build.
	Version string `json:"version"`
	// Commit ends in "-dirty" if the source had uncommitted changes. It is empty if it is not known.
	Commit   string `json:"commit"`
	Go       string `json:"go"`
	Platform string `json:"platform"`
}

// Current describes this program.
func Current() Info { return current }

var current = Info{
	Version:  cmp.Or(version, installedVersion(), "devel"),
	Commit:   cmp.Or(commit, stampedCommit()),
	Go:       runtime.Version(),
	Platform: runtime.GOOS + "/" + runtime.GOARCH,
}

// installedVersion is the version that go install fetched. A build in a clone has no checksum.
func installedVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Sum != "" {
		return strings.TrimPrefix(info.Main.Version, "v")
	}
	return ""
}

// stampedCommit is the commit that go build records when it runs in a clone.
func stampedCommit() string {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return ""
	}
	var revision, dirty string
	for _, s := range info.Settings {
		if s.Key == "vcs.revision" {
			revision = s.Value
		} else if s.Key == "vcs.modified" && s.Value == "true" {
			dirty = "-dirty"
		}
	}
	return revision + dirty
}
