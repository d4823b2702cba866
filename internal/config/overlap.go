package config

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/keelwright/keelwright/internal/pki"
)

// A store is accepted for all of its names or for none. So a credential with only some of them could, if it were
// stolen, stop the services that it does not name. The authority therefore keeps credentials from overlapping.

// severalNames returns what the ledger must say of a credential's services. One name is its holder's.
func severalNames(id pki.Identity) []string {
	if id.Role != pki.RoleService || len(id.Services) < 2 {
		return nil
	}
	return id.Services
}

func (i Issue) services() []string {
	if name, isService := strings.CutPrefix(i.Holder, pki.RoleService.String()+"/"); isService && i.Services == nil {
		return []string{name}
	}
	return i.Services
}

// ClearOverlaps refuses names that are some but not all of a current credential's, or more than them.
// With replace it marks each such credential as replaced instead, for the operator to revoke.
func (a *Authority) ClearOverlaps(names []string, replace bool) error {
	wanted := slices.Sorted(slices.Values(names))
	for n, issue := range a.Issued {
		held := slices.Sorted(slices.Values(issue.services()))
		shared := slices.ContainsFunc(held, func(name string) bool { return slices.Contains(wanted, name) })
		current := !issue.Replaced && !issue.Expired(time.Now()) && !a.trust.Bars(issue.Credential) && a.trust.Trusts(issue.CA)
		if !current || !shared || slices.Equal(held, wanted) {
			continue
		}
		if !replace {
			return fmt.Errorf("nothing was issued: the credential of %s serves %s, and a thief of either could stop the other's services. "+
				"Give exactly those names, or give --replace and run `keelwright revoke --replaced` once the new one is in use",
				issue.Holder, strings.Join(held, ", "))
		}
		a.Issued[n].Replaced = true
	}
	return nil
}
