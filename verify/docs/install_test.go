//go:build !race

package docs

import (
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

var program = flag.String("program", "", "a release archive's keelwright, to use in place of go install; see scripts/check-release")

const module = "github.com/keelwright/keelwright"

// publicPackages has one from each module that users import.
var publicPackages = []string{"", "/store/postgres", "/store/mysql", "/middleware/kwgrpc", "/outbox/brokers/..."}

func TestItInstallsFromAGitURL(t *testing.T) {
	publish(t, "0.7.1")

	for _, path := range publicPackages {
		mustRun(t, fmt.Sprintf(`cd "$TMPDIR"; mkdir user; cd user; go mod init user; go get %s@latest; go build %[1]s`, module+path))
	}

	install := `GOBIN=$work go install ` + module + `/cmd/keelwright@latest; "$work/keelwright" version | grep -F ' 0.7.1'`
	if *program != "" {
		install = fmt.Sprintf(`cp '%s' "$work"`, *program)
	}
	blocks := readPage(t, root+"/docs/start.md").blocks
	for withClone, without := range map[string]string{
		`clone=$PWD`:                                   `cd "$TMPDIR"; clone=$PWD`,
		`go build -o "$work" ./cmd/keelwright`:         install,
		`go mod edit -replace ` + module + `="$clone"`: "",
	} {
		i := slices.IndexFunc(blocks, func(b block) bool { return strings.Contains(b.text, withClone) })
		if i < 0 {
			t.Fatalf("the tutorial no longer has the line %s", withClone)
		}
		blocks[i].text = strings.Replace(blocks[i].text, withClone, without, 1)
	}
	follow(t, blocks)
}

// publish commits the tree as it is to a new repository and tags it. For the rest of the test, Go fetches Keelwright from there.
func publish(t *testing.T, version string) {
	repository := t.TempDir()
	proxies, err := exec.Command("sh", "-c", `printf %s "file://$(go env GOMODCACHE)/cache/download,$(go env GOPROXY)"`).Output()
	if err != nil {
		t.Fatal(err)
	}
	for name, value := range map[string]string{
		"GIT_CONFIG_GLOBAL":  filepath.Join(t.TempDir(), "gitconfig"),
		"GIT_ALLOW_PROTOCOL": "file",
		"GOPRIVATE":          module,
		// The made-up version must stay out of the real module cache, which here serves the other modules.
		"GOMODCACHE": t.TempDir(),
		"GOPROXY":    string(proxies),
		"GOSUMDB":    "off",
		"GOFLAGS":    "-modcacherw -trimpath -p=8 -toolexec=nice", // other tests run meanwhile
	} {
		t.Setenv(name, value)
	}
	mustRun(t, fmt.Sprintf(`
		git config --global user.name test
		git config --global user.email test@example.com
		git config --global 'url.file://%[1]s.insteadOf' https://%[2]s
		git init --quiet --bare '%[1]s'
		export GIT_DIR='%[1]s' GIT_WORK_TREE="$PWD"
		git add --all
		git commit --quiet --message snapshot
		scripts/tag %[3]s`, repository, module, version))
}

func mustRun(t *testing.T, script string) {
	t.Helper()
	if trace, err := runScript(t, t.TempDir(), script); err != nil {
		t.Fatalf("%v, after:\n%s", err, trace)
	}
}
