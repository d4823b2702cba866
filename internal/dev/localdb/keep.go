package localdb

import (
	"log"
	"os"
	"path/filepath"
)

// keptVariable names the folder in which scripts/test keeps what a failed run leaves.
const keptVariable = "KEELWRIGHT_KEPT"

// CloseOrKeep is [Server.Close] for a test. If that has failed under scripts/test, the server's log and data are kept.
func (s *Server) CloseOrKeep(failed bool) error {
	folder := os.Getenv(keptVariable)
	if !failed || folder == "" {
		return s.Close()
	}
	s.Kill()
	kept := filepath.Join(folder, filepath.Base(s.Dir))
	log.Printf("localdb: keeping a failed test's server in %s", kept)
	return os.Rename(s.Dir, kept)
}
