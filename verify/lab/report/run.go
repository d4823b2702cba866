// Package report checks every transaction of a run, works out its figures, and writes them as
// report.json and report.html. verify/lab/README.md defines a wait, a failure and a bystander.
// A service is under a fault while its process is the target of an event, or in the "from" of a cut that lists only services there.
package report

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/verify/lab/history"
)

// The files of a run directory, beside history.Run's own.
const (
	jsonFile   = "report.json"
	htmlFile   = "report.html"
	historyDir = "history"
)

const (
	// Above sampleAbove bookings, the history that is kept is the violations and one
	// transaction in sampleEvery.
	sampleAbove = 10_000_000
	sampleEvery = 100
)

// Finish checks a run whose processes have stopped and whose recordings are in live. It writes
// the reports, the run and its history into dir. The caller removes live.
func Finish(dir, live string, run *history.Run) (*Report, error) {
	return finish(dir, live, run, sampleAbove)
}

func finish(dir, live string, run *history.Run, sampleAbove int) (*Report, error) {
	h, err := history.Open(live)
	if err != nil {
		return nil, err
	}
	defer h.Close()
	r, err := analyse(run, h)
	if err != nil {
		return nil, err
	}

	saved := *run
	if saved.Sampled = r.Offered > sampleAbove; saved.Sampled {
		broken := make(map[keelwright.ID]bool)
		for _, v := range r.Violations {
			broken[v.Tx] = true
		}
		err = h.SaveSample(filepath.Join(dir, historyDir), sampleEvery, broken)
	} else {
		err = h.Save(filepath.Join(dir, historyDir))
	}
	return r, errors.Join(err, saved.Save(dir), r.write(dir))
}

// Check checks the finished run in dir again, and rewrites its reports. If only a sample of the
// history was kept, it checks that, and leaves the reports of the whole run as they are.
func Check(dir string) (*Report, error) {
	run, h, err := open(dir)
	if err != nil {
		return nil, err
	}
	defer h.Close()
	r, err := analyse(run, h)
	if err != nil {
		return nil, err
	}
	if !run.Sampled {
		return r, r.write(dir)
	}

	text, err := os.ReadFile(filepath.Join(dir, jsonFile))
	if err != nil {
		return nil, err
	}
	whole := new(Report)
	if err := json.Unmarshal(text, whole); err != nil {
		return nil, fmt.Errorf("reading %s: %w", filepath.Join(dir, jsonFile), err)
	}
	whole.Violations, whole.ViolationsTotal, whole.Transactions = r.Violations, r.ViolationsTotal, r.Transactions
	return whole, nil
}

// PrintHistory writes the history of the finished run in dir as JSON lines.
func PrintHistory(w io.Writer, dir string) error {
	_, h, err := open(dir)
	if err != nil {
		return err
	}
	defer h.Close()
	return h.WriteJSON(w)
}

func open(dir string) (*history.Run, *history.History, error) {
	run, err := history.LoadRun(dir)
	if err != nil {
		return nil, nil, err
	}
	h, err := history.Open(filepath.Join(dir, historyDir))
	return run, h, err
}

func (r *Report) write(dir string) error {
	text, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(dir, jsonFile), append(text, '\n'), 0o644); err != nil {
		return err
	}
	page, err := r.html()
	if err != nil {
		return fmt.Errorf("drawing %s: %w", htmlFile, err)
	}
	return os.WriteFile(filepath.Join(dir, htmlFile), page, 0o644)
}
