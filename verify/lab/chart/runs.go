// Package chart draws several runs side by side: a figure against rate or loss, or their timelines.
package chart

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/keelwright/keelwright/verify/lab/report"
)

// A Run is one result. Runs with the same label make one line.
type Run struct {
	Label   string
	Figures map[string]float64 // rate, loss, p99_ms and so on; a wait may be infinite
	Seconds []report.Second
	Faults  []report.Fault

	modelled bool // its disks were
}

// Read returns the runs in a run directory, a report.json, a CSV file with a header, or a file
// with a run on each line, as a JSON object or as key=value words. They get the label if it is
// not empty; a report otherwise gets its system's name. The label of a modelled run says so.
func Read(path, label string) (runs []Run, err error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		path = filepath.Join(path, "report.json")
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	switch filepath.Ext(path) {
	case ".json":
		runs, err = fromReport(text)
	case ".csv":
		runs, err = fromCSV(text)
	default:
		runs, err = fromLines(text)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for i := range runs {
		if runs[i].Label = cmp.Or(label, runs[i].Label); runs[i].Label == "" {
			return nil, fmt.Errorf("%s: run %d has no label", path, i+1)
		}
		if runs[i].modelled && !strings.Contains(runs[i].Label, report.ModelledDisk) {
			runs[i].Label += ", modelled disk"
		}
	}
	return runs, nil
}

func fromReport(text []byte) ([]Run, error) {
	var r struct {
		report.Report
		Violations json.RawMessage `json:"violations"` // of no use here
		Scenario   struct {
			Cluster struct{ System string }
			Load    struct{ Rate float64 }
			Network struct{ Loss float64 }
		} `json:"scenario"`
	}
	if err := json.Unmarshal(text, &r); err != nil {
		return nil, err
	}
	s, cost := r.Scenario, r.PerBooking
	if s.Cluster.System == "" {
		return nil, errors.New("this is not a report")
	}
	return []Run{{s.Cluster.System, map[string]float64{
		"rate": s.Load.Rate, "loss": s.Network.Loss, "seed": float64(r.Seed),
		"violations": float64(r.ViolationsTotal), "offered": float64(r.Offered), "failed": float64(r.Failed),
		"p50_ms": float64(r.Wait.P50), "p99_ms": float64(r.Wait.P99), "p999_ms": float64(r.Wait.P999),
		"lock_p99_ms": float64(r.Lock.P99), "settle_ms": float64(r.Settle),
		"packets": cost.Packets, "acceptor_cpu_us": cost.AcceptorCPU, "total_cpu_us": cost.TotalCPU,
		"context_switches": cost.ContextSwitches, "disk_stall_ms": float64(r.Machine.DiskStall),
	}, r.Seconds, r.Faults, r.Disk == report.ModelledDisk}}, nil
}

func fromCSV(text []byte) (runs []Run, err error) {
	reader := csv.NewReader(bytes.NewReader(text))
	reader.Comment, reader.TrimLeadingSpace = '#', true
	rows, err := reader.ReadAll()
	for i := 1; i < len(rows) && err == nil; i++ {
		fields := map[string]string{}
		for column, key := range rows[0] {
			fields[key] = rows[i][column]
		}
		runs = append(runs, Run{})
		if err = runs[i-1].fill(fields); err != nil {
			err = fmt.Errorf("row %d: %w", i+1, err)
		}
	}
	return runs, err
}

func fromLines(text []byte) (runs []Run, err error) {
	for i, line := range strings.Split(string(text), "\n") {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		var run Run
		fields, err := split(line)
		if err == nil {
			err = run.fill(fields)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		}
		runs = append(runs, run)
	}
	return runs, nil
}

func split(line string) (map[string]string, error) {
	fields := map[string]string{}
	if line[0] == '{' {
		var object map[string]json.RawMessage
		err := json.Unmarshal([]byte(line), &object)
		for key, value := range object {
			fields[key] = strings.Trim(string(value), `"[]`)
		}
		return fields, err
	}
	for word := range strings.FieldsSeq(line) {
		key, value, ok := strings.Cut(word, "=")
		if !ok {
			return nil, fmt.Errorf("%q is not key=value", word)
		}
		fields[key] = value
	}
	return fields, nil
}

// bySecond are the keys whose values are lists, with a number for each second.
var bySecond = map[string]func(*report.Second, float64){
	"seconds.told_committed": func(s *report.Second, v float64) { s.ToldCommitted = int(v) },
	"seconds.committed":      func(s *report.Second, v float64) { s.Committed = int(v) },
	"seconds.p99_ms":         func(s *report.Second, v float64) { s.P99 = report.Millis(v) },
	"seconds.in_doubt":       func(s *report.Second, v float64) { s.InDoubt = int(v) },
}

// fill takes numbers as figures, and passes over other text, such as a commit's id.
func (r *Run) fill(fields map[string]string) error {
	r.Label, r.Figures, r.modelled = fields["label"], map[string]float64{}, fields["disk"] == report.ModelledDisk
	for key, text := range fields {
		set, isList := bySecond[key]
		if !isList {
			if v, err := number(text); err == nil {
				r.Figures[key] = v
			}
			continue
		}
		for i, item := range strings.Split(text, ",") {
			v, err := number(item)
			if err != nil {
				return fmt.Errorf("%s: %w", key, err)
			}
			if i == len(r.Seconds) {
				r.Seconds = append(r.Seconds, report.Second{})
			}
			set(&r.Seconds[i], v)
		}
	}
	return nil
}

func number(text string) (float64, error) {
	if text = strings.TrimSpace(text); text == "null" || text == "∞" {
		return math.Inf(1), nil
	}
	return strconv.ParseFloat(text, 64)
}

// group returns the runs of each label, in the order in which the labels first appear.
func group(runs []Run) (groups [][]Run) {
	index := map[string]int{}
	for _, r := range runs {
		if _, ok := index[r.Label]; !ok {
			index[r.Label], groups = len(groups), append(groups, nil)
		}
		groups[index[r.Label]] = append(groups[index[r.Label]], r)
	}
	return groups
}
