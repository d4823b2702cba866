package lab

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/keelwright/keelwright/verify/lab/history"
)

// A declared fault is one that the operator did to some machines, and that no host could see.
type declared struct {
	Do       string  `toml:"do"`       // as in a scenario
	Start    float64 `toml:"start"`    // Unix seconds, just before it was done
	End      float64 `toml:"end"`      // just after it was undone, if it was
	Machines []int   `toml:"machines"` // its targets
	From     []int   `toml:"from"`
	OneWay   bool    `toml:"one_way"`
}

func readDeclared(path string) ([]declared, error) {
	if path == "" {
		return nil, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var all struct {
		Faults []declared `toml:"fault"`
	}
	if err := toml.NewDecoder(file).DisallowUnknownFields().Decode(&all); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return all.Faults, nil
}

// fault translates it for a run that started at a Unix time.
func (d declared) fault(s *Spread, start int64) (f history.Fault, err error) {
	since := func(unix float64) time.Duration { return time.Duration((unix - float64(start)) * float64(time.Second)) }
	switch {
	case len(d.Machines) == 0:
		return f, fmt.Errorf("the %s names no machines", d.Do)
	case since(d.Start) < -time.Hour || since(d.Start) > s.Over() || d.End != 0 && d.End < d.Start:
		return f, fmt.Errorf("the %s from %.1f to %.1f is no part of a run that started at %d", d.Do, d.Start, d.End, start)
	}
	f = history.Fault{Do: d.Do, Start: commonOrigin.Add(since(d.Start)), OneWay: d.OneWay}
	if d.End != 0 {
		f.End = commonOrigin.Add(since(d.End))
	}
	byMachine := s.Names()
	names := func(machines []int) (all []string) {
		for _, m := range machines {
			if m < 0 || m >= len(byMachine) || len(byMachine[m]) == 0 {
				err = errors.Join(err, fmt.Errorf("the %s names machine %d, which runs nothing", d.Do, m))
			} else {
				all = append(all, byMachine[m]...)
			}
		}
		return all
	}
	f.Targets, f.From = names(d.Machines), names(d.From)
	return f, err
}
