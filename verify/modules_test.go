package verify

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
)

// onlyIn says which modules may require what. A user gets all that the modules they import require,
// even if only a test needs it. scripts/test checks that each go.mod is tidy, so this also limits imports.
var onlyIn = map[string][]string{
	`keelwright/keelwright/verify|go\.etcd\.io|gonum\.org`: {"verify", "cmd/keelwright-lab"},
	`chromedp`:                 {"cmd/keelwright"},
	`jackc/pgx`:                append([]string{"store/postgres"}, programs...),
	`go-sql-driver/mysql`:      append([]string{"store/mysql"}, programs...),
	`google\.golang\.org/grpc`: append([]string{"middleware/kwgrpc"}, programs...),
	`nats-io|franz-go`:         append([]string{"outbox/brokers"}, programs...),
}

// programs are the modules that no user imports.
var programs = []string{"cmd/keelwright", "cmd/keelwright-lab", "internal/agent", "examples", "verify"}

func TestAModuleBringsOnlyItsOwnDependencies(t *testing.T) {
	root := os.DirFS("..")
	workspace, err := fs.ReadFile(root, "go.work")
	if err != nil {
		t.Fatal(err)
	}
	script, err := fs.ReadFile(root, "scripts/job")
	if err != nil {
		t.Fatal(err)
	}
	matched := map[string]bool{}
	err = fs.WalkDir(root, ".", func(path string, d fs.DirEntry, err error) error {
		if err != nil {
			return err
		} else if d.IsDir() && path != "." && (d.Name()[0] == '.' || d.Name() == "node_modules") {
			return fs.SkipDir
		} else if d.Name() != "go.mod" {
			return nil
		}
		module := filepath.Dir(path)
		// A tool's module stays out of the workspace, so that its requirements raise nobody else's.
		vettedAlone := bytes.Contains(script, []byte("\n\tGOWORK=off go -C "+module+" vet ./...\n"))
		if !vettedAlone && !regexp.MustCompile(`(?m)^\t(\./)?`+regexp.QuoteMeta(module)+`$`).Match(workspace) {
			t.Errorf("go.work does not list %s, so scripts/test would leave it out", module)
		}
		text, err := fs.ReadFile(root, path)
		for pattern, allowed := range onlyIn {
			if found := regexp.MustCompile(`(?m)^(\t|require )\S*(` + pattern + `)\S* v`).Find(text); found != nil {
				if matched[pattern] = true; !slices.Contains(allowed, module) {
					t.Errorf("%s requires what only %q may: %s...", path, allowed, found)
				}
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	for pattern := range onlyIn {
		if !matched[pattern] {
			t.Errorf("no module requires %s, so that rule is out of date", pattern)
		}
	}
}

// The script's checks are in functions, so one that it never called would drop its checks in silence.
func TestTheTestScriptCallsEveryFunctionThatItHas(t *testing.T) {
	script, err := os.ReadFile("../scripts/test")
	if err != nil {
		t.Fatal(err)
	}
	code := regexp.MustCompile(`(?m)^\s*(#|step ").*`).ReplaceAll(script, nil)
	for _, m := range regexp.MustCompile(`(?m)^(\w+)\(\) \{`).FindAllSubmatch(code, -1) {
		if !regexp.MustCompile(`\s` + string(m[1]) + `\s`).Match(code) {
			t.Errorf("scripts/test never calls %s", m[1])
		}
	}
}
