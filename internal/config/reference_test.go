package config

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/keelwright/keelwright/internal/dev/generated"
)

// meanings describes each key of a profile. The keys and their types come from profileFile.
var meanings = map[string]string{
	"version":                     "The version of this format.",
	"cluster":                     "The cluster's random name, which its certificates repeat.",
	"group_size":                  fmt.Sprintf("How many acceptors the largest listed group has, or in an acceptor's profile its own: 4, 6 or an odd number up to %d. It is required.", maxGroupSize),
	"acceptors.id":                "16 times the acceptor's group, plus its number there.",
	"acceptors.address":           "Its `HOST:PORT`. Any one listed acceptor that runs tells of the rest.",
	"acceptors.zone":              "A name for machines that may fail together. Optional.",
	"acceptors.generation":        "It rises each time that `keelwright replace` gives the acceptor a new machine.",
	"server.listen":               "The `HOST:PORT` to listen on, for both UDP and TCP. By default, the acceptor's own address.",
	"server.dir":                  "The data directory. A relative path starts at the profile's folder.",
	"server.retention":            fmt.Sprintf("How long outcomes can be looked up. By default, `%v`.", DefaultRetention),
	"server.vote_deadline":        fmt.Sprintf("How long a service has to vote. By default `%v`, and at most `%v`.", DefaultVoteDeadline, MaxVoteDeadline),
	"server.spare_after":          fmt.Sprintf("How long a member of a group of four or six is silent before a spare takes its seat. By default `%v`, and at least `%v`. A spare takes this and the two above from its group, unless its profile has them.", DefaultSpareAfter, MinSpareAfter),
	"server.address":              "The `HOST:PORT` at which the others dial a spare once it has a seat.",
	"server.zone":                 "A spare's zone.",
	"server.services":             "The services issued so far. Any other becomes known when it connects.",
	"server.group_token":          "A random number from `keelwright add`, which tells apart two groups that were given the same number.",
	"credential.ca":               "The certificate of the CA that issued this credential, in PEM. With `certificate_file`, that of the CA that signs revocations.",
	"credential.certificate":      "This process's certificate, in PEM. It says what the process may do.",
	"credential.key":              "Its private key, in PEM.",
	"credential.certificate_file": "In place of `certificate`, a PEM file with a certificate from the external issuer, then its intermediates. It is reloaded when it changes.",
	"credential.key_file":         "In place of `key`, a PEM file with that certificate's key.",
	"issuer.trust_domain":         "The SPIFFE trust domain of an [external issuer](../guides/external-certificates.md), whose certificates are accepted too. The section is optional.",
	"issuer.bundle":               "Its root CAs, in PEM.",
	"issuer.bundle_file":          "In place of `bundle`, a PEM file with them. It is reloaded when it changes.",
	"credential.trust":            "The signed list of CAs and revoked keys. The acceptors tell of any later one.",
}

const settingsIntroduction = "# Settings\n\n" +
	"Each process has one TOML file, its *profile*, which `keelwright init`, `add`, `replace` or `issue` writes. It holds a private key, so keep it secret.\n" +
	"Only an acceptor has the `[server]` section, and there is seldom a reason to edit any other. A key that is not known is an error.\n\n"

const otherSettings = "\n## Environment variables\n\n" +
	"| variable | meaning |\n| --- | --- |\n" +
	"| `KEELWRIGHT_PROFILE` | The profile, for a command that is given no `--profile`, or for the Go SDK when it is given an empty path. The SDK also takes the profile's text there. |\n" +
	"| `KEELWRIGHT_CLIENT_PROFILE`, `KEELWRIGHT_SERVICE_PROFILE` | The same, for a process that is both. The Go SDK looks at these first. |\n" +
	"| `KEELWRIGHT_STATE_DIR` | A folder for [the revocations that a process hears of](../guides/credentials.md#revoke). A service, client or agent needs it unless it can write beside its profile. |\n" +
	"| `KEELWRIGHT_STORE_GENERATION` | Lets a service's store [take the place of another, or be served after a restore](../guides/restoring.md). |\n" +
	"| `KEELWRIGHT_STORE_MOVE` | Lets a store [move to another cluster](../guides/restoring.md#moving-a-store-to-another-cluster). |\n" +
	"| `KEELWRIGHT_SHARDED` | Set to 1, it makes a service the first of [several shards](../guides/shards.md). `never` lets a new store serve a whole service [beside a stray shard](../guides/shards.md#restoring-a-shard). |\n" +
	"| `KEELWRIGHT_POSTGRES` | The database of `keelwright agent`, if it is given no `--postgres`. |\n" +
	"\nThe options of the SDK and of each store are in their Go documentation, as in `go doc ./store/postgres Option`.\n"

func TestReferenceOfSettings(t *testing.T) {
	page, described := settingsIntroduction+generated.Header("key", "type", "meaning"), 0
	var describe func(prefix string, table reflect.Type)
	describe = func(prefix string, table reflect.Type) {
		for field := range table.Fields() {
			name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
			key, inner := prefix+name, field.Type
			if inner.Kind() == reflect.Pointer || inner.Kind() == reflect.Slice {
				inner = inner.Elem()
			}
			if inner.Kind() == reflect.Struct {
				describe(key+".", inner)
				continue
			}
			kind := "string"
			if inner.Kind() != reflect.String {
				kind = "number"
			} else if field.Type.Kind() == reflect.Slice {
				kind = "list of strings"
			}
			if meanings[key] == "" {
				t.Errorf("add %s to the meanings in reference_test.go, and run scripts/reference", key)
			}
			page += generated.Row("`"+key+"`", kind, meanings[key])
			described++
		}
	}
	describe("", reflect.TypeFor[profileFile]())
	if described < len(meanings) {
		t.Error("the meanings include a key that a profile no longer has")
	}
	generated.Page(t, "../../docs/reference/settings.md", page+otherSettings)
}
