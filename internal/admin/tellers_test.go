package admin

import (
	"testing"

	"github.com/keelwright/keelwright/internal/config"
)

// The revocation may come with no layout, as from an acceptor whose log is not open yet.
func TestALayoutIsForgottenInTheRoundThatLearnsOfItsRevocation(t *testing.T) {
	a := serveOne(t)
	client := must(NewClient(must(a.Admin("on-call"))))
	cert := client.Status(t.Context())[0].from
	client.learn(a.Acceptors[0], cert, GroupsOf(must(a.Acceptor(0, config.ServerSettings{Dir: "unused"})).Layout()))
	if len(client.Layout().Groups) == 0 {
		t.Fatal("the client has not believed the acceptor")
	}
	if err := a.RevokeAcceptor(0); err != nil {
		t.Fatal(err)
	}
	if err := client.keyring.Offer(a.Trust().Signed); err != nil {
		t.Fatal(err)
	}
	client.Status(t.Context())
	if groups := client.Layout().Groups; len(groups) > 0 {
		t.Errorf("it still believes %+v", groups)
	}
}
