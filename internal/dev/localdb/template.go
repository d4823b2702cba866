package localdb

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
)

// templatesVariable names a folder in which the processes of one run of scripts/test share MySQL's first files.
const templatesVariable = "KEELWRIGHT_TEST_TEMPLATES"

// template returns where a copy of a server's first files belongs, or "" if every server makes its own.
// Only MySQL has one: it takes seconds to make them, and its identity is in a file that a copy can leave out.
func (s *Server) template() string {
	folder := os.Getenv(templatesVariable)
	program, err := s.find("mysqld")
	if s.Kind != MySQL || folder == "" || err != nil {
		return ""
	}
	return filepath.Join(folder, url.PathEscape(program))
}

// saveTemplate copies the files of a server that has never started.
func (s *Server) saveTemplate(template string) error {
	draft, err := os.MkdirTemp(filepath.Dir(template), "draft-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(draft)
	data := filepath.Join(draft, "data")
	if err := copyFiles(s.data(), data); err != nil {
		return err
	}
	if err := os.Remove(filepath.Join(data, "auto.cnf")); err != nil { // so that each copy draws its own server_uuid
		return err
	}
	if err := os.Rename(data, template); !errors.Is(err, os.ErrExist) { // another test may have been quicker
		return err
	}
	return nil
}

// copyFiles keeps their owner, as os.CopyFS would not.
func copyFiles(from, to string) error {
	if out, err := exec.Command("cp", "-a", from, to).CombinedOutput(); err != nil {
		return fmt.Errorf("copying %s: %w\n%s", from, err, out)
	}
	return nil
}
