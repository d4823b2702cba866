package config

import (
	"fmt"
	"slices"
	"strings"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/quorum"
)

// Slack is what a group could lose and still have a majority.
type Slack struct {
	Group    protocol.GroupID `json:"group"`
	Size     int              `json:"size"`
	Majority int              `json:"majority"`
	Spare    int              `json:"spare"` // how many more acceptors; negative if it has no majority

	Zones      []string `json:"zones,omitempty"`       // all that its acceptors name
	VitalZones []string `json:"vital_zones,omitempty"` // those that it could not lose
}

// SlackOf works that out from the members that count. One that names no zone is taken to fail by itself.
// Names that differ only in case are one zone.
func SlackOf(group []Acceptor, counts func(Acceptor) bool) Slack {
	s := Slack{Group: group[0].Group(), Size: len(group), Majority: quorum.Majority(len(group))}
	s.Spare = -s.Majority
	inZone := map[string]int{}
	for _, a := range group {
		if counts(a) {
			s.Spare++
			inZone[strings.ToLower(a.Zone)]++
		}
		if a.Zone != "" && !slices.ContainsFunc(s.Zones, func(zone string) bool { return strings.EqualFold(zone, a.Zone) }) {
			s.Zones = append(s.Zones, a.Zone)
		}
	}
	s.VitalZones = slices.DeleteFunc(slices.Clone(s.Zones), func(zone string) bool { return inZone[strings.ToLower(zone)] <= s.Spare })
	return s
}

// ZoneRisk names a zone whose loss would leave a healthy group without a majority.
func ZoneRisk(group []Acceptor) error {
	if s := SlackOf(group, func(Acceptor) bool { return true }); len(s.VitalZones) > 0 {
		return fmt.Errorf("deciding takes %d of the group's %d acceptors, so losing the zone %q would stop it", s.Majority, s.Size, s.VitalZones[0])
	}
	return nil
}

// RefuseZoneRisk is [ZoneRisk] as the refusal of a command.
func RefuseZoneRisk(group []Acceptor) error {
	if risk := ZoneRisk(group); risk != nil {
		return fmt.Errorf("nothing was changed: %w\nSpread them more evenly, such as six with two in each of three zones, or give --accept-zone-risk", risk)
	}
	return nil
}
