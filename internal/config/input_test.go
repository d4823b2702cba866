package config

import (
	"strings"
	"testing"
)

func TestZonesThatDifferOnlyInCaseAreOne(t *testing.T) {
	group := PlaceGroup(0, []string{"a:1@east", "b:1@east", "c:1@East", "d:1@west", "e:1@west", "f:1@north"})
	if risk := ZoneRisk(group); risk == nil || !strings.Contains(risk.Error(), `"east"`) {
		t.Errorf("with three of six in one zone, the risk is %v", risk)
	}
}

func TestAnAddressIsReadAsItWasMeantOrRefused(t *testing.T) {
	a, err := NewAuthority([]string{"\ufeffa:7400", " b:7400 @ east", "[fe80::1%eth0]:7400\r"})
	if err != nil || a.Acceptors[0].Address != "a:7400" || a.Acceptors[1] != (Acceptor{ID: 1, Address: "b:7400", Zone: "east"}) {
		t.Errorf("got %v, or other addresses", err)
	}
	for place, want := range map[string]string{"c d:7400": "is not an IP address or a host name", "c:7400@": "no zone", "A:07400": "two acceptors have the address"} {
		if _, err := NewAuthority([]string{"a:7400", "b:7400", place}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %q", place, err, want)
		}
	}
}

func TestAProfileIsReadAsItWasMeantOrRefused(t *testing.T) {
	text := textOf(t, must(newAuthority().Acceptor(0, ServerSettings{Dir: "data"})))
	if _, err := Parse([]byte("\ufeff" + strings.ReplaceAll(text, "\n", "\r\n"))); err != nil {
		t.Errorf("as Windows saves it: %v", err)
	}
	for want, changed := range map[string]string{
		`"Listen"`:    strings.Replace(text, "[server]\n", "[server]\nListen = 'localhost:1'\n", 1),
		`"Acceptors"`: strings.Replace(text, "[[acceptors]]", "[[Acceptors]]", 1),
		"UTF-16":      "\xff\xfe" + strings.Join(strings.Split(text, ""), "\x00") + "\x00",
	} {
		if _, err := Parse([]byte(changed)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error that says %s", err, want)
		}
	}
}
