package subprocess

import (
	"fmt"
	"os"
	"strings"
)

func (p *Process) quoteLog() string {
	if p.Log == "" {
		return ""
	}
	return fmt.Sprintf("; from %s:\n%s", p.Log, LogExcerpt(p.Log))
}

// LogExcerpt returns the part of a log that is likeliest to explain why its writer ended: the
// start of the last panic or report of a data race, or else the last lines.
func LogExcerpt(path string) string {
	const lines = 30
	text, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	all := strings.Split(strings.TrimSpace(string(text)), "\n")
	from := max(len(all)-lines, 0)
	for i, line := range all {
		if strings.HasPrefix(line, "panic:") || strings.HasPrefix(line, "fatal") || strings.HasPrefix(line, "WARNING: DATA RACE") {
			from = i
		}
	}
	return strings.Join(all[from:min(from+lines, len(all))], "\n")
}
