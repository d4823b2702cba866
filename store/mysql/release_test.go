package mysql

import (
	"fmt"
	"strings"
	"testing"
)

// No MySQL can be told to give another version, so this one has no server. TestAnOperatorCanAcceptALaterMySQL has the later ones.
func TestAMySQLThatIsTooOldGetsNoWorkAndCannotBeAccepted(t *testing.T) {
	for version, isTooOld := range map[string]bool{
		"5.7.44-log": true, "8.0.4": true, "8.0.32": true, "8.0": true, "unknown": true,
		"8.0.33": false, "8.0.42-33": false, "8.4.0": false, "9.6.99": false,
	} {
		err := (&surveyor{flavor: mySQL, session: &session{version: version}}).checkRelease()
		if text := fmt.Sprint(err); (err != nil) != isTooOld || isTooOld && !strings.Contains(text, version) || strings.Contains(text, "accept") {
			t.Errorf("version %s got %v", version, err)
		}
	}
}
