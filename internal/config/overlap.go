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

// overlaps reports whether a credential is current, and shares some of the names but not all.
func (a *Authority) overlaps(issue Issue, names []string) bool {
	held, wanted := slices.Sorted(slices.Values(issue.services())), slices.Sorted(slices.Values(names))
	shared := slices.ContainsFunc(held, func(name string) bool { return slices.Contains(wanted, name) })
	return shared && !slices.Equal(held, wanted) && a.isCurrent(issue)
}

func (a *Authority) isCurrent(i Issue) bool {
	return !i.Replaced && !i.Expired(time.Now()) && !a.trust.Bars(i.Credential) && a.trust.Trusts(i.CA)
}

func (i Issue) describeServices() string {
	names := slices.Sorted(slices.Values(i.services()))
	return fmt.Sprintf("the credential of %s serves %s", i.Holder, strings.Join(names, ", "))
}

// ClearOverlaps refuses names that are some but not all of a current credential's, or more than them.
// With replace it marks each such credential as replaced instead, for the operator to revoke.
func (a *Authority) ClearOverlaps(names []string, replace bool) error {
	for n, issue := range a.Issued {
		if !a.overlaps(issue, names) {
			continue
		}
		if !replace {
			return fmt.Errorf("nothing was issued: %s, and a thief of either could stop the other's services. "+
				"Give exactly those names, or give --replace and run `keelwright revoke --replaced` once the new one is in use",
				issue.describeServices())
		}
		a.Issued[n].Replaced = true
	}
	return nil
}

// checkNotRenamed refuses a new key for a profile whose names have gone to another credential. One that is still
// current passes, since an earlier release recorded no names, and a rotation is how the ledger learns them.
func (a *Authority) checkNotRenamed(p *Profile) error {
	isOwn := func(i Issue) bool { return i.Key == p.Credential().Key && a.isCurrent(i) }
	if p.Identity.Role != pki.RoleService || slices.ContainsFunc(a.Issued, isOwn) {
		return nil
	}
	for _, issue := range a.Issued {
		if a.overlaps(issue, p.Identity.Services) {
			return fmt.Errorf("it is out of date, since %s. Delete it, and rotate the profile with those names",
				issue.describeServices())
		}
	}
	return nil
}
