package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"path/filepath"
	"slices"
	"strings"
)

// To build a program for each bug would be most of the work. So one build holds every bug that changes nothing but
// the bodies of functions. Each such function gets a copy that has the bug, and calls it if this variable names the bug.
const switchVariable = "KEELWRIGHT_PLANTED_BUG"

const switchSource = `package %s

import "os"

var plantedBug = os.Getenv(%q)
`

// withSwitches returns the files of that build, by path, and the names of the bugs that it holds.
func withSwitches(root string, bugs []bug) (files map[string]string, held map[string]bool, err error) {
	originals, variants, held := map[string]*source{}, map[string][]variant{}, map[string]bool{}
	for _, b := range bugs {
		changed, err := b.apply(root)
		if err != nil {
			return nil, nil, err
		}
		found := map[string][]variant{}
		held[b.name] = true
		for path, text := range changed {
			if originals[path] == nil {
				if originals[path], err = readSource(path); err != nil {
					return nil, nil, err
				}
			}
			planted, err := parseSource(path, text)
			if err != nil {
				return nil, nil, fmt.Errorf("%s: %w", b.name, err)
			}
			found[path] = originals[path].variantsIn(planted, b.name)
			held[b.name] = held[b.name] && found[path] != nil
		}
		for path, more := range found {
			if held[b.name] {
				variants[path] = append(variants[path], more...)
			}
		}
	}
	files = map[string]string{}
	for _, path := range slices.Sorted(maps.Keys(variants)) {
		s := originals[path]
		files[path] = s.with(variants[path])
		files[filepath.Join(filepath.Dir(path), "planted_bug.go")] = fmt.Sprintf(switchSource, s.file.Name.Name, switchVariable)
	}
	return files, held, nil
}

// A source is a Go file.
type source struct {
	text      string
	file      *ast.File
	functions []*ast.FuncDecl // those that have a body
}

// A variant is the body that a bug gives to a function.
type variant struct {
	function  *ast.FuncDecl
	bug, body string
}

func readSource(path string) (*source, error) {
	text, err := readText(path)
	if err != nil {
		return nil, err
	}
	return parseSource(path, text)
}

func parseSource(path, text string) (*source, error) {
	file, err := parser.ParseFile(token.NewFileSet(), path, text, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	s := &source{text: text, file: file}
	for _, d := range file.Decls {
		if f, ok := d.(*ast.FuncDecl); ok && f.Body != nil {
			s.functions = append(s.functions, f)
		}
	}
	return s, nil
}

func (s *source) between(from, to token.Pos) string {
	return s.text[from-s.file.FileStart : to-s.file.FileStart]
}

// outline is all but the bodies of the functions.
func (s *source) outline() (parts []string) {
	at := s.file.FileStart
	for _, f := range s.functions {
		parts, at = append(parts, s.between(at, f.Body.Pos())), f.Body.End()
	}
	return append(parts, s.between(at, s.file.FileEnd))
}

// variantsIn returns the bodies that differ in a copy with a bug, or nil if no switch could choose that copy.
func (s *source) variantsIn(planted *source, bug string) (variants []variant) {
	if !slices.Equal(s.outline(), planted.outline()) {
		return nil
	}
	for i, f := range s.functions {
		other := planted.functions[i].Body
		body := planted.between(other.Pos(), other.End())
		if body == s.between(f.Body.Pos(), f.Body.End()) {
			continue
		}
		if _, ok := callOf(f, ""); !ok {
			return nil
		}
		variants = append(variants, variant{f, bug, body})
	}
	return variants
}

// with returns the text with a switch at the start of each variant's function, and the copies at its end.
func (s *source) with(variants []variant) string {
	var text, copies strings.Builder
	at := s.file.FileStart
	for _, f := range s.functions {
		text.WriteString(s.between(at, f.Body.Lbrace+1))
		at = f.Body.Lbrace + 1
		for n, v := range variants {
			if v.function != f {
				continue
			}
			name := fmt.Sprint(f.Name.Name, "WithBug", n)
			call, _ := callOf(f, name)
			fmt.Fprintf(&text, " if plantedBug == %q { %s };", v.bug, call)
			fmt.Fprintf(&copies, "\n%s%s%s%s\n", s.between(f.Pos(), f.Name.Pos()), name, s.between(f.Name.End(), f.Body.Pos()), v.body)
		}
	}
	return text.String() + s.between(at, s.file.FileEnd) + copies.String()
}

// callOf returns the statements by which f passes its call on to a copy. It cannot if an argument has no name.
func callOf(f *ast.FuncDecl, copied string) (call string, ok bool) {
	ok = true
	names := func(fields *ast.FieldList) string {
		var all []string
		for _, field := range fields.List {
			ok = ok && len(field.Names) > 0
			for _, name := range field.Names {
				all, ok = append(all, name.Name), ok && name.Name != "_"
			}
			if _, variadic := field.Type.(*ast.Ellipsis); variadic && ok {
				all[len(all)-1] += "..."
			}
		}
		return strings.Join(all, ", ")
	}
	if call = copied; f.Recv != nil {
		call = names(f.Recv) + "." + call
	}
	if f.Type.TypeParams != nil {
		call += "[" + names(f.Type.TypeParams) + "]"
	}
	call += "(" + names(f.Type.Params) + ")"
	if f.Type.Results == nil {
		return call + "; return", ok
	}
	return "return " + call, ok
}
