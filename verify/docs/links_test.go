package docs

import (
	"io/fs"
	"net/url"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

func TestEveryRelativeLinkWorks(t *testing.T) {
	for _, problem := range brokenLinks(t, root) {
		t.Error(problem)
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	dir := t.TempDir()
	if err := os.CopyFS(dir, fstest.MapFS{
		"a.md":   {Data: []byte("# The `first` *page*!\n[good](b/b.md#twice-1) [1](gone.md) ![2](gone.svg) [3](#gone) [4](..) `[code](gone.md)`\n")},
		"b/b.md": {Data: []byte("# Twice\n# Twice\n\n| [good](../a.md#the-first-page) | [5](../a.md#twice) |\n| - | - |\n")},
	}); err != nil {
		t.Fatal(err)
	}
	if problems := brokenLinks(t, dir); len(problems) != 5 {
		t.Errorf("want 5 problems, got:\n%s", strings.Join(problems, "\n"))
	}
}

// The journal is left out, since it names pages as they were at the time.
func TestEveryPageThatTheCodeNamesExists(t *testing.T) {
	name := regexp.MustCompile(`\b(docs|journal)/[\w/-]+\.md`)
	for _, file := range files(t, root, "") {
		if strings.HasPrefix(file, "journal/") {
			continue
		}
		content, err := os.ReadFile(path.Join(root, file))
		if err != nil {
			t.Fatal(err)
		}
		if slices.Contains(content[:min(len(content), 1024)], 0) {
			continue // not text, such as a program that was built here
		}
		for _, named := range name.FindAllString(string(content), -1) {
			if _, err := os.Stat(path.Join(root, named)); err != nil {
				t.Errorf("%s names %s, which does not exist", file, named)
			}
		}
	}
}

func TestEveryPageIsInItsIndex(t *testing.T) {
	for _, folder := range []string{"docs", "journal", "journal/bugs"} {
		index := readPage(t, path.Join(root, folder, "README.md"))
		for _, file := range files(t, path.Join(root, folder), ".md") {
			if folder == "journal" && path.Dir(file) == "bugs" && path.Base(file) != "README.md" {
				continue // it is in that folder's own index
			}
			if file != "README.md" && !slices.Contains(index.links, file) {
				t.Errorf("%s/README.md does not list %s", folder, file)
			}
		}
	}
}

func brokenLinks(t *testing.T, dir string) (problems []string) {
	pages := map[string]page{}
	names := files(t, dir, ".md")
	for _, name := range names {
		pages[name] = readPage(t, path.Join(dir, name))
	}
	for _, name := range names {
		for _, link := range pages[name].links {
			u, err := url.Parse(link)
			if err != nil {
				problems = append(problems, name+": "+err.Error())
				continue
			} else if u.Scheme != "" {
				continue
			}
			target := name
			if u.Path != "" {
				target = path.Join(path.Dir(name), u.Path)
			}
			if _, err := fs.Stat(os.DirFS(dir), target); err != nil {
				problems = append(problems, name+": "+link+" is not in the repository")
			} else if p, isPage := pages[target]; isPage && u.Fragment != "" && !p.anchors[u.Fragment] {
				problems = append(problems, name+": "+link+" names no heading")
			}
		}
	}
	return problems
}

// notOurs are the folders in which tools put what they fetch or make.
var notOurs = []string{"node_modules", "target", "build", "dist", "bin", "out", "venv", "__pycache__", "keelwright-dev"}

// files lists the files below dir whose names end in suffix. There must be some.
func files(t *testing.T, dir, suffix string) (names []string) {
	t.Helper()
	err := fs.WalkDir(os.DirFS(dir), ".", func(name string, d fs.DirEntry, err error) error {
		switch {
		case err != nil || name == ".":
			return err
		case d.IsDir() && (strings.HasPrefix(d.Name(), ".") || slices.Contains(notOurs, d.Name())):
			return fs.SkipDir
		case d.Type().IsRegular() && strings.HasSuffix(name, suffix):
			names = append(names, name)
		}
		return nil
	})
	if err != nil || len(names) == 0 {
		t.Fatalf("found %d files in %s: %v", len(names), dir, err)
	}
	return names
}
