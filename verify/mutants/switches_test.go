package main

import (
	"os"
	"path/filepath"
	"testing"
)

// The edit assigns to a named result, which a copy in a nested block would only shadow.
func TestASwitchTurnsOnOnlyTheBugThatItNames(t *testing.T) {
	root := t.TempDir()
	for name, text := range map[string]string{
		"go.mod": "module " + module + "\n\ngo 1.26\n",
		"main.go": `package main

const base = 10

type counter struct{ n int }

func (c *counter) add(more ...int) { c.n += len(more) }

func twice[T ~int](x T) (y T) {
	y, z := x+x, x
	_ = z
	return
}

func unnamed(int) int { return 100 }

func main() {
	c := counter{base}
	c.add(1, 2)
	print(twice(c.n) + unnamed(0))
}
`} {
		if err := os.WriteFile(filepath.Join(root, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	files, held, err := withSwitches(root, []bug{
		{name: "method", edits: []edit{{".", "c.n += ", "c.n -= "}}},
		{name: "generic", edits: []edit{{".", "x+x", "x"}}},
		{name: "both", edits: []edit{{".", "c.n += ", "c.n -= "}, {".", "x+x", "x"}}},
		{name: "constant", edits: []edit{{".", "base = 10", "base = 0"}, {".", "x+x", "x"}}},
		{name: "unnamed", edits: []edit{{".", "return 100", "return 0"}}},
	})
	if err != nil || held["constant"] || held["unnamed"] {
		t.Fatalf("it holds %v: %v", held, err)
	}
	b, err := newBuild(root, files, false)
	if err != nil {
		t.Fatal(err)
	}
	defer b.remove()
	t.Setenv("GOWORK", "off")
	program, err := b.compile(t.Context(), root, "", "build")
	if err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]string{"none": "124", "constant": "124", "method": "116", "generic": "112", "both": "108"} {
		if got, err := (tree{bug: name}).command(t.Context(), root, program).CombinedOutput(); string(got) != want {
			t.Errorf("with the bug %q it prints %s, want %s: %v", name, got, want, err)
		}
	}
}
